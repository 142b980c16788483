#include <gtest/gtest.h>

#include "core/egress/switcher.h"
#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

struct PlayedFrame {
  TrueTime when;
  std::string feed;
  Frame frame;
};
using Shown = std::vector<std::pair<std::string, FrameNumber>>;

/// The program knows of a frame up to 200 ms before it is due. This assumes only 20 ms.
Shown channel_of(const std::vector<PlayedFrame>& played, const std::vector<Turn>& turns) {
  Switcher switcher;
  switcher.set_schedule(turns);
  Shown shown;
  size_t cuts = 0;
  auto cued = played.begin();
  for (const auto& [when, feed, frame] : played) {
    for (; cued != played.end() && cued->when < when + 20ms; ++cued)
      switcher.foresee(cued->feed, cued->frame);
    const Switcher::Choice choice = switcher.choose(feed, frame);
    if (choice.passes()) shown.emplace_back(feed, frame.number);
    if (choice.verdict == Switcher::Verdict::kCutsIn && frame.traits.keyframe) ++cuts;
  }
  EXPECT_EQ(cuts, turns.size());
  return shown;
}

TEST(Switches, AreOnTheSameFrameAtEverySiteUnderLossWhileARelayDies) {
  for (int seed = 1; seed <= seeds_to_run(2); ++seed) {
    const World world(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/tournament.toml",
        {"seed=" + std::to_string(seed), "seconds=24", "feed.mbps=2", "region.*.edges=2",
         R"(extra_feed=[{ name = "studio", regions = ["eu", "na", "sa", "as", "af"] }])",
         R"(fault=[{ at_s = 12, do = "kill", node = "busiest-relay" }])"}));
    std::map<NodeIndex, std::vector<PlayedFrame>> played;
    SimulationOptions options;
    options.on_frame = [&](TrueTime when, NodeIndex edge, size_t feed, const Frame& frame) {
      played[edge].push_back({when, std::string(world.feed_name(feed)), frame});
      played[edge].back().frame.bytes = Bytes();
    };
    simulate(world, options);
    ASSERT_EQ(played.size(), 10U);
    for (auto& [edge, frames] : played) std::ranges::stable_sort(frames, {}, &PlayedFrame::when);

    const UtcTime end = played.begin()->second.back().frame.capture_utc - 2s;
    std::vector<Turn> turns;
    for (int left = 5; left > 0; --left)
      turns.push_back({end - (left * 3s), std::string(world.feed_name(left % 2)), end});
    const Shown first = channel_of(played.begin()->second, turns);
    EXPECT_GT(first.size(), 300U);
    for (const auto& [edge, frames] : played) EXPECT_EQ(channel_of(frames, turns), first) << edge;
  }
}

}  // namespace
}  // namespace lockstep::lab
