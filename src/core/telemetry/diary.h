#pragma once

#include <optional>
#include <vector>

#include "core/base/rate_limit.h"
#include "core/node/status.h"
#include "core/telemetry/entry.h"

namespace lockstep {

/// No entry of played frames crosses a multiple of this in UTC.
inline constexpr Duration kEntryPeriod = 10s;

/// Turns a node's frames and events into a few entries a second at most.
class Diary {
 public:
  void observe_frame(const Frame& frame);
  void observe(const Event& event);
  void tick(LocalTime now, const NodeStatus& status);
  /// Ends the entries that are still growing.
  void close();

  /// The entries finished since the last call.
  std::vector<Entry> take();

 private:
  struct Growing {
    Entry entry;
    LocalTime closes_at;
  };

  void settle();
  void add_frame(const Frame& frame);
  void add_gap(const Entry& missed);
  [[nodiscard]] Duration length_of(std::uint64_t frames) const;
  void note(const Event& event);
  void follow_input(const NodeStatus& status);
  void finish(std::optional<Growing>& growing);

  LocalTime now_{};
  std::optional<UtcTime> date_;
  Duration latency_{};
  Duration clock_error_{};

  Duration frame_span_ = 20ms;
  /// The capture time up to which frames are accounted for.
  std::optional<UtcTime> accounted_until_;
  bool awaiting_keyframe_ = false;
  std::uint64_t input_frames_ = 0;
  std::optional<UtcTime> input_seen_at_;
  RateLimit notes_{1s, 12};

  /// Without its bytes.
  std::optional<Frame> unsettled_frame_;
  std::vector<Entry> unsettled_gaps_;
  std::optional<Growing> played_;
  std::optional<Growing> on_air_;
  /// One for each recent cause.
  std::vector<Growing> gaps_;
  std::vector<Entry> finished_;
};

}  // namespace lockstep
