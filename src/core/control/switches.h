#pragma once

// What each site's channel is to carry, and when. `lockstep switch` gives every edge that it names
// the fact host/EDGE/switches, so no site learns of another's.

#include "core/control/schedule.h"

namespace lockstep {

struct SwitchOrder {
  std::string feed;
  /// Groups, regions, sites or edges, or kEvery for all the edges of the plan.
  std::vector<std::string> holders;
  /// Nothing for as soon as every site can be ready.
  std::optional<UtcTime> at;
  /// Takes back the switches to the feed that are still to come, or only that at `at`.
  bool cancels = false;
};

/// Throws RefusedChange if the time is too near, or if an edge would have no right to the feed.
Change change_of_switch(const FactMap& facts, const SwitchOrder& order, UtcTime date);

/// Whether it gives or cancels a switch whose time has come by `date`.
bool is_overdue(const Change& change, UtcTime date);

/// In the order of their times.
std::vector<Turn> switches_of(const FactMap& facts, std::string_view edge);

/// The edges of each switch that the facts hold, by its time and feed.
using SwitchedEdges = std::map<std::pair<UtcTime, std::string>, std::vector<std::string>>;
SwitchedEdges switches_in(const FactMap& facts);

/// A line for each switch that the facts hold.
std::string listing_of_switches(const FactMap& facts);

}  // namespace lockstep
