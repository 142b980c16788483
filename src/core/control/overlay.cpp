#include "core/control/overlay.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/control/rights_change.h"
#include "core/control/rules.h"

namespace lockstep {
namespace {

/// One holder's right to a match, or else to a feed.
struct Right {
  std::string holder;
  std::string match;
  GrantsFact::Feed feed;

  auto operator<=>(const Right&) const = default;
};
using RightSet = std::set<Right>;

template <class T>
std::set<T> minus(const std::set<T>& one, const std::set<T>& other) {
  std::set<T> rest;
  std::ranges::set_difference(one, other, std::inserter(rest, rest.end()));
  return rest;
}

RightSet rights_in(const Edit& grants) {
  const std::string holder(fact::word(grants.key, 2));
  const GrantsFact all =
      grants.value ? unpack<GrantsFact>(*grants.value).value_or(GrantsFact{}) : GrantsFact{};
  RightSet rights;
  for (const GrantsFact::Feed& feed : all.feeds) rights.insert({holder, {}, feed});
  for (const std::string& match : all.matches) rights.insert({holder, match});
  return rights;
}

/// The rights that `edits` would add to `facts`.
RightSet added_by(std::span<const Edit> edits, const FactMap& facts) {
  RightSet added;
  for (const Edit& edit : edits) {
    if (edit.key.starts_with(fact::kGrants))
      added.merge(minus(rights_in(edit), rights_in(facts.edit_to_keep(edit.key))));
  }
  return added;
}

RightSet only_in(const FactMap& one, const FactMap& other) {
  return added_by(other.edits_towards(one, fact::kGrants), other);
}

bool states(const FactMap& table, const Right& right) {
  return rights_in(table.edit_to_keep(fact::key(fact::kGrants, right.holder))).contains(right);
}

bool is_plan_in_force(const FactMap& plan, const FactMap& facts) {
  const std::string key(fact::kPlan);
  return facts.contains(key) && plan.edit_to_keep(key) == facts.edit_to_keep(key);
}

bool changes_plan(const std::shared_ptr<const EntryTrace>& trace) {
  return std::ranges::count(trace->undoing, fact::kPlan, &Edit::key) > 0;
}

/// The serial that the entry gives to the table.
std::optional<UtcTime> serial_of(const SignedEntry& entry) {
  const Change change = unpack<Change>(entry.change).value_or(Change{});
  FactMap edited;
  edited.apply(change.edits);
  if (const auto stamp = edited.get<TableStamp>(fact::kStamp)) return stamp->serial;
  const auto file = unpack<FiledDocument>(change.document).value_or(FiledDocument{}).file.read();
  return file ? std::optional(file->stamp.serial) : std::nullopt;
}

/// The table as the last plan left it, unless that entry has a command's work too. A renewal may.
std::optional<FactMap> plan_by_traces(const DecisionLog& log) {
  FactMap facts = log.facts();
  size_t count = log.traces().size();
  while (count > 0 && !changes_plan(log.traces()[count - 1]))
    facts.apply(log.traces()[--count]->undoing);
  if (count == 0) return std::nullopt;
  const PlanFact plan = facts.get<PlanFact>(fact::kPlan).value_or(PlanFact{});
  const std::optional<UtcTime> serial = serial_of(log.entries()[count - 1]);
  if (serial != plan.planned_at && serial != plan.applied_at) return std::nullopt;
  return facts;
}

/// A plan that came as a file, or by the `apply` of 0.4.0, is not noted.
std::optional<FactMap> last_plan(const DecisionLog& log, const RightsFile& last_signed) {
  if (std::optional<FactMap> noted = noted_plan_in(log.facts())) return noted;
  if (std::optional<FactMap> traced = plan_by_traces(log)) return traced;
  FactMap own = last_signed.read().value_or(FiledTable{}).facts();
  return is_plan_in_force(own, log.facts()) ? std::optional(std::move(own)) : std::nullopt;
}

/// The rights that have been held since the last plan, and are no longer. A desk may have copied a
/// grant into its plan before that was withdrawn.
RightSet withdrawn_since_plan(const DecisionLog& log) {
  RightSet withdrawn;
  for (const auto& trace : log.traces() | std::views::reverse) {
    if (changes_plan(trace)) break;
    withdrawn.merge(added_by(trace->undoing, log.facts()));
  }
  return withdrawn;
}

enum class HolderKind : std::uint8_t { kGroup, kSiteOrEdge, kRegion };

std::map<std::string, HolderKind> holders_in(const Rights& table) {
  std::map<std::string, HolderKind> kinds;
  for (const Rights::Host& host : table.hosts) {
    if (host.role != Role::kEdge) continue;
    kinds[host.name] = kinds[host.site] = HolderKind::kSiteOrEdge;
    kinds.try_emplace(host.region, HolderKind::kRegion);
  }
  for (const Rights::Site& site : table.sites)
    kinds.try_emplace(site.name, HolderKind::kSiteOrEdge);
  for (const Rights::Group& group : table.groups) kinds[group.name] = HolderKind::kGroup;
  return kinds;
}

/// All that `site`, `group` and `trust` can change, as sentences.
std::set<std::string> memberships_in(const Rights& table) {
  const auto kinds = holders_in(table);
  std::map<std::string, std::vector<std::string>> sites;
  for (const Rights::Host& host : table.hosts) sites[host.name] = {host.name};
  for (const Rights::Site& site : table.sites) {
    if (kinds.at(site.name) != HolderKind::kRegion) sites[site.name] = site.nodes;
  }
  std::set<std::string> all;
  for (const auto& [site, hosts] : sites) {
    for (const std::string& host : hosts) all.insert(fmt::format("{} is a host of {}", host, site));
  }
  for (const Rights::Group& group : table.groups) {
    all.insert("there is a group " + group.name);
    for (const std::string& member : group.members)
      all.insert(fmt::format("{} is in the group {}", member, group.name));
  }
  for (const Rights::TrustedClock& clock : table.trusted_clocks)
    all.insert(fmt::format("the clock of {} is trusted in {}", clock.node, clock.region));
  return all;
}

std::string describe_undone_memberships(Rights last, const Rights& running, const Rights& plan) {
  last.hosts = running.hosts;
  const std::set<std::string> before = memberships_in(last);
  const std::set<std::string> now = memberships_in(running);
  const std::set<std::string> after = memberships_in(plan);
  std::string lines;
  for (const std::string& added : minus(minus(now, before), after))
    lines += fmt::format("  {} by a command, but not by the plan\n", added);
  for (const std::string& removed : minus(before, now)) {
    if (after.contains(removed))
      lines += fmt::format("  {} by the plan, but a command has ended that\n", removed);
  }
  return lines;
}

std::string describe(const RightSet& rights, std::string_view verb) {
  std::map<std::string, std::vector<std::string_view>> holders;
  for (const Right& right : rights) {
    const std::string feed = right.feed.name == kEvery ? "every feed" : right.feed.name;
    holders[right.match + feed + period_text(right.feed.period)].push_back(
        right.holder == kEvery ? std::string_view("every edge") : right.holder);
  }
  std::string lines;
  for (const auto& [what, names] : holders)
    lines += fmt::format("  {} is {} {}\n", what, verb, fmt::join(names, ", "));
  return lines;
}

class Merger {
 public:
  Merger(const Rights& plan, const FactMap& running, const FactMap& last)
      : plan_(plan),
        planned_(facts_of(plan)),
        running_(table_in(running).value()),
        matches_(matches_in_force(running)),
        withdrawn_(only_in(last, running)) {
    for (const Right& right : withdrawn_) {
      if (states(planned_, right)) still_withdrawn_.insert(right);
    }
    for (const Right& right : only_in(running, last)) {
      const std::optional<Right> carried = carry(right);
      if (carried && !states(planned_, *carried)) still_granted_.insert(*carried);
    }
  }

  [[nodiscard]] const Rights& running() const { return running_; }

  [[nodiscard]] std::string describe_kept() const {
    return describe(still_granted_, "granted to") + describe(still_withdrawn_, "withdrawn from");
  }

  [[nodiscard]] Rights table() const {
    Rights table = table_in(planned_).value();
    for (const Right& right : still_withdrawn_) {
      table.withdraw_match(right.match, right.holder);
      for (Rights::Grant& held : table.grants) {
        if (GrantsFact::Feed{held.feed, held.period, held.exceptions} == right.feed)
          std::erase(held.holders, right.holder);
      }
    }
    add_granted(table);
    return table_in(facts_of(table)).value();
  }

  /// What `table` gives to the edges of a holder from which it was withdrawn.
  [[nodiscard]] std::string describe_given_back(Rights table, RightSet withdrawn) const {
    withdrawn.insert(withdrawn_.begin(), withdrawn_.end());
    if (withdrawn.empty()) return {};
    // A right follows its match, so a match that the plan moves is no gain.
    Rights before = running_;
    add_granted(before);
    before.matches = table.matches = matches_in_force(planned_);
    std::map<std::string, std::vector<const RightChange*>> gains;
    const std::vector<RightChange> changes = changes_between(before, table);
    for (const RightChange& change : changes) {
      if (!change.is_gain) continue;
      for (const std::string& edge : change.edges) gains[edge].push_back(&change);
    }
    if (gains.empty()) return {};
    std::erase_if(withdrawn, [&](const Right& right) {
      const auto gives_it = [&](const RightChange* gain) { return overlaps(right, table, *gain); };
      std::vector<std::string> edges = running_.edges_of(right.holder);
      edges.emplace_back(kEvery);
      return std::ranges::none_of(edges, [&](const std::string& edge) {
        return gains.contains(edge) && std::ranges::any_of(gains.at(edge), gives_it);
      });
    });
    return describe(withdrawn, "given again by the plan, though it was withdrawn from");
  }

  /// The withdrawn matches that the plan moves to a feed or time that their holder has anyway.
  [[nodiscard]] std::string describe_moved_into_reach(const Rights& table) const {
    RightSet reached;
    for (const Right& right : still_withdrawn_) {
      const Rights::Match* was = running_.find_match(right.match);
      const Rights::Match* is = table.find_match(right.match);
      if (was == nullptr || is == nullptr) continue;
      if (was->feeds == is->feeds && was->period == is->period) continue;
      for (const std::string& feed : is->feeds) {
        const bool had_it = std::ranges::count(was->feeds, feed) > 0 &&
                            running_.leaves_some_of({feed, {right.holder}, was->own_time()});
        if (!had_it && table.leaves_some_of({feed, {right.holder}, is->own_time()}))
          reached.insert(right);
      }
    }
    return describe(reached, "moved by the plan into another right, though it was withdrawn from");
  }

 private:
  void add_granted(Rights& table) const {
    for (const auto& [holder, match, feed] : still_granted_) {
      if (match.empty()) {
        table.grants.push_back({feed.name, {holder}, feed.period, feed.exceptions});
      } else {
        table.match_grants.push_back({match, {holder}});
      }
      const auto kind = holders_.find(holder);
      if (kind != holders_.end() && kind->second == HolderKind::kRegion &&
          std::ranges::count(table.sites, holder, &Rights::Site::name) == 0)
        table.sites.push_back(table.region_as_site(holder));
    }
  }

  /// What becomes of a command's grant under the plan.
  [[nodiscard]] std::optional<Right> carry(Right right) const {
    // A name that has left must not pass its rights on to the next that bears it.
    if (const auto was = former_holders_.find(right.holder); was != former_holders_.end()) {
      const auto is = holders_.find(right.holder);
      if (is == holders_.end() || is->second != was->second) return std::nullopt;
    }
    if (!right.match.empty())
      return plan_.find_match(right.match) != nullptr ? std::optional(right) : std::nullopt;
    const auto has_feed = [&](const auto& list) {
      return std::ranges::count(list.feeds, right.feed.name) > 0;
    };
    if (has_feed(running_) && !has_feed(plan_)) return std::nullopt;
    // The withdrawal of one of a match's feeds leaves the others, for that match's times.
    for (const Rights::Match& match : matches_) {
      if (match.right().from != right.feed.period.from || !has_feed(match)) continue;
      const Right whole{right.holder, match.name};
      if (match.right() != right.feed.period && !withdrawn_.contains(whole)) continue;
      const Rights::Match* planned = plan_.find_match(match.name);
      if (planned == nullptr || !has_feed(*planned) ||
          withdrawn_.contains(whole) != still_withdrawn_.contains(whole))
        return std::nullopt;
      if (planned->period == running_.find_match(match.name)->period) break;
      if (planned->waits_for_end()) return std::nullopt;
      right.feed.period = planned->right();
      break;
    }
    return right;
  }

  [[nodiscard]] bool overlaps(const Right& right, const Rights& table,
                              const RightChange& gain) const {
    const auto is_gained = [&](const std::string& feed) {
      return feed == gain.feed || feed == kEvery || gain.feed == kEvery;
    };
    if (right.match.empty())
      return is_gained(right.feed.name) && right.feed.period.overlaps(gain.period);
    const Rights::Match* match = table.find_match(right.match);
    if (match == nullptr) match = running_.find_match(right.match);
    return match != nullptr && std::ranges::any_of(match->feeds, is_gained) &&
           match->own_time().overlaps(gain.period);
  }

  const Rights& plan_;
  FactMap planned_;
  Rights running_;
  /// The running matches, with the ends that are in force.
  std::vector<Rights::Match> matches_;
  std::map<std::string, HolderKind> holders_ = holders_in(plan_);
  std::map<std::string, HolderKind> former_holders_ = holders_in(running_);
  /// The rights that the last plan states, and that are not in force.
  RightSet withdrawn_;
  RightSet still_withdrawn_;
  RightSet still_granted_;
};

}  // namespace

std::optional<Overlay> lay_over(const Rights& plan, const DecisionLog& log,
                                const RightsFile& last_signed) {
  const std::optional<FactMap> last = last_plan(log, last_signed);
  if (!last) return std::nullopt;
  const Merger merger(plan, log.facts(), *last);
  Overlay overlay{merger.table(), merger.describe_kept()};
  overlay.undone = merger.describe_given_back(overlay.table, withdrawn_since_plan(log)) +
                   merger.describe_moved_into_reach(overlay.table) +
                   describe_undone_memberships(table_in(*last).value(), merger.running(), plan);
  return overlay;
}

FactMap table_under_next_plan(const FactMap& running, const FactMap& last, const Rights& next) {
  return facts_of(Merger(next, running, last).table());
}

std::vector<Edit> edits_for_plan(const FactMap& facts, const FiledTable& plan,
                                 const Rights& table) {
  const FactMap planned = plan.facts();
  FactMap wanted = facts_of(table);
  wanted.apply(std::array{planned.edit_to_keep(std::string(fact::kPlan))});
  TableStamp stamp = plan.stamp;
  std::vector<UtcTime> made_from = plan.made_from;
  // Under the plan's own serial, the next file made from the plan would replace the overlay.
  if (!wanted.edits_towards(planned, fact::kGrants).empty()) {
    made_from.push_back(stamp.serial);
    stamp.serial = next_serial(facts, stamp.serial + 1ns);
  }
  std::vector<Edit> edits = edits_for_table(facts, wanted, stamp, made_from);
  FactMap noted;
  for (const auto prefix : {fact::kPlan, fact::kGrants, fact::kSite, fact::kGroup, fact::kClock}) {
    for (const auto& [key, value] : planned.under(prefix))
      noted.apply(std::array{Edit{fact::key(fact::kPlanned, key), *value}});
  }
  std::ranges::move(facts.edits_towards(noted, fact::kPlanned), std::back_inserter(edits));
  return edits;
}

std::optional<FactMap> noted_plan_in(const FactMap& facts) {
  FactMap plan;
  for (const auto& [key, value] : facts.under(fact::kPlanned))
    plan.apply(std::array{Edit{key.substr(fact::kPlanned.size()), *value}});
  return is_plan_in_force(plan, facts) ? std::optional(std::move(plan)) : std::nullopt;
}

}  // namespace lockstep
