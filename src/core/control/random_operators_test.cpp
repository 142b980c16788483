// Operators with any date give commands at once and reload plans beside any server, while hosts are
// split, killed, and given empty or old disks, and commands are killed. One host's date is fast.
// After each healing, the log must have every command that said Done, in order, and none that said
// that nothing was changed. Every host must then obey what those commands add up to, and hold each
// revocation that said Done. There is no exception.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include "core/control/test_world.h"

namespace lockstep::test::operators {
namespace {

class RandomOperators : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(RandomOperators, EveryDoneHoldsInOrder) {
  const int seed = shuffled(std::get<0>(GetParam()));
  SCOPED_TRACE(seed);
  const int servers = std::get<1>(GetParam());
  World world(seed, servers);
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    world.play_round();
    world.check();
  }
  const Outcome last = world.run(world.members[std::min(2, servers - 1)], editing([](Rights&) {}));
  EXPECT_EQ(last.kind, kDone) << last.reason;
  EXPECT_GT(world.count(kDone), 0);
  RecordProperty("done", static_cast<int>(world.count(kDone)));
  RecordProperty("refused", static_cast<int>(world.count(kRefused)));
  RecordProperty("unknown", static_cast<int>(world.count(kUnknown)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperators,
                         testing::Combine(testing::Range(0, 40), testing::Values(5, 3, 2)));

}  // namespace
}  // namespace lockstep::test::operators
