#pragma once

// A copy of a node's folder may be started by mistake, and nothing can tell which host is the real
// one. So each runs as a node of its own: the first under the key's name, such as "oslo", and later
// ones as "oslo~2" and "oslo~3". What the operator signs about a name holds for all three.

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "core/base/identity.h"

namespace lockstep {

/// Each host of a key gets the feed and has a say in the clock, so they are few.
inline constexpr std::array<std::string_view, 3> kHostMarks{"", "~2", "~3"};

/// The name in the key that a node runs with.
constexpr std::string_view key_name(std::string_view node) {
  for (const std::string_view mark : kHostMarks) {
    if (!mark.empty() && node.ends_with(mark)) return node.substr(0, node.size() - mark.size());
  }
  return node;
}

/// Of every node that may run with the same key as `node`.
inline std::array<NodeId, kHostMarks.size()> ids_with_key_of(std::string_view node) {
  std::array<NodeId, kHostMarks.size()> ids{};
  std::ranges::transform(kHostMarks, ids.begin(), [&](std::string_view mark) {
    return node_id(std::string(key_name(node)).append(mark));
  });
  return ids;
}

}  // namespace lockstep
