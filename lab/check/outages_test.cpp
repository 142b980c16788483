#include "lab/check/outages.h"

#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// For how long an edge of a feed with two encoders is excused, when the source suffers `fault`.
Duration excused_by(const std::string& fault, NodeIndex leader = 0, bool gives_way = false) {
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/two-encoders.toml",
                                  {"fault=[{at_s=10, for_s=5, node='source', " + fault + "}]"}));
  Record record{
      .world = &world, .nodes = std::vector<NodeRecord>(world.size()), .faults = world.faults()};
  record.nodes[leader].leads = {kNodesStart};
  if (gives_way) record.nodes[1].leads = {record.faults.front().begin + 1s};
  const auto outages = find_outages(record);
  Duration excused{};
  for (const Outage& outage : outages.back()) excused += outage.end - outage.begin + outage.grace;
  return excused;
}

TEST(Outages, ACutExcusesACutOverOnlyIfItLeavesTheSourceNoLink) {
  EXPECT_GT(excused_by("do='isolate'"), 0ns);
  EXPECT_EQ(excused_by("do='cut', peer='*'"), excused_by("do='isolate'"));
  EXPECT_EQ(excused_by("do='cut', peer='standby'"), 0ns);
  EXPECT_EQ(excused_by("do='cut', peer='eu'"), 0ns);
}

TEST(Outages, ALeaderThatHalfFailsExcusesACutOverOnlyIfThereIsOne) {
  const std::string lossy = "do='degrade', peer='*', loss=0.5";
  EXPECT_EQ(excused_by(lossy), 0ns);
  EXPECT_EQ(excused_by(lossy, 0, true), excused_by("do='isolate'"));
}

TEST(Outages, StallsDropoutsAndLinesOfEnoughRoomExcuseNothing) {
  EXPECT_EQ(excused_by("do='stall'"), 0ns);
  EXPECT_EQ(excused_by("do='line_down', line=0"), 0ns);
  const auto throttled = [](const std::string& mbps) {
    const World world(
        load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
                      {"fault=[{at_s=1, do='throttle', node='af-edge-0', mbps=" + mbps + "}]"}));
    return find_outages({.world = &world, .faults = world.faults()}).back().size();
  };
  EXPECT_EQ(throttled("11.2"), 0);
  EXPECT_EQ(throttled("11.1"), 1);
}

TEST(Outages, AThinLineOwesTheFirstOfItsOwnFeedsForAsLongAsTheyFit) {
  const auto owed_on = [](const std::string& mbps) {
    const World whole(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
        {"extra_feed=[{name='theirs', regions=['na']}, {name='z', regions=['af'], mbps=2},"
         "{name='a', regions=['af'], mbps=1}]",
         "fault=[{at_s=1, do='throttle', node='af-edge-0', mbps=" + mbps + "}]"}));
    std::string owed;
    for (const size_t feed : {0, 2, 3}) {
      const World world = whole.of_feed(feed);
      if (find_outages({.world = &world, .faults = world.faults()}).back().empty())
        owed += world.feed_name(feed).front();
    }
    return owed;
  };
  EXPECT_EQ(owed_on("11.1"), "");
  EXPECT_EQ(owed_on("13.9"), "m");
  EXPECT_EQ(owed_on("14"), "mz");
  EXPECT_EQ(owed_on("15.4"), "mza");
}

TEST(Outages, ThrottledServersOweTheFeedsWhoseCopiesTheyCanSendTogether) {
  const auto feeds_owed = [](const std::vector<std::string>& overrides) {
    const World whole(
        load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/cliffs/feeds-uplinks-sag.toml", overrides));
    int owed = 0;
    for (size_t feed = 0; feed < whole.feeds(); ++feed) {
      const World world = whole.of_feed(feed);
      owed += find_outages({.world = &world, .faults = world.faults()}).back().empty() ? 1 : 0;
    }
    return owed;
  };
  EXPECT_EQ(feeds_owed({"fault.0.mbps=91"}), 4);
  EXPECT_EQ(feeds_owed({}), 3);
  EXPECT_EQ(feeds_owed({"fault.0.mbps=1"}), 1);
  EXPECT_EQ(feeds_owed({"region.*.relay_uplink_mbps=70"}), 4);
}

TEST(Outages, AnEdgeMayWaitForTheTimeOnlyIfBothWaysAreFullAndItSaysSo) {
  const auto excused_until = [](const std::string& upload, std::vector<TrueTime> complaints) {
    const World world(
        load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
                      {"fault=[{at_s=5, for_s=1, do='kill'}, {at_s=0, do='throttle', mbps=20},"
                       "{at_s=0, for_s=30, do='download', rtt_ms=20},"
                       "{at_s=0, for_s=20, do='download', rtt_ms=20, upload=" +
                           upload + "}]",
                       "fault.*.node=af-edge-0"}));
    const Record record{.world = &world,
                        .nodes = {{}, {.complaints = std::move(complaints)}},
                        .faults = world.faults()};
    return second_of(find_outages(record).back().at(0).end);
  };
  EXPECT_EQ(excused_until("true", {at_second(8)}), 20);
  EXPECT_EQ(excused_until("true", {}), 6);
  EXPECT_EQ(excused_until("false", {at_second(8)}), 6);
}

TEST(Outages, TheFailureOfASourceThatOnlyFollowsExcusesNothing) {
  EXPECT_GT(excused_by("do='kill'", 0), 0ns);
  EXPECT_EQ(excused_by("do='kill'", 1), 0ns);
}

}  // namespace
}  // namespace lockstep::lab
