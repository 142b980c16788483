#pragma once

#include <algorithm>

#include "lab/excuses/gap_judge.h"
#include "lab/real/rig.h"

namespace lockstep::lab {

/// A GapJudge for a rig's run: it keeps the nodes' logs, and knows their cadence and wrong dates.
class RigWitness {
 public:
  explicit RigWitness(const World& world)
      : world_(world),
        logs_(world.size()),
        cadence_{from_seconds(1 / world.scenario().feed.fps), {world.scenario().latency}} {}

  /// The same options, with what this needs to hear.
  RigOptions watching(RigOptions options) {
    options.on_log = [this](NodeIndex node, std::string_view line) {
      (logs_[node] += line) += '\n';
    };
    options.on_frame_sent = [this, next = std::optional<UtcTime>()](UtcTime sent) mutable {
      if (next && sent > *next + kIdleTimerPeriod) cadence_.hold_ups.push_back({*next, sent});
      // An encoder that has fallen behind stays so until it has caught up.
      next = std::min(next.value_or(sent), sent) + cadence_.frame_span;
    };
    return options;
  }

  /// Once the run has ended.
  [[nodiscard]] MissedFrames missed_at(NodeIndex edge) {
    return judge.judge(logs_[edge], cadence_, world_.clock(edge, 0).date_offset);
  }

  /// How many frames the encoder sent over half a frame behind their time.
  [[nodiscard]] std::uint64_t frames_held_up() const {
    return std::ranges::count_if(cadence_.hold_ups, [this](const HostStall& hold_up) {
      return hold_up.to - hold_up.from > cadence_.frame_span / 2;
    });
  }

  [[nodiscard]] const std::vector<std::string>& logs() const { return logs_; }

  GapJudge judge;

 private:
  const World& world_;
  std::vector<std::string> logs_;
  Cadence cadence_;
};

}  // namespace lockstep::lab
