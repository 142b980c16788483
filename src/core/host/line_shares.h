#pragma once

// Divides each of a host's lines among the feeds that use it. Each feed sees only its own packets,
// so by itself it would take a whole line, and the other feeds' queue for a download to push aside.

#include <span>
#include <vector>

#include "core/node/node.h"

namespace lockstep {

struct RankedFeed {
  const Node* node = nullptr;
  /// Lower goes first.
  size_t rank = 0;
};

/// In the order of `feeds`.
std::vector<LineRates> share_line(LineIndex index, const LineSettings& line,
                                  std::span<const RankedFeed> feeds);

}  // namespace lockstep
