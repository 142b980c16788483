#include "app/ops/as_run.h"

#include <fmt/format.h>

#include "core/base/utc_text.h"
#include "core/telemetry/postings.h"

namespace lockstep {
namespace {

/// An entry grows for 10 s, and then waits for a report that gets through.
constexpr Duration kStillOnItsWay = 22s;

}  // namespace

HostRecord& AsRun::Feed::host(const std::string& site, const std::string& name) {
  if (site != name) hosts_of_sites.insert(name);
  return sites[site][name];
}

bool AsRun::Feed::is_alias(const std::string& site, const Sites& among) const {
  const auto found = among.find(site);
  return hosts_of_sites.contains(site) && found != among.end() && found->second.size() == 1 &&
         found->second.contains(site) && found->second.at(site).boots.empty();
}

AsRun::Sites AsRun::Feed::as_played() const {
  Sites played = sites;
  for (const auto& [site, hosts] : sites) {
    for (const auto& [name, host] : hosts) {
      for (const Posting& posting : postings_away(owed, name, site)) {
        if (!is_alias(posting.site, sites))
          repost(posting, played[site][name], played[posting.site][name]);
      }
    }
  }
  std::map<std::string_view, std::vector<HostRecord*>> records;
  for (auto& [site, hosts] : played) {
    for (auto& [name, host] : hosts) {
      if (const auto runs = around.find(name); runs != around.end()) host.around = runs->second;
      if (const auto lists = output_lists.find(name); lists != output_lists.end())
        host.output_lists = lists->second;
      for (HostRecord* other : records[name]) {
        other->elsewhere.push_back(&host);
        host.elsewhere.push_back(other);
      }
      records[name].push_back(&host);
    }
  }
  return played;
}

FeedRecord AsRun::owed_by(const Feed& feed, UtcTime now) const {
  FeedRecord owed = feed.owed;
  owed.asked = span_;
  for (const Entry& entry : feed.source_runs.unfinished()) owed.add_from_source(entry);
  owed.expect_where_untold();
  if (feed.has_match && now > span_.from)
    owed.expected.push_back({{span_.from, std::min(span_.to, now)}});
  return owed;
}

void AsRun::add(const NodeEntry& named, bool first_hand) {
  const Entry& entry = named.entry;
  Feed& feed = feeds_[named.feed];
  const bool is_in_span = entry.from < span_.to && entry.to >= span_.from;
  const auto is_new = [&] {
    return feed.seen[named.node].insert((std::uint64_t{named.boot} << 32U) ^ named.number).second;
  };
  if (named.role == Role::kSource) {
    feed.owed.add_from_source(entry);
    feed.source_runs.add(named);
    // A site that was owed the feed has a row, even if it never came.
    if (entry.kind == kOwedEntry && entry.from < span_.to) feed.host(entry.message, entry.subject);
    if (entry.kind == kInputFaultEntry && is_in_span && is_new())
      feed.input_faults.push_back(named);
  }
  if (named.role != Role::kEdge) return;
  feed.owed.note_play(entry);
  if (first_hand) feed.owed.add_from_edge(entry);
  feed.around[named.node].add(entry, span_);
  if (entry.from >= span_.to) return;
  HostRecord& host = feed.host(named.site, named.node);
  if (entry.kind == kOutputsEntry) feed.output_lists[named.node].push_back(entry);
  if (!entry.tells_of_play() && entry.kind != kReceivedEntry) return;
  if (!is_in_span || is_new()) host.add(named.boot, entry, span_);
}

std::vector<SiteReport> AsRun::sites(UtcTime now) const {
  std::vector<SiteReport> reports;
  for (const auto& [feed_name, feed] : feeds_) {
    const FeedRecord owed = owed_by(feed, now);
    const Accountant accountant(owed, {{now - kStillOnItsWay, now + kStillOnItsWay}},
                                Accountant(owed).timelines_apart(feed.sites));
    const Sites played = feed.as_played();
    for (const auto& [name, hosts] : played) {
      if (feed.is_alias(name, played)) continue;
      const auto is_other = [&own = name, &all = feed, &played](const std::string& site) {
        return site != own && !all.is_alias(site, played);
      };
      SiteReport& report = reports.emplace_back(accountant.site(hosts, {}, is_other));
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
    const FeedRecord owed = owed_by(feed, kAllTime.to);
    const Accountant accountant(owed, {}, Accountant(owed).timelines_apart(feed.sites));
    // What is owed all the same is in the figures, and needs a remark only where it is unrecorded.
    std::vector<Span> expected;
    std::ranges::transform(owed.expected, std::back_inserter(expected), &FeedRecord::Spell::span);
    std::vector<Span> missing =
        uncovered(feed.source_runs.missing_in(span_), joined(std::move(expected), 0s));
    std::ranges::copy(
        shared_with(accountant.untold_by_sources(), joined(std::move(unrecorded), 0s)),
        std::back_inserter(missing));
    for (const Span& span : joined(std::move(missing), 0s)) {
      if (span.to < span.from + 1s) continue;
      remarks.push_back(fmt::format(
          "{}: no source's record here covers {} to {}; name another source's, or the edges' own",
          name, utc_text(span.from), utc_text(span.to)));
    }
  }
  return remarks;
}

}  // namespace lockstep
