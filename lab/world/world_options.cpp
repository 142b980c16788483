#include "lab/world/world_options.h"

#include <fmt/format.h>

#include <array>

#include "lab/world/clock_troubles.h"
#include "lab/world/input_troubles.h"
#include "lab/world/passing_troubles.h"

namespace lockstep::lab {

std::span<const WorldOption> world_options() {
  static constexpr auto kOptions = std::to_array<WorldOption>({
      {"--stepping-delays", "Puts some edges behind satellite lines, whose delay steps every 15 s",
       draw_stepping_delays, nullptr},
      {"--late-wakings", "Lets some edges wake up to 7.5 ms late", draw_late_wakings, nullptr},
      {"--new-routes", "Moves some hosts of any role to longer routes, one way or both",
       draw_new_routes, nullptr},
      {"--slow-spells", "Slows some hosts' lines to less than a feed, for up to 12 s",
       draw_slow_spells, nullptr},
      {"--one-way-faults", "Lets a source send and not hear, or hear and not send, for up to 10 s",
       draw_one_way_faults, nullptr},
      {"--input-dropouts", "Cuts each source's input, RTP or raw UDP, for up to 400 ms at a time",
       draw_input_dropouts, draw_input_transport},
      {"--input-lag", "Puts two sources' inputs up to 3 s apart, either way", nullptr,
       draw_input_lag},
      {"--recurring-content", "Gives the feed a still picture, a steady tone or null packets",
       nullptr, draw_recurring_content},
  });
  return kOptions;
}

std::string with_options(const std::string& world, std::span<const WorldOption> options) {
  const Scenario drawn = parse_scenario(world, "world");
  std::string faults;
  std::vector<std::string> overrides;
  for (const WorldOption& option : options) {
    if (option.draw_faults != nullptr) faults += option.draw_faults(drawn);
    if (option.draw_overrides != nullptr)
      std::ranges::move(option.draw_overrides(drawn), std::back_inserter(overrides));
  }
  if (overrides.empty()) return world + faults;
  return fmt::format("set = [\"{}\"]\n{}{}", fmt::join(overrides, "\", \""), world, faults);
}

}  // namespace lockstep::lab
