#pragma once

// Probes the peers that this node chose and those that chose it, and keeps a PeerClock for each
// path to them. It also draws the conclusions that need several paths: that this node's own
// oscillator has jumped, that its own line has a queue, and what the time is behind that queue.

#include <array>
#include <map>
#include <set>

#include "core/base/random.h"
#include "core/clock/consensus.h"
#include "core/clock/peer_clock.h"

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

class Neighbours {
 public:
  struct Census {
    size_t servers = 0;
    size_t edges = 0;
  };

  Neighbours(const OwnClock& own, FeedLinks& links, std::uint64_t seed);

  /// Replaces the choice of peers. Their links are opened by the caller.
  void choose(LocalTime now, std::vector<NodeId> peers);
  void peer_up(LocalTime now, NodeId peer);
  /// kJump means that it is this node's oscillator which has jumped.
  PeerClock::Finding handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                                  const ClockProbe& probe);
  /// This node's oscillator has started a new era.
  void forget_clocks(LocalTime now);
  /// Feed time has been replaced by another timeline.
  void forget_feed_time() { bracket_ = {}; }
  /// Asks every chosen neighbour for an exchange now, since an oscillator may have jumped.
  void check_all(LocalTime now);

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const { return next_tick_; }

  // Each peer counts once, by its best path.
  [[nodiscard]] std::vector<Vote> votes(LocalTime now, std::optional<NodeId> parent) const;
  /// Only if the parent or two other peers bear it out.
  [[nodiscard]] std::optional<Bracket::Fix> fix(std::optional<NodeId> parent) const {
    return !bracket_.only_peer() || bracket_.only_peer() == parent ? bracket_.fix() : std::nullopt;
  }
  [[nodiscard]] bool awaits_clear_direction() const { return bracket_.awaits_clear_direction(); }
  [[nodiscard]] std::vector<LinkReport> reports(LocalTime now) const;
  [[nodiscard]] Census live_links(LocalTime now) const;
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Heard {
    LocalTime sent;
    LocalTime arrived;
  };
  /// A peer, over one path.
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
    /// Some exchange is known to have met no queue on this node's own line.
    bool seen_clear = false;
    PeerClock clock;
  };
  /// What the paths with known floors show of one of this node's lines. A new path cannot see a
  /// queue that was there before it, as when an edge catches up on a thin downlink.
  struct OwnLine {
    /// Whether it has had a queue ever since this node started.
    enum class Start : std::uint8_t { kUnknown, kQueued, kPast };

    LocalTime measured = kLongAgo;
    LocalTime clear = kLongAgo;
    Start start = Start::kUnknown;
  };
  using Entry = std::pair<const Path, Neighbour>;

  void choose_paths(LocalTime now, NodeId peer);
  Neighbour* admit(LocalTime now, const Peer& peer, Path path);
  PeerClock::Finding measure(LocalTime arrived, Path path, Neighbour& neighbour,
                             const ClockProbe& probe);
  /// The offset of a locked peer, by what all paths say of this node's own.
  std::optional<Expected> expect(NodeId peer, const Neighbour& neighbour, const Exchange& exchange);
  void judge_own_line(Path known, bool met_queue);
  PeerClock::Finding weigh_jump(LocalTime now, const Peer& peer, PeerClock::Finding finding);
  void probe_if_due(LocalTime now, Path path, Neighbour& neighbour);
  void send(LocalTime now, Path path, Neighbour& neighbour, bool answer_at_once);
  void hasten(LocalTime now, Neighbour& neighbour);
  [[nodiscard]] std::vector<const Entry*> best_paths(LocalTime now, Duration heard_within) const;
  [[nodiscard]] LinkReport over_all_paths(LocalTime now, const Entry& best) const;
  /// This node's mapping if the neighbour's is right and the path is even.
  [[nodiscard]] std::optional<Line> mapping_through(const Neighbour& neighbour) const;

  const OwnClock& own_;
  FeedLinks& links_;
  Random random_;
  std::vector<NodeId> chosen_peers_;
  std::map<Path, Neighbour> neighbours_;
  std::array<OwnLine, kMaxLines> lines_;
  Bracket bracket_;
  /// Paths to edges that are being probed only because those chose this node.
  size_t guests_ = 0;
  /// Those whose paths have shown a jump since any path last showed that there was none.
  std::set<NodeId> jumped_;
  LocalTime last_jump_ = kLongAgo;
  LocalTime last_check_ = kLongAgo;
  LocalTime next_tick_ = kNever;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace lockstep
