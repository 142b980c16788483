#pragma once

#include <string>
#include <vector>

#include "core/telemetry/cluster_view.h"

namespace lockstep {

/// One more number for the metrics. A name that ends in "_total" is a counter.
struct Figure {
  /// A string literal, without "lockstep_", such as "viewer_sent_bytes_total".
  std::string_view name;
  /// A string literal.
  std::string_view help;
  double value = 0;
};

/// What the program knows and the Node does not.
struct HostStatus {
  /// In plain words, such as an output that fails.
  std::vector<std::string> troubles;
  std::optional<std::uint32_t> viewers;
  /// It serves viewers, but could not give them HLS yet.
  bool lacks_playlist = false;
  std::vector<Figure> figures;
};

/// Everything that the status port shows, as of one tick of the node's loop.
struct Snapshot {
  LocalTime taken_at = kLongAgo;
  NodeStatus own;
  std::vector<Figure> figures;
  ClusterSnapshot cluster;
  bool lacks_playlist = false;
};

}  // namespace lockstep
