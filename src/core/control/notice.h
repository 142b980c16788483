#pragma once

// An edge enforces its channel's schedule and its takers' rights by itself, and the feed can reach
// it while the log does not. So each frame names the decisions that bind it, and an edge that lacks
// one of those gives the frame to neither.
//
// A decision binds only the frames that are captured some seconds after it was made. That notice
// covers the vote and the way to every edge, so no frame waits for either
// (journal/frames-name-the-log.md).

#include <map>
#include <span>

#include "core/base/frame.h"

namespace lockstep {

struct SignedEntry;

/// An entry takes up to 2.5 s to reach every site over bad lines.
inline constexpr Duration kNotice = 3s;

/// At a source: from when each decision binds.
class Notices {
 public:
  /// `date` is that of `now`.
  void note_log(LocalTime now, UtcTime date, std::span<const SignedEntry> log);
  [[nodiscard]] LogRank binding(LocalTime captured) const;

 private:
  /// When each of the newest entries begins to bind. The first binds every frame that may yet be
  /// signed.
  std::map<LogRank, LocalTime> binds_from_;
};

/// At an edge: how new some facts are.
struct Freshness {
  LogRank rank;
  /// As OwnView's. A source that was cut off too names an old log, so its word is not enough then.
  LocalTime out_of_touch_since = kLongAgo;

  /// Whether those facts may decide who gets the frame.
  [[nodiscard]] bool covers(const Frame& frame, LocalTime deadline) const {
    return rank >= frame.bound_by && deadline - frame.latency - kNotice <= out_of_touch_since;
  }
  bool operator==(const Freshness&) const = default;
};

}  // namespace lockstep
