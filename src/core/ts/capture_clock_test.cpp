#include "core/ts/capture_clock.h"

#include <gmock/gmock.h>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

constexpr Ticks kFrameTicks = kTicksPerSecond / 60;
constexpr LocalTime kStart{1000s};

/// Plays frames on a DTS grid, each `delay` late. Returns capture less the undelayed time, in ms.
std::vector<double> errors_ms(int frames, double ppm, const std::function<Duration(int)>& delay) {
  CaptureClock clock;
  std::vector<double> errors;
  LocalTime arrived = kLongAgo;
  LocalTime last = kLongAgo;
  for (int i = 0; i < frames; ++i) {
    const LocalTime ideal = kStart + from_seconds(i / 60.0 * (1 + (ppm / 1e6)));
    arrived = std::max(arrived, ideal + delay(i));
    const Ticks dts = (kTickWrap - kTicksPerSecond + (i * kFrameTicks)) % kTickWrap;
    const LocalTime capture = clock.capture(arrived, {.dts = dts});
    EXPECT_TRUE(capture > last && capture <= arrived + 100us && capture >= arrived - 50ms) << i;
    last = capture;
    errors.push_back(to_ms(capture - ideal));
  }
  return errors;
}

double worst(const std::vector<double>& errors, std::ptrdiff_t from, double around = 0) {
  const auto [least, most] = std::minmax_element(errors.begin() + from, errors.end());
  return std::max(*most - around, around - *least);
}

TEST(CaptureClock, HasNoTrendOverThreeHoursOfADriftingEncoder) {
  for (const double ppm : {-30, 30, 100}) {
    Random random(1);
    const auto jitter = [&random](int) { return from_ms(random.between(0, 0.5)); };
    EXPECT_LT(worst(errors_ms(3 * 3600 * 60, ppm, jitter), 0), 0.6) << ppm;
  }
}

TEST(CaptureClock, SmoothsAnEncoderThatIsOftenLate) {
  Random random(2);
  const auto jitter = [&random](int) { return from_ms(random.between(0, 30)); };
  EXPECT_LT(worst(errors_ms(6000, 30, jitter), 120), 2);
}

TEST(CaptureClock, ALateFirstFrameIsForgottenAtOnce) {
  EXPECT_LT(worst(errors_ms(600, 0, [](int i) { return i == 0 ? 40ms : 0ms; }), 3), 0.01);
}

TEST(CaptureClock, AHiccupMovesOnlyTheFramesThatItDelayed) {
  EXPECT_LT(worst(errors_ms(900, 0, [](int i) { return i == 300 ? 300ms : 0ms; }), 319), 0.01);
}

TEST(CaptureClock, TwoSourcesAgreeOnAnEncoderThatFaltersThoughOneHasJustStarted) {
  Random random(3);
  std::array<CaptureClock, 2> clocks;
  LocalTime sent = kLongAgo;
  for (int i = 0; i < 20'000; ++i) {
    const bool is_late = i % 600 > 200 && random.chance(0.3);
    sent = std::max(sent, kStart + to_duration(i * kFrameTicks) +
                              from_ms(is_late ? random.between(0, 400) : 0));
    if (i % 600 == 150) clocks[1] = {};
    const auto capture = [&](CaptureClock& clock) {
      return clock.capture(sent + from_ms(random.between(0, 1)), {.dts = i * kFrameTicks});
    };
    const LocalTime one = capture(clocks[0]);
    ASSERT_LT(std::chrono::abs(capture(clocks[1]) - one), 6ms) << i;
  }
}

TEST(CaptureClock, FollowsALastingChangeOfDelayWithinAThirdOfASecond) {
  for (const Duration step : {10ms, 200ms, 5000ms}) {
    const auto errors = errors_ms(900, 0, [step](int i) { return i >= 300 ? step : 0ms; });
    EXPECT_LT(worst(errors, 320, to_ms(step)), 0.01);
  }
}

TEST(CaptureClock, SpendsNoBudgetOnAnEncoderThatKeepsNoTime) {
  const auto errors = errors_ms(900, 0, [](int i) { return i * 500us; });
  EXPECT_NEAR(errors.back(), 899 * 0.5, 0.01);
}

/// Returns capture less the time that `due` gives for each frame, in ms.
std::vector<double> play_constant_rate(double bps, bool paced) {
  TestStream stream({.picture_bytes = static_cast<size_t>(bps / 800),
                     .keyframe_bytes = static_cast<size_t>(bps / 40),
                     .keyframe_every = 60,
                     .mux_bps = bps});
  TestFramer test;
  std::vector<LocalTime> due;
  std::vector<Bytes> frames;
  for (int i = 0; i < 600; ++i) {
    due.push_back(kStart + (paced ? stream.time() : to_duration(i * kFrameTicks)));
    frames.push_back(stream.next_frame());
  }
  const Bytes all = joined(frames);
  for (size_t at = 0; paced && at + 1316 <= all.size(); at += 1316) {
    test.wait_until(kStart + from_seconds(static_cast<double>(at + 1316) * 8 / bps));
    test.send(ByteView(all).subspan(at, 1316));
  }
  if (!paced) test.play(frames);

  std::vector<double> errors;
  errors.reserve(test.cuts.size());
  for (const FrameCollector::Cut& cut : test.cuts)
    errors.push_back(to_ms(cut.capture - due[errors.size()]));
  return errors;
}

TEST(CaptureClock, FollowsThePcrOfAStreamThatIsSentAtItsConstantRate) {
  for (const double bps : {2e6, 8e6}) {
    const std::vector<double> errors = play_constant_rate(bps, true);
    const double datagram_ms = 1316 * 8 / bps * 1000;
    EXPECT_LT(worst(errors, 0), datagram_ms + 0.01) << bps;
    EXPECT_LT(worst(errors, 60, errors.back()), 0.01) << bps;
  }
}

TEST(CaptureClock, FollowsTheDtsOfAPaddedStreamThatIsSentAFrameAtATime) {
  EXPECT_LT(worst(play_constant_rate(8e6, false), 0), 0.01);
}

TEST(CaptureClock, FramesOfNearlyEqualSizeAreNotTakenForAConstantRate) {
  TestStream stream(
      {.picture_bytes = 1500, .keyframe_bytes = 9000, .keyframe_every = 120, .has_tables = false});
  TestFramer test;
  Random random(4);
  std::vector<LocalTime> sent;
  sent.reserve(1200);
  for (int i = 0; i < 1200; ++i) {
    test.wait_until(kStart + stream.time() + from_ms(random.between(0, 2)));
    sent.push_back(test.now);
    Bytes frame = stream.next_frame();
    while (frame.size() < 16 * kPacketBytes) {
      frame.insert(frame.end(), {kSyncByte, 0x1f, 0xff, 0x10});
      frame.resize(frame.size() + kPacketBytes - 4);
    }
    test.send(frame);
  }
  for (size_t i = 0; i < test.cuts.size(); ++i)
    ASSERT_LT(sent[i] - test.cuts[i].capture, 2100us) << i;
}

TEST(CaptureClock, AHoleThatTheSourcesOwnFreezeLeftIsNotTheEncodersDoing) {
  TestStream stream;
  TestFramer test;
  test.play(stream.frames(60));
  stream.frames(540);
  test.now += 9s;
  test.play(stream.frames(60));
  EXPECT_LT(test.framer.status(test.now).budget_eaten, 100ms);
}

TEST(CaptureClock, TheBacklogOfASenderThatCallsAgainGoesByItsStampsUnlessItHasRestarted) {
  for (const bool has_restarted : {false, true}) {
    TestStream stream;
    TestFramer test;
    test.play(stream.frames(60));
    const std::vector<Bytes> backlog =
        has_restarted ? TestStream().frames(180) : stream.frames(180);
    test.wait_until(test.now + 3s);
    test.framer.handle_restart(test.now, {.under_way = true, .may_hide_loss = false});
    for (size_t at = has_restarted ? 0 : 60; at < backlog.size(); ++at) test.send(backlog[at]);
    const Duration age = test.now - test.cuts[test.cuts.size() - 90].capture;
    EXPECT_NEAR(to_ms(age), has_restarted ? 0 : 1500, 60);
  }
}

TEST(CaptureClock, TheFramerReportsHowMuchOfTheBudgetTheEncoderEats) {
  TestStream stream;
  TestFramer test;
  test.play(stream.frames(60));
  EXPECT_NEAR(to_ms(test.framer.status(test.now).budget_eaten), 16.7, 0.1);
  const Bytes slow = stream.next_frame();
  test.send(ByteView(slow).first(1316));
  test.wait_until(test.now + 300ms);
  test.send(ByteView(slow).subspan(1316));
  test.play(stream.frames(60));
  EXPECT_NEAR(to_ms(test.framer.status(test.now).budget_eaten), 300, 1);
  test.play(stream.frames(700));
  EXPECT_NEAR(to_ms(test.framer.status(test.now).budget_eaten), 16.7, 0.1);
}

}  // namespace
}  // namespace lockstep::ts
