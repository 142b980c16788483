#pragma once

#include <map>

#include "core/feed/child_link.h"
#include "core/tree/capacity.h"
#include "core/tree/directory.h"

namespace lockstep {

/// Silent for this long, a child is told that it is not heard.
inline constexpr Duration kUnheardAfter = 200ms;

/// A node that has lately asked this server for symbols: all of them, or only a few.
struct Child {
  NodeId id{};
  Role role = Role::kEdge;
  ChildLink link;
  Standing standing = Standing::kStranger;
  LocalTime admitted_at = kLongAgo;
  /// Its standing has changed, and it should be told without waiting for its next probe.
  bool has_news = false;
  LocalTime told_at = kLongAgo;
  double steady_loss = 0;
  NodeId standby{};
  Millis16 regret{};
  /// How many siblings have a better claim to its standby.
  std::uint16_t ahead = 0;
  /// For the answers to its rescues.
  TokenBucket rescues;

  [[nodiscard]] bool is_served() const { return link.service().subscribed; }
};

/// Decides whom a relay or source serves, so that its uplink is never promised twice.
class Children {
 public:
  Children(TreeContext& context, const Directory& directory, const Supply& supply);

  /// Null if the feedback was overtaken.
  Child* handle_feedback(LocalTime now, const Peer& from, const Feedback& feedback);
  void remove(NodeId id);
  /// Drops the silent, asks the excess to leave, and ranks the claims to each standby.
  void take_stock(LocalTime now);
  /// Asks every child to leave, and takes no more.
  void drain() { draining_ = true; }

  Child* find(NodeId id);
  /// Those that may be owed something.
  std::vector<Child*>& active() { return active_; }
  [[nodiscard]] std::vector<Child*> served() const;
  [[nodiscard]] size_t served_count() const { return served_count_; }
  /// How many more like the asker would be admitted.
  [[nodiscard]] unsigned spare_for(NodeId asker, Role role) const;
  [[nodiscard]] const Capacity& capacity() const { return capacity_; }
  [[nodiscard]] const Siblings& siblings() const { return siblings_; }
  [[nodiscard]] bool draining() const { return draining_; }

 private:
  [[nodiscard]] bool is_open_to(NodeId asker) const;
  [[nodiscard]] bool admits(LocalTime now, const Child& child, Request request) const;
  [[nodiscard]] Capacity unused_capacity() const;
  void shed_load(LocalTime now, std::vector<Child*> children);
  void rank_siblings(std::vector<Child*> children);

  TreeContext& context_;
  const Directory& directory_;
  const Supply& supply_;
  std::map<NodeId, Child> children_;
  std::vector<Child*> active_;
  size_t served_count_ = 0;
  Capacity capacity_;
  Siblings siblings_;
  bool draining_ = false;
  LocalTime overloaded_since_ = kNever;
  Epoch epoch_ = 0;
  LocalTime epoch_began_at_ = kLongAgo;
};

}  // namespace lockstep
