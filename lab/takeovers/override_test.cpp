// `lockstep take-lease`, at a standby whose leader has died together with the only relay.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

bool has_trouble(const Machine& source, std::string_view words) {
  return std::ranges::any_of(source.status().troubles, [&](const std::string& trouble) {
    return trouble.find(words) != std::string::npos;
  });
}

TEST(Override, PutsAStalledSourceOnAirUntilTheSourcesMeet) {
  Site site;
  site.source.input = encode_frames(1, 10s, 1500);
  site.standby.input = encode_frames(2, 2h, 1500);
  Node& standby = *site.standby.node.feed();
  site.run_until(kTrouble);
  EXPECT_FALSE(standby.override_lease(site.network.now));

  site.isolate(site.source);
  site.isolate(site.relay);
  site.run_until(kTrouble + 100);
  const size_t played = site.edge.played.size();
  site.run_until(kTrouble + 400);
  EXPECT_EQ(site.edge.played.size(), played);
  EXPECT_EQ(site.standby.status().state, NodeState::kStalled);
  EXPECT_EQ(site.standby.count("no_lease"), 1);
  EXPECT_TRUE(has_trouble(site.standby, "run `lockstep take-lease`"));

  ASSERT_TRUE(standby.override_lease(site.network.now));
  site.run_until(kTrouble + 650);
  EXPECT_GT(site.edge.played.size(), played + 150);
  EXPECT_TRUE(has_trouble(site.standby, "signs without the lease"));

  site.cuts.clear();
  site.run_until(kTrouble + 1000);
  EXPECT_FALSE(has_trouble(site.standby, "lease"));
  EXPECT_THAT(site.standby.log(), testing::HasSubstr("the sources have met"));
  EXPECT_EQ(site.edge.status().state, NodeState::kLive);
}

TEST(Roll, OutlastsTheFeedsTakersSoThatASplitBetweenMatchesHasNoTwoLeaders) {
  Site site;
  site.source.input = site.standby.input = encode_frames(1, 10s, 2700);
  site.run_until(kTrouble);
  site.isolate(site.relay);
  site.isolate(site.edge);
  site.run_until(2300);
  site.cuts = {{&site.source, &site.source}};
  site.run_until(2700);
  EXPECT_EQ(site.source.count("no_lease"), 1);
  EXPECT_EQ(site.standby.count("no_lease"), 0);
  EXPECT_EQ(site.edge.status().state, NodeState::kLive);
}

TEST(Roll, OfAFeedThatNobodyHasTakenLeavesASplitToTheFirstSource) {
  Site site;
  site.source.input = site.standby.input = encode_frames(1, 10s, 1300);
  site.isolate(site.relay);
  site.isolate(site.edge);
  site.run_until(kTrouble);
  site.cuts = {{&site.source, &site.source}};
  site.run_until(1300);
  EXPECT_EQ(site.source.count("no_lease"), 0);
  EXPECT_TRUE(has_trouble(site.standby, "run `lockstep take-lease`")) << site.standby.log();
  EXPECT_THAT(site.edge.played, testing::IsEmpty());
}

TEST(Roll, SeatsAFeedsFirstTakersSoThatTheStandbyCanTakeOver) {
  Site site;
  site.source.input = site.standby.input = encode_frames(1, 10s, 1300);
  site.isolate(site.relay);
  site.isolate(site.edge);
  site.run_until(kTrouble);
  site.cuts.clear();
  site.run_until(900);
  site.isolate(site.source);
  site.run_until(1300, 2s);
  EXPECT_EQ(site.edge.played.back()->bytes, site.standby.input.back());
  EXPECT_EQ(logged_gaps(site.edge), 0);
}

}  // namespace
}  // namespace lockstep::test::races
