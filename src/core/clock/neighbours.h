#pragma once

// Probes the peers that this node chose and those that chose it, and keeps a PeerClock for each
// path to them. It also draws the conclusions that need several paths: that this node's own
// oscillator has jumped, that its own line has a queue, and what the time is behind that queue.

#include <array>
#include <map>

#include "core/base/random.h"
#include "core/clock/evidence.h"
#include "core/clock/own_clock.h"
#include "core/clock/peer_clock.h"
#include "core/clock/rate_watch.h"
#include "core/clock/votes.h"

namespace lockstep {

class Neighbours {
 public:
  enum class Finding : std::uint8_t { kNothing, kRouteChange, kOwnClockIsWrong, kOwnRateIsWrong };
  struct Census {
    size_t servers = 0;
    size_t edges = 0;
  };

  Neighbours(const OwnClock& own, FeedLinks& links, const KnowsRight& knows_right,
             std::uint64_t seed);

  /// Takes all that `other` knows, for a timeline that is `ahead` of its.
  void go_on_from(LocalTime now, const Neighbours& other, Duration ahead);
  void set_head(Bytes head) { head_ = std::move(head); }

  /// Replaces the choice of peers. Their links are opened by the caller.
  void choose(LocalTime now, std::vector<NodeId> peers);
  void peer_up(LocalTime now, NodeId peer);
  Finding handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                       const ClockProbe& probe);
  /// Asks every neighbour at once whether this node's clock is still right.
  void question(LocalTime now);
  /// Whether most of those that have answered a probe that left `since` then say so.
  [[nodiscard]] bool is_borne_out(LocalTime since) const;
  /// This node's oscillator has started a new era.
  void forget_clocks(LocalTime now);
  /// Feed time has been replaced by another timeline.
  void forget_feed_time() { bracket_ = widest_ = {}; }

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const { return next_tick_; }

  // Each peer counts once, by its best path.
  [[nodiscard]] std::vector<Vote> votes(LocalTime now) const;
  [[nodiscard]] Bracket& bracket() { return bracket_; }
  /// Where this node's offset may lie, whatever queues and routes have done since its peers last
  /// knew it. Nothing if they remember no path, or most paths have the time without a guess.
  [[nodiscard]] std::optional<Evidence> evidence(LocalTime now) const;
  /// Whether so many offsets have just moved that this node's oscillator may be faulty.
  [[nodiscard]] bool is_rate_in_doubt(LocalTime now) const;
  [[nodiscard]] bool has_heavy_jitter(NodeId peer) const;
  [[nodiscard]] bool do_most_have_heavy_jitter(LocalTime now) const;
  /// Whether some paths have taken a rise for a route, while most still see a queue in it. They
  /// share one line, and of many paths a few will take its queue for a route by chance.
  [[nodiscard]] bool is_route_disputed(LocalTime now) const;
  /// Whether `peer` chose this node not long ago, and has since fallen silent.
  [[nodiscard]] bool misses(LocalTime now, NodeId peer) const;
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
    RateWatch rate;
  };
  /// What the paths with known floors show of one of this node's lines. A new path cannot see a
  /// queue that was there before it, as when an edge catches up on a thin downlink.
  struct OwnLine {
    LocalTime first_measured = kNever;
    LocalTime measured = kLongAgo;
    LocalTime clear = kLongAgo;
    /// Someone else's traffic can fill the line before the first path is measured. Only paths from
    /// before a restart can show that. Nothing until one has been heard.
    std::optional<bool> has_been_clear;
  };
  struct Answer {
    LocalTime asked_at = kLongAgo;
    bool agrees = false;
  };
  using Entry = std::pair<const Path, Neighbour>;

  void choose_paths(LocalTime now, NodeId peer);
  Neighbour* admit(LocalTime now, const Peer& peer, Path path);
  Finding measure(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                  Neighbour& neighbour, const ClockProbe& probe);
  /// A remembered path may only for an unsure source. A guess spoils its floors, which may yet show
  /// the time, but all sites would be dark while a source waited for that.
  [[nodiscard]] bool may_guess_route(const PeerClock& path, const Peer& peer,
                                     bool is_peer_sure) const;
  void watch_rate(Neighbour& neighbour, const Exchange& exchange, Duration held) const;
  void note_bounds(NodeId peer, const PeerClock& clock, const Exchange& exchange,
                   Duration peers_offset);
  void watch_own_line(LocalTime before, Path path, Neighbour& neighbour, bool met_queue);
  Finding hear_verdict(LocalTime now, const Peer& peer, PeerClock::Verdict verdict);
  /// How many of `paths` peers must object to this node's clock, if the last of them is `peer`.
  [[nodiscard]] size_t objectors_needed(size_t paths, const Peer& peer) const;
  [[nodiscard]] bool is_own_rate_wrong(LocalTime now, const Peer& peer, int direction) const;
  /// Asks every chosen neighbour for an exchange now, since an oscillator may have jumped.
  void check_all(LocalTime now);
  void probe_if_due(LocalTime now, Path path, Neighbour& neighbour);
  void send(LocalTime now, Path path, Neighbour& neighbour, bool answer_at_once);
  void hasten(LocalTime now, Neighbour& neighbour);
  [[nodiscard]] std::vector<const Entry*> best_paths(LocalTime now, Duration heard_within) const;
  /// Nothing if only a further line is measured, and nobody knows how uneven that is.
  [[nodiscard]] std::optional<LinkReport> report_link(LocalTime now, const Entry& best) const;
  /// The path between the two hosts' first lines, if it has been measured in the peer's `era`.
  [[nodiscard]] const Neighbour* first_path(NodeId peer, Era era) const;
  [[nodiscard]] bool may_learn_bias(LocalTime now, Path path, const Neighbour& neighbour) const;
  /// Null unless the neighbour keeps this node's timeline.
  [[nodiscard]] const ClockProbe::Reading* reading_of(const Neighbour& neighbour) const;

  const OwnClock& own_;
  FeedLinks& links_;
  const KnowsRight& knows_right_;
  Random random_;
  /// It goes before each probe.
  Bytes head_;
  std::vector<NodeId> chosen_peers_;
  std::map<Path, Neighbour> neighbours_;
  std::array<OwnLine, kMaxLines> lines_;
  Bracket bracket_;
  /// By the least delays ever seen.
  Bracket widest_;
  /// Paths to edges that are being probed only because those chose this node.
  size_t guests_ = 0;
  /// Those who have contradicted this node's clock since anyone last agreed with it.
  std::map<NodeId, LocalTime> objectors_;
  LocalTime questioned_at_ = kLongAgo;
  /// Whether each peer's last exchange soon after a question allows this node's clock to be right.
  std::map<NodeId, Answer> answers_;
  LocalTime last_check_ = kLongAgo;
  LocalTime next_tick_ = kNever;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace lockstep
