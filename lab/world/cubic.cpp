#include "lab/world/cubic.h"

#include <algorithm>
#include <cmath>

namespace lockstep::lab {
namespace {

constexpr double kScale = 0.4;
constexpr double kBackOff = 0.7;
constexpr double kRenoGain = 3 * (1 - kBackOff) / (1 + kBackOff);
/// About the 3 MB that Linux's default buffers allow.
constexpr double kLargestWindow = 2000;
constexpr Duration kLeastTimeout = 200ms;
constexpr int kMostDoublings = 6;

}  // namespace

std::uint64_t Cubic::send(TrueTime now) {
  if (sent_ == settled_) waiting_since_ = now;
  return ++sent_;
}

void Cubic::handle_ack(TrueTime now, const Ack& ack) {
  const std::uint64_t acked = ack.arrived - std::min(arrived_, ack.arrived);
  arrived_ += acked;
  if (ack.number <= settled_) return;
  const bool lost = ack.number - settled_ > acked;
  const bool recovering = settled_ < recovering_until_;
  const Duration sample = now - ack.sent;
  round_trip_ = least_round_trip_ == kForever ? sample : round_trip_ + (sample - round_trip_) / 8;
  least_round_trip_ = std::min(least_round_trip_, sample);
  settled_ = ack.number;
  waiting_since_ = now;
  timeouts_ = 0;
  if (recovering) return;
  lost ? back_off() : grow(now, round_trip_, static_cast<double>(acked));
}

void Cubic::back_off() {
  // A flow that peaks lower than before makes room for a newcomer.
  last_peak_ = window_ < last_peak_ ? window_ * (1 + kBackOff) / 2 : window_;
  window_ = threshold_ = std::max(window_ * kBackOff, 2.0);
  plateau_at_ = kEndOfTime;
  recovering_until_ = sent_;
}

void Cubic::grow(TrueTime now, Duration round_trip, double acked) {
  if (window_ < threshold_) {
    window_ = std::min(window_ + acked, kLargestWindow);
    // HyStart leaves slow start as a queue begins to build.
    const Duration rise = std::clamp<Duration>(least_round_trip_ / 8, 4ms, 16ms);
    if (window_ >= 16 && round_trip > least_round_trip_ + rise) threshold_ = window_;
    return;
  }
  if (plateau_at_ == kEndOfTime) {
    last_peak_ = std::max(last_peak_, window_);
    plateau_at_ = now + from_seconds(std::cbrt((last_peak_ - window_) / kScale));
    reno_window_ = window_;
  }
  const double curve =
      last_peak_ + (kScale * std::pow(to_seconds(now + least_round_trip_ - plateau_at_), 3));
  reno_window_ += kRenoGain * acked / window_;
  const double target = std::clamp(std::max(curve, reno_window_), window_, 1.5 * window_);
  window_ = std::min(window_ + (acked * (target - window_) / window_), kLargestWindow);
}

TrueTime Cubic::timeout_at() const {
  if (sent_ == settled_) return kEndOfTime;
  return waiting_since_ + ((kLeastTimeout + round_trip_) * (1 << timeouts_));
}

void Cubic::handle_timeout() {
  if (timeouts_ == 0) back_off();
  timeouts_ = std::min(timeouts_ + 1, kMostDoublings);
  window_ = 1;
  settled_ = sent_;
}

}  // namespace lockstep::lab
