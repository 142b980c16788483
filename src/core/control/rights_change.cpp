#include "core/control/rights_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/base/taker_name.h"
#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

using Holders = std::vector<std::string>;
/// By feed.
using Periods = std::map<std::string, std::set<Period>, std::less<>>;

class Holdings {
 public:
  explicit Holdings(const Rights& table) : by_edge(table.holders_by_edge()) {
    for (const Rights::Grant& grant : table.grants) {
      for (const std::string& holder : grant.holders)
        by_holder_[holder].emplace_back(std::span(&grant.feed, 1), grant.period);
    }
    for (const Rights::MatchGrant& grant : table.match_grants) {
      const Rights::Match* match = table.find_match(grant.match);
      if (match == nullptr) continue;
      for (const std::string& holder : grant.holders)
        by_holder_[holder].emplace_back(match->feeds, match->right());
    }
  }

  [[nodiscard]] Periods of(const Holders& holders) const {
    Periods periods;
    for (const std::string& holder : holders) {
      const auto held = by_holder_.find(holder);
      if (held == by_holder_.end()) continue;
      for (const auto& [feeds, period] : held->second) {
        for (const std::string& feed : feeds) periods[feed].insert(period);
      }
    }
    return periods;
  }

  std::map<std::string, Holders> by_edge;

 private:
  std::map<std::string_view, std::vector<std::pair<std::span<const std::string>, Period>>>
      by_holder_;
};

bool covers(const Periods& held, std::string_view feed, const Period& wanted) {
  const auto is_enough = [&](const Period& period) { return period.covers(wanted); };
  return std::ranges::any_of(std::array{feed, kEvery}, [&](std::string_view name) {
    const auto periods = held.find(name);
    return periods != held.end() &&
           (periods->second.contains(wanted) || std::ranges::any_of(periods->second, is_enough));
  });
}

void note_kept(RightChange& loss, const std::string& edge, const Periods& held) {
  for (const auto& [feed, periods] : held) {
    if (feed != loss.feed && feed != kEvery && loss.feed != kEvery) continue;
    for (const Period& period : periods) {
      // Matches that follow each other overlap by a few seconds, which is nothing kept.
      if (loss.period.covers(period) || period.covers(loss.period))
        loss.kept.push_back({{edge}, feed, period});
    }
  }
}

/// A wide right that gives way to narrower ones takes nothing from those who hold these.
void find_kept(const Holdings& after, std::vector<RightChange>& changes) {
  std::map<std::string, Periods> own;
  for (const auto& [edge, holders] : after.by_edge) own[edge] = after.of(holders);
  const std::string everyone(kEvery);
  for (RightChange& loss : changes) {
    if (loss.is_gain) continue;
    if (std::ranges::count(loss.edges, kEvery) > 0) {
      for (const auto& [edge, held] : own) note_kept(loss, edge, held);
    } else {
      for (const std::string& edge : loss.edges) note_kept(loss, edge, own[edge]);
      note_kept(loss, everyone, own[everyone]);
    }
  }
}

std::string right_text(const RightChange& right) {
  return (right.feed == kEvery ? "every feed" : right.feed) + period_text(right.period);
}

/// The table without the grants that `other` states too.
Rights own_grants(FactMap facts, const FactMap& other) {
  for (const auto& [key, value] : other.under(fact::kGrants)) {
    const GrantsFact common = unpack<GrantsFact>(*value).value_or(GrantsFact{});
    GrantsFact own = facts.get<GrantsFact>(key).value_or(GrantsFact{});
    std::erase_if(own.feeds,
                  [&](const auto& one) { return std::ranges::binary_search(common.feeds, one); });
    std::erase_if(own.matches,
                  [&](const auto& one) { return std::ranges::binary_search(common.matches, one); });
    facts.set(key, own);
  }
  return table_in(facts).value_or(Rights{});
}

}  // namespace

std::vector<RightChange> changes_between(const Rights& from, const Rights& to) {
  const std::array sides{Holdings(from), Holdings(to)};
  // Edges that have the same holders before and after are compared once.
  std::map<std::string, std::array<Holders, 2>> holders;
  for (const size_t side : {0, 1}) {
    for (const auto& [edge, names] : sides.at(side).by_edge) holders[edge].at(side) = names;
  }
  std::map<std::array<Holders, 2>, std::vector<std::string>> alike;
  for (const auto& [edge, both] : holders) alike[both].push_back(edge);

  std::vector<RightChange> changes;
  for (const auto& [both, edges] : alike) {
    for (const size_t side : {0, 1}) {
      Holders others = both.at(1 - side);
      others.emplace_back(kEvery);
      const Periods otherwise = sides.at(1 - side).of(others);
      for (const auto& [feed, periods] : sides.at(side).of(both.at(side))) {
        for (const Period& period : periods) {
          if (!covers(otherwise, feed, period)) changes.push_back({edges, feed, period, side == 1});
        }
      }
    }
  }
  if (!std::ranges::all_of(changes, &RightChange::is_gain)) find_kept(sides[1], changes);
  return changes;
}

std::string describe(std::span<const RightChange> changes) {
  std::map<std::string, std::set<std::string_view>> edges_by_change;
  const auto note = [&](const std::string& words, std::string_view edge) {
    edges_by_change[words].insert(edge == kEvery ? "every edge" : edge);
  };
  for (const RightChange& change : changes) {
    std::set<std::string_view> keepers;
    for (const RightChange& kept : change.kept) {
      note(right_text(kept) + " stays with", kept.edges.front());
      keepers.insert(kept.edges.front());
    }
    const std::string right = right_text(change);
    for (const std::string_view edge : change.edges) {
      const bool keeps_some =
          edge == kEvery ? !keepers.empty() : keepers.contains(edge) || keepers.contains(kEvery);
      note(change.is_gain ? right + " is granted to"
           : keeps_some   ? right + ", but for what stays, is withdrawn from"
                          : right + " is withdrawn from",
           edge);
    }
  }
  std::string lines;
  for (const auto& [change, edges] : edges_by_change) {
    lines += fmt::format("  {} {}\n", change, fmt::join(edges, ", "));
  }
  return lines;
}

std::string describe_changes(const Rights& from, const Rights& to) {
  std::string lines = describe(changes_between(from, to));
  for (const Rights::Grant& held : from.grants) {
    if (!held.exceptions.empty() &&
        std::ranges::count(to.grants, held.exceptions, &Rights::Grant::exceptions) == 0)
      lines += fmt::format("  the exceptions from the grant of {} end\n", held.feed);
  }
  std::set<std::string_view> regions;
  for (const Rights::Host& host : from.hosts) regions.insert(host.region);
  std::map<std::string_view, std::span<const std::string>> sites;
  for (const Rights::Site& site : to.sites) sites[site.name] = site.nodes;
  for (const Rights::Site& site : from.sites) {
    // A region is a site only while it has rights, which are described above.
    if (regions.contains(site.name)) continue;
    const auto kept = sites.try_emplace(site.name, &site.name, 1).first->second;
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

std::string describe_replacement(const Rights& from, const Rights& to) {
  std::string lines = describe_changes(from, to);
  std::set<std::string_view> staying;
  for (const Rights::Host& host : to.hosts) staying.insert(host.name);
  for (const Rights::Host& host : from.hosts) {
    if (staying.empty() || staying.contains(host.name) || is_taker(host.name)) continue;
    // A plan revokes only the hosts that its own folder knows of.
    lines += fmt::format("  {} leaves the plan; revoke its key, if that is not done\n", host.name);
  }
  return lines;
}

std::string describe_hidden_changes(const Rights& from, const Rights& to) {
  const FactMap before = facts_of(from);
  const FactMap after = facts_of(to);
  std::string lines =
      describe(changes_between(own_grants(before, after), own_grants(after, before)));
  for (const auto& [key, value] : before.under(fact::kGroup)) {
    const std::string_view member = fact::word(key, 3);
    if (!member.empty() && !after.contains(key))
      lines += fmt::format("  {} is no longer in the group {}\n", member, fact::word(key, 2));
  }
  for (const auto& [key, value] : after.under(fact::kGroup)) {
    const std::string_view group = fact::word(key, 2);
    // A group that is new can have had no member taken out.
    if (!before.contains(key) && before.contains(fact::key(fact::kGroup, group, "")))
      lines += fmt::format("  {} joins the group {}\n", fact::word(key, 3), group);
  }
  return lines;
}

std::string edit_by_present_times(const FactMap& facts, Rights& table, const RightsEdit& edit) {
  std::vector<Rights::Match> present =
      matches_in_force(facts.contains(fact::kPlan) ? facts : facts_of(table));
  std::vector<Rights::Match> planned = std::exchange(table.matches, std::move(present));
  std::string summary = edit(table);
  table.matches = std::move(planned);
  return summary;
}

bool is_same_plan(Rights one, const Rights& other) {
  one.planned_at = other.planned_at;
  one.applied_at = other.applied_at;
  return facts_of(one).edits_towards(facts_of(other)).empty();
}

}  // namespace lockstep
