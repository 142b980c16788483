#include "lab/field/match_tables.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/log_line.h"

namespace lockstep::lab {
namespace {

/// A node logs a frame that a stall has cost it within this of the stall's end.
constexpr Duration kLoggedWithin = 100ms;
constexpr size_t kMemoryColumns = 10;

/// Over all feeds.
struct Tally {
  std::uint64_t due = 0;
  std::uint64_t missed = 0;
  std::uint64_t excused = 0;
  double spoiled_seconds = 0;
  double worst_feed_per_million = 0;
  std::map<std::string, std::uint64_t> gap_causes;

  void add(const EdgeReport& feed) {
    due += feed.due;
    missed += feed.missed;
    excused += feed.excused;
    spoiled_seconds += feed.spoiled_seconds;
    const double share = static_cast<double>(feed.missed) /
                         static_cast<double>(std::max<std::uint64_t>(feed.due, 1));
    worst_feed_per_million = std::max(worst_feed_per_million, 1e6 * share);
    for (const auto& [cause, frames] : feed.gap_causes) gap_causes[cause] += frames;
  }
};

std::span<const Report> feeds_of(const Report& report) {
  return report.feeds.empty() ? std::span(&report, 1) : std::span(report.feeds);
}

std::string site_table(const Report& report) {
  std::map<std::string, Tally> sites;
  for (const Report& feed : feeds_of(report)) {
    for (const EdgeReport& site : feed.sites.empty() ? feed.edges : feed.sites)
      sites[site.name].add(site);
  }
  std::string text = fmt::format("{:<24}{:>9}{:>8}{:>9}{:>11}  {}\n", "site", "owed", "missed",
                                 "excused", "spoiled s", "per million in its worst feed");
  for (const auto& [name, site] : sites) {
    text += fmt::format("{:<24}{:>9}{:>8}{:>9}{:>11.1f}  {:.1f}\n", name, site.due, site.missed,
                        site.excused, site.spoiled_seconds, site.worst_feed_per_million);
  }
  return text;
}

struct OwnStalls {
  std::uint64_t count = 0;
  std::uint64_t over_8ms = 0;
  Duration worst{};
  /// Frames that it logged as gaps just as one ended.
  std::uint64_t gaps = 0;

  void add(const FieldRecord& life, TrueTime end) {
    const auto is_measured = [end](TrueTime time) { return time >= kMeasuredStart && time < end; };
    for (const Stall& stall : life.stalls) {
      if (!is_measured(stall.ended)) continue;
      ++count;
      over_8ms += stall.length > 8ms ? 1 : 0;
      worst = std::max(worst, stall.length);
    }
    for (const auto& [when, text] : life.lines) {
      const auto stall =
          std::ranges::lower_bound(life.stalls, when - kLoggedWithin, {}, &Stall::ended);
      if (stall == life.stalls.end() || stall->ended - stall->length > when) continue;
      const std::optional<LogLine> line = LogLine::parse(text);
      if (line && line->event == "gap" && is_measured(when)) gaps += line->last - line->first + 1;
    }
  }
};

std::string host_table(const World& world, const Report& report,
                       const std::vector<std::vector<FieldRecord>>& lives) {
  std::map<std::string, Tally> hosts;
  for (const Report& feed : feeds_of(report)) {
    for (const EdgeReport& edge : feed.edges) hosts[edge.name].add(edge);
  }
  std::string text =
      fmt::format("{:<16}{:>8}{:>17}{:>18}{:>11}{:>10}  {}\n", "host", "missed", "gaps at a stall",
                  "stalls over 4 ms", "over 8 ms", "worst ms", "all its gaps, by logged cause");
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const std::string& name = world.nodes()[node].name;
    OwnStalls stalls;
    for (const FieldRecord& life : lives[node])
      stalls.add(life, at_second(report.seconds) + world.scenario().latency);
    text += fmt::format("{:<16}{:>8}{:>17}{:>18}{:>11}{:>10.1f}", name, hosts[name].missed,
                        stalls.gaps, stalls.count, stalls.over_8ms, to_ms(stalls.worst));
    for (const auto& [cause, frames] : hosts[name].gap_causes)
      text += fmt::format("  {}: {}", cause, frames);
    text += '\n';
  }
  return text;
}

std::string memory_table(const World& world, double seconds,
                         const std::vector<std::vector<FieldRecord>>& lives) {
  const double column_s = seconds / kMemoryColumns;
  std::string text = fmt::format("{:<16}", "peak MB, up to");
  for (size_t column = 1; column <= kMemoryColumns; ++column)
    text += fmt::format("{:>6.0f} s", static_cast<double>(column) * column_s);
  for (NodeIndex node = 0; node < world.size(); ++node) {
    std::array<double, kMemoryColumns> peaks{};
    for (const FieldRecord& life : lives[node]) {
      for (const Pulse& pulse : life.pulses) {
        const double column = second_of(pulse.when) / column_s;
        if (column < 0 || column >= kMemoryColumns) continue;
        double& peak = peaks.at(static_cast<size_t>(column));
        peak = std::max(peak, pulse.resident_kb / 1e3);
      }
    }
    text += fmt::format("\n{:<16}{:8.1f}", world.nodes()[node].name, fmt::join(peaks, ""));
  }
  return text + '\n';
}

}  // namespace

std::string match_tables(const World& world, const Report& report,
                         const std::vector<std::vector<FieldRecord>>& lives) {
  if (report.seconds == 0) return {};
  return fmt::format("{}\n{}\n{}\n", site_table(report), host_table(world, report, lives),
                     memory_table(world, report.seconds, lives));
}

}  // namespace lockstep::lab
