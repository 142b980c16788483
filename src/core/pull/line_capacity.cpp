#include "core/pull/line_capacity.h"

#include <cmath>

#include "core/feed/messages.h"

namespace lockstep {
namespace {

constexpr Duration kQueue = 10ms;
constexpr Duration kRise = 15ms;
constexpr int kRisingSteps = 4;
/// More than a burst, and for longer.
constexpr double kHeavyLoss = 0.37;
constexpr int kHeavySteps = 3;
/// A line is pushed as far as this many feeds need, and beyond that is kept clear of its brim.
constexpr double kEnough = 1.4;
constexpr double kPush = 1.04;
constexpr double kEase = 0.9;
/// In a shared queue each flow gets a part in proportion to what it sends, and TCP then yields.
constexpr double kPushInCrowd = 3;
constexpr double kMostLossAllowedFor = 0.1;
constexpr double kGrowthWhenUsed = 0.12;
constexpr double kGrowthASecond = 0.1;
/// A keyframe that fills the queue shows that the limit still holds, until the next one.
constexpr Duration kQueueShowsLimitFor = 2500ms;

}  // namespace

void LineCapacity::observe(LocalTime now, const Step& step, double feed_bps) {
  const Arrivals::Step& traffic = step.traffic;
  const double bps = 8 * traffic.wire_bytes / to_seconds(step.length);
  delivered_[steps_++ % delivered_.size()] = bps;

  const Duration rise = traffic.queue - std::exchange(last_queue_, traffic.queue);
  noise_ += (std::chrono::abs(rise) > noise_ ? 1 : -1) * ((noise_ / 16) + 100us);
  const Duration real_queue = kQueue + (4 * noise_);
  const bool is_queued = traffic.queue > real_queue;
  const bool has_swelled = traffic.longest_queue > 2 * real_queue;
  rising_steps_ = rise > kRise + noise_ ? rising_steps_ + 1 : 0;

  const double chance = 3.5 * std::sqrt(usual_loss_ * (1 - usual_loss_) / traffic.sent);
  const bool is_lossy = traffic.loss() > usual_loss_ + std::max(0.08, chance);
  const bool is_stale = found_ && now < found_->in_force_at;
  heavy_steps_ = is_lossy && traffic.loss() > kHeavyLoss && !is_stale ? heavy_steps_ + 1 : 0;
  if (has_swelled) queued_at_ = now;

  const bool is_others_queue = traffic.queue > 2 * real_queue && !is_lossy && rising_steps_ == 0 &&
                               bps < 0.85 * std::ranges::max(delivered_);
  crowded_ += ((is_others_queue ? 1 : 0) - crowded_) / 30;

  const bool is_heavy = heavy_steps_ >= kHeavySteps;
  if (is_heavy && !is_queued && found_ && bps < 0.7 * found_->bps) {
    // Slowing down has not lessened it, so it is random.
    usual_loss_ = traffic.loss();
    found_.reset();
  } else if ((is_lossy && is_queued) || rising_steps_ >= kRisingSteps || is_heavy) {
    note_full(now, step, is_queued);
  } else {
    if (!has_swelled) usual_loss_ += (traffic.loss() - usual_loss_) / 20;
    if (found_) grow(now, step, bps, has_swelled);
    if (found_ && has_swelled && step.blame == Blame::kLine) found_->only_path.reset();
  }
  if (found_ && found_->bps > kFullPace * feed_bps) found_.reset();
}

void LineCapacity::note_full(LocalTime now, const Step& step, bool is_queued) {
  const bool was_lines = found_ && found_->only_path != step.path;
  // A probe that met no queue proves nothing if there was none to meet.
  const bool is_lines =
      step.blame == Blame::kLine || (was_lines && !(is_queued && step.blame == Blame::kPath));
  found_ = {std::ranges::max(delivered_), is_lines ? std::nullopt : std::optional(step.path),
            now + step.round_trip + step.length};
  heavy_steps_ = 0;
}

void LineCapacity::grow(LocalTime now, const Step& step, double bps, bool has_swelled) {
  if (now > queued_at_ + kQueueShowsLimitFor) {
    found_->bps *= 1 + (kGrowthASecond * to_seconds(step.length));
  }
  const bool took_all = bps > 0.72 * found_->bps && !has_swelled;
  if (took_all && now >= found_->in_force_at + step.length) {
    found_->bps *= 1 + kGrowthWhenUsed;
    found_->in_force_at = now + step.round_trip - step.length;
  }
  found_->bps = std::max(found_->bps, bps);
}

std::optional<double> LineCapacity::limit(double feed_bps) const {
  if (!found_) return std::nullopt;
  const double brim = found_->bps / (1 - std::min(usual_loss_, kMostLossAllowedFor));
  if (is_crowded()) return kPushInCrowd * brim;
  return std::clamp(kEnough * feed_bps, kEase * brim, kPush * brim);
}

}  // namespace lockstep
