// Scarce seats at a source: when a relay falls silent, and when the feeds do not all fit.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

World world_of(const std::string& name, int seed, std::vector<std::string> overrides) {
  overrides.push_back(fmt::format("seed={}", seed));
  return World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + name + ".toml", overrides));
}

/// In how many of `seeds` runs of `arena` a site misses a frame, if the busiest relay suffers what
/// `fault` draws.
int spoiled_arenas(int seeds, const std::function<std::string(Random&)>& fault) {
  int spoiled = 0;
  for (int seed = 1; seed <= seeds_to_run(seeds); ++seed) {
    Random random(mix(seed));
    const std::string faults = fmt::format("fault=[{{node='busiest-relay', {}}}]", fault(random));
    spoiled += simulate(world_of("arena", seed, {"seconds=2", faults})).missed > 0 ? 1 : 0;
  }
  return spoiled;
}

TEST(Seats, ADeadRelaysSeatGoesAtOnceToOneThatLives) {
  const auto dies_in_a_keyframe = [](Random& random) {
    return fmt::format("do='kill', at_s={:.3f}", random.between(1, 1.06));
  };
  EXPECT_LE(spoiled_arenas(5, dies_in_a_keyframe), 1);
}

TEST(Seats, ARelayThatStallsForAMomentCostsNoFrame) {
  const auto stalls = [](Random& random) {
    return fmt::format("do='stall', at_s={:.3f}, for_s=[0.05, 0.15], times=4, every_s=0.45",
                       random.between(0, 0.3));
  };
  EXPECT_LE(spoiled_arenas(4, stalls), 1);
}

TEST(Seats, ALastingShortageSparesTheFirstFeeds) {
  for (int seed = 1; seed <= seeds_to_run(2); ++seed) {
    const Report report =
        simulate(world_of("short-pair", seed, {"seconds=4", "source.standby=false"}));
    EXPECT_EQ(report.feeds.at(0).missed, 0) << to_text(report);
    EXPECT_GT(report.feeds.at(3).missed, 0) << "the world should have no room for the last feed";
  }
}

TEST(Seats, ASagOfTheSourcesLineCostsTheFeedsThatFitNoFrame) {
  std::uint64_t missed = 0;
  for (int seed = 1; seed <= seeds_to_run(6); ++seed) {
    Random random(mix(seed));
    // Room for two of the four feeds.
    const std::string sag =
        fmt::format("fault=[{{at_s={:.2f}, do='throttle', node='source', mbps={:.1f}}}]",
                    random.between(0, 1), random.between(6.5, 8));
    missed += simulate(world_of("short-pair", seed,
                                {"seconds=4", "source={region='na', uplink_mbps=40}", "feed.mbps=2",
                                 "extra_feed.*.mbps=2", sag}))
                  .missed;
  }
  EXPECT_LT(missed, 150);
}

TEST(Seats, TwoShortSourcesShareTheFeedsAndThenLeaveTheLeadAlone) {
  for (int seed = 1; seed <= seeds_to_run(3); ++seed) {
    Random random(mix(seed));
    const std::string uplink = fmt::format("source.uplink_mbps={:.2f}", random.between(3, 5));
    int late_epochs = 0;
    const auto count = [&](TrueTime when, NodeIndex /*node*/, const Event& event) {
      if (event.name == "epoch" && when > kMeasuredStart) ++late_epochs;
    };
    const Report report =
        simulate(world_of("short-pair", seed, {"seconds=5", uplink}), {.on_event = count});
    EXPECT_EQ(report.feeds.at(0).missed, 0) << uplink << to_text(report);
    EXPECT_LE(late_epochs, 1) << uplink;
  }
}

}  // namespace
}  // namespace lockstep::lab
