#pragma once

#include "lab/excuses/gap_judge.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// A GapJudge for a rig's run: it keeps the nodes' logs, and knows their cadence and wrong dates.
class RigWitness {
 public:
  explicit RigWitness(const World& world) : world_(world), logs_(world.size()) {}

  /// For RigOptions::on_log.
  auto listener() {
    return [this](NodeIndex node, std::string_view line) { (logs_[node] += line) += '\n'; };
  }

  [[nodiscard]] MissedFrames missed_at(NodeIndex edge) {
    const Scenario& scenario = world_.scenario();
    return judge.judge(logs_[edge], {from_seconds(1 / scenario.feed.fps), {scenario.latency}},
                       world_.clock(edge, 0).date_offset);
  }

  GapJudge judge;

 private:
  const World& world_;
  std::vector<std::string> logs_;
};

}  // namespace lockstep::lab
