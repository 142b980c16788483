#include "core/feed/arrivals.h"

namespace lockstep {
namespace {

constexpr Duration kLongestReordering = 60ms;
constexpr Duration kMeasuringStep = 100ms;
/// What was lost in a longer silence says nothing of the loss after it.
constexpr Duration kOutage = 300ms;
constexpr Duration kForgetAfter = 2s;
constexpr std::uint64_t kLeastPacketsToMeasure = 20;

}  // namespace

bool Arrivals::add(LocalTime now, std::uint32_t link_number, size_t message_bytes) {
  while (!gaps_.empty() && gaps_.front().noticed + kLongestReordering < now) gaps_.pop_front();
  forget_stale_loss(now);

  const LinkNumber number = unwrap(link_number, highest_);
  const bool is_newest = number > highest_;
  if (is_newest) {
    if (number > highest_ + 1) {
      gaps_.push_back({highest_ + 1, number, now});
      last_gap_at_ = now;
    }
    totals_.sent += now > heard_at_ + kOutage ? 1 : number - highest_;
    highest_ = number;
  } else if (const auto gap = std::ranges::upper_bound(gaps_, number, {}, &Gap::end);
             gap != gaps_.end() && gap->first <= number) {
    reordering_ = std::max(reordering_, now - gap->noticed + 2ms);
  }
  heard_at_ = now;
  ++totals_.received;
  totals_.wire_bytes += wire_bytes(message_bytes);
  rate_.add(now, static_cast<double>(wire_bytes(message_bytes)));
  measure_loss(now);
  return is_newest;
}

void Arrivals::forget_stale_loss(LocalTime now) {
  if (now <= heard_at_ + kForgetAfter) return;
  recent_loss_ = steady_loss_ = 0;
  measured_ = totals_;
}

void Arrivals::measure_loss(LocalTime now) {
  const std::uint64_t sent = totals_.sent - measured_.sent;
  if (now < measured_at_ + kMeasuringStep || sent < kLeastPacketsToMeasure) return;
  const auto received = static_cast<double>(totals_.received - measured_.received);
  const double loss = std::max(0.0, 1 - (received / static_cast<double>(sent)));
  recent_loss_ += (loss - recent_loss_) / 3;
  steady_loss_ += (loss - steady_loss_) / 25;
  // Halves in about a minute.
  reordering_ -= reordering_ / 1000;
  measured_ = totals_;
  measured_at_ = now;
}

LinkNumber Arrivals::settled(LocalTime now) const {
  const auto young = std::ranges::upper_bound(gaps_, now - reordering_, {}, &Gap::noticed);
  return young == gaps_.end() ? highest_ : young->first - 1;
}

}  // namespace lockstep
