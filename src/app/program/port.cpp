#include "app/program/port.h"

#include <fmt/core.h>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr size_t kDatagramsPerClockReading = 8;
/// Over the average rate: a keyframe or a catch-up from two parents, with repairs.
constexpr double kBurstFactor = 12;
/// Debian's default is a fifth of this, which holds under 200 packets.
constexpr int kEnoughBufferBytes = 1 << 20;

}  // namespace

Port::Port(const Address& listen, const std::vector<LinePlace>& lines, EventSink& events)
    : events_(events), socket_(listen), lines_(lines) {
  if (socket_.buffer_bytes() >= kEnoughBufferBytes) return;
  events_.report({.severity = Severity::kWarning,
                  .name = "small_buffers",
                  .message = fmt::format("the kernel grants socket buffers of only {0} KiB, so "
                                         "bursts may need repair; run sysctl -w "
                                         "net.core.rmem_max={1} net.core.wmem_max={1}",
                                         socket_.buffer_bytes() >> 10, kSocketBufferBytes)});
}

bool Port::receive(Host& host, LocalTime until) {
  size_t count = 0;
  LocalTime now = local_now();
  behind_ = false;
  while (!behind_) {
    const ReceivedDatagram* datagram = receiver_.next();
    if (datagram == nullptr) break;
    if (++count % kDatagramsPerClockReading == 0 || datagram->arrived > now) now = local_now();
    const auto line = static_cast<LineIndex>(lines_.line_of(datagram->to));
    replies_[line].note(now, datagram->from, datagram->to);
    last_to_.reset();
    host.handle_datagram(now, datagram->arrived, line, datagram->from, datagram->bytes);
    behind_ = now >= until;
  }
  received_at_ = now;
  received_since_review_ += count;
  return count > 0;
}

MutableBytes Port::add_datagram(LineIndex line, const Address& to, size_t size) {
  if (last_to_ != std::pair(line, to)) {
    last_to_ = {line, to};
    last_from_ = lines_.origin(line, to, replies_[line].source_for(received_at_, to));
  }
  if (last_from_) return sender_.add(to, size, *last_from_);
  discarded_.resize(size);
  return discarded_;
}

void Port::set_origins(LineOrigins origins) {
  if (origins == lines_.origins()) return;
  lines_.set_origins(std::move(origins));
  replies_ = {};
}

void Port::flush() {
  last_to_.reset();
  sender_.flush();
  const SendFailures failures = sender_.take_failures();
  if (failures.datagrams == 0) return;
  // How the kernel refuses a source address or an interface that this host no longer has.
  const bool is_gone =
      failures.error == ENETUNREACH || failures.error == EINVAL || failures.error == ENODEV;
  // The status names a dead line once, where this would for every check that is sent to it.
  if (is_gone && origins().size() > 1) return;
  if (is_gone && replies_[0].source_for(received_at_, failures.to) != Address{}) {
    replies_ = {};
    return;
  }
  events_.report({.severity = Severity::kWarning,
                  .name = "send_failed",
                  .message = "cannot send: " + std::generic_category().message(failures.error),
                  .fields = {{"to", failures.to.to_string()}, {"packets", failures.datagrams}}});
}

void Port::review(LocalTime now) {
  const double packets_a_second = static_cast<double>(std::exchange(received_since_review_, 0)) /
                                  to_seconds(now - std::exchange(reviewed_at_, now));
  const double room = static_cast<double>(socket_.buffer_bytes()) / kDefaultPacketBytes;
  patience_ = from_seconds(room / (kBurstFactor * (packets_a_second + 1)));
}

pollfd Port::interest(bool listening) const {
  const int events = (listening ? POLLIN : 0) | (sender_.blocked() ? POLLOUT : 0);
  return {.fd = socket_.descriptor(), .events = static_cast<short>(events)};
}

}  // namespace lockstep
