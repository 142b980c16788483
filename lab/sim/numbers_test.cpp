#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"
#include "lab/world/random_split.h"

namespace lockstep::lab {
namespace {

TEST(Numbers, NeverStepBackOrNameTwoContentsWhenSourcesAreParted) {
  for (int seed = 1; seed <= seeds_to_run(12); ++seed) {
    const Report report = simulate(World(parse_scenario(random_split(seed), "splits")));
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind,
                  testing::Not(testing::AnyOf("rtp_back", "rtp_differs", "rtp_reused",
                                              "segment_back", "part_differs", "corrupt")))
          << to_text(report);
    }
  }
}

// In these the standby takes over just where its input has lost a multiple of 16 video packets.
TEST(Numbers, AreLeftForAHiddenLossAtTheStartOfAnEpoch) {
  for (const int seed : {701649, 704474}) {
    const Report report = simulate(World(parse_scenario(random_split(seed), "splits")));
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind, testing::Not(testing::AnyOf("unlogged", "false_gap")))
          << to_text(report);
    }
  }
}

}  // namespace
}  // namespace lockstep::lab
