#include "lab/real/tap.h"

#include "lab/real/emulator.h"

namespace lockstep::lab {
namespace {

/// The stamps are the kernel's, so we need not be woken, which would cost the edges time.
constexpr Duration kReadGap = 5ms;

}  // namespace

Taps::Taps(const std::vector<Address>& addresses, const TrueClock& clock, Listener listener,
           const std::vector<Pair>& pairs)
    : clock_(clock), listener_(std::move(listener)) {
  for (const Address& address : addresses) {
    Tap& tap = taps_.emplace_back(taps_.size(), address, listener_);
    poller_.add(tap.socket.descriptor(), tap);
  }
  for (const auto& [first, second] : pairs) {
    taps_[first].merge = taps_[second].merge = &merges_.emplace_back(first, listener_);
  }
  thread_ = std::jthread(std::bind_front(&Taps::work, this));
}

void Taps::finish() { thread_ = {}; }

std::uint64_t Taps::overflows() const {
  std::uint64_t total = 0;
  for (const Tap& tap : taps_) total += overflows_of(tap.socket);
  return total;
}

void Taps::work(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(kReadGap);
    const TrueTime horizon = clock_.now();
    read();
    for (Tap& tap : taps_) tap.cutter.add(horizon, {});
    for (Merge& merge : merges_) {
      merge.legs.advance(horizon);
      merge.cutter.add(horizon - RtpMerge::kHold, {});
    }
  }
  read();
  for (Tap& tap : taps_) tap.cutter.flush();
  for (Merge& merge : merges_) {
    merge.legs.advance(kEndOfTime);
    merge.cutter.flush();
  }
}

void Taps::read() {
  const StampReader arrival;
  poller_.visit_ready(0ms, [&](Tap& tap) {
    while (const ReceivedDatagram* datagram = tap.receiver.next()) {
      const TrueTime when = clock_.at(arrival(datagram->stamp));
      ByteView bytes = datagram->bytes;
      if (tap.merge != nullptr) {
        tap.merge->legs.add(when, bytes);
        bytes = rtp_payload(bytes);
      }
      tap.cutter.add(when, bytes);
      if (listener_.on_bytes) listener_.on_bytes(tap.index, bytes);
    }
  });
}

}  // namespace lockstep::lab
