#pragma once

// Some drivers and hypervisors accept a run of datagrams as one packet, and lose it without a word.
// Only the far end can tell. So a peer that misses most of a path's packets says so, and the sender
// makes a trial: a few runs, and as many single datagrams of the same size. If the singles arrive
// and no run does, the path sends singly until a later trial's run arrives. A sound path pays
// nothing, and an outage, which takes both kinds, changes nothing.

#include <cstdint>

#include "core/base/time.h"

namespace lockstep {

/// The receiver's side: it counts a path's packets against their numbers.
class LossWatch {
 public:
  /// Whether this packet ends a stretch of which over half was lost.
  [[nodiscard]] bool note_arrival(std::uint32_t number) {
    ++arrived_;
    if (number < first_ + kStretch) return false;
    const bool is_heavy = 2 * arrived_ < number - first_;
    first_ = number;
    arrived_ = 0;
    return is_heavy;
  }

 private:
  static constexpr std::uint32_t kStretch = 64;

  std::uint32_t first_ = 0;
  std::uint32_t arrived_ = 0;
};

/// The sender's side.
class RunTrust {
 public:
  /// Of each kind, in one trial.
  static constexpr int kTries = 4;
  /// Two of these are too long to pass as one packet, and one fits through any tunnel.
  static constexpr size_t kPaddingBytes = 760;

  [[nodiscard]] bool sends_singly() const { return failed_trials_ > 0; }
  [[nodiscard]] bool is_retrial_due(LocalTime now) const {
    return sends_singly() && now >= tried_at_ + kRetryEvery;
  }

  /// False if the last trial may still be answered.
  [[nodiscard]] bool begin_trial(LocalTime now) {
    if (now < tried_at_ + kTrialLife) return false;
    tried_at_ = now;
    singles_wanted_ = kTries - 1;
    return true;
  }

  /// Runs leave first, so their answers come first. Returns true once, when the fault is sure
  /// enough to name: in a burst of 30% loss, one trial in fifty fails by chance.
  [[nodiscard]] bool note_answer(bool in_run) {
    if (in_run) failed_trials_ = singles_wanted_ = 0;
    if (singles_wanted_ == 0) return false;
    --singles_wanted_;
    return singles_wanted_ == 0 && ++failed_trials_ == kTrialsToBlame;
  }

 private:
  static constexpr Duration kTrialLife = 1s;
  static constexpr Duration kRetryEvery = 3s;
  static constexpr int kTrialsToBlame = 3;

  LocalTime tried_at_ = kLongAgo;
  /// How many more singles must be answered, before any run is, for this trial to fail.
  int singles_wanted_ = 0;
  /// In a row.
  int failed_trials_ = 0;
};

}  // namespace lockstep
