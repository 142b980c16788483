#pragma once

#include <string>
#include <vector>

#include "app/ops/snapshot.h"

namespace lockstep {

/// One thing that is wrong, with every node that it is wrong at.
struct Alarm {
  Severity severity = Severity::kWarning;
  std::string text;
  std::vector<std::string> nodes;
};

/// What a snapshot means to an operator.
struct Assessment {
  Severity severity = Severity::kInfo;
  std::string headline;
  /// The worst first. While the feed is off air none is above Severity::kInfo.
  std::vector<Alarm> alarms;
};

Assessment assess(const Snapshot& snapshot);

/// Whether the node's loop has stopped taking snapshots.
bool frozen(const Snapshot& snapshot, LocalTime now);
/// Why a load balancer should avoid this node, if it should.
std::optional<std::string> unhealthy(const Snapshot& snapshot, LocalTime now);

}  // namespace lockstep
