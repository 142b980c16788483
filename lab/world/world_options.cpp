#include "lab/world/world_options.h"

#include <fmt/format.h>

#include <array>

#include "lab/world/clock_troubles.h"
#include "lab/world/input_troubles.h"
#include "lab/world/passing_troubles.h"
#include "lab/world/stream_troubles.h"

namespace lockstep::lab {

std::span<const WorldOption> world_options() {
  static constexpr auto kOptions = std::to_array<WorldOption>({
      {"--stepping-delays", "Puts some edges behind satellite lines, whose delay steps every 15 s",
       0.1, nullptr, draw_stepping_delays},
      {"--late-wakings", "Lets some edges wake up to 7.5 ms late", 0.1, nullptr, draw_late_wakings},
      {"--new-routes", "Moves some hosts of any role to longer routes, one way or both", 0.2,
       nullptr, draw_new_routes},
      {"--slow-spells", "Slows some hosts' lines to less than a feed, for up to 12 s", 0.1, nullptr,
       draw_slow_spells},
      {"--one-way-faults", "Lets a source send and not hear, or hear and not send, for up to 10 s",
       0.15, nullptr, draw_one_way_faults},
      {"--input-dropouts", "Cuts each source's input, RTP or raw UDP, for up to 400 ms at a time",
       0.3, draw_input_transport, draw_input_dropouts},
      {"--input-lag", "Puts two sources' inputs up to 3 s apart, either way", 0.4, draw_input_lag,
       nullptr},
      {"--recurring-content", "Gives the feed a still picture, a steady tone or null packets", 0.4,
       draw_recurring_content, nullptr},
      {"--sound-alone", "Leaves the feed without pictures", 0.1, draw_sound_alone, nullptr},
      {"--programs", "Gives the feed two or three programs, and lets the first go back in time",
       0.15, draw_programs, draw_rewinds},
      {"--scrambled", "Scrambles the feed, so that only its tables and PCR can be read", 0.15,
       draw_scrambling, nullptr},
      {"--few-stamps", "Leaves most pictures without a time stamp, or gives each two fields", 0.15,
       draw_few_stamps, nullptr},
      {"--encoder-restarts", "Restarts the encoder, in half of the worlds with the same stamps",
       0.3, draw_first_stamp, draw_encoder_restarts},
      {"--legs", "Gives each source up to three legs, up to 4 s apart, which fail and stall", 0.4,
       draw_legs, draw_leg_faults},
      {"--loops", "Makes the feed a clip in a loop, whose stamps begin again or run on", 0.15,
       draw_loop, nullptr},
      {"--two-muxers", "Sends the pictures through two muxers, and lets a sender reconnect", 0.25,
       draw_second_muxer, draw_reconnections},
      {"--input-outages", "Cuts one source's input, or both, for up to 6 s", 0.25, nullptr,
       draw_input_outages},
      {"--slate-legs", "Gives each source a slate as its last leg", 0.15, draw_slate_legs, nullptr},
      {"--hold-ups",
       "Stalls a source's machine with its input, or lets a sender catch up after a cut", 0,
       draw_legs_to_hold, draw_hold_ups},
  });
  return kOptions;
}

std::vector<std::string> any_options(std::uint64_t seed) {
  std::vector<std::string> flags;
  for (const WorldOption& option : world_options()) {
    if (Random(mix(seed) + stable_hash(option.flag)).chance(option.share))
      flags.emplace_back(option.flag);
  }
  return flags;
}

std::string with_options(const std::string& world, const std::vector<std::string>& flags) {
  if (flags.empty()) return world;
  std::vector<std::string> overrides;
  std::string tables;
  for (const WorldOption& option : world_options()) {
    if (std::ranges::count(flags, option.flag) == 0) continue;
    const auto so_far = [&] { return parse_scenario(world, "world", overrides); };
    if (option.draw_overrides != nullptr)
      std::ranges::move(option.draw_overrides(so_far()), std::back_inserter(overrides));
    if (option.draw_tables != nullptr) tables += option.draw_tables(so_far());
  }
  const std::string set =
      overrides.empty() ? "" : fmt::format("set = [\"{}\"]\n", fmt::join(overrides, "\", \""));
  return fmt::format("# With {}\n{}{}{}", fmt::join(flags, " "), set, world, tables);
}

}  // namespace lockstep::lab
