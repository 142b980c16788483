#include "core/tree/parent_health.h"

#include "core/tree/choice.h"
namespace lockstep {
namespace {

/// Pulses fill any pause, so even a 30% burst hardly ever leaves a silence this long.
constexpr Duration kSilence = 80ms;
constexpr Duration kUnanswered = 700ms;
constexpr Duration kStarved = 180ms;
/// To notice, to ask and to catch up, round trips aside.
constexpr Duration kMending = 250ms;
constexpr Duration kNothingVerified = 1500ms;
constexpr double kTooMuchLoss = 0.27;
/// A 30% burst seldom reaches this, and with a far standby there is no time to wait and see.
constexpr double kFarTooMuchLoss = 0.38;
constexpr std::string_view kOnlySmallPackets = "only small packets come through";

}  // namespace

void ParentHealth::reset(LocalTime now) {
  since_ = verified_at_ = now;
  behind_since_ = kNever;
  hedging_share_ = 0;
  outdone_at_ = kLongAgo;
}

bool ParentHealth::is_dry(LocalTime now, const Candidate& parent) const {
  return context_.feed.beacon()->input == InputState::kReceiving &&
         now > std::max(since_, parent.delivered_at) + 120ms;
}

bool ParentHealth::is_ahead(const Candidate& candidate, const Candidate& parent) {
  // For frames, the parent gets credit only for what it has sent.
  const Frontier& claimed = parent.furthest;
  const FeedTime sent = std::max(parent.delivered, parent.credited);
  // A relay that has lost the same parent hears of a new epoch or beacon as this node does.
  if (candidate.runs_through(parent.id) && !candidate.offer.settled) {
    return Frontier{.capture = candidate.offer.frontier.capture}.is_ahead_of({.capture = sent});
  }
  return candidate.offer.frontier.is_ahead_of({claimed.epoch, claimed.beacon, sent});
}

Fault ParentHealth::judge(LocalTime now, const Candidate& parent, const Scout::Candidates& others) {
  if (const Fault fault = judge_contact(now, parent)) return fault;
  if (now < parent.distrusted_until && parent.rejected_at >= since_)
    return {"its frames do not verify", true};
  if (parent.runs_through(context_.self))
    return {"its path runs through this node", true, parent.role == Role::kSource};
  if (const Fault fault = judge_size(parent)) return fault;
  if (is_starved(now, parent, others)) return {"it has lost the feed", true, true};

  if (now > parent.delivered_at + 300ms) verified_at_ = now;
  if (now > verified_at_ + kNothingVerified) return {"it completes no frames", true};
  if (parent.offer.standing == Standing::kAskedToLeave) {
    return {.reason = "it asked this node to leave", .dire = !parent.offer.ready};
  }
  const bool is_dire = parent.arrivals.recent_loss() > kFarTooMuchLoss;
  // A limit that the path itself sets is not the parent's fault, unless another does better.
  if (is_dire || parent.arrivals.steady_loss() > kTooMuchLoss || parent.bottleneck.limit()) {
    return {.reason = "the path loses too much", .dire = is_dire || parent.bottleneck.limit()};
  }
  // Without slack, a standby is asked for holes all the time, which says nothing of the parent.
  if (!is_in_time(context_, parent, {}, 3) || context_.feed.beacon()->latency < 800ms) return {};
  if (!parent.leads() && is_outdone(now, others))
    return {.reason = "its repairs come too late", .dire = true};
  if (hedging_share_ > 0.6) return {"its repairs come too late"};
  return {};
}

Fault ParentHealth::judge_size(const Candidate& parent) {
  if (parent.path.drops_large()) return {"the path drops large packets", true};
  if (parent.tails.are_too_many()) return {kOnlySmallPackets, true};
  return {};
}

Fault ParentHealth::in_hindsight(const Fault& cause, const Candidate& parent) {
  if (const Fault fault = judge_size(parent)) return fault;
  return parent.tails.are_telling() ? Fault{kOnlySmallPackets, true} : cause;
}

Fault ParentHealth::judge_contact(LocalTime now, const Candidate& parent) {
  const bool expects_packets = parent.was_flowing();
  const bool is_silent = expects_packets && now > std::max(since_, parent.heard_at) + kSilence;
  const bool is_deaf =
      now > std::max(since_, parent.answered_at) + kUnanswered + parent.path.round_trip();
  const bool is_source = parent.role == Role::kSource;
  if (is_silent || (is_deaf && now > parent.heard_at + kUnanswered)) {
    silent_at_ = now;
    return {"it fell silent", true, is_source};
  }
  // With no feed, feedback is so sparse that a burst now and then takes 200 ms of it.
  if (is_deaf || (expects_packets && parent.offer.standing == Standing::kUnheard)) {
    // A source that is just back has not heard anyone yet, and its relays would turn to each other.
    const bool is_just_back = now < silent_at_ + parent.path.round_trip() + 200ms;
    return {"it does not hear this node", true, is_source && is_just_back};
  }
  if (parent.offer.standing == Standing::kRefused) return {"it has no room", true, is_source};
  return {};
}

bool ParentHealth::is_outdone(LocalTime now, const Scout::Candidates& others) {
  // When hedges bring half of the feed, their server may as well bring all of it, and in good time.
  const auto brings_half = [&](const auto& entry) {
    const Candidate& other = entry.second;
    return other.use != Use::kParent && now < other.feedback_at + 50ms &&
           now > other.released_at + 1s &&
           other.arrivals.rate().bps(now) > context_.feed.beacon()->bits_per_second / 2;
  };
  if (now > since_ + 1s && std::ranges::any_of(others, brings_half)) outdone_at_ = now;
  return now < outdone_at_ + 300ms;
}

Duration ParentHealth::time_to_mend(LocalTime now, const Candidate& parent,
                                    const Scout::Candidates& others) const {
  // A relay that knows it has lost the feed turns to another relay just as its edges would. If they
  // raced it, those with the nearest standby would win, and all land there.
  if (parent.offer.settled || context_.is_server()) return {};
  Duration round_trip = kMaxLatency;
  for (const auto& [id, other] : others) {
    if (other.role == Role::kRelay && !other.runs_through(parent.id) && &other != &parent &&
        can_feed(now, context_, other)) {
      round_trip = std::min(round_trip, other.path.round_trip());
    }
  }
  const Duration spare =
      context_.feed.beacon()->latency - parent.offer.age - parent.path.slow_transit();
  return std::min(round_trip + kMending, spare - 2 * round_trip - kMending);
}

bool ParentHealth::is_starved(LocalTime now, const Candidate& parent,
                              const Scout::Candidates& others) {
  const LocalTime progress_at = std::max(since_, parent.delivered_at);
  // A parent that has the feed and is busy with old holes is catching up, or the link is thin.
  // Leaving it would only start that afresh.
  const Offer& offer = parent.offer;
  const bool has_feed = offer.sent < offer.frontier.capture + offer.age + kSilence;
  const bool is_busy = has_feed && now < parent.served_at + kSilence;
  const bool is_behind = !is_busy && now > progress_at + kStarved &&
                         now > progress_at + time_to_mend(now, parent, others) &&
                         std::ranges::any_of(others, [&](const auto& entry) {
                           return &entry.second != &parent &&
                                  can_feed(now, context_, entry.second) &&
                                  is_ahead(entry.second, parent);
                         });
  behind_since_ = is_behind ? std::min(behind_since_, now) : kNever;
  // When the input starts after a pause, a nearer server may simply have it first.
  const Duration grace = now > progress_at + 1s ? 250ms : 0ms;
  return now >= behind_since_ + grace;
}

}  // namespace lockstep
