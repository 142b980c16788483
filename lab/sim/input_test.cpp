#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

TEST(Input, OutagesAndRestartsInMidPictureGiveNoBrokenOrMistimedFrame) {
  for (const double mbps : {0.5, 4.0}) {
    for (int seed = 1; seed <= 4; ++seed) {
      const Report report = simulate(
          World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/input-outages.toml",
                              {fmt::format("feed.mbps={}", mbps), fmt::format("seed={}", seed)})));
      EXPECT_TRUE(report.promises_kept()) << to_text(report);
    }
  }
}

TEST(Input, TwoSourcesPassOnARestartedEncodersTablesOnce) {
  for (const double silence : {0.3, 0.45, 0.7}) {
    const Report report = simulate(World(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
        {"seconds=6", "feed.mbps=1", "source.standby=true",
         fmt::format("fault=[{{at_s=2.25, do='stop_encoder', node='source', for_s={}}}]",
                     silence)})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

}  // namespace
}  // namespace lockstep::lab
