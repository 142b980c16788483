#include "core/control/hubs.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/taker_name.h"
#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

constexpr std::string_view kForTakers = " for its takers";

}  // namespace

std::string for_takers_of(std::string_view hub) { return std::string(hub).append(kForTakers); }

bool is_for_takers(std::string_view holder) { return holder.ends_with(kForTakers); }

std::set<std::string> hub_takers_in(const Rights& table) {
  std::set<std::string> takers;
  for (const Rights::Host& host : table.hosts) {
    if (host.is_hub_taker) takers.emplace(site_of_taker(host.name));
  }
  return takers;
}

bool has_hubs_groups(const Rights& table) {
  return std::ranges::any_of(table.groups, is_for_takers, &Rights::Group::name);
}

Rights without_hubs_groups(Rights table) {
  std::erase_if(table.groups, [](const Rights::Group& group) { return is_for_takers(group.name); });
  const auto strip = [](auto& grants) {
    for (auto& held : grants) std::erase_if(held.holders, is_for_takers);
    std::erase_if(grants, [](const auto& held) { return held.holders.empty(); });
  };
  strip(table.grants);
  strip(table.match_grants);
  return table;
}

Rights with_hubs_groups(Rights table, const std::set<std::string>& takers) {
  table = without_hubs_groups(std::move(table));
  const auto is_served = [&](std::string_view host) {
    return takers.contains(std::string(site_of_taker(host)));
  };
  std::map<std::string, std::set<std::string>> groups_by_holder;
  for (const auto& [host, holders] : table.holders_by_edge()) {
    if (!is_served(host)) continue;
    for (const std::string& holder : holders)
      groups_by_holder[holder].insert(for_takers_of(carrier_of(host)));
  }
  const auto add_groups = [&](std::vector<std::string>& holders) {
    std::set<std::string> groups;
    for (const std::string& holder : holders) {
      if (const auto its = groups_by_holder.find(holder); its != groups_by_holder.end())
        groups.insert(its->second.begin(), its->second.end());
    }
    holders.insert(holders.end(), groups.begin(), groups.end());
  };
  for (Rights::Grant& held : table.grants) add_groups(held.holders);
  for (Rights::MatchGrant& held : table.match_grants) add_groups(held.holders);
  std::set<std::string> hubs;
  for (const Rights::Site& site : table.sites) {
    for (const std::string& host : site.nodes | std::views::filter(is_served))
      hubs.emplace(carrier_of(host));
  }
  for (const std::string& hub : hubs) table.groups.push_back({for_takers_of(hub), {hub}});
  return table;
}

bool suits_as_first_feed(const RightsIndex& rights, NodeId taker, const std::string& feed,
                         bool has_matches) {
  return std::ranges::any_of(rights.grants_of_feed(taker, feed),
                             [&](const Period& held) { return !has_matches || !held.has_end(); });
}

TakersSelections selections_by_taker(const Rights& table) {
  // Grants stand in for the selections, so that all their holders are looked up in one pass.
  Rights holding{.sites = table.sites, .groups = table.groups};
  for (const std::string& holder : std::views::keys(table.selections))
    holding.grant("", holder, {});
  TakersSelections all;
  for (const auto& [host, holders] : holding.holders_by_edge()) {
    if (!is_taker(host)) continue;
    std::map<std::string_view, const Rights::Selection*> by_feed;
    for (const std::string& holder : holders) {
      // Only a forced command makes them disagree, and then the taker's own counts.
      for (const Rights::Selection& one : table.selections.at(holder)) {
        if (!by_feed.contains(one.feed) || holder == site_of_taker(host)) by_feed[one.feed] = &one;
      }
    }
    for (const Rights::Selection* one : std::views::values(by_feed)) all[host].push_back(*one);
  }
  return all;
}

TakersSelections selections_by_taker(const FactMap& view) {
  TakersSelections all;
  for (const auto& [key, value] : view.under(fact::kSite)) {
    LogUnpacker unpacker(*value);
    bool is_member = false;
    std::vector<Rights::Selection> selections;
    unpacker.get(is_member);
    unpacker.get(selections);
    if (unpacker.ok() && !selections.empty())
      all[std::string(fact::word(key, 3))] = std::move(selections);
  }
  return all;
}

Rights::Selection selection_of(const TakersSelections& all, std::string_view taker,
                               std::string_view feed) {
  const auto own = all.find(taker);
  if (own == all.end()) return {std::string(feed)};
  const auto found = std::ranges::find(own->second, feed, &Rights::Selection::feed);
  return found != own->second.end() ? *found : Rights::Selection{std::string(feed)};
}

std::string selection_text(const Rights::Selection& selection) {
  const std::string sound =
      selection.audio.empty() ? "" : fmt::format("audio {}", fmt::join(selection.audio, ", "));
  if (selection.program == 0) return sound.empty() ? "no program or audio" : sound;
  return fmt::format("program {}{}{}", selection.program, sound.empty() ? "" : " and ", sound);
}

}  // namespace lockstep
