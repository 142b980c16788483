#include "core/source/leader_watch.h"

namespace lockstep {
namespace {

/// For an answer from the far side of the world, handshake included.
constexpr Duration kWaitForRecord = 1s;
/// Long enough to reach the leader by way of a relay, if only the direct path has failed.
constexpr Duration kShortWait = 260ms;
/// The first frames of an epoch, or after a pause, may have to come by way of distant relays.
constexpr Duration kLongWait = 680ms;
/// More than a leader waits for a keyframe.
constexpr Duration kLongestStart = 6s;
/// A longer silence ends a run of frames.
constexpr Duration kPause = 250ms;
/// A follower probes its parent every 100 ms.
constexpr Duration kHeardLately = 250ms;
/// Until then the leader's copy of a frame is merely on its way.
constexpr Duration kInTransit = 60ms;
constexpr Duration kBeaconsStopped = 1500ms;
/// After this, nobody is left who knows the time of the record's timeline.
constexpr Duration kWaitForClock = 3s;
/// From a restart, for every edge in reach to have called.
constexpr Duration kWaitForSecondEdge = 1200ms;
/// From the first edge's record, to measure the path to it.
constexpr Duration kMeasuring = 500ms;

}  // namespace

void LeaderWatch::follow(LocalTime now, const Frontier& frontier, bool gave_way) {
  following_since_ = now;
  furthest_ = frontier;
  frames_rose_at_ = kLongAgo;
  unmatched_since_ = kNever;
  takes_edges_word_ |= gave_way;
}

bool LeaderWatch::note_progress(LocalTime now, const Frontier& frontier) {
  if (frontier.epoch != furthest_.epoch) return false;
  if (frontier.beacon > furthest_.beacon) {
    furthest_.beacon = frontier.beacon;
    beacons_rose_at_ = now;
  }
  if (frontier.capture <= furthest_.capture) return false;
  furthest_.capture = frontier.capture;
  frames_rose_at_ = now;
  unmatched_since_ = kNever;
  return true;
}

void LeaderWatch::observe(LocalTime now, const Frontier& frontier) {
  if (note_progress(now, frontier)) takes_edges_word_ = false;
}

void LeaderWatch::hear(LocalTime now, const Word& word) {
  witnesses_.hear(now, word, furthest_.capture);
  // One faulty edge must not be able to hold off a takeover. But two sources that only edges join
  // would unseat each other for ever, so the one that gave way believes them.
  if (word.role != Role::kEdge || takes_edges_word_) note_progress(now, word.frontier);
}

void LeaderWatch::note_input(LocalTime at) {
  if (at == input_at_) return;
  if (at > input_at_ + kPause) input_since_ = unmatched_since_ = at;
  unmatched_since_ = std::min(unmatched_since_, at);
  input_at_ = at;
}

LeaderWatch::Failure LeaderWatch::lost_frames(LocalTime now, const Situation& situation) {
  if (!situation.is_locked || !situation.could_mend_loss) return {};
  // The leader has signed the proof, so a witness need only show that this source is heard.
  return {"the last source's input lost frames that this one has", now - kHeardLately};
}

LeaderWatch::Failure LeaderWatch::stopped_frames(LocalTime now, const Situation& situation) const {
  const bool were_flowing = unmatched_since_ < frames_rose_at_ + kPause;
  const bool lacks_input = !situation.leader_has_input && now > input_since_ + kLongWait;
  // Without a keyframe to send, waiting costs nothing, and the leader may yet come back.
  const bool is_urgent =
      (were_flowing || lacks_input || situation.is_own_record) && !situation.lacks_keyframe;
  const Duration wait = is_urgent ? kShortWait : kLongWait;
  // A new leader may be waiting for a keyframe, or for distant nodes to come over to it.
  const bool is_starting = frames_rose_at_ == kLongAgo && situation.leader_has_input &&
                           now < following_since_ + kLongestStart;
  const LocalTime since =
      is_starting ? std::max(unmatched_since_, beacons_rose_at_) : unmatched_since_;
  if (!knows_time(now, situation) || input_at_ < since + wait) return {};
  return {situation.is_own_record ? "resuming after a restart"
                                  : "the last source's frames have stopped",
          since + kInTransit};
}

LeaderWatch::Failure LeaderWatch::stopped_beacons(LocalTime now, const Situation& situation) const {
  const Duration wait = deference_ * (situation.is_locked ? kBeaconsStopped : kWaitForClock);
  if (now <= std::max(beacons_rose_at_, awake_since(situation)) + wait) return {};
  return {"the last source has stopped", now - Witnesses::kBetweenWords};
}

bool LeaderWatch::knows_time(LocalTime now, const Situation& situation) const {
  if (situation.is_locked) return true;
  // A lock takes a server or two edges, so with one edge alone it would never come.
  return situation.is_own_record && situation.has_time && witnesses_.is_one_edge() &&
         now >= std::max(started_at_ + kWaitForSecondEdge, awake_since(situation) + kMeasuring);
}

LocalTime LeaderWatch::awake_since(const Situation& situation) const {
  // What piled up during a freeze says nothing of how things stand now.
  return std::max(following_since_, situation.thawed_at);
}

std::string_view LeaderWatch::reason_to_lead(LocalTime now, const Situation& situation) const {
  if (!situation.has_record) {
    const bool has_waited = now >= awake_since(situation) + deference_ * kWaitForRecord;
    return has_waited ? "nobody has an earlier record" : "";
  }
  if (takes_edges_word_ && witnesses_.is_any_edge_fed(now)) return {};
  for (const Failure& failure : {lost_frames(now, situation), stopped_frames(now, situation),
                                 stopped_beacons(now, situation)}) {
    if (witnesses_.confirm(now, std::max(failure.since, awake_since(situation))))
      return failure.reason;
  }
  return {};
}

}  // namespace lockstep
