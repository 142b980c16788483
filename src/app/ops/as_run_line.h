// One entry as a line of JSON. Version 1 had no feed, and its "site" was the node.
#pragma once

#include <optional>

#include "core/telemetry/entry.h"

namespace lockstep {

/// Without a newline.
std::string as_run_line(const NodeEntry& named);
/// Reads either version. Nothing if the line is damaged.
std::optional<NodeEntry> parse_as_run_line(std::string_view text);

}  // namespace lockstep
