#pragma once

#include <cstdint>
#include <string_view>

#include "core/base/random.h"

namespace lockstep {

enum class Role : std::uint8_t { kSource, kRelay, kEdge };

constexpr std::string_view to_string(Role role) {
  switch (role) {
    case Role::kSource:
      return "source";
    case Role::kRelay:
      return "relay";
    case Role::kEdge:
      return "edge";
  }
  return "unknown";
}

/// A node's name in eight bytes. It outlives restarts, changes of address and new keys.
enum class NodeId : std::uint64_t {};

constexpr NodeId node_id(std::string_view name) { return NodeId{stable_hash(name)}; }

}  // namespace lockstep
