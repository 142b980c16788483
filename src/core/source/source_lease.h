#pragma once

// The one gate before signing, by which two sources never sign different things for one moment.
//
// The holder of the lease may sign whatever came in after its horizon. A source without it waits,
// and one that has waited for long is stalled, and numbers nothing until it has the lease.
//
// A hot pair overlaps for a moment, so that a death costs no frame: the standby signs spares, and
// goes on in its own epoch at once, though the old term has yet to run out. Both then sign the same
// pictures at the same times. A *departure* from those times waits for a word from the other
// source, and without one is skipped until the overlap is over (journal/no-coasting.md). A
// standby that is in touch says which of those frames it has signed on time, and signs no more of
// them (journal/last-wrong-sources.md).

#include "core/base/event.h"
#include "core/feed/signed_epoch.h"
#include "core/lease/lease.h"

namespace lockstep {

/// A hot standby signs spares for so much longer than the term of the leader's last call.
inline constexpr Duration kStandInBeyondTerm = 500ms;

class Gate {
 public:
  /// The later overrules the earlier.
  enum class Verdict : std::uint8_t {
    kSign,
    /// Another source may have signed something else for that moment.
    kSkip,
    kWait,
  };

  Gate(Lease& lease, EventSink& events) : lease_(lease), events_(events) {}

  /// While following: whether this source has the bytes and times of another that leads.
  void set_level(bool is_level) { succeeds_level_ = is_level; }
  /// Whether it may go on from that source's frames before the horizon.
  [[nodiscard]] bool succeeds_level() const { return succeeds_level_; }
  /// It has taken the lead where its spares ended, and could have signed more of them until `end`.
  void stand_in_until(LocalTime end) { stands_in_until_ = end; }
  [[nodiscard]] bool is_elected(LocalTime now) const { return lease_.held_from(now) != kNever; }
  /// The other source, if this one is apart from it, may have signed the pictures until then.
  [[nodiscard]] LocalTime overlap_ends(LocalTime now) const;
  /// This source follows another.
  void resign();

  /// Nothing if it must wait. Otherwise nothing may be signed that came to the leading source
  /// before the time returned.
  std::optional<LocalTime> horizon(LocalTime now);
  /// Of a frame that came in at `arrival`. If it departs, `was_due_at` is when the other source may
  /// have had it.
  Verdict judge(LocalTime now, LocalTime arrival, std::optional<LocalTime> was_due_at);
  [[nodiscard]] bool has_standby_in_touch(LocalTime now) const {
    return lease_.is_needed() && !lease_.is_apart(now) && lease_.may_others_stand_in();
  }
  /// Of a frame that departs in time, by that standby's answer to the beacons since `told_at`.
  [[nodiscard]] Verdict judge_departure(FrameNumber number, LocalTime told_at) const;
  void note_signed(LocalTime now) { lease_.note_use(now); }
  /// Whether the last answer was to wait.
  [[nodiscard]] bool is_shut() const { return shut_at_ != kNever; }

  /// While leading. Returns true once for each stall, as that begins.
  bool review(LocalTime now);
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  [[nodiscard]] std::string_view why_stalled() const;
  [[nodiscard]] bool is_overridden() const { return lease_.is_overridden(); }
  /// Returns false if there is nothing to override, as it holds the lease.
  bool override_lease(LocalTime now);

  /// Whether voters should get a beacon at once.
  [[nodiscard]] bool has_news(LocalTime now, const Beacon& last) const {
    return !last.is_apart && lease_.is_apart(now);
  }
  /// For each beacon, once it has its epoch and time.
  void call_for_votes(LocalTime now, Beacon& beacon);

 private:
  void review_override();
  std::optional<LocalTime> note_answer(LocalTime now, std::optional<LocalTime> horizon);

  Lease& lease_;
  EventSink& events_;
  /// It was level as it took the lead, and the old lease has yet to run out.
  bool succeeds_level_ = false;
  LocalTime stands_in_until_ = kLongAgo;
  /// When the old lease ran out, if this source went on before that.
  LocalTime succeeded_at_ = kLongAgo;
  LocalTime shut_at_ = kNever;
  /// It has signed beyond its horizon, and has not had to wait since. A voter that restarts cannot
  /// vouch for the past, which would otherwise move the horizon over frames that lag.
  bool is_past_horizon_ = false;
  bool is_stalled_ = false;
  bool was_overridden_ = false;
};

inline constexpr std::string_view kLeaseIsOverridden =
    "this source signs without the lease, by `lockstep take-lease`, until it meets the other "
    "source";

}  // namespace lockstep
