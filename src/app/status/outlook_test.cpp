#include "app/status/outlook.h"

#include <gmock/gmock.h>

#include "app/status/match_board.h"
#include "app/status/metrics.h"
#include "app/status/status_json.h"
#include "app/status/status_text.h"
#include "app/status/test_tournament.h"
#include "app/status/unasked_feed.h"
#include "core/control/rules.h"
#include "core/node/source_verdict.h"

namespace lockstep {
namespace {

using enum Readiness;
using testing::HasSubstr;
using testing::Not;

class BeforeKickOff : public testing::Test {
 protected:
  /// The edges have no right until the next match.
  BeforeKickOff() {
    cup.plan.grants.clear();
    cup.plan.match_grants = {{"next-0", {"*"}}};
    cup.sign();
    feed.own.state = NodeState::kOffAir;
    feed.is_off_air = true;
    for (const SiteView& site : feed.cluster.sites)
      change(feed, site.name).standing = Standing::kNoRight;
  }

  void add_taker() {
    cup.plan.hosts.push_back({"tv2@edge-0", Role::kEdge, "", "tv2", {"feed-0"}});
    cup.plan.sites.push_back({"tv2", {"tv2@edge-0"}});
    cup.sign();
  }
  Verdict verdict_of(const std::string& site) {
    return *next_match_of(*cup.snapshots().front())->verdict_of(site);
  }
  Json board() { return MatchBoard().json(cup.snapshots(), {}); }
  Json status() { return status_json(*cup.snapshots().front()); }

  TestTournament cup{3, 1, 1};
  Snapshot& feed = *cup.feeds.front();
};

TEST_F(BeforeKickOff, EveryOutputTellsOfADeadSiteAsTheWallDoes) {
  EXPECT_EQ(status()["severity"], "info");
  cup.row("edge-1").heard_at -= 1min;
  const std::string alarm = "1 of 3 sites is not ready for next-0";
  EXPECT_EQ(board()["alarms"][0]["text"], alarm);
  EXPECT_EQ(status()["alarms"][0]["text"], alarm);
  EXPECT_EQ(status()["severity"], "warning");
  EXPECT_EQ(status()["sites"][1]["next_match"]["readiness"], "not_ready");
  const Json all_feeds{
      {"headline", ""}, {"unreachable", Json::array()}, {"feeds", {feed_summary_json(feed)}}};
  for (const std::string& text :
       {status_text(status(), false, board()), overview_text(all_feeds, false, board())}) {
    EXPECT_THAT(text, HasSubstr("warning  " + alarm + ". Not ready: edge-1\n"));
    EXPECT_THAT(text, HasSubstr("edge-1 has not answered for 60.0 s"));
    EXPECT_EQ(text.find(alarm), text.rfind(alarm));
  }
  const std::string metrics = metrics_text(cup.snapshots());
  EXPECT_THAT(metrics, HasSubstr("match_site_ready{match=\"next-0\",site=\"edge-1\"} 0\n"));
  EXPECT_THAT(metrics, HasSubstr("match_site_ready{match=\"next-0\",site=\"edge-2\"} 1\n"));
}

TEST_F(BeforeKickOff, ADeadSiteIsNoAlarmUntilTheLastHourButIsStillShown) {
  cup.plan.matches.back().period = {kTestDate + 61min, kTestDate + 3h};
  cup.sign();
  cup.row("edge-1").heard_at -= 1min;
  EXPECT_EQ(status()["severity"], "info");
  EXPECT_THAT(status_text(status(), false, board()), HasSubstr("no_right, not answering"));
}

TEST_F(BeforeKickOff, ATakerIsReadyOnlyWithAReceiverOfThatFeed) {
  add_taker();
  OutputStates& output_states = cup.row("tv2@edge-0").last.output_states;
  EXPECT_EQ(verdict_of("tv2").readiness, kAwaited) << "as at an edge that runs 0.4.0";
  output_states = OutputStates::none();
  output_states.add("tv2", "feed-1", OutputState::kOpen);
  output_states.add("tv3", "feed-0", OutputState::kOpen);
  EXPECT_THAT(verdict_of("tv2").why, HasSubstr("has no output of feed-0"));
  for (const auto& [state, why] : {std::pair{OutputState::kNoReceiver, "has no receiver of feed-0"},
                                   {OutputState::kFailing, "cannot open or connect"}}) {
    (output_states = OutputStates::none()).add("tv2", "feed-0", state);
    cup.row("edge-0").last.output_states = output_states;
    EXPECT_EQ(verdict_of("tv2").readiness, kNotReady);
    EXPECT_THAT(verdict_of("tv2").why, HasSubstr(why));
    EXPECT_EQ(verdict_of("edge-0").readiness, kReady);
  }
  (output_states = OutputStates::none()).add("tv2", "feed-0", OutputState::kOpen);
  output_states.add("", "feed-0", OutputState::kNoReceiver);
  cup.row("edge-0").last.output_states = output_states;
  EXPECT_EQ(verdict_of("tv2").readiness, kReady);
  EXPECT_EQ(verdict_of("edge-0").readiness, kNotReady) << "its own decoder is not connected";
}

TEST_F(BeforeKickOff, ATakerIsNotReadyOnAnEdgeThatHasNoRight) {
  cup.plan.match_grants = {{"next-0", {"tv2"}}};
  add_taker();
  cup.row("tv2@edge-0").last.output_states.add("tv2", "feed-0", OutputState::kOpen);
  EXPECT_THAT(verdict_of("tv2").why, HasSubstr("is on an edge that has no right to feed-0"));
}

TEST_F(BeforeKickOff, AChangeThatIsOnItsWayIsNeitherAnAlarmNorInForce) {
  for (AttendanceSheet::Row& row : cup.sheet->rows) --row.last.progress.decisions;
  --cup.sheet->due.decisions;
  EXPECT_TRUE(board()["alarms"].empty());
  EXPECT_EQ(verdict_of("edge-0").readiness, kReady);
  EXPECT_EQ(board()["plan"]["in_force"], 0);
  EXPECT_EQ(board()["plan"]["awaited"], 6);
  ++cup.sheet->due.decisions;
  EXPECT_EQ(board()["alarms"][0]["text"], "3 of 3 sites are at risk for next-0");
  EXPECT_EQ(board()["alarms"][1]["text"], "The plan is not in force at 6 hosts");
}

TEST_F(BeforeKickOff, ASlateThatWaitsToGoDownIsNotBlamedOnTheInput) {
  cup.plan.slates = {"feed-0"};
  cup.sign();
  for (const bool receives : {false, true}) {
    change(feed, "main", [&](NodeSummary& source) {
      source.legs = {{.name = "rtp://:5000", .receiving = receives},
                     {.name = std::string(kSlateLeg), .receiving = true, .plays_slate = true}};
    });
    EXPECT_EQ(board()["slates"][0]["up"], true);
    EXPECT_EQ(board()["slates"][0]["no_input"], !receives);
  }
}

TEST(UnknownTime, LowersAShareAndIsShownEverywhereWithoutBeingCalledMissed) {
  const TestTournament cup(1, 1, 1);
  Snapshot& feed = *cup.feeds.front();
  FrameTally& tally = feed.cluster.sites[0].tally;
  tally.unknown = 200s;
  tally.recently_unknown = tally.frames_unknown = tally.in_match.frames_unknown = 10'000;
  change(feed, "edge-0").tally = tally;
  EXPECT_EQ(MatchBoard().json(cup.snapshots(), {})["matches"][0]["least_share_percent"], 75);
  const Json status = status_json(feed);
  EXPECT_EQ(status["severity"], "warning");
  EXPECT_EQ(status["sites"][0]["unknown_seconds"], 200);
  EXPECT_EQ(status["totals"]["frames_missed"], 0);
  EXPECT_THAT(status_text(status, false), HasSubstr("up to 10000"));
  EXPECT_THAT(metrics_text(cup.snapshots()),
              HasSubstr("delivery_unknown_seconds{feed=\"feed-0\",site=\"edge-0\"} 200\n"));
}

TEST(Overrun, IsNotSuspectedOfAMatchThatWasEndedByCommand) {
  const TestTournament cup(1, 1, 1);
  const auto is_suspected = [&](const std::vector<std::optional<Duration>>& moves, UtcTime at) {
    FactMap facts = facts_of(cup.plan);
    UtcTime date = kTestDate;
    for (const std::optional<Duration>& more : moves) {
      if (!more) date = at - 1s;
      facts.apply(change_of_end(facts, "on-0", more, date).edits);
    }
    return !Decisions({}, facts).policy_for("main", "feed-0", at, date).awaits_match;
  };
  EXPECT_TRUE(is_suspected({}, kTestDate + 21min));
  EXPECT_TRUE(is_suspected({2min}, kTestDate + 23min));
  EXPECT_FALSE(is_suspected({std::nullopt}, kTestDate + 1min));
  EXPECT_FALSE(is_suspected({2min, std::nullopt}, kTestDate + 21min));
}

/// The source has restarted, and no relay has the feed to answer for it.
class UnaskedFeed : public BeforeKickOff {
 protected:
  UnaskedFeed() {
    feed.own = {.feed = "feed-0",
                .name = "main",
                .role = Role::kSource,
                .input = InputStatus{},
                .troubles = {std::string(kNobodyAnswers)}};
    feed.cluster = {.nodes = {{std::make_shared<NodeSummary>(summarize(feed.own))}}};
    feed.tournament.is_in_touch = true;
  }
};

TEST_F(UnaskedFeed, IsOffAirWithADateAndSaysWhichEdgeIsDead) {
  cup.row("edge-1").heard_at -= 1min;
  cup.row("relay-1").heard_at -= 1min;
  describe_if_unasked(feed);
  const Json shown = status();
  EXPECT_THAT(shown["alarms"].dump(), HasSubstr("relay-1 should be running"));
  EXPECT_EQ(shown["state"], "off_air");
  EXPECT_TRUE(shown["date"].is_string());
  EXPECT_THAT(shown.dump(), Not(HasSubstr(std::string(kNobodyAnswers))));
  EXPECT_THAT(shown.dump(), Not(HasSubstr("starting")));
  EXPECT_EQ(shown["sites"].at(0).at("standing_by"), true);
  EXPECT_EQ(shown["sites"].at(1).at("standing_by"), false);
}

TEST_F(UnaskedFeed, IsAnErrorIfThatIsBecauseAllItsEdgesAreDead) {
  cup.plan.grant("feed-0", "edge-1", {});
  cup.sign();
  cup.row("edge-1").heard_at -= 1min;
  feed.tournament.is_in_touch = feed.own.input->receiving = true;
  feed.is_off_air = false;
  describe_if_unasked(feed);
  EXPECT_EQ(status()["headline"], "1 of 1 edge is not playing");
  EXPECT_EQ(status()["severity"], "error");
}

TEST_F(UnaskedFeed, IsOffAirThoughAnUpgradeHasHandedItsEpochOver) {
  feed.own.led_until.emplace();
  describe_if_unasked(feed);
  EXPECT_EQ(status()["state"], "off_air");
  EXPECT_THAT(status().dump(), Not(HasSubstr(std::string(kNobodyAnswers))));
}

TEST_F(UnaskedFeed, IsStillStartingAtASourceThatHearsNobody) {
  feed.tournament.is_in_touch = false;
  describe_if_unasked(feed);
  EXPECT_EQ(status()["headline"], "This source is starting");
  EXPECT_THAT(status().dump(), HasSubstr(std::string(kNobodyAnswers)));
}

}  // namespace
}  // namespace lockstep
