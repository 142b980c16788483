#pragma once

// What follows from a taker's right: its hubs have that right too, and know its program and
// languages. facts_of() works both out from each table that is stored, and states them as ordinary
// facts. So no plan or command has to, and servers need no rule for it.

#include "core/control/rights.h"
#include "core/log/facts.h"

namespace lockstep {

/// The group whose only member is `hub`, and which holds what the hub has for its takers' sake.
/// Nobody can give a group that name.
std::string for_takers_of(std::string_view hub);
bool is_for_takers(std::string_view holder);

/// The sites that call hubs.
std::set<std::string> hub_takers_in(const Rights& table);
/// A table of 0.5.0 has none, and states its hubs' rights as their own.
bool has_hubs_groups(const Rights& table);

/// Leaves the hubs only the rights that they hold for themselves.
Rights without_hubs_groups(Rights table);
/// Gives each hub the rights of those of `takers` that it serves.
Rights with_hubs_groups(Rights table, const std::set<std::string>& takers);

/// Whether a channel carries the feed before any match or switch, if nothing else is said. A slot
/// on a feed that `has_matches` is for a line-up, and a right to a match has its own kick-off.
bool suits_as_first_feed(const RightsIndex& rights, NodeId taker, const std::string& feed,
                         bool has_matches);

/// By a taker's name at a hub. Each has one for a feed at most, and none is empty.
using TakersSelections = std::map<std::string, std::vector<Rights::Selection>, std::less<>>;

TakersSelections selections_by_taker(const Rights& table);
/// As a hub is told them.
TakersSelections selections_by_taker(const FactMap& view);
/// The one for that feed, which may be kEvery. It is empty if there is none.
Rights::Selection selection_of(const TakersSelections& all, std::string_view taker,
                               std::string_view feed);
/// Such as "program 1 and audio eng, fra".
std::string selection_text(const Rights::Selection& selection);

}  // namespace lockstep
