#include "app/status/assessment.h"

#include <gmock/gmock.h>

#include "app/status/metrics.h"
#include "app/status/status_json.h"
#include "app/status/test_snapshots.h"
#include "app/status/wording.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const Address kAnyLoopbackPort = Address::v4(0x7f000001, 0);

std::vector<std::string> alarms_of(const Snapshot& snapshot) {
  std::vector<std::string> texts;
  for (const Alarm& alarm : assess(snapshot).alarms) texts.push_back(alarm.text);
  return texts;
}

TEST(Assessment, AHealthyClusterRaisesNothing) {
  const Assessment assessment = assess(healthy_cluster(4, 60));
  EXPECT_EQ(assessment.headline, "All 60 edges are playing");
  EXPECT_TRUE(assessment.alarms.empty());
}

TEST(Assessment, PutsTheWorstFirstAndCausesBeforeEffects) {
  const Snapshot snapshot = troubled_cluster(4, 60);
  EXPECT_EQ(assess(snapshot).headline, "1 of 60 edges is not playing");
  EXPECT_THAT(alarms_of(snapshot),
              ElementsAre("relay-1 is not answering: dead, or cut off",
                          "edge-1 is stalled: the feed is not reaching it",
                          "edge-2 has just missed 2 frames", StartsWith("edge-2: "),
                          "edge-0: frames would be lost if relay-0 died"));
}

TEST(Assessment, OneCauseIsOneAlarm) {
  Snapshot snapshot = healthy_cluster(49, 950);
  for (int index = 0; index < 280; ++index) {
    change(snapshot, fmt::format("edge-{}", index)).standing = Standing::kSilent;
  }
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("280 edges are not answering: dead, or cut off"));
}

TEST(Assessment, WarnsOfAKeyInGoodTime) {
  Snapshot snapshot = healthy_cluster(1, 1);
  change(snapshot, "edge-0", [](NodeSummary& edge) { edge.key_expires = kTestDate + 240h; });
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("edge-0 has a key that expires on 2027-01-25"));
}

TEST(Assessment, TheStandbyAlsoSaysThatTheEncoderHasStopped) {
  Snapshot snapshot = healthy_cluster(1, 1);
  snapshot.own.state = NodeState::kStandby;
  for (const char* name : {"main", "relay-0", "edge-0"}) {
    change(snapshot, name, [](NodeSummary& node) { node.state = NodeState::kNoInput; });
  }
  EXPECT_EQ(assess(snapshot).headline, "No input at the source");
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("main has no input: check the encoder"));
}

TEST(Assessment, ASourceThatLeftAnInputOutForItsPortDoesNotBlameTheEncoder) {
  Snapshot snapshot = healthy_cluster(1, 1);
  for (const char* name : {"main", "relay-0", "edge-0"})
    change(snapshot, name, [](NodeSummary& node) { node.state = NodeState::kNoInput; });
  change(snapshot, "main",
         [](NodeSummary& node) { node.troubles = {"it leaves out both users of a port"}; });
  EXPECT_THAT(alarms_of(snapshot),
              ElementsAre("main has no input, and it leaves out both users of a port"));
}

TEST(Assessment, OffAirQuietsEveryAlarm) {
  Snapshot snapshot = troubled_cluster(4, 60);
  snapshot.own.state = NodeState::kOffAir;
  EXPECT_EQ(assess(snapshot).severity, Severity::kInfo);
  EXPECT_EQ(assess(snapshot).headline, "Off air");
}

TEST(Assessment, AHostsFaultIsAWarningUntilItsSiteIsDark) {
  Snapshot snapshot = healthy_cluster(1, 3);
  make_twins(snapshot, "oslo", "edge-0", "edge-1");
  change(snapshot, "edge-0").standing = Standing::kSilent;
  change(snapshot, "edge-1").tally.recently_missed = 40;
  EXPECT_EQ(assess(snapshot).headline, "Both sites are playing, 1 on one host");
  EXPECT_EQ(assess(snapshot).severity, Severity::kWarning);
  EXPECT_EQ(alarms_of(snapshot).at(0), "oslo is down to one host");

  change(snapshot, "edge-1", [](NodeSummary& edge) { edge.delivers_nothing = true; });
  EXPECT_EQ(assess(snapshot).headline, "1 of 2 sites is not playing");
  EXPECT_EQ(assess(snapshot).severity, Severity::kError);
  EXPECT_EQ(alarms_of(snapshot).at(0), "oslo is dark: none of its hosts delivers");
  EXPECT_THAT(metrics_text(only(snapshot)),
              HasSubstr(R"(lockstep_delivery_hosts_delivering{feed="final",site="oslo"} 0)"));
}

TEST(Assessment, ASiteIsDarkWhileItsOnlyEdgeStartsAgainButNotTheFirstTime) {
  Snapshot snapshot = healthy_cluster(1, 2);
  change(snapshot, "edge-0", [](NodeSummary& edge) { edge.state = NodeState::kStarting; });
  EXPECT_LT(assess(snapshot).severity, Severity::kError);
  snapshot.cluster.sites.at(0).tally.losses.add({std::string(kDarkEpisode), kTestDate, kTestDate},
                                                10);
  EXPECT_EQ(assess(snapshot).severity, Severity::kError);
  EXPECT_EQ(alarms_of(snapshot).at(0), "edge-0 is dark: none of its hosts delivers");
}

TEST(Assessment, ASiteThatHasJustBeenDownIsNotGreenAsSoonAsItIsBack) {
  Snapshot snapshot = healthy_cluster(1, 3);
  change(snapshot, "edge-1").tally.recently_unrecorded = 180;
  snapshot.cluster.sites.at(1).tally.recently_unrecorded = 180;
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("edge-1 has just been down for 180 frames"));
  EXPECT_EQ(assess(snapshot).headline, "All 3 edges are playing, 1 with gaps");
  EXPECT_TRUE(assess(snapshot).is_seen_by_viewers);

  make_twins(snapshot, "oslo", "edge-0", "edge-1");
  EXPECT_EQ(assess(snapshot).severity, Severity::kWarning);
}

TEST(Assessment, ANodeThatWasSentAwayIsNoFault) {
  Snapshot snapshot = healthy_cluster(1, 4);
  change(snapshot, "edge-0").standing = Standing::kRevoked;
  change(snapshot, "edge-1").standing = Standing::kNoRight;
  EXPECT_EQ(assess(snapshot).headline, "Both edges are playing");
  EXPECT_EQ(assess(snapshot).severity, Severity::kInfo);
  EXPECT_THAT(metrics_text(only(snapshot)), Not(testing::ContainsRegex("edge-[01]")));
}

TEST(Assessment, InStepAndTheClockAlarmShareOneThreshold) {
  Snapshot snapshot = healthy_cluster(1, 2);
  for (const Duration error : {Duration(8ms), 8ms + 1ns}) {
    change(snapshot, "edge-1", [&](NodeSummary& edge) { edge.clock.estimated_error = error; });
    const Assessment assessment = assess(snapshot);
    EXPECT_EQ(assessment.alignment->within, 2 * error);
    EXPECT_EQ(assessment.alignment->in_step(), error == 8ms);
    EXPECT_EQ(assessment.alarms.empty(), error == 8ms);
  }
}

TEST(Timeline, TwoOutagesAreTwoLinesAndEachHasItsLength) {
  Snapshot snapshot = healthy_cluster(1, 2);
  for (const char* name : {"edge-0", "edge-1"}) {
    History& history = change(snapshot, name).history;
    for (const UtcTime at : {kTestDate - 9s, kTestDate - 7s}) {
      history.add({"stall", at, at, Severity::kError, "cut off"}, 100);
      if (at < kTestDate - 8s) history.add({"resume", at + 1500ms, at + 1500ms}, 100);
    }
  }
  const Json status = status_json(snapshot);
  ASSERT_EQ(status["timeline"].size(), 2U);
  EXPECT_EQ(status["timeline"][0]["text"], "2 nodes stalled for up to 7.0 s so far (cut off)");
  EXPECT_EQ(status["timeline"][1]["duration_ms"], 1500);
  EXPECT_EQ(status["nodes"].back()["outages"], 2);
}

TEST(Timeline, ARegionThatDiesIsOneIncident) {
  Snapshot snapshot = healthy_cluster(49, 950);
  for (int index = 0; index < 280; ++index) {
    const UtcTime at = kTestDate - 1min + (index * 10ms);
    change(snapshot, fmt::format("edge-{}", index))
        .history.add({std::string(kSilentEpisode), at, at}, 100);
  }
  const Json timeline = status_json(snapshot)["timeline"];
  ASSERT_EQ(timeline.size(), 1U);
  EXPECT_THAT(timeline[0]["text"].get<std::string>(), StartsWith("280 nodes stopped answering"));
}

TEST(Timeline, AFloodFromOneNodeHidesNoOtherAndASiteKeepsItsWholeHistory) {
  Snapshot snapshot = troubled_cluster(2, 3);
  for (int count = 0; count < 1000; ++count) {
    const UtcTime at = kTestDate - 1s + count * 1ms;
    change(snapshot, "edge-2").history.add({"noise", at, at}, 2000);
  }
  EXPECT_THAT(status_json(snapshot)["timeline"].dump(), HasSubstr("relay-1 stopped answering"));
  EXPECT_EQ(history_json(snapshot, "edge-2").value()["nodes"][0]["timeline"].size(), 1002U);
}

/// Every node of "eu" falls silent a minute before the test's date.
void cut_off_europe(Snapshot& snapshot, std::optional<Duration> length) {
  const UtcTime at = kTestDate - 1min;
  for (NodeView& node : snapshot.cluster.nodes) {
    if (node.summary->region != "eu") continue;
    node.history.add({std::string(kSilentEpisode), at, at, Severity::kError}, 100);
    if (!length) {
      node.standing = Standing::kSilent;
      continue;
    }
    node.history.end(kSilentEpisode, at + *length);
    for (const char* kind : {"lost_contact", "trouble", "parent", "stall", "resume"}) {
      node.history.add({kind, at + 1s, at + 1s, Severity::kWarning}, 100);
    }
  }
  for (SiteView& site : snapshot.cluster.sites) {
    if (snapshot.cluster.nodes[site.hosts[0]].summary->region != "eu") continue;
    site.tally.losses.add({.kind = std::string(length ? kGapEntry : kUnrecordedEpisode),
                           .from = at,
                           .to = at + length.value_or(1min),
                           .frames = 600},
                          100);
  }
}

TEST(Timeline, ARegionThatIsCutOffIsToldOnceWithItsLengthAndItsCost) {
  Snapshot during = healthy_cluster(5, 60);
  cut_off_europe(during, std::nullopt);
  EXPECT_EQ(assess(during).headline, "eu is cut off");
  EXPECT_TRUE(assess(during).is_seen_by_viewers);
  EXPECT_THAT(
      alarms_of(during),
      ElementsAre("eu is cut off, for 60.0 s so far: 12 sites missed up to 7200 frames in all"));

  Snapshot after = healthy_cluster(5, 60);
  cut_off_europe(after, 10s);
  change(after, "edge-1").tally.recently_missed = 600;
  EXPECT_THAT(alarms_of(after), ElementsAre(StartsWith("eu was cut off for 10.0 s")));
  const Json timeline = status_json(after)["timeline"];
  ASSERT_EQ(timeline.size(), 1U) << timeline;
  EXPECT_EQ(timeline[0]["text"], "eu was cut off for 10.0 s: 12 sites missed 7200 frames in all");
}

TEST(Timeline, ARegionThatFrozeOrRestartedIsNotSaidToHaveBeenCutOff) {
  for (const bool restarts : {false, true}) {
    Snapshot snapshot = healthy_cluster(5, 60);
    cut_off_europe(snapshot, 10s);
    const UtcTime at = kTestDate - 1min;
    for (SiteView& site : snapshot.cluster.sites) {
      if (site.tally.losses.episodes()->empty()) continue;
      Entry loss = site.tally.losses.episodes()->front()->entry;
      loss.kind = restarts ? kUnrecordedEpisode : kGapEntry;
      loss.subject = restarts ? "" : to_string(Cause::kTooLate);
      site.tally.losses = {};
      site.tally.losses.add(loss, 100);
    }
    for (NodeView& node : snapshot.cluster.nodes) {
      if (restarts && node.summary->region == "eu")
        node.history.add({std::string(kRestartedEpisode), at + 10s, at + 10s}, 100);
    }
    EXPECT_EQ(assess(snapshot).severity, Severity::kError);
    EXPECT_THAT(
        alarms_of(snapshot),
        ElementsAre(restarts ? "eu was down for 10.0 s, and 13 nodes restarted: 12 sites "
                               "missed up to 7200 frames in all"
                             : "eu was frozen for 10.0 s: 12 sites missed 7200 frames in all"));
  }
}

TEST(Timeline, ARegionThatIsComingBackRaisesNoOtherAlarm) {
  Snapshot snapshot = healthy_cluster(5, 60);
  cut_off_europe(snapshot, 58s);
  change(snapshot, "edge-1", [](NodeSummary& edge) { edge.state = NodeState::kStalled; });
  EXPECT_THAT(alarms_of(snapshot), ElementsAre(StartsWith("eu was cut off")));
  snapshot.own.date = kTestDate + 5s;
  EXPECT_THAT(alarms_of(snapshot), testing::Contains(StartsWith("edge-1 is stalled")));
}

TEST(Timeline, AFreezeIsOneLine) {
  Snapshot snapshot = healthy_cluster(1, 4);
  const UtcTime at = kTestDate - 20s;
  NodeView& edge = change(snapshot, "edge-1");
  for (const std::string_view kind : {kSilentEpisode, kStallEpisode})
    edge.history.add({std::string(kind), at, at + 10s, Severity::kError}, 100);
  Entry gap{std::string(kGapEntry), at - 1200ms, at + 8800ms, Severity::kWarning,
            std::string(to_string(Cause::kTooLate))};
  gap.frames = 251;
  edge.tally.losses.add(gap, 100);
  const Json timeline = status_json(snapshot)["timeline"];
  ASSERT_EQ(timeline.size(), 1U) << timeline;
  EXPECT_EQ(timeline[0]["text"], "edge-1 missed 251 frames (this host woke too late)");
}

TEST(Timeline, ANodeThatWasNeverHeardIsExpectedAndHasNeitherStartedNorStopped) {
  Snapshot snapshot = healthy_cluster(1, 4);
  NodeView& edge =
      change(snapshot, "edge-1", [](NodeSummary& one) { one.state = NodeState::kStarting; });
  edge.was_heard = false;
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("edge-1 is expected, and has yet to be heard from"));
  EXPECT_EQ(state_name(edge), "expected");
  edge.history.add({std::string(kSilentEpisode), kTestDate - 20s, kTestDate - 20s, Severity::kError,
                    std::string(kNeverHeard)},
                   100);
  EXPECT_EQ(status_json(snapshot)["timeline"][0]["text"],
            "edge-1 has been expected, and not heard from, for 20.0 s");
}

TEST(Assessment, EachCauseOfALossAtTheSourceHasItsOwnCount) {
  Snapshot snapshot = healthy_cluster(1, 1);
  snapshot.cluster.sites[0].tally.recently_lost_upstream = {{Cause::kDamaged, 1},
                                                            {Cause::kSourceChanged, 201}};
  EXPECT_THAT(alarms_of(snapshot),
              ElementsAre("the feed has just lost 201 frames: the source restarted or changed; and "
                          "1 frame: damaged before the source"));
}

TEST(Timeline, FramesThatAHostSleptThroughJustAfterACutAreNoPartOfIt) {
  Snapshot snapshot = healthy_cluster(5, 60);
  cut_off_europe(snapshot, 10s);
  const UtcTime after = kTestDate - 1min + 12s;
  const Entry late{.kind = std::string(kGapEntry),
                   .from = after,
                   .to = after + 100ms,
                   .severity = Severity::kWarning,
                   .subject = "this host woke too late",
                   .frames = 6};
  for (SiteView& site : snapshot.cluster.sites) {
    if (site.name == "edge-1") site.tally.losses.add(late, 100);
  }
  change(snapshot, "edge-1").tally.losses.add(late, 100);
  const Json timeline = status_json(snapshot)["timeline"];
  ASSERT_EQ(timeline.size(), 2U) << timeline;
  EXPECT_EQ(timeline[0]["text"], "edge-1 missed 6 frames (this host woke too late)");
  EXPECT_EQ(timeline[1]["text"], "eu was cut off for 10.0 s: 12 sites missed 7200 frames in all");
}

TEST(Timeline, ANodeThatDoesNotComeBackWithItsRegionProlongsNoCut) {
  Snapshot snapshot = healthy_cluster(5, 60);
  cut_off_europe(snapshot, 10s);
  NodeView& dead = change(snapshot, "edge-1");
  dead = {dead.summary, Standing::kSilent};
  dead.history.add({std::string(kSilentEpisode), kTestDate - 1min, kTestDate - 1min}, 100);
  const Json timeline = status_json(snapshot)["timeline"];
  ASSERT_EQ(timeline.size(), 2U) << timeline;
  EXPECT_EQ(timeline[0]["text"], "edge-1 stopped answering for 60.0 s so far");
  EXPECT_THAT(timeline[1]["text"].get<std::string>(), StartsWith("eu was cut off for 10.0 s"));
}

TEST(Assessment, ARelaysDeathIsAWarningIfItStrandsNobody) {
  Snapshot snapshot = healthy_cluster(2, 1);
  change(snapshot, "relay-1").standing = Standing::kSilent;
  EXPECT_EQ(assess(snapshot).severity, Severity::kWarning);
  EXPECT_THAT(alarms_of(snapshot),
              ElementsAre("relay-1 is not answering; others have taken over its work"));
}

TEST(Assessment, AnInputWithoutPicturesIsSeenByViewers) {
  Snapshot snapshot = healthy_cluster(1, 1);
  change(snapshot, "main", [](NodeSummary& main) {
    main.legs = {{.receiving = true}};
    main.legs[0].lacks_pictures = true;
  });
  EXPECT_EQ(assess(snapshot).headline, "No pictures at the source");
  EXPECT_TRUE(assess(snapshot).is_seen_by_viewers);
}

TEST(Timeline, ARegionWithOneNodeThatAnswersIsNotCutOff) {
  Snapshot snapshot = healthy_cluster(5, 60);
  cut_off_europe(snapshot, std::nullopt);
  change(snapshot, "relay-1") = {change(snapshot, "relay-1").summary};
  EXPECT_EQ(assess(snapshot).headline, "12 of 60 edges are not playing");
}

TEST(Timeline, SmallGapsPushOffNoOutageAndOneThatGoesOnComesFirst) {
  Snapshot snapshot = healthy_cluster(1, 20);
  const UtcTime start = kTestDate - 1h;
  change(snapshot, "edge-0").history.add({"stall", start, start, Severity::kError}, 100);
  change(snapshot, "edge-1").history.add({"stall", start + 9s, start + 9s, Severity::kError}, 100);
  change(snapshot, "edge-1").history.end("stall", start + 12s);
  for (int count = 0; count < 3000; ++count) {
    const UtcTime at = start + 1min + count * 1s;
    NodeView& edge = change(snapshot, fmt::format("edge-{}", count % 20));
    for (History* history : {&edge.history, &edge.tally.losses}) {
      history->add(
          {.kind = "gap", .from = at, .to = at, .subject = std::to_string(count), .frames = 1},
          100);
    }
  }
  const Json timeline = status_json(snapshot)["timeline"];
  EXPECT_EQ(timeline.size(), 200U);
  EXPECT_EQ(timeline.front()["text"], "edge-0 stalled for 60 min so far");
  EXPECT_EQ(timeline[1]["subject"], "2999");
  EXPECT_EQ(timeline.back()["text"], "edge-1 stalled for 3.0 s");
}

TEST(Assessment, NothingThatIsStoppedOrStartingIsGreen) {
  for (const char* name : {"relay-0", "edge-0"}) {
    Snapshot snapshot = healthy_cluster(1, 2);
    change(snapshot, name, [](NodeSummary& node) { node.state = NodeState::kStarting; });
    EXPECT_EQ(assess(snapshot).severity, Severity::kWarning);
    const bool is_edge = change(snapshot, name).summary->role == Role::kEdge;
    change(snapshot, name).standing = Standing::kStopped;
    EXPECT_EQ(assess(snapshot).severity, is_edge ? Severity::kError : Severity::kWarning);
    EXPECT_EQ(assess(snapshot).is_seen_by_viewers, is_edge);
  }
}

TEST(Assessment, ALossBeforeTheSourceNamesNoSite) {
  Snapshot snapshot = healthy_cluster(1, 2);
  const FrameTally tally{.recently_missed = 9, .recently_lost_upstream = {{Cause::kDamaged, 9}}};
  for (SiteView& site : snapshot.cluster.sites) {
    site.tally = snapshot.cluster.nodes[site.hosts[0]].tally = tally;
  }
  change(snapshot, "main", [](NodeSummary& main) { main.input_faults = "continuity errors"; });
  EXPECT_THAT(alarms_of(snapshot),
              ElementsAre("the feed has just lost 9 frames: damaged before the source",
                          StartsWith("main is given a damaged stream (continuity errors)")));
}

TEST(Assessment, TheAlignmentSaysWhatItAssumesAndWhatToDo) {
  Snapshot snapshot = healthy_cluster(2, 2);
  const auto note = [&] { return explain(*assess(snapshot).alignment); };
  change(snapshot, "edge-0", [](NodeSummary& edge) { edge.clock.guaranteed_error = 20ms; });
  EXPECT_THAT(note(), testing::ContainsRegex("^no trusted clock is in force.* 40 ms$"));
  change(snapshot, "main", [](NodeSummary& node) { node.clock.using_trusted_clock = true; });
  EXPECT_THAT(note(), StartsWith("no trusted clock in eu;"));
  EXPECT_TRUE(assess(snapshot).alignment->assumes_even_paths());
  change(snapshot, "relay-1", [](NodeSummary& node) { node.clock.using_trusted_clock = true; });
  EXPECT_FALSE(assess(snapshot).alignment->assumes_even_paths());
  change(snapshot, "edge-1", [](NodeSummary& edge) { edge.clock.estimated_error = 9ms; });
  EXPECT_THAT(note(), StartsWith("edge-1 is least sure of its clock: give it"));
}

TEST(Charts, KeepTheWorstOfEachPeriodWithinABound) {
  Snapshot snapshot = healthy_cluster(1, 1);
  Charts charts;
  for (int second = 0; second < 1000; ++second) {
    snapshot.taken_at = LocalTime{second * 1s};
    snapshot.own.date = kTestDate + second * 1s;
    change(snapshot, "edge-0", [&](NodeSummary& edge) {
      edge.time_to_spare = second == 997 ? 30ms : 500ms;
    }).tally.most_missed += second == 997 ? 4 : 0;
    charts.add(snapshot);
  }
  const Json recent = charts.of_node("edge-0")["recent"];
  EXPECT_EQ(recent.size(), 180U);
  EXPECT_EQ(recent.back()["time_to_spare_ms"], 30);
  EXPECT_EQ(charts.of_feed()["worst"]["day"].back()["time_to_spare_ms"], 30);
  EXPECT_EQ(charts.of_feed()["median"]["day"].back()["frames_missed"], 4);
}

}  // namespace
}  // namespace lockstep
