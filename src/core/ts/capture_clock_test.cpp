#include "core/ts/capture_clock.h"

#include <gmock/gmock.h>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

constexpr Ticks kFrameTicks = kTicksPerSecond / 60;
constexpr LocalTime kStart{1000s};

constexpr Duration kSlack = 800ms;

/// A clock that is woken when it asks.
class TestClock {
 public:
  explicit TestClock(Duration slack = kSlack) { clock.set_slack(slack); }

  void add(LocalTime arrived, std::optional<Ticks> dts) {
    wait_until(arrived);
    clock.add(arrived, arrived, {.dts = dts});
    collect(arrived);
  }
  void wait_until(LocalTime time) {
    for (LocalTime wake; (wake = clock.next_wake()) <= time;) {
      clock.advance(wake);
      collect(wake);
    }
  }

  CaptureClock clock;
  std::vector<CaptureClock::Date> dates;
  /// How old each frame was when it got its date.
  std::vector<Duration> ages;

 private:
  void collect(LocalTime now) {
    while (const std::optional<CaptureClock::Date> date = clock.take()) {
      EXPECT_TRUE(dates.empty() || date->capture > dates.back().capture);
      EXPECT_LE(date->capture, now + 1ms);
      dates.push_back(*date);
      ages.push_back(now - date->capture);
    }
  }
};

LocalTime due_at(int frame, double ppm = 0) {
  return kStart + from_seconds(frame / 60.0 * (1 + (ppm / 1e6)));
}

/// Plays frames on a DTS grid, each `delay` late.
void play(TestClock& test, int frames, double ppm, const std::function<Duration(int)>& delay) {
  LocalTime arrived = kLongAgo;
  for (int i = 0; i < frames; ++i) {
    arrived = std::max(arrived, due_at(i, ppm) + delay(i));
    test.add(arrived, (kTickWrap - kTicksPerSecond + (i * kFrameTicks)) % kTickWrap);
  }
  test.wait_until(arrived + 1s);
  ASSERT_EQ(test.dates.size(), frames);
}

/// Returns capture less the undelayed time, in ms. A frame whose time is unknown has no error.
std::vector<double> errors_ms(int frames, double ppm, const std::function<Duration(int)>& delay,
                              Duration slack = kSlack) {
  TestClock test(slack);
  play(test, frames, ppm, delay);
  std::vector<double> errors;
  for (int i = 0; const CaptureClock::Date& date : test.dates) {
    const LocalTime due = due_at(i++, ppm);
    errors.push_back(date.is_unknown ? 0 : to_ms(date.capture - due));
  }
  return errors;
}

/// The delays of a sender that is `behind` at that frame, and then sends at `speed`.
std::function<Duration(int)> catching_up(int from, Duration behind, double speed) {
  return [=](int i) {
    const Duration gained = from_seconds((i - from) / 60.0 * (1 - (1 / speed)));
    return i < from ? 0s : std::max<Duration>(behind - gained, 0s);
  };
}

/// Those of one that sends so many frames together, with the last of them.
std::function<Duration(int)> in_lumps(int frames) {
  return [=](int i) { return to_duration((frames - 1 - (i % frames)) * kFrameTicks); };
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

TEST(CaptureClock, AHoldUpMovesNoFrameHoweverLongItLastsAndDrains) {
  for (const Duration slack : {0ms, 800ms, 5000ms}) {
    for (const Duration behind : {80ms, 100ms, 300ms, 700ms, 1500ms, 15'000ms}) {
      for (const double speed : {1.03, 1.06, 1.2, 2.0, 6.0, 1e6})
        EXPECT_LT(worst(errors_ms(9000, 0, catching_up(300, behind, speed), slack), 0), 0.01)
            << to_ms(slack) << " " << to_ms(behind) << " " << speed;
    }
  }
}

TEST(CaptureClock, NorDoesOneJustAfterAnEncodersStart) {
  TestClock test;
  test.clock.restart(/*may_have_backlog=*/false);
  play(test, 60, 0, catching_up(2, 80ms, 1e6));
  for (int i = 0; i < 60; ++i)
    EXPECT_NEAR(to_ms(test.dates.at(i).capture - due_at(i)), 0, 0.01) << i;
}

TEST(CaptureClock, NorDoRandomStallsAndBacklogsThatPause) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    Duration behind{};
    double speed = 1;
    int calm_until = 120;
    const auto delay = [&](int i) {
      if (behind > 0s) {
        calm_until = i + 10;
        behind = std::max<Duration>(behind - from_seconds((1 - (1 / speed)) / 60), 0s);
        if (behind > 500ms && random.chance(0.01)) behind += from_ms(random.between(0, 200));
      } else if (i > calm_until && random.chance(0.02)) {
        behind = from_ms(20 * std::pow(400, random.uniform()));
        speed = 1.5 * std::pow(100, random.uniform());
      }
      return behind + from_ms(random.between(0, 1));
    };
    EXPECT_LT(worst(errors_ms(6000, 30, delay), 0), 2) << seed;
  }
}

TEST(CaptureClock, AFrameThatIsHeldUpWaitsForNothingThatWouldCostItsTurn) {
  for (const int plateau : {0, 6, 12}) {
    TestClock test;
    play(test, 600, 0, [=](int i) { return i >= 300 && i <= 300 + plateau ? 700ms : 0ms; });
    EXPECT_LE(std::ranges::max(test.ages), plateau < 6 ? 701ms : 901ms) << plateau;
  }
}

TEST(CaptureClock, ASenderThatOpensWithABacklogHasNoFrameDatedLate) {
  for (const Duration slack : {200ms, 800ms}) {
    for (const Duration behind : {300ms, 1500ms, 8000ms}) {
      for (const double speed : {2.0, 6.0, 1e6})
        EXPECT_LT(worst(errors_ms(1800, 0, catching_up(0, behind, speed), slack), 0),
                  slack == kSlack ? 0.01 : 50)
            << to_ms(slack) << " " << to_ms(behind) << " " << speed;
    }
  }
}

TEST(CaptureClock, NorHasOneThatLeapsFromItsBacklogToThePresent) {
  TestClock test;
  for (int i = 0; i < 80; ++i) test.add(kStart + (i * 10us), i * kFrameTicks);
  test.clock.cross_seam(kStart + 10ms, {.dts = 480 * kFrameTicks});
  for (int i = 0; i < 60; ++i) test.add(due_at(i) + 10ms, (480 + i) * kFrameTicks);
  EXPECT_NEAR(to_seconds(kStart - test.dates.front().capture), 8, 0.02);
  EXPECT_NEAR(to_ms(test.dates.at(80).capture - kStart), 10, 0.01);
}

TEST(CaptureClock, StampsThatAlwaysRunFastDoNotKeepAFeedDark) {
  TestClock test;
  play(test, 3600, -500'000, [](int) { return 0s; });
  EXPECT_FALSE(test.dates.at(2500).is_unknown);
  EXPECT_LT(test.ages.back(), 1ms);
}

TEST(CaptureClock, ThoseOfANeighbouringFrameRateCostNoFrame) {
  TestClock test;
  play(test, 600, -1e6 / 6, [](int) { return 0s; });
  EXPECT_TRUE(std::ranges::none_of(test.dates, &CaptureClock::Date::is_unknown));
  EXPECT_LT(std::ranges::max(test.ages), 200ms);
}

TEST(CaptureClock, ASenderOfLumpsLeavesEveryFrameMostOfTheSlack) {
  for (const int frames : {6, 20, 42, 60, 120, 360}) {
    TestClock test;
    play(test, 20 * frames, 0, in_lumps(frames));
    EXPECT_LT(std::ranges::max(test.ages), kSlack) << frames;
    EXPECT_LT(*std::max_element(test.ages.begin() + frames, test.ages.end()), 330ms) << frames;
    EXPECT_TRUE(std::ranges::none_of(test.dates, &CaptureClock::Date::is_unknown)) << frames;
  }
}

TEST(CaptureClock, SoDoesOneWhoseLumpsAreLongAndShortInTurn) {
  TestClock test;
  play(test, 2400, 0,
       [](int i) { return i % 240 < 180 ? in_lumps(180)(i % 240) : in_lumps(60)(i); });
  EXPECT_LT(std::ranges::max(test.ages), kSlack);
}

TEST(CaptureClock, AtALowLatencyAnEncodersHabitCostsNoMoreThanItsJitter) {
  TestClock test(0ms);
  play(test, 1200, 0, [](int i) { return i % 60 == 30 ? 200ms : 0ms; });
  EXPECT_LE(*std::max_element(test.ages.begin() + 180, test.ages.end()), 51ms);
}

TEST(CaptureClock, AFrameWithoutAStampDoesNotGetAheadOfABacklog) {
  TestClock test;
  for (int i = 0; i < 60; ++i) test.add(due_at(i), i * kFrameTicks);
  test.add(due_at(90), std::nullopt);
  for (int i = 60; i < 120; ++i) test.add(due_at(std::max(i, 90)), i * kFrameTicks);
  EXPECT_NEAR(to_ms(test.dates.at(61).capture - due_at(60)), 0, 0.01);
}

TEST(CaptureClock, TwoSourcesAgreeOnAnEncoderThatFaltersThoughOneHasJustStarted) {
  Random random(3);
  std::array<TestClock, 2> tests;
  LocalTime sent = kLongAgo;
  for (int i = 0; i < 20'000; ++i) {
    const bool is_late = i % 600 > 200 && random.chance(0.3);
    sent = std::max(sent, kStart + to_duration(i * kFrameTicks) +
                              from_ms(is_late ? random.between(0, 400) : 0));
    if (i % 600 == 150) tests[1].clock.restart();
    for (TestClock& test : tests) test.add(sent + from_ms(random.between(0, 1)), i * kFrameTicks);
  }
  for (size_t i = 0; i < 19'900; ++i)
    ASSERT_LT(std::chrono::abs(tests[1].dates.at(i).capture - tests[0].dates.at(i).capture), 6ms)
        << i;
}

TEST(CaptureClock, FollowsALastingChangeOfDelayWithinAThirdOfASecond) {
  for (const Duration slack : {0ms, 800ms}) {
    for (const Duration step : {10ms, 200ms, 5000ms}) {
      const auto errors = errors_ms(900, 0, [step](int i) { return i >= 300 ? step : 0ms; }, slack);
      EXPECT_LT(worst(errors, 320, to_ms(step)), 0.01);
    }
  }
}

TEST(CaptureClock, SuchAChangeCostsNoFrameEvenIfItIsLongerThanTheLatency) {
  for (const Duration step : {100ms, 400ms, 700ms, 1000ms, 5000ms}) {
    Random random(5);
    TestClock test;
    play(test, 900, 0,
         [&](int i) { return (i >= 300 ? step : 0ms) + from_ms(random.between(0, 2)); });
    EXPECT_LE(std::ranges::max(test.ages), kSlack) << to_ms(step);
    EXPECT_NEAR(to_ms(test.dates.back().capture - due_at(899)), to_ms(step), 2);
    EXPECT_EQ(std::ranges::count_if(test.dates, &CaptureClock::Date::moves_line), 1);
  }
}

TEST(CaptureClock, FollowsSuchAChangeOfAnUnevenSenderToo) {
  Random random(6);
  const std::function<Duration(int)> jitter = [&](int) { return from_ms(random.between(0, 30)); };
  for (const auto& own : {jitter, in_lumps(20)}) {
    const auto errors = errors_ms(900, 0, [&](int i) { return own(i) + (i >= 300 ? 5s : 0s); });
    EXPECT_LT(worst(errors, 380, 5000), 30);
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
