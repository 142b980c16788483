#pragma once

// A path as one feed sees it. Its delay and loss are read from the host's meter. What is left to
// the feed is whether the server answers for this feed, and whether packets of its size pass.

#include "core/pull/path_meter.h"
#include "core/tree/messages.h"

namespace lockstep {

class PathView {
 public:
  /// Numbers the probe, and decides whether it tests the full packet size.
  void send(LocalTime now, Probe& probe);
  /// `transit` is from the server's feed time at sending to ours at arrival. The note is for the
  /// host's meter. There is none if no such probe is waiting.
  std::optional<AnswerNote> answer(LocalTime arrived, const Offer::Echo& echo,
                                   std::optional<Duration> transit, size_t symbol_bytes = 0);
  /// A packet of the feed has come, after `lost` that have not.
  void note_packet(LocalTime now, bool is_full_size, int lost);
  /// Takes up what the host's meter says.
  void read(const PathReading& reading, Prober self, size_t symbol_bytes);

  [[nodiscard]] std::uint64_t answers() const { return answers_; }
  /// Whether the last `count` probes that have had time to be answered have not been.
  [[nodiscard]] bool has_missed(LocalTime now, unsigned count) const;
  /// Whether another feed probes the path at least so often, and is answered.
  [[nodiscard]] bool is_kept_by_another(LocalTime now, Duration interval) const {
    return now < other_keeper_.until && other_keeper_.interval <= interval;
  }
  /// As in PathReading.
  [[nodiscard]] LocalTime feed_missed_at() const { return feed_missed_at_; }

  // As in PathFigures.
  [[nodiscard]] Duration distance() const { return figures_.distance; }
  [[nodiscard]] Duration round_trip() const { return figures_.round_trip; }
  [[nodiscard]] Duration slow_transit() const { return figures_.slow_transit; }
  [[nodiscard]] Duration usual_transit() const { return figures_.usual_transit; }
  [[nodiscard]] Duration fast_transit() const { return figures_.fast_transit; }
  /// How much longer the last answer took than the fastest.
  [[nodiscard]] Duration queue() const {
    return std::max<Duration>(last_transit_ - fast_transit(), 0ms);
  }
  /// One way, if both ways are alike.
  [[nodiscard]] double loss() const;

  [[nodiscard]] bool is_size_test_due(LocalTime now) const { return now >= next_size_test_; }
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

  PathFigures figures_;
  PathReading::Keeper other_keeper_;
  LocalTime feed_missed_at_ = kLongAgo;

  std::array<Outstanding, 64> outstanding_{};
  Count next_number_ = kFirstShortCount;
  Count last_answered_ = kFirstShortCount;
  std::uint64_t answers_ = 0;
  Duration last_transit_{};
  LocalTime next_size_test_ = kLongAgo;
  LocalTime passed_large_at_ = kLongAgo;
  Count lost_since_large_ = 0;
  unsigned small_answers_in_test_ = 0;
};

}  // namespace lockstep
