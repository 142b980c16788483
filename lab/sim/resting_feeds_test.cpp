// A host's feeds share what they measure of each path. That saves messages, and costs no frame.

#include <fmt/format.h>

#include "core/base/random.h"
#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

Report run(const std::string& world, const std::vector<std::string>& settings) {
  return simulate(
      World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/cliffs/" + world + ".toml", settings)));
}

TEST(RestingFeeds, AnEdgeOfEightFeedsProbesAndOrdersLessThanEightEdgesOfOne) {
  const auto sent_by_edge = [](const std::string& world, std::vector<std::string> settings) {
    settings.insert(settings.end(), {"seconds=3", "region.*.edges=2"});
    const Report report = run(world, settings);
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
    const auto& kinds = std::ranges::find(report.messages, "edge", &MessageReport::senders)->kinds;
    return kinds.at("probes").messages + kinds.at("orders").messages;
  };
  EXPECT_LT(sent_by_edge("rest-8", {}), 0.8 * 8 * sent_by_edge("rest-8", {"extra_feed=[]"}));
}

class TroubleAtRest : public testing::TestWithParam<int> {};

// Each comes at a random moment, while most feeds leave their backups and their orders be.
TEST_P(TroubleAtRest, CostsNoFrame) {
  Random random(GetParam());
  const std::array<std::string_view, 5> troubles{
      "do='kill', node='busiest-relay'", "do='kill', node='eu-relay-*'",
      "do='deafen', node='busiest-relay'", "do='isolate', node='na-edge-0', for_s=0.6",
      "do='pause', node='busiest-relay', for_s=0.4"};
  const std::string fault = fmt::format("fault=[{{at_s={:.3f}, {}}}]", random.between(1, 2),
                                        troubles.at(GetParam() % troubles.size()));
  const Report report = run("shops", {fmt::format("seed={}", GetParam()), "seconds=4",
                                      "region.*.edges=2", "region.*.relays=3", fault});
  EXPECT_TRUE(report.promises_kept()) << fault << '\n' << to_text(report);
  EXPECT_EQ(report.not_played, 0) << fault << '\n' << to_text(report);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TroubleAtRest, testing::Range(1, 1 + seeds_to_run(5)));

// At its share of the line, that keyframe took 290 of its 480 ms, and nearly every site missed it.
TEST(RestingFeeds, ASlowFeedsKeyframeOutlivesHalfTheRelaysAndThenTheLeader) {
  std::uint64_t missed = 0;
  const int seeds = seeds_to_run(3);
  for (int seed = 101; seed < 101 + seeds; ++seed)
    missed += run("kiosks", {fmt::format("seed={}", seed), "region.eu2.edges=8"}).missed;
  EXPECT_LE(missed, 3);
}

}  // namespace
}  // namespace lockstep::lab
