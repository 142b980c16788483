#pragma once

// Measures a peer's oscillator over one path.
//
// A queue only adds delay, so each direction of a path has a floor: the delay of a packet that
// waits nowhere. An oscillator keeps its rate for minutes, so it can tell how far above its floor a
// packet was. Exchanges are judged in batches, by the quickest packet each way:
//
//   both directions on their floors   both give the time
//   one on its floor                  that one gives the time, however long the other's queue is
//   neither                           the oscillator runs on alone
//
// A round trip does not depend on either clock, so the floors' sum is known exactly, and is what
// outlives a restart. Only a shorter round trip lowers the floors, and nothing raises them, so no
// error can pile up as queues come and go. A longer route is noted beside them while it lasts.

#include <optional>
#include <span>
#include <vector>

#include "core/clock/bracket.h"
#include "core/clock/drift_filter.h"
#include "core/clock/messages.h"

namespace lockstep {

/// One probe and its answer.
struct Exchange {
  LocalTime sent{};
  LocalTime arrived{};
  /// The outward delay plus the peer's offset.
  Duration outward{};
  /// The return delay less the peer's offset.
  Duration back{};
};

/// The peer's offset by the two nodes' mappings. It tells a search where the queue is.
struct Expected {
  Duration offset{};
  /// Both have been locked. Otherwise this node's mapping is its Bracket's.
  bool locked = false;
};

class PeerClock {
 public:
  enum class Finding : std::uint8_t {
    kNothing,
    /// The exchange fits the line so closely that neither oscillator can have jumped.
    kAgreement,
    kPerhapsJump,
    /// One of the two oscillators has jumped. Measuring starts afresh.
    kJump,
    kRouteChange,
  };

  /// The directions that are on their floors.
  enum class Clear : std::uint8_t { kBoth, kOutward, kBack, kNeither };

  Finding add(const Exchange& exchange, std::optional<Expected> expected);
  /// One of the two oscillators has started a new era. What is known of the path stays.
  void forget_clock();
  /// Takes what the peer remembers, if nothing is remembered here.
  void inherit(const PathMemory& memory);
  /// Says that some exchange so far has met no queue on either end's own line. Until then the
  /// floors may hold such a queue, so they are neither relied on nor remembered. `suspect`: this
  /// end's line may have had one all the same, so they must also agree with two locked clocks.
  void confirm_floors(std::optional<Expected> expected, bool suspect);
  /// Says that this end's line was queued when the floors were measured, after all.
  void doubt_floors() { floors_confirmed_ = false; }
  void learn_bias(Duration bias);

  [[nodiscard]] bool measured() const { return filter_.has_value(); }
  [[nodiscard]] bool floors_confirmed() const { return floors_confirmed_; }
  /// Whether no queue can be hiding in line().
  [[nodiscard]] bool sure() const { return floors_confirmed_ && state_ != State::kSearching; }
  /// Whether exchanges are needed as quickly as they can be had.
  [[nodiscard]] bool hungry() const;
  /// When it is not.
  [[nodiscard]] Duration probe_every() const;
  /// Whether a packet arrived before it was sent. Only a jump does that.
  [[nodiscard]] bool is_impossible(LocalTime sent_by_peer, LocalTime arrived) const;
  [[nodiscard]] std::optional<PathMemory> memory() const;
  [[nodiscard]] std::optional<Duration> bias() const { return path_.bias; }
  /// On the peer's offset, if the path's floors and its unevenness are known.
  [[nodiscard]] std::optional<Bounds> bounds_from(const Exchange& exchange) const;

  // The rest need measured().
  [[nodiscard]] const Line& line() const { return filter_->line(); }
  /// How far line() can be off if all that the packets have waited was in one direction.
  [[nodiscard]] Duration leeway() const;
  /// Whether the exchange took longer than jitter explains.
  [[nodiscard]] bool met_queue(const Exchange& exchange) const;
  /// Leaves the peer's name and era blank.
  [[nodiscard]] LinkReport report(LocalTime now) const;

 private:
  enum class State : std::uint8_t {
    /// The offset is known only to within the queues that the exchanges have met.
    kSearching,
    /// It has been found, and each further exchange refines it.
    kFound,
    kTracking,
    /// A packet came sooner than the floors allow, and a quick batch will tell why.
    kChecking,
    kSuspectsJump,
  };

  /// A run of batches that all miss the line on one side.
  struct Trend {
    Line first;
    bool rising = false;
  };

  void search(std::optional<Expected> expected);
  [[nodiscard]] Clear clear_direction(const Delays& heights,
                                      std::optional<Expected> expected) const;
  Finding check(const Exchange& exchange);
  void note_queues();
  void track();
  void lower_floors(const Delays& least);
  void correct(Clear clear, const Delays& heights);
  Finding watch_round_trip(const Delays& least);

  [[nodiscard]] bool settled() const { return floors_confirmed_ && state_ == State::kTracking; }
  /// The least delay each way, by the line.
  [[nodiscard]] Delays least_of(std::span<const Exchange> exchanges) const;
  [[nodiscard]] double jitter_of(std::span<const Exchange> exchanges) const;
  [[nodiscard]] const Delays& floors() const { return path_.detour ? *path_.detour : path_.floors; }
  [[nodiscard]] size_t batch_size() const;
  /// How far above its floor the quickest of `count` packets typically is.
  [[nodiscard]] double noise_of(size_t count) const;
  /// The error that no number of probes averages away.
  [[nodiscard]] double hidden_in_floors() const;
  [[nodiscard]] double near_floor() const;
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
  std::optional<Trend> trend_;

  PathMemory path_;
  bool has_floors_ = false;
  bool floors_confirmed_ = false;
  /// The round trip has stayed at this level since then.
  double level_ = 0;
  LocalTime level_since_ = kNever;
};

}  // namespace lockstep
