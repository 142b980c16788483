#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "lab/check/report.h"

namespace lockstep::lab {
namespace {

constexpr size_t kMostListed = 12;

std::string figure(std::optional<double> value, int decimals, std::string_view unit) {
  return value ? fmt::format("{:.{}f}{}", *value, decimals, unit) : "-";
}

std::string percent(std::optional<double> share) {
  return figure(share ? std::optional(*share * 100) : std::nullopt, 1, "%");
}

std::string counts(const std::map<std::string, std::uint64_t>& by_name) {
  std::string text;
  for (const auto& [name, count] : by_name) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, count);
  }
  return text;
}

/// One line for each of the first few items.
template <class T>
std::string listing(std::string_view title, const std::vector<T>& items, auto describe) {
  std::string text;
  for (size_t i = 0; i < std::min(items.size(), kMostListed); ++i) {
    text += fmt::format("{:<9}{}\n", i == 0 ? title : "", describe(items[i]));
  }
  if (items.size() > kMostListed) {
    text += fmt::format("{:<9}and {} more\n", "", items.size() - kMostListed);
  }
  return text;
}

std::string describe_fault(const FaultReport& fault) {
  std::string text =
      fmt::format("{:.1f} s, {}: {} missed, {} at the worst edge", second_of(fault.begin),
                  fault.what, fault.missed, fault.missed_at_worst_edge);
  if (fault.failovers > 0) {
    text +=
        fmt::format("; {} of {} failovers lost nothing", fault.clean_failovers, fault.failovers);
  }
  if (!fault.orphans_taken.empty()) text += "; orphans to " + counts(fault.orphans_taken);
  return text;
}

std::string describe_switch(const SwitchReport& order) {
  return fmt::format("{:.1f} s, to {}: {} of {} edges cut on the same frame", second_of(order.at),
                     order.feed, order.cut_together, order.edges);
}

std::string describe_line(const LineReport& line) {
  std::string text = fmt::format(
      "{} line {}, {:.1f} Mbps from {:.1f} s: offered {:.2f} of that ({:.2f} in its busiest "
      "second) "
      "and {:.2f} outwards; {} dropped",
      line.node, line.line, line.mbps, second_of(line.begin), line.offered_in,
      line.offered_in_busiest_second, line.offered_out, percent(line.dropped));
  if (line.played) {
    text += fmt::format("; {} played, {} decodable", percent(line.played), percent(line.decodable));
  }
  return text;
}

std::string describe_messages(const MessageReport& sent) {
  std::string text =
      fmt::format("{}: {:.0f} a second beside the feed, {:.0f} kbps; {:.0f} datagrams in all",
                  sent.senders, sent.beside_feed.messages, sent.beside_feed.kbps, sent.datagrams);
  for (const auto& [kind, rate] : sent.kinds) {
    if (rate.messages >= 0.5) text += fmt::format("; {} {:.0f}", kind, rate.messages);
  }
  return text;
}

std::string describe_download(const DownloadReport& download) {
  return fmt::format("{} to {} from {:.1f} s: {:.1f} Mbps", download.from, download.to,
                     second_of(download.begin), download.mbps);
}

std::string describe_role(const RoleReport& role) {
  std::string text =
      fmt::format("{} x {}: at most {:.1f} Mbps sent", role.nodes, role.role, role.mbps_sent);
  if (role.cpu) {
    text += fmt::format(", {} of a core (mean {})", percent(role.cpu), percent(role.mean_cpu));
  }
  if (role.peak_memory_mb) text += ", " + figure(role.peak_memory_mb, 1, " MB");
  return text;
}

std::string describe_process(const ProcessReport& process) {
  const Usage& usage = process.usage;
  return fmt::format("{}: the busiest {} of a core, and {} at its peak; all {}, {}", process.node,
                     percent(usage.busiest_thread), percent(usage.busiest_thread_at_peak),
                     percent(usage.cpu), figure(usage.peak_memory_mb, 1, " MB"));
}

std::string describe_edge(const EdgeReport& edge) {
  return fmt::format("{}: {} of {}, {:.1f} s spoiled{}", edge.name, edge.missed, edge.due,
                     edge.spoiled_seconds,
                     edge.gap_causes.empty() ? "" : "; logged " + counts(edge.gap_causes));
}

std::string describe_feed(const Report& feed) {
  std::string text = fmt::format(
      "{}, {:.1f} Mbps to {} edges: {} missed at the worst, {} in all; skew at most {:.2f} ms",
      feed.feed, feed.feed_mbps, feed.edges.size(), feed.missed_at_worst_edge, feed.missed,
      feed.skew_max_ms);
  const size_t sites = (feed.sites.empty() ? feed.edges : feed.sites).size();
  if (const std::uint64_t not_owed = (feed.frames * sites) - feed.due; not_owed > 0) {
    text += fmt::format("; {} played of {} not owed", not_owed - (feed.not_played - feed.missed),
                        not_owed);
  }
  std::optional<double> least;
  for (const LineReport& line : feed.lines) {
    if (line.decodable) least = std::min(least.value_or(1), *line.decodable);
  }
  if (least) text += fmt::format("; {} decodable behind the worst throttle", percent(least));
  return text;
}

std::string describe_breach(const Breach& breach) {
  return fmt::format("{} x {} at {}{}{}, from {:.3f} s: {}", breach.count, breach.kind, breach.node,
                     breach.feed.empty() ? "" : " in ", breach.feed, second_of(breach.when),
                     breach.detail);
}

/// The first of each kind comes first, so that a short listing shows them all.
std::vector<Breach> by_novelty(const std::vector<Breach>& breaches) {
  std::set<std::string> kinds;
  std::vector<Breach> firsts;
  std::vector<Breach> rest;
  for (const Breach& breach : breaches) {
    (kinds.insert(breach.kind).second ? firsts : rest).push_back(breach);
  }
  firsts.insert(firsts.end(), rest.begin(), rest.end());
  return firsts;
}

std::string headline_figures(const Report& report) {
  std::string text = fmt::format(
      "frames   {} missed at the worst edge ({:.3f}% played, {:.1f} s spoiled); {} of {} in all, "
      "{:.1f} per million\n",
      report.missed_at_worst_edge, report.worst_edge_percent, report.spoiled_seconds, report.missed,
      report.due, report.missed_per_million());
  text += fmt::format("         {} not played at the worst edge, excused or not; {} in all\n",
                      report.not_played_at_worst_edge, report.not_played);
  if (report.lost_in_cuts > 0)
    text += fmt::format("         {} of them were lost in logged cuts\n", report.lost_in_cuts);
  if (report.lost_in_splits > 0) {
    text += fmt::format("         {} of those in logged stalls on the smaller side of a split\n",
                        report.lost_in_splits);
  }
  if (report.undeliverable > 0) {
    text += fmt::format("         no path could have delivered {} of those missed\n",
                        report.undeliverable);
  }
  if (report.hosts) {
    text += fmt::format("hosts    by themselves: {} missed at the worst, {} of {} in all\n",
                        report.hosts->missed_at_worst, report.hosts->missed, report.hosts->due);
  }
  text +=
      fmt::format("skew     steady {:.2f} ms; of each frame, p99 {:.2f} ms and at most {:.2f} ms\n",
                  report.steady_skew_ms, report.skew_p99_ms, report.skew_max_ms);
  text += fmt::format(
      "delay    medians {:.2f} to {:.2f} ms, trend {:+.2f} ms; {:.3f}% within 1 ms of the "
      "deadline; "
      "all playing after {}\n",
      report.least_delay_ms, report.greatest_delay_ms, report.delay_trend_ms,
      report.within_1ms * 100, figure(report.first_frame_s, 2, " s"));
  // On real machines nothing is counted unless an interface is named.
  if (report.wire > 0 || report.most_received_feeds > 0) {
    text += fmt::format(
        "traffic  wire {:.3f}; the source sends {:.2f} feeds; an edge receives at most {:.2f} of "
        "its "
        "own; clock {}\n",
        report.wire, report.source_feeds, report.most_received_feeds,
        percent(report.clock_traffic));
  }
  if (const auto& account = report.account) {
    text += fmt::format(
        "         1 + {:.3f} heads + {:.3f} spare at edges + {:.3f} between servers + {:.3f} from "
        "edges + {:.3f} lost\n",
        account->heads, account->spare, account->between_servers, account->from_edges,
        account->lost);
  }
  if (report.floor) {
    text +=
        fmt::format("floor    this world allows {:.0f} ms, and at {:g} ms a wire of {}\n",
                    report.floor->latency_ms, report.latency_ms, figure(report.floor->wire, 3, ""));
  }
  text += fmt::format("parents  {:.2f} changes a minute at the mean edge, and at most {:.2f}\n",
                      report.parent_changes_a_minute, report.most_parent_changes_a_minute);
  if (report.two_leaders_ms) {
    text += fmt::format("sources  both led for at most {:.0f} ms\n", *report.two_leaders_ms);
  }
  if (!report.outages.empty()) {
    text += fmt::format("outages  {}; slowest lost contact {}, stall {}, recovery {}\n",
                        report.outages.size(), figure(report.lost_contact_ms, 0, " ms"),
                        figure(report.stall_ms, 0, " ms"), figure(report.recovery_ms, 0, " ms"));
  }
  return text;
}

}  // namespace

bool Report::kept_what_could_be() const {
  return std::ranges::all_of(breaches, &Breach::unavoidable);
}

double Report::missed_per_million() const {
  return due == 0 ? 0 : 1e6 * static_cast<double>(missed) / static_cast<double>(due);
}

std::string to_text(const Report& report) {
  std::string text = fmt::format("{}, seed {}: {} frames in {:g} s to {} edges, at {:g} ms\n",
                                 report.scenario, report.seed, report.frames, report.seconds,
                                 report.edges.size(), report.latency_ms);
  text += headline_figures(report);
  text += listing("feeds", report.feeds, describe_feed);
  text += listing("cost", report.roles, describe_role);
  text += listing("messages", report.messages, describe_messages);
  text += listing("threads", report.processes, describe_process);
  std::vector<FaultReport> faults = report.faults;
  if (faults.size() > kMostListed) {
    std::ranges::stable_sort(faults, std::greater{}, &FaultReport::missed_at_worst_edge);
  }
  text += listing("faults", faults, describe_fault);
  if (!faults.empty() && !report.feeds.empty())
    text += fmt::format("{:<9}these count only the frames of the main feed\n", "");
  text += listing("switches", report.switches, describe_switch);
  text += listing("lines", report.lines, describe_line);
  if (report.most_offered_in_5s > 0) {
    text += fmt::format("pressure the fullest line was offered {:.2f} of its rate for 5 s\n",
                        report.most_offered_in_5s);
  }
  text += listing("download", report.downloads, describe_download);
  if (report.download_mbps)
    text += fmt::format("         their rates add up to {:.1f} Mbps\n", *report.download_mbps);

  std::vector<EdgeReport> losers;
  std::ranges::copy_if(report.sites.empty() ? report.edges : report.sites,
                       std::back_inserter(losers),
                       [](const EdgeReport& edge) { return edge.missed > 0; });
  std::ranges::stable_sort(losers, std::greater{}, &EdgeReport::missed);
  text += listing("missed", losers, describe_edge);
  if (!report.warnings.empty()) text += "warnings " + counts(report.warnings) + "\n";
  if (!report.promises_kept()) {
    text += listing("troubles",
                    std::vector<std::pair<std::string, std::vector<std::string>>>(
                        report.troubles.begin(), report.troubles.end()),
                    [](const auto& trouble) {
                      return fmt::format("{} ({} nodes, such as {})", trouble.first,
                                         trouble.second.size(), trouble.second.front());
                    });
  }
  for (const auto& [name, value] : report.extras) {
    text += fmt::format("also     {} {:.6g}\n", name, value);
  }
  text += listing("BROKEN", by_novelty(report.breaches), describe_breach);
  if (!report.lab_fell_behind.empty()) {
    text +=
        fmt::format("The lab itself fell behind: {}.\n", fmt::join(report.lab_fell_behind, "; "));
  }
  return text + (report.promises_kept() ? "Every promise was kept.\n" : "A promise was broken.\n");
}

std::string to_line(const Report& report) {
  std::map<std::string, std::uint64_t> broken;
  for (const Breach& breach : report.breaches) ++broken[breach.kind];
  return fmt::format(
      "seed {:<5} missed {:>3} worst {:>4} all  unplayed {:>3} worst  skew {:5.2f} steady {:5.2f} "
      "p99 {:5.2f} max  "
      "wire {:.3f}  source {:.2f}  {}",
      report.seed, report.missed_at_worst_edge, report.missed, report.not_played_at_worst_edge,
      report.steady_skew_ms, report.skew_p99_ms, report.skew_max_ms, report.wire,
      report.source_feeds,
      broken.empty()
          ? "kept"
          : (report.kept_what_could_be() ? "BROKEN, with no path: " : "BROKEN ") + counts(broken));
}

}  // namespace lockstep::lab
