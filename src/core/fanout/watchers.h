#pragma once

// The nodes that probe this server. Their probes tell it what it must be ready for as a backup, and
// let it tell each of them who came first, so that they spread themselves without a coordinator.

#include <map>

#include "core/base/flat_map.h"
#include "core/tree/messages.h"

namespace lockstep {

class Watchers {
 public:
  struct Watcher {
    Role role = Role::kEdge;
    Probe probe;
    /// Its orders would be filled.
    bool may_feed = false;
    LocalTime probed_at = kLongAgo;
    /// Since when its use and main supplier have been what they are.
    LocalTime since{};
    std::uint16_t claims_ahead = 0;
    LocalTime beacon_sent_at = kLongAgo;
  };

  /// Null if it asks far too often. It is valid until the next call.
  Watcher* handle_probe(LocalTime arrived, Path path, Role role, const Probe& probe);
  /// The whole probe that `again` stands for, unless the last one has been forgotten.
  [[nodiscard]] std::optional<Probe> recall(Path path, const ProbeAgain& again) const;
  void note_beacon(LocalTime now, Path path) { watchers_.at(path).beacon_sent_at = now; }
  void forget(NodeId peer);
  /// Drops the silent, and ranks the rest afresh.
  void take_stock(LocalTime now);

  void describe_rivals(Path path, const Watcher& watcher, Room& room) const;
  [[nodiscard]] bool has_takers() const { return takers_ > 0; }
  /// Whether a node that is in reach just now has this server as its supplier or a backup.
  [[nodiscard]] bool is_counted_on(LocalTime now, const FeedLinks& links) const;
  /// How many would depend on this server for the feed, if `watcher` did.
  [[nodiscard]] std::uint16_t takers_with(const Watcher& watcher) const;
  /// The edges whose main supplier this server is. One that names no home is from `here`.
  [[nodiscard]] std::vector<HomeCount> edges_by_home(RegionId here) const;
  [[nodiscard]] const FlatMap<Path, Watcher>& all() const { return watchers_; }

 private:
  void rank(NodeId id, Watcher& watcher);

  FlatMap<Path, Watcher> watchers_;
  size_t takers_ = 0;
  /// By main supplier, how many would turn to this server first.
  std::map<NodeId, std::uint16_t> claims_;
  /// By site, the edge that first made this server its main supplier.
  std::map<SiteId, NodeId> first_of_site_;
};

}  // namespace lockstep
