#include "app/console/rights_edits.h"

#include <fmt/format.h>

#include "app/config/document.h"
#include "app/plan/names.h"
#include "core/base/taker_name.h"
#include "core/control/already_so.h"
#include "core/control/hubs.h"

namespace lockstep {
namespace {

void refuse_unless_forced(const RightsOrder& given, std::string_view why,
                          const std::string& changes) {
  if (changes.empty()) return;
  if (!given.is_forced) {
    throw std::runtime_error(fmt::format(
        "nothing was changed, since {}:\n{}If that is meant, add --force", why, changes));
  }
  given.note("Forced:\n" + changes);
}

/// Only a table from a plan knows all names.
void check_name(const RightsOrder& given, std::string_view what, const std::string& name,
                const std::vector<std::string>& known) {
  if (known.empty() || name == kEvery || contains(known, name)) return;
  std::set<std::string_view> names(known.begin(), known.end());
  // A host need have no region.
  names.erase("");
  const auto nearest = nearest_word(name, names);
  refuse_unless_forced(given, "a name matches nothing",
                       fmt::format("  the plan has no {} named {}{}\n", what, name,
                                   nearest ? fmt::format("; did you mean {}?", *nearest) : ""));
}

/// Of the plan's hosts, or only of its edges.
std::vector<std::string> all_of(const Rights& rights, std::string Rights::Host::* field,
                                std::optional<Role> role = Role::kEdge) {
  std::vector<std::string> names;
  for (const Rights::Host& host : rights.hosts) {
    if (host.role == role.value_or(host.role)) names.push_back(host.*field);
  }
  return names;
}

/// Makes sure that a grant to `holder` reaches the edges that the operator has in mind.
void resolve_holder(const RightsOrder& given, Rights& rights, const std::string& holder) {
  if (std::ranges::count(rights.sites, holder, &Rights::Site::name) > 0 ||
      std::ranges::count(rights.groups, holder, &Rights::Group::name) > 0) {
    return;
  }
  if (contains(all_of(rights, &Rights::Host::name), holder)) return;
  Rights::Site region = rights.region_as_site(holder);
  if (!region.nodes.empty()) return rights.sites.push_back(std::move(region));
  std::vector<std::string> known;
  for (const auto field : {&Rights::Host::name, &Rights::Host::site, &Rights::Host::region}) {
    std::ranges::copy(all_of(rights, field), std::back_inserter(known));
  }
  check_name(given, "site, edge or region of edges", holder, known);
}

/// Ends a refusal.
std::string others_in(const RightsOrder& given, const Rights& rights) {
  return given.lists_others ? "; these are the others:\n" + rights.listing() : "";
}

void grant_one(const RightsOrder& given, const std::string& name, Rights& rights) {
  const bool is_match = rights.find_match(name) != nullptr;
  if (!is_match) check_name(given, "feed or match", name, rights.feeds);
  if (is_match && given.period != Period{}) {
    throw std::runtime_error("a match has its own times; name a feed to give others");
  }
  if (given.period.from >= Period{}.until)
    throw std::runtime_error(date_text(given.period.from) + " is too far ahead; check the year");
  if (given.period.until <= given.date) {
    refuse_unless_forced(given, "that end has passed",
                         fmt::format("  it is {} already\n", date_text(given.date)));
  }
  if (is_match && rights.find_match(name)->period.until <= given.date)
    given.note(fmt::format("The match {} has ended, so this gives nothing unless it is extended.\n",
                           name));
  if (!is_match) return rights.grants.push_back({name, given.members, given.period});
  rights.match_grants.push_back({name, given.members});
  // What the withdrawal of one of its feeds had left would not follow the match's end.
  const Rights::Match& match = *rights.find_match(name);
  for (Rights::Grant& held : rights.grants) {
    if (match.feeds.size() > 1 && held.period == match.right() && contains(match.feeds, held.feed))
      std::erase_if(held.holders, [&](const auto& one) { return contains(given.members, one); });
  }
}

/// A right is of no use to a site whose files do not list the feed.
void mind_untaken_feeds(const RightsOrder& given, const Rights& rights) {
  std::map<std::string_view, const Rights::Host*> hosts;
  for (const Rights::Host& host : rights.hosts) hosts[host.name] = &host;
  std::map<std::string, std::set<std::string_view>> feeds_by_site;
  for (const std::string& holder : given.members) {
    for (const std::string& edge : rights.edges_of(holder)) {
      if (!hosts.contains(edge)) continue;
      const Rights::Host& host = *hosts.at(edge);
      feeds_by_site[host.site].insert(host.feeds.begin(), host.feeds.end());
    }
  }
  std::string lines;
  for (const std::string& name : split_at_commas(given.name)) {
    const Rights::Match* match = rights.find_match(name);
    if (match == nullptr && !contains(rights.feeds, name)) continue;
    const std::vector<std::string> feeds = match != nullptr ? match->feeds : std::vector{name};
    for (const auto& [site, taken] : feeds_by_site) {
      if (std::ranges::find_first_of(feeds, taken) == feeds.end())
        lines += fmt::format("  {} would not get {}\n", site, name);
    }
  }
  refuse_unless_forced(given,
                       "some hosts do not take that feed. Put the right into the plan, or the feed "
                       "into their `takes`, and apply it",
                       lines);
}

/// Takes back what was granted as that match, and leaves the same feeds' other matches.
void withdraw_match(const RightsOrder& given, const Rights::Match& match, Rights& rights) {
  for (const std::string& holder : given.members) {
    const bool was_granted = rights.withdraw_match(match.name, holder);
    // A feed that it shares with another match of the holder's stays, for that match's time.
    Rights rest = rights;
    std::erase_if(rest.match_grants, [&](const auto& held) { return held.match != match.name; });
    const auto still_has_it = [&](const std::string& feed) {
      return rest.leaves_some_of({feed, {holder}, match.own_time()});
    };
    if (!was_granted || std::ranges::any_of(match.feeds, still_has_it)) {
      throw AlreadySo(
          fmt::format("nothing was changed, since {} is not granted to {} by that name alone{}",
                      match.name, holder, others_in(given, rights)));
    }
  }
}

/// A holder keeps a match's other feeds by grants of their own, which `lockstep end` does not end.
void mind_endless_matches(const RightsOrder& given, const std::string& feed, const Rights& rights) {
  const std::vector<std::string> named = split_at_commas(given.name);
  std::string lines;
  for (const Rights::MatchGrant& held : rights.match_grants) {
    const Rights::Match* match = rights.find_match(held.match);
    if (match == nullptr || !match->waits_for_end() || !contains(match->feeds, feed)) continue;
    std::vector<std::string> others = match->feeds;
    std::erase_if(others, [&](const std::string& other) { return contains(named, other); });
    for (const std::string& holder : given.members) {
      if (others.empty() || !contains(held.holders, holder)) continue;
      lines += fmt::format("  {} keeps {} for good, unless {} is withdrawn instead\n", holder,
                           fmt::join(others, ", "), match->name);
    }
  }
  refuse_unless_forced(given, "a match on that feed has no end yet", lines);
}

/// Whoever has the feed by name may mean only that grant, and not the matches that it has bought.
void mind_bought_matches(const RightsOrder& given, const std::string& feed, const Rights& rights) {
  std::set<std::string> by_name;
  for (const Rights::Grant& held : rights.grants) {
    if (held.feed == feed) by_name.insert(held.holders.begin(), held.holders.end());
  }
  std::string lines;
  for (const Rights::MatchGrant& held : rights.match_grants) {
    const Rights::Match* match = rights.find_match(held.match);
    if (match == nullptr || match->period.until <= given.date || !contains(match->feeds, feed))
      continue;
    for (const std::string& holder : given.members) {
      if (by_name.contains(holder) && contains(held.holders, holder))
        lines += fmt::format("  {} loses {} of {}\n", holder, feed, match->name);
    }
  }
  refuse_unless_forced(
      given, "it would take matches too. To drop only the feed's grants, add --keep-matches",
      lines);
}

void withdraw_grants_of_feed(const RightsOrder& given, const std::string& feed, Rights& rights) {
  std::vector<Rights::MatchGrant> matches = std::exchange(rights.match_grants, {});
  for (const std::string& holder : given.members) {
    if (rights.withdraw(feed, holder)) continue;
    throw AlreadySo(
        fmt::format("nothing was changed, since {} is not granted to {} by name", feed, holder));
  }
  rights.match_grants = std::move(matches);
}

void withdraw_feed(const RightsOrder& given, const std::string& feed, Rights& rights) {
  if (given.keeps_matches) return withdraw_grants_of_feed(given, feed, rights);
  mind_bought_matches(given, feed, rights);
  mind_endless_matches(given, feed, rights);
  std::vector<std::string> unknown;
  for (const std::string& holder : given.members) {
    if (!rights.withdraw(feed, holder)) unknown.push_back(holder);
  }
  for (const std::string& holder : given.members) {
    if (!rights.leaves_some_of({feed, {holder}, {.from = given.date}})) continue;
    throw std::runtime_error(
        fmt::format("nothing was changed, since {} would still have {} by a grant of '*', to "
                    "'*', or to its group, site or node{}",
                    holder, feed == kEvery ? "some feed" : feed, others_in(given, rights)));
  }
  if (!unknown.empty()) {
    throw AlreadySo(
        fmt::format("nothing was changed, since {} is not granted to {}; check the spelling", feed,
                    fmt::join(unknown, ", ")));
  }
}

/// Whether one of its own grants is of that match, or has that feed.
bool holds(const Rights& rights, const std::string& holder, const std::string& name) {
  Rights rest = rights;
  return rights.find_match(name) != nullptr ? rest.withdraw_match(name, holder)
                                            : rest.withdraw(name, holder);
}

/// A hub that is named beside its taker need have no right of its own. `rights` has no hubs'
/// groups.
void withdraw_one(RightsOrder given, const std::string& name, const Rights& before,
                  Rights& rights) {
  const std::vector<std::string> named = given.members;
  std::erase_if(given.members, [&](const std::string& member) {
    return std::ranges::count(before.groups, for_takers_of(member), &Rights::Group::name) > 0 &&
           !holds(rights, member, name) && holds(before, for_takers_of(member), name);
  });
  if (given.members.empty() && !named.empty()) {
    throw std::runtime_error(fmt::format(
        "nothing was changed, since {} has {} only for its takers; withdraw it from those",
        named.front(), name));
  }
  if (const auto* match = rights.find_match(name)) {
    withdraw_match(given, *match, rights);
  } else {
    withdraw_feed(given, name, rights);
  }
}

/// Only a taker at a hub can be held to a selection, and to only one for a feed.
void mind_selections(const RightsOrder& given, const Rights& before, const Rights& after) {
  if (!after.selections.contains(given.name)) return;
  const std::set<std::string> takers = hub_takers_in(after);
  const TakersSelections had = selections_by_taker(before);
  const RightsIndex index(before);
  std::set<std::string> lines;
  for (const std::string& member : given.members) {
    for (const std::string& edge : after.edges_of(member)) {
      for (const Rights::Selection& one : after.selections.at(given.name)) {
        if (!takers.contains(std::string(site_of_taker(edge)))) {
          lines.insert(fmt::format("  {} would get the whole of {}\n", member, one.feed));
        } else if (index.allows(node_id(edge), one.feed, std::nullopt) &&
                   selection_of(had, edge, one.feed) != one) {
          lines.insert(
              fmt::format("  {} has {} with another program or audio\n", member, one.feed));
        }
      }
    }
  }
  refuse_unless_forced(given, "that group's rights select a program or audio",
                       fmt::to_string(fmt::join(lines, "")));
}

/// A taker that leaves a group keeps its selections, since its other rights have had them too.
void keep_selections(const Rights& before, Rights& after) {
  const TakersSelections has = selections_by_taker(after);
  for (const auto& [taker, selections] : selections_by_taker(before)) {
    for (const Rights::Selection& one : selections) {
      if (selection_of(has, taker, one.feed) == Rights::Selection{one.feed})
        after.selections[std::string(site_of_taker(taker))].push_back(one);
    }
  }
}

/// Refuses if any edge but those of `members` would gain or lose.
void mind_other_edges(const RightsOrder& given, const Rights& before, const Rights& after) {
  std::set<std::string> named;
  for (const std::string& member : given.members) {
    for (const std::string& edge : after.edges_of(member)) named.insert(edge);
    named.insert(member);
  }
  std::vector<RightChange> changes = changes_between(before, after);
  for (RightChange& change : changes)
    std::erase_if(change.edges, [&](const std::string& edge) { return named.contains(edge); });
  std::erase_if(changes, [](const RightChange& change) { return change.edges.empty(); });
  refuse_unless_forced(given, "it would change the rights of other edges", describe(changes));
}

}  // namespace

std::vector<std::string> split_at_commas(const std::string& text) {
  std::vector<std::string> names;
  for (const auto name : std::views::split(text, ',')) names.emplace_back(name.begin(), name.end());
  return names;
}

std::string grant_rights(const RightsOrder& given, Rights& rights) {
  for (const std::string& name : split_at_commas(given.name)) grant_one(given, name, rights);
  for (const std::string& holder : given.members) resolve_holder(given, rights, holder);
  mind_untaken_feeds(given, rights);
  return fmt::format("{} is granted to {}{}", given.name, fmt::join(given.members, ", "),
                     period_text(given.period));
}

std::string withdraw_rights(const RightsOrder& given, Rights& rights) {
  const Rights before = rights;
  rights = without_hubs_groups(std::move(rights));
  for (const std::string& name : split_at_commas(given.name))
    withdraw_one(given, name, before, rights);
  std::string summary =
      fmt::format("{} is withdrawn from {}", given.name, fmt::join(given.members, ", "));
  if (given.keeps_matches) summary += ", but for matches";
  if (!has_hubs_groups(before)) return summary;
  rights = with_hubs_groups(std::move(rights), hub_takers_in(before));
  for (const Rights::Group& group : rights.groups) {
    if (!is_for_takers(group.name) || !contains(given.members, group.members.front())) continue;
    const auto is_kept = std::bind_front(holds, std::cref(rights), group.name);
    if (std::ranges::any_of(split_at_commas(given.name), is_kept))
      summary += fmt::format("; {} keeps it for the takers that have it", group.members.front());
  }
  return summary;
}

std::string define_group(const RightsOrder& given, Rights& rights) {
  const auto is_group = [&](const std::string& name) {
    return std::ranges::count(rights.groups, name, &Rights::Group::name) > 0;
  };
  if (std::ranges::count(rights.sites, given.name, &Rights::Site::name) > 0 ||
      contains(all_of(rights, &Rights::Host::name), given.name)) {
    throw std::runtime_error("nothing was changed, since a site or edge is named " + given.name);
  }
  if (std::ranges::any_of(given.members, is_group) || contains(given.members, given.name))
    throw std::runtime_error("nothing was changed, since a group cannot be in a group");
  const Rights before = rights;
  if (!is_group(given.name)) rights.groups.push_back({given.name});
  for (const std::string& member : given.members) resolve_holder(given, rights, member);
  auto& members = std::ranges::find(rights.groups, given.name, &Rights::Group::name)->members;
  for (const std::string& member : given.members) {
    if (!given.removes) {
      members.push_back(member);
    } else if (std::erase(members, member) == 0) {
      throw AlreadySo(
          fmt::format("nothing was changed, since {} is not in {}", member, given.name));
    }
  }
  given.removes ? keep_selections(before, rights) : mind_selections(given, before, rights);
  mind_other_edges(given, before, rights);
  return fmt::format("the group {} {} {}", given.name, given.removes ? "no longer has" : "has",
                     fmt::join(given.members, ", "));
}

std::string define_site(const RightsOrder& given, Rights& rights) {
  for (const std::string& edge : given.members) {
    check_name(given, "edge", edge, all_of(rights, &Rights::Host::name));
  }
  const Rights before = rights;
  std::erase_if(rights.sites, [&](const Rights::Site& site) { return site.name == given.name; });
  std::string moves;
  for (const std::string& edge : given.members) {
    // A site whose only host bears its name is stated in the plan's hosts alone.
    const auto host = std::ranges::find(before.hosts, edge, &Rights::Host::name);
    if (host != before.hosts.end() && host->site == edge && edge != given.name &&
        Rights(before).leave_sites(edge).empty() &&
        std::ranges::count(before.sites, edge, &Rights::Site::name) == 0) {
      moves += fmt::format("  {} is no longer a site of its own\n", edge);
    }
    for (const std::string& site : rights.leave_sites(edge)) {
      moves += fmt::format("  {} is no longer a host of {}, and loses its rights\n", edge, site);
    }
  }
  refuse_unless_forced(given, "a host can be at only one site", moves);
  rights.sites.push_back({given.name, given.members});
  mind_other_edges(given, before, rights);
  return fmt::format("the site {} is {}", given.name, fmt::join(given.members, ", "));
}

std::string trust_clocks(const RightsOrder& given, Rights& rights) {
  check_name(given, "region", given.name, all_of(rights, &Rights::Host::region, std::nullopt));
  for (const std::string& node : given.members) {
    check_name(given, "host", node, all_of(rights, &Rights::Host::name, std::nullopt));
  }
  std::erase_if(rights.trusted_clocks, [&](const Rights::TrustedClock& clock) {
    return clock.region == given.name || std::ranges::count(given.members, clock.node) > 0;
  });
  for (const std::string& node : given.members) {
    rights.trusted_clocks.push_back({node, given.name});
  }
  return fmt::format("in {}, the clocks of {} are trusted", given.name,
                     fmt::join(given.members, ", "));
}

void mind_unserved_takers(const RightsOrder& given, const Rights& rights) {
  const std::set<std::string> takers = hub_takers_in(rights);
  if (takers.empty() || has_hubs_groups(rights)) return;
  refuse_unless_forced(given,
                       "a hub now has each right of its takers, and these had been kept from hubs",
                       describe(changes_between(rights, with_hubs_groups(rights, takers))));
}

std::string warning_of_open_rights(const Rights& rights) {
  return rights.is_open_to_all()
             ? "Every site still has every feed. To end that, withdraw '*' '*'.\n"
             : "";
}

}  // namespace lockstep
