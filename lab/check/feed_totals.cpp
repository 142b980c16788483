// Each feed is judged as if it were alone. This sums their reports up, and adds what belongs to the
// hosts that they share: traffic, CPU and memory.

#include <algorithm>
#include <numeric>

#include "core/feed/symbol.h"
#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

template <class T>
void raise_to(T& highest, const T& value) {
  highest = std::max(highest, value);
}

RoleReport role_report(const Record& record, Role role, double seconds) {
  RoleReport report{.role = std::string(to_string(role))};
  double cpu = 0;
  for (NodeIndex node = 0; node < record.world->size(); ++node) {
    if (record.world->nodes()[node].role != role) continue;
    const Usage& usage = record.nodes[node].usage;
    ++report.nodes;
    raise_to(report.mbps_sent, mbps_of(usage.bytes_sent, seconds));
    raise_to(report.cpu, usage.cpu);
    raise_to(report.peak_memory_mb, usage.peak_memory_mb);
    cpu += usage.cpu.value_or(0);
  }
  if (report.cpu) report.mean_cpu = cpu / static_cast<double>(report.nodes);
  return report;
}

std::optional<WireAccount> account_of(const Record& main, const Report& report, double owed_mbps) {
  const World& world = *main.world;
  const auto share = [&](std::uint64_t bytes) {
    return mbps_of(bytes, report.seconds) / owed_mbps;
  };
  WireAccount account;
  double at_edges = 0;
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const PortCounters& port = main.nodes[node].port;
    const bool is_edge = node >= world.first_edge();
    const auto& lines = port.measured_bytes_received;
    (is_edge ? at_edges : account.between_servers) +=
        share(std::reduce(lines.begin(), lines.end()) - port.measured_bytes_from_edges);
    if (is_edge) account.from_edges += share(port.measured_bytes_sent);
  }
  if (at_edges == 0) return std::nullopt;
  const size_t symbol = symbol_bytes_for(kDefaultPacketBytes);
  const size_t saved_by_ipv4 = world.scenario().network.ipv6 ? 0 : kIpUdpBytes - kIpv4UdpBytes;
  // Nearly every transport packet travels without its own header.
  constexpr double kInShorthand = 184.0 / 188;
  account.heads =
      (kInShorthand * static_cast<double>(wire_bytes(kDataHeadBytes + symbol) - saved_by_ipv4) /
       static_cast<double>(symbol - SymbolHeader::kBytes)) -
      1;
  account.spare = at_edges - 1 - account.heads;
  account.lost = report.wire - at_edges - account.between_servers - account.from_edges;
  return account;
}

void add_feed(const Report& feed, Report& sum) {
  sum.frames += feed.frames;
  sum.feed_mbps += feed.feed_mbps;
  sum.due += feed.due;
  sum.missed += feed.missed;
  sum.undeliverable += feed.undeliverable;
  sum.not_played += feed.not_played;
  sum.lost_in_cuts += feed.lost_in_cuts;
  sum.lost_in_splits += feed.lost_in_splits;
  if (feed.missed_at_worst_edge > sum.missed_at_worst_edge) sum.worst_edge = feed.worst_edge;
  raise_to(sum.missed_at_worst_edge, feed.missed_at_worst_edge);
  raise_to(sum.not_played_at_worst_edge, feed.not_played_at_worst_edge);
  sum.worst_edge_percent = std::min(sum.worst_edge_percent, feed.worst_edge_percent);
  sum.within_1ms = std::min(sum.within_1ms, feed.within_1ms);
  sum.least_delay_ms = std::min(sum.least_delay_ms, feed.least_delay_ms);
  for (const auto figure :
       {&Report::spoiled_seconds, &Report::steady_skew_ms, &Report::skew_p99_ms,
        &Report::skew_max_ms, &Report::greatest_delay_ms, &Report::most_parent_changes_a_minute}) {
    raise_to(sum.*figure, feed.*figure);
  }
  for (const auto figure : {&Report::stall_ms, &Report::recovery_ms, &Report::two_leaders_ms}) {
    raise_to(sum.*figure, feed.*figure);
  }
  sum.first_frame_s = sum.first_frame_s && feed.first_frame_s
                          ? std::max(sum.first_frame_s, feed.first_frame_s)
                          : std::nullopt;
  if (feed.hosts) {
    HostFigures& hosts = sum.hosts ? *sum.hosts : sum.hosts.emplace();
    hosts.due += feed.hosts->due;
    hosts.missed += feed.hosts->missed;
    raise_to(hosts.missed_at_worst, feed.hosts->missed_at_worst);
  }
  for (Breach breach : feed.breaches) {
    breach.feed = feed.feed;
    sum.breaches.push_back(std::move(breach));
  }
  for (const auto& [event, count] : feed.warnings) sum.warnings[event] += count;
}

}  // namespace

Report sum_up_feeds(std::vector<Report> feeds) {
  Report sum = feeds.front();
  if (feeds.size() == 1) return sum;
  for (size_t feed = 1; feed < feeds.size(); ++feed) add_feed(feeds[feed], sum);
  sum.feeds = std::move(feeds);
  return sum;
}

void add_costs(const Record& main, Report& report) {
  if (report.feed_mbps == 0 || report.seconds == 0) return;
  const World& world = *main.world;
  double sent_mbps = 0;
  double owed_mbps = 0;
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const Usage& usage = main.nodes[node].usage;
    if (usage.busiest_thread) report.processes.push_back({world.nodes()[node].name, usage});
    sent_mbps += mbps_of(usage.bytes_sent, report.seconds);
    if (world.nodes()[node].role == Role::kSource)
      report.source_feeds = sent_mbps / report.feed_mbps;
    if (node < world.first_edge()) continue;

    double own_mbps = report.feeds.empty() ? report.feed_mbps : 0;
    for (size_t feed = 0; feed < report.feeds.size(); ++feed) {
      if (world.may_have(node, feed)) own_mbps += report.feeds[feed].feed_mbps;
    }
    owed_mbps += own_mbps;
    if (usage.clock_bytes) {
      raise_to(report.clock_traffic, {mbps_of(*usage.clock_bytes, report.seconds) / own_mbps});
    }
    EdgeReport& edge = report.edges[node - world.first_edge()];
    for (Line line = 0; line < world.nodes()[node].lines; ++line) {
      const std::uint64_t bytes = main.nodes[node].port.measured_bytes_received.at(line);
      edge.received_feeds +=
          edge.received_mbps.emplace_back(mbps_of(bytes, report.seconds)) / own_mbps;
    }
    raise_to(report.most_received_feeds, edge.received_feeds);
  }
  std::ranges::stable_sort(report.processes, std::greater{},
                           [](const ProcessReport& one) { return one.usage.busiest_thread; });
  report.wire = sent_mbps / owed_mbps;
  report.account = account_of(main, report, owed_mbps);
  for (const Role role : {Role::kSource, Role::kRelay, Role::kEdge}) {
    RoleReport costs = role_report(main, role, report.seconds);
    if (costs.nodes > 0) report.roles.push_back(std::move(costs));
  }
}

}  // namespace lockstep::lab
