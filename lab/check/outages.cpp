#include "lab/check/outages.h"

#include <algorithm>
#include <set>

#include "lab/check/input_cuts.h"

namespace lockstep::lab {
namespace {

constexpr Duration kRecovery = 2s;
/// What is left of the recovery for a source that returns, at a latency of 1.2 s.
constexpr Duration kSourceRecovery = 800ms;
constexpr Duration kStarvedWithin = 500ms;
constexpr double kMostLoss = 0.10;
/// A link must carry this many feeds to have room for headers, keyframes and repair.
constexpr double kLeastFeeds = 1.4;

bool stops_node(const Fault& fault) {
  return fault.kind == FaultKind::kKill || fault.kind == FaultKind::kPause ||
         fault.kind == FaultKind::kIsolate || fault.kind == FaultKind::kMute ||
         fault.kind == FaultKind::kDeafen || fault.kind == FaultKind::kDrain ||
         fault.kind == FaultKind::kRevoke;
}

bool stops_source(const Fault& fault) {
  return stops_node(fault) || fault.kind == FaultKind::kCutInput;
}

bool is_total(const Fault& fault) { return stops_source(fault) || fault.kind == FaultKind::kCut; }

bool has_room(double line_mbps, double feeds_mbps) {
  // Scenarios write 1.4 feeds with a few digits, which must not round to too little.
  return line_mbps * 1.000001 >= kLeastFeeds * feeds_mbps;
}

/// For the world's feed, on top of those that come before it.
bool is_too_thin(const World& world, const Fault& throttle) {
  const Line lines = world.nodes()[throttle.target].lines;
  if (throttle.line && lines > 1) return false;
  double feeds_mbps = 0;
  for (size_t feed = 0; feed <= world.feed(); ++feed) {
    if (world.may_have(throttle.target, feed)) feeds_mbps += world.feed_spec(feed).mbps;
  }
  return !has_room(throttle.limit.mbps.low * lines, feeds_mbps);
}

/// What all sources and relays together can send under `faults`.
double servers_mbps(const World& world, const std::vector<const Fault*>& faults) {
  double sum = 0;
  for (NodeIndex node = 0; node < world.first_edge(); ++node) {
    for (Line line = 0; line < world.nodes()[node].lines; ++line) {
      double mbps = world.nodes()[node].uplink_bps.value_or(INFINITY) / 1e6;
      for (const Fault* fault : faults) {
        if (!fault->hits({node, line})) continue;
        if (fault->kind == FaultKind::kThrottle) mbps = std::min(mbps, fault->limit.mbps.low);
        if (stops_node(*fault)) mbps = 0;
      }
      sum += mbps;
    }
  }
  return sum;
}

/// Servers must send a feed once for each edge, and once to a relay. This says whether throttles
/// leave them no room for that, after the feeds before. The first feed gives way to none.
bool is_crowded_out(const World& world, std::vector<const Fault*> faults) {
  if (world.feed() == 0) return false;
  double copies_mbps = 0;
  for (size_t feed = 0; feed <= world.feed(); ++feed)
    copies_mbps += world.feed_spec(feed).mbps * static_cast<double>(world.takers(feed) + 1);
  if (has_room(servers_mbps(world, faults), copies_mbps)) return false;
  std::erase_if(faults, [](const Fault* fault) { return fault->kind == FaultKind::kThrottle; });
  return has_room(servers_mbps(world, faults), copies_mbps);
}

bool may_excuse(const Fault& fault) {
  return is_total(fault) || fault.kind == FaultKind::kDegrade ||
         fault.kind == FaultKind::kDropLarge || fault.kind == FaultKind::kThrottle;
}

std::vector<bool> connected_nodes(const World& world, const std::vector<const Fault*>& faults) {
  std::vector<bool> connected(world.size());
  if (is_crowded_out(world, faults)) return connected;
  std::vector<NodeIndex> feeders;
  for (NodeIndex node = 0; world.nodes()[node].role == Role::kSource; ++node) {
    connected[node] = std::ranges::none_of(
        faults, [&](const Fault* fault) { return stops_source(*fault) && fault->nodes[node]; });
    if (connected[node]) feeders.push_back(node);
  }
  for (size_t i = 0; i < feeders.size(); ++i) {
    for (NodeIndex node = 0; node < world.size(); ++node) {
      if (connected[node] || world.nodes()[node].role == Role::kSource) continue;
      connected[node] = std::ranges::none_of(
          faults, [&](const Fault* fault) { return breaks_link(world, *fault, feeders[i], node); });
      if (connected[node] && node < world.first_edge()) feeders.push_back(node);
    }
  }
  return connected;
}

bool takes_out(const Record& record, const Fault& fault, NodeIndex source) {
  const World& world = *record.world;
  if (stops_source(fault) || fault.kind == FaultKind::kStopEncoder) return fault.target == source;
  // The stalls of a starved host are one failure, from the first on.
  if (fault.kind == FaultKind::kStall) {
    const auto stalls = [&](TrueTime from, TrueTime to) {
      return record.suffered(source, {FaultKind::kStall}, from, to);
    };
    return fault.target == source && stalls(fault.end + 1ms, fault.end + kStarvedWithin) &&
           !stalls(fault.begin - kStarvedWithin, fault.begin - 1ms);
  }
  for (NodeIndex node = 0; node < world.size(); ++node) {
    if (node != source && !breaks_link(world, fault, source, node)) return false;
  }
  return true;
}

bool takes_out_the_leader(const Record& record, const Fault& fault) {
  const World& world = *record.world;
  for (NodeIndex source = 0; world.nodes()[source].role == Role::kSource; ++source) {
    // One that has just given way still has frames under repair.
    const bool led = record.leads(source, fault.begin - 1ns) ||
                     record.leads(source, fault.begin - record.latency());
    if (led && takes_out(record, fault, source)) return true;
  }
  return false;
}

bool a_source_takes_over(const Record& record, const Outage& during) {
  return std::ranges::any_of(record.nodes, [&](const NodeRecord& node) {
    return last_up_to(node.leads, during.end) >= during.begin;
  });
}

/// A change of encoder may cost 500 ms and the wait for a keyframe.
void add_cut_overs(const Record& record, std::vector<std::vector<Outage>>& outages) {
  const Scenario& scenario = record.world->scenario();
  const Duration allowed = 500ms + from_seconds(scenario.feed.keyframe_every / scenario.feed.fps);
  for (const Fault& fault : record.faults) {
    if (!takes_out_the_leader(record, fault)) continue;
    // Frames still under repair when their source fails are part of the gap.
    const Outage outage{fault.begin, fault.begin + scenario.latency + allowed};
    // A leader that only half fails, and stays, changes no encoder.
    const bool is_whole = is_total(fault) || fault.kind == FaultKind::kStopEncoder;
    if (!is_whole && !a_source_takes_over(record, outage)) continue;
    for (std::vector<Outage>& list : outages) {
      list.insert(std::ranges::upper_bound(list, outage.begin, {}, &Outage::begin), outage);
    }
  }
}

/// Until when downloads fill both directions of the edge's only line, from `now` on.
TrueTime full_both_ways_until(const Record& record, NodeIndex edge, TrueTime now) {
  TrueTime in = now;
  TrueTime out = now;
  for (const Fault& fault : record.faults) {
    if (fault.kind != FaultKind::kDownload || !fault.covers(now)) continue;
    if (!fault.nodes[edge] && !fault.peers[edge]) continue;
    TrueTime& until = fault.nodes[edge] && !fault.upload ? in : out;
    until = std::max(until, fault.end);
  }
  const bool throttled = record.suffered(edge, {FaultKind::kThrottle}, now, now);
  return throttled && record.world->nodes()[edge].lines == 1 ? std::min(in, out) : now;
}

/// An edge that starts behind a line that is full both ways cannot know the time. It may wait, if
/// it says so.
void allow_waiting_for_the_time(const Record& record, NodeIndex edge, std::vector<Outage>& list) {
  for (Outage& outage : list) {
    if (!record.suffered(edge, {FaultKind::kKill, FaultKind::kDrain}, outage.end, outage.end))
      continue;
    const TrueTime until = full_both_ways_until(record, edge, outage.end);
    if (until > outage.end && last_up_to(record.nodes[edge].complaints, until) >= outage.end) {
      outage.end = until;
    }
  }
}

}  // namespace

bool breaks_link(const World& world, const Fault& fault, NodeIndex one, NodeIndex other) {
  const bool at_an_end = fault.nodes[one] || fault.nodes[other];
  switch (fault.kind) {
    case FaultKind::kCut:
      return fault.joins(one, other);
    case FaultKind::kDegrade:
      return fault.joins(one, other) && fault.loss > kMostLoss;
    case FaultKind::kDropLarge:
      return fault.joins(one, other) && fault.bytes < kDefaultPacketBytes;
    case FaultKind::kThrottle:
      return at_an_end && is_too_thin(world, fault);
    default:
      return at_an_end && stops_source(fault);
  }
}

bool blocks_link(const World& world, const Fault& fault, NodeIndex one, NodeIndex other) {
  const bool silences = fault.kind == FaultKind::kStall || (fault.kind == FaultKind::kLineDown &&
                                                            world.nodes()[fault.target].lines == 1);
  return silences ? fault.nodes[one] || fault.nodes[other] : breaks_link(world, fault, one, other);
}

std::vector<std::vector<Outage>> find_outages(const Record& record) {
  const World& world = *record.world;
  std::vector<Fault> faults;
  std::ranges::copy_if(record.faults, std::back_inserter(faults), may_excuse);
  std::ranges::move(outages_of_legs(record), std::back_inserter(faults));
  std::set<TrueTime> changes;
  for (const Fault& fault : faults) changes.insert({fault.begin, fault.end});
  changes.erase(kEndOfTime);

  std::vector<std::vector<Outage>> outages(world.size());
  for (const TrueTime now : changes) {
    std::vector<const Fault*> active;
    for (const Fault& fault : faults) {
      if (fault.covers(now)) active.push_back(&fault);
    }
    const std::vector<bool> connected = connected_nodes(world, active);
    std::erase_if(active, [](const Fault* fault) { return !is_total(*fault); });
    const std::vector<bool> in_touch = connected_nodes(world, active);
    const bool no_source = std::ranges::none_of(connected, std::identity{});
    const Duration grace =
        no_source ? std::max(kRecovery, world.scenario().latency + kSourceRecovery) : kRecovery;
    for (NodeIndex node = world.first_edge(); node < world.size(); ++node) {
      std::vector<Outage>& list = outages[node];
      const bool open = !list.empty() && list.back().end == kEndOfTime;
      if (open && connected[node]) list.back().end = now;
      if (!open && !connected[node]) list.push_back({.begin = now, .total = !in_touch[node]});
      if (!connected[node]) list.back().grace = std::max(list.back().grace, grace);
    }
  }
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    allow_waiting_for_the_time(record, edge, outages[edge]);
  }
  if (world.encoders() > 1) add_cut_overs(record, outages);
  return outages;
}

}  // namespace lockstep::lab
