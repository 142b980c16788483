#pragma once

// A made-up tournament, as its source sees it. Each "feed-N" has the match "on-N", which began ten
// minutes ago, and "next-N" in half an hour. Every site is well, and has a right to all its feeds.

#include "app/status/outlook.h"
#include "app/status/test_snapshots.h"
#include "core/control/decisions.h"
#include "core/host/check_in.h"

namespace lockstep {

struct TestTournament {
  /// Every site takes "feed-0".
  TestTournament(size_t sites, size_t feed_count, size_t feeds_of_each) {
    const Snapshot all = healthy_cluster(std::max<size_t>(sites / 200, 2), sites);
    for (size_t feed = 0; feed < feed_count; ++feed) {
      const std::string& name = plan.feeds.emplace_back(fmt::format("feed-{}", feed));
      const auto& on = plan.matches.emplace_back(Rights::Match{
          fmt::format("on-{}", feed), {name}, {kTestDate - 10min, kTestDate + 20min}});
      Snapshot& own = *feeds.emplace_back(std::make_shared<Snapshot>(
          Snapshot{.taken_at = {}, .own = all.own, .charts = all.charts}));
      own.own.feed = name;
      own.cluster.match = {on.name, on.period.from};
      plan.matches.push_back(
          {fmt::format("next-{}", feed), {name}, {kTestDate + 30min, kTestDate + 2h}});
    }
    plan.grant(std::string(kEvery), std::string(kEvery), {});
    for (const NodeView& node : all.cluster.nodes) add(node, feeds_of_each);
    for (const auto& feed : feeds) std::ranges::sort(feed->cluster.sites, {}, &SiteView::name);
    sign();
  }

  /// Puts `plan` into force at every host.
  void sign() {
    const auto decisions =
        std::make_shared<Decisions>(Position{.decisions = 7, .index = 7}, facts_of(plan));
    const CheckIn well{.progress = {.decisions = 7}, .servers = 2, .round_trip_ms = 40};
    sheet = std::make_shared<AttendanceSheet>(decisions->table());
    sheet->rows.assign(plan.hosts.size(), {well, LocalTime{}, LocalTime{} - 1h});
    sheet->due = well.progress;
    for (const auto& feed : feeds) feed->tournament = {kTestDate, decisions, sheet, LocalTime{}};
  }
  [[nodiscard]] AttendanceSheet::Row& row(std::string_view host) const {
    const std::vector<Rights::Host>& hosts = sheet->plan->hosts;
    return sheet->rows.at(std::ranges::find(hosts, host, &Rights::Host::name) - hosts.begin());
  }
  /// A minute ago.
  void kill(const std::string& edge) {
    row(edge).heard_at -= 1min;
    for (const auto& feed : feeds) {
      const auto site = std::ranges::find(feed->cluster.sites, edge, &SiteView::name);
      if (site == feed->cluster.sites.end()) continue;
      feed->cluster.nodes[site->hosts.front()].standing = Standing::kSilent;
      site->tally.in_match = {.frames_played = 27'000, .frames_unrecorded = 3000};
    }
  }
  /// As the collector's thread would publish them now.
  Snapshots snapshots() const {
    std::vector<const Snapshot*> all;
    all.reserve(feeds.size());
    for (const auto& feed : feeds) all.push_back(feed.get());
    const auto outlook = OutlookMaker().review(all);
    for (const auto& feed : feeds) feed->outlook = outlook;
    return {feeds.begin(), feeds.end()};
  }

  Rights plan;
  std::shared_ptr<AttendanceSheet> sheet;
  std::vector<std::shared_ptr<Snapshot>> feeds;

 private:
  void add(const NodeView& node, size_t feeds_of_each) {
    const NodeSummary& own = *node.summary;
    Rights::Host& host =
        plan.hosts.emplace_back(Rights::Host{own.name, own.role, own.region, own.site()});
    const bool is_edge = own.role == Role::kEdge;
    for (size_t feed = 0; feed < feeds.size(); ++feed) {
      if (is_edge && feed > 0 &&
          (feed + plan.hosts.size()) % (feeds.size() - 1) >= feeds_of_each - 1)
        continue;
      ClusterSnapshot& cluster = feeds[feed]->cluster;
      host.feeds.push_back(plan.feeds[feed]);
      if (is_edge)
        cluster.sites.emplace_back(SiteView{own.name, {cluster.nodes.size()}})
            .tally.in_match.frames_played = 30'000;
      cluster.nodes.push_back(node);
    }
  }
};

}  // namespace lockstep
