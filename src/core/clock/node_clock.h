#pragma once

// One node's mapping from its oscillator to a timeline, and the protocol that keeps it. Neighbours
// measures the peers that PeerChoice names, the leading source's Solver turns all nodes' links into
// mappings, and Estimate keeps the surest one and its error.

#include "core/base/membership.h"
#include "core/clock/date_watch.h"
#include "core/clock/peer_choice.h"
#include "core/clock/solver.h"

namespace lockstep {

class NodeClock {
 public:
  NodeClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
            EventSink& events);
  NodeClock(const NodeClock&) = delete;
  NodeClock& operator=(const NodeClock&) = delete;

  /// Keeps to `timeline`, which a source's signed beacon named. A change forgets the mapping.
  void follow(LocalTime now, TimelineId timeline);
  /// A source starts a timeline on which `now` is `reading`. It is locked at once.
  void found(LocalTime now, TimelineId timeline, FeedTime reading);
  /// A clock that has just been made takes all that `other` knows, of the time and of the paths,
  /// for a `timeline` that is `ahead` of that one's. It does not lead.
  void go_on_from(LocalTime now, const NodeClock& other, TimelineId timeline, Duration ahead);
  /// Whether this source leads, and so solves the clocks of all nodes. Leading
  /// needs a mapping, which carries on without a step.
  void set_leading(LocalTime now, bool leading);

  /// Whether the neighbours' clocks, as far as they have been measured, allow `now` to be
  /// `reading`. In heavy jitter, successive readings must also agree. The caller keeps `offered`
  /// for that: the mapping that it has asked about, since that last changed.
  [[nodiscard]] bool allows(LocalTime now, FeedTime reading, std::optional<Line>& offered) const;
  /// Moves a mapping that is not locked, so that `now` is `reading`. Its error is no less then,
  /// unless jitter leaves no better evidence.
  void guess(LocalTime now, FeedTime reading);

  /// There is a sign that the oscillator has jumped, so the neighbours are asked at once.
  void question(LocalTime now) { neighbours_.question(now); }
  [[nodiscard]] bool is_borne_out(LocalTime since) const { return neighbours_.is_borne_out(since); }
  [[nodiscard]] const OwnClock& own() const { return own_; }

  /// Nothing unless it is locked.
  [[nodiscard]] std::optional<SavedClock> save(LocalTime now) const;
  /// The clock takes `saved` once a peer bears it out, if the feed is still on the same timeline.
  void recall(const SavedClock& saved) { recalled_ = saved; }
  /// Takes it at once, since the last program went by it a moment ago.
  void trust_recalled(LocalTime now);
  /// The host has been suspended. The oscillator counts that time, but only roughly.
  void handle_suspension(LocalTime now);

  /// What goes before each probe.
  void set_probe_head(Bytes head) { neighbours_.set_head(std::move(head)); }
  /// Which hosts' dates this source may believe.
  void set_membership(const std::shared_ptr<const Membership>& known) { membership_ = known; }
  void set_rights(KnowsRight knows_right) { knows_right_ = std::move(knows_right); }

  [[nodiscard]] const Estimate& estimate() const { return estimate_; }
  [[nodiscard]] bool has_mapping() const { return estimate_.has_mapping(); }
  [[nodiscard]] bool locked(LocalTime now) const { return estimate_.locked(now); }
  /// Its neighbours keep the time, and a queue hides it from this node.
  [[nodiscard]] bool is_behind_queue(LocalTime now) const;
  /// As in ClockStatus.
  [[nodiscard]] Duration estimated_error(LocalTime now) const;
  /// The part of that which can set this edge apart from another.
  [[nodiscard]] Duration error_among_edges(LocalTime now) const;

  [[nodiscard]] ClockStatus status(LocalTime now) const;
  /// Of what it has sent, with the IP headers.
  [[nodiscard]] std::uint64_t traffic_bytes() const {
    return traffic_bytes_ + neighbours_.bytes_sent();
  }

  void peer_up(LocalTime now, const Peer& peer);
  void handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                    const ClockProbe& probe);
  void handle_report(LocalTime now, const Sender& sender, ClockReport report);
  void handle_solution(LocalTime now, const Solution& solution);
  /// The host's date at `now`; called a few times a second.
  void handle_date(LocalTime now, UtcTime date);
  /// The source's date less feed time, from its newest beacon.
  void handle_utc_offset(Duration offset) { utc_offset_ = offset; }

  void advance(LocalTime now);
  /// Runs a slice of the solver. That changes nothing else, so others may read the clock meanwhile.
  void solve(LocalTime now);
  [[nodiscard]] bool has_work_to_solve(LocalTime now) const {
    return solver_ && now >= solver_->next_wake();
  }
  /// After solve().
  void send_solutions(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

 private:
  /// What the solutions so far have said.
  struct Solved {
    Duration report_every = 1s;
    Duration shared_error{};
    /// Until then the last one is fresh, and neighbours only check it.
    LocalTime until = kLongAgo;
    /// They have been coming since then.
    LocalTime since{};
    bool has_joined_running_set = false;
    std::optional<Duration> region_correction;
  };
  /// What has been logged, and when more is to be.
  struct Told {
    LocalTime why_it_waits_at = kNever;
    LocalTime holdover_from = kNever;
    bool holdover = false;
    bool paths_disagree = false;
    DateVerdict verdict = DateVerdict::kUnused;
    LocalTime route_change_at = kLongAgo;
    LocalTime date_step_at = kLongAgo;
  };

  void handle_verdict(DateVerdict verdict);
  void change_timeline(LocalTime now, TimelineId timeline);
  void gather_evidence(LocalTime now);
  /// Gives a measurement that nothing bears out the whole error that it may have.
  void discount_guess(LocalTime now, Measurement& measured);
  [[nodiscard]] Duration error_without(LocalTime now, Duration shared) const;
  void begin_era(LocalTime now);
  void weigh_bounds(LocalTime now);
  void review(LocalTime now);
  [[nodiscard]] bool can_use_recalled(LocalTime now) const;
  void check_recalled(LocalTime now);
  void consult_neighbours(LocalTime now);
  void report_holdover(LocalTime now);
  void report_wait(LocalTime now);
  void publish(LocalTime now);
  void choose_peers(LocalTime now);
  void send_report(LocalTime now);
  void report_route_change(LocalTime now, const Peer& peer);
  ByteView counted(ByteView message);

  ClockSettings settings_;
  std::shared_ptr<const Membership> membership_ = std::make_shared<Membership>();
  KnowsRight knows_right_ = [](LocalTime /*now*/, NodeId /*edge*/) { return true; };
  Random random_;
  NodeId id_;
  Role role_;
  Router& router_;
  EventSink& events_;

  OwnClock own_;
  Neighbours neighbours_;
  PeerChoice choice_;
  Estimate estimate_;
  std::optional<Bracket::Reading> bracket_;
  /// Only while the clock is not locked.
  std::optional<Evidence> evidence_;
  /// The source's date, less feed time.
  std::optional<Duration> utc_offset_;
  std::optional<SavedClock> recalled_;
  /// The mapping when it was last locked, in this era or in the process before.
  std::optional<Line> last_locked_;
  std::optional<TimelineId> founded_;
  DateWatch date_;
  std::optional<Solver> solver_;

  Solved solved_;
  Told told_;
  /// But for the lack of evidence, it would have locked.
  bool has_refused_guess_ = false;
  std::uint64_t traffic_bytes_ = 0;

  LocalTime next_review_ = kNever;
  LocalTime next_choice_ = kLongAgo;
  LocalTime next_report_ = kLongAgo;
};

}  // namespace lockstep
