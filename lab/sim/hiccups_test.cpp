#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"
#include "lab/world/random_split.h"

namespace lockstep::lab {
namespace {

TEST(Hiccups, TwoSourcesGiveAPictureOneDeadlineWhileTheEncoderKeepsNoTime) {
  for (int seed = 1; seed <= seeds_to_run(8); ++seed) {
    const Report report = simulate(World(parse_scenario(random_hiccups(seed), "hiccups")));
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind, testing::Not(testing::AnyOf("early", "late", "skew", "corrupt",
                                                           "out_of_order", "repeated")))
          << to_text(report);
    }
  }
}

}  // namespace
}  // namespace lockstep::lab
