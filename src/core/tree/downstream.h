#pragma once

#include "core/tree/uplink.h"

namespace lockstep {

/// A relay's or source's side of the tree: its children, and its offers to all who probe it.
class Downstream {
 public:
  Downstream(TreeContext& context, const Directory& directory);

  void handle_probe(LocalTime now, LocalTime arrived, const Peer& from, const Probe& probe);
  void handle_feedback(LocalTime now, LocalTime arrived, const Peer& from,
                       const Feedback& feedback);
  void handle_rescue(LocalTime now, NodeId from, const RescueRequest& request);
  void peer_down(NodeId peer);
  /// Tells everyone who watches this server of a new epoch, without waiting to be asked.
  void announce(LocalTime now);
  void drain() { children_.drain(); }

  /// Called about every 10 ms.
  void tick(LocalTime now, Supply supply);
  /// Something that children may want reached this machine at `arrived`.
  void note_news(LocalTime arrived) { uplink_.send_by(arrived + gathering()); }
  /// How long news waits for more, since each send to each child has a fixed cost.
  [[nodiscard]] Duration gathering() const;
  void send(LocalTime now) { uplink_.send(now, children_.active()); }
  [[nodiscard]] LocalTime next_wake() const { return uplink_.next_wake(); }

  [[nodiscard]] const Demand& demand() const { return demand_; }
  [[nodiscard]] const Children& children() const { return children_; }
  [[nodiscard]] const SendCounters& counters() const { return uplink_.counters(); }

 private:
  struct Watcher {
    Role role = Role::kEdge;
    Probe probe;
    LocalTime probed_at = kLongAgo;
  };

  void send_offer(LocalTime now, NodeId to, Role role, const Probe& probe,
                  std::optional<Offer::Echo> echo);
  [[nodiscard]] bool can_afford_offer(LocalTime now, NodeId to, Role role, size_t bytes);
  [[nodiscard]] bool can_afford_rescue(LocalTime now, Child& child);
  void tell(LocalTime now, Child& child);
  void gather_demand(LocalTime now);

  TreeContext& context_;
  const Directory& directory_;
  Supply supply_;
  Children children_;
  Uplink uplink_;
  std::map<NodeId, Watcher> watchers_;
  Demand demand_;
  LocalTime next_stocktaking_ = kLongAgo;
  /// For offers to edges that this server does not feed.
  TokenBucket courtesy_;
  /// For the answers to all children's rescues.
  TokenBucket rescues_;
};

}  // namespace lockstep
