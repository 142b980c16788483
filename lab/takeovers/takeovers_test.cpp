#include <gmock/gmock.h>

#include "lab/takeovers/cases.h"
#include "lab/takeovers/outcome.h"

namespace lockstep::lab {
namespace {

/// The project's scenario with a thin feed and few edges, so that it is quick.
World small(const std::string& name, std::vector<std::string> overrides = {}) {
  overrides.insert(overrides.end(), {"feed.mbps=1", "region.*.edges=1"});
  return World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + name + ".toml", overrides));
}

std::vector<TakeoverOutcome> without_partitions(const std::string& name) {
  std::vector<TakeoverOutcome> outcomes;
  for (const TakeoverCase& one : takeover_cases(small(name), 1)) {
    if (one.partition == "none") outcomes.push_back(simulate_takeover(small(name, one.overrides)));
  }
  EXPECT_EQ(outcomes.size(), 10);
  return outcomes;
}

TEST(Takeovers, NoFailureOfTheLeaderCostsAFrame) {
  const std::vector<TakeoverOutcome> outcomes = without_partitions("takeover");
  for (const TakeoverOutcome& outcome : outcomes) {
    EXPECT_EQ(outcome.lost, 0);
    EXPECT_THAT(outcome.breaches, testing::IsEmpty());
  }
  // Five lasting failures and a restart need a new epoch. Spares bridge a brief failure if it ends
  // soon enough, and a loan bridges a dropout of the input.
  for (size_t place = 0; place < outcomes.size(); ++place) {
    EXPECT_THAT(outcomes[place].takeovers, testing::AnyOf(place < 6 ? 1 : 0, place < 9 ? 1 : 0));
  }
}

TEST(Takeovers, ASecondEncoderCostsTheHorizonAndTheWaitForItsKeyframe) {
  const std::vector<TakeoverOutcome> outcomes = without_partitions("two-encoders");
  for (const TakeoverOutcome& outcome : outcomes) {
    EXPECT_LE(outcome.gap_ms, 1500);
    EXPECT_THAT(outcome.breaches, testing::IsEmpty());
  }
  EXPECT_THAT(outcomes, testing::Contains(testing::Field(&TakeoverOutcome::lost, testing::Gt(0))));
}

TEST(Takeovers, TwoLossyInputsMendEachOthersLosses) {
  const TakeoverOutcome outcome = simulate_takeover(small("lossy-inputs"));
  // The inputs drop out 59 times, for two or three frames. The better one alone loses about 70.
  EXPECT_EQ(outcome.lost, 0);
  EXPECT_EQ(outcome.takeovers, 0);
  EXPECT_THAT(outcome.breaches, testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::lab
