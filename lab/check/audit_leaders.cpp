#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "lab/check/outages.h"
#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

constexpr NodeIndex kSource = 0;
constexpr NodeIndex kStandby = 1;
constexpr Duration kLongestRivalry = 1s;

bool can_meet(const Record& record, TrueTime now) {
  const auto works = [&](NodeIndex one, NodeIndex other) {
    return std::ranges::none_of(record.faults, [&](const Fault& fault) {
      return fault.covers(now) && blocks_link(*record.world, fault, one, other);
    });
  };
  bool joined = works(kSource, kStandby);
  for (NodeIndex relay = kStandby + 1; relay < record.world->first_edge(); ++relay) {
    joined = joined || (works(kSource, relay) && works(relay, kStandby));
  }
  return joined;
}

}  // namespace

void audit_leaders(const Record& record, Report& report, Breaches& breaches) {
  const TrueTime end =
      std::min(record.world->run_end(), at_second(report.seconds) + record.latency());
  std::set<TrueTime> changes{end};
  for (const Fault& fault : record.faults) changes.insert({fault.begin, fault.end});
  for (const NodeIndex source : {kSource, kStandby}) {
    changes.insert(record.nodes[source].leads.begin(), record.nodes[source].leads.end());
    changes.insert(record.nodes[source].yields.begin(), record.nodes[source].yields.end());
  }
  changes.erase(changes.upper_bound(end), changes.end());

  Duration longest{};
  TrueTime worst_since{};
  TrueTime since = kEndOfTime;
  for (const TrueTime now : changes) {
    if (now - since > longest) std::tie(longest, worst_since) = std::pair(now - since, since);
    const bool rivals =
        record.leads(kSource, now) && record.leads(kStandby, now) && can_meet(record, now);
    since = rivals ? std::min(since, now) : kEndOfTime;
  }
  report.two_leaders_ms = to_ms(longest);
  if (longest > kLongestRivalry) {
    breaches.add({"two_leaders", "the sources", 1, worst_since,
                  fmt::format("both led for {:.0f} ms", to_ms(longest))});
  }
}

}  // namespace lockstep::lab
