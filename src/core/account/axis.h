// A change of leader can move the date by weeks, while feed time runs on evenly. So every sum is
// done in feed time, and a date is only a label by which a span of it is chosen.
//
// Feed time begins afresh on each timeline, as when all nodes have restarted. The axis lays the
// timelines in a row, as far apart as their dates say. It is the same whatever span is asked for.
#pragma once

#include "core/account/records.h"

namespace lockstep {

/// A source takes a shorter pause in its input for time on air.
inline constexpr Duration kUnseenPause = 2s;

class Axis {
 public:
  /// Only the sources and trusted edges have a say in the dates. `hosts` show which timelines
  /// followed each other, as no host plays two at once.
  explicit Axis(const FeedRecord& feed, std::span<const HostRecord* const> hosts = {});

  [[nodiscard]] Span place(const Span& dates, const Dating& dating) const {
    return dates.moved(step_of(dates.from, dating));
  }
  [[nodiscard]] Spans place(const Spells& spells) const;
  [[nodiscard]] Run place(Run run) const;
  [[nodiscard]] Runs place(Runs runs) const;

  /// The moments that bore these dates. Each moment bears one.
  [[nodiscard]] Spans when(const Span& dates) const;
  /// The dates that these moments bore.
  [[nodiscard]] Spans dates_of(const Spans& moments) const;
  /// No clock ran through these times, so only dates say how long they were. Records up to format 3
  /// have none, as their reports have always taken the dates' word.
  [[nodiscard]] const Spans& between_timelines() const { return between_timelines_; }

 private:
  struct Label {
    Span moments;
    Duration to_date{};
  };

  void lay_out(const Spells& spells, std::span<const HostRecord* const> hosts);
  [[nodiscard]] Duration step_of(UtcTime date, const Dating& dating) const;

  /// By timeline: from feed time to the axis.
  std::map<std::uint32_t, Duration> offsets_;
  /// They tile all time.
  std::vector<Label> labels_;
  Spans between_timelines_;
};

}  // namespace lockstep
