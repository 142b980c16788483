#pragma once

// What became of the packets that left by one line, of all feeds, by the time at which they left.
//
// Near children report on a moment long before far ones do. Filing each report under the time of
// sending lets the first few speak for the line, since the host knows how much it sent then.

#include <array>
#include <map>

#include "core/base/time.h"
#include "core/crypto/credentials.h"

namespace lockstep {

/// One child's word on the packets that left for it between two moments.
struct PathDelivery {
  NodeId peer{};
  LocalTime from;
  LocalTime to;
  double sent = 0;
  double received = 0;
  /// How much longer than usual the last of them took.
  Duration queue{};
  /// How far its trouble speaks for the line, where kVoicesForALimit bear a limit out.
  int voices = 1;
};

inline constexpr int kVoicesForALimit = 4;

class Deliveries {
 public:
  static constexpr Duration kStep = 50ms;
  /// The least that counts as a queue.
  static constexpr Duration kQueue = 10ms;

  /// A span of the line's sending.
  struct Passage {
    /// So many have reported on it that they hardly share a trouble by chance.
    bool is_borne_out = false;
    /// But it is one server's word, which counts for that only on a host with several lines.
    bool is_hearsay = false;
    bool is_one_edges = false;
    double offered_bps = 0;
    /// Beyond what each path usually loses and chance explains. It may be all a few paths' own.
    double whole_loss = 0;
    /// What is put down to the line.
    double loss = 0;
    /// The same, but only as far as nearly every path had it and chance does not explain it.
    double common_loss = 0;
    /// That nearly every path had at the end, beyond what its jitter explains.
    Duration queue{};
    /// How much of that was new.
    Duration rise{};
    /// How fast that queue grew throughout, in seconds a second.
    double swelling = 0;

    [[nodiscard]] double carried_bps() const { return offered_bps * (1 - loss) / (1 + swelling); }
  };

  /// `bytes_sent` is the line's running total.
  void note_sent(LocalTime now, std::uint64_t bytes_sent);
  /// Returns whether it is that peer's first word.
  bool add(LocalTime now, const PathDelivery& delivery);

  /// The end of the last step on which the takers of much of the traffic have reported.
  [[nodiscard]] std::optional<LocalTime> known_until(LocalTime now) const;
  /// Nothing if too few packets are accounted for. Both times lie on the grid of steps.
  [[nodiscard]] std::optional<Passage> between(LocalTime from, LocalTime to) const;
  /// Moves each path's usual loss towards that of the span, by `weight`, and up by `most_rise`.
  void learn_loss(LocalTime from, LocalTime to, double weight, double most_rise);

 private:
  using StepNumber = std::int64_t;
  /// A long queue and a long round trip.
  static constexpr StepNumber kSteps = 64;

  struct Tally {
    double sent = 0;
    double received = 0;
    Duration queue{};
  };
  struct Witness {
    std::array<Tally, kSteps> steps{};
    LocalTime first;
    LocalTime last;
    LocalTime heard_at;
    double usual_loss = 0;
    /// The median change of its queue from step to step.
    Duration jitter{};
    int voices = 1;

    [[nodiscard]] const Tally& at(StepNumber step) const { return steps.at(place_of(step)); }
    /// Nothing unless it has reported on the whole span, and on more than a few packets.
    [[nodiscard]] std::optional<Tally> between(LocalTime from, LocalTime to) const;
  };

  static StepNumber step_of(LocalTime time) {
    return (next_on_grid(time, kStep).time_since_epoch() / kStep) - 1;
  }
  static size_t place_of(StepNumber step) { return static_cast<size_t>(step) % kSteps; }

  std::map<NodeId, Witness> witnesses_;
  // What a new witness is taken to have. The first are taken to be on poor paths.
  double typical_loss_ = 0.08;
  Duration typical_jitter_ = 25ms;
  std::array<std::uint64_t, kSteps> bytes_{};
  StepNumber step_ = step_of(kLongAgo);
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace lockstep
