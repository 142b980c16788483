#include "core/fanout/uplink_meter.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// What is judged at once. A trial lasts as long.
constexpr Duration kSpan = 4 * Deliveries::kStep;
constexpr Duration kQueue = Deliveries::kQueue;
/// A line with a queue is full when it loses or holds back this much of what it is offered.
constexpr double kShortfall = 0.05;
// Loss with no queue is taken for a policer's when it is this heavy or goes on for this long.
constexpr double kWorseThanABurst = 0.37;
constexpr Duration kLongerThanABurst = 750ms;
/// Less is no flood, and not worth the risk of a wrong limit.
constexpr double kLossOfAFlood = 0.08;
/// Of the loss before a cut. If this much remains, it does not come of the rate.
constexpr double kLossUnmoved = 0.7;
constexpr Duration kTimeToDrain = 400ms;
constexpr double kLeastDraining = 0.9;
constexpr double kMostDraining = 0.4;
/// The first reports are of the children that are served first, and flatter the line.
constexpr double kGainInACut = 0.85;
/// A token bucket may have saved up enough for the first, so only the second raises the limit.
constexpr std::array kGains{1.3, 1.8, 2.0};
/// Children's figures of loss lag by this much.
constexpr Duration kLossLingers = 1500ms;
constexpr Duration kTrialEvery = 900ms;
/// Longer than a keyframe waits.
constexpr Duration kHeldBeforeTrial = 100ms;
/// A limit grows by a tenth in eight seconds, and doubles in twenty.
constexpr double kFirstGrowth = 0.004;
constexpr double kFurtherGrowth = 0.25;
/// A limit of this many times what the line carried, and is offered now, says nothing any more.
constexpr double kIdleLimit = 3;
/// Time for a trial, and for word of it from the far side of the world.
constexpr Duration kStaleAfter = 1500ms;
constexpr Duration kForgetAfter = 2s;
/// The longest dropout that costs no frame.
constexpr Duration kLongestDip = 650ms;
/// Of what all feeds need. In a deeper dip, too many would be held up for the sake of too few.
constexpr double kLeastOfAPartialDip = 0.4;
/// For so long after a dip began, its limit is tried boldly and with no pause, unless that would
/// cost feeds that fit.
constexpr Duration kLongestSag = 2500ms;
/// Rates that are further apart are not those of one narrow place.
constexpr double kAlike = 1.25;
/// Longer than most groups of pictures, whose keyframes may be all that overflows.
constexpr Duration kBrimRecursWithin = 4s;

}  // namespace

void UplinkMeter::add(LocalTime now, const PathDelivery& delivery) {
  if (deliveries_.add(now, delivery) && limit_ && limit_->is_of_few) {
    limit_.reset();
    cut_.reset();
  }
  if (delivery.voices > 1) in_use_at_ = now;
}

void UplinkMeter::note_turn(LocalTime now, std::uint64_t bytes_sent, Held held) {
  const bool is_held =
      held == Held::kThoseInNeed || (held != Held::kNobody && now > confirmed_at_ + kTrialEvery);
  deliveries_.note_sent(now, bytes_sent);
  (is_held ? in_use_at_ : unheld_at_) = now;
  if (dip_.bps) return;
  if (now < dip_.from + kLongestSag && !dip_.is_partial) {
    trials_passed_ = std::max(trials_passed_, 1);
    next_trial_ = now;
  }
  if (!limit_ || trial_ || cut_ || is_stale(now) ||
      now < std::max({next_trial_, unheld_at_ + kHeldBeforeTrial, drain_.until()}))
    return;
  trial_ = {next_on_grid(now, Deliveries::kStep),
            kGains.at(std::min<size_t>(trials_passed_, kGains.size() - 1))};
  tried_until_ = trial_->from + kSpan;
}

std::optional<double> UplinkMeter::pace_bps(LocalTime now) const {
  if (dip_.bps) return kGains.front() * *dip_.bps;
  if (!limit_ || (is_stale(now) && !trial_)) return std::nullopt;
  if (trial_ && now >= trial_->from && now < trial_->from + kSpan)
    return trial_->gain * limit_->bps;
  return gain_at(now) * limit_->bps;
}

bool UplinkMeter::is_stale(LocalTime now) const {
  return limit_->is_hearsay || now > std::max(confirmed_at_, drain_.until()) + kStaleAfter;
}

double UplinkMeter::gain_at(LocalTime time) const {
  return std::min(time >= drain_.from && time < drain_.until() ? drain_.gain() : 1,
                  cut_ && time >= cut_->at ? kGainInACut : 1);
}

bool UplinkMeter::has_overflowed(LocalTime now) const {
  return bps() && now < overflowed_at_ + kLossLingers;
}

double UplinkMeter::Drain::gain() const {
  return std::clamp(1 - (to_seconds(queue) / to_seconds(kTimeToDrain)), kMostDraining,
                    kLeastDraining);
}

void UplinkMeter::drain(LocalTime now, Duration queue) {
  if (known_until_ <= drain_.from) {
    drain_.queue = std::max(drain_.queue, queue);
  } else if (known_until_ >= drain_.until()) {
    drain_ = {now, queue};
  }
}

void UplinkMeter::review(LocalTime now, Need need) {
  need_ = need;
  if (now > dip_.from + kStaleAfter) dip_.bps.reset();
  if (limit_ && now > in_use_at_ + kForgetAfter) {
    limit_.reset();
    cut_.reset();
  }
  if (trial_ && now > tried_until_ + kTrialEvery) trial_.reset();
  const std::optional<LocalTime> known = deliveries_.known_until(now);
  if (!known || *known <= known_until_) return;
  const Duration elapsed = std::min(*known - std::exchange(known_until_, *known), kSpan);
  if (trial_ && known_until_ >= trial_->from + kSpan) judge_trial(now);
  std::optional<Passage> passage = deliveries_.between(known_until_ - kSpan, known_until_);
  if (!passage || passage->common_loss < kLossOfAFlood) lossless_at_ = known_until_;
  if (!passage) return;
  if (passage->is_borne_out) in_use_at_ = now;
  // A deep queue holds up the news of itself, so there is no time to wait for a whole span.
  if (passage->queue > kSpan && !limit_)
    passage = deliveries_.between(known_until_ - (kSpan / 2), known_until_).value_or(*passage);
  judge(now, *passage);
  if (limit_ && is_stale(now)) fade(elapsed, passage->offered_bps);
}

void UplinkMeter::judge(LocalTime now, const Passage& passage) {
  const LocalTime from = known_until_ - kSpan;
  if (cut_ && from >= cut_->at) {
    if (passage.queue <= kQueue &&
        passage.common_loss > std::max(kLossUnmoved * cut_->loss, kShortfall)) {
      withdraw_cut();
      return deliveries_.learn_loss(from, known_until_, 1, 1);
    }
    // The far children have now reported too, and may have been served before the near ones.
    const auto again = deliveries_.between(cut_->read_until - kSpan, cut_->read_until);
    if (again && again->carried_bps() > kGains.front() * limit_->bps)
      limit_->bps = limit_->full_bps = again->carried_bps();
    cut_.reset();
  }
  if (take_as_full(now, passage)) return;
  if (passage.queue <= kQueue && passage.common_loss < kLossOfAFlood) dip_.bps.reset();
  full_steps_ = 0;
  // What left before the cut puts it to the test: a line that has just overflowed has nothing
  // saved up, and cannot pass more than its rate.
  if (cut_ && passage.queue <= kQueue && passage.whole_loss < kShortfall &&
      passage.carried_bps() > (1 + (2 * kShortfall)) * limit_->bps)
    return withdraw_cut();
  if (limit_ && is_stale(now)) {
    // A policer with a small bucket drops keyframes long before the mean rate fills it.
    if (passage.common_loss > kLossOfAFlood && passage.offered_bps > limit_->bps / 2) {
      confirmed_at_ = now;
    } else if (passage.rise <= kQueue) {
      limit_->bps = std::max(limit_->bps, passage.carried_bps() / kGains.front());
    }
  }
  // Near a limit, further loss may be the line's own.
  const bool may_rise = !limit_ && passage.common_loss < kLossOfAFlood;
  deliveries_.learn_loss(from, known_until_, 0.04, may_rise ? 0.004 : 0.001);
}

bool UplinkMeter::take_as_full(LocalTime now, Passage passage) {
  if (meets_brim(passage) && (!bps() || (limit_ && is_stale(now)))) {
    const bool is_of_few = !passage.is_borne_out && (!limit_ || limit_->is_of_few);
    passage.is_borne_out = true;
    judge_full(now, passage);
    if (limit_) limit_->is_of_few = is_of_few;
    return true;
  }
  const bool is_queued = passage.queue > kQueue;
  // A source's only relay speaks for all below it. If the queue is at its own end, those who turn
  // to the source meet none, and that ends the dip.
  if (!bps() && passage.is_hearsay && !passage.is_one_edges && is_queued && is_full(passage) &&
      passage.carried_bps() < need_.all && now > dip_.from + kStaleAfter) {
    dip_.from = now;
    note_dip(now, passage);
    return true;
  }
  // A dip is offered more than it carries, so a queue alone shows that it goes on.
  const bool is_sure =
      (is_full(passage) && (passage.is_borne_out || bps())) || (dip_.bps && is_queued);
  if (is_sure) judge_full(now, passage);
  return is_sure;
}

bool UplinkMeter::meets_brim(const Passage& passage) {
  const double carried = passage.carried_bps();
  if (brim_ &&
      (known_until_ > brim_->at + kBrimRecursWithin || carried > kAlike * brim_->carried_bps))
    brim_.reset();
  if (passage.common_loss < 2 * kLossOfAFlood || passage.is_hearsay) return false;
  if (!brim_ || kAlike * carried < brim_->carried_bps)
    brim_ = {known_until_, passage.offered_bps, carried};
  return known_until_ >= brim_->at + kSpan &&
         (lossless_at_ > brim_->at || passage.offered_bps > kAlike * brim_->offered_bps);
}

void UplinkMeter::judge_full(LocalTime now, const Passage& passage) {
  if (dip_.bps)
    return now < dip_.from + kLongestDip ? note_dip(now, passage) : limit_to_dip(now, passage);
  return may_be_dip(now, passage) ? note_dip(now, passage) : note_full(now, passage);
}

void UplinkMeter::withdraw_cut() {
  limit_ = cut_->before;
  confirmed_at_ = cut_->confirmed_before;
  cut_.reset();
  drain_ = {};
  lossless_at_ = known_until_;
}

bool UplinkMeter::is_full(const Passage& passage) const {
  if (passage.queue > kQueue) {
    // Keyframes that fall together fill a queue for a moment on a line that has room.
    const bool is_swelling = passage.swelling > kShortfall && passage.queue > kSpan / 2;
    if (is_swelling || passage.common_loss > kShortfall) return true;
  }
  const Duration lossy_for = known_until_ - lossless_at_;
  const bool is_past_limit = limit_ && passage.offered_bps > (1 + kShortfall) * limit_->full_bps;
  if (is_past_limit && passage.common_loss > kLossOfAFlood) return true;
  if (lossy_for <= (passage.common_loss > kWorseThanABurst ? kSpan : kLongerThanABurst))
    return false;
  // A short dropout lies in many spans too, but is over by the end of the last.
  const std::optional<Passage> latest =
      deliveries_.between(known_until_ - (kSpan / 2), known_until_);
  return !latest || latest->loss > passage.loss / 3;
}

bool UplinkMeter::may_be_dip(LocalTime now, const Passage& passage) {
  // One server's word paces nobody until it has lasted.
  if (passage.is_hearsay) return false;
  const bool had_room = !limit_ || limit_->bps >= need_.all;
  // A line that is full at its known rate has not dipped.
  const bool has_fallen = !limit_ || cut_ || kAlike * passage.carried_bps() < limit_->full_bps;
  if (had_room && has_fallen && passage.carried_bps() < need_.all &&
      now > dip_.from + kStaleAfter) {
    dip_.from = cut_ ? cut_->at : now;
    // The first span took in some time before the dip.
    if (cut_) withdraw_cut();
  }
  return now < dip_.from + kLongestDip;
}

void UplinkMeter::note_dip(LocalTime now, const Passage& passage) {
  dip_.is_partial =
      dip_.bps || passage.carried_bps() > std::max(need_.first, kLeastOfAPartialDip * need_.all);
  if (!dip_.is_partial) return;
  dip_.bps = passage.carried_bps();
  overflowed_at_ = now;
}

void UplinkMeter::limit_to_dip(LocalTime now, Passage passage) {
  // Enough children bore it out when it began, and few have been served since.
  passage.is_borne_out = true;
  passage.is_hearsay = false;
  dip_.bps.reset();
  note_full(now, passage);
  // The whole dip has been a trial, so the rate is known, and needs no margin or second reading.
  cut_.reset();
  tried_until_ = now;
}

void UplinkMeter::note_full(LocalTime now, const Passage& passage) {
  if (limit_ && limit_->is_hearsay && passage.is_borne_out && !passage.is_hearsay) {
    limit_.reset();
    cut_.reset();
  }
  // A few can take back what a limit has gained since. Unless they are one edge, whose own line may
  // be the thin one, they can also wear it down.
  const double least_share = passage.is_one_edges ? 1 : 1 - (2 * kShortfall);
  const double carried =
      std::max(passage.carried_bps(), passage.is_borne_out ? 0 : least_share * limit_->full_bps);
  const LocalTime confirmed_before = std::exchange(confirmed_at_, now);
  ++full_steps_;
  trials_passed_ = 0;
  const double gain = std::min(gain_at(known_until_), gain_at(known_until_ - (kSpan / 2)));
  if (passage.is_borne_out) {
    overflowed_at_ = now;
    drain(now, passage.queue);
  }
  // The line was left idle for part of the span, so it could have carried more.
  if (limit_ && gain < 1 && carried > (1 - kShortfall) * gain * limit_->bps) return;
  const bool is_hearsay = passage.is_hearsay && is_in_doubt(now, carried);
  double bps = carried;
  if (calls_for_cut(passage)) {
    begin_cut(now, passage, confirmed_before);
  } else {
    const double most_step = 2 * kShortfall * limit_->bps;
    bps = limit_->bps + (std::clamp(carried - limit_->bps, -most_step, most_step) / 5);
  }
  if (cut_) cut_->loss = std::max(cut_->loss, 1 - (passage.carried_bps() / passage.offered_bps));
  limit_ = {bps, bps, is_hearsay, limit_ && limit_->is_of_few && !passage.is_borne_out};
}

bool UplinkMeter::is_in_doubt(LocalTime now, double carried_bps) const {
  if (!limit_) return true;
  // No passing trouble of a path gives the same rate seconds later.
  const bool has_recurred =
      now > cut_at_ + kStaleAfter && std::abs(carried_bps - limit_->full_bps) < carried_bps / 3;
  return limit_->is_hearsay && !has_recurred;
}

bool UplinkMeter::calls_for_cut(const Passage& passage) const {
  if (!limit_) return true;
  const double margin = 2 * kShortfall * limit_->bps;
  // A trial's losses fall unevenly, and one span of a few children's reports may be far out.
  const bool is_sure =
      passage.is_borne_out && (cut_ || (full_steps_ > 1 && known_until_ > tried_until_ + kSpan));
  return passage.carried_bps() < limit_->bps - margin &&
         (is_sure || limit_->bps > limit_->full_bps + margin);
}

void UplinkMeter::begin_cut(LocalTime now, const Passage& passage, LocalTime confirmed_before) {
  if (!cut_) {
    cut_ = {.at = now, .before = limit_, .confirmed_before = confirmed_before};
    trial_.reset();
    // Loss alone may end by itself, and leave a limit that is false.
    next_trial_ = passage.queue > kQueue ? now + kTrialEvery : now;
  }
  cut_->read_until = known_until_;
  cut_at_ = now;
}

void UplinkMeter::judge_trial(LocalTime now) {
  const Trial trial = *std::exchange(trial_, std::nullopt);
  const std::optional<Passage> passage = deliveries_.between(trial.from, trial.from + kSpan);
  if (!passage || !limit_) return;
  // A queue that is full already cannot rise.
  const bool overflows = passage->queue > kQueue && passage->loss > kShortfall;
  if (passage->whole_loss > kLossOfAFlood || passage->rise > kQueue || overflows) {
    confirmed_at_ = now;
    next_trial_ = trial.from + kTrialEvery;
    // The line's rate then lies between those of two trials, and its queue shows where.
    if (trials_passed_ > 0 && passage->rise > kQueue) {
      limit_->bps = limit_->full_bps = std::clamp((1 - kShortfall) * passage->carried_bps(),
                                                  limit_->bps, kGains.front() * limit_->bps);
    }
    trials_passed_ = 0;
    drain(now, passage->rise);
  } else if (passage->carried_bps() > (1 + (2 * kShortfall)) * limit_->bps &&
             ++trials_passed_ > 1) {
    limit_->bps = passage->carried_bps();
  }
}

void UplinkMeter::fade(Duration elapsed, double offered_bps) {
  Limit& limit = *limit_;
  limit.bps += to_seconds(elapsed) *
               ((kFirstGrowth * limit.bps) + (kFurtherGrowth * (limit.bps - limit.full_bps)));
  if (limit.bps > kIdleLimit * std::max(limit.full_bps, offered_bps)) limit_.reset();
}

}  // namespace lockstep
