// A feed with few takers flows to few relays, and whatever befalls those costs no frame.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

using Names = std::vector<std::string>;
using testing::Contains;
using testing::SizeIs;
using testing::StartsWith;

struct Outcome {
  Report report;
  /// The relays that draw the feed `side` at the end.
  Names drawing;
};

Outcome run(std::uint64_t seed, double seconds, const std::string& faults, Names settings = {}) {
  settings.insert(settings.end(), {fmt::format("seed={}", seed), fmt::format("seconds={}", seconds),
                                   fmt::format("fault=[{}]", faults)});
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/few-takers.toml", settings));
  Outcome outcome;
  const auto note = [&](TrueTime when, const std::vector<FeedView>& views) {
    if (when > kMeasuredStart + from_seconds(seconds)) return;
    outcome.drawing.clear();
    for (const FeedView& view : views) {
      for (const NodeView& node : view.cluster.nodes) {
        if (view.status.feed == "side" && node.answers() && node.summary->role == Role::kRelay &&
            node.summary->state == NodeState::kLive)
          outcome.drawing.push_back(node.summary->name);
      }
    }
  };
  outcome.report = simulate(world, {.on_views = note});
  return outcome;
}

void expect_whole(const Outcome& outcome) {
  EXPECT_TRUE(outcome.report.promises_kept()) << to_text(outcome.report);
  EXPECT_EQ(outcome.report.missed + outcome.report.lost_in_splits, 0) << to_text(outcome.report);
}

std::string fault(std::string_view what, std::string_view node, std::string_view peer = {}) {
  return fmt::format("{{at_s=1, do='{}', node='{}'{}}},", what, node,
                     peer.empty() ? "" : fmt::format(", peer='{}'", peer));
}

TEST(Shortlist, TwoRelaysNearTheTakersAndOneNearTheSourceDrawTheFeed) {
  const Outcome calm = run(1, 1, "");
  expect_whole(calm);
  EXPECT_THAT(calm.drawing, testing::UnorderedElementsAre(StartsWith("eu-"), StartsWith("eu-"),
                                                          StartsWith("na-")));
}

TEST(Shortlist, AFeedThatAPlanAddsOnAirHasOneToo) {
  const Outcome added = run(1, 12, "{at_s=0.5, do='plan', adds='side'}");
  expect_whole(added);
  EXPECT_THAT(added.drawing, SizeIs(3));
}

TEST(Shortlist, UnlistedRelaysVoteSoTheLeaseOutlivesTheListedOnes) {
  std::string faults = fault("kill", "source");
  for (const std::string& relay : run(1, 1, "").drawing) faults += fault("kill", relay);
  // Only the holder of the lease goes on after a break in its input.
  faults += "{at_s=5, do='cut_input', node='standby', for_s=0.05}";
  const Outcome after = run(1, 10, faults, {"region.hub.edges=1"});
  EXPECT_EQ(after.report.lost_in_splits, 0) << to_text(after.report);
  EXPECT_LT(after.report.not_played_at_worst_edge, 50) << to_text(after.report);
}

TEST(FirstCopy, GoesToTheNearRelaySoATakeoverIsInTime) {
  std::uint64_t missed = 0;
  for (int seed = 105; seed < 105 + seeds_to_run(8); ++seed) {
    missed += simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/cliffs/one-copy.toml",
                                           {fmt::format("seed={}", seed)})))
                  .missed;
  }
  // With whichever relay asks first, about half of all seeds lose over 50.
  EXPECT_LT(missed, 200);
}

class RandomTrouble : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Shortlist, RandomTrouble, testing::Range(0, seeds_to_run(16)));

TEST_P(RandomTrouble, CostsNoFrameAndLeavesTheListShort) {
  const std::uint64_t seed = 100 + GetParam();
  Random random(seed);
  const Names listed = run(seed, 1, "").drawing;
  ASSERT_THAT(listed, SizeIs(3));
  const std::string& victim = listed[random.below(listed.size())];
  std::string unlisted;
  while (unlisted.empty() || std::ranges::count(listed, unlisted) > 0)
    unlisted = fmt::format("{}-relay-{}", random.chance(0.5) ? "eu" : "na", random.below(3));
  const auto for_all_listed = [&](const auto& make) {
    return make(listed[0]) + make(listed[1]) + make(listed[2]);
  };

  struct Trouble {
    std::string faults;
    testing::Matcher<Names> then;
  };
  const auto is_replaced = testing::AllOf(SizeIs(3), testing::Not(Contains(victim)));
  const std::vector<Trouble> troubles{
      {fault("kill", victim), is_replaced},
      {fault("isolate", victim), is_replaced},
      {fault("drain", victim), is_replaced},
      {fault("ban", victim), is_replaced},
      {fault("kill", "source"), testing::UnorderedElementsAreArray(listed)},
      {fault("pin", "hub-edge-0", unlisted), testing::AllOf(SizeIs(4), Contains(unlisted))},
      {fault("cut", "hub-edge-0", "s*") +
           for_all_listed([](const auto& relay) { return fault("cut", "hub-edge-0", relay); }),
       SizeIs(testing::Gt(3))},
      {for_all_listed([](const auto& relay) { return fault("cut", relay, "s*"); }),
       SizeIs(testing::Gt(3))}};
  const Trouble& trouble = troubles[GetParam() % troubles.size()];
  SCOPED_TRACE(trouble.faults);
  const Outcome outcome = run(seed, 9, trouble.faults);
  expect_whole(outcome);
  EXPECT_THAT(outcome.drawing, trouble.then);
}

}  // namespace
}  // namespace lockstep::lab
