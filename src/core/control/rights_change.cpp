#include "core/control/rights_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/base/taker_name.h"
#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

using Holders = std::vector<std::string>;
/// A grant of a feed or of a match.
struct Held {
  std::span<const std::string> feeds;
  Period period;
};

/// Gives equal grants one number, whichever table they are from.
class Catalogue {
 public:
  size_t number_of(std::span<const std::string> feeds, const Period& period) {
    const auto [known, is_new] =
        numbers_.try_emplace({period, {feeds.begin(), feeds.end()}}, all_.size());
    if (is_new) all_.push_back({known->first.second, period});
    return known->second;
  }
  [[nodiscard]] const Held& operator[](size_t number) const { return all_[number]; }

 private:
  std::map<std::pair<Period, std::vector<std::string>>, size_t> numbers_;
  std::vector<Held> all_;
};

/// Numbers in a Catalogue, in order.
using Numbers = std::vector<size_t>;
/// A feed, and a period of it.
using Right = std::pair<std::string_view, Period>;

class Holdings {
 public:
  Holdings(const Rights& table, Catalogue& catalogue) : by_edge(table.holders_by_edge()) {
    const auto add = [this](const Holders& holders, size_t number) {
      for (const std::string& holder : holders) by_holder_[holder].push_back(number);
    };
    for (const Rights::Grant& grant : table.grants)
      add(grant.holders, catalogue.number_of({&grant.feed, 1}, grant.period));
    for (const Rights::MatchGrant& grant : table.match_grants) {
      if (const Rights::Match* match = table.find_match(grant.match))
        add(grant.holders, catalogue.number_of(match->feeds, match->right()));
    }
  }

  [[nodiscard]] Numbers of(const Holders& holders) const {
    Numbers numbers;
    for (const std::string& holder : holders) {
      if (const auto held = by_holder_.find(holder); held != by_holder_.end())
        std::ranges::copy(held->second, std::back_inserter(numbers));
    }
    std::ranges::sort(numbers);
    numbers.erase(std::ranges::unique(numbers).begin(), numbers.end());
    return numbers;
  }

  std::map<std::string, Holders> by_edge;

 private:
  std::unordered_map<std::string_view, Numbers> by_holder_;
};

/// The rights in `held` that no single one in `otherwise` covers.
std::set<Right> uncovered(const Catalogue& catalogue, const Numbers& held,
                          const Numbers& otherwise) {
  Numbers different;
  std::ranges::set_difference(held, otherwise, std::back_inserter(different));
  std::set<Right> rights;
  for (const size_t number : different) {
    const auto& [feeds, period] = catalogue[number];
    std::set<std::string_view> covered;
    for (const size_t other : otherwise) {
      const Held& wider = catalogue[other];
      if (wider.period.covers(period)) covered.insert(wider.feeds.begin(), wider.feeds.end());
    }
    for (const std::string& feed : feeds) {
      if (!covered.contains(feed) && !covered.contains(kEvery)) rights.emplace(feed, period);
    }
  }
  return rights;
}

std::set<Right> kept_of(const RightChange& loss, const Catalogue& catalogue, const Numbers& held) {
  std::set<Right> kept;
  for (const size_t number : held) {
    const auto& [feeds, period] = catalogue[number];
    // Matches that follow each other overlap by a few seconds, which is nothing kept.
    if (!loss.period.covers(period) && !period.covers(loss.period)) continue;
    for (const std::string& feed : feeds) {
      if (feed == loss.feed || feed == kEvery || loss.feed == kEvery) kept.emplace(feed, period);
    }
  }
  return kept;
}

/// A wide right that gives way to narrower ones takes nothing from those who hold these.
void find_kept(const Catalogue& catalogue, const Holdings& after,
               std::vector<RightChange>& changes) {
  std::map<Holders, Numbers> alike;
  for (RightChange& loss : changes) {
    if (loss.is_gain) continue;
    std::map<const Numbers*, std::set<Right>> known;
    const auto note = [&](const std::string& edge) {
      const auto holders = after.by_edge.find(edge);
      if (holders == after.by_edge.end()) return;
      const auto [held, is_first] = alike.try_emplace(holders->second);
      if (is_first) held->second = after.of(holders->second);
      const auto [kept, is_new] = known.try_emplace(&held->second);
      if (is_new) kept->second = kept_of(loss, catalogue, held->second);
      for (const auto& [feed, period] : kept->second)
        loss.kept.push_back({{edge}, std::string(feed), period});
    };
    if (std::ranges::count(loss.edges, kEvery) > 0) {
      for (const auto& [edge, holders] : after.by_edge) note(edge);
    } else {
      std::ranges::for_each(loss.edges, note);
      note(std::string(kEvery));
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
  Catalogue catalogue;
  const std::array sides{Holdings(from, catalogue), Holdings(to, catalogue)};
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
      for (const auto& [feed, period] :
           uncovered(catalogue, sides.at(side).of(both.at(side)), sides.at(1 - side).of(others)))
        changes.push_back({edges, std::string(feed), period, side == 1});
    }
  }
  find_kept(catalogue, sides[1], changes);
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
