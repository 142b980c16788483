#pragma once

#include <map>
#include <set>

#include "core/base/random.h"
#include "core/clock/consensus.h"
#include "core/clock/path.h"
#include "core/clock/queue_watch.h"

namespace lockstep {

/// What a node tells its neighbours of its own clock.
struct OwnClock {
  Era era{};
  LocalTime era_began{};
  std::optional<TimelineId> timeline;
  std::optional<Line> mapping;
  ClockStanding standing = ClockStanding::kRough;
  Duration guaranteed_error{};
};

/// Probes the peers that this node chose and those that chose it, and keeps a ClockPath to each.
class Neighbours {
 public:
  struct Census {
    size_t servers = 0;
    size_t edges = 0;
  };

  Neighbours(const OwnClock& own, FeedLinks& links, std::uint64_t seed);

  /// Replaces the choice of peers. Their links are opened by the caller.
  void choose(LocalTime now, const std::vector<NodeId>& peers);
  void peer_up(LocalTime now, NodeId peer);
  /// kJump means that it is this node's oscillator which has jumped.
  ClockPath::Finding handle_probe(LocalTime now, LocalTime arrived, const Peer& from,
                                  const ClockProbe& probe);
  /// This node's oscillator has started a new era.
  void forget_clocks(LocalTime now);
  /// Asks every live neighbour for an exchange now, since an oscillator may have jumped.
  void check_all(LocalTime now);

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const { return next_tick_; }

  [[nodiscard]] std::vector<Vote> votes(LocalTime now) const;
  /// The links that it falls to this node to report.
  [[nodiscard]] std::vector<LinkReport> reports(LocalTime now) const;
  [[nodiscard]] Census live_links(LocalTime now) const;
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Heard {
    LocalTime sent;
    LocalTime arrived;
  };
  struct Neighbour {
    Role role = Role::kEdge;
    bool chosen = false;
    /// When it last said that it has chosen this node.
    LocalTime chose_us = kLongAgo;
    Era era{};
    std::optional<ClockProbe::Reading> reading;
    LocalTime reading_at{};
    bool asks_for_memory = false;
    std::optional<Heard> unanswered;
    LocalTime last_exchange = kLongAgo;
    LocalTime last_used{};
    LocalTime next_probe{};
    /// Its link is new, and no probe has told its era yet.
    bool may_have_restarted = false;
    /// Quick probes since it was last heard, so that a silent peer is not flooded.
    int quick_probes = 0;
    ClockPath path;
    QueueWatch::Sighting sighting;
  };

  Neighbour* admit(LocalTime now, const Peer& peer);
  ClockPath::Finding measure(LocalTime arrived, Neighbour& neighbour, const ClockProbe& probe);
  ClockPath::Finding weigh_jump(LocalTime now, NodeId peer, ClockPath::Finding finding);
  void probe_if_due(LocalTime now, NodeId id, Neighbour& neighbour);
  void send(LocalTime now, NodeId id, Neighbour& neighbour, bool answer_at_once);
  void hasten(LocalTime now, Neighbour& neighbour);
  [[nodiscard]] bool shares_timeline(const Neighbour& neighbour) const;
  /// The neighbour's oscillator less this node's, if both are locked.
  [[nodiscard]] std::optional<Duration> agreed_offset(LocalTime at,
                                                      const Neighbour& neighbour) const;
  /// This node's mapping if the neighbour's is right and the path is even.
  [[nodiscard]] std::optional<Line> mapping_through(const Neighbour& neighbour) const;

  const OwnClock& own_;
  FeedLinks& links_;
  Random random_;
  std::map<NodeId, Neighbour> neighbours_;
  /// Edges that are being probed only because they chose this node.
  size_t guests_ = 0;
  /// Those whose paths have shown a jump since any path last showed that there was none.
  std::set<NodeId> jumped_;
  QueueWatch queue_;
  LocalTime last_check_ = kLongAgo;
  LocalTime next_tick_ = kNever;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace lockstep
