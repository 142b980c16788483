#pragma once

// Each further peer averages away more unevenness, but costs probes. Peers follow from the names
// alone, so that a restarted node returns to those that remember its paths' floors.

#include "core/clock/neighbours.h"

namespace lockstep {

/// Each node ranks its possible peers in an order of its own, which spreads the load.
inline std::uint64_t rank(NodeId chooser, NodeId peer) {
  return mix(mix(static_cast<std::uint64_t>(chooser)) + static_cast<std::uint64_t>(peer));
}

/// Decides whom a node measures, and keeps links to them open: some relays near and far, and the
/// edges on the roster that the source gave it.
class PeerChoice {
 public:
  PeerChoice(std::string region, FeedLinks& links, const Router& router, Neighbours& neighbours,
             EventSink& events);

  void go_on_from(const PeerChoice& other);
  void set_roster(Roster roster) { roster_ = std::move(roster); }
  /// Call it every few seconds, and whenever the choice may have changed.
  void choose(LocalTime now);

  [[nodiscard]] const Roster& roster() const { return roster_; }
  /// No edge on the roster can be reached.
  [[nodiscard]] bool servers_only() const { return servers_only_; }

 private:
  /// Follows from the names alone, so that a restarted node returns to those that remember its
  /// paths. An edge spares the sources unless it has too few relays and edges to measure.
  [[nodiscard]] Roster choose_servers(LocalTime now) const;
  void review_reach(LocalTime now);

  std::string region_;
  FeedLinks& links_;
  const Router& router_;
  Neighbours& neighbours_;
  EventSink& events_;
  NodeId id_;
  Role role_;

  Roster roster_;
  bool reaches_edges_ = false;
  bool servers_only_ = false;
  LocalTime edges_missed_since_{};
};

}  // namespace lockstep
