#pragma once

// A backup carries nothing until it is needed, so the feed cannot show how good its path is. Probes
// and their answers do. A path belongs to the host, so one meter pools those of all its feeds.
//
// The feeds' jobs only read the meters. Each leaves notes of its probes and answers (path_view.h),
// which the host's own part of the turn brings here.

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "core/link/line.h"
#include "core/pull/recent_extreme.h"

namespace lockstep {

/// Tells one of a host's feeds from the others.
enum class Prober : std::uint64_t { kNone };

struct ProbeNote {
  LocalTime sent{};
  /// How often the feed needs the path probed when all is well.
  Duration usual_interval{};
  /// The server is not answering this feed. It may not have it, and answer all the others.
  bool is_in_doubt = false;
  /// The feed should have come by this path, and has stopped.
  bool misses_feed = false;
};

struct AnswerNote {
  /// Of the probe.
  LocalTime sent{};
  LocalTime arrived{};
  Duration round_trip{};
  Duration transit{};
  /// The feed's clock is locked, so `transit` is more than a guess.
  bool is_timed = false;
  /// The size of symbol that a padded answer has shown to pass.
  size_t passed_bytes = 0;
};

struct PathFigures {
  /// With no queue in the way.
  Duration distance{};
  /// Longer than most.
  Duration round_trip{};
  // One way, from the server. Unlike half a round trip, they include the two clocks' difference.
  Duration slow_transit{};
  Duration usual_transit{};
  Duration fast_transit{};
  /// Of probes, lost either way.
  double unanswered_share = 0;
};

/// All that a feed reads of a path.
struct PathReading {
  /// The feed that needs the path probed most often keeps it measured for the others.
  struct Keeper {
    Prober feed = Prober::kNone;
    Duration interval{};
    /// Its next probe is overdue then.
    LocalTime until = kLongAgo;
  };

  /// Nothing before the first answer.
  std::optional<PathFigures> figures;
  Keeper keeper;
  /// When some feed last found that it had stopped coming by this path.
  LocalTime feed_missed_at = kLongAgo;
  /// Of the largest recent padded answer.
  size_t passed_bytes = 0;
  LocalTime passed_at = kLongAgo;
};

inline constexpr Duration kSizeTestEvery = 5s;

class PathMeter {
 public:
  void add(Prober feed, const ProbeNote& probe);
  void add(Prober feed, const AnswerNote& answer);

  [[nodiscard]] const PathReading& reading() const { return reading_; }

 private:
  struct Counted {
    Prober feed{};
    LocalTime sent{};
    bool is_in_doubt = false;
    bool is_answered = false;
    /// A later probe has been answered.
    bool is_passed = false;
  };
  struct Sample {
    Duration round_trip{};
    Duration transit{};
  };

  void review_keeper(Prober feed, const ProbeNote& probe);
  void count_losses(Counted& answered);
  void add_sample(const AnswerNote& answer);

  PathReading reading_;
  /// The newest probes. Those that leave together share a datagram, so one stands for them all.
  std::deque<Counted> probes_;
  std::array<Sample, 12> samples_{};
  std::uint64_t sample_count_ = 0;
  LocalTime timed_at_ = kLongAgo;
  RecentLeast<Duration> least_round_trip_{30s};
  double unanswered_share_ = 0;
};

class PathMeters {
 public:
  /// Null until some feed has probed the path.
  [[nodiscard]] const PathMeter* find(Path path) const;
  PathMeter& of(Path path) { return meters_[path]; }
  void forget(NodeId peer);

 private:
  std::map<Path, PathMeter> meters_;
};

}  // namespace lockstep
