#pragma once

#include <span>

#include "lab/world/scenario.h"

namespace lockstep::lab {

/// A kind of trouble that may be added to any random world.
struct WorldOption {
  const char* flag;
  const char* description;
  /// The share of worlds to which any_options() adds it.
  double share;
  /// Either may be null. One draws overrides, and then the other draws tables such as [[fault]].
  std::vector<std::string> (*draw_overrides)(const Scenario& world);
  std::string (*draw_tables)(const Scenario& world);
};

/// In the order in which they are added, since each goes by what the earlier ones have made.
std::span<const WorldOption> world_options();

/// The flags of some options, drawn from the seed.
std::vector<std::string> any_options(std::uint64_t seed);

/// `world` and the result are the text of a scenario file.
std::string with_options(const std::string& world, const std::vector<std::string>& flags);

}  // namespace lockstep::lab
