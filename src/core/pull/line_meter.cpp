#include "core/pull/line_meter.h"

namespace lockstep {
namespace {

constexpr Duration kStep = 100ms;
constexpr Duration kLongestStep = 500ms;
constexpr double kLeastPackets = 25;
/// A path with less of a step's packets tells too little of the line.
constexpr double kBusyShare = 0.15;
constexpr double kWorseThanABurst = 0.37;
/// In feeds. They would cross such loss at this rate, should it be random after all.
constexpr double kLeastWhenSwamped = 1.8;
constexpr double kMostLossAllowedFor = 0.1;
/// Rates that are further apart are not those of one narrow place.
constexpr double kAlike = 1.15;
constexpr double kFarApart = 1.5;
constexpr double kMostVariation = 3;
/// A wider reading has to last this long, since a host that wakes late sees packets in clumps.
constexpr Duration kGaugeLasts = 250ms;
constexpr Duration kGaugeProven = 1s;
/// Longer than a burst of loss, and shorter than the time between two.
constexpr Duration kRecursAfter = 750ms;
constexpr Duration kRecursWithin = 4s;
/// A limit that only fullness shows is kept clear of, since it leaves no queue to warn.
constexpr double kEase = 0.97;
constexpr double kGrowthASecond = 0.02;
constexpr Duration kTimeToDrain = 600ms;
constexpr Duration kTimeToRepay = 1500ms;
constexpr double kMostSpared = 0.3;

constexpr Duration kTrialEvery = 500ms;
constexpr Duration kTrialOfGaugeEvery = 10s;
constexpr Duration kLongestTrial = 600ms;
constexpr double kLeastTrialBps = 1e6;
constexpr Duration kLargestBucket = 2s;
/// A limit is taken to be right within this much, and a bucket within the two margins together.
constexpr double kErrorOfLimit = 1.05;
constexpr Duration kMargin = 20ms;
constexpr double kMarginBits = 40e3;

bool are_within(double factor, double one, double other) {
  return one < factor * other && other < factor * one;
}

/// Whether two suppliers at their full pace would not fill it.
bool is_ample(double bps, const LineMeter::Load& load) {
  return bps >= (load.bps > 0 ? 2 * kFullPace * load.bps : HUGE_VAL);
}

}  // namespace

void LineMeter::add_datagram(LocalTime arrived, size_t wire_bytes) {
  const double bits = 8 * static_cast<double>(wire_bytes);
  bits_in_step_ += bits;
  brim_.add(arrived, wire_bytes);
  if (!limit_) return;
  const Duration passed = std::max<Duration>(arrived - std::exchange(excess_at_, arrived), 0ns);
  excess_bits_ =
      std::max(0.0, excess_bits_ - (kErrorOfLimit * limit_->bps * to_seconds(passed))) + bits;
  trial_.passed_bits = std::max(trial_.passed_bits, excess_bits_);
}

void LineMeter::add_packet(LocalTime arrived, Path from, const Arrivals::Packet& packet) {
  Server& server = servers_[from];
  fed_at_ = server.heard_at = arrived;
  if (packet.pair_gap) server.gauge.add(arrived, *packet.pair_gap, packet.wire_bytes);
  if (packet.sent > 1) brim_.note_lost(packet.previous_at, packet.sent - 1);
  Traffic& traffic = server.in_step;
  traffic.sent += packet.sent;
  ++traffic.received;
  traffic.queue_sum += packet.queue;
  traffic.longest_queue = std::max(traffic.longest_queue, packet.queue);
  sent_in_step_ += packet.sent;
  feed_bits_in_step_ += 8 * static_cast<double>(packet.wire_bytes);
}

void LineMeter::leave_out(Path from, size_t wire_bytes) {
  feed_bits_in_step_ += 8 * static_cast<double>(wire_bytes);
  const bool was_counted = servers_.erase(from) > 0;
  if (limit_ && (limit_->only_path == from || (was_counted && limit_->is_rough))) limit_.reset();
}

void LineMeter::add_answer(Path from, Duration queue) {
  if (!limit_ || !limit_->only_path || limit_->only_path->peer == from.peer) return;
  const bool has_met_it = std::min(queue, last_queue_) > std::max(real_queue(), last_queue_ / 2);
  queued_answers_ = has_met_it ? queued_answers_ + 1 : 0;
  if (queued_answers_ > 1) limit_->only_path.reset();
}

void LineMeter::add(const LineNote& note) {
  switch (note.kind) {
    case LineNote::Kind::kNothing:
      return;
    case LineNote::Kind::kDatagram:
      return add_datagram(note.arrived, note.packet.wire_bytes);
    case LineNote::Kind::kPacket:
      return add_packet(note.arrived, note.from, note.packet);
    case LineNote::Kind::kLeftOut:
      return leave_out(note.from, note.packet.wire_bytes);
    case LineNote::Kind::kAnswer:
      return add_answer(note.from, note.packet.queue);
  }
}

void LineMeter::advance(LocalTime now, const Load& load) {
  if (now >= step_began_ + (sent_in_step_ < kLeastPackets ? kLongestStep : kStep)) {
    const Step step = take_step(now);
    if (step.queue != kForever && step.length < 2 * kLongestStep) observe(now, step, load);
  }
  if (limit_ && limit_->was_full) try_limit(now, load);
}

LineMeter::Step LineMeter::take_step(LocalTime now) {
  Step step{.length = now - std::exchange(step_began_, now),
            .sent = std::exchange(sent_in_step_, 0)};
  const double seconds = to_seconds(step.length);
  const double weight = std::min(1.0, seconds);
  step.bps = std::exchange(bits_in_step_, 0) / seconds;
  mean_bps_ += (step.bps - mean_bps_) * weight;
  other_bps_ += (step.bps - (std::exchange(feed_bits_in_step_, 0) / seconds) - other_bps_) * weight;
  std::erase_if(servers_, [&](const auto& entry) {
    return now > entry.second.heard_at + LineGauge::kMemory;
  });
  int busy_paths = 0;
  for (auto& [path, server] : servers_) {
    const Traffic traffic = std::exchange(server.in_step, {});
    if (traffic.sent <= kBusyShare * step.sent) continue;
    step.loss = std::clamp(1 - (traffic.received / traffic.sent), 0.0, step.loss);
    step.queue = std::min(step.queue, traffic.queue_sum / static_cast<int>(traffic.received));
    step.longest_queue = std::min(step.longest_queue, traffic.longest_queue);
    step.only_path = ++busy_paths == 1 ? std::optional(path) : std::nullopt;
  }
  return step;
}

std::optional<LineMeter::Limit> LineMeter::read_gauges(LocalTime now) {
  double narrow_bps = HUGE_VAL;
  for (auto& [path, server] : servers_) {
    const double bps = server.gauge.bps(now - LineGauge::kMemory).value_or(0);
    if (std::exchange(server.gauged_bps, bps) > kFarApart * bps && bps > 0) narrow_bps = bps;
  }
  std::optional<Limit> widest;
  double latest_bps = 0;
  for (auto& [path, server] : servers_) {
    // If it is the line that has narrowed, what the other servers' packets showed is out of date.
    if (server.gauged_bps > kFarApart * narrow_bps) server = {.heard_at = server.heard_at};
    if (server.gauged_bps == 0) continue;
    latest_bps = std::max(latest_bps, server.gauge.bps(now - kGaugeLasts).value_or(0));
    widest =
        widest ? Limit{std::max(server.gauged_bps, widest->bps)} : Limit{server.gauged_bps, path};
  }
  // A radio's rate varies, so an older reading counts only if it shows quite another way in.
  if (widest && widest->bps < kMostVariation * latest_bps) widest->bps = latest_bps;
  return widest;
}

void LineMeter::observe(LocalTime now, const Step& step, const Load& load) {
  delivered_[steps_++ % delivered_.size()] = step.bps;
  follow_noise(step.queue);
  const bool is_queued = step.queue > real_queue();
  const double chance = 3.5 * std::sqrt(usual_loss_ * (1 - usual_loss_) / step.sent);
  const bool is_lossy = step.loss > usual_loss_ + std::max(0.08, chance);

  if (const auto gauged = read_gauges(now)) follow_gauge(now, step, *gauged, is_queued);
  if (limit_ && is_ample(limit_->bps, load)) limit_.reset();
  const bool is_gauged = limit_ && now < gauged_at_ + kGaugeLasts;

  // Without a gauge, a queue that comes with loss may be the feeds' own doing.
  const bool leaves_room =
      step.bps < 0.85 * (is_gauged ? limit_->bps : std::ranges::max(delivered_));
  const bool is_others = step.queue > 2 * real_queue() && leaves_room && (is_gauged || !is_lossy);
  crowded_ += (static_cast<double>(is_others) - crowded_) / 30;

  swamped_ += (static_cast<double>(step.loss > kWorseThanABurst) - swamped_) *
              std::min(1.0, 2 * to_seconds(step.length));
  const bool may_overflow = step.loss > std::min(usual_loss_, kMostLossAllowedFor) + 0.05;
  const std::optional<Brim::Sighting> brim = may_overflow ? brim_.find() : std::nullopt;
  if (is_gauged && !leaves_room && (is_queued || is_lossy)) {
    note_full(now, {limit_->bps, step.only_path ? limit_->only_path : std::nullopt});
    if (is_lossy) overflowed_at_ = now;
  } else if (brim && believes(now, *brim, is_queued, load)) {
    note_full(now, {brim->bps, step.only_path});
    overflowed_at_ = now;
  } else if (!is_gauged && is_lossy && is_queued) {
    note_full(now, rough_limit(step));
  } else if (!is_gauged && is_swamped(load)) {
    note_full(now, {std::max(1.1 * mean_bps_, kLeastWhenSwamped * load.bps), step.only_path});
  } else {
    if (!brim) follow_loss(now, step);
    age_limit(now, step, load, is_lossy || is_queued);
  }
  count_debts(step, is_queued);
}

void LineMeter::follow_noise(Duration queue) {
  const Duration rise = queue - std::exchange(last_queue_, queue);
  // A queue that grows or drains steadily is no jitter. Two rises of jitter differ by 1.7 times
  // one.
  const Duration change = (rise - std::exchange(last_rise_, rise)) * 3 / 5;
  noise_ += (std::chrono::abs(change) > noise_ ? 1 : -1) * ((noise_ / 16) + 100us);
}

void LineMeter::follow_loss(LocalTime now, const Step& step) {
  const bool may_be_own =
      step.longest_queue > 2 * real_queue() || now <= trial_.ends + kLongestStep;
  if (!may_be_own) usual_loss_ += (step.loss - usual_loss_) / 20;
}

bool LineMeter::is_swamped(const Load& load) const {
  return swamped_ > 0.5 && mean_bps_ > 1.2 * load.bps &&
         (!limit_ || limit_->bps > kFarApart * mean_bps_);
}

LineMeter::Limit LineMeter::rough_limit(const Step& step) const {
  const double most_bps = std::ranges::max(delivered_);
  const bool is_known = limit_ && limit_->bps < most_bps && step.bps < kAlike * limit_->bps;
  return {
      .bps = is_known ? measured_bps_ : most_bps, .only_path = step.only_path, .is_rough = true};
}

void LineMeter::age_limit(LocalTime now, const Step& step, const Load& load, bool is_strained) {
  if (!limit_) return;
  if (now < trial_.next && trial_.bits > 0 && is_strained) {
    limit_->bps = measured_bps_;
  } else if (now >= gauged_at_ + kGaugeLasts) {
    // The longer a limit has gone unmet, the less likely it is still there.
    const bool is_tried = limit_->was_full && load.trial_bps > 0;
    const double gained = is_tried ? 0 : (limit_->bps / measured_bps_) - 1;
    limit_->bps *= 1 + (std::max(kGrowthASecond, gained / 5) * to_seconds(step.length));
  }
}

void LineMeter::count_debts(const Step& step, bool is_queued) {
  if (!limit_) return;
  const double offered_bps = step.bps * std::max(1.0, (1 - usual_loss_) / (1 - step.loss));
  overdrawn_ = std::clamp<Duration>(
      overdrawn_ +
          from_seconds(to_seconds(step.length) * ((offered_bps / limit_->bps) - kErrorOfLimit)),
      0ms, from_seconds(kMostSpared * to_seconds(kTimeToRepay)));
  own_queue_ =
      is_queued && step.bps > 0.85 * limit_->bps && !is_crowded() ? step.queue - real_queue() : 0ms;
}

void LineMeter::follow_gauge(LocalTime now, const Step& step, const Limit& gauged, bool is_queued) {
  // More has come than that, so the gaps are those of several servers' own lines.
  const bool is_refuted = step.bps > kFarApart * gauged.bps;
  const double bps = step.bps > kAlike * gauged.bps ? step.bps : gauged.bps;
  const bool is_wider = is_refuted || (limit_ && bps > kAlike * limit_->bps);
  if (is_wider && !has_widened(now, gauged, is_queued)) return;
  if (is_refuted) return limit_.reset();
  set_limit({bps, gauged.only_path});
  gauged_at_ = now;
  if (!is_queued && step.bps < 0.85 * bps) gauged_for_ += step.length;
}

bool LineMeter::has_widened(LocalTime now, const Limit& gauged, bool is_queued) const {
  // A trial may have mistaken a large bucket for a wider line, so the feeds return gently.
  if (now < lifted_at_ + kLongestStep) return false;
  if (!limit_ || !limit_->was_full) return true;
  const bool is_near = gauged.bps < kFarApart * limit_->bps;
  const bool has_lasted = now >= gauged_at_ + kGaugeLasts;
  if (gauged_for_ >= kGaugeProven && (is_near || has_lasted)) return true;
  if (has_lasted) return false;
  // No bucket lends while packets wait for it.
  return is_queued ? is_near : limit_->only_path && gauged.only_path != limit_->only_path;
}

// Packets that are paced evenly and lost at random can look like a brim for a moment. So one is
// believed at once only if it is clear, if the feeds cannot wait, and if no pace explains it.
bool LineMeter::believes(LocalTime now, const Brim::Sighting& brim, bool is_queued,
                         const Load& load) {
  const bool may_be_pace = limit_ && are_within(2, brim.bps, limit_->bps);
  const bool may_be_share = is_queued && (is_crowded() || !brim.is_clear);
  if (limit_ && now < gauged_at_ + kGaugeLasts && (may_be_pace || may_be_share)) return false;
  if ((may_be_pace && brim.bps > measured_bps_ / kErrorOfLimit) ||
      (now < lifted_at_ + kRecursWithin && are_within(kErrorOfLimit, brim.bps, lifted_bps_)) ||
      (brim.is_clear && (brim.bps < kFarApart * load.bps || swamped_ > 0.3) &&
       (is_queued || !may_be_pace))) {
    doubted_at_ = kLongAgo;
    return true;
  }
  if (!brim.is_clear && (may_be_pace || brim.bps < 2 * std::max(load.bps, mean_bps_))) return false;
  if (now > doubted_at_ + kRecursWithin || !are_within(kAlike, brim.bps, doubted_bps_)) {
    doubted_bps_ = brim.bps;
    doubted_at_ = now;
  }
  return now >= doubted_at_ + kRecursAfter;
}

void LineMeter::set_limit(Limit limit) {
  if (limit_ && are_within(kFarApart, limit.bps, limit_->bps)) {
    if (limit.only_path != limit_->only_path) limit.only_path.reset();
    limit.was_full |= limit_->was_full;
  } else {
    gauged_at_ = kLongAgo;
    gauged_for_ = overdrawn_ = {};
    queued_answers_ = 0;
  }
  if (!limit_ || !are_within(kAlike, limit.bps, limit_->bps)) excess_bits_ = trial_.passed_bits = 0;
  limit_ = limit;
  measured_bps_ = limit.bps;
}

void LineMeter::note_full(LocalTime now, const Limit& limit) {
  set_limit(limit);
  if (std::exchange(limit_->was_full, true)) return;
  trial_ = {.next = now + kTrialEvery};
  // The line had not widened after all, but had more in its bucket.
  if (now < lifted_at_ + kRecursWithin && are_within(kAlike, limit.bps, lifted_bps_))
    bucket_ = std::min(2 * bucket_, kLargestBucket);
}

void LineMeter::try_limit(LocalTime now, const Load& load) {
  const double bps = limit_->bps;
  const double margin_bits = kMarginBits + (bps * to_seconds(kMargin));
  const double proof_bits = (bps * to_seconds(bucket_)) + margin_bits;
  if (trial_.passed_bits > proof_bits) {
    trial_ = {};
    // Another server's packets have passed it, or the line is known to have no bucket.
    if ((limit_->only_path && servers_.size() > 1) || gauged_for_ >= kGaugeProven)
      return limit_.reset();
    lifted_bps_ = measured_bps_;
    lifted_at_ = now;
    return set_limit({2 * std::max(bps, load.bps)});
  }
  // A supplier that leaves out a group of pictures has nothing to send until the next.
  if (load.fills_budget && now < trial_.ends && now > fed_at_ + kStep) {
    trial_.ends = now + trial_.length;
    trial_.next = trial_.ends + kTrialEvery;
  }
  const bool is_gauged = now < gauged_at_ + kGaugeLasts;
  // A short trial brings less than it asks for if the running feeds are in a lull. But a line that
  // has lately overflowed has shown all that its bucket lends, so clearly more than that is news.
  const bool knows_bucket = !load.fills_budget && now < overflowed_at_ + kRecursWithin &&
                            last_queue_ <= real_queue() && !is_choppy();
  const double news_bits =
      trial_.passed_before + std::min(trial_.passed_before, knows_bucket ? kMarginBits : HUGE_VAL);
  const bool is_promising =
      (trial_.bits > 0 && trial_.passed_bits > trial_.bits - (margin_bits * 3 / 4)) ||
      (!is_gauged && !overflows(now) && trial_.passed_bits > news_bits);
  const bool is_due = now >= trial_.next && overdrawn_ < kMargin && own_queue_ == 0ms &&
                      (!is_gauged || now >= trial_.next + kTrialOfGaugeEvery);
  const double used_bps = load.fills_budget ? kEase * bps : mean_bps_;
  const double added_bps = std::min(load.trial_bps, bps + std::max(bps, kLeastTrialBps) - used_bps);
  const double excess_bps = used_bps + added_bps - (kErrorOfLimit * bps);
  if ((!is_due && !is_promising) || added_bps <= 0 || excess_bps <= 0) return;

  const double bits =
      is_promising ? proof_bits + (2 * margin_bits) : trial_.passed_bits + (1.5 * margin_bits);
  // On a very thin line, a supplier rests long between sends.
  const Duration length =
      std::min(from_seconds(bits / excess_bps), kLongestTrial + bucket_) +
      (is_promising && load.fills_budget ? from_seconds(kMarginBits / bps) : 0ms);
  trial_ = {.bps = added_bps / (1 - std::min(usual_loss_, kMostLossAllowedFor)),
            .length = length,
            .ends = now + length,
            .next = now + length + kTrialEvery,
            .bits = bits,
            .passed_before = std::max(trial_.passed_before, trial_.passed_bits)};
}

double LineMeter::part_to_spare() const {
  return std::min(kMostSpared,
                  std::max(1.0 * own_queue_ / kTimeToDrain, 1.0 * overdrawn_ / kTimeToRepay));
}

double LineMeter::budget_bps() const {
  const double bps = (gauged_at_ + kGaugeLasts > step_began_ ? 1 : kEase) * limit_->bps;
  // What is lost on the way takes nothing of the line.
  return std::max(bps / 8, bps - other_bps_) / (1 - std::min(usual_loss_, kMostLossAllowedFor));
}

}  // namespace lockstep
