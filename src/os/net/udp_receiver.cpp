#include "os/net/udp_receiver.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

template <class T>
T control_value(const cmsghdr& control) {
  T value{};
  std::memcpy(&value, CMSG_DATA(&control), sizeof value);
  return value;
}

}  // namespace

UdpReceiver::UdpReceiver(const UdpSocket& socket)
    : socket_(socket.descriptor()),
      // Left untouched, so that only the pages that traffic needs take up memory.
      memory_(std::make_unique_for_overwrite<decltype(memory_)::element_type>()) {
  clock_.handle_read(local_now(), utc_now(), true);
  socket.set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  socket.set_option(SOL_SOCKET, SO_RXQ_OVFL, 1);
  socket.set_option(SOL_UDP, UDP_GRO, 1);
  if (socket.family() == AF_INET6) {
    socket.set_option(IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  } else {
    socket.set_option(IPPROTO_IP, IP_PKTINFO, 1);
  }
  for (size_t i = 0; i < kBatch; ++i) {
    slots_[i].buffer = {.iov_base = &(*memory_)[i * kMessageBytes], .iov_len = kMessageBytes};
  }
}

const ReceivedDatagram* UdpReceiver::next() {
  while (rest_.empty()) {
    if (opened_ < count_) {
      open_message(opened_++);
      break;
    }
    if (std::exchange(emptied_, false)) return nullptr;
    read_batch();
  }
  current_.bytes = rest_.first(std::min(segment_bytes_, rest_.size()));
  rest_ = rest_.subspan(current_.bytes.size());
  return &current_;
}

void UdpReceiver::read_batch() {
  // The kernel changed only the headers that it filled last time.
  for (size_t i = 0; i < count_; ++i) {
    Slot& slot = slots_[i];
    messages_[i].msg_hdr = {.msg_name = slot.from.get(),
                            .msg_namelen = sizeof slot.from,
                            .msg_iov = &slot.buffer,
                            .msg_iovlen = 1,
                            .msg_control = slot.control.data(),
                            .msg_controllen = slot.control.size()};
  }
  count_ = std::max(0, recvmmsg(socket_, messages_.data(), kBatch, MSG_DONTWAIT, nullptr));
  opened_ = 0;
  emptied_ = count_ < kBatch;
  // The date is read first: a pause between the two readings then makes arrivals late, not early.
  const UtcTime date = utc_now();
  clock_.handle_read(local_now(), date, emptied_);
}

void UdpReceiver::open_message(size_t index) {
  msghdr& header = messages_[index].msg_hdr;
  rest_ = {static_cast<std::uint8_t*>(header.msg_iov->iov_base), messages_[index].msg_len};
  segment_bytes_ = rest_.size();
  current_ = {.from = slots_[index].from.address()};
  UtcTime stamp{};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    const std::pair kind{control->cmsg_level, control->cmsg_type};
    if (kind == std::pair<int, int>{SOL_SOCKET, SCM_TIMESTAMPNS}) {
      stamp = UtcTime{from_timespec(control_value<timespec>(*control))};
    } else if (kind == std::pair<int, int>{SOL_SOCKET, SO_RXQ_OVFL}) {
      current_.drops = control_value<std::uint32_t>(*control);
    } else if (kind == std::pair<int, int>{SOL_UDP, UDP_GRO}) {
      segment_bytes_ = std::max(1, control_value<int>(*control));
    } else if (kind == std::pair<int, int>{IPPROTO_IPV6, IPV6_PKTINFO}) {
      current_.to.ip = control_value<decltype(Address::ip)>(*control);
    } else if (kind == std::pair<int, int>{IPPROTO_IP, IP_PKTINFO}) {
      current_.to = Address::v4(ntohl(control_value<in_pktinfo>(*control).ipi_spec_dst.s_addr), 0);
    }
  }
  current_.stamp = stamp;
  current_.arrived = clock_.arrival(stamp);
  current_.doubt = clock_.doubt(stamp);
}

}  // namespace lockstep
