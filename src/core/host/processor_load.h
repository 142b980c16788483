#pragma once

// What a server's one thread can carry, as a rate, so that it can be shared out like an uplink.
//
// A server that is past its processor sends late to everyone, and lateness brings requests and
// parity, which cost more still. So it has to leave some children out. What a child costs depends
// on the processor, the feed, the loss and the slack, so nothing is assumed: the bytes sent are
// divided by the time that they took. A pause of the machine and a lull in the feed can only make
// that look worse, so the best of the last half second counts. What the server's feeds cost with no
// child at all is set aside first.

#include <array>
#include <optional>

#include "core/base/time.h"

namespace lockstep {

class ProcessorLoad {
 public:
  struct Work {
    /// By the clock.
    Duration busy{};
    /// The part of it in which other programs had the core.
    Duration preempted{};
    bool has_children = true;
  };

  /// `work` was done since the last call. `bytes_sent` is a running total.
  void note(LocalTime now, const Work& work, std::uint64_t bytes_sent);

  /// What to admit children by. A server with little to do cannot tell, since its fixed costs
  /// hide what a child costs.
  [[nodiscard]] std::optional<double> capacity_bps() const;
  /// What to keep within. Only a server that is nearly full is held back, so that an estimate that
  /// is too low delays no backup.
  [[nodiscard]] std::optional<double> limit_bps() const;

 private:
  struct Sample {
    /// Beyond the idle share.
    double busy_share = 0;
    double bits_per_busy_second = 0;
  };

  [[nodiscard]] std::optional<double> capacity_if_busier_than(double share) const;

  std::array<Sample, 5> samples_;
  size_t samples_taken_ = 0;
  LocalTime sample_began_ = kLongAgo;
  Work work_{.has_children = false};
  double idle_share_ = 0;
  std::uint64_t bytes_before_ = 0;
};

}  // namespace lockstep
