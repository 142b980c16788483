#pragma once

#include <atomic>
#include <optional>

#include "core/base/frame.h"

namespace lockstep {

/// A feed's dates, as its source signs them, by this host's oscillator. Playout sets it with each
/// frame and any thread reads it, without a lock. It knows nothing before the first frame.
class PlayedDates {
 public:
  void note(const Frame& frame, LocalTime due) {
    latency_ = frame.latency;
    due_offset_ = frame.capture_utc.time_since_epoch() - due.time_since_epoch();
  }

  /// The date that playlists give to a frame whose deadline is `now`.
  [[nodiscard]] std::optional<UtcTime> due(LocalTime now) const {
    const Duration offset = due_offset_;
    if (offset == Duration::min()) return std::nullopt;
    return UtcTime{now.time_since_epoch() + offset};
  }

  [[nodiscard]] std::optional<UtcTime> date(LocalTime now) const {
    return due(now + latency_.load());
  }

 private:
  std::atomic<Duration> due_offset_ = Duration::min();
  std::atomic<Duration> latency_{};
};

}  // namespace lockstep
