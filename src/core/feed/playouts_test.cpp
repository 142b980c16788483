#include "core/feed/playouts.h"

#include <gmock/gmock.h>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

class PlayoutsTest : public testing::Test, public FrameOutput {
 protected:
  PlayoutsTest() {
    clock.found(now, TimelineId{1}, test::TestFeed::kStart);
    clock.set_leading(now, true);
    feed.open(now, test::TestFeed(7).signed_epoch);
  }

  std::vector<TakenCue> play(LocalTime time, Duration /*shift*/, std::vector<Cue> cues) override {
    return play_due(time, cues, [this](const Cue& cue) {
      played.push_back(cue.frame->number);
      return now <= cue.latest;
    });
  }
  void add(FrameNumber number, Epoch epoch = 7) {
    const Frame frame{.epoch = epoch,
                      .number = number,
                      .capture = test::TestFeed::kStart + 20ms * number,
                      .latency = 200ms,
                      .traits = {.span = 20ms},
                      .digest = digest_of(encode(number))};
    playouts.add(now, now, std::make_shared<Frame>(frame));
  }
  void run_for(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 1ms) {
      freezes.note_awake(now);
      playouts.advance(now, /*in_contact=*/true);
    }
  }

  test::TestNetwork network;
  test::LinkHost host{network, "source", Role::kSource};
  LocalTime now = network.now;
  test::NoRoutes routes;
  FeedClock clock{{}, 1, host.links, routes, host};
  test::FrameLog log;
  Feed feed{host.links, log};
  FreezeWatch freezes{now};
  Playouts playouts{feed, clock, freezes, host, *this};
  std::vector<FrameNumber> played;
};

TEST_F(PlayoutsTest, HeldFramesArePlayedIfTheyAreNotYetDueAndLoggedOtherwise) {
  playouts.set_held(now, true);
  for (const FrameNumber number : {0, 1, 2, 3}) add(number);
  add(4, 8);
  run_for(230ms);
  EXPECT_THAT(played, testing::IsEmpty());
  EXPECT_FALSE(playouts.has_begun());
  playouts.set_held(now, false);
  run_for(100ms);
  EXPECT_THAT(played, ElementsAre(2, 3));
  std::vector<std::string> gaps;
  for (const Event& event : host.events) {
    if (event.name == "gap") gaps.push_back(event.message);
  }
  EXPECT_THAT(gaps, ElementsAre("skipped frames 0 to 1: the edge was still joining"));
}

class HeldThroughATakeover : public PlayoutsTest {
 protected:
  HeldThroughATakeover() {
    playouts.set_held(now, true);
    for (const FrameNumber number : {0, 1}) add(number);
  }

  static SignedEpoch epoch_of(const std::string& source, Epoch epoch) {
    SignedEpoch signed_epoch = test::TestFeed(epoch).signed_epoch;
    signed_epoch.epoch_start.body.source =
        test::test_credentials(source, Role::kSource).certificate;
    return signed_epoch;
  }
  void take_over_and_release() {
    SignedEpoch next = epoch_of("standby", 8);
    next.epoch_start.body.first_frame = 2;
    feed.open(now, next);
    for (const FrameNumber number : {2, 3}) add(number, 8);
    run_for(100ms);
    playouts.set_held(now, false);
    run_for(200ms);
  }
};

TEST_F(HeldThroughATakeover, TheEarlierSourcesFramesArePlayed) {
  take_over_and_release();
  EXPECT_THAT(played, ElementsAre(0, 1, 2, 3));
}

TEST_F(HeldThroughATakeover, NotIfThatSourceIsRevoked) {
  host.links.revoke(now, host.id(), test::kTestDate);
  take_over_and_release();
  EXPECT_THAT(played, ElementsAre(2, 3));
}

TEST_F(HeldThroughATakeover, NotIfTheyMayBeARevokedSourcesSpares) {
  SignedEpoch spares = epoch_of("third", 6);
  spares.epoch_start.body.stands_in_for = 7;
  feed.open_spares(spares);
  host.links.revoke(now, spares.epoch_start.body.source.id(), test::kTestDate);
  take_over_and_release();
  EXPECT_THAT(played, ElementsAre(2, 3));
}

TEST_F(PlayoutsTest, ARunThatEndsWhileItIsHeldPassesItsBookmarkOn) {
  playouts.recall({.epoch = 7, .next = 4, .time = feed.beacon().time});
  playouts.set_held(now, true);
  add(10);
  run_for(1s);
  EXPECT_EQ(playouts.bookmark().value().next, 4);
}

}  // namespace
}  // namespace lockstep
