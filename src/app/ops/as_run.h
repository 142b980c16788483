#pragma once

#include <map>
#include <string>
#include <unordered_set>
#include <vector>

#include "core/telemetry/entry.h"

namespace lockstep {

/// What one edge did during a span of capture time.
struct SiteReport {
  std::string site;
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  Duration spoiled{};
  /// While the feed was on air, the site recorded neither frames nor gaps: it was down, had not
  /// yet joined, or has not been heard since.
  Duration unrecorded{};
  Duration worst_clock_error{};
  /// Cut to the span, and in order of time.
  std::vector<Entry> gaps;
};

/// Adds up entries, which may come in any order and more than once.
class AsRun {
 public:
  AsRun(UtcTime from, UtcTime to) : from_(from), to_(to) {}

  void add(const SiteEntry& named);
  /// In order of name. Entries for the last moments before `now` are still on their way, so those
  /// are not counted as unrecorded.
  [[nodiscard]] std::vector<SiteReport> sites(UtcTime now) const;

 private:
  struct Span {
    UtcTime from;
    UtcTime to;
    auto operator<=>(const Span&) const = default;
  };
  struct Site {
    SiteReport report;
    std::vector<Span> recorded;
    std::unordered_set<std::uint64_t> seen;
  };

  static std::vector<Span> joined(std::vector<Span> spans);
  static Duration uncovered(const std::vector<Span>& whole, const std::vector<Span>& covered);

  UtcTime from_;
  UtcTime to_;
  std::map<std::string, Site> sites_;
  std::vector<Span> on_air_;
};

}  // namespace lockstep
