#pragma once

// Bounds the work and the answers that one admitted peer can ask of this node, so that a faulty one
// costs the others nothing. An honest peer uses a fraction of it.

#include "core/base/flat_map.h"
#include "core/base/rate_limit.h"
#include "core/feed/messages.h"
#include "core/tree/messages.h"

namespace lockstep {

class MessageBudget {
 public:
  bool allow(LocalTime arrived, const Peer& from, std::uint8_t type) {
    const int cost = cost_of(from.role(), type);
    if (cost == 0) return true;
    RateLimit& limit = limits_.try_emplace(from.id, 500us / from.lines.count, 1000).first->second;
    if (!limit.allow(arrived)) return false;
    limit.charge(cost - 1);
    return true;
  }

  void forget(NodeId peer) { limits_.erase(peer); }

 private:
  static int cost_of(Role role, std::uint8_t type) {
    if (static_cast<FeedMessage>(type) == FeedMessage::kOrder) return 2;
    if (channel_of(type) != Channel::kTree) return 0;
    switch (static_cast<TreeMessage>(type)) {
      case TreeMessage::kUp:
      case TreeMessage::kDown:
        return role == Role::kEdge ? 1 : 0;
      case TreeMessage::kAskDirectory:
        return 20;
      case TreeMessage::kShow:
      case TreeMessage::kShowRoll:
      case TreeMessage::kDirectoryPage:
      case TreeMessage::kProbe:
        return 4;
      default:
        return 1;
    }
  }

  FlatMap<NodeId, RateLimit> limits_;
};

}  // namespace lockstep
