#include <fmt/format.h>

#include <algorithm>

#include "lab/check/input_lag.h"
#include "lab/check/outages.h"
#include "lab/check/reach.h"
#include "lab/check/splits.h"

namespace lockstep::lab {
namespace {

constexpr std::uint64_t kFramesForOneMiss = 1000;
/// Frames captured this long after a fault still count as around it.
constexpr Duration kAftermath = 2s;
/// A hole this long must be reported as a stall by the time that it is this long.
constexpr Duration kStallAfter = 500ms;

std::optional<TrueTime> first_between(const std::vector<TrueTime>& times, TrueTime from,
                                      TrueTime to) {
  const auto found = std::ranges::lower_bound(times, from);
  return found != times.end() && *found <= to ? std::optional(*found) : std::nullopt;
}

/// When the edge reported the stall that it was in at `time`.
std::optional<TrueTime> stalled_since(const NodeRecord& edge, TrueTime time) {
  TrueTime played = last_up_to(edge.resumes, time);
  // After a restart, that is the only line to end a stall.
  for (const NumberedLine& playing : edge.playings) {
    if (playing.when < time) played = std::max(played, playing.when);
  }
  // Later lines of one stall only change its cause.
  return first_between(edge.stalls, played, time);
}

class DeliveryAudit {
 public:
  DeliveryAudit(const Record& record, Measured measured, Report& report, Breaches& breaches)
      : record_(record),
        world_(*record.world),
        measured_(measured),
        report_(report),
        breaches_(breaches),
        outages_(find_outages(record)),
        stalls_in_splits_(find_stalls_in_splits(record)),
        misses_(world_.size()) {}

  void run() {
    HostFigures hosts;
    std::vector<std::pair<NodeIndex, EdgeReport>> sites;
    for (NodeIndex edge = world_.first_edge(); edge < world_.size(); ++edge) {
      EdgeReport& host = report_.edges[edge - world_.first_edge()];
      const std::optional<NodeIndex> twin = world_.nodes()[edge].twin;
      misses_[edge] = count_frames([&](size_t slot) { return fate_at(edge, slot); }, host);
      hosts = {hosts.due + host.due, hosts.missed + host.missed,
               std::max(hosts.missed_at_worst, host.missed)};
      if (!twin) {
        sites.emplace_back(edge, host);
      } else if (*twin < edge) {
        misses_[edge].clear();
      } else {
        EdgeReport& site = sites.emplace_back(edge, EdgeReport{.name = host.name}).second;
        misses_[edge] = count_frames([&](size_t slot) { return fate_at(edge, *twin, slot); }, site);
      }
      for (const Outage& outage : outages_[edge]) audit_outage(edge, outage);
    }
    explain_misses(sites);
    for (const auto& [edge, site] : sites) {
      add_to_totals(edge, site);
      if (sites.size() < report_.edges.size()) {
        report_.sites.push_back(site);
        report_.hosts = hosts;
      } else {
        report_.edges[edge - world_.first_edge()] = site;
      }
    }
    for (const Fault& fault : record_.faults) report_.faults.push_back(audit_fault(fault));
  }

 private:
  /// What became of one frame at a host or a site.
  struct Fate {
    bool owed = false;
    bool played = false;
    bool keyframe = false;
    /// It would be owed, but for a cut.
    bool is_cut = false;
    /// It would be owed, but for a logged stall on the smaller side of a split.
    bool is_in_split = false;
  };

  [[nodiscard]] bool is_excused(NodeIndex edge, TrueTime deadline) const {
    return std::ranges::any_of(outages_[edge],
                               [&](const Outage& outage) { return outage.excuses(deadline); });
  }

  [[nodiscard]] bool is_stalled_in_split(NodeIndex edge, TrueTime deadline) const {
    return std::ranges::any_of(stalls_in_splits_[edge],
                               [&](const Outage& stall) { return stall.excuses(deadline); });
  }

  [[nodiscard]] Fate fate_at(NodeIndex edge, size_t slot) const {
    const NodeRecord& node = record_.nodes[edge];
    const bool played = node.has(slot);
    const TrueTime deadline = record_.deadline(slot);
    // An edge that is stopped inside a frame's window may still have been going to play it.
    const bool cut_short = !played && was_stopped(edge, deadline, deadline + kWindow);
    const bool is_sent_too_late = !played && record_.slots[slot].any().slack > slack_of(record_);
    const bool is_due = !record_.slots[slot].forgone && !is_sent_too_late && !cut_short &&
                        !is_excused(edge, deadline) && !awaited_keyframe(record_, node, slot);
    const bool is_cut = is_due && node.cut_slots.contains(slot);
    const bool is_in_split = is_due && !is_cut && !played && is_stalled_in_split(edge, deadline);
    return {
        .owed = is_due && !is_cut && !is_in_split,
        .played = played,
        .keyframe = played && record_.slots[slot].by_encoder[node.outputs[slot].encoder].keyframe,
        .is_cut = is_cut,
        .is_in_split = is_in_split};
  }

  /// A site owes what either host owes. Where its legs were really merged, only that counts.
  [[nodiscard]] Fate fate_at(NodeIndex edge, NodeIndex twin, size_t slot) const {
    const Fate one = fate_at(edge, slot);
    const Fate other = fate_at(twin, slot);
    const auto merged = record_.merged.find(edge);
    const bool played =
        merged == record_.merged.end() ? one.played || other.played : merged->second.has(slot);
    return {one.owed || other.owed, played, played && (one.keyframe || other.keyframe),
            one.is_cut || other.is_cut, one.is_in_split || other.is_in_split};
  }

  /// Returns the slots that were missed.
  std::vector<size_t> count_frames(const auto& fate_of, EdgeReport& edge) const {
    std::vector<size_t> misses;
    bool spoiled = false;
    for (size_t slot = measured_.begin; slot < measured_.end; ++slot) {
      const Fate fate = fate_of(slot);
      if (fate.keyframe) spoiled = false;
      if (!fate.owed) {
        edge.excused += fate.played ? 0 : 1;
        edge.lost_in_cuts += fate.is_cut && !fate.played ? 1 : 0;
        edge.lost_in_splits += fate.is_in_split && !fate.played ? 1 : 0;
        continue;
      }
      ++edge.due;
      if (!fate.played) misses.push_back(slot);
      spoiled = spoiled || !fate.played;
      if (spoiled) edge.spoiled_seconds += 1 / world_.scenario().feed.fps;
    }
    edge.missed = misses.size();
    return misses;
  }

  void explain_misses(std::vector<std::pair<NodeIndex, EdgeReport>>& sites) const {
    std::vector<std::pair<size_t, size_t>> by_slot;
    for (size_t place = 0; place < sites.size(); ++place) {
      for (const size_t slot : misses_[sites[place].first]) by_slot.emplace_back(slot, place);
    }
    std::ranges::sort(by_slot);
    Reach reach(record_);
    for (const auto& [slot, place] : by_slot) {
      auto& [edge, site] = sites[place];
      const std::optional<Duration> spare =
          std::max(reach.time_to_spare(edge, slot),
                   reach.time_to_spare(world_.nodes()[edge].twin.value_or(edge), slot));
      if (spare) site.most_to_spare_ms = std::max(site.most_to_spare_ms, {to_ms(*spare)});
      site.undeliverable += spare ? 0 : 1;
    }
  }

  void add_to_totals(NodeIndex edge, const EdgeReport& site) {
    report_.due += site.due;
    report_.missed += site.missed;
    report_.undeliverable += site.undeliverable;
    report_.lost_in_cuts += site.lost_in_cuts;
    report_.lost_in_splits += site.lost_in_splits;
    report_.not_played += site.missed + site.excused;
    report_.not_played_at_worst_edge =
        std::max(report_.not_played_at_worst_edge, site.missed + site.excused);
    report_.spoiled_seconds = std::max(report_.spoiled_seconds, site.spoiled_seconds);
    if (site.missed == 0) return;
    const double share = static_cast<double>(site.missed) / static_cast<double>(site.due);
    report_.worst_edge_percent = std::min(report_.worst_edge_percent, 100 * (1 - share));
    if (site.missed > report_.missed_at_worst_edge) {
      report_.missed_at_worst_edge = site.missed;
      report_.worst_edge = site.name;
    }
    if (site.missed * kFramesForOneMiss <= site.due) return;
    std::string detail = fmt::format("it missed {} of {} frames", site.missed, site.due);
    if (site.undeliverable > 0)
      detail += fmt::format("; no path could deliver {}", site.undeliverable);
    if (site.most_to_spare_ms) {
      detail += fmt::format("; the best path had up to {:.0f} ms to spare", *site.most_to_spare_ms);
    }
    breaches_.add(
        {.kind = "missed",
         .node = site.name,
         .count = site.missed,
         .when = record_.deadline(misses_[edge].front()),
         .detail = detail,
         .unavoidable = (site.missed - site.undeliverable) * kFramesForOneMiss <= site.due});
  }

  void audit_outage(NodeIndex edge, const Outage& outage) {
    if (outage.grace == Duration{}) return;
    OutageReport result{
        .node = world_.nodes()[edge].name, .begin = outage.begin, .end = outage.end};
    const NodeRecord& node = record_.nodes[edge];
    const bool running =
        !was_stopped(edge, outage.begin - outage.grace, outage.begin + kStallAfter);
    const bool was_playing = node.first_slot && record_.deadline(*node.first_slot) < outage.begin;
    if (outage.total && running && was_playing) {
      if (const auto lost = first_between(node.lost_contacts, outage.begin, outage.end + 500ms)) {
        result.lost_contact_ms = to_ms(*lost - outage.begin);
      } else if (record_.suffered(edge, {FaultKind::kIsolate, FaultKind::kMute, FaultKind::kDeafen},
                                  outage.begin, outage.begin)) {
        // Otherwise some relay may still have answered it.
        result.lost_contact_ms = to_ms(std::min(outage.end, world_.run_end()) - outage.begin);
      }
      audit_stall(edge, outage, result);
    }
    audit_recovery(edge, outage, result);
    report_.lost_contact_ms = std::max(report_.lost_contact_ms, result.lost_contact_ms);
    report_.stall_ms = std::max(report_.stall_ms, result.stall_ms);
    report_.recovery_ms = std::max(report_.recovery_ms, result.recovery_ms);
    report_.outages.push_back(std::move(result));
  }

  /// An edge runs dry at the deadline of the first frame of a long hole.
  [[nodiscard]] std::optional<TrueTime> ran_dry(const NodeRecord& node,
                                                const Outage& outage) const {
    const size_t end = std::min(record_.slot_due_from(outage.end + outage.grace), measured_.end);
    size_t hole = record_.slot_due_from(outage.begin);
    for (size_t slot = hole; slot < end; ++slot) {
      if (node.has(slot)) {
        hole = slot + 1;
      } else if (record_.deadline(slot) - record_.deadline(hole) >= kStallAfter) {
        if (const std::optional<TrueTime> since = silent_since(node, hole)) return since;
      }
    }
    return std::nullopt;
  }

  /// An edge that follows a lagging source comes to a hole later than the others. It may also leap
  /// over it when the two meet, and is then never dry.
  [[nodiscard]] std::optional<TrueTime> silent_since(const NodeRecord& node, size_t hole) const {
    size_t before = hole;
    while (before > 0 && !node.has(before)) --before;
    size_t after = hole;
    while (after < node.outputs.size() && !node.has(after)) ++after;
    const TrueTime since = no_sooner(record_.deadline(hole), node, before);
    if (node.has(after) && record_.output_time(node, after) + kWindow < since + kStallAfter)
      return std::nullopt;
    return since;
  }

  /// `when`, or the edge's output of that slot if that is later.
  [[nodiscard]] TrueTime no_sooner(TrueTime when, const NodeRecord& node, size_t slot) const {
    return node.has(slot) ? std::max(when, record_.output_time(node, slot)) : when;
  }

  [[nodiscard]] bool was_stopped(NodeIndex edge, TrueTime from, TrueTime to) const {
    return record_.suffered(edge, {FaultKind::kKill, FaultKind::kPause, FaultKind::kDrain}, from,
                            to);
  }

  /// A program that has started afresh knows of no stall, and says "playing" instead of "resume".
  [[nodiscard]] bool says_it_plays(NodeIndex edge, TrueTime since, TrueTime when) const {
    const NodeRecord& node = record_.nodes[edge];
    const TrueTime limit = when + kStallAfter;
    return first_between(node.resumes, since, limit) ||
           std::ranges::any_of(node.playings, [&](const NumberedLine& playing) {
             const auto stall = stalled_since(node, playing.when);
             return stall && playing.when >= since && playing.when <= limit &&
                    record_.suffered(edge, {FaultKind::kKill, FaultKind::kDrain}, *stall,
                                     playing.when);
           });
  }

  void audit_stall(NodeIndex edge, const Outage& outage, OutageReport& result) {
    const NodeRecord& node = record_.nodes[edge];
    const std::optional<TrueTime> dry = ran_dry(node, outage);
    if (!dry || was_stopped(edge, outage.begin, *dry + kStallAfter)) return;
    if (first_between(node.slate_outputs, *dry - kStallAfter,
                      *dry + kStallAfter + record_.latency()))
      return;
    if (const auto since = stalled_since(node, *dry + kStallAfter)) {
      result.stall_ms = to_ms(std::max(*since - *dry, Duration{}));
    } else {
      breaches_.add({"no_stall", result.node, 1, *dry, "it ran dry and reported no stall"});
    }
  }

  void audit_recovery(NodeIndex edge, const Outage& outage, OutageReport& result) {
    const TrueTime limit = outage.end + outage.grace;
    const auto overlaps = [&](const Outage& other) {
      return &other != &outage && other.begin <= limit && other.end >= outage.end;
    };
    const size_t first_owed = record_.slot_due_from(limit);
    if (first_owed >= measured_.end || record_.deadline(first_owed) > limit + 100ms ||
        std::ranges::any_of(outages_[edge], overlaps) || is_stalled_in_split(edge, limit)) {
      return;
    }
    // It is back with the frame that ends the last hole to begin before the limit.
    const NodeRecord& node = record_.nodes[edge];
    const size_t first_after = record_.slot_due_from(outage.end);
    size_t back = first_owed;
    while (back > first_after && node.has(back - 1)) --back;
    if (back == first_owed && back > first_after && node.has(back - 2)) return;  // A stray miss.
    while (back < measured_.end && !node.has(back)) ++back;
    const TrueTime when = record_.deadline(std::min(back, record_.slots.size() - 1));
    result.recovery_ms = back == first_after ? 0 : to_ms(when - outage.end);
    if (back > first_owed && !awaited_keyframe(record_, node, first_owed) &&
        !node.cut_slots.contains(back - 1)) {
      breaches_.add({"slow_recovery", result.node, 1, outage.end,
                     fmt::format("it took {:.0f} ms or more to play again", *result.recovery_ms)});
    } else if (result.stall_ms && node.has(back) &&
               !says_it_plays(edge, outage.begin, no_sooner(when, node, back))) {
      breaches_.add({"no_resume", result.node, 1, when, "it played again and did not say so"});
    }
  }

  [[nodiscard]] std::uint64_t missed_after(NodeIndex edge, TrueTime from, TrueTime change) const {
    const auto first_due = [&](TrueTime time) {
      return std::ranges::lower_bound(misses_[edge], time, {},
                                      [this](size_t slot) { return record_.deadline(slot); });
    };
    return first_due(change + record_.latency() + kAftermath) - first_due(from);
  }

  [[nodiscard]] std::optional<NodeIndex> parent_at(NodeIndex node, TrueTime time) const {
    const auto& parents = record_.nodes[node].parents;
    const auto after =
        std::ranges::upper_bound(parents, time, {}, &std::pair<TrueTime, std::string>::first);
    return after == parents.begin() ? std::nullopt : world_.find(after[-1].second);
  }

  [[nodiscard]] bool lost_its_feed(NodeIndex node, const Fault& fault) const {
    for (NodeIndex hops = 0; hops < world_.first_edge(); ++hops) {
      const std::optional<NodeIndex> parent = parent_at(node, fault.begin - 1ns);
      if (!parent) return false;
      if (blocks_link(world_, fault, *parent, node)) return true;
      node = *parent;
    }
    return false;
  }

  [[nodiscard]] FaultReport audit_fault(const Fault& fault) const {
    FaultReport result{.what = fmt::format("{} {}{}{}", to_string(fault.kind), fault.node,
                                           fault.peer.empty() ? "" : " / ", fault.peer),
                       .begin = fault.begin};
    const TrueTime settled = fault.begin + record_.latency() + kAftermath;
    for (NodeIndex edge = world_.first_edge(); edge < world_.size(); ++edge) {
      const std::uint64_t at_first = missed_after(edge, fault.begin, fault.begin);
      const std::uint64_t missed =
          at_first + missed_after(edge, std::max(settled, fault.end), fault.end);
      result.missed += missed;
      result.missed_at_worst_edge = std::max(result.missed_at_worst_edge, missed);
      if (fault.nodes[edge] && fault.peer.empty()) continue;
      if (is_excused(edge, fault.begin) || !lost_its_feed(edge, fault)) continue;
      ++result.failovers;
      if (at_first == 0) ++result.clean_failovers;
      const std::optional<NodeIndex> taker = parent_at(edge, settled);
      if (taker && taker != parent_at(edge, fault.begin - 1ns)) {
        ++result.orphans_taken[world_.nodes()[*taker].name];
      }
    }
    return result;
  }

  const Record& record_;
  const World& world_;
  Measured measured_;
  Report& report_;
  Breaches& breaches_;
  std::vector<std::vector<Outage>> outages_;
  std::vector<std::vector<Outage>> stalls_in_splits_;
  /// By each site's first host: the slots that the site owed and missed.
  std::vector<std::vector<size_t>> misses_;
};

}  // namespace

void audit_delivery(const Record& record, Measured measured, Report& report, Breaches& breaches) {
  DeliveryAudit(record, measured, report, breaches).run();
}

}  // namespace lockstep::lab
