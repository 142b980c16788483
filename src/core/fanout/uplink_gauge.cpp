#include "core/fanout/uplink_gauge.h"

#include <algorithm>
#include <span>
#include <utility>

namespace lockstep {
namespace {

/// Fewer may share a trouble by chance, and each of so few finds the limit by itself.
constexpr size_t kLeastChildren = 4;
constexpr Duration kStep = 100ms;
constexpr Duration kQueue = 10ms;
constexpr double kFurtherLoss = 0.04;
/// Just enough to drain a queue.
constexpr double kEase = 0.98;
/// A queue that outlasts this much giving way is another flow's, and the feed has to compete.
constexpr Duration kGivingWay = 1500ms;
/// In each step, for each second since the line was full: 10% after ten seconds, and double after
/// half a minute.
constexpr double kGrowth = 0.0002;
/// Subscribers that do not fit go elsewhere within a second. If they stay they have nowhere to go,
/// so the limit costs them frames and is put to the test this much sooner.
constexpr double kHasteWhenShort = 50;
/// Readings that rise faster than this in a step are still catching up with a flow that has begun.
constexpr double kRise = 1.1;
/// A limit that is this many times what is carried says nothing any more.
constexpr double kIdleLimit = 3;

auto median(std::span<UplinkGauge::Reading> readings, auto figure) {
  const auto middle = readings.begin() + ((std::ssize(readings) - 1) / 2);
  std::ranges::nth_element(readings, middle, {}, figure);
  return (*middle).*figure;
}

}  // namespace

void UplinkGauge::observe(LocalTime now, std::vector<Reading> readings, double needed_bps) {
  if (now < observed_at_ + kStep) return;
  observed_at_ = now;
  double received = 0;
  for (const Reading& reading : readings) received += reading.bps;
  // A child that hardly uses this server has old figures.
  const double least = received / static_cast<double>((4 * readings.size()) + 1);
  std::erase_if(readings, [&](const Reading& reading) { return reading.bps <= least; });
  if (readings.size() < kLeastChildren) {
    bps_.reset();
    return;
  }
  const Duration queue = median(readings, &Reading::queue);
  const double loss = std::min(median(readings, &Reading::loss), 0.5);
  const double carried = kEase * received / (1 - usual_loss_);
  const bool is_rising = received > kRise * std::exchange(received_bps_, received);

  if (queue < kQueue + (2 * usual_queue_)) {
    usual_queue_ += (queue - usual_queue_) / 30;
    usual_loss_ += (loss - usual_loss_) / 30;
    settled_at_ = now;
    const double growth = kGrowth * (bps_ < needed_bps ? kHasteWhenShort : 1);
    if (bps_) *bps_ *= 1 + (growth * to_seconds(now - full_at_));
    if (bps_ > kIdleLimit * carried) bps_.reset();
  } else if (now > settled_at_ + kGivingWay) {
    usual_queue_ = queue;
    bps_.reset();
  } else if (bps_) {
    *bps_ -= std::max(*bps_ - carried, 0.0) / 3;
    full_at_ = now;
  } else if (loss > usual_loss_ + kFurtherLoss && !is_rising) {
    bps_ = carried;
    full_at_ = settled_at_ = now;
  }
}

}  // namespace lockstep
