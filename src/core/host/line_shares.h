#pragma once

// Divides each of a host's lines among the feeds that use it. Each feed sees only its own packets,
// so by itself it would take a whole line, and the other feeds' queue for a download to push aside.

#include <functional>
#include <span>
#include <vector>

#include "core/host/shares.h"
#include "core/node/node.h"

namespace lockstep {

struct RankedFeed {
  const Node* node = nullptr;
  /// Lower goes first.
  size_t rank = 0;
};

/// What `gauge` reads, if that is taken for the line's own rate, and several feeds could fill it.
std::optional<double> rate_to_share(Role role, std::span<const Claim> claims,
                                    const std::function<double()>& gauge);

/// In the order of `feeds`.
std::vector<LineRates> share_line(Role role, LineIndex index, const LineSettings& line,
                                  std::span<const RankedFeed> feeds);

}  // namespace lockstep
