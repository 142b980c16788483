#pragma once

// The `lines` of a node's file.

#include "app/config/document.h"
#include "core/link/line.h"
#include "os/net/local_lines.h"
#include "os/net/socket_address.h"

namespace lockstep {

struct LineConfig {
  LinePlace place;
  /// Where others reach the line, if not at its own address.
  std::optional<HostPort> public_name;
  /// Its address is left empty, since that is found while the node runs.
  LineSettings settings;

  bool operator==(const LineConfig&) const = default;
};

/// Complains of what is wrong. A line need not exist on the host yet.
std::vector<LineConfig> read_lines(const Setting& setting);

std::vector<LinePlace> places_of(const std::vector<LineConfig>& lines);

}  // namespace lockstep
