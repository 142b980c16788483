#include "core/source/leader_watch.h"

#include <algorithm>
#include <ranges>

#include "core/marks/numbering.h"

namespace lockstep {
namespace {

/// The first frames of an epoch, or after a pause, may have to come by way of distant relays.
constexpr Duration kLongSilence = 680ms;
constexpr Duration kBeaconsStopped = 1500ms;
/// A new leader that waits for longer may be stuck, and this source may need no keyframe.
constexpr Duration kUsualWaitForKeyframe = 5s;
constexpr Duration kUplinkSettles = 3s;
constexpr Duration kLongestProbation = 5s;

}  // namespace

void LeaderWatch::follow(LocalTime now, const Frontier& frontier, bool gave_way) {
  if (gave_way && peers_.do_most_lack_much(now, following_since_))
    on_probation_until_ = now + kLongestProbation;
  following_since_ = now;
  furthest_ = frontier;
  leader_ = NewLeader{};
  unmatched_since_.reset();
  takes_edges_word_ |= gave_way;
}

bool LeaderWatch::note_progress(LocalTime now, const Frontier& frontier) {
  if (frontier.epoch != furthest_.epoch || std::holds_alternative<NoLeader>(leader_)) return false;
  if (frontier.beacon > furthest_.beacon) {
    furthest_.beacon = frontier.beacon;
    beacons_rose_at_ = now;
  }
  if (frontier.capture <= furthest_.capture) return false;
  furthest_.capture = frontier.capture;
  leader_ = Sending{now};
  unmatched_since_.reset();
  return true;
}

void LeaderWatch::observe(LocalTime now, const Frontier& frontier, bool is_flowing) {
  if (is_flowing) on_probation_until_ = kLongAgo;
  if (note_progress(now, frontier)) takes_edges_word_ = false;
}

void LeaderWatch::hear(LocalTime now, const PeerNews& news) {
  peers_.hear(now, news, furthest_.capture);
  if (peers_.is_deaf(news.from)) return;
  // One faulty edge must not be able to hold off a takeover. But two sources that only edges join
  // would unseat each other for ever, so the one that gave way believes them.
  if (news.role != Role::kEdge || takes_edges_word_) note_progress(now, news.frontier);
}

void LeaderWatch::note_input(LocalTime at, bool is_behind) {
  if (at == input_at_) return;
  if (!unmatched_since_ || at > input_at_ + kSilence + (2 * usual_pause())) unmatched_since_ = at;
  if (at > input_at_ + kSilence && input_at_ != kLongAgo) {
    std::ranges::rotate(pauses_, pauses_.begin() + 1);
    pauses_.back() = {at, at - input_at_};
  }
  if (is_behind) unmatched_since_.reset();
  input_at_ = at;
}

void LeaderWatch::note_freeze(const Freeze& freeze) {
  if (freeze.began != freezes_.back().began) std::ranges::rotate(freezes_, freezes_.begin() + 1);
  freezes_.back() = freeze;
}

Duration LeaderWatch::usual_pause() const {
  const Duration shortest = std::ranges::min(pauses_ | std::views::values);
  // They must have filled most of the time since the first of them.
  return input_at_ < pauses_.front().first + (4 * shortest) ? shortest : 0ms;
}

std::optional<std::string_view> LeaderWatch::reason_to_lead(LocalTime now,
                                                            const Situation& situation) const {
  if (std::holds_alternative<NoLeader>(leader_)) {
    if (!is_first(now, situation)) return std::nullopt;
    return "nobody has an earlier record";
  }
  if (takes_edges_word_ && peers_.is_any_edge_fed(now)) {
    // Edges that know of the command play none of what they are fed.
    if (!situation.is_locked || !situation.alone_holds_slate) return std::nullopt;
    return "the last source has not heard of `slate on`";
  }
  // The leader itself has given the proof of these lacks, so no other node need share them.
  if (situation.is_locked && peers_.is_heard(now)) {
    if (situation.could_mend_loss) return "the last source's input lost frames that this one has";
    if (situation.is_contradicted)
      return "the last source counts or times frames otherwise than their spares";
    if (situation.alone_has_pictures) return "the last source's input has no pictures";
  }
  const bool can_judge = now >= on_probation_until_;
  // A short uplink soon settles on one relay, which passes the feed on. Spares bridge the wait.
  const bool may_get_through =
      situation.signs_spares && now < peers_.relay_was_fed_at() + kUplinkSettles;
  // A new leader starts with a backlog, which every node lacks for a while.
  if (can_judge && situation.is_locked && situation.is_falling_behind && !may_get_through &&
      has_room(now, situation) && now < input_at_ + kNewsInterval &&
      peers_.do_most_lack_much(now, awake_since() + kLongSilence)) {
    return "too little of the last source's feed gets through";
  }
  for (const auto& lack : {can_judge ? lack_of_frames(now, situation) : std::nullopt,
                           lack_of_beacons(now, situation)}) {
    if (lack && peers_.have_heard_us(now, std::max(lack->since, awake_since()))) {
      return lack->reason;
    }
  }
  return std::nullopt;
}

bool LeaderWatch::has_room(LocalTime now, const Situation& situation) const {
  // The later feeds that this source has just taken may have been all the relief that was needed.
  return situation.room == RoomToLead::kEnough ||
         (situation.room == RoomToLead::kAtOthersCost &&
          now >= std::max(peers_.relay_was_fed_at(), following_since_) + kUplinkSettles);
}

bool LeaderWatch::is_first(LocalTime now, const Situation& situation) const {
  // If the feed has run before, hearing nobody more likely means being cut off from it.
  const std::optional<LocalTime> asked_at =
      situation.remembers_feed ? peers_.first_heard_at() : started_at_;
  return asked_at && now >= end_of_wait(*asked_at, deference_ * kLongestAnswer);
}

std::optional<LeaderWatch::Lack> LeaderWatch::lack_of_frames(LocalTime now,
                                                             const Situation& situation) const {
  if (!unmatched_since_ || situation.has_nothing_new || !knows_time(now, situation))
    return std::nullopt;
  // That source can go on without a break, and this one may not.
  if (situation.has_others_spares) return std::nullopt;

  LocalTime since = *unmatched_since_;
  bool is_urgent = situation.is_own_epoch;
  const auto* sending = std::get_if<Sending>(&leader_);
  if (sending != nullptr) {
    is_urgent |= since < sending->frames_rose_at + kSilence;
  } else if (!situation.leader_has_input) {
    is_urgent = true;
  } else if (now < following_since_ + kLongestAnswer +
                       (situation.leader_is_behind ? kMostInputLag : kUsualWaitForKeyframe)) {
    // It may be waiting for its input or a keyframe, or for distant nodes to come over to it.
    since = std::max(since, beacons_rose_at_);
  }
  // The other source has what the input brought during our restart, so it goes first.
  is_urgent &= !(situation.is_own_epoch && situation.hears_other_source);
  // For a cold source, waiting costs little, and the leader may yet come back.
  const Duration wait =
      is_urgent && !situation.is_cold && !situation.signs_spares ? kSilence : kLongSilence;
  // An input that lags or rests need not give the leader that time again, if it has said nothing.
  const bool has_waited = sending != nullptr && !situation.is_own_epoch &&
                          now > std::max(beacons_rose_at_, sending->frames_rose_at) + kLongSilence;
  if (has_waited ? now < since + kSilence : input_at_ < since + wait + usual_pause())
    return std::nullopt;
  // Until a little later, the leader's copy of a frame is merely on its way.
  return Lack{
      situation.is_own_epoch ? "resuming after a restart" : "the last source's frames have stopped",
      since + (kNewsInterval / 2)};
}

std::optional<LeaderWatch::Lack> LeaderWatch::lack_of_beacons(LocalTime now,
                                                              const Situation& situation) const {
  // After twice as long without a lock, nobody is left who knows the feed's time.
  const Duration wait = deference_ * kBeaconsStopped * (situation.is_locked ? 1 : 2);
  if (now <= end_of_wait(beacons_rose_at_, wait)) return std::nullopt;
  return Lack{"the last source has stopped", now - StarvedPeers::kIdleNewsInterval};
}

bool LeaderWatch::knows_time(LocalTime now, const Situation& situation) const {
  if (situation.is_locked || situation.has_encoders_time) return true;
  // A lock takes a server or two edges, so with one edge alone it would never come. By then any
  // other would have called, and the path to that one has been measured.
  return situation.is_own_epoch && situation.has_time && peers_.is_one_edge() &&
         now >= std::max(started_at_ + kLongestAnswer + (2 * kNewsInterval),
                         awake_since() + (kLongestAnswer / 2));
}

LocalTime LeaderWatch::awake_since() const {
  // What piled up during a freeze says nothing of how things stand now.
  return std::max(following_since_, freezes_.back().ended);
}

LocalTime LeaderWatch::end_of_wait(LocalTime since, Duration wait) const {
  since = std::max({since, following_since_, freezes_.front().ended});
  LocalTime end = since + wait;
  for (const auto& [began, ended] : freezes_) {
    if (ended > since)
      end = ended + std::max(end - std::max(began, since), std::min(ended - began, wait));
  }
  return end;
}

}  // namespace lockstep
