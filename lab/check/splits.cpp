#include "lab/check/splits.h"

#include <algorithm>
#include <set>

namespace lockstep::lab {
namespace {

constexpr NodeIndex kSources = 2;
constexpr Duration kRecovery = 2s;
/// A stall is logged so long after its first frame was due, at the latest.
constexpr Duration kLoggedWithin = 500ms;

struct Span {
  TrueTime begin{};
  TrueTime end = kEndOfTime;
};

/// The nodes that some chain of working links and relays joins to `source`.
std::vector<bool> side_of(const World& world, const std::vector<const Fault*>& faults,
                          NodeIndex source) {
  std::vector<bool> side(world.size());
  side[source] = true;
  std::vector<NodeIndex> servers{source};
  for (size_t next = 0; next < servers.size(); ++next) {
    for (NodeIndex node = 0; node < world.size(); ++node) {
      const auto breaks = [&](const Fault* fault) {
        return fault->kind != FaultKind::kCutInput &&
               breaks_link(world, *fault, servers[next], node);
      };
      if (side[node] || !world.may_have(node, world.feed()) || std::ranges::any_of(faults, breaks))
        continue;
      side[node] = true;
      if (node < world.first_edge()) servers.push_back(node);
    }
  }
  return side;
}

/// Which nodes reach only a source that has under half of the running relays and edges. With just
/// half, it is the standby that must give way.
std::vector<bool> smaller_sides(const Record& record, TrueTime now) {
  const World& world = *record.world;
  std::vector<const Fault*> faults;
  for (const Fault& fault : record.faults) {
    if (fault.covers(now)) faults.push_back(&fault);
  }
  const std::array sides{side_of(world, faults, 0), side_of(world, faults, 1)};
  std::vector<bool> smaller(world.size());
  if (sides[0][1]) return smaller;

  std::array<bool, kSources> is_smaller{};
  for (NodeIndex source = 0; source < kSources; ++source) {
    int lead = 0;
    for (NodeIndex node = kSources; node < world.size(); ++node) {
      if (world.may_have(node, world.feed()) &&
          !record.suffered(node, {FaultKind::kKill, FaultKind::kDrain}, now, now))
        lead += sides.at(source)[node] ? 1 : -1;
    }
    is_smaller.at(source) = lead < static_cast<int>(source);
  }
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    smaller[edge] = (!sides[0][edge] || is_smaller[0]) && (!sides[1][edge] || is_smaller[1]);
  }
  return smaller;
}

std::vector<std::vector<Span>> times_on_smaller_sides(const Record& record) {
  const World& world = *record.world;
  std::set<TrueTime> changes;
  for (const Fault& fault : record.faults) changes.insert({fault.begin, fault.end});
  changes.erase(kEndOfTime);
  std::vector<std::vector<Span>> splits(world.size());
  for (const TrueTime now : changes) {
    const std::vector<bool> smaller = smaller_sides(record, now);
    for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
      const bool is_open = !splits[edge].empty() && splits[edge].back().end == kEndOfTime;
      if (is_open && !smaller[edge]) splits[edge].back().end = now;
      if (!is_open && smaller[edge]) splits[edge].push_back({now});
    }
  }
  return splits;
}

/// The whole of the stall that the edge was in when it logged that line.
Span stall_around(const NodeRecord& edge, TrueTime line) {
  std::vector<TrueTime> ends = edge.resumes;
  for (const NumberedLine& playing : edge.playings) ends.push_back(playing.when);
  std::ranges::sort(ends);
  const auto end = std::ranges::upper_bound(ends, line);
  return {*std::ranges::lower_bound(edge.stalls, last_up_to(ends, line)) - kLoggedWithin,
          end != ends.end() ? *end : kEndOfTime};
}

}  // namespace

std::vector<std::vector<Outage>> find_stalls_in_splits(const Record& record) {
  const World& world = *record.world;
  std::vector<std::vector<Outage>> stalls(world.size());
  const auto has_logged = [](const NodeRecord& node) { return !node.stalls_for_lease.empty(); };
  if (!world.scenario().source.standby || std::ranges::none_of(record.nodes, has_logged))
    return stalls;

  const std::vector<std::vector<Span>> splits = times_on_smaller_sides(record);
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    for (const TrueTime line : record.nodes[edge].stalls_for_lease) {
      const Span stall = stall_around(record.nodes[edge], line);
      for (const Span& split : splits[edge]) {
        const TrueTime limit = split.end == kEndOfTime ? kEndOfTime : split.end + kRecovery;
        const Outage both{std::max(stall.begin, split.begin), std::min(stall.end, limit)};
        if (both.begin < both.end) stalls[edge].push_back(both);
      }
    }
  }
  return stalls;
}

}  // namespace lockstep::lab
