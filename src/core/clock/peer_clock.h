#pragma once

// Measures a peer's oscillator over one path.
//
// A queue only adds delay, so each direction of a path has a floor: the delay of a packet that
// waits nowhere. An oscillator keeps its rate for minutes, so it can tell how far above its floor a
// packet was. Exchanges are judged in batches, by the quickest packet each way:
//
//   both directions on their floors   both give the time
//   one on its floor                  that one gives the time, however long the other's queue is
//   both calm, and as far above       the route is longer, and both still give the time
//   both calm at other heights        the oscillator says what the new route's floors are
//   steady for long, in any jitter    a new route; a source with no time to go by takes it to be
//                                     even, unless a queue at rest is remembered
//   otherwise                         the oscillator runs on alone
//
// A round trip does not depend on either clock, so the floors' sum is known exactly, and is what
// outlives a restart. Only a shorter round trip lowers the floors, and nothing raises them, so no
// error can pile up as queues come and go. A longer route is noted beside them while it lasts.

#include <optional>
#include <span>
#include <vector>

#include "core/clock/bracket.h"
#include "core/clock/drift_filter.h"
#include "core/clock/queue_watch.h"
#include "core/clock/route_watch.h"

namespace lockstep {

class PeerClock {
 public:
  /// What an exchange says of the two nodes' clocks. From kDoubts on, a packet was far too early.
  enum class Verdict : std::uint8_t { kOpen, kAgrees, kDoubts, kJumpOrStep, kContradicts };

  /// `expected` is the peer's offset by the two nodes' mappings, if both are locked. It tells a
  /// search where the queue is. Without it, a longer route is taken up only if it `may_guess` how
  /// that divides. Returns whether the route has changed.
  bool add(const Exchange& exchange, std::optional<Duration> expected, bool may_guess = true);
  /// What the exchange that was last added says of `expected`, which is good to within `error`.
  [[nodiscard]] Verdict judge(const Exchange& exchange, Duration expected, Duration error) const;
  /// One of the two oscillators has started a new era. What is known of the path stays.
  void forget_clock();
  /// Takes what the peer remembers, if this end wants_memory().
  void inherit(const PathMemory& memory);
  /// Floors that were measured behind a queue hold that queue. `seen_clear`: some exchange has met
  /// none on either end's own line. Two locked clocks can show it too, or refute it.
  void vouch(bool seen_clear, std::optional<Duration> expected);
  void learn_bias(Duration expected);

  [[nodiscard]] bool measured() const { return filter_.has_value(); }
  /// Whether the floors are known to hold no queue.
  [[nodiscard]] bool is_vouched() const { return path_.bias || is_vouched_; }
  [[nodiscard]] bool is_inherited() const { return is_inherited_ && path_.bias; }
  [[nodiscard]] bool wants_memory() const;
  /// Whether exchanges are needed as quickly as they can be had.
  [[nodiscard]] bool hungry() const;
  /// When it is not.
  [[nodiscard]] Duration probe_every() const;
  /// Probes that follow each other more closely wait for each other, and hide the floors.
  [[nodiscard]] Duration least_spacing() const;
  /// Whether the feed's own packets would keep the floors out of sight.
  [[nodiscard]] bool has_heavy_jitter() const;
  [[nodiscard]] bool is_stepping() const { return path_.steps != PathMemory::Steps::kNone; }
  [[nodiscard]] bool is_tracking() const { return state_ != State::kSearching; }
  /// Whether it has taken a rise for an even route, with no clock to say how that divides.
  [[nodiscard]] bool has_guessed_route() const { return has_guessed_route_; }
  /// Whether it would have, but may not guess.
  [[nodiscard]] bool suspects_route() const { return suspects_route_; }
  /// Whether a packet arrived before it was sent. Only a jump does that.
  [[nodiscard]] bool is_impossible(LocalTime sent_by_peer, LocalTime arrived) const;
  /// Both are nothing until a solution has shown how uneven this path is.
  [[nodiscard]] std::optional<PathMemory> memory() const;
  [[nodiscard]] std::optional<Duration> bias() const { return path_.bias; }
  /// On the peer's offset. Only with a bias() do they allow for unevenness.
  /// Whether neither way was over `margin` quicker than it can be, if the offset is `expected`.
  [[nodiscard]] bool allows(const Exchange& exchange, Duration expected, Duration margin) const;
  [[nodiscard]] Bounds bounds_from(const Exchange& exchange) const;
  /// By the least delays ever seen, so they hold even if a longer route was misjudged.
  [[nodiscard]] Bounds widest_bounds_from(const Exchange& exchange) const {
    return bounds_by(path_.floors, exchange);
  }

  // The rest need measured().
  [[nodiscard]] const Line& line() const { return filter_->line(); }
  /// Whether the exchange took longer than jitter explains.
  [[nodiscard]] bool met_queue(const Exchange& exchange) const;
  /// Leaves the peer's name and era blank.
  [[nodiscard]] LinkReport report(LocalTime now) const;

 private:
  enum class State : std::uint8_t {
    /// The offset is known only to within the queues that the exchanges have met.
    kSearching,
    kTracking,
    /// A packet came sooner than the floors allow, and a quick batch will tell why.
    kChecking,
  };
  /// What a batch says that the line's offset lacks.
  struct Correction {
    double error = 0;
    double noise = 0;
    /// Both directions agree on it, so it cannot be a queue that fills or drains.
    bool by_both = false;
  };
  /// A run of batches that all miss the line on one side.
  struct Trend {
    Line first;
    bool rising = false;
  };

  /// Takes up a route on which neither direction meets the floors. Returns whether it has.
  bool find_route(std::optional<Duration> expected, bool may_guess);
  /// What the line's offset lacks, if the two nodes' mappings are right.
  [[nodiscard]] double lack_of_line(Duration expected) const;
  void search(std::optional<Duration> expected);
  /// Moves the line by `lack` and follows it from there, unless the packets refute that.
  bool carry_over(double lack);
  void start_tracking();
  void check(const Exchange& exchange);
  void track();
  void lower_floors();
  /// `predicted` is what the line's offset lacks by better evidence than this batch, if any.
  std::optional<Correction> read_batch(std::optional<double> predicted);
  void note_step(const Delays& change);
  void correct(const Correction& correction);
  /// Whether the round trip has stayed at one level for so long that it must be a route's.
  bool watch_level(const Delays& least);

  [[nodiscard]] Bounds bounds_by(const Delays& floors, const Exchange& exchange) const;
  /// The least delay each way, by the line.
  [[nodiscard]] Delays least_of(std::span<const Exchange> exchanges) const {
    return least_delays(exchanges, line());
  }
  /// The mean wait of the calmer direction, since the other may be behind a queue.
  [[nodiscard]] double jitter_of_batch() const;
  [[nodiscard]] const Delays& floors() const { return path_.detour ? *path_.detour : path_.floors; }
  /// Packets come back to a floor again and again, while a queue wanders.
  [[nodiscard]] bool is_calm() const;
  /// They hold only while the feed flows as it did, so they bound nothing after a restart.
  [[nodiscard]] bool has_hidden_floors() const { return path_.was_busy && has_heavy_jitter(); }
  /// Every probe waits behind the feed, which looks like a longer route.
  [[nodiscard]] bool is_crowded() const { return is_busy_ && has_heavy_jitter(); }
  [[nodiscard]] size_t batch_size() const;
  /// How far above its floor the quickest of `count` packets typically is.
  [[nodiscard]] double noise_of(size_t count) const;
  [[nodiscard]] double near_floor() const;
  /// The error that no number of probes averages away.
  [[nodiscard]] double hidden_in_floors() const;
  /// How closely two such measurements of one route's round trip agree.
  [[nodiscard]] double tolerance(size_t count) const;

  State state_ = State::kSearching;
  std::vector<Exchange> batch_;
  /// Exchanges since it was last settled.
  size_t unsettled_ = 0;
  std::optional<DriftFilter> filter_;
  /// Of the last few seconds. It bounds the error.
  Exchange quickest_{.arrived = kLongAgo};
  LocalTime last_exchange_ = kLongAgo;
  LocalTime last_clear_ = kLongAgo;
  LocalTime stepped_at_ = kLongAgo;
  std::optional<Trend> trend_;
  /// Since a direction was last clear.
  RouteWatch route_;
  QueueWatch queue_;

  PathMemory path_;
  /// All exchanges that this end has had on the path.
  size_t exchanges_ = 0;
  bool has_floors_ = false;
  /// In this era of both oscillators.
  bool has_tracked_ = false;
  bool has_guessed_route_ = false;
  bool suspects_route_ = false;
  bool is_vouched_ = false;
  bool is_inherited_ = false;
  /// The round trip has stayed at this level since then.
  double level_ = 0;
  LocalTime level_since_ = kNever;
  /// Batches that were calm both ways. After a few, the line is better evidence than the floors.
  int calm_batches_ = 0;
  bool is_busy_ = false;
};

}  // namespace lockstep
