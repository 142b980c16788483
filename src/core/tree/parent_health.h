#pragma once

#include "core/tree/scout.h"

namespace lockstep {

/// Why a node should leave its parent.
struct Fault {
  /// A string literal; empty for a healthy parent.
  std::string_view reason;
  /// The feed has stopped, so any working server is better.
  bool urgent = false;
  /// The source itself may have stopped, so only a server that is further on can help.
  bool needs_newer = false;
  /// Frames are about to be lost, so a source will do if no relay can.
  bool dire = false;

  explicit operator bool() const { return !reason.empty(); }
};

/// Judges the parent by what it delivers. Traffic alone proves nothing: a relay can be alive and
/// starved, or be heard and not hear.
class ParentHealth {
 public:
  explicit ParentHealth(const TreeContext& context) : context_(context) {}

  /// Starts afresh: there is a new parent, or this node itself was frozen.
  void reset(LocalTime now);
  void frame_verified(LocalTime now) { verified_at_ = now; }
  /// Once a tick: whether the standby had to be asked for what the parent failed to repair.
  void note_hedging(bool hedging) { hedging_share_ += ((hedging ? 1 : 0) - hedging_share_) / 150; }

  Fault judge(LocalTime now, const Candidate& parent, const Scout::Candidates& others);
  /// The part of `judge` that finds a path which drops large packets.
  [[nodiscard]] static Fault judge_size(const Candidate& parent);
  /// What to log once `parent` has been left for `cause`. A path that drops large packets may
  /// first have looked lossy, slow or silent.
  [[nodiscard]] static Fault in_hindsight(const Fault& cause, const Candidate& parent);

  /// Whether packets have stopped while the source says that it has input.
  [[nodiscard]] bool is_dry(LocalTime now, const Candidate& parent) const;
  [[nodiscard]] static bool is_ahead(const Candidate& candidate, const Candidate& parent);

 private:
  Fault judge_contact(LocalTime now, const Candidate& parent);
  [[nodiscard]] bool is_outdone(LocalTime now, const Scout::Candidates& others);
  /// How long a starved parent is waited for.
  [[nodiscard]] Duration time_to_mend(LocalTime now, const Candidate& parent,
                                      const Scout::Candidates& others) const;
  [[nodiscard]] bool is_starved(LocalTime now, const Candidate& parent,
                                const Scout::Candidates& others);

  const TreeContext& context_;
  LocalTime since_ = kLongAgo;
  LocalTime verified_at_ = kLongAgo;
  LocalTime silent_at_ = kLongAgo;
  LocalTime behind_since_ = kNever;
  LocalTime outdone_at_ = kLongAgo;
  double hedging_share_ = 0;
};

}  // namespace lockstep
