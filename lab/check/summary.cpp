#include "lab/check/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

namespace lockstep::lab {
namespace {

/// One figure's spread over the runs that have it.
std::string spread(std::string_view title, const std::vector<Report>& reports, auto figure) {
  std::vector<std::pair<double, std::uint64_t>> values;
  for (const Report& report : reports) {
    if (const std::optional<double> value = std::invoke(figure, report)) {
      values.emplace_back(*value, report.seed);
    }
  }
  if (values.empty()) return "";
  std::ranges::sort(values);
  const auto rank = [&](size_t percent) {
    return values[((values.size() * percent + 99) / 100) - 1].first;
  };
  return fmt::format("{:<26}{:>10.3f}{:>10.3f}{:>10.3f}  {}\n", title, rank(50), rank(95),
                     values.back().first, values.back().second);
}

double furthest_delay_ms(const Report& report) {
  return std::max(report.latency_ms - report.least_delay_ms,
                  report.greatest_delay_ms - report.latency_ms);
}

std::optional<double> latency_over_floor(const Report& report) {
  return report.floor ? std::optional(report.latency_ms / report.floor->latency_ms) : std::nullopt;
}

std::optional<double> wire_over_floor(const Report& report) {
  if (!report.floor || !report.floor->wire) return std::nullopt;
  return report.wire / *report.floor->wire;
}

std::string totals(const std::vector<Report>& reports) {
  Report sum;
  HostFigures hosts;
  FaultReport faults;
  size_t fault_count = 0;
  size_t clean_faults = 0;
  for (const Report& report : reports) {
    sum.due += report.due;
    sum.missed += report.missed;
    sum.undeliverable += report.undeliverable;
    hosts.due += report.hosts.value_or(HostFigures{}).due;
    hosts.missed += report.hosts.value_or(HostFigures{}).missed;
    sum.worst_edge_percent = std::min(sum.worst_edge_percent, report.worst_edge_percent);
    for (const FaultReport& fault : report.faults) {
      faults.failovers += fault.failovers;
      faults.clean_failovers += fault.clean_failovers;
      faults.missed_at_worst_edge =
          std::max(faults.missed_at_worst_edge, fault.missed_at_worst_edge);
      fault_count += fault.failovers > 0 ? 1 : 0;
      clean_faults += fault.failovers > 0 && fault.missed == 0 ? 1 : 0;
    }
  }
  std::string text = fmt::format(
      "{} of {} frames missed, {:.2f} per million; the worst edge of any run played {:.3f}%\n",
      sum.missed, sum.due, sum.missed_per_million(), sum.worst_edge_percent);
  if (sum.undeliverable > 0) {
    text += fmt::format("No path could have delivered {} of them\n", sum.undeliverable);
  }
  if (hosts.due > 0) {
    text += fmt::format("Hosts by themselves missed {} of {}\n", hosts.missed, hosts.due);
  }
  if (faults.failovers > 0) {
    text += fmt::format(
        "{} of {} failovers lost nothing; {} of {} faults that forced one cost no edge a frame; "
        "the worst cost an edge {}\n",
        faults.clean_failovers, faults.failovers, clean_faults, fault_count,
        faults.missed_at_worst_edge);
  }
  return text;
}

std::string verdict(const std::vector<Report>& reports) {
  std::map<std::string, std::set<std::uint64_t>> seeds_by_kind;
  for (const Report& report : reports) {
    for (const Breach& breach : report.breaches) seeds_by_kind[breach.kind].insert(report.seed);
  }
  std::string text;
  for (const auto& [kind, seeds] : seeds_by_kind) {
    const auto shown = std::next(seeds.begin(), std::min<std::ptrdiff_t>(std::ssize(seeds), 20));
    text += fmt::format("BROKEN {} in {} runs: {}{}\n", kind, seeds.size(),
                        fmt::join(seeds.begin(), shown, " "), shown == seeds.end() ? "" : " ...");
  }
  const auto unavoidable = std::ranges::count_if(reports, [](const Report& report) {
    return !report.promises_kept() && report.kept_what_could_be();
  });
  if (unavoidable > 0) {
    text +=
        fmt::format("In {} of those runs, no path could have delivered the frames.\n", unavoidable);
  }
  return text + fmt::format("Every promise was kept in {} of {} runs.\n",
                            std::ranges::count_if(reports, &Report::promises_kept), reports.size());
}

}  // namespace

std::string summarize(const std::vector<Report>& reports) {
  const auto trend = [](const Report& report) { return std::abs(report.delay_trend_ms); };
  return fmt::format("{:<26}{:>10}{:>10}{:>10}  its seed\n", "", "median", "95 of 100", "worst") +
         spread("missed at the worst edge", reports, &Report::missed_at_worst_edge) +
         spread("not played there", reports, &Report::not_played_at_worst_edge) +
         spread("steady skew, ms", reports, &Report::steady_skew_ms) +
         spread("skew p99, ms", reports, &Report::skew_p99_ms) +
         spread("skew at most, ms", reports, &Report::skew_max_ms) +
         spread("delay from latency, ms", reports, furthest_delay_ms) +
         spread("delay trend, ms", reports, trend) +
         spread("all playing after, s", reports, &Report::first_frame_s) +
         spread("lost contact, ms", reports, &Report::lost_contact_ms) +
         spread("stall, ms", reports, &Report::stall_ms) +
         spread("recovery, ms", reports, &Report::recovery_ms) +
         spread("two leaders, ms", reports, &Report::two_leaders_ms) +
         spread("parent changes a minute", reports, &Report::parent_changes_a_minute) +
         spread("the same, worst edge", reports, &Report::most_parent_changes_a_minute) +
         spread("offered over line rate", reports, &Report::most_offered) +
         spread("downloads, Mbps", reports, &Report::download_mbps) +
         spread("wire", reports, &Report::wire) +
         spread("wire over its floor", reports, wire_over_floor) +
         spread("latency, ms", reports, &Report::latency_ms) +
         spread("latency over its floor", reports, latency_over_floor) +
         spread("most received, feeds", reports, &Report::most_received_feeds) +
         spread("source feeds", reports, &Report::source_feeds) +
         spread("clock traffic, feeds", reports, &Report::clock_traffic) + totals(reports) +
         verdict(reports);
}

}  // namespace lockstep::lab
