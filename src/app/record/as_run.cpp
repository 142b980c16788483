#include "app/record/as_run.h"

#include <fmt/format.h>

#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "core/telemetry/all_clear.h"

namespace lockstep {
namespace {

/// An entry grows for 10 s, and then waits for a report that gets through.
constexpr Duration kStillOnItsWay = 22s;

/// Frames are taken to be evenly spaced within a run, so those of the span stay in short ones.
constexpr Duration kLongestRun = 5min;

std::vector<const HostRecord*> all_of(const std::map<std::string, HostRecord>& hosts) {
  std::vector<const HostRecord*> all;
  all.reserve(hosts.size());
  for (const auto& [name, host] : hosts) all.push_back(&host);
  return all;
}

void remark_on_unknowns(const SiteReport& site, std::vector<std::string>& remarks) {
  if (const std::vector<UtcTime>& holes = site.account.holes; !holes.empty()) {
    remarks.push_back(fmt::format(
        "{}: an unknown number of pictures never reached {}, and are in no figure; see holes "
        "(the first at {}, the last at {})",
        site.feed, site.site, utc_text(holes.front()), utc_text(holes.back())));
  }
  if (site.account.unknown == 0s) return;
  const Span unknown = site.account.unknown_spans.hull();
  remarks.push_back(fmt::format(
      "{}: nobody saw whether {} missed {:.3f} s between {} and {}; see unknown_seconds", site.feed,
      site.site, to_seconds(site.account.unknown), utc_text(unknown.from), utc_text(unknown.to)));
}

}  // namespace

bool AsRun::Seen::add(std::uint64_t number) {
  const auto next = runs_.upper_bound(number);
  if (next == runs_.begin() || std::prev(next)->second < number) {
    runs_.emplace(number, number + 1);
    return true;
  }
  std::uint64_t& end = std::prev(next)->second;
  if (end > number) return false;
  ++end;
  return true;
}

FeedRecord AsRun::record_of(const Feed& feed, UtcTime now) const {
  FeedRecord record = feed.record;
  for (const Entry& entry : feed.source_runs.unfinished()) record.add_from_source(entry);
  if (feed.has_match) record.owed_throughout = {span_.from, std::min(span_.to, now)};
  record.is_cut_short = is_cut_short_;
  return record;
}

void AsRun::add(const NodeEntry& named, bool first_hand) {
  const Entry& entry = named.entry;
  Feed& feed = feeds_[named.feed];
  // The same entry may come from a source's record, and then from the edge's own.
  if (named.role == Role::kEdge) feed.record.add_from_edge(entry, first_hand);
  if (named.role == Role::kSource) {
    feed.record.add_from_source(entry);
    feed.source_runs.add(named);
    feed.sources.insert(named.node);
  }
  if (!feed.seen[{named.node, named.boot}].add(named.number)) return;
  if (named.role == Role::kEdge) {
    if (!is_all_clear(entry)) add_from_edge(feed, named);
    UtcTime& until = feed.handed_in_until[std::string(carrier_of(named.node))];
    until = std::max(until, is_all_clear(entry) ? entry.to : entry.to - kStillOnItsWay);
  }
  if (named.role != Role::kSource || entry.from >= span_.to) return;
  if (entry.kind == kOwedEntry) {
    feed.hosts.try_emplace(entry.subject);
    feed.sites[entry.message].try_emplace(entry.subject);
  }
  if (!entry.periods.empty()) feed.named_in_terms.emplace(entry.message, entry.subject);
  if (entry.kind == kInputFaultEntry && entry.to >= span_.from) feed.input_faults.push_back(named);
}

void AsRun::add_from_edge(Feed& feed, const NodeEntry& named) const {
  const Entry& entry = named.entry;
  const bool is_outside = entry.to < span_.from || entry.from > span_.to;
  const bool is_inside = entry.from > span_.from && entry.to < span_.to;
  // An entry that the span cuts stays by itself, so that the next span cuts it at the same frame.
  feed.hosts[named.node].add(named, is_outside ? kForever : is_inside ? kLongestRun : 0s);
  if (entry.from >= span_.to) return;
  SupplyFigures& supply = feed.sites[named.site][named.node];
  if (entry.kind != kReceivedEntry || entry.to <= span_.from) return;
  const Run bytes{.span = entry.span(), .frames = entry.bytes.value_or(0), .is_estimate = true};
  supply.add({cut(bytes, span_).frames, entry.least_spare});
}

void AsRun::settle_rows(Feed& feed, const Accountant& accountant, UtcTime until) {
  // A site that was owed the feed has a row, even if it never came.
  for (const auto& [site, host] : feed.named_in_terms) {
    if (!accountant.was_owed(site, host, until)) continue;
    feed.hosts.try_emplace(host);
    feed.sites[site].try_emplace(host);
  }
  for (const auto& [site, hosts] : feed.sites) {
    for (const auto& [name, supply] : hosts) {
      const auto own = feed.sites.find(name);
      HostRecord& host = feed.hosts.at(name);
      if (name == site || own == feed.sites.end() || own->second.size() > 1 ||
          !own->second.contains(name)) {
        continue;
      }
      host.own_name_is_no_site = !accountant.has_entries_at(name, name, host);
    }
  }
}

// A host hands in a feed's entries in order. Those of its other feeds may go to other sources.
std::vector<std::string> AsRun::awaited_by(const SiteReport& site, const Feed& feed) const {
  std::vector<std::string> awaited;
  for (const HostReport& host : site.hosts) {
    const Spans open =
        host.account.lacked_spans & host.testimony.still_untold & site.account.lacked_spans;
    const auto heard = feed.handed_in_until.find(carrier_of(host.name));
    const bool is_unheard = !open.longer_than(1ms).empty() &&
                            (heard == feed.handed_in_until.end() || heard->second < open.hull().to);
    if (is_unheard || !(host.testimony.uncounted & site.account.lacked_spans).empty())
      awaited.emplace_back(carrier_of(host.name));
  }
  // An edge keeps its entries for a while after a source has them, in case that one dies.
  const Spans lost = site.account.unrecorded_spans & site.testimony.untold;
  const bool another_may_have_led =
      feed.sources.size() > 1 && !lost.longer_than(kStillOnItsWay).empty();
  if (another_may_have_led || (site.testimony.not_resumed & span_).total() > kSliver)
    awaited.emplace_back();
  return awaited;
}

std::vector<SiteReport> AsRun::sites(UtcTime now) {
  Span unsettled{now - kStillOnItsWay, now + kStillOnItsWay};
  if (now >= span_.to + kOverAfter) unsettled.from = std::max(unsettled.from, span_.to);
  std::vector<SiteReport> reports;
  for (auto& [feed_name, feed] : feeds_) {
    const FeedRecord record = record_of(feed, now);
    const Accountant accountant(record, all_of(feed.hosts), unsettled);
    settle_rows(feed, accountant, std::min(now, span_.to));
    const FeedTestimony testimony = accountant.testimony();
    for (const auto& [site, supplies] : feed.sites) {
      if (supplies.contains(site) && feed.hosts.at(site).own_name_is_no_site) continue;
      Accountant::Hosts hosts;
      for (const auto& [name, supply] : supplies) hosts[name] = &feed.hosts.at(name);
      SiteReport& report = reports.emplace_back(accountant.site(site, hosts, span_));
      report.feed = feed_name;
      for (HostReport& host : report.hosts) {
        host.supply = supplies.at(host.name);
        host.testimony = accountant.testimony(site, host.name, *hosts.at(host.name));
      }
      report.testimony = testimony;
      report.awaited = awaited_by(report, feed);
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
    Spans unrecorded;
    for (const SiteReport& site : sites) {
      if (site.feed != name) continue;
      unrecorded = unrecorded | site.account.unrecorded_spans;
      remark_on_unknowns(site, remarks);
    }
    const FeedRecord record = record_of(feed, kAllTime.to);
    const Axis axis(record, all_of(feed.hosts));
    const Air air(record, axis, {});
    for (const Span& span : axis.dates_of(air.apart.closed(kSliver)) & span_) {
      remarks.push_back(fmt::format(
          "{}: from {} to {} sites may not have been in step, as a source led that could not keep "
          "the last one's times",
          name, utc_text(span.from), utc_text(span.to)));
    }
    for (const Span& seam : axis.between_timelines()) {
      if (!axis.when(span_).meets(seam)) continue;
      const auto date_of = [&](UtcTime at) { return axis.dates_of(Span{at, at + 1ns}).hull(); };
      remarks.push_back(fmt::format(
          "{}: feed time began afresh between {} and {}; no clock measured that time", name,
          utc_text(date_of(seam.from - 1ns).to), utc_text(date_of(seam.to).from)));
    }
    // What is owed all the same is in the figures, and needs a remark only where it is unrecorded.
    const Spans missing = (feed.source_runs.missing_in(span_) - axis.dates_of(air.expected)) |
                          (axis.dates_of(air.untold) & unrecorded) |
                          (axis.dates_of(air.expected & axis.between_timelines()) & span_);
    for (const Span& span : missing.closed(kSliver)) {
      if (span.to < span.from + 1s) continue;
      remarks.push_back(fmt::format(
          "{}: no source's record here covers {} to {}; name another source's, or the edges' own",
          name, utc_text(span.from), utc_text(span.to)));
    }
  }
  return remarks;
}

}  // namespace lockstep
