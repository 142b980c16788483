#pragma once

// Feed time at one node. The feed either keeps a NodeClock of its own, or borrows one that its host
// keeps for several feeds (host/lent_clocks.h) and adds a fixed offset to that.
//
// A feed's job only reads a borrowed clock. What it has for that clock waits in the mail, and
// before it must move the time for reasons of its own, it takes a copy.

#include <memory>

#include "core/base/membership.h"
#include "core/base/random.h"
#include "core/clock/old_nodes.h"
#include "core/clock/own_clock.h"

namespace lockstep {

class NodeClock;

class FeedClock {
 public:
  struct Borrowed {
    const NodeClock* clock = nullptr;
    /// The source that solves it. No other has a say in it.
    NodeId lender{};
    ClockLoan loan;
  };
  /// What a job has for the borrowed clock.
  struct Mail {
    std::vector<std::pair<Sender, ClockReport>> reports;
    std::vector<Solution> solutions;
    bool has_question = false;
  };

  FeedClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
            EventSink& events);
  ~FeedClock();
  FeedClock(const FeedClock&) = delete;
  FeedClock& operator=(const FeedClock&) = delete;

  // As in NodeClock, and in the feed's time.
  void follow(LocalTime now, TimelineId timeline);
  void found(LocalTime now, TimelineId timeline, FeedTime reading);
  void set_leading(LocalTime now, bool leading);
  void guess(LocalTime now, FeedTime reading);
  void question(LocalTime now);
  [[nodiscard]] bool is_borne_out() const;
  [[nodiscard]] OwnClock own() const;
  /// Whether the neighbours' clocks, as far as they have been measured, allow `now` to be
  /// `reading`. In heavy jitter, successive readings must also agree.
  [[nodiscard]] bool allows(LocalTime now, FeedTime reading);

  [[nodiscard]] std::optional<SavedClock> save(LocalTime now) const;
  void set_membership(std::shared_ptr<const Membership> known);
  void set_rights(KnowsRight knows_right);

  /// Whether to_feed and to_local are roughly right: good for repair deadlines, not for playout.
  [[nodiscard]] bool has_mapping() const { return estimate_->has_mapping(); }
  /// Whether the skew promise holds.
  [[nodiscard]] bool locked(LocalTime now) const {
    return estimate_->locked(now) && now >= move_.plays_from;
  }
  // Cheap enough for every packet. They need a mapping.
  [[nodiscard]] FeedTime to_feed(LocalTime time) const {
    return estimate_->output().to_feed(time) + offset() + move_.gap_at(time);
  }
  [[nodiscard]] LocalTime to_local(FeedTime time) const {
    const LocalTime settled = estimate_->output().to_local(time - offset());
    return settled - move_.gap_at(settled - move_.gap_at(settled));
  }
  [[nodiscard]] bool needs_idle_line() const;
  [[nodiscard]] bool is_behind_queue(LocalTime now) const;
  [[nodiscard]] Duration estimated_error(LocalTime now) const;
  [[nodiscard]] Duration error_among_edges(LocalTime now) const;
  [[nodiscard]] ClockStatus status(LocalTime now) const;

  /// Whether `message` is a probe that names this timeline, as only a node that has had the feed
  /// can.
  [[nodiscard]] bool is_on_timeline(ByteView message) const;
  // Messages of Channel::kClock, type byte included.
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message);
  void handle_from_node(LocalTime now, const Sender& sender, ByteView message);
  void handle_from_source(LocalTime now, ByteView message);

  // These are for the feed's own clock. The host does the same for a borrowed one.
  void recall(const SavedClock& saved);
  void trust_recalled(LocalTime now);
  void handle_suspension(LocalTime now);
  void peer_up(LocalTime now, const Peer& peer);
  void handle_date(LocalTime now, UtcTime date);
  void handle_utc_offset(Duration offset);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

  /// What the leading source's beacon is to say.
  [[nodiscard]] std::optional<ClockLoan> loan_to_sign() const;

  // The rest is for the host.
  /// The clock must last until the feed has moved to another.
  void borrow(LocalTime now, const Borrowed& borrowed);
  /// Goes on from a copy of the borrowed clock, if there is one.
  void keep_own(LocalTime now);
  [[nodiscard]] const std::optional<Borrowed>& borrowed() const { return borrowed_; }
  /// The one that it goes by, whose time is the feed's less offset().
  [[nodiscard]] const NodeClock& clock() const;
  [[nodiscard]] Duration offset() const { return borrowed_ ? borrowed_->loan.offset : Duration{}; }
  [[nodiscard]] std::optional<TimelineId> timeline() const { return timeline_; }
  [[nodiscard]] bool is_leading() const { return led_since_ != kNever; }
  /// On its present clock. kNever unless it leads.
  [[nodiscard]] LocalTime led_since() const { return led_since_; }
  [[nodiscard]] LocalTime founded_at() const { return founded_at_; }
  [[nodiscard]] const OldNodes& old_nodes() const { return old_nodes_; }
  [[nodiscard]] const std::shared_ptr<const Membership>& membership() const { return membership_; }
  [[nodiscard]] Mail take_mail() { return std::exchange(mail_, {}); }
  [[nodiscard]] EventSink& events() { return events_; }
  void count_traffic(std::uint64_t bytes) { other_traffic_bytes_ += bytes; }

 private:
  /// Two clocks never quite agree, so a feed that moves between them slews the gap away.
  struct Move {
    LocalTime at{};
    /// By how much the last clock was ahead.
    Duration gap{};
    /// A gap that is too wide to slew holds playout back for a moment, as any step does.
    LocalTime plays_from = kLongAgo;

    [[nodiscard]] Duration gap_at(LocalTime time) const {
      if (gap == Duration{}) return gap;
      const Duration closed = std::max(time - at, Duration{}) / 1000;
      return gap - std::clamp(gap, -closed, closed);
    }
  };

  void make_own(std::uint64_t seed);
  /// Runs `change`, which sets the feed on another clock, and keeps its time and era unbroken.
  void move(LocalTime now, const std::function<void()>& change);

  ClockSettings settings_;
  Random random_;
  FeedLinks& links_;
  Router& router_;
  EventSink& events_;
  std::shared_ptr<const Membership> membership_ = std::make_shared<Membership>();
  KnowsRight knows_right_ = [](LocalTime /*now*/, NodeId /*edge*/) { return true; };

  // It has one or the other.
  std::unique_ptr<NodeClock> own_;
  std::optional<Borrowed> borrowed_;
  const Estimate* estimate_ = nullptr;
  Move move_;
  /// A new era is a sign of a jump, so a move must not show one.
  std::uint32_t era_mask_ = 0;
  Mail mail_;
  OldNodes old_nodes_{router_};

  std::optional<TimelineId> timeline_;
  LocalTime founded_at_ = kLongAgo;
  LocalTime led_since_ = kNever;
  LocalTime questioned_at_ = kNever;
  /// The mapping that allows() has been asked about, since it last changed.
  std::optional<Line> offered_;
  /// Beside that of its present own clock.
  std::uint64_t other_traffic_bytes_ = 0;
};

}  // namespace lockstep
