#include "app/status/match_board.h"

#include <gmock/gmock.h>

#include "app/status/status_json.h"
#include "app/status/test_tournament.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

Json named(const Json& list, const std::string& name) {
  const auto found =
      std::ranges::find_if(list, [&](const Json& one) { return one["name"] == name; });
  return found != list.end() ? *found : Json();
}

Json match_of(const TestTournament& cup, const std::string& name, const std::string& find = "") {
  return named(MatchBoard().json(cup.snapshots(), {name, find})["matches"], name);
}

TEST(MatchBoard, GivesWhatIsOnAndOnlyTheNextOnEachFeed) {
  TestTournament cup(2, 1, 1);
  cup.plan.matches.push_back({"final", {"feed-0"}, {kTestDate + 3h}});
  cup.plan.matches.push_back({"opener", {"feed-0"}, {kTestDate - 1h, kTestDate - 20min}});
  cup.sign();
  EXPECT_EQ(match_of(cup, "opener")["phase"], "over");
  EXPECT_EQ(match_of(cup, "on-0")["phase"], "on");
  EXPECT_EQ(match_of(cup, "next-0")["ready"], 2);
  EXPECT_TRUE(match_of(cup, "next-0")["least_share_percent"].is_null());
  EXPECT_TRUE(match_of(cup, "final").is_null());
}

TEST(MatchBoard, AnInputIsALineUpOnceTheNextMatchIsNearerThanTheLast) {
  const TestTournament cup(2, 1, 1);
  const Decisions& decisions = *cup.feeds.front()->tournament.decisions;
  for (const auto after : {0min, 24min, 26min, 31min, 200min})
    EXPECT_EQ(decisions.policy_for("main", "feed-0", kTestDate + after).awaits_match,
              after == 26min);
}

TEST(MatchBoard, SaysWhyEachSiteIsNotReady) {
  using Row = AttendanceSheet::Row;
  const auto expect = [](const char* readiness, const char* why, void (*spoil)(Row&)) {
    const TestTournament cup(3, 2, 2);
    spoil(cup.row("edge-1"));
    Json match = match_of(cup, "next-0");
    EXPECT_EQ(match[readiness], 1) << why;
    EXPECT_EQ(match["ready"], 2) << why;
    EXPECT_THAT(match["sites"][0].value("why", ""), HasSubstr(std::string("edge-1 ") + why));
  };
  expect("not_ready", "has not answered for 12", [](Row& row) { row.heard_at -= 12s; });
  expect("not_ready", "has not been heard from", [](Row& row) { row.heard_at = kLongAgo; });
  expect("awaited", "is expected", [](Row& row) { row = {}; });
  expect("not_ready", "has a downlink of 12.0 Mbps, for 16.0",
         [](Row& row) { row.last.downlink_kbps = 12'000; });
  expect("at_risk", "is 450 ms from the source", [](Row& row) { row.last.round_trip_ms = 900; });
  expect("at_risk", "has 1 dead line", [](Row& row) { row.last.dead_lines = 1; });
  expect("at_risk", "loses 40%", [](Row& row) { row.last.loss_percent = 40; });
  expect("at_risk", "reaches only one server", [](Row& row) { row.last.servers = 1; });
  expect("at_risk", "has a clock that drifts", [](Row& row) { row.last.drift_ppm = 900; });
  expect("at_risk", "has 50 ms of jitter", [](Row& row) { row.last.jitter_ms = 50; });
  expect("at_risk", "lacks the last change", [](Row& row) { --row.last.progress.decisions; });
}

TEST(MatchBoard, ASiteWithAHostLeftIsOnlyAtRiskAndOneWithNoRightIsNotCounted) {
  TestTournament cup(3, 1, 1);
  for (Rights::Host& host : cup.plan.hosts) {
    if (host.name == "edge-1") host.site = "edge-0";
  }
  cup.plan.grants.clear();
  cup.plan.match_grants = {{"next-0", {"edge-0", "edge-1"}}, {"on-0", {"edge-2"}}};
  cup.sign();
  cup.kill("edge-1");
  cup.kill("edge-2");
  EXPECT_EQ(match_of(cup, "next-0")["site_count"], 1);
  EXPECT_EQ(match_of(cup, "next-0")["at_risk"], 1);
  cup.kill("edge-0");
  EXPECT_EQ(match_of(cup, "next-0")["not_ready"], 1);
}

TEST(MatchBoard, NamesWhoLacksThePlan) {
  TestTournament cup(4, 1, 1);
  cup.kill("edge-0");
  cup.kill("edge-1");
  --cup.row("edge-1").last.progress.decisions;
  cup.row("relay-0").last.needs_restart = true;
  const Json plan = MatchBoard().json(cup.snapshots(), {})["plan"];
  EXPECT_EQ(plan["host_count"], 7);
  EXPECT_EQ(plan["in_force"], 5);
  EXPECT_THAT(named(plan["lacking"], "edge-1").value("why", ""), HasSubstr("has not answered"));
  EXPECT_THAT(named(plan["lacking"], "relay-0").value("why", ""), HasSubstr("needs a restart"));
}

TEST(MatchBoard, TimeOnAnotherFeedLowersAShareAsInTheReport) {
  TestTournament cup(2, 1, 1);
  cup.feeds[0]->cluster.sites[0].tally.in_match.frames_of_standby = 10'000;
  EXPECT_EQ(match_of(cup, "on-0")["least_share_percent"], 75);
}

TEST(MatchBoard, CountsEverySiteListsTheWorstAndFindsAnyOther) {
  TestTournament cup(1000, 1, 1);
  cup.kill("edge-777");
  Json match = match_of(cup, "on-0");
  EXPECT_EQ(match["playing"], 999);
  EXPECT_EQ(match["not_playing"], 1);
  EXPECT_EQ(match["least_share_percent"], 90);
  EXPECT_EQ(match["sites"].size(), 200);
  EXPECT_EQ(match["sites"][0]["name"], "edge-777");
  match = match_of(cup, "on-0", "EDGE-999");
  ASSERT_EQ(match["sites"].size(), 1);
  EXPECT_EQ(match["sites"][0]["share_percent"], 100);
}

TEST(MatchBoard, SaysOfASwitchWhoCutTogetherAndWhoMayNotHave) {
  TestTournament cup(6, 1, 1);
  Snapshot& feed = *cup.feeds.front();
  FactMap facts = feed.tournament.decisions->facts();
  facts.apply(change_of_switch(facts, {"feed-0", {"*"}, kTestDate}, kTestDate - 1min).edits);
  feed.tournament.decisions =
      std::make_shared<Decisions>(feed.tournament.decisions->position(), facts);
  const std::map<std::string, int> frames{{"edge-0", 60}, {"edge-1", 75}, {"edge-2", 60}};
  for (NodeView& node : feed.cluster.nodes) {
    const std::string name = node.summary->name;
    if (name != "edge-5") change(feed, name, [](NodeSummary& edge) { edge.channel = "feed-0"; });
    if (!frames.contains(name)) continue;
    const std::string receipt =
        fmt::format("frame {}, for {}", frames.at(name), utc_text(kTestDate));
    node.history.add({.kind = "switch", .from = kTestDate, .message = receipt}, 10);
  }
  cup.kill("edge-3");
  const Json shown = MatchBoard().json(cup.snapshots(), {})["switches"].at(0);
  for (const char* state : {"apart", "uninformed", "informed", "no_channel"})
    EXPECT_EQ(shown[state], 1) << state;
  EXPECT_EQ(shown["cut"], 2);
  EXPECT_EQ(shown["edges"][0]["name"], "edge-1");
  EXPECT_EQ(shown["edges"][1]["name"], "edge-3");
}

TEST(Excerpt, HasTheTroubledTheWorstAndTheSoughtAndTheSumsOfAll) {
  TestTournament cup(1000, 1, 1);
  cup.kill("edge-777");
  Snapshot& feed = *cup.feeds.front();
  change(feed, "edge-555", [](NodeSummary& edge) { edge.time_to_spare = 200ms; });
  const Json whole = status_json(feed);
  const Json part = status_json(feed, {100, "edge-99", "edge-3"});
  EXPECT_EQ(whole["sites"].size(), 1000);
  EXPECT_LT(part["sites"].size(), 100);
  for (const char* name : {"edge-777", "edge-555", "edge-991", "edge-3", "relay-1"})
    EXPECT_EQ(named(part["nodes"], name), named(whole["nodes"], name)) << name;
  EXPECT_EQ(part["totals"], whole["totals"]);
  EXPECT_EQ(part["totals"]["sites_playing"], 999);
  EXPECT_EQ(part["totals"]["in_match"]["frames_unrecorded"], 3000);

  Json of_other_port = feed_summary_json(feed);
  Excerpt{100, "edge-99"}.cut(of_other_port);
  EXPECT_EQ(of_other_port, feed_summary_json(feed, {100, "edge-99"}));
}

}  // namespace
}  // namespace lockstep
