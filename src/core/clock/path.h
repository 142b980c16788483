#pragma once

#include <optional>
#include <vector>

#include "core/clock/floor_fit.h"
#include "core/clock/messages.h"

namespace lockstep {

/// Measures a peer's oscillator over one link, and tells a change of route from a change of clock:
/// only a route changes the round trip.
class ClockPath {
 public:
  enum class Finding : std::uint8_t {
    kNothing,
    /// The exchange fits the line so closely that neither clock can have jumped.
    kAgreement,
    kPerhapsJump,
    /// One of the two oscillators has jumped. Measuring starts afresh.
    kJump,
    kRouteChange,
  };

  /// `sent` is when the outward half of the exchange left. `agreed` is the peer's offset by both
  /// ends' mappings, if both are locked.
  Finding add(Exchange exchange, LocalTime sent, std::optional<Duration> agreed);
  /// One of the two oscillators has started a new era. What is known of the path stays.
  void forget_clock();
  /// Takes the peer's memory, if there is none here.
  void inherit(const PathMemory& memory);
  void learn_bias(Duration bias);
  /// While a queue at either end may lie in every exchange, the path is neither used nor
  /// remembered.
  void set_doubted(bool doubted) { doubted_ = doubted && phase_ == Phase::kYoung; }

  [[nodiscard]] bool measured() const { return fit_.has_value(); }
  /// Whether there are enough exchanges to keep out most of the jitter.
  [[nodiscard]] bool usable() const;
  [[nodiscard]] bool steady() const { return phase_ == Phase::kSteady; }
  /// Whether it has been slower than it is remembered ever since a clock started afresh. A queue
  /// or a new route does that, and puts the line wrong by up to half of the difference.
  [[nodiscard]] bool swollen() const;
  /// Whether a packet arrived before it was sent, however uneven the path is. Only a jump does
  /// that.
  [[nodiscard]] bool is_impossible(LocalTime sent_by_peer, LocalTime arrived) const;
  /// Whether exchanges are needed as quickly as they can be had.
  [[nodiscard]] bool hungry() const;
  [[nodiscard]] const std::optional<PathMemory>& memory() const { return memory_; }

  // The rest need measured().
  /// The peer's oscillator, carry included.
  [[nodiscard]] Line line() const;
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  /// The path's unevenness, if that was learnt on the present route.
  [[nodiscard]] std::optional<Duration> bias() const;
  /// Leaves the peer's name, era and liveness blank.
  [[nodiscard]] LinkReport report(LocalTime now) const;

 private:
  enum class Phase : std::uint8_t {
    kYoung,
    kSteady,
    /// The old line stands in until there are enough new exchanges to see what happened.
    kChanging,
  };
  /// How far above the fitted floor the quickest of some exchanges lie.
  struct Heights {
    Duration outward;
    Duration back;
  };
  struct Rate {
    double value;
    double noise;
  };
  static constexpr Rate kUnknownRate{0, 100e-6};

  [[nodiscard]] Heights heights_of(std::span<const Exchange> exchanges) const;
  [[nodiscard]] Heights recent_heights(size_t count) const;
  [[nodiscard]] bool looks_like_jump(Heights heights) const;
  [[nodiscard]] Duration step_threshold() const;
  /// How closely two measurements of one route's round trip agree.
  [[nodiscard]] Duration tolerance() const;
  /// What memory says that the carry is at the present round trip, if it knows this route.
  [[nodiscard]] std::optional<Duration> remembered_carry() const;

  void grow_young(std::optional<Duration> agreed);
  void keep_steady();
  void begin_change();
  Finding end_change();
  /// No more is taken than the path's round trips could hide.
  void set_carry(Duration carry);
  void refit();

  Phase phase_ = Phase::kYoung;
  std::vector<Exchange> exchanges_;
  size_t since_fit_ = 0;
  bool suspects_jump_ = false;
  bool doubted_ = false;
  LocalTime last_exchange_ = kLongAgo;
  Rate prior_rate_ = kUnknownRate;

  std::optional<FloorFit> fit_;
  size_t fitted_exchanges_ = 0;
  double rate_noise_ = 0;
  Duration round_trip_{};
  std::optional<PathMemory> memory_;
};

}  // namespace lockstep
