#include "os/io/rist_ports.h"

#include "os/net/control_message.h"

namespace lockstep::io {
namespace {

/// So that a flood cannot keep the owner from its other work.
constexpr int kMostReadAtOnce = 2048;

Address next_port(Address address) {
  if (address.port != 0) ++address.port;
  return address;
}

/// Returns the errno, or 0.
int send_from(const UdpSocket& socket, const Address& from, const Address& to, ByteView bytes) {
  SocketAddress name(to, socket.family());
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): iovec has no const form.
  iovec buffer{const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_name = name.get(),
                 .msg_namelen = name.size(),
                 .msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data()};
  if (from != Address{}) add_source(message, {from});
  return sendmsg(socket.descriptor(), &message, MSG_DONTWAIT) >= 0 ? 0 : errno;
}

}  // namespace

RistPorts::Port::Port(const StreamUrl& url, const Place& place, const PollSet& polled)
    : socket(open_socket(url, place)) {
  polled.add(socket.descriptor());
}

RistPorts::RistPorts(const StreamUrl& url, const Place& place, const PollSet& polled,
                     rist::Origin former)
    : place_(place),
      report_address_(url.rist_simple ? next_port(place.address) : place.address),
      report_port_(url.rist_simple ? 1 : 0) {
  if (!url.rist_simple) {
    ports_.emplace_back(url, place, polled);
    return;
  }
  Place for_reports = place;
  for_reports.own = next_port(place.own);
  origin_ = {open_port(url, place, polled, former.feed),
             open_port(url, for_reports, polled, former.reports)};
}

std::uint16_t RistPorts::open_port(const StreamUrl& url, const Place& place, const PollSet& polled,
                                   std::uint16_t former) {
  Place as_before = place;
  if (place.own.port == 0) as_before.own.port = former;
  try {
    ports_.emplace_back(url, as_before, polled);
  } catch (const std::runtime_error&) {
    if (as_before == place) throw;
    ports_.emplace_back(url, place, polled);
  }
  return ports_.back().socket.address().port;
}

void RistPorts::join_group(const StreamUrl& url, const PollSet& polled) {
  Place in_group = place_;
  in_group.own = report_address_;
  // With `localport`, our own port for reports may have that number too.
  ports_[report_port_].socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  ports_.emplace_back(url, in_group, polled);
}

void RistPorts::read(const std::function<void(const ReceivedDatagram&)>& take) {
  for (Port& port : ports_) {
    for (int count = 0; count < kMostReadAtOnce; ++count) {
      const ReceivedDatagram* datagram = port.receiver.next();
      if (datagram == nullptr) break;
      if (!datagram->bytes.empty()) take(*datagram);
    }
  }
}

bool RistPorts::send_feed(const Address& from, const Address& to, ByteView datagram) const {
  const int error = send_from(ports_.front().socket, from, to, datagram);
  // A single receiver asks again for what has not left, or is seen to fall silent. A group's need
  // not.
  if (error != 0 && error != EAGAIN && error != ENOBUFS && is_multicast(to))
    throw std::system_error(error, std::generic_category(), "cannot send");
  return error != EAGAIN;
}

void RistPorts::send_report(const Address& from, const Address& to, ByteView datagram) const {
  send_from(ports_[report_port_].socket, from, to, datagram);
}

}  // namespace lockstep::io
