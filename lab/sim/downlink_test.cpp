// A site's line that is too thin for its feeds, and that nobody has stated.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

using testing::Contains;
using testing::Key;

/// Three feeds of 1.5 Mbps, whose line falls to `mbps` from the first second to the eighth.
Report sag(double mbps, std::string_view kind) {
  return simulate(World(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/found/feeds-on-a-thin-line.toml",
      {"seconds=12", "path.*.rtt_ms=60", "path.*.loss=0.02",
       fmt::format("fault=[{{at_s=1, for_s=7, do='throttle', node='b-edge-0', mbps={}, {}}}]", mbps,
                   kind)})));
}

class ThinLine : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(ThinLine, TheFeedsThatFitStayWholeAndTheLastSaysWhyItIsAway) {
  const Report report = sag(4.3, GetParam().second);
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  EXPECT_EQ(report.feeds.at(0).not_played + report.feeds.at(1).not_played, 0);
  EXPECT_THAT(report.feeds.at(2).edges.at(0).gap_causes, Contains(Key("gave way to other feeds")));
}

TEST_P(ThinLine, WithNoRoomForAnyTheFirstPlaysWhatItCan) {
  const Report report = sag(1.35, GetParam().second);
  EXPECT_LE(report.most_offered_in_5s, 1.1) << to_text(report);
  EXPECT_LT(report.feeds.at(0).not_played, 5 * 60) << to_text(report);
}

INSTANTIATE_TEST_SUITE_P(Kinds, ThinLine,
                         testing::Values(std::pair("Queue", "queue_ms=100"),
                                         std::pair("DeepQueue", "queue_ms=600"),
                                         std::pair("Policer", "policer=true"),
                                         std::pair("Bucket", "bucket_kb=16, queue_ms=15")),
                         [](const auto& test) { return test.param.first; });

TEST(TwoThinLines, AddUpAtALowLatencyAndCoverForEachOther) {
  const std::string faults =
      "fault=[{at_s=-11, do='throttle', node='b-edge-0', line=0, mbps=3.5, queue_ms=100},"
      "{at_s=-11, do='throttle', node='b-edge-0', line=1, mbps=3.5, queue_ms=100},"
      "{at_s=4, for_s=0.2, do='line_down', node='b-edge-0', line=1}]";
  const Report report = simulate(World(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/found/feeds-on-a-thin-line.toml",
      {"seconds=8", "latency_ms=500", "extra_feed=", "feed.mbps=4", "feed.keyframe_weight=6",
       "path.*.rtt_ms=60", "path.*.loss=0.02", "region.b.edge_lines=2", faults})));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

}  // namespace
}  // namespace lockstep::lab
