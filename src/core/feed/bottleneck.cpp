#include "core/feed/bottleneck.h"

namespace lockstep {
namespace {

constexpr Duration kStep = 200ms;
constexpr Duration kLongestStep = 1s;
constexpr double kLeastPackets = 20;
/// More than a burst, and for longer.
constexpr double kHeavyLoss = 0.36;
constexpr int kHeavySteps = 5;
constexpr double kLightLoss = 0.2;
constexpr double kFirstGrowth = 0.1;
/// Bursts can make one cut look futile.
constexpr int kMostFutileCuts = 2;

}  // namespace

void Bottleneck::observe(LocalTime now, const Arrivals::Totals& totals, Duration round_trip,
                         double feed_bps) {
  const auto sent = static_cast<double>(totals.sent - observed_.sent);
  const auto received = static_cast<double>(totals.received - observed_.received);
  const Duration step = now - observed_at_;
  if (step < kStep || (step < kLongestStep && received < kLeastPackets)) return;

  if (step < kLongestStep && observed_at_ >= cut_shows_at_ - kStep / 2) {
    const double loss = 1 - (received / sent);
    const double bps =
        static_cast<double>(totals.wire_bytes - observed_.wire_bytes) * 8 / to_seconds(step);
    limit_ ? adjust(now, round_trip, loss, bps) : watch(now, round_trip, loss, bps);
    if (limit_ > 3 * feed_bps && !loss_before_) limit_.reset();
  }
  observed_ = totals;
  observed_at_ = now;
}

void Bottleneck::take_over(Bottleneck& previous) {
  *this = std::exchange(previous, {});
  observed_at_ = kLongAgo;
}

void Bottleneck::watch(LocalTime now, Duration round_trip, double loss, double received_bps) {
  heavy_steps_ = loss > kHeavyLoss ? heavy_steps_ + 1 : 0;
  if (heavy_steps_ < kHeavySteps || now < next_experiment_) return;
  heavy_steps_ = futile_cuts_ = 0;
  cut(now, round_trip, loss, received_bps);
}

void Bottleneck::adjust(LocalTime now, Duration round_trip, double loss, double received_bps) {
  const std::optional<double> before = std::exchange(loss_before_, std::nullopt);
  if (loss < kLightLoss) {
    futile_cuts_ = 0;
    *limit_ *= 1 + growth_;
    growth_ *= 2.5;
  } else if (before && loss > *before * 0.7 && ++futile_cuts_ == kMostFutileCuts) {
    limit_.reset();
    next_experiment_ = now + 10s;
  } else {
    cut(now, round_trip, loss, received_bps);
  }
}

void Bottleneck::cut(LocalTime now, Duration round_trip, double loss, double received_bps) {
  limit_ = received_bps * 1.1;
  growth_ = kFirstGrowth;
  loss_before_ = loss;
  cut_shows_at_ = now + round_trip;
}

}  // namespace lockstep
