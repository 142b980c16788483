#include "os/net/udp_sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "os/net/segmentation.h"

namespace lockstep {
namespace {

constexpr size_t kMostUnsegmented = 8192;
/// Sending this much at a time lets the kernel copy it while it is still in the processor's cache.
constexpr size_t kFlushBytes = size_t{256} << 10U;

template <class T>
void add_control(msghdr& header, int level, int type, const T& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

void add_source(msghdr& header, const Origin& origin) {
  const Address& from = origin.address;
  if (from.is_v4()) {
    in_pktinfo source{.ipi_ifindex = static_cast<int>(origin.interface_index)};
    std::memcpy(&source.ipi_spec_dst, &from.ip[12], sizeof source.ipi_spec_dst);
    add_control(header, IPPROTO_IP, IP_PKTINFO, source);
  } else {
    in6_pktinfo source{.ipi6_ifindex = origin.interface_index};
    std::memcpy(&source.ipi6_addr, from.ip.data(), from.ip.size());
    add_control(header, IPPROTO_IPV6, IPV6_PKTINFO, source);
  }
}

}  // namespace

bool UdpSender::Run::can_take(size_t size) const {
  return size <= segment_bytes && bytes % segment_bytes == 0 && datagrams() < kMostSegments &&
         bytes + size <= kMostSegmentedBytes;
}

UdpSender::UdpSender(const UdpSocket& socket)
    : socket_(socket.descriptor()),
      family_(socket.family()),
      // A kernel before 4.18 would ignore the request, and send a run as one huge datagram.
      segmenting_(socket.option(SOL_UDP, UDP_SEGMENT) >= 0),
      memory_(std::make_unique_for_overwrite<decltype(memory_)::element_type>()) {}

MutableBytes UdpSender::add(const Address& to, size_t size, const Origin& from) {
  if (size == 0) return {};
  if (used_ + size > kQueueBytes) make_room(size);
  Run* const last = runs_.empty() ? nullptr : &runs_.back();
  if (last != nullptr && segmenting_ && last->to == to && last->from == from &&
      last->can_take(size) && (unsegmented_.empty() || !unsegmented_.contains(to))) {
    last->bytes += size;
  } else {
    if (used_ >= kFlushBytes && !blocked_) flush();
    runs_.push_back(
        {.to = to, .from = from, .offset = used_, .bytes = size, .segment_bytes = size});
  }
  used_ += size;
  const MutableBytes room{memory_->data() + used_ - size, size};
  if (family_ == AF_INET && !to.is_v4()) {
    count_failure(runs_.back(), EAFNOSUPPORT);
    runs_.pop_back();
    used_ -= size;
  }
  return room;
}

void UdpSender::make_room(size_t size) {
  flush();
  if (runs_.empty()) return;
  const size_t sent = runs_.front().offset;
  if (sent >= std::max(size, kFlushBytes)) {
    used_ -= sent;
    std::memmove(memory_->data(), memory_->data() + sent, used_);
    for (Run& run : runs_) run.offset -= sent;
    return;
  }
  for (const Run& run : runs_) count_failure(run, ENOBUFS);
  runs_.clear();
  used_ = 0;
}

void UdpSender::flush() {
  blocked_ = false;
  if (runs_.empty()) return;
  size_t done = 0;
  while (done < runs_.size() && !blocked_) {
    const size_t count = std::min(kBatch, runs_.size() - done);
    for (size_t i = 0; i < count; ++i) messages_[i].msg_hdr = describe(runs_[done + i], slots_[i]);
    // An error is reported only when it is the first message's, so a short count comes round again.
    const int sent = sendmmsg(socket_, messages_.data(), count, MSG_DONTWAIT);
    if (sent > 0) {
      done += sent;
    } else if (errno == EAGAIN) {
      blocked_ = true;
    } else if (runs_[done].datagrams() > 1 && refuses_to_segment(errno)) {
      split(done);
    } else {
      count_failure(runs_[done++], errno);
    }
  }
  runs_.erase(runs_.begin(), runs_.begin() + static_cast<std::ptrdiff_t>(done));
  if (runs_.empty()) used_ = 0;
}

msghdr UdpSender::describe(const Run& run, Slot& slot) const {
  slot.to = SocketAddress(run.to, family_);
  slot.buffer = {.iov_base = memory_->data() + run.offset, .iov_len = run.bytes};
  msghdr header{.msg_name = slot.to.get(),
                .msg_namelen = slot.to.size(),
                .msg_iov = &slot.buffer,
                .msg_iovlen = 1,
                .msg_control = slot.control.data()};
  if (run.bytes > run.segment_bytes) {
    add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(run.segment_bytes));
  }
  if (run.from.address.ip != Address{}.ip) add_source(header, run.from);
  return header;
}

void UdpSender::split(size_t index) {
  const Run run = runs_[index];
  if (unsegmented_.size() >= kMostUnsegmented) unsegmented_.clear();
  unsegmented_.insert(run.to);
  runs_.insert(runs_.begin() + static_cast<std::ptrdiff_t>(index), run.datagrams() - 1, run);
  for (size_t done = 0; done < run.bytes; done += run.segment_bytes) {
    Run& single = runs_[index++];
    single.offset += done;
    single.bytes = std::min(run.segment_bytes, run.bytes - done);
  }
}

void UdpSender::count_failure(const Run& run, int error) {
  failures_ = {.datagrams = failures_.datagrams + run.datagrams(), .error = error, .to = run.to};
}

}  // namespace lockstep
