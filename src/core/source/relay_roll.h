#pragma once

// A source cannot tell another that has died from one that plays on beyond a split. But a death
// takes no relays with it. So a source leaves the times that the two shared only if it still hears
// more than half of the relays that it heard beside the other. Only one side of a split can.

#include <algorithm>
#include <map>
#include <utility>

#include "core/source/starved_peers.h"

namespace lockstep {

class RelayRoll {
 public:
  void hear(LocalTime now, NodeId id) {
    Relay& relay = relays_.try_emplace(id, now, now).first->second;
    const LocalTime before = std::exchange(relay.heard_at, now);
    // When a split heals, relays are heard a moment before the source behind them.
    if (now > before + StarvedPeers::kIdleNewsInterval) relay.counts_from = now + kLongestAnswer;
  }

  /// A relay that had gone well before the other source's last word did not go with it.
  void note_other_source(LocalTime heard_at) {
    if (heard_at <= other_heard_at_) return;
    other_heard_at_ = heard_at;
    std::erase_if(relays_, [heard_at](const auto& relay) {
      return relay.second.heard_at + (2 * StarvedPeers::kIdleNewsInterval) < heard_at;
    });
  }

  /// Whether more than half have outlasted the other source, or there were none.
  [[nodiscard]] bool has_most() const {
    const size_t left = std::ranges::count_if(relays_, [this](const auto& relay) {
      return relay.second.heard_at >=
             std::max(other_heard_at_ + (2 * kSilence), relay.second.counts_from);
    });
    return relays_.empty() || 2 * left > relays_.size();
  }

 private:
  struct Relay {
    LocalTime heard_at;
    LocalTime counts_from;
  };

  std::map<NodeId, Relay> relays_;
  LocalTime other_heard_at_ = kLongAgo;
};

}  // namespace lockstep
