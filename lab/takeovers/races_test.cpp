// Who leads, and what is played, when a takeover races with something else.

#include <gmock/gmock.h>

#include "core/marks/marks.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

TEST(Takeover, OfTwoSourcesThatStartAtOneInstantOneGivesWay) {
  TestNetwork network;
  Machine one{network, "one", Role::kSource};
  Machine other{network, "other", Role::kSource};
  one.join({other.address});
  other.join({one.address});
  network.run_for(10s);
  EXPECT_LE(one.count("epoch") + other.count("epoch"), 4);
  EXPECT_EQ(one.status().epoch, other.status().epoch);
}

TEST(Memory, AnEdgeWhoseOnlyJoinRelayIsDeadFindsTheServersThatItKnew) {
  Site site;
  auto edge = std::make_unique<Machine>(site.network, "other-edge", Role::kEdge);
  edge->join({site.relay.address});
  site.run_until(kTrouble - 200);
  site.isolate(site.relay);
  edge = restart(std::move(edge), "other-edge");
  edge->join({site.relay.address});
  site.run_until(kFrames);
  EXPECT_FALSE(edge->played.empty());
}

TEST(Memory, ASourceThatRestartsCutOffResumesItsTimeline) {
  for (const bool edge_restarts_too : {false, true}) {
    TestNetwork network;
    auto source = std::make_unique<Machine>(network, "source", Role::kSource);
    auto edge = std::make_unique<Machine>(network, "edge", Role::kEdge);
    source->input = encode_frames(1);
    edge->join({source->address});
    network.run_for(6s);
    const Frame last = *edge->played.back();

    network.loss = 1;
    source = restart(std::move(source), "source");
    source->input = encode_frames(2);
    if (edge_restarts_too) edge = restart(std::move(edge), "edge");
    network.run_for(4s);
    EXPECT_EQ(source->count("epoch"), 0);
    network.loss = 0;
    network.run_for(7s);

    const Frame& next = *edge->played.back();
    EXPECT_EQ(source->count("epoch"), 1);
    EXPECT_GT(next.epoch, last.epoch);
    EXPECT_GT(next.number, last.number + 400);
    EXPECT_GT(next.first_datagram, last.first_datagram);
    EXPECT_NEAR(to_seconds(next.capture - last.capture), 10, 2);
  }
}

TEST(Memory, NumbersDoNotFallWhenAllRestartSoonAfterTheInputBegan) {
  TestNetwork network;
  auto source = std::make_unique<Machine>(network, "source", Role::kSource);
  auto edge = std::make_unique<Machine>(network, "edge", Role::kEdge);
  edge->join({source->address});
  source->input = encode_frames(1);
  source->arrivals = [](int frame) { return *on_time(frame) + 4s; };
  network.run_for(9s);
  const Frame last = *edge->played.back();

  source = restart(std::move(source), "source");
  source->input = encode_frames(2);
  edge = restart(std::move(edge), "edge");
  edge->join({source->address});
  network.run_for(7s);

  const Frame& next = *edge->played.at(0);
  EXPECT_GT(next.number, last.number);
  EXPECT_GT(next.first_datagram, last.first_datagram);
  EXPECT_GT(marks_of(next).value().segment, marks_of(last).value().segment);
}

TEST(Memory, NorDoesTheCountOfDiscontinuities) {
  TestNetwork network;
  auto source = std::make_unique<Machine>(network, "source", Role::kSource);
  auto edge = std::make_unique<Machine>(network, "edge", Role::kEdge);
  edge->join({source->address});
  const std::vector<Bytes> clip = encode_frames(1);
  for (size_t frame = 0; frame < 550; ++frame) source->input.push_back(clip.at(frame % 100));
  network.run_for(10s);
  const Marks last = marks_of(*edge->played.back()).value();
  ASSERT_GE(last.discontinuities, 3);

  source = restart(std::move(source), "source");
  source->input = encode_frames(2);
  edge = restart(std::move(edge), "edge");
  edge->join({source->address});
  network.run_for(7s);
  EXPECT_GE(marks_of(*edge->played.at(0)).value().discontinuities, last.discontinuities);
}

TEST(Takeover, ASourceThatHasJustGivenWayCanCarryOnFromItsOwnFrames) {
  Site site;
  site.run_until(kTrouble);
  // The new leader's record gets through, and none of its frames.
  site.drops = [&](const Datagram& sent) {
    return sent.from == site.standby.address && is_large(sent) && site.standby.count("epoch") > 0;
  };
  site.source.frozen_until = site.network.now + 770ms;
  ASSERT_TRUE(site.network.run_until([&] { return site.source.count("standby") > 0; }, 820ms));
  site.isolate(site.standby);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, AStandbyThatIsIsolatedWhileTheEncoderStuttersDoesNotLead) {
  for (Duration after = 0ms; after < 300ms; after += 12ms) {
    Site site;
    site.source_distance = 25ms;
    site.source.arrivals = site.standby.arrivals = stuttering(kTrouble, 200ms);
    site.run_until(kTrouble, after);
    site.isolate(site.standby);
    site.run_until(kTrouble + 80);
    site.cuts.clear();
    // The standby may have had the stutter's ten pictures on time, so the leader may skip those.
    std::vector<int> missed;
    std::ranges::set_difference(Site::every_frame(), site.finish(), std::back_inserter(missed));
    EXPECT_TRUE(missed.empty() || (missed.front() >= kTrouble && missed.back() < kTrouble + 10))
        << to_ms(after) << testing::PrintToString(missed);
    EXPECT_EQ(logged_gaps(site.edge), missed.size()) << to_ms(after);
    EXPECT_EQ(site.standby.count("epoch"), 0) << to_ms(after);
  }
}

TEST(Takeover, AStandbyThatReachesOnlyWellFedEdgesDoesNotLead) {
  Site site;
  site.isolate(site.relay);
  site.run_until(kTrouble);
  site.cuts.emplace_back(&site.source, &site.standby);
  site.run_until(kFrames);
  EXPECT_EQ(site.standby.count("epoch"), 0);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, NoPictureIsPlayedTwiceWhenTwoSourcesTimeItDifferently) {
  for (Duration late = 40ms; late < 240ms; late += 40ms) {
    Site site;
    // The standby never hears the leader's last frames, and cannot count on across its own hole.
    site.standby.arrivals = [=](int frame) -> std::optional<Duration> {
      if (frame >= kTrouble - 16 && frame < kTrouble - 2) return std::nullopt;
      return (frame * kFrameTime) + (frame >= kTrouble - 2 ? late : 0ms);
    };
    site.isolate(site.relay);
    site.run_until(kTrouble - 20);
    site.cuts.emplace_back(&site.source, &site.standby);
    site.run_until(kTrouble + 8);
    site.isolate(site.source);
    const std::vector<int> played = site.finish();
    EXPECT_EQ(std::ranges::adjacent_find(played, std::greater_equal{}), played.end())
        << to_ms(late);
    EXPECT_EQ(played.back(), Site::kEndJudged - 1);
  }
}

TEST(Takeover, NoPictureIsPlayedAgainWhenTheStandbysInputReturnsWithABacklog) {
  Site site;
  // It has heard neither its encoder nor the feed for a while, and then gets pictures 1.5 s late.
  site.standby.arrivals = [](int frame) -> std::optional<Duration> {
    if (frame < kTrouble - 250) return on_time(frame);
    return frame < kTrouble - 75 ? std::nullopt : on_time(frame + 75);
  };
  site.run_until(kTrouble - 250);
  site.standby.frozen_until = site.network.now + (245 * kFrameTime);
  site.run_until(kTrouble);
  site.isolate(site.source);
  const std::vector<int> places = site.finish();
  EXPECT_EQ(std::ranges::adjacent_find(places, std::greater_equal{}), places.end());
  EXPECT_GT(places.back(), kTrouble + 50);
}

TEST(Takeover, AStandbyWhoseInputAloneCameInABurstIsColdUntilItIsBackOnTheLine) {
  for (const int dies_at : {kTrouble, kTrouble + 10}) {
    Site site;
    site.standby.arrivals = stuttering(kTrouble - 8, 200ms);
    site.run_until(dies_at);
    site.isolate(site.source);
    const int missed = static_cast<int>(Site::every_frame().size() - site.finish().size());
    EXPECT_LE(missed, dies_at == kTrouble ? (kColdWait / kFrameTime) + 30 : 0);
    EXPECT_EQ(logged_gaps(site.edge), missed);
  }
}

TEST(Takeover, PicturesThatTheEncoderNeverMadeAreNoGap) {
  constexpr int kNeverMade = 25;
  ts::TestStream stream(
      {.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500, .keyframe_bytes = 4000});
  std::vector<Bytes> frames = stream.frames(kTrouble);
  for (int index = 0; index < kNeverMade; ++index) stream.drop_frame();
  std::ranges::move(stream.frames(kFrames - kTrouble), std::back_inserter(frames));

  // In the second case the standby does not know that the leader has gone on after the pause.
  for (const bool leader_dies : {true, false}) {
    Site site;
    site.source.input = site.standby.input = frames;
    site.source.arrivals = site.standby.arrivals = [](int frame) {
      return on_time(frame < kTrouble ? frame : frame + kNeverMade);
    };
    site.run_until(kTrouble + kNeverMade - 2);
    site.cuts = {{&site.source, &site.standby}, {&site.source, &site.relay}};
    if (leader_dies) site.isolate(site.source);
    site.run_until(kTrouble + kNeverMade + 10);
    site.isolate(site.source);
    EXPECT_EQ(site.finish(), Site::every_frame()) << leader_dies;
    EXPECT_EQ(site.standby.count("epoch"), 1);
    for (const Event& event : site.edge.events) {
      EXPECT_TRUE(event.name != "gap" || event.severity == Severity::kInfo) << event.message;
    }
  }
}

TEST(Contact, AnEdgeThatThawsDoesNotSayThatItLostContact) {
  for (const Duration freeze : {300ms, 450ms, 1000ms, 4000ms, 15000ms}) {
    Site site;
    site.network.one_way = 100ms;
    site.run_until(kTrouble - 100);
    // No answer waits in its socket at the thaw.
    const LocalTime thaw = site.network.now + 100ms + freeze;
    site.drops = [&](const Datagram& sent) {
      return sent.to == site.edge.address && site.network.now < thaw;
    };
    site.network.run_for(100ms);
    site.edge.frozen_until = thaw;
    site.network.run_for(freeze + 3s);
    EXPECT_EQ(site.edge.count("lost_contact"), 0) << site.edge.log();
    site.isolate(site.edge);
    site.network.run_for(2500ms);
    EXPECT_EQ(site.edge.count("lost_contact"), 1);
  }
}

}  // namespace
}  // namespace lockstep::test::races
