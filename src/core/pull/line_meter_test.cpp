#include "core/pull/line_meter.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr double kFeedBps = 8.6e6;
constexpr size_t kPacketBytes = 1250;
constexpr Path kPath{node_id("relay")};
constexpr Path kOtherPath{node_id("other")};

class LineMeterTest : public testing::Test {
 protected:
  /// A token bucket with a queue in front of it. Either may be left out.
  struct Line {
    double mbps = 1e5;
    Duration queue{};
    Duration bucket{};
  };

  LineMeterTest() { send(5s, 9); }

  /// A supplier sends so many Mbps, in one piece every 10 ms.
  void send(Duration span, double mbps, Path from = kPath) {
    for (const LocalTime end = now + span; now < end; now += 10ms) {
      reached = std::max(reached, now + from_ms(random.exponential(to_ms(jitter))));
      for (due += mbps + (meter.trial_bps(now) / 1e6); due >= 1; --due) send_packet(from);
      for (; !coming.empty() && coming.front().at <= now; coming.pop_front()) {
        meter.add_datagram(coming.front().at, kPacketBytes);
        meter.add_packet(coming.front().at, coming.front().from, coming.front().packet);
      }
      meter.advance(now, load);
      least_mbps = std::min(least_mbps, limit_mbps());
    }
  }
  /// It sends the feed, or as much of it as the meter allows.
  void obey(Duration span) {
    for (const LocalTime end = now + span; now < end;)
      send(10ms, std::min(9.0, limit_mbps() * (1 - meter.part_to_spare())));
  }
  void send_packet(Path from) {
    ++sent;
    if (random.chance(loss) || free_at > reached + line.queue + line.bucket) return;
    free_at = std::max(free_at, reached) + from_seconds(8e-6 * kPacketBytes / line.mbps);
    const LocalTime at = line.queue > 0ms ? std::max(reached, free_at - line.bucket) : reached;
    coming.push_back({at,
                      from,
                      {kPacketBytes, std::exchange(sent, 0), std::exchange(last_at, at), at - now,
                       pairs.add(at, stamp_of(FeedTime{now.time_since_epoch()}))}});
  }
  [[nodiscard]] double limit_mbps() const {
    return meter.limit() ? meter.limit()->bps / 1e6 : kNone;
  }

  static constexpr double kNone = HUGE_VAL;
  static constexpr Line kWide{1e5, 1s, 0s};
  struct Coming {
    LocalTime at;
    Path from;
    Arrivals::Packet packet;
  };

  Line line = kWide;
  double loss = 0.05;
  Duration jitter = 1ms;
  LineMeter::Load load{kFeedBps};
  double least_mbps = kNone;
  LineMeter meter;

  Random random{1};
  LocalTime now{};
  LocalTime reached{};
  LocalTime free_at{};
  LocalTime last_at{};
  double due = 0;
  int sent = 0;
  PairFinder pairs;
  std::deque<Coming> coming;
};

TEST_F(LineMeterTest, AGaugedLineHasALimitBeforeItIsFull) {
  line = {20, 50ms};
  send(200ms, 9);
  EXPECT_NEAR(limit_mbps(), 20, 0.1);
  EXPECT_NEAR(meter.budget_bps(), 20e6 / 0.95, 0.5e6);
  EXPECT_FALSE(meter.limit()->was_full);
  line = kWide;
  send(200ms, 9);
  EXPECT_EQ(limit_mbps(), kNone);
}

TEST_F(LineMeterTest, RandomLossIsNoLimitHoweverHeavy) {
  for (const double heavy : {0.32, 0.5, 0.7}) {
    loss = heavy;
    send(10s, 12);
  }
  EXPECT_EQ(least_mbps, kNone);
}

TEST_F(LineMeterTest, JitterIsNoQueueEvenInABurst) {
  jitter = 25ms;
  send(20s, 9);
  loss = 0.3;
  send(500ms, 10);
  EXPECT_EQ(least_mbps, kNone);
}

TEST_F(LineMeterTest, AFullQueueIsALimitAtWhatComesThrough) {
  line = {6, 50ms};
  send(300ms, 10);
  EXPECT_NEAR(limit_mbps(), 6, 0.1);
  EXPECT_TRUE(meter.limit()->was_full);
}

TEST_F(LineMeterTest, APolicerIsFoundWithoutAQueue) {
  line = {12, 0ms, 50ms};
  send(400ms, 40);
  EXPECT_NEAR(limit_mbps(), 12, 0.3);
}

TEST_F(LineMeterTest, ABucketThatOnlyKeyframesEmptyIsFoundToo) {
  line = {26, 10ms, 20ms};
  for (int keyframe = 0; keyframe < 3; ++keyframe) {
    send(900ms, 9);
    send(150ms, 50);
  }
  EXPECT_LT(limit_mbps(), 27);
  EXPECT_GT(limit_mbps(), 2 * kFeedBps / 1e6);
}

TEST_F(LineMeterTest, DISABLED_ABucketThatIsSmallerThanOneSendIsFoundToo) {
  line = {26, 2ms, 5ms};
  for (int keyframe = 0; keyframe < 3; ++keyframe) {
    send(900ms, 9);
    send(100ms, 50);
  }
  EXPECT_LT(limit_mbps(), 27);
  EXPECT_GT(limit_mbps(), 2 * kFeedBps / 1e6);
}

TEST_F(LineMeterTest, TrialsKeepTheLimitOfAPolicerUntilItWidens) {
  line = {6, 0ms, 80ms};
  send(500ms, 10);
  load.trial_bps = 20e6;
  for (int second = 0; second < 20; ++second) {
    send(1s, 4);
    ASSERT_NEAR(limit_mbps(), 6, 0.7) << second;
  }
  line = kWide;
  send(1s, 4);
  EXPECT_GT(limit_mbps(), 1.4 * kFeedBps / 1e6);
}

TEST_F(LineMeterTest, ALimitIsForgottenWhenTheLineNoLongerShowsIt) {
  line = {12, 0ms, 50ms};
  send(500ms, 20);
  ASSERT_LT(limit_mbps(), 13);
  line = kWide;
  send(40s, 9);
  EXPECT_EQ(limit_mbps(), kNone);
}

TEST_F(LineMeterTest, ALimitThatLetsHardlyAnythingThroughGoesWhenTheLineWidens) {
  load = {kFeedBps, 5 * kFeedBps, true};
  for (const double mbps : {0.5, 0.15}) {
    line = {mbps, 200ms};
    send(2s, 9);
    ASSERT_LT(limit_mbps(), 1.2 * mbps);
    obey(2s);
    line = kWide;
    obey(2s);
    EXPECT_EQ(limit_mbps(), kNone) << mbps;
    send(5s, 9);
  }
}

TEST_F(LineMeterTest, TheGapsAloneLiftALimitThatStarvesTheFeed) {
  load = {kFeedBps, 5 * kFeedBps, true};
  line = {0.5, 200ms};
  send(2s, 9);
  ASSERT_LT(limit_mbps(), 0.6);
  send(2s, 0.4);
  line = kWide;
  send(2s, 0.4);
  EXPECT_GT(limit_mbps(), 8);
}

TEST_F(LineMeterTest, ALimitIsOnlyItsPathsUntilAnotherServersPacketsMeetIt) {
  line = {4, 50ms};
  send(400ms, 9);
  EXPECT_EQ(meter.limit()->only_path, kPath);
  send(300ms, 9, kOtherPath);
  EXPECT_EQ(meter.limit()->only_path, std::nullopt);
}

TEST_F(LineMeterTest, AnotherServersAnswersShowWhoseQueueItIs) {
  line = {4, 200ms};
  send(600ms, 9);
  for (int answer = 0; answer < 3; ++answer) meter.add_answer(kOtherPath, 2ms);
  EXPECT_EQ(meter.limit()->only_path, kPath);
  for (int answer = 0; answer < 2; ++answer) meter.add_answer(kOtherPath, 190ms);
  EXPECT_EQ(meter.limit()->only_path, std::nullopt);
}

TEST(LineMeter, AFeedFromAServerWithAFullLineIsNotAlsoCountedAsOtherTraffic) {
  LineMeter meter;
  for (LocalTime now{1h}; now < LocalTime{1h + 5s}; now += 2ms) {
    meter.add_datagram(now, 1250);
    meter.leave_out({}, 1250);
    meter.advance(now, {});
  }
  EXPECT_LT(meter.other_bps(), 50e3);
}

}  // namespace
}  // namespace lockstep
