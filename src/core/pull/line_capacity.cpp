#include "core/pull/line_capacity.h"

#include <cmath>

#include "core/feed/messages.h"

namespace lockstep {
namespace {

constexpr Duration kQueue = 10ms;
/// More than a burst, and for longer.
constexpr double kHeavyLoss = 0.37;
constexpr int kHeavySteps = 3;
/// A line is pushed as far as this many feeds need, and beyond that is only filled.
constexpr double kEnough = 1.4;
constexpr double kPush = 1.04;
/// What a full line delivered at best is more than it keeps up.
constexpr double kEase = 0.9;
/// In a shared queue each flow gets a part in proportion to what it sends, and TCP then yields.
/// That costs much loss, so it is only for catching up.
constexpr double kPushInCrowd = 1.6;
constexpr double kMostLossAllowedFor = 0.1;
constexpr double kGrowthWhenUsed = 0.12;
constexpr double kMostGrowth = 2;
constexpr double kGrowthASecond = 0.1;
/// Jitter does not move the gauge this many times.
constexpr double kWidened = 2;
constexpr Duration kGaugeLasts = 500ms;

bool starves(const std::optional<LineCapacity::Limit>& limit, double feed_bps) {
  return limit && limit->bps < kLeastToCarry * feed_bps;
}

}  // namespace

void LineCapacity::observe(LocalTime now, const Step& step, double feed_bps) {
  const Arrivals::Step& traffic = step.traffic;
  const double bps = step.bps();
  delivered_[steps_++ % delivered_.size()] = bps;
  follow_gauge(now, step, feed_bps);

  const Duration rise = traffic.queue - std::exchange(last_queue_, traffic.queue);
  noise_ += (std::chrono::abs(rise) > noise_ ? 1 : -1) * ((noise_ / 16) + 100us);
  const Duration real_queue = kQueue + (4 * noise_);
  const bool is_queued = traffic.queue > real_queue;
  const bool has_swelled = traffic.longest_queue > 2 * real_queue;

  const double chance = 3.5 * std::sqrt(usual_loss_ * (1 - usual_loss_) / traffic.sent);
  const bool is_lossy = traffic.loss() > usual_loss_ + std::max(0.08, chance);
  const bool is_stale = found_ && now < in_force_at_;
  heavy_steps_ = is_lossy && traffic.loss() > kHeavyLoss && !is_stale ? heavy_steps_ + 1 : 0;

  follow_crowd(traffic.queue > 2 * real_queue, is_lossy, bps);

  const bool is_heavy = heavy_steps_ >= kHeavySteps;
  if (is_heavy && !is_queued && found_ && bps < 0.7 * found_->bps) {
    // Slowing down has not lessened it, so it is random.
    usual_loss_ = traffic.loss();
    found_.reset();
  } else if ((is_lossy && is_queued) || is_heavy) {
    note_full(now, step);
  } else {
    if (!has_swelled) usual_loss_ += (traffic.loss() - usual_loss_) / 20;
    if (found_) grow(now, step, feed_bps, has_swelled);
    if (found_ && has_swelled && !step.only_path) found_->only_path.reset();
  }
  if (found_ && found_->bps > kFullPace * feed_bps) found_.reset();
}

void LineCapacity::observe_trickle(LocalTime now, const Step& step, double feed_bps) {
  if (!starves(binding(), feed_bps)) return;
  follow_gauge(now, step, feed_bps);
  if (found_) grow(now, step, feed_bps, step.traffic.longest_queue > 2 * (kQueue + (4 * noise_)));
}

void LineCapacity::follow_crowd(bool is_queued, bool is_lossy, double bps) {
  // Without a gauge, a queue that comes with loss may be the feed's own doing.
  const bool leaves_room = (gauged_ || !is_lossy) &&
                           bps < 0.85 * (gauged_ ? gauged_->bps : std::ranges::max(delivered_));
  crowded_ += ((is_queued && leaves_room ? 1 : 0) - crowded_) / 30;
}

void LineCapacity::follow_gauge(LocalTime now, const Step& step, double feed_bps) {
  if (!step.gauged) {
    if (starves(gauged_, feed_bps) && now > gauged_at_ + kGaugeLasts) gauged_.reset();
    // A very thin line lets no pair through whole.
    if (found_) narrowest_bps_ = std::min(narrowest_bps_, found_->bps);
    return;
  }
  const Limit& gauged = *step.gauged;
  gauged_at_ = now;
  if (starves(found_, feed_bps) && gauged.bps > kWidened * narrowest_bps_) found_.reset();
  narrowest_bps_ = found_ ? std::min(narrowest_bps_, gauged.bps) : gauged.bps;
  const double bps = std::max(gauged.bps - kOtherTrafficBps, step.bps());
  const auto is_lines = [&](const std::optional<Limit>& known) {
    return known && !known->only_path && known->bps < kEnough * bps;
  };
  // On less than the feed needs, nothing is lost by hoping that another server can do better.
  const bool is_in_doubt =
      bps < kLeastToCarry * feed_bps && !is_lines(gauged_) && !is_lines(found_);
  gauged_ = {bps, is_in_doubt ? gauged.only_path : std::nullopt};
  // Two suppliers at their full pace would not fill it.
  if (gauged_->bps > 2 * kFullPace * feed_bps) gauged_.reset();
}

const std::optional<LineCapacity::Limit>& LineCapacity::binding() const {
  const bool is_policed = gauged_ && found_ && !is_crowded() && found_->bps < gauged_->bps / 3;
  return gauged_ && !is_policed ? gauged_ : found_;
}

void LineCapacity::note_full(LocalTime now, const Step& step) {
  const bool is_new_path = found_ && found_->only_path != step.only_path;
  found_ = {std::ranges::max(delivered_), is_new_path ? std::nullopt : step.only_path};
  full_bps_ = found_->bps;
  in_force_at_ = now + step.round_trip + step.length;
  heavy_steps_ = 0;
}

void LineCapacity::grow(LocalTime now, const Step& step, double feed_bps, bool has_swelled) {
  const double bps = step.bps();
  found_->bps *= 1 + (kGrowthASecond * to_seconds(step.length));
  const bool took_all = bps > 0.72 * found_->bps && !has_swelled;
  if (took_all && now >= in_force_at_ + step.length) {
    // A line that keeps taking more has changed, and the node is dark until the limit has caught
    // up.
    const double gained = (found_->bps / full_bps_) - 1;
    found_->bps *= 1 + (starves(found_, feed_bps) ? std::clamp(gained, kGrowthWhenUsed, kMostGrowth)
                                                  : kGrowthWhenUsed);
    in_force_at_ = now + step.round_trip - step.length;
  }
  found_->bps = std::max(found_->bps, bps);
}

std::optional<double> LineCapacity::limit(double feed_bps, bool is_catching_up) const {
  const std::optional<Limit>& bound = binding();
  if (!bound) return std::nullopt;
  const double brim = bound->bps / (1 - std::min(usual_loss_, kMostLossAllowedFor));
  if (is_crowded() && is_catching_up) return kPushInCrowd * brim;
  return std::clamp(kEnough * feed_bps, (&bound == &found_ ? kEase : 1) * brim, kPush * brim);
}

}  // namespace lockstep
