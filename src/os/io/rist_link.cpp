#include "os/io/rist_link.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <cstring>
#include <random>

#include "os/net/control_message.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

/// librist's, inside the tunnel. Reports use the next ones up.
constexpr rist::Ports kFeedPorts{1971, 1968};
constexpr rist::Ports kReportPorts{1972, 1969};
/// As in SRT.
constexpr Duration kGoneAfter = 5s;
constexpr Duration kAnswersWithin = 1s;
/// So that a flood cannot keep the owner from its other work.
constexpr int kMostReadAtOnce = 2048;
constexpr std::string_view kNoAnswer =
    "the peer does not answer; check its address, profile and secret";

Address next_port(Address address) {
  if (address.port != 0) ++address.port;
  return address;
}

/// The default Address as `from` leaves it to the kernel. Returns false if the socket is full.
bool send_from(const UdpSocket& socket, const Address& from, const Address& to, ByteView bytes) {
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
  return sendmsg(socket.descriptor(), &message, MSG_DONTWAIT) >= 0 || errno != EAGAIN;
}

std::string_view explain(rist::Refusal refusal) {
  switch (refusal) {
    case rist::Refusal::kNotEncrypted:
      return "has no secret";
    case rist::Refusal::kEncrypted:
      return "has a secret while this URL has none";
    case rist::Refusal::kWrongSecret:
      return "has another secret";
    case rist::Refusal::kNotMainProfile:
      break;
  }
  return "does not speak this profile of RIST";
}

}  // namespace

RistLink::RistLink(const StreamUrl& url, Worker& worker, std::optional<std::uint32_t> id)
    : url_(url),
      worker_(worker),
      place_(worker.locate(url)),
      id_(id.value_or(std::random_device()()) & ~rist::kRepairBit),
      poller_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot poll")),
      entry_(url.passphrase, url.key_bytes.value_or(16), url.rist_key_rotation),
      strangers_(url.passphrase),
      opened_(local_now()),
      answered_(opened_) {
  ports_.emplace_back(url, place_);
  if (url.rist_simple) {
    Place for_reports = place_;
    for_reports.own = next_port(place_.own);
    ports_.emplace_back(url, for_reports);
  }
  for (const Port& port : ports_) {
    epoll_event readable{.events = EPOLLIN};
    checked(epoll_ctl(descriptor(), EPOLL_CTL_ADD, port.socket.descriptor(), &readable),
            "cannot poll");
  }
}

std::string RistLink::describe() const {
  return (url_.listener ? "listening on " : "calling ") + place_.address.to_string();
}

void RistLink::read(Reader& reader) {
  for (Port& port : ports_) {
    for (int count = 0; count < kMostReadAtOnce; ++count) {
      const ReceivedDatagram* datagram = port.receiver.next();
      if (datagram == nullptr) break;
      if (!is_caller() || datagram->from.ip == place_.address.ip) take(*datagram, reader);
    }
  }
}

void RistLink::take(const ReceivedDatagram& datagram, Reader& reader) {
  if (entry_.is_reflection(datagram.bytes)) return;
  const auto known = peers_.find(datagram.from);
  Peer* peer = known != peers_.end() ? &known->second : nullptr;
  rist::TunnelExit& tunnel = peer != nullptr ? peer->tunnel : strangers_;
  const auto contents = url_.rist_simple ? rist::TunnelExit::Contents{.packet = datagram.bytes}
                                         : tunnel.unwrap(datagram.arrived, datagram.bytes);
  if (!contents) return refuse(datagram.from, contents.error());
  if (contents->packet.empty()) return;

  if (const std::optional<rist::Report> report = rist::parse_report(contents->packet)) {
    if (peer == nullptr && peers_.size() == kMostPeers) {
      return worker_.warn(
          fmt::format("refused {}: the limit is {} peers", datagram.from.to_string(), kMostPeers));
    }
    if (!contents->trusted) tunnel.trust();
    return take_report(datagram, contents->ports, *report, reader);
  }

  const std::optional<RtpPacket> packet = parse_rtp(contents->packet);
  const std::uint32_t flow = packet ? packet->source & ~rist::kRepairBit : 0;
  if (!contents->trusted) {
    // A sender that has changed its key still names its flow.
    if (!packet || peer == nullptr || peer->flow != flow) {
      const bool is_before_report = packet && packet->carries_transport_stream();
      if (!is_before_report) refuse(datagram.from, rist::Refusal::kWrongSecret);
      return;
    }
    tunnel.trust();
  }
  if (!packet) {
    if (!is_rtcp(contents->packet)) refuse(datagram.from, rist::Refusal::kNotMainProfile);
    return;
  }
  if (peer != nullptr) peer->flow = flow;
  reader.on_packet(datagram, *packet);
}

void RistLink::take_report(const ReceivedDatagram& datagram, rist::Ports ports,
                           const rist::Report& report, Reader& reader) {
  auto known = peers_.find(datagram.from);
  if (known == peers_.end()) {
    Peer newcomer{.address = datagram.from,
                  .tunnel = std::exchange(strangers_, rist::TunnelExit(url_.passphrase))};
    known = peers_.emplace(datagram.from, std::move(newcomer)).first;
    next_report_ = kLongAgo;
    if (is_caller()) worker_.note_answer();
  }
  Peer& peer = known->second;
  if (url_.listener && !is_multicast(datagram.to)) peer.calls = datagram.to;
  peer.heard = answered_ = datagram.arrived;
  peer.source = report.source & ~rist::kRepairBit;
  peer.ports = {ports.to, ports.from};
  if (std::optional<rist::Report::Echo> echo = report.echo_request) {
    echo->held = local_now() - datagram.arrived;
    send(peer, {.echo_answer = echo});
  }
  if (report.echo_answer && report.echo_answer->source == id_) {
    const std::uint64_t since =
        datagram.arrived.time_since_epoch().count() - report.echo_answer->time;
    if (Duration{since} >= 0s && Duration{since} < kGoneAfter) {
      const Duration trip = std::max(Duration{since} - report.echo_answer->held, Duration{});
      peer.round_trip = ((7 * peer.round_trip.value_or(trip)) + trip) / 8;
    }
  }
  reader.on_report(peer, report);
}

void RistLink::refuse(const Address& from, rist::Refusal refusal) {
  worker_.warn(fmt::format("refused {}, which {}", from.to_string(), explain(refusal)));
}

void RistLink::keep_up(const rist::Report& report) {
  worker_.leave_if_moved();
  const LocalTime now = local_now();
  if (now < next_report_) return;
  next_report_ = now + kReportEvery;
  std::erase_if(peers_, [now](const auto& peer) { return now - peer.second.heard > kGoneAfter; });
  // A new call looks the name up again, and passes a NAT by a new port.
  const Duration patience =
      worker_.is_trying_another() ? kAnswersWithin : url_.latency + kGoneAfter;
  if (is_caller() && now - answered_ > patience) {
    throw std::runtime_error(std::string(kNoAnswer));
  }
  if (url_.listener) {
    for (const auto& [address, peer] : peers_) send(peer, report);
  } else {
    send({.address = url_.rist_simple ? next_port(place_.address) : place_.address,
          .ports = kReportPorts,
          .tunnel = rist::TunnelExit({})},
         report);
  }
}

bool RistLink::report_if_unanswered() {
  if (!is_caller() || !peers_.empty()) return false;
  if (local_now() - opened_ > kAnswersWithin) worker_.report_retry(kNoAnswer);
  return true;
}

ByteView RistLink::wrapped(rist::Ports ports, ByteView packet) {
  return url_.rist_simple ? packet : entry_.wrap(ports, packet);
}

bool RistLink::send_to_all(ByteView packet) {
  if (url_.listener && peers_.empty()) return true;
  const ByteView datagram = wrapped(kFeedPorts, packet);
  if (!url_.listener) return send_from(ports_.front().socket, {}, place_.address, datagram);
  // Once one has had it, it keeps its number, and the others can ask for it.
  bool has_left = false;
  for (const auto& [address, peer] : peers_) has_left |= send_wrapped(peer, datagram);
  return has_left;
}

bool RistLink::send(const Peer& peer, ByteView packet) {
  return url_.listener ? send_wrapped(peer, wrapped(kFeedPorts, packet)) : send_to_all(packet);
}

bool RistLink::send(const Peer& peer, rist::Report report) {
  report.source = id_;
  report.name = url_.stream_id.empty() ? "lockstep" : url_.stream_id;
  return send_wrapped(peer, wrapped(peer.ports, rist::write_report(report)));
}

bool RistLink::send_wrapped(const Peer& peer, ByteView datagram) {
  return send_from(ports_.back().socket, peer.calls, peer.address, datagram);
}

}  // namespace lockstep::io
