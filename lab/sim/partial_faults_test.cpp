// A partial fault may never cost more than the whole one, and its cost ends when it does.

#include <fmt/format.h>

#include <numeric>

#include "core/base/random.h"
#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

using Overrides = std::vector<std::string>;

/// What each seed's sites did not play, whether or not they were owed it. Each draws its own fault.
std::vector<std::uint64_t> not_played(const std::string& name, int seeds,
                                      const std::function<Overrides(Random&)>& draw) {
  std::vector<std::uint64_t> counts;
  for (int seed = 1; seed <= seeds_to_run(seeds); ++seed) {
    Random random(seed);
    Overrides overrides = draw(random);
    overrides.push_back(fmt::format("seed={}", seed));
    const Report report = simulate(
        World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/" + name + ".toml", overrides)));
    counts.push_back(report.not_played);
  }
  return counts;
}

/// The whole fault costs no frame in these worlds. One seed may meet a burst of loss as well.
void expect_harmless(const std::string& name, const std::function<Overrides(Random&)>& draw) {
  const std::vector<std::uint64_t> counts = not_played(name, 8, draw);
  EXPECT_LE(std::ranges::count_if(counts, std::identity{}), 1) << testing::PrintToString(counts);
}

TEST(PartialFault, ARelayThatReachesOnlyTheSourceGivesUpTheOnlySeat) {
  expect_harmless("one-seat", [](Random& random) -> Overrides {
    return {"seconds=7", fmt::format("fault=[{{at_s={}, do='cut', node='na-relay-0', peer='*-*'}}]",
                                     random.between(1, 3))};
  });
}

TEST(PartialFault, ARelayThatIsStarvedOfProcessorTimeGivesUpTheOnlySeat) {
  expect_harmless("one-seat", [](Random& random) -> Overrides {
    const double stopped = random.between(0.08, 0.4);
    return {"seconds=7",
            fmt::format(
                "fault=[{{at_s=1, do='pause', node='na-relay-0', for_s={}, every_s={}, times=80}}]",
                stopped, stopped + 0.005)};
  });
}

TEST(PartialFault, AShortDipOfTheSourcesLineCostsNoMoreThanADropout) {
  expect_harmless("dips-at-the-source", [](Random& random) -> Overrides {
    return {"seconds=10", fmt::format("fault.0.mbps={}", random.between(0.3, 3.5)),
            fmt::format("fault.0.queue_ms={}", random.between(20, 300))};
  });
}

TEST(PartialFault, NorWithSeveralFeeds) {
  expect_harmless("dips-at-the-source", [](Random& random) -> Overrides {
    return {"seconds=5", "feed.mbps=2", "extra_feed=[{name='b', regions=['na', 'eu']}]",
            fmt::format("fault.0.mbps={}", random.between(0.3, 3.5))};
  });
}

TEST(PartialFault, TheCostOfALongerSagEndsWithIt) {
  const auto sag = [](Random& /*random*/) -> Overrides {
    return {"seconds=8", "feed.mbps=3", "source={region='na'}",
            "fault=[{at_s=1, scatter_s=1, for_s=[1, 2], do='throttle', node='source', mbps=2.5}]",
            "fault.0.queue_ms=100"};
  };
  const std::vector<std::uint64_t> counts = not_played("one-seat", 16, sag);
  // Three sites may lose half of the mean sag each.
  EXPECT_LT(std::reduce(counts.begin(), counts.end()), 16 * 3 * 45);
}

TEST(PartialFault, APathWithHeavyLossIsLeftLikeOneThatIsCut) {
  expect_harmless("one-seat", [](Random& random) -> Overrides {
    return {"seconds=8", "feed.mbps=1", "source.uplink_mbps=100",
            fmt::format(
                "fault=[{{at_s=1, do='degrade', node='as-relay-0', peer='as-edge-0', loss={}}}]",
                random.between(0.5, 0.7))};
  });
}

TEST(PartialFault, ARateThatIsPastShutsNoOtherFeedOut) {
  const auto stated_line = [](Random& random) -> Overrides {
    return {fmt::format("region.eu.edge_downlink_mbps={}", random.between(6.5, 9))};
  };
  // A feed's rate is its mean over four seconds, and there are two sites.
  for (const std::uint64_t count : not_played("lowered-encoder", 4, stated_line))
    EXPECT_LE(count, 2 * 4 * 60);
}

}  // namespace
}  // namespace lockstep::lab
