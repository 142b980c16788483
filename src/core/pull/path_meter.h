#pragma once

// A backup carries nothing until it is needed, so the feed cannot show how good its path is. Probes
// and their answers do: its delay, its loss, and whether it passes packets of the feed's size.

#include <array>
#include <optional>

#include "core/pull/recent_extreme.h"
#include "core/tree/messages.h"

namespace lockstep {

class PathMeter {
 public:
  /// Numbers the probe, and decides whether it tests the full packet size.
  void send(LocalTime now, Probe& probe);
  /// `transit` is from the server's feed time at sending to ours at arrival.
  void answer(LocalTime arrived, const Offer::Echo& echo, std::optional<Duration> transit);
  /// A packet of the feed has come, after `lost` that have not.
  void note_packet(LocalTime now, bool is_full_size, int lost);

  [[nodiscard]] std::uint64_t answers() const { return answers_; }
  /// Whether the last `count` probes that have had time to be answered have not been.
  [[nodiscard]] bool has_missed(LocalTime now, unsigned count) const;
  /// With no queue in the way, so it is fit for comparing servers.
  [[nodiscard]] Duration distance() const { return distance_; }
  /// Longer than most.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // One way, from the server. Unlike half a round trip, they include the two clocks' difference.
  [[nodiscard]] Duration slow_transit() const { return slow_transit_; }
  [[nodiscard]] Duration usual_transit() const { return usual_transit_; }
  [[nodiscard]] Duration fast_transit() const { return fast_transit_; }
  /// How much longer the last answer took than the fastest.
  [[nodiscard]] Duration queue() const {
    return samples_.at((answers_ + samples_.size() - 1) % samples_.size()).transit - fast_transit_;
  }
  /// One way, if both ways are alike.
  [[nodiscard]] double loss() const;
  /// Small packets cross, and those of the feed's size do not.
  [[nodiscard]] bool drops_large() const;
  /// Whether the feed's own packets suggest that. A full line drops large ones first too, but never
  /// all of them.
  [[nodiscard]] bool brings_only_small(LocalTime now) const;
  /// Whether large probes have begun to go missing, so that more should be sent to find out.
  [[nodiscard]] bool doubts_large() const;
  /// The server has gone. If it comes back, the path will be about as long as it was.
  void start_afresh();
  /// For a path that has failed to bring the feed, so that the cause can be named.
  void doubt_large(LocalTime now);

 private:
  /// A probe bears only the low bits, which a long silence would run through.
  using Count = std::int64_t;
  struct Outstanding {
    LocalTime sent = kLongAgo;
    Count number = 0;
    bool full_size = false;
    bool answered = false;
  };
  struct Sample {
    Duration round_trip{};
    Duration transit{};
  };

  void summarize();

  std::array<Outstanding, 64> outstanding_{};
  Count next_number_ = kFirstShortCount;
  Count last_answered_ = kFirstShortCount;
  std::array<Sample, 12> samples_{};
  std::uint64_t answers_ = 0;
  RecentLeast<Duration> least_round_trip_{30s};
  Duration distance_{};
  Duration round_trip_{};
  Duration slow_transit_{};
  Duration usual_transit_{};
  Duration fast_transit_{};
  double unanswered_share_ = 0;
  LocalTime next_size_test_ = kLongAgo;
  LocalTime passed_large_at_ = kLongAgo;
  Count lost_since_large_ = 0;
  unsigned small_answers_in_test_ = 0;
};

}  // namespace lockstep
