#include "core/feed/playout.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/feed/playouts.h"
#include "core/feed/test_feed.h"
#include "core/marks/marks.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

constexpr FeedTime kStart = test::TestFeed::kStart;
constexpr Duration kFrameTime = 20ms;

using Name = std::pair<Epoch, FrameNumber>;

std::uint32_t stamp_of(size_t picture) {
  return picture * std::chrono::floor<StreamTime>(kFrameTime).count();
}

class PlayoutTest : public testing::Test, public FrameOutput {
 protected:
  PlayoutTest() {
    clock.found(now, TimelineId{1}, kStart);
    clock.set_leading(now, true);
    feed.open(now, test::TestFeed(7).signed_epoch);
  }

  bool output(const Cue& cue) {
    const auto& [frame, due, latest, shift] = cue;
    released[shift].push_back(frame->number);
    if (now > latest) return false;
    EXPECT_GE(due, clock.to_local(frame->deadline() + shift));
    EXPECT_LE(due, clock.to_local(frame->deadline() + shift) + most_held_back);
    EXPECT_LT(latest, due + 8ms);
    EXPECT_GE(now, due);
    window = latest - due;
    if (shift == 0s) played.emplace_back(frame->epoch, frame->number);
    return true;
  }

  [[nodiscard]] std::span<const Duration> shifts() const override { return output_shifts; }
  std::vector<TakenCue> play(LocalTime time, Duration /*shift*/, std::vector<Cue> next) override {
    if (!played_on_cue.empty()) return std::exchange(played_on_cue, {});
    cues = std::move(next);
    return play_due(time, cues, [this](const Cue& cue) { return output(cue); });
  }
  bool note_uncued(Duration /*shift*/, const Frame& frame) override {
    uncued.insert(frame.number);
    return frame.number < 2;
  }
  [[nodiscard]] std::vector<Name> cued() const {
    std::vector<Name> names;
    names.reserve(cues.size());
    for (const Cue& cue : cues) names.emplace_back(cue.frame->epoch, cue.frame->number);
    return names;
  }
  void play_on_cue(size_t index) {
    played_on_cue.push_back({cues.at(index), true});
    played.emplace_back(cues.at(index).frame->epoch, cues.at(index).frame->number);
  }

  std::optional<FeedTime> add(const Frame& frame) {
    return playouts.add(now, now - unread_for, std::make_shared<Frame>(frame));
  }
  void add(FrameNumber number, Epoch epoch = 7, Duration latency = 200ms, bool damaged = false,
           std::optional<FrameNumber> picture = {}, FrameNumber behind = 0) {
    add({.epoch = epoch,
         .number = number,
         .stamp = stamp_of(picture.value_or(number)),
         .capture = kStart + kFrameTime * (number + behind),
         .latency = latency,
         .traits = {.damaged = damaged, .span = kFrameTime},
         .digest = digest_of(encode(picture.value_or(number)))});
  }
  void run_for(Duration span, bool in_contact = true) {
    for (const LocalTime end = now + span; now < end; now += 1ms) {
      freezes.note_awake(now);
      playouts.advance(now, in_contact);
    }
  }
  [[nodiscard]] std::vector<std::string> told(std::string_view name) const {
    std::vector<std::string> messages;
    for (const Event& event : host.events) {
      if (event.name == name) messages.push_back(event.message);
    }
    return messages;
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
  const Playout& playout = playouts.at_deadline();
  std::vector<Name> played;
  std::vector<Cue> cues;
  std::set<FrameNumber> uncued;
  std::vector<TakenCue> played_on_cue;
  std::vector<Duration> output_shifts;
  /// By shift, in time or not.
  std::map<Duration, std::vector<FrameNumber>> released;
  /// How long the next frames have lain in the port.
  Duration unread_for{};
  Duration most_held_back{};
  /// Of the last frame.
  Duration window{};
};

/// A host that plays its cues by itself, as the program's backup thread does.
class KeptCuesTest : public PlayoutTest {
 protected:
  KeptCuesTest() {
    for (FrameNumber number = 0; number < 100; ++number) add(number, 7, 1200ms);
    run_for(1205ms);
  }

  [[nodiscard]] bool keeps_cues() const override { return true; }
  std::vector<TakenCue> play(LocalTime /*now*/, Duration shift, std::vector<Cue> next) override {
    if (!played_on_cue.empty()) return collect(shift);
    ++lists;
    cues = std::move(next);
    if (!cues.empty() && !may_play(*cues.front().frame)) cues.clear();
    take_due();
    return collect(shift);
  }
  std::vector<TakenCue> collect(Duration /*shift*/) override {
    return std::exchange(played_on_cue, {});
  }
  [[nodiscard]] bool may_play(const Frame& frame) const override {
    return has_right && frame.number != barred;
  }

  void take_due() {
    for (; !cues.empty() && cues.front().due <= now; cues.erase(cues.begin()))
      played_on_cue.push_back({cues.front(), output(cues.front())});
  }
  void stall_for(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 1ms) take_due();
  }
  void turn_for(Duration span) {
    for (const LocalTime end = now + span; now < end;) {
      take_due();
      run_for(1ms);
    }
  }

  int lists = 0;
  bool has_right = true;
  std::optional<FrameNumber> barred;
};

TEST_F(KeptCuesTest, AStallOfTheCoreCostsNoFrame) {
  for (const Duration lead_in : {1ms, 17ms, 49ms}) {
    turn_for(lead_in);
    stall_for(600ms);
  }
  turn_for(200ms);
  EXPECT_EQ(played.size(), 100);
  EXPECT_EQ(playout.counters().output, 100);
  EXPECT_THAT(told("gap"), ElementsAre());
}

TEST_F(KeptCuesTest, AListThatStandsIsNotGivenAtEveryTurnOrFrame) {
  lists = 0;
  turn_for(1s);
  EXPECT_EQ(playout.counters().output, 51);
  EXPECT_LE(lists, 21);
}

TEST_F(KeptCuesTest, ASlateWithdrawsCuesAtTheNextTurn) {
  playouts.drop_if([](const FramePtr& frame) { return frame->number > 5; });
  turn_for(1ms);
  stall_for(600ms);
  EXPECT_EQ(played.back(), Name(7, 5));
}

TEST_F(KeptCuesTest, ALostRightWithdrawsCuesAtTheNextTurn) {
  has_right = false;
  turn_for(1ms);
  stall_for(600ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}));
}

TEST_F(KeptCuesTest, NoCueIsKeptAcrossAShortBreakInTheRights) {
  barred = 50;
  turn_for(600ms);
  stall_for(600ms);
  EXPECT_EQ(played.back(), Name(7, 49));
}

TEST_F(KeptCuesTest, ALostLockWithdrawsCuesAtTheNextTurn) {
  clock.set_leading(now, false);
  clock.handle_suspension(now);
  turn_for(1ms);
  stall_for(600ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}));
}

TEST_F(KeptCuesTest, AnotherEpochsFrameReplacesACueAtTheNextTurn) {
  Frame other = *playout.waiting().at(20);
  other.epoch = 8;
  other.digest = {};
  add(other);
  turn_for(1ms);
  stall_for(600ms);
  EXPECT_EQ(played.back(), Name(8, 20));
}

TEST_F(PlayoutTest, FramesLeaveInOrderAndEveryOtherNumberIsLoggedOnce) {
  for (const FrameNumber number : {4, 0, 1, 1}) add(number);
  add(5, 7, 200ms, true);
  add(6);
  run_for(270ms);
  add(2);
  run_for(60ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 4}, Name{7, 6}));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 2 to 3: not received in time",
                                       "skipped frames 5 to 5: damaged before the source"));
  EXPECT_EQ(playout.counters().missed, 3);
}

TEST_F(PlayoutTest, AFrameWithoutARightIsNeitherPlayedNorAGap) {
  for (const FrameNumber number : {0, 1}) add(number);
  run_for(199ms);
  played_on_cue.push_back({.cue = cues.at(0), .in_time = true, .is_barred = true});
  run_for(40ms);
  EXPECT_THAT(told("playing"), ElementsAre("playing from frame 1"));
  EXPECT_THAT(told("gap"), testing::IsEmpty());
  EXPECT_EQ(playout.counters().output, 1);
}

TEST_F(PlayoutTest, FramesThatANewEdgeNeverAskedForAreNotBlamedOnTheNetwork) {
  for (const FrameNumber number : {10, 12}) add(number);
  run_for(450ms);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 0 to 9: the edge was still joining",
                                       "skipped frames 11 to 11: not received in time"));
  EXPECT_EQ(playout.counters().missed, 1);
  std::erase_if(host.events, [](const Event& one) { return !one.field<std::string>("estimated"); });
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 0 to 9: the edge was still joining"));
}

TEST_F(PlayoutTest, ARestartedEdgeLogsFromWhereItsLastRunEnded) {
  playouts.recall({.epoch = 7, .next = 4, .time = feed.beacon().time});
  add(10);
  run_for(450ms);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 4 to 9: the edge was still joining"));
  EXPECT_EQ(playout.bookmark().value().next, 11);
  for (const Event& event : host.events) EXPECT_FALSE(event.field<std::string>("estimated"));
}

TEST_F(PlayoutTest, WhatPassedWhileTheEdgeWasStoppedIsNotBlamedOnTheNetwork) {
  playouts.recall({.epoch = 7, .next = 4, .time = feed.beacon().time});
  Signed<Beacon> beacon = feed.signed_epoch().beacon;
  beacon.body.time += 1ms;
  beacon.body.oldest_frame = 8;
  beacon.body.next_frame = 10;
  feed.streams().back().follow({}, beacon);
  // The epoch comes with the first answer, before a supplier is chosen.
  run_for(5ms, false);
  add(8);
  run_for(400ms);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 4 to 7: the edge was still joining"));
}

TEST_F(PlayoutTest, WithoutABookmarkItClaimsNoFrameThatWasDueBeforeItJoined) {
  run_for(1s);
  // The source has gone on from a stored word that is 10 s old.
  Signed<Beacon> beacon = feed.signed_epoch().beacon;
  beacon.body.time += 1s;
  beacon.body.oldest_frame = beacon.body.next_frame = 500;
  beacon.body.frames_per_second = 50;
  feed.streams().back().follow({}, beacon);
  run_for(600ms);
  EXPECT_THAT(told("gap"), ElementsAre(testing::StartsWith("skipped frames 450 to 499")));
}

class JoiningADeadSource : public PlayoutTest, public testing::WithParamInterface<int> {};

// A relay still has the source's last beacon, and passes on some of the frames that are past.
TEST_P(JoiningADeadSource, LogsJustTheFramesThatFellDueSince) {
  Random random(GetParam());
  const FrameNumber first_due = 1 + random.below(50);
  const FrameNumber first_had = first_due + 1 + random.below(20);
  Signed<Beacon> last = feed.signed_epoch().beacon;
  last.body.time += 1ms;
  last.body.next_frame = first_had + 1;
  last.body.latency = Millis16{1200};
  last.body.frames_per_second = 50;
  feed.streams().back().follow({}, last);
  now += 200ms + (first_due * kFrameTime) - (kFrameTime / 2);
  freezes.note_awake(now);
  for (FrameNumber past = 0; past < first_due; ++past) {
    if (random.chance(0.1)) add(past);
  }
  add(first_had);
  run_for(600ms);
  EXPECT_THAT(played, ElementsAre(Name{7, first_had}));
  EXPECT_THAT(told("gap"), ElementsAre(testing::StartsWith(
                               fmt::format("skipped frames {} to {}:", first_due, first_had - 1))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, JoiningADeadSource, testing::Range(1, 21));

TEST_F(PlayoutTest, AfterAnUpgradeItWaitsItsTurnAndWhatWasLostMeanwhileIsALoss) {
  playouts.recall({7, 4, feed.beacon().time, kStart + 200ms + (3 * kFrameTime)});
  playouts.take_over();
  EXPECT_TRUE(playout.is_predecessor_playing(now));
  add({.epoch = 7,
       .number = 10,
       .capture = kStart + (10 * kFrameTime),
       .latency = 200ms,
       .traits = {.span = kFrameTime, .lost_before = 6}});
  run_for(450ms);
  EXPECT_FALSE(playout.is_predecessor_playing(now));
  const auto gap = std::ranges::find(host.events, "gap", &Event::name);
  ASSERT_NE(gap, host.events.end());
  EXPECT_EQ(gap->severity, Severity::kWarning);
}

class JoiningAfterATakeover : public PlayoutTest {
 protected:
  /// Epoch 7 ended 100 ms ago, and half of the ten frames that it had on their way are past.
  void join(FrameNumber first_of_next, Duration since_end = 100ms) {
    Signed<Beacon> last = feed.signed_epoch().beacon;
    last.body.time += 10 * kFrameTime;
    last.body.next_frame = 10;
    last.body.newest_capture = kStart + (9 * kFrameTime);
    last.body.latency = Millis16{200};
    last.body.frames_per_second = 50;
    feed.streams().back().follow({}, last);
    SignedEpoch next = test::TestFeed(8).signed_epoch;
    next.epoch_start.body.first_frame = next.beacon.body.oldest_frame = first_of_next;
    next.beacon.body.time = last.body.time + since_end;
    now += 199ms + since_end;
    feed.open(now, next);
    freezes.note_awake(now);
  }
};

TEST_F(JoiningAfterATakeover, LogsNothingThatWasPastAndLosesNothingThatWasNot) {
  join(10);
  for (FrameNumber number = 5; number < 10; ++number) add(number);
  run_for(200ms);
  EXPECT_EQ(played.size(), 5);
  EXPECT_THAT(told("gap"), ElementsAre());
}

TEST_F(JoiningAfterATakeover, LogsNoneOfTheFramesThatFollowedTheLastBeaconAndArePast) {
  join(13, 1s);
  add(13, 8, 200ms, false, {}, 45);
  run_for(400ms);
  EXPECT_THAT(played, ElementsAre(Name{8, 13}));
  EXPECT_THAT(told("gap"), ElementsAre());
}

TEST_F(JoiningAfterATakeover, KeepsTheNumbersOfALaterEpochThatCountsLower) {
  join(2);
  add(2, 8, 200ms, false, {}, 10);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{8, 2}));
}

TEST_F(PlayoutTest, AnUpgradeBeforeTheFirstFramePlaysThoseThatAreHeld) {
  for (FrameNumber number = 0; number < 3; ++number) add(number);
  run_for(100ms);
  EXPECT_EQ(playouts.hand_over().value().next, 3);
  run_for(200ms);
  EXPECT_THAT(released[0s], ElementsAre(0, 1, 2));
}

TEST_F(PlayoutTest, AnUpgradeLeavesTheFramesAfterItsLimitToTheNextProgram) {
  for (FrameNumber number = 0; number < 6; ++number) add(number);
  const LocalTime limit = now + 230ms;
  run_for(100ms);
  EXPECT_EQ(playouts.hand_over(limit).value().next, 2);
  run_for(300ms);
  EXPECT_THAT(released[0s], ElementsAre(0, 1));
  EXPECT_EQ(playout.counters().missed, 0);
}

TEST_F(PlayoutTest, AnUpgradeAtTheEndOfAStallPlaysTheFramesThatAreHeld) {
  add(0);
  run_for(1100ms);
  for (const FrameNumber number : {50, 51}) add(number);
  ASSERT_TRUE(playout.stalled());
  EXPECT_EQ(playouts.hand_over().value().next, 52);
  run_for(200ms);
  EXPECT_THAT(released[0s], ElementsAre(0, 50, 51));
  EXPECT_EQ(playout.counters().missed, 49);
}

TEST_F(PlayoutTest, AnUpgradeInAStallLeavesALateOutputItsLastFrames) {
  output_shifts = {2s};
  run_for(1ms);
  add(0);
  run_for(1s);
  ASSERT_TRUE(playout.stalled());
  playouts.hand_over();
  EXPECT_FALSE(playouts.holds_frames(0s));
  EXPECT_TRUE(playouts.holds_frames(2s));
  run_for(1300ms);
  EXPECT_THAT(released[2s], ElementsAre(0));
}

TEST_F(PlayoutTest, AnotherEpochsBookmarkCostsNoFrame) {
  playouts.recall({.epoch = 6, .next = 400, .time = feed.beacon().time});
  add(10);
  run_for(450ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 10}));
}

TEST_F(PlayoutTest, ARestartedEdgeDoesNotPlayItsLastPicturesAgainInALaterEpoch) {
  const std::vector<Bytes> pictures = ts::TestStream().frames(5);
  const auto picture = [&](Epoch epoch, size_t place) {
    return Bookmark::Picture{epoch, ts::picture_stamp(pictures[place]).value()};
  };
  playouts.recall({.epoch = 6, .next = 400, .time = feed.beacon().time, .picture = picture(6, 2)});
  for (FrameNumber number = 0; number < pictures.size(); ++number) {
    add({.epoch = 7,
         .number = number,
         .capture = kStart + (kFrameTime * number),
         .latency = 200ms,
         .traits = {.span = kFrameTime},
         .bytes = pictures[number]});
  }
  run_for(450ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 3}, Name{7, 4}));
  EXPECT_EQ(playout.bookmark().value().picture, picture(7, 4));
}

TEST_F(PlayoutTest, DoesNotBlameTheHostForAFrameThatWaitedForOtherWrites) {
  for (FrameNumber number = 0; number < 3; ++number) add(number);
  run_for(205ms);
  played_on_cue.push_back({.cue = cues.at(0), .was_queued = true});
  run_for(2s);
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 1 to 1: the edge had too much to write at once"));
}

TEST_F(PlayoutTest, AFreezeSkipsFramesRatherThanPlayingThemLate) {
  for (FrameNumber number = 0; number < 8; ++number) add(number);
  run_for(205ms);
  now += 105ms;
  run_for(40ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 6}, Name{7, 7}));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 5: this host woke too late"));
  EXPECT_THAT(released[0s], ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(PlayoutTest, AFrameThatWasReleasedLateIsNotReleasedAgainUnderANewEpochsNumber) {
  for (FrameNumber number = 0; number < 2; ++number) add(number);
  run_for(205ms);
  now += 30ms;
  run_for(1ms);
  add(2, 8, 200ms, false, /*picture=*/1);
  add(3, 8);
  run_for(40ms);
  EXPECT_THAT(released[0s], ElementsAre(0, 1, 3));
}

TEST_F(PlayoutTest, AfterAnotherEncodersKeyframeWasLateDecodersWaitForTheNext) {
  add(0);
  for (FrameNumber number = 1; number < 5; ++number) {
    add({.epoch = 8,
         .number = number,
         .capture = kStart + kFrameTime * number,
         .latency = 200ms,
         .traits = {.keyframe = number % 3 == 1, .span = kFrameTime},
         .run = RunId{8},
         .digest = digest_of(encode(number))});
  }
  run_for(205ms);
  now += 30ms;
  run_for(60ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{8, 4}));
  EXPECT_THAT(released[0s], ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(PlayoutTest, AnEarlyOutputCostsTheOthersNoFrameAndALaterOneKeepsItsOwn) {
  for (const FrameNumber number : {0, 1, 3}) add(number);
  output_shifts = {-100ms, 50ms};
  run_for(170ms);
  EXPECT_THAT(released[-100ms], ElementsAre(0, 1, 3));
  add(2);
  run_for(150ms);
  EXPECT_THAT(released[-100ms], ElementsAre(0, 1, 3));
  EXPECT_THAT(released[0s], ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(released[50ms], ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(told("gap"), testing::IsEmpty());
  EXPECT_EQ(playout.counters().output, 4);
}

TEST_F(PlayoutTest, FramesThatTheHostPlayedOnCueAreNeitherRepeatedNorLoggedAsGaps) {
  for (FrameNumber number = 0; number < 6; ++number) add(number);
  run_for(205ms);
  play_on_cue(0);
  played_on_cue.push_back({cues.at(1), false});
  play_on_cue(2);
  now += 56ms;
  run_for(45ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 3}, Name{7, 4}, Name{7, 5}));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 2 to 2: this host woke too late"));
  EXPECT_EQ(playout.counters().output, 5);
}

TEST_F(PlayoutTest, CuesPassOverHolesDamageAndOvertakenFramesWhichAreLoggedAfterwards) {
  for (const FrameNumber number : {0, 1, 3, 4, 6}) add(number, 7, 200ms, number == 4);
  add(5, 7, 150ms);
  run_for(205ms);
  EXPECT_THAT(cued(), ElementsAre(Name{7, 1}, Name{7, 3}, Name{7, 6}));
  for (const size_t index : {0, 1, 2}) play_on_cue(index);
  now += 55ms;
  run_for(100ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 3}, Name{7, 6}));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 2 to 2: not received in time",
                                       "skipped frames 4 to 4: damaged before the source",
                                       "skipped frames 5 to 5: the latency was shortened"));
}

TEST_F(PlayoutTest, CuesRunOnPastACopyAndIntoTheNextEpochButNeverBack) {
  for (const FrameNumber number : {0, 1, 2, 3, 5}) add(number);
  run_for(205ms);
  for (const FrameNumber number : {3, 4, 6}) add(number, 8);
  run_for(1ms);
  EXPECT_THAT(cued(), ElementsAre(Name{7, 1}, Name{7, 2}, Name{7, 3}, Name{8, 4}, Name{8, 6}));
}

TEST_F(PlayoutTest, CuesPassOverAPictureThatIsCuedUnderAnotherName) {
  for (FrameNumber number = 0; number < 2; ++number) add(number);
  for (FrameNumber number = 2; number < 4; ++number) add(number, 8, 200ms, false, number - 1);
  run_for(205ms);
  EXPECT_THAT(cued(), ElementsAre(Name{7, 1}, Name{8, 3}));
}

TEST_F(PlayoutTest, AFrameThatIsReadLateIsBlamedOnTheHostOnlyIfItCameInTime) {
  add(0);
  run_for(205ms);
  now += 45ms;
  unread_for = 31ms;
  add(1);
  unread_for = 1ms;
  add(2);
  add(3);
  run_for(20ms);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 1: this host woke too late",
                                       "skipped frames 2 to 2: not received in time"));
  EXPECT_THAT(released[0s], ElementsAre(0, 1, 3));
}

TEST_F(PlayoutTest, AFrameThatComesAtItsLastMomentAfterACutIsTheCutsLoss) {
  add(0);
  run_for(1206ms, false);
  add(50);
  add(51);
  // The rest of the backlog is verified first.
  now += 2ms;
  run_for(30ms, false);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 50: cut off from the feed"));
}

TEST_F(PlayoutTest, AFrameThatWaitedThroughAFreezeAfterACutIsTheHostsLoss) {
  add(0);
  run_for(1s, false);
  now += unread_for = 500ms;
  add(50);
  run_for(1s, false);
  EXPECT_THAT(told("gap"), testing::Contains("skipped frames 50 to 50: this host woke too late"));
}

TEST_F(PlayoutTest, AHostThatNeverStallsIsNeverBlamedForAFrameThatComesLate) {
  Random random(1);
  add(0);
  run_for(210ms);
  for (FrameNumber number = 1; number < 30; ++number) {
    const Duration comes = 1ms * (8 + random.below(9));
    const Duration work = 1ms * random.below(12);
    const LocalTime next = clock.to_local(kStart + 210ms + (kFrameTime * number));
    run_for(next - kFrameTime + comes - now);
    add(number);
    now += work;
    run_for(std::max<Duration>(next - now, 1ms));
  }
  EXPECT_GT(playout.counters().missed, 0);
  EXPECT_THAT(told("gap"), testing::Each(testing::Not(testing::HasSubstr("woke too late"))));
}

TEST_F(PlayoutTest, AnEdgeListensWhileItLacksTheNextFrame) {
  for (const FrameNumber number : {0, 1, 3}) add(number);
  run_for(205ms);
  EXPECT_FALSE(playouts.awaits_next_frame());
  run_for(20ms);
  EXPECT_TRUE(playouts.awaits_next_frame());
  add(2);
  EXPECT_FALSE(playouts.awaits_next_frame());
}

TEST_F(PlayoutTest, AnOldLeadersLastFramesLeapNothingThatAWaitingOneIsYetToSend) {
  for (const FrameNumber number : {0, 1}) add(number);
  SignedEpoch waiting = test::TestFeed(8).signed_epoch;
  waiting.epoch_start.body.first_frame = waiting.beacon.body.next_frame = 2;
  waiting.beacon.body.unseen_since = kStart + kFrameTime;
  feed.open(now, waiting);
  for (const FrameNumber number : {2, 3, 6, 7}) add(number);
  run_for(400ms);
  for (FrameNumber number = 2; number < 8; ++number) add(number, 8, 200ms, false, {}, 100);
  run_for(2s);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 2}, Name{7, 3}, Name{8, 4},
                                  Name{8, 5}, Name{8, 6}, Name{8, 7}));
}

TEST_F(PlayoutTest, ANumberThatWasPlayedOnCueIsNotPlayedForANewerEpoch) {
  for (FrameNumber number = 0; number < 2; ++number) add(number);
  run_for(219ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (const FrameNumber number : {1, 2}) add(number, 8, 200ms, false, number + 1, 1);
  play_on_cue(0);
  now += 2ms;
  run_for(50ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}));
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 1 to 1: another source had used its number"));
}

TEST_F(PlayoutTest, AFrameMakesWayForAnotherEncodersKeyframeOfTheSameMoment) {
  for (FrameNumber number = 0; number < 3; ++number) add(number);
  Frame keyframe{.epoch = 8,
                 .number = 3,
                 .capture = kStart + 2 * kFrameTime + 100us,
                 .latency = 200ms,
                 .traits = {.keyframe = true, .span = kFrameTime},
                 .run = RunId{8}};
  feed.open(now, test::TestFeed(8).signed_epoch);
  add(keyframe);
  run_for(260ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 3}));
  EXPECT_THAT(told("gap"), ElementsAre(testing::StartsWith("skipped frames 2 to 2:")));
}

TEST_F(PlayoutTest, ATakeoverInsideAnEncodersBurstIsNoGap) {
  const auto add_in_burst = [&](Epoch epoch, FrameNumber number, Duration offset) {
    add({.epoch = epoch,
         .number = number,
         .capture = kStart + 1ms * number + offset,
         .latency = 200ms,
         .traits = {.span = 1ms},
         .digest = digest_of(encode(number))});
  };
  for (FrameNumber number = 0; number < 5; ++number) add_in_burst(7, number, 0ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (FrameNumber number = 5; number < 8; ++number) add_in_burst(8, number, 4ms);
  run_for(220ms);
  EXPECT_EQ(played.size(), 8);
  EXPECT_THAT(told("gap"), testing::IsEmpty());
}

TEST_F(PlayoutTest, OnlyMissingPicturesAreAGapWhereAnotherEpochNumbersThemHigher) {
  const std::vector<Bytes> pictures = ts::TestStream().frames(12);
  const auto add_picture = [&](Epoch epoch, FrameNumber number, size_t picture) {
    add({.epoch = epoch,
         .number = number,
         .stamp = stamp_of(picture),
         .capture = kStart + kFrameTime * picture + 1ms * epoch,
         .latency = 200ms,
         .traits = {.span = kFrameTime},
         .bytes = pictures[picture],
         .digest = digest_of(pictures[picture])});
  };
  for (const size_t picture : {0, 1, 2}) add_picture(7, picture, picture);
  run_for(250ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (const size_t picture : {3, 4}) add_picture(8, 95 + picture, picture);
  run_for(39ms);
  feed.open(now, test::TestFeed(9).signed_epoch);
  for (const size_t picture : {4, 5}) add_picture(9, 200 + picture, picture);
  run_for(25ms);
  EXPECT_EQ(played.size(), 6);
  EXPECT_THAT(told("gap"), testing::IsEmpty());
  EXPECT_EQ(playout.counters().missed, 0);

  feed.open(now, test::TestFeed(10).signed_epoch);
  add_picture(10, 207, 7);
  run_for(40ms);
  EXPECT_EQ(playout.counters().missed, 1);
}

TEST_F(PlayoutTest, AShorterLatencySkipsTheFramesThatItOvertakes) {
  for (FrameNumber number = 0; number < 6; ++number) add(number, 7, number < 2 ? 200ms : 150ms);
  run_for(260ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 4}, Name{7, 5}));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 2 to 3: the latency was shortened"));
}

class TwoCounts : public PlayoutTest {
 protected:
  void add_picture(Epoch epoch, FrameNumber number, size_t picture, Duration captured,
                   Duration span = kFrameTime) {
    playouts.add(now, now,
                 std::make_shared<Frame>(Frame{.epoch = epoch,
                                               .number = number,
                                               .stamp = stamp_of(captured / kFrameTime),
                                               .capture = kStart + captured,
                                               .latency = 200ms,
                                               .traits = {.span = span},
                                               .bytes = pictures[picture],
                                               .digest = digest_of(pictures[picture])}));
  }

  const std::vector<Bytes> pictures = ts::TestStream().frames(12);
};

TEST_F(TwoCounts, NumbersThatALaterEpochPassedOverLeaveNoSilentHoleInTheEarlier) {
  for (size_t picture = 0; picture < 8; ++picture)
    add_picture(7, picture, picture, picture * kFrameTime);
  run_for(225ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  add_picture(8, 4, 1, 30ms);
  run_for(40ms);
  add_picture(8, 11, 8, 8 * kFrameTime);
  run_for(150ms);
  EXPECT_EQ(played.back(), Name(8, 11));
  EXPECT_EQ(played.size() + playout.counters().missed, 9);
}

TEST_F(TwoCounts, AnEncodersBurstDoesNotMultiplyThePicturesBetweenTwoEpochs) {
  for (size_t picture = 0; picture < 6; ++picture)
    add_picture(7, picture, picture, picture * kFrameTime);
  run_for(305ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  add_picture(8, 6, 7, 7 * kFrameTime, 2ms);
  run_for(50ms);
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 5 to 5: another source had used its number"));
}

TEST_F(TwoCounts, PicturesSinceAnEncodersRestartAreAGapIfTheirNumbersWereUsed) {
  for (size_t number = 0; number < 6; ++number)
    add_picture(7, number, 6 + number, number * kFrameTime);
  run_for(305ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  add({.epoch = 8,
       .number = 3,
       .capture = kStart + (10 * kFrameTime),
       .latency = 200ms,
       .traits = {.discontinuity = true, .span = kFrameTime},
       .bytes = pictures[0]});
  add_picture(8, 6, 3, 13 * kFrameTime);
  run_for(200ms);
  EXPECT_EQ(played.back(), Name(8, 6));
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 3 to 5: another source had used its number"));
}

/// A split has ended. The edge holds pictures 0 to 5 of epoch 7, whose source has given way.
class Healed : public PlayoutTest {
 protected:
  /// Each picture has one datagram, and they are counted from `count`.
  void add_pictures(Epoch epoch, std::initializer_list<FrameNumber> numbers, Duration earlier,
                    DatagramNumber count = 1000, bool are_keyframes = false) {
    for (const FrameNumber number : numbers) {
      Frame frame{.epoch = epoch,
                  .number = number,
                  .capture = kStart + (kFrameTime * number) - earlier,
                  .latency = 200ms,
                  .traits = {.keyframe = are_keyframes, .span = kFrameTime},
                  .bytes = pictures[number],
                  .digest = digest_of(pictures[number])};
      frame.bytes.resize(ts::kPacketBytes);
      frame.first_datagram = count + number;
      frame.stamp = stamp_of(number);
      add(frame);
    }
  }
  void heal_after(std::initializer_list<FrameNumber> held) {
    add_pictures(7, held, 0ms);
    run_for(205ms);
    feed.open(now, test::TestFeed(8).signed_epoch);
  }

  const std::vector<Bytes> pictures = ts::TestStream().frames(12);
};

TEST_F(Healed, AnEpochWithEarlierTimesCutsNoPictureShort) {
  heal_after({0, 1, 2});
  add_pictures(8, {5, 6, 7}, 55ms);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 2}, Name{8, 6}, Name{8, 7}));
  EXPECT_EQ(playout.counters().missed, 3);
}

TEST_F(Healed, ThePictureBeforeMakesWayForItsKeyframe) {
  heal_after({0, 1, 2});
  add_pictures(8, {5}, 55ms, 1000, /*are_keyframes=*/true);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 5}));
  EXPECT_EQ(playout.counters().missed, 3);
}

TEST_F(Healed, TimesThatDifferByLessThanTheWindowCostNoPicture) {
  heal_after({0, 1});
  add_pictures(8, {2, 3}, 7ms);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}, Name{8, 3}));
}

TEST_F(Healed, AHoleIsNotFilledByAFrameThatCountsBelowThoseAroundIt) {
  heal_after({0, 1, 3, 4});
  add_pictures(8, {2, 3, 4}, 0ms, 500);
  add_pictures(8, {5}, 0ms);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 3}, Name{7, 4}, Name{8, 5}));
  EXPECT_EQ(playout.counters().missed, 1);
}

TEST_F(Healed, AnEpochThatIsAheadIsJoinedWhereItsCountHasCaughtUp) {
  heal_after({0, 1, 2, 3, 4, 5});
  add_pictures(8, {6, 7, 8}, 101ms, 500);
  add_pictures(8, {9, 10}, 101ms);
  run_for(200ms);
  EXPECT_THAT(played,
              ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 2}, Name{7, 3}, Name{8, 9}, Name{8, 10}));
  EXPECT_EQ(playout.counters().missed, 5);
}

TEST_F(Healed, AnEpochThatMendsALossIsPlayedWholeThoughItsFirstFrameComesLast) {
  heal_after({0, 1});
  add_pictures(7, {3, 4, 5}, 0ms, 2000);
  add_pictures(8, {4, 3, 2, 5}, 0ms);
  run_for(200ms);
  EXPECT_THAT(played,
              ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}, Name{8, 3}, Name{8, 4}, Name{8, 5}));
}

TEST_F(Healed, ACountThatHasYetToJumpKeepsNoEdgeFromTheLaterEpoch) {
  heal_after({0, 1});
  add_pictures(7, {3, 4}, 0ms, 1009);
  add_pictures(8, {3, 4}, 0ms);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 3}, Name{8, 4}));
}

TEST_F(Healed, ALowCountKeepsNoEdgeDark) {
  heal_after({0, 1});
  add_pictures(8, {1, 2, 3}, 0ms, 500);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}, Name{8, 3}));
}

TEST_F(PlayoutTest, APauseWhileAnotherEncodersKeyframeIsAwaitedSpendsNoNumbers) {
  for (FrameNumber number = 0; number < 6; ++number) add(number);
  run_for(305ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (const FrameNumber number : {6, 7}) {
    const bool keyframe = number == 7;
    playouts.add(
        now, now,
        std::make_shared<Frame>(Frame{.epoch = 8,
                                      .number = number,
                                      .capture = kStart + kFrameTime * (keyframe ? 20 : number),
                                      .latency = 200ms,
                                      .traits = {.keyframe = keyframe, .span = kFrameTime},
                                      .run = RunId{8},
                                      .digest = digest_of(encode(number))}));
  }
  run_for(320ms);
  EXPECT_EQ(played.back(), Name(8, 7));
  EXPECT_EQ(playout.counters().missed, 1);
}

TEST_F(PlayoutTest, AScrapThatOpensAnEpochIsNoMeasureOfThePicturesSkipped) {
  for (const FrameNumber number : {0, 1, 2, 3, 4, 5, 7, 8, 9}) add(number);
  run_for(305ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (const FrameNumber number : {6, 7}) {
    const bool is_scrap = number == 6;
    const Duration span = is_scrap ? kFrameTime / 4 : kFrameTime;
    playouts.add(now, now,
                 std::make_shared<Frame>(
                     Frame{.epoch = 8,
                           .number = number,
                           .stamp = stamp_of(number),
                           .capture = kStart + kFrameTime * (number + 1) - span,
                           .latency = 200ms,
                           .traits = {.keyframe = !is_scrap, .damaged = is_scrap, .span = span},
                           .digest = digest_of(encode(number + 100))}));
  }
  run_for(100ms);
  EXPECT_EQ(played.back(), Name(8, 7));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 6 to 6: damaged before the source"));
}

TEST_F(PlayoutTest, OfTwoFramesWithOneNumberTheCompleteOneIsPlayedWhicheverComesFirst) {
  const auto add_damaged = [&](FrameNumber number) {
    playouts.add(now, now,
                 std::make_shared<Frame>(Frame{.epoch = 8,
                                               .number = number,
                                               .capture = kStart + kFrameTime * number,
                                               .latency = 200ms,
                                               .traits = {.damaged = true, .span = kFrameTime}}));
  };
  add_damaged(1);
  for (FrameNumber number = 0; number < 4; ++number) add(number);
  add_damaged(2);
  run_for(290ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 2}, Name{7, 3}));
}

TEST_F(PlayoutTest, APictureThatComesUnderTwoNumbersOfOneEpochIsPlayedOnce) {
  const std::vector<Bytes> pictures = ts::TestStream().frames(5);
  FrameNumber number = 0;
  for (const size_t picture : {1, 2, 2, 3}) {
    add({.epoch = 7,
         .number = number,
         .stamp = stamp_of(picture),
         .capture = kStart + kFrameTime * number,
         .latency = 200ms,
         .traits = {.span = kFrameTime},
         .bytes = pictures[picture],
         .digest = digest_of(pictures[picture]),
         .is_spare = number < 2});
    ++number;
  }
  run_for(290ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 3}));
  EXPECT_THAT(told("gap"), testing::IsEmpty());
}

TEST_F(PlayoutTest, AShortClipThatLoopsIsPlayedEveryTime) {
  const std::vector<Bytes> pictures = ts::TestStream().frames(3);
  for (FrameNumber number = 0; number < 4; ++number) {
    Frame frame{.epoch = 7,
                .number = number,
                .capture = kStart + kFrameTime * number,
                .latency = 200ms,
                .traits = {.span = kFrameTime},
                .bytes = pictures[1 + (number % 2)]};
    frame.stamp = static_cast<std::uint32_t>(1500 * number);
    frame.digest = digest_of(frame.bytes);
    add(frame);
  }
  run_for(290ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 2}, Name{7, 3}));
}

TEST_F(PlayoutTest, AnEdgeThatNeverGetsToPlaySaysWhy) {
  run_for(1100ms, false);
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: cut off from the feed"));
}

TEST_F(PlayoutTest, AnEarlierEpochStandsInButNeverFollowsALaterOne) {
  for (FrameNumber number = 0; number < 4; ++number) add(number);
  add(2, 8);
  add(4, 8);
  run_for(290ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}, Name{8, 4}));
}

TEST_F(PlayoutTest, AnEarlierEpochIsNotGivenUpForACopyOfOneFrame) {
  for (FrameNumber number = 0; number < 4; ++number) add(number);
  run_for(205ms);
  add(2, 8);
  add(4, 8);
  run_for(85ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{7, 2}, Name{7, 3}, Name{8, 4}));
}

TEST_F(PlayoutTest, ACopyIsKeptIfTheEarlierEpochHasAHoleBeforeIt) {
  for (const FrameNumber number : {0, 1, 3}) add(number);
  run_for(205ms);
  add(3, 8);
  add(2, 8);
  run_for(70ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}, Name{8, 3}));
}

TEST_F(PlayoutTest, OnlyAnUnbrokenRunCoversForALaterEpoch) {
  for (FrameNumber number = 0; number < 6; ++number) add(number, 7, 200ms, number == 4);
  run_for(205ms);
  Frame copy = *playout.waiting().at(1);
  EXPECT_EQ(add(copy), std::nullopt);
  copy.epoch = 8;
  EXPECT_EQ(add(copy), playout.waiting().at(3)->deadline());
  add(3, 8, 200ms, false, 103);
  EXPECT_EQ(add(copy), playout.waiting().at(2)->deadline());
  copy.digest = digest_of(encode(101));
  EXPECT_EQ(add(copy), std::nullopt);
}

TEST_F(PlayoutTest, ABurstPlaysWholeThoughTwoSourcesTimeItALittleApart) {
  for (FrameNumber number = 0; number < 6; ++number) {
    add({.epoch = 7,
         .number = number,
         .capture = kStart + (number % 2 == 0 ? 1ms : 0ms),
         .latency = 200ms,
         .digest = digest_of(encode(number)),
         .is_spare = number % 2 == 0});
  }
  most_held_back = 2ms;
  run_for(210ms);
  EXPECT_EQ(played.size(), 6);
  EXPECT_THAT(told("gap"), testing::IsEmpty());
}

TEST_F(PlayoutTest, AnEarlierEpochsLaterPictureHoldsUpNothing) {
  feed.open(now, test::TestFeed(8).signed_epoch);
  add(0);
  for (const FrameNumber number : {1, 2, 5}) add(number, 7, 400ms);
  for (const FrameNumber number : {3, 4, 6}) add(number, 8);
  run_for(330ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{8, 3}, Name{8, 4}, Name{8, 6}));
}

TEST_F(PlayoutTest, PicturesWhoseNumbersAnEarlierEpochUsedAreOneGapArrivedOrNot) {
  for (FrameNumber number = 0; number < 6; ++number) add(number);
  run_for(305ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  // The new epoch counts four behind.
  for (const FrameNumber number : {1, 3, 7}) add(number, 8, 200ms, false, number + 4, 4);
  run_for(120ms);
  EXPECT_EQ(played.back(), Name(8, 7));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 2 to 5: another source had used its number",
                                       "skipped frames 6 to 6: the source restarted or changed"));
  EXPECT_EQ(playout.counters().missed, 5);
}

/// Epoch 7 plays two frames, and the numbers between them are logged as a gap of epoch 8.
GapLog log_with_new_epochs_gap(EventSink& events, LocalTime now, FrameNumber before,
                               FrameNumber after) {
  GapLog gaps(events);
  gaps.begin_epoch(7, 0);
  gaps.note_played(before);
  gaps.begin_epoch(8, 1);
  gaps.skip_to(now, after, Cause::kNotReceived, 8);
  gaps.note_played(after);
  return gaps;
}

TEST_F(PlayoutTest, UsedNumbersAreLoggedOnBothSidesOfANewEpochsEarlierGap) {
  GapLog gaps = log_with_new_epochs_gap(host, now, 5, 7);
  gaps.note_change_of_epoch(now, {.epoch = 7, .number = 7}, {.epoch = 8, .number = 8}, 7, 7);
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 6 to 6: not received in time",
                          "skipped frames 1 to 5: another source had used its number",
                          "skipped frames 7 to 7: another source had used its number"));
  EXPECT_EQ(gaps.missed(), 7);
}

TEST_F(PlayoutTest, ANumberThatANewEpochHasLoggedIsNotLoggedAgainAsUsed) {
  GapLog gaps = log_with_new_epochs_gap(host, now, 0, 3);
  gaps.note_change_of_epoch(now, {.epoch = 7, .number = 3}, {.epoch = 8, .number = 4}, 5, 3);
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 1 to 2: not received in time",
                          "skipped frames 3 to 3: another source had used its number"));
}

TEST_F(PlayoutTest, PicturesWhoseNewNumbersAreLoggedAlreadyAreCountedByTheOldOnes) {
  GapLog gaps = log_with_new_epochs_gap(host, now, 0, 3);
  gaps.note_change_of_epoch(now, {.epoch = 7, .number = 3}, {.epoch = 8, .number = 4}, 5, 8);
  EXPECT_EQ(told("gap").back(), "skipped frames 4 to 7: another source had used its number");
  EXPECT_EQ(gaps.missed(), 7);
}

TEST_F(PlayoutTest, PicturesThatANewEpochPassesOverGoByTheOldOnesNames) {
  for (FrameNumber number = 0; number < 6; ++number) add(number);
  run_for(225ms);
  SignedEpoch signed_epoch = test::TestFeed(8).signed_epoch;
  signed_epoch.epoch_start.body.first_frame = 2;
  feed.open(now, signed_epoch);
  for (FrameNumber number = 2; number < 6; ++number) add(number, 8, 200ms, false, number + 3, 3);
  run_for(80ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 2}));
  EXPECT_THAT(told("gap"),
              ElementsAre("skipped frames 2 to 4: another source had used its number"));
}

TEST_F(PlayoutTest, AUsedNumberIsNoGapIfTheEarlierEpochShowedItsPicture) {
  for (FrameNumber number = 0; number < 6; ++number) add(number);
  run_for(225ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (const FrameNumber number : {1, 6}) add(number, 8);
  run_for(700ms);
  EXPECT_EQ(played.size(), 7);
  EXPECT_THAT(told("gap"), testing::IsEmpty());
}

TEST_F(PlayoutTest, ANewEpochsFrameThatComesAfterItsGapIsNotLoggedAgain) {
  add(0);
  run_for(205ms);
  feed.open(now, test::TestFeed(8).signed_epoch);
  add(3, 8, 200ms, true);
  run_for(60ms);
  add(2, 8);
  add(4, 8);
  run_for(600ms);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 2: the source restarted or changed",
                                       "skipped frames 3 to 3: damaged before the source"));
}

TEST_F(PlayoutTest, APoorClockLeavesLessRoomForLatenessDownToAFloor) {
  add(0);
  add(1);
  run_for(225ms);
  EXPECT_EQ(window, 7500us);
  FrameNumber number = 2;
  clock.set_leading(now, false);
  const auto hold_over_until = [&](Duration error) {
    for (; clock.estimated_error(now) < error; now += kFrameTime) ++number;
  };
  const auto window_of_next = [&] {
    add(number++);
    run_for(kFrameTime);
    return to_ms(window);
  };
  hold_over_until(3500us);
  EXPECT_NEAR(window_of_next(), 16.7 - (3 * 3.5), 0.05);
  EXPECT_NEAR(window_of_next(), 16.7 - (3 * 3.5), 0.05);
  hold_over_until(6ms);
  EXPECT_NEAR(window_of_next(), 4, 0.01);
  EXPECT_NEAR(window_of_next(), 4, 0.01);
  EXPECT_EQ(played.size(), 6);
}

TEST_F(PlayoutTest, AStartingEdgeSaysThatItWaitsForItsClock) {
  clock.follow(now, TimelineId{2});
  for (int beat = 1; beat <= 12; ++beat) {
    feed.open(now, test::TestFeed(7).signed_epoch);  // The source is heard throughout.
    run_for(100ms);
  }
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: the clock is not locked"));
}

TEST_F(PlayoutTest, AFrameThatLockingLeftOverdueIsNotBlamedOnTheHost) {
  add(0);
  run_for(205ms);
  add(1);
  clock.found(now + 5ms, TimelineId{1}, kStart + 230ms);
  now += 10ms;
  add(2);
  run_for(20ms);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 1: the clock is not locked"));
}

TEST_F(PlayoutTest, APictureIsNotPlayedAgainUnderAnotherEpochsName) {
  for (FrameNumber number = 0; number < 2; ++number) add(number);
  feed.open(now, test::TestFeed(8).signed_epoch);
  for (FrameNumber number = 2; number < 5; ++number) add(number, 8, 200ms, false, number - 2);
  run_for(290ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 1}, Name{8, 4}));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 2 to 3: the source restarted or changed"));
}

TEST_F(PlayoutTest, AStallForDamageBeforeTheSourceIsNotBlamedOnTheNetwork) {
  add(0);
  add(1, 7, 200ms, true);
  add(2, 7, 200ms, false, {}, 5);
  Signed<Beacon> beacon = feed.signed_epoch().beacon;
  beacon.body.time = kStart + 200ms;
  beacon.body.next_frame = 3;
  feed.streams().back().follow({}, beacon);
  run_for(350ms);
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: damaged before the source"));
}

TEST_F(PlayoutTest, OnANewTimelineOnlyThePicturesOfTheTimeBetweenAreAGap) {
  add(0);
  run_for(600ms);
  SignedEpoch other = test::TestFeed(8).signed_epoch;
  other.epoch_start.body.timeline = TimelineId{2};
  other.epoch_start.body.first_frame = 900;
  Beacon& beacon = other.beacon.body;
  beacon.time = beacon.newest_capture = clock.to_feed(now);
  beacon.latency = Millis16{200};
  beacon.frames_per_second = 50;
  beacon.oldest_frame = 5000;
  beacon.next_frame = 5010;
  feed.open(now, other);
  add({.epoch = 8,
       .number = 5009,
       .capture = beacon.time,
       .latency = 200ms,
       .digest = digest_of(encode(1))});
  run_for(300ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{8, 5009}));
  EXPECT_NEAR(static_cast<double>(playout.counters().missed), 29, 1);
}

TEST_F(PlayoutTest, AnOldFirstBeaconOfANewTimelineMakesTheGapNoLonger) {
  add(0);
  run_for(600ms);
  SignedEpoch other = test::TestFeed(8).signed_epoch;
  other.epoch_start.body.timeline = TimelineId{2};
  Beacon& beacon = other.beacon.body;
  beacon.time = beacon.newest_capture = clock.to_feed(now);
  beacon.latency = Millis16{200};
  beacon.frames_per_second = 50;
  feed.open(now, other);
  clock.found(now, TimelineId{2}, beacon.time + 25s);
  add({.epoch = 8,
       .number = 1280,
       .capture = clock.to_feed(now),
       .latency = 200ms,
       .traits = {.span = kFrameTime},
       .digest = digest_of(encode(1))});
  run_for(300ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{8, 1280}));
  EXPECT_NEAR(static_cast<double>(playout.counters().missed), 29, 1);
}

TEST_F(PlayoutTest, NoEpochOrNumberOfARevokedSourceKeepsAnEdgeDark) {
  for (const FrameNumber number : {0, 5000}) {
    add({.epoch = 7, .number = number, .capture = clock.to_feed(now), .latency = 10ms});
    run_for(20ms);
  }
  host.links.revoke(now, host.id(), test::kTestDate);
  SignedEpoch signed_epoch = test::TestFeed(6).signed_epoch;
  signed_epoch.epoch_start.body.source =
      test::test_credentials("standby", Role::kSource).certificate;
  feed.open(now, signed_epoch);
  run_for(1ms);
  add(1, 6);
  run_for(200ms);
  EXPECT_THAT(played, ElementsAre(Name{7, 0}, Name{7, 5000}, Name{6, 1}));
}

TEST_F(PlayoutTest, ARevokedSourcesEpochEndsAfterOneLatency) {
  test::LinkHost edge{network, "edge", Role::kEdge};
  Feed edges_feed{edge.links, log};
  test::TestFeed source(7);
  edges_feed.open(now, source.signed_epoch);
  const auto offer_beacon = [&](Duration after) {
    Beacon beacon = source.signed_epoch.beacon.body;
    beacon.time += after;
    return edges_feed.offer(now, Signed<Beacon>::by(source.key, beacon));
  };
  EXPECT_EQ(offer_beacon(100ms), Feed::Verdict::kFresher);
  edge.links.revoke(now, host.id(), test::kTestDate);
  EXPECT_EQ(offer_beacon(200ms), Feed::Verdict::kForged);
  edges_feed.retire(now);
  EXPECT_NE(edges_feed.find(tag_of(7)), nullptr);
  edges_feed.retire(now + 1200ms);
  EXPECT_EQ(edges_feed.find(tag_of(7)), nullptr);

  add(0);
  add(100);
  host.links.revoke(now, host.id(), test::kTestDate);
  for (int step = 0; step < 30; ++step) {
    feed.retire(now);
    run_for(100ms);
  }
  EXPECT_THAT(played, ElementsAre(Name{7, 0}));
}

TEST_F(PlayoutTest, ALongFreezeThatBeginsInACutTakesTheBlameForItsOwnFrames) {
  add(0);
  run_for(1200ms, false);
  now += 10s;
  run_for(100ms, false);
  add(560);
  run_for(200ms, false);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 49: cut off from the feed",
                                       "skipped frames 50 to 550: this host woke too late",
                                       "skipped frames 551 to 559: cut off from the feed"));
}

TEST_F(PlayoutTest, TheSourceIsNotBlamedUntilItHasHadTimeToBeHeardAfterACut) {
  add(0);
  run_for(1500ms, false);
  run_for(500ms);
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: cut off from the feed"));
  run_for(300ms);
  EXPECT_EQ(told("stall").back(), "nothing to play: no word from the source");
}

TEST_F(PlayoutTest, AFreezeDuringACutDoesNotTakeTheBlameForIt) {
  add(0);
  run_for(300ms, false);
  now += 70ms;
  run_for(30ms, false);
  add(11);
  run_for(30ms);
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: cut off from the feed"));
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 10: cut off from the feed"));
}

TEST_F(PlayoutTest, NoShortFreezeTakesTheBlameForAPauseOfTheInput) {
  Random random(1);
  add(0);
  const SigningKey key = test::TestFeed().key;
  Beacon beacon = feed.beacon();
  beacon.next_frame = 1;
  for (int turn = 0; turn < 100; ++turn) {
    beacon.time = clock.to_feed(now);
    if (turn == 30) beacon.input = InputState::kNoInput;
    if (turn == 60) beacon.input = InputState::kOffAir;
    feed.offer(now, Signed<Beacon>::by(key, beacon));
    run_for(100ms);
    if (turn > 3 && random.below(4) == 0) now += 1ms * random.below(400);
    run_for(10ms);
  }
  EXPECT_THAT(told("stall"),
              ElementsAre(std::string("nothing to play: ").append(to_string(Cause::kNoInput)),
                          std::string("nothing to play: ").append(to_string(Cause::kOffAir))));
}

TEST_F(PlayoutTest, ThePausesOfAFeedThatComesInLumpsAreNoStalls) {
  for (FrameNumber number = 0; number < 80; ++number) {
    add({.epoch = 7,
         .number = number,
         .capture = kStart + (360ms * (number / 20)) + (50us * (number % 20)),
         .latency = 200ms,
         .digest = digest_of(encode(number))});
  }
  run_for(1300ms);
  EXPECT_EQ(played.size(), 80);
  EXPECT_THAT(told("stall"), testing::IsEmpty());
}

TEST_F(PlayoutTest, APictureASecondIsNoStallButALongerPauseIs) {
  for (FrameNumber number = 0; const Duration at : {0s, 1s, 2s, 4s}) {
    add({.epoch = 7,
         .number = number,
         .capture = kStart + at,
         .latency = 200ms,
         .traits = {.span = 1s},
         .digest = digest_of(encode(number))});
    ++number;
  }
  run_for(2300ms);
  EXPECT_THAT(told("stall"), testing::IsEmpty());
  run_for(500ms);
  EXPECT_EQ(told("stall").size(), 1);
}

TEST_F(PlayoutTest, ACutOffEdgeReportsOneStallAndItsEnd) {
  add(0);
  run_for(300ms, false);
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: cut off from the feed"));
  run_for(100ms, false);
  add(11);
  run_for(30ms);
  EXPECT_EQ(told("stall").size(), 1);
  EXPECT_EQ(told("resume").size(), 1);
  EXPECT_THAT(told("gap"), ElementsAre("skipped frames 1 to 10: cut off from the feed"));
}

TEST_F(PlayoutTest, AnEdgeThatNeverHearsOfTheFeedLogsAStall) {
  const Feed unheard{host.links, log};
  Playouts starting{unheard, clock, freezes, host, *this};
  const auto wait = [&](Duration span, bool in_contact) {
    for (const LocalTime end = now + span; now < end; now += 100ms)
      starting.advance(now, in_contact);
  };
  wait(2s, false);
  EXPECT_THAT(told("stall"), testing::IsEmpty());
  wait(10s, false);
  wait(10s, true);
  EXPECT_THAT(told("stall"), ElementsAre("nothing to play: cut off from the feed",
                                         "nothing to play: no word from the source"));
}

TEST_F(PlayoutTest, AChannelIsShownTheEndOfADropoutBeforeItsStartIsDue) {
  add(0, 7, 1200ms);
  add(1, 7, 1200ms, true);
  add(2, 7, 1200ms, false, 42, 40);
  add(3, 7, 1200ms, false, 43, 40);
  run_for(1100ms);
  EXPECT_THAT(cued(), ElementsAre(Name{7, 0}));
  EXPECT_THAT(uncued, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace lockstep
