#pragma once

// The names by which a scenario's faults may name its hosts.

#include <fmt/format.h>

#include <string>
#include <vector>

#include "lab/world/scenario.h"

namespace lockstep::lab {

inline std::vector<std::string> source_names(const Scenario& world) {
  std::vector<std::string> names{"source"};
  if (world.source.standby) names.emplace_back("standby");
  return names;
}

/// The sources, and then the relays.
inline std::vector<std::string> server_names(const Scenario& world) {
  std::vector<std::string> names = source_names(world);
  for (const RegionSpec& region : world.regions) {
    for (std::uint32_t relay = 0; relay < region.relays; ++relay)
      names.push_back(fmt::format("{}-relay-{}", region.name, relay));
  }
  return names;
}

inline std::vector<std::string> edge_names(const Scenario& world) {
  std::vector<std::string> names;
  for (const RegionSpec& region : world.regions) {
    for (std::uint32_t edge = 0; edge < region.edges; ++edge)
      names.push_back(fmt::format("{}-edge-{}", region.name, edge));
  }
  return names;
}

}  // namespace lockstep::lab
