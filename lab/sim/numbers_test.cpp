#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"
#include "lab/world/random_split.h"
#include "lab/world/random_world.h"
#include "lab/world/world_options.h"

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

void expect_no_shared_number(const char* kind, int seed, Lines lines) {
  const std::vector<std::string> options{"--new-routes", "--input-dropouts", "--input-lag",
                                         "--recurring-content"};
  const std::string world = with_options(random_world(kind, seed, lines), options);
  const Report report = simulate(World(parse_scenario(world, kind)));
  for (const Breach& breach : report.breaches)
    EXPECT_THAT(breach.kind, testing::Not(testing::StartsWith("rtp_"))) << to_text(report);
}

TEST(Numbers, AreNotSharedWhenASourceDiesInASplitJustAfterItsCountMoved) {
  expect_no_shared_number("splits", 5100108, Lines::kReal);
  expect_no_shared_number("splits", 5100108, Lines::kPlain);
}

TEST(Numbers, AreNotSharedWhenASourceGoesBackToMendTheOthersLoss) {
  expect_no_shared_number("takeover", 5300024, Lines::kReal);
}

TEST(Numbers, AreNotSharedWhenTheLeadPassesBackAndForthAfterASplit) {
  expect_no_shared_number("takeover", 5300024, Lines::kPlain);
}

}  // namespace
}  // namespace lockstep::lab
