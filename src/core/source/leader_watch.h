#pragma once

#include "core/source/witnesses.h"

namespace lockstep {

/// Decides when a source that follows should lead.
///
/// There is one rule. The leader must have failed: its input lost frames, its frames stopped, or
/// its beacons did. And a witness must have heard this source since, or the failure may be its own.
class LeaderWatch {
 public:
  /// What the source knows of itself.
  struct Situation {
    bool has_record = false;
    /// The record is this source's own, from before a restart.
    bool is_own_record = false;
    bool is_locked = false;
    /// It has the feed's time at least roughly, locked or not.
    bool has_time = false;
    /// By its newest beacon.
    bool leader_has_input = false;
    /// It has another encoder, and nothing yet that a decoder could start from.
    bool lacks_keyframe = false;
    /// The leader's input has lost frames that this source could still supply.
    bool could_mend_loss = false;
    LocalTime thawed_at = kLongAgo;
  };

  /// `defers`: let the other source go first when both could lead.
  LeaderWatch(LocalTime now, bool defers)
      : deference_(defers ? 2 : 1), started_at_(now), following_since_(now) {}

  /// The node has entered another source's epoch. `gave_way`: it led until now.
  void follow(LocalTime now, const Frontier& frontier, bool gave_way);
  /// How far the feed has come at this node.
  void observe(LocalTime now, const Frontier& frontier);
  void hear(LocalTime now, const Word& word);
  void forget(NodeId node) { witnesses_.forget(node); }
  /// The newest frame of this source's own input began at `at`.
  void note_input(LocalTime at);

  /// Empty if the source should go on following.
  [[nodiscard]] std::string_view reason_to_lead(LocalTime now, const Situation& situation) const;

 private:
  struct Failure {
    std::string_view reason;
    /// A witness must have heard this source later than this.
    LocalTime since = kNever;
  };

  [[nodiscard]] static Failure lost_frames(LocalTime now, const Situation& situation);
  [[nodiscard]] Failure stopped_frames(LocalTime now, const Situation& situation) const;
  [[nodiscard]] Failure stopped_beacons(LocalTime now, const Situation& situation) const;
  /// Whether its clock is as good as waiting can make it.
  [[nodiscard]] bool knows_time(LocalTime now, const Situation& situation) const;
  [[nodiscard]] LocalTime awake_since(const Situation& situation) const;
  /// Returns whether the frames have come further.
  bool note_progress(LocalTime now, const Frontier& frontier);

  int deference_;
  Witnesses witnesses_;
  LocalTime started_at_;
  LocalTime following_since_;

  /// In the epoch that the node follows, here or at any node whose word counts.
  Frontier furthest_;
  LocalTime frames_rose_at_ = kLongAgo;
  LocalTime beacons_rose_at_ = kLongAgo;

  /// The first and the newest frame of the latest unbroken run of this source's input.
  LocalTime input_since_ = kNever;
  LocalTime input_at_ = kLongAgo;
  /// The first frame of that run since the leader's frames last rose.
  LocalTime unmatched_since_ = kNever;

  /// It gave way to the leader, and has had no frame from it since.
  bool takes_edges_word_ = false;
};

}  // namespace lockstep
