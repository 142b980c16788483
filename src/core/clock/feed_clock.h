#pragma once

// One node's mapping from its oscillator to feed time, and the protocol that keeps it. Neighbours
// measures the peers that PeerChoice names, the leading source's Solver turns all nodes' links into
// mappings, and Estimate keeps the surest one and its error.

#include "core/base/membership.h"
#include "core/clock/date_watch.h"
#include "core/clock/peer_choice.h"
#include "core/clock/solver.h"

namespace lockstep {

struct ClockSettings {
  std::string region;
  /// The host's date comes from GNSS or PTP.
  bool trusted = false;
};

/// What a process that restarts on the same boot of its host needs, to lock without measuring.
struct SavedClock {
  TimelineId timeline{};
  Measurement known;

  static auto fields(auto& self) { return std::tie(self.timeline, self.known); }
};

class FeedClock {
 public:
  FeedClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
            EventSink& events);
  FeedClock(const FeedClock&) = delete;
  FeedClock& operator=(const FeedClock&) = delete;

  /// Keeps to `timeline`, which a source's signed beacon named. A change forgets the mapping.
  void follow(LocalTime now, TimelineId timeline);
  /// A source starts a timeline on which `now` is `reading`. It is locked at once.
  void found(LocalTime now, TimelineId timeline, FeedTime reading);
  /// Whether this source leads the feed, and so solves the clocks of all nodes. Leading
  /// needs a mapping, which carries on without a step.
  void set_leading(LocalTime now, bool leading);

  /// Whether the neighbours' clocks, as far as they have been measured, allow `now` to be
  /// `reading`. In heavy jitter, successive readings must also agree.
  [[nodiscard]] bool allows(LocalTime now, FeedTime reading);
  /// Moves a mapping that is not locked, so that `now` is `reading`. Its error is no less then,
  /// unless jitter leaves no better evidence.
  void guess(LocalTime now, FeedTime reading);

  /// There is a sign that the oscillator has jumped, so the neighbours are asked at once.
  void question(LocalTime now) { neighbours_.question(now); }
  [[nodiscard]] bool is_borne_out() const { return neighbours_.is_borne_out(); }
  [[nodiscard]] const OwnClock& own() const { return own_; }

  /// Nothing unless it is locked.
  [[nodiscard]] std::optional<SavedClock> save(LocalTime now) const;
  /// The clock takes `saved` once a peer bears it out, if the feed is still on the same timeline.
  void recall(const SavedClock& saved) { recalled_ = saved; }
  /// Takes it at once, since the last program went by it a moment ago.
  void trust_recalled(LocalTime now);
  /// The host has been suspended. The oscillator counts that time, but only roughly.
  void handle_suspension(LocalTime now);

  /// Which hosts' dates this source may believe.
  void set_membership(std::shared_ptr<const Membership> known) { membership_ = std::move(known); }
  void set_rights(KnowsRight knows_right) { knows_right_ = std::move(knows_right); }

  /// Whether to_feed and to_local are roughly right: good for repair deadlines, not for playout.
  [[nodiscard]] bool has_mapping() const { return estimate_.has_mapping(); }
  /// Whether the skew promise holds.
  [[nodiscard]] bool locked(LocalTime now) const { return estimate_.locked(now); }
  /// Its own feed may be what keeps it from locking, and is of no use to an edge until it has.
  [[nodiscard]] bool needs_idle_line() const { return own_.needs_idle_line; }
  /// Its neighbours keep the time, and a queue hides it from this node.
  [[nodiscard]] bool is_behind_queue(LocalTime now) const;
  // Cheap enough for every packet. They need a mapping.
  [[nodiscard]] FeedTime to_feed(LocalTime time) const { return estimate_.output().to_feed(time); }
  [[nodiscard]] LocalTime to_local(FeedTime time) const {
    return estimate_.output().to_local(time);
  }
  /// As in ClockStatus.
  [[nodiscard]] Duration estimated_error(LocalTime now) const;
  /// The part of that which can set this edge apart from another.
  [[nodiscard]] Duration error_among_edges(LocalTime now) const;

  [[nodiscard]] ClockStatus status(LocalTime now) const;

  /// Whether `message` is a probe that names this timeline, as only a node that has had the feed
  /// can.
  [[nodiscard]] bool is_on_timeline(ByteView message) const;

  void peer_up(LocalTime now, const Peer& peer);
  // Messages of Channel::kClock, type byte included.
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message);
  void handle_from_node(LocalTime now, const Sender& sender, ByteView message);
  void handle_from_source(LocalTime now, ByteView message);
  /// The host's date at `now`; called a few times a second.
  void handle_date(LocalTime now, UtcTime date);
  /// The source's date less feed time, from its newest beacon.
  void handle_utc_offset(Duration offset) { utc_offset_ = offset; }

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

 private:
  void handle_report(LocalTime now, const Sender& sender, ClockReport report);
  void handle_solution(LocalTime now, const Solution& solution);
  void handle_verdict(DateVerdict verdict);
  void change_timeline(LocalTime now, TimelineId timeline);
  void gather_evidence(LocalTime now);
  /// Gives a measurement that nothing bears out the whole error that it may have.
  void discount_guess(LocalTime now, Measurement& measured);
  [[nodiscard]] Duration error_without(LocalTime now, Duration shared) const;
  void begin_era(LocalTime now);
  void review(LocalTime now);
  [[nodiscard]] bool can_use_recalled(LocalTime now) const;
  void check_recalled(LocalTime now);
  void consult_neighbours(LocalTime now);
  void report_holdover(LocalTime now);
  void report_wait(LocalTime now);
  void publish(LocalTime now);
  void choose_peers(LocalTime now);
  void send_report(LocalTime now);
  void deliver(LocalTime now, NodeId to, const Solution& solution);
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
  /// The mapping that allows() has been asked about, since it last changed.
  std::optional<Line> offered_;
  std::optional<TimelineId> founded_;
  DateWatch date_;
  std::optional<Solver> solver_;

  Duration report_every_ = 1s;
  Duration shared_error_{};
  /// Until then the last solution is fresh, and neighbours only check it.
  LocalTime solved_until_ = kLongAgo;
  /// Solutions have been coming since then.
  LocalTime solved_since_{};
  LocalTime says_why_it_waits_at_ = kNever;
  LocalTime holdover_from_ = kNever;
  bool has_joined_running_set_ = false;
  bool holdover_ = false;
  /// But for the lack of evidence, it would have locked.
  bool has_refused_guess_ = false;
  bool paths_disagree_ = false;
  std::optional<Duration> region_correction_;
  DateVerdict verdict_ = DateVerdict::kUnused;
  LocalTime last_route_event_ = kLongAgo;
  LocalTime last_date_step_ = kLongAgo;
  std::uint64_t traffic_bytes_ = 0;

  LocalTime next_review_ = kNever;
  LocalTime next_choice_ = kLongAgo;
  LocalTime next_report_ = kLongAgo;
};

}  // namespace lockstep
