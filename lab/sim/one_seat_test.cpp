#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

TEST(OneSeat, ALeadersDeathCostsAtMostTwelveFrames) {
  for (int seed = 3; seed <= 5; ++seed) {
    const Report report = simulate(World(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/one-seat.toml", {fmt::format("seed={}", seed)})));
    EXPECT_LE(report.not_played_at_worst_edge, 12) << to_text(report);
  }
}

}  // namespace
}  // namespace lockstep::lab
