#include "core/control/file_review.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/taker_name.h"
#include "core/control/hubs.h"
#include "core/control/match_identity.h"
#include "core/control/overlaps.h"
#include "core/control/rights_change.h"

namespace lockstep {
namespace {

/// It leaves out a site of the host's own name, which need not be stated, and regions, which are
/// sites only while they have rights.
std::map<std::string_view, std::set<std::string_view>> sites_by_host(const Rights& table) {
  std::set<std::string_view> regions;
  for (const Rights::Host& host : table.hosts) regions.insert(host.region);
  for (const Rights::Host& host : table.hosts) regions.erase(host.site);
  std::map<std::string_view, std::set<std::string_view>> sites;
  for (const Rights::Site& site : table.sites) {
    for (const std::string& host : site.nodes) {
      if (host != site.name && !regions.contains(site.name)) sites[host].insert(site.name);
    }
  }
  return sites;
}

std::string describe_hosts_places(const Rights& running, const Rights& wanted,
                                  const FactMap& before) {
  const auto is_known = [&](std::string_view host) {
    return running.hosts.empty() || before.contains(fact::key(fact::kHost, host));
  };
  std::string lines;
  auto had = sites_by_host(running);
  for (const auto& [host, sites] : sites_by_host(wanted)) {
    for (const std::string_view site : sites) {
      if (had[host].erase(site) == 0 && is_known(host))
        lines += fmt::format("  {} becomes a host of {}\n", host, site);
    }
  }
  for (const auto& [host, sites] : had) {
    for (const std::string_view site : sites)
      lines += fmt::format("  {} is no longer a host of {}\n", host, site);
  }
  for (const Rights::TrustedClock& clock : wanted.trusted_clocks) {
    if (is_known(clock.node) && std::ranges::count(running.trusted_clocks, clock) == 0)
      lines += fmt::format("  the clock of {} is trusted\n", clock.node);
  }
  return lines;
}

bool knows_plan(const FiledTable& file, const Rights& filed, UtcTime plan) {
  return plan == UtcTime{} || plan == filed.planned_at || plan == filed.applied_at ||
         file.is_or_follows(plan);
}

bool only_adds_to(const Rights& running, Rights filed) {
  const auto is_new = [&](const std::string& feed) {
    return std::ranges::count(running.feeds, feed) == 0;
  };
  for (Rights::Host& host : filed.hosts) std::erase_if(host.feeds, is_new);
  std::erase_if(filed.feeds, is_new);
  const FactMap before = facts_of(running);
  const FactMap after = facts_of(filed);
  return std::ranges::all_of(
      std::array{fact::kMatch, fact::kFeed, fact::kSlate, fact::kHost, fact::kGroup},
      [&](auto kind) {
        return std::ranges::none_of(before.edits_towards(after, kind),
                                    [&](const Edit& edit) { return before.contains(edit.key); });
      });
}

/// Whether it is certain that the applied plans which the file does not know removed nothing that
/// it has.
bool puts_nothing_back(const FiledTable& file, const Rights& filed,
                       std::span<const SignedEntry> history) {
  const FactMap facts = file.facts();
  const auto is_put_back = [&](const Edit& edit) {
    return !edit.value && facts.contains(edit.key);
  };
  for (const SignedEntry& entry : history | std::views::reverse) {
    const std::vector<Edit> edits = unpack<Change>(entry.change).value_or(Change{}).edits;
    const auto plan = std::ranges::find(edits, fact::kPlan, &Edit::key);
    if (plan == edits.end()) continue;
    if (knows_plan(file, filed,
                   unpack<PlanFact>(plan->value.value_or(Bytes{})).value_or(PlanFact{}).applied_at))
      return true;
    // A renewal keeps no trace of what was removed.
    if (&entry == history.data() || std::ranges::any_of(edits, is_put_back)) return false;
  }
  return !history.empty();
}

std::string describe_selections(const Rights& running, const Rights& wanted) {
  if (running.selections.empty() && wanted.selections.empty()) return {};
  const std::array sides{selections_by_taker(running), selections_by_taker(wanted)};
  std::set<std::string> lines;
  for (const Rights::Host& host : wanted.hosts) {
    for (const TakersSelections& side : sides) {
      if (!side.contains(host.name)) continue;
      for (const Rights::Selection& stated : side.at(host.name)) {
        const Rights::Selection next = selection_of(sides[1], host.name, stated.feed);
        if (next == selection_of(sides[0], host.name, stated.feed)) continue;
        lines.insert(fmt::format("  for {}, {} is selected of {}\n", site_of_taker(host.name),
                                 selection_text(next),
                                 next.feed == kEvery ? "every feed" : next.feed));
      }
    }
  }
  return fmt::to_string(fmt::join(lines, ""));
}

std::string describe_labels(const Rights& running, const Rights& wanted) {
  std::string lines = running.titles == wanted.titles ? "" : "  titles change\n";
  if (running.opening_hours != wanted.opening_hours) lines += "  sites' opening hours change\n";
  return lines;
}

}  // namespace

std::string describe_rights_changes(const Rights& running, const Rights& wanted) {
  std::string lines = describe_changes(running, wanted);
  if (lines.empty()) lines = describe_hidden_changes(running, wanted);
  if (!lines.empty()) return lines;
  const FactMap before = facts_of(running);
  lines = describe_hosts_places(running, wanted, before);
  for (const Edit& edit : before.edits_towards(facts_of(wanted), fact::kGrants)) {
    // An edge's rights have been compared, but a group or site can get other members.
    const std::string_view holder = fact::word(edit.key, 2);
    if (before.contains(fact::key(fact::kGroup, holder, "")) ||
        before.contains(fact::key(fact::kSite, holder, "")))
      lines += fmt::format("  what is granted to {} changes\n", holder);
  }
  return lines;
}

std::string describe_plan_changes(const Rights& running, const Rights& wanted) {
  std::string lines = describe_rights_changes(running, wanted);
  const auto list_lacking = [&](const Rights& from, const Rights& other, std::string_view verb) {
    for (const std::string& feed : from.feeds) {
      if (std::ranges::count(other.feeds, feed) == 0)
        lines += fmt::format("  the feed {} is {}\n", feed, verb);
    }
    for (const Rights::Match& match : from.matches) {
      if (other.find_match(match.name) == nullptr)
        lines += fmt::format("  the match {} is {}\n", match.name, verb);
    }
    std::set<std::string_view> others;
    for (const Rights::Host& host : other.hosts) others.insert(host.name);
    std::vector<std::string> names;
    for (const Rights::Host& host : from.hosts) {
      if (!others.contains(host.name)) names.push_back(host.name);
    }
    if (!names.empty()) lines += fmt::format("  hosts {}: {}\n", verb, fmt::join(names, ", "));
  };
  for (const Rights::Match& match : wanted.matches) {
    if (std::ranges::count(running.matches, match) > 0) continue;
    lines += fmt::format("  the match {} is on {}{}\n", match.name, fmt::join(match.feeds, ", "),
                         period_text(match.period));
  }
  list_lacking(wanted, running, "added");
  list_lacking(running, wanted, "removed");
  if (lines.empty() && (running.hosts != wanted.hosts || running.groups != wanted.groups ||
                        !describe_changes(wanted, running).empty())) {
    lines = "  the hosts' groups, sites, regions, feeds, offsets or trusted clocks change\n";
  }
  return lines + describe_selections(running, wanted) + describe_labels(running, wanted);
}

FileStanding standing_of_proposal(const FiledTable& file, const FactMap& in_force,
                                  std::span<const SignedEntry> history) {
  FileStanding standing = FileStanding::of(file, in_force);
  const auto held = in_force.get<TableStamp>(fact::kStamp);
  if (standing.kind != FileStanding::Kind::kSuccessor || !held) return standing;
  // No file knows of a match's extra time.
  std::vector<Edit> edits = edits_for_table(in_force, file.facts(), file.stamp);
  std::string lines = describe_new_overlaps(in_force, edits, file.stamp.serial);
  lines += carry_ends(in_force, edits, file.stamp.serial);
  if (!lines.empty()) return {FileStanding::Kind::kUnforeseen, std::move(lines)};
  if (file.succeeds(*held)) return standing;
  const Rights running = table_in(in_force).value_or(Rights{});
  const Rights filed = file.rights();
  if (knows_plan(file, filed, running.planned_at) &&
      (knows_plan(file, filed, running.applied_at) ||
       (only_adds_to(running, filed) && puts_nothing_back(file, filed, history)))) {
    standing.changes = describe_rights_changes(running, filed);
  } else {
    standing.changes = describe_plan_changes(running, filed);
    if (running.slates != filed.slates) standing.changes += "  the feeds' slates change\n";
  }
  if (!standing.changes.empty()) standing.kind = FileStanding::Kind::kUnforeseen;
  return standing;
}

}  // namespace lockstep
