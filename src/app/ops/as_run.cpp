#include "app/ops/as_run.h"

#include <fmt/format.h>

#include "core/base/utc_text.h"

namespace lockstep {
namespace {

/// An entry grows for 10 s, and then waits for a report that gets through.
constexpr Duration kStillOnItsWay = 22s;

}  // namespace

HostRecord& AsRun::Feed::host(const std::string& site, const std::string& name) {
  if (site != name) hosts_of_sites.insert(name);
  return sites[site][name];
}

void AsRun::add(const NodeEntry& named, bool first_hand) {
  const Entry& entry = named.entry;
  Feed& feed = feeds_[named.feed];
  const bool is_in_span = entry.from < span_.to && entry.to >= span_.from;
  const auto is_new = [&] {
    return feed.seen[named.node].insert((std::uint64_t{named.boot} << 32U) ^ named.number).second;
  };
  if (named.role == Role::kSource) {
    feed.owed.add_from_source(entry, span_);
    // A site that was owed the feed has a row, even if it never came.
    if (entry.kind == kOwedEntry && entry.from < span_.to) feed.host(entry.message, entry.subject);
    if (entry.kind == kInputFaultEntry && is_in_span && is_new())
      feed.input_faults.push_back(named);
  }
  if (named.role != Role::kEdge || entry.from >= span_.to) return;
  HostRecord& host = feed.host(named.site, named.node);
  if (!entry.counts_frames() && entry.kind != kStalledEntry && entry.kind != kReceivedEntry) return;
  if (first_hand) feed.owed.add_from_edge(entry, span_);
  if (!is_in_span || is_new()) host.add(named.boot, entry, span_);
}

std::vector<SiteReport> AsRun::sites(UtcTime now) const {
  std::vector<SiteReport> reports;
  for (const auto& [feed_name, feed] : feeds_) {
    const Accountant accountant(feed.owed, {{now - kStillOnItsWay, now + kStillOnItsWay}},
                                Accountant(feed.owed).timelines_apart(feed.sites));
    for (const auto& [name, hosts] : feed.sites) {
      // A host goes by its own name until it has heard that it may use its site's.
      const bool is_alias = feed.hosts_of_sites.contains(name) && hosts.size() == 1 &&
                            hosts.contains(name) && hosts.at(name).boots.empty();
      if (is_alias) continue;
      SiteReport& report = reports.emplace_back(accountant.site(hosts));
      report.feed = feed_name;
      report.site = name;
    }
  }
  return reports;
}

std::vector<std::string> AsRun::remarks(const std::vector<SiteReport>& sites) const {
  std::vector<std::string> remarks;
  for (const auto& [name, feed] : feeds_) {
    if (std::ranges::count(sites, name, &SiteReport::feed) == 0) continue;
    for (const NodeEntry& fault : feed.input_faults) {
      remarks.push_back(fmt::format("{}: from {} to {} the stream was damaged before {} ({})", name,
                                    utc_text(fault.entry.from), utc_text(fault.entry.to),
                                    fault.node, fault.entry.message));
    }
    std::vector<Span> unrecorded;
    for (const SiteReport& site : sites) {
      if (site.feed != name) continue;
      std::ranges::copy(site.account.unrecorded_spans, std::back_inserter(unrecorded));
    }
    const Accountant accountant(feed.owed, {}, Accountant(feed.owed).timelines_apart(feed.sites));
    for (const Span& span :
         shared_with(accountant.untold_by_sources(), joined(std::move(unrecorded), 0s))) {
      if (span.to < span.from + 1s) continue;
      remarks.push_back(fmt::format(
          "{}: no source's record here covers {} to {}; name another source's, or the edges' own",
          name, utc_text(span.from), utc_text(span.to)));
    }
  }
  return remarks;
}

}  // namespace lockstep
