#include "app/plan/rights_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace lockstep {
namespace {

using RightsByEdge = std::map<std::string, std::vector<RightChange>, std::less<>>;

RightsByEdge rights_by_edge(const Rights& table) {
  RightsByEdge rights;
  for (const Rights::Grant& grant : table.grants) {
    for (const std::string& holder : grant.holders) {
      for (const std::string& edge : table.edges_of(holder)) {
        rights[edge].push_back({edge, grant.feed, grant.period});
      }
    }
  }
  return rights;
}

bool covers(const RightsByEdge& rights, const RightChange& wanted) {
  const auto is_enough = [&](const RightChange& held) {
    return stands_for(held.feed, wanted.feed) && held.period.from <= wanted.period.from &&
           wanted.period.until <= held.period.until;
  };
  const auto has_it = [&](std::string_view edge) {
    const auto held = rights.find(edge);
    return held != rights.end() && std::ranges::any_of(held->second, is_enough);
  };
  for (auto wide = rights.lower_bound(kEvery); wide != rights.end() && is_wide(wide->first);
       ++wide) {
    if (stands_for(wide->first, wanted.edge) && has_it(wide->first)) return true;
  }
  return has_it(wanted.edge);
}

/// A plan revokes only the hosts that its own folder knows of.
std::string describe_replacement(const Rights& from, const Rights& to) {
  std::string lines = describe_changes(from, to);
  for (const Rights::Host& host : from.hosts) {
    if (to.hosts.empty() || std::ranges::count(to.hosts, host.name, &Rights::Host::name) > 0)
      continue;
    lines += fmt::format("  {} leaves the plan; revoke its key, if that is not done\n", host.name);
  }
  return lines;
}

/// Among the tables of release 0.1.0 the last one signed holds, and none says what it was made
/// from. Returns the version of the one in force, if `next` is or follows from a later one.
UtcTime superseded_of_first_release(std::span<const ControlRecord> running,
                                    const SignedRights& next) {
  for (const SignedRights& table : SignedRights::standing(running)) {
    if (table.is_of_first_release && next.lineage.covers(table.version)) return table.version;
  }
  return {};
}

}  // namespace

std::vector<RightChange> changes_between(const Rights& from, const Rights& to) {
  const RightsByEdge before = rights_by_edge(from);
  const RightsByEdge after = rights_by_edge(to);
  std::vector<RightChange> changes;
  for (const bool is_gain : {true, false}) {
    for (const auto& [edge, rights] : is_gain ? after : before) {
      for (const RightChange& right : rights) {
        if (!covers(is_gain ? before : after, right)) {
          changes.push_back({edge, right.feed, right.period, is_gain});
        }
      }
    }
  }
  return changes;
}

std::string describe(std::span<const RightChange> changes) {
  std::map<std::string, std::vector<std::string>> edges_by_change;
  for (const RightChange& change : changes) {
    std::vector<std::string>& edges = edges_by_change[fmt::format(
        "{}{} is {}", change.feed == kEvery ? "every feed" : change.feed,
        period_text(change.period), change.is_gain ? "granted to" : "withdrawn from")];
    const std::string edge = change.edge == kEvery ? "every edge" : change.edge;
    if (edges.empty() || edges.back() != edge) edges.push_back(edge);
  }
  std::string lines;
  for (const auto& [change, edges] : edges_by_change) {
    lines += fmt::format("  {} {}\n", change, fmt::join(edges, ", "));
  }
  return lines;
}

std::string describe_changes(const Rights& from, const Rights& to) {
  std::string lines = describe(changes_between(from, to));
  for (const Rights::Site& site : from.sites) {
    // A region is a site only while it has rights, which are described above.
    if (std::ranges::count(from.hosts, site.name, &Rights::Host::region) > 0) continue;
    const std::vector<std::string> kept = to.edges_of(site.name);
    for (const std::string& node : site.nodes) {
      if (std::ranges::count(kept, node) == 0) {
        lines += fmt::format("  {} is no longer a host of {}\n", node, site.name);
      }
    }
  }
  for (const Rights::TrustedClock& clock : from.trusted_clocks) {
    if (std::ranges::count(to.trusted_clocks, clock) == 0) {
      lines += fmt::format("  the clock of {} is no longer trusted\n", clock.node);
    }
  }
  return lines;
}

bool is_same_plan(Rights one, const Rights& other) {
  one.planned_at = other.planned_at;
  one.applied_at = other.applied_at;
  one.server_keys = other.server_keys;
  return one == other;
}

FiledRights FiledRights::of(std::span<const ControlRecord> running,
                            const std::vector<ControlRecord>& file) {
  const std::optional<SignedRights> held = SignedRights::together(running);
  const std::optional<SignedRights> next = SignedRights::together(without_overruling(file));
  if (!next) return {Kind::kNothingNew};
  if (!held) return {Kind::kSuccessor};
  if (held->is_or_covers(next->version)) {
    const Rights& filed = next->rights;
    // A plan that is applied is meant to override the hosts' files.
    const bool is_overtaken =
        filed.is_complete &&
        std::max(filed.planned_at, held->rights.applied_at) < held->rights.planned_at;
    std::string changes = is_overtaken ? describe_replacement(held->rights, filed) : "";
    return {changes.empty() ? Kind::kNothingNew : Kind::kOvertaken, std::move(changes)};
  }
  // Tables that its maker did not know of are harmless if they add nothing to those that it did,
  // and take nothing from the file's.
  std::vector<ControlRecord> known;
  const UtcTime superseded = superseded_of_first_release(running, *next);
  std::ranges::copy_if(running, std::back_inserter(known), [&](const ControlRecord& record) {
    return record.kind == RecordKind::kOverruling || next->is_or_lists(record.version) ||
           record.version == superseded;
  });
  if (known.size() == running.size()) return {Kind::kSuccessor};
  std::vector<ControlRecord> all = without_overruling(file);
  all.insert(all.end(), running.begin(), running.end());
  const auto says_the_same = [](const std::optional<Rights>& one, const Rights& other) {
    return one && describe_changes(*one, other).empty() && describe_changes(other, *one).empty();
  };
  if (says_the_same(Rights::from_pages(known), held->rights) &&
      says_the_same(Rights::from_pages(all), next->rights)) {
    return {Kind::kSuccessor};
  }
  return {Kind::kUnforeseen, describe_replacement(held->rights, next->rights)};
}

}  // namespace lockstep
