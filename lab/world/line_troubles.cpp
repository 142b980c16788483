#include "lab/world/line_troubles.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

constexpr double kShortestQueueMs = 30;
constexpr double kLongestDropoutMs = 650;
/// Dropouts this far apart cannot both hold up one frame.
constexpr double kDropoutsApart = 2;

class TroubleWriter : public ScenarioText {
 public:
  TroubleWriter(const std::vector<PlannedHost>& hosts, double seconds, double budget_ms,
                Random random)
      : ScenarioText(random), hosts_(hosts), seconds_(seconds), budget_ms_(budget_ms) {}

  std::string write() {
    if (chance(0.3)) write_busy_lines(false, 1, 150);
    if (chance(0.6)) write_busy_lines(true, 1 + below(4), 300);
    if (chance(0.5) && budget_ms_ > 50) write_dropouts();
    for (const PlannedHost& host : hosts_) {
      if (host.has_two_lines && chance(0.6)) write_line_failures(host);
    }
    return text();
  }

 private:
  std::vector<PlannedHost> hosts_where(bool is_edge) const {
    std::vector<PlannedHost> chosen = hosts_;
    std::erase_if(chosen, [&](const PlannedHost& host) { return host.is_edge != is_edge; });
    return chosen;
  }

  /// A frame may meet a server's queue on its way in and again on its way out.
  void write_busy_lines(bool at_edges, std::uint64_t count, double longest_ms) {
    const double passes = at_edges ? 1 : 2;
    const double limit_ms = std::min(longest_ms, budget_ms_ / passes);
    if (limit_ms < kShortestQueueMs) return;
    std::vector<PlannedHost> left = hosts_where(at_edges);
    double deepest_ms = 0;
    for (; count > 0 && !left.empty(); --count) {
      std::swap(left[below(left.size())], left.back());
      const double queue_ms = span(kShortestQueueMs, limit_ms);
      write_busy_line(left.back(), queue_ms);
      left.pop_back();
      deepest_ms = std::max(deepest_ms, queue_ms);
    }
    budget_ms_ -= passes * deepest_ms;
  }

  void write_busy_line(const PlannedHost& host, double queue_ms) {
    fault(0, "throttle", host.name, 0);
    line("queue_ms = {:.0f}", queue_ms);
    const double mbps = host.mbps * span(1, 3);
    chance(0.2) ? line("mbps = [{:.2f}, {:.2f}]", mbps, mbps * span(1.5, 4))
                : line("mbps = {:.2f}", mbps);
    if (chance(0.15)) line("policer = true");
    if (chance(0.15)) return;
    const bool upload = chance(0.5);
    write_downloads(host, upload);
    // With both directions full, nothing can tell a node that starts what the time is.
    if (!host.restarts && chance(0.4)) write_downloads(host, !upload);
  }

  void write_downloads(const PlannedHost& host, bool upload) {
    for (double at = between(0, 15); at < seconds_; at += span(0.5, 15)) {
      const double length = span(1, 40);
      fault(at, "download", host.name, length);
      line("upload = {}\nrtt_ms = {:.0f}", upload, span(5, 100));
      at += length;
    }
  }

  void write_dropouts() {
    const std::vector<PlannedHost> edges = hosts_where(true);
    const std::vector<PlannedHost> servers = hosts_where(false);
    for (double at = between(0, 8); at < seconds_; at += kDropoutsApart + span(0.1, 10)) {
      const PlannedHost& host = one_of(chance(0.6) ? edges : servers);
      if (host.has_two_lines) continue;
      // No design can play a frame through a stall of the edge itself.
      const bool stalls = !host.is_edge && chance(0.3);
      const double longest_ms = std::min(budget_ms_, stalls ? 100 : kLongestDropoutMs);
      const double length = between(8, longest_ms) / 1000;
      fault(at, stalls ? "stall" : "line_down", host.name, length);
      if (!stalls) line("line = 0");
      at += length;
    }
  }

  /// One line at a time.
  void write_line_failures(const PlannedHost& host) {
    for (double at = between(0, 20); at < seconds_; at += span(2, 20)) {
      const double length = span(0.1, 15);
      fault(at, "line_down", host.name, length);
      line("line = {}", below(2));
      at += length;
    }
  }

  const std::vector<PlannedHost>& hosts_;
  double seconds_;
  double budget_ms_;
};

}  // namespace

std::string draw_line_troubles(const std::vector<PlannedHost>& hosts, double seconds,
                               double budget_ms, Random random) {
  return TroubleWriter(hosts, seconds, budget_ms, random).write();
}

}  // namespace lockstep::lab
