#pragma once

#include <span>

#include "lab/world/scenario.h"

namespace lockstep::lab {

/// A kind of trouble that may be added to any random world.
struct WorldOption {
  const char* flag;
  const char* description;
  /// Either may be null. One draws [[fault]] tables, and the other overrides.
  std::string (*draw_faults)(const Scenario& world);
  std::vector<std::string> (*draw_overrides)(const Scenario& world);
};

std::span<const WorldOption> world_options();

/// `world` and the result are the text of a scenario file.
std::string with_options(const std::string& world, std::span<const WorldOption> options);

}  // namespace lockstep::lab
