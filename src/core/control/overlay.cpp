#include "core/control/overlay.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "core/base/taker_name.h"
#include "core/control/comparison.h"
#include "core/control/match_identity.h"
#include "core/control/overlaps.h"
#include "core/control/rules.h"

namespace lockstep {
namespace {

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

/// The rights that commands have ended since the last plan that the desk knows. It may have copied
/// a grant into its plan before that was withdrawn, or another desk's plan may have followed.
HeldRights withdrawn_unseen(const DecisionLog& log, const RightsFile& last_signed) {
  const std::optional<FiledTable> own = last_signed.read();
  const UtcTime applied_by_desk = own ? own->rights().applied_at : UtcTime{};
  FactMap facts = log.facts();
  Renames present_names;
  HeldRights withdrawn;
  for (const auto& trace : log.traces() | std::views::reverse) {
    if (!changes_plan(trace)) {
      for (HeldRight right : added_by(trace->undoing, facts)) {
        if (present_names.contains(right.match)) right.match = present_names.at(right.match);
        if (!states(log.facts(), right)) withdrawn.insert(std::move(right));
      }
      facts.apply(trace->undoing);
      continue;
    }
    if (!own || facts.get<PlanFact>(fact::kPlan).value_or(PlanFact{}).applied_at <= applied_by_desk)
      break;
    const std::vector<Rights::Match> later = matches_in_force(facts);
    facts.apply(trace->undoing);
    for (const auto& [former, name] : renames_between(matches_in_force(facts), later))
      present_names[former] = present_names.contains(name) ? present_names.at(name) : name;
  }
  return withdrawn;
}

/// The rights that commands have asked for in so many words, and so are not the rest of a match.
HeldRights asked_for_in(const DecisionLog& log) {
  HeldRights asked;
  for (const SignedEntry& entry : log.entries())
    asked.merge(added_by(unpack<Change>(entry.change).value_or(Change{}).stated, {}));
  return asked;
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
    if (is_for_takers(group.name)) continue;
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

/// A member that a command has taken out of a group has lost what the group holds.
HeldRights lost_with_groups(const FactMap& last, const FactMap& running) {
  HeldRights lost;
  for (const Edit& edit : last.edits_towards(running, fact::kGroup)) {
    const std::string_view member = fact::word(edit.key, 3);
    if (edit.value || member.empty()) continue;
    const Edit grants = running.edit_to_keep(fact::key(fact::kGrants, fact::word(edit.key, 2)));
    lost.merge(added_by(std::array{Edit{fact::key(fact::kGrants, member), grants.value}}, {}));
  }
  return lost;
}

class Merger {
 public:
  using IsAskedFor = std::function<bool(const HeldRight&)>;

  /// `running` and `last` call the matches what `plan` does.
  Merger(const Rights& plan, const FactMap& running, const FactMap& last,
         IsAskedFor is_asked_for = {})
      : plan_(plan),
        last_(last),
        planned_(facts_of(plan)),
        running_(table_in(running).value()),
        matches_(matches_in_force(running)),
        is_asked_for_(std::move(is_asked_for)),
        withdrawn_(only_in(last, running)),
        granted_(only_in(running, last)) {
    for (const HeldRight& right : withdrawn_) {
      if (states(planned_, right)) still_withdrawn_.insert(right);
    }
    for (const HeldRight& right : granted_) {
      if (has_left(right.holder)) {
        orphaned_.insert(right);
        continue;
      }
      const std::optional<HeldRight> carried = carry(right);
      if (carried && !states(planned_, *carried)) still_granted_.insert(*carried);
    }
  }

  [[nodiscard]] const Rights& running() const { return running_; }

  [[nodiscard]] std::string describe_kept() const {
    return describe(still_granted_, "granted to") + describe(still_withdrawn_, "withdrawn from");
  }

  [[nodiscard]] Rights table() const {
    Rights table = table_in(planned_).value();
    for (const HeldRight& right : still_withdrawn_) {
      table.withdraw_match(right.match, right.holder);
      for (Rights::Grant& held : table.grants) {
        if (GrantsFact::Feed{held.feed, held.period, held.exceptions} == right.feed)
          std::erase(held.holders, right.holder);
      }
    }
    add_granted(table);
    return table_in(facts_of(table)).value();
  }

  /// `next` is table(), with the ends that will be in force. `withdrawn` has those that the two
  /// tables do not show.
  [[nodiscard]] std::string describe_undone(const Rights& next, HeldRights withdrawn,
                                            UtcTime date) const {
    withdrawn.insert(withdrawn_.begin(), withdrawn_.end());
    if (withdrawn.empty() && granted_.empty()) return describe_replaced_matches(next, date);
    Rights running = running_;
    running.matches = matches_;
    const Comparison comparison(running, next, still_granted_, date);
    // What a hub has for its takers must not hide that its own right returns.
    std::optional<Comparison> of_own;
    if (has_hubs_groups(running))
      of_own.emplace(without_hubs_groups(running), without_hubs_groups(next), still_granted_, date);
    std::erase_if(withdrawn, [&](HeldRight right) {
      // A slot that the plan no longer states may have moved to any other time.
      if (withdrawn_.contains(right) && !still_withdrawn_.contains(right) &&
          right.feed.period.until > date)
        right.feed.period = {};
      return !comparison.gives_back(right) && !(of_own && of_own->gives_back(right));
    });
    HeldRights moved = withdrawn;
    std::erase_if(moved, [this](const HeldRight& right) {
      const Rights::Match* was = running_.find_match(right.match);
      const Rights::Match* is = plan_.find_match(right.match);
      return was == nullptr || is == nullptr || *was == *is;
    });
    return describe(minus(withdrawn, moved),
                    "given again by the plan, though it was withdrawn from") +
           describe(moved, "moved by the plan into another right, though it was withdrawn from") +
           comparison.describe_taken_away(orphaned_) + comparison.describe_untaken(granted_) +
           comparison.describe_reselected(granted_) + describe_unseen_selections() +
           describe_replaced_matches(next, date);
  }

 private:
  /// One that gets another name and another kick-off at once cannot be told from a new one.
  [[nodiscard]] std::string describe_replaced_matches(const Rights& next, UtcTime date) const {
    std::string lines;
    for (const Rights::Match& was : matches_) {
      if (next.find_match(was.name) != nullptr) continue;
      const bool has_commands =
          (!was.yields && was.period != running_.find_match(was.name)->period) ||
          (was.period.until > date &&
           std::ranges::count(granted_, was.name, &HeldRight::match) > 0);
      const auto other = std::ranges::find_if(next.matches, [&](const Rights::Match& match) {
        return running_.find_match(match.name) == nullptr && match.period.overlaps(was.period) &&
               std::ranges::find_first_of(match.feeds, was.feeds) != match.feeds.end();
      });
      if (!has_commands || other == next.matches.end()) continue;
      lines += fmt::format(
          "  {} takes the place of {}, without its grants and its end; rename it first, and change "
          "it after that\n",
          other->name, was.name);
    }
    return lines;
  }

  /// A table of 0.5.0 does not show the selections that are in its hubs' files.
  [[nodiscard]] std::string describe_unseen_selections() const {
    const std::set<std::string> takers = hub_takers_in(running_);
    if (takers.empty() || has_hubs_groups(running_)) return {};
    HeldRights unknown;
    const RightsIndex by_plan(plan_);
    Rights last = table_in(last_).value();
    last.matches = matches_;
    const RightsIndex by_last(last);
    for (const HeldRight& right : still_granted_) {
      const Rights::Match* match = plan_.find_match(right.match);
      for (const std::string& edge : running_.edges_of(right.holder)) {
        const auto is_unstated = [&](const std::string& feed) {
          return by_last.allows(node_id(edge), feed, std::nullopt) &&
                 !by_plan.allows(node_id(edge), feed, std::nullopt);
        };
        if (takers.contains(std::string(site_of_taker(edge))) &&
            std::ranges::any_of(match != nullptr ? match->feeds : std::vector{right.feed.name},
                                is_unstated))
          unknown.insert(right);
      }
    }
    return describe(unknown,
                    "left without its program and audio, unless the last plan is first applied "
                    "again as it is, for");
  }

  /// A name that has left must not pass its rights on to the next that bears it.
  [[nodiscard]] bool has_left(const std::string& holder) const {
    const auto was = former_holders_.find(holder);
    const auto is = holders_.find(holder);
    return was != former_holders_.end() && (is == holders_.end() || is->second != was->second);
  }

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
  [[nodiscard]] std::optional<HeldRight> carry(HeldRight right) const {
    if (!right.match.empty())
      return plan_.find_match(right.match) != nullptr ? std::optional(right) : std::nullopt;
    const auto has_feed = [&](const auto& list) {
      return std::ranges::count(list.feeds, right.feed.name) > 0;
    };
    if (has_feed(running_) && !has_feed(plan_)) return std::nullopt;
    // The withdrawal of one of a match's feeds leaves the others, for that match's times.
    for (const Rights::Match& match : matches_) {
      if (match.right().from != right.feed.period.from || !has_feed(match)) continue;
      const HeldRight whole{right.holder, match.name};
      if (match.right() != right.feed.period && !withdrawn_.contains(whole)) continue;
      const Rights::Match* planned = plan_.find_match(match.name);
      const bool is_unchanged = planned != nullptr &&
                                *planned == *running_.find_match(match.name) &&
                                withdrawn_.contains(whole) == still_withdrawn_.contains(whole);
      if (is_unchanged || (is_asked_for_ && is_asked_for_(right))) break;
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

  const Rights& plan_;
  FactMap last_;
  FactMap planned_;
  Rights running_;
  /// The running matches, with the ends that are in force.
  std::vector<Rights::Match> matches_;
  std::map<std::string, HolderKind> holders_ = holders_in(plan_);
  std::map<std::string, HolderKind> former_holders_ = holders_in(running_);
  IsAskedFor is_asked_for_;
  /// The rights that the last plan states and that are not in force, and the other way round.
  HeldRights withdrawn_;
  HeldRights granted_;
  /// Those of `granted_` whose holders leave the plan.
  HeldRights orphaned_;
  HeldRights still_withdrawn_;
  HeldRights still_granted_;
};

}  // namespace

std::optional<Overlay> lay_over(const Rights& plan, const DecisionLog& log,
                                const RightsFile& last_signed, UtcTime date) {
  const std::optional<FactMap> noted = last_plan(log, last_signed);
  if (!noted) return std::nullopt;
  const Renames renames = renames_between(matches_in_force(log.facts()), plan.matches);
  const FactMap running = renamed(log.facts(), renames);
  const FactMap last = renamed(*noted, renames);
  // Few plans need the whole log read.
  std::optional<HeldRights> asked;
  const Merger merger(plan, running, last, [&](const HeldRight& right) {
    if (!asked) asked = asked_for_in(log);
    return asked->contains(right);
  });
  Overlay overlay{merger.table(), merger.describe_kept()};

  HeldRights withdrawn = lost_with_groups(last, running);
  for (HeldRight right : withdrawn_unseen(log, last_signed)) {
    if (renames.contains(right.match)) right.match = renames.at(right.match);
    withdrawn.insert(std::move(right));
  }
  FactMap after = log.facts();
  after.apply(edits_for_next_table(log.facts(), overlay.table, date));
  Rights next = overlay.table;
  next.matches = matches_in_force(after);
  overlay.undone = merger.describe_undone(next, std::move(withdrawn), date) +
                   describe_undone_memberships(table_in(last).value(), merger.running(), plan);
  if (!overlay.kept.empty())
    overlay.overlaps = describe_moved_overlaps(matches_in_force(running), next, plan, date);
  return overlay;
}

FactMap table_under_next_plan(const FactMap& running, const FactMap& last, const Rights& next) {
  const Renames renames = renames_between(matches_in_force(running), next.matches);
  return facts_of(Merger(next, renamed(running, renames), renamed(last, renames)).table());
}

std::vector<Edit> edits_for_next_table(const FactMap& facts, const Rights& table, UtcTime date) {
  std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
  carry_ends(facts, edits, date);
  return edits;
}

std::vector<Edit> edits_for_plan(const FactMap& facts, const FiledTable& plan, const Rights& table,
                                 UtcTime date) {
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
  carry_ends(facts, edits, date);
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
