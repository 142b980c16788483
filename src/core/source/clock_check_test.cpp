#include "core/source/clock_check.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr Duration kFrameTime = 20ms;

class CheckedClock : public testing::Test {
 protected:
  CheckedClock() { run(100); }

  /// The encoder's next picture is captured at `now`.
  void take_picture() {
    intake.begin_frame(now, now, false);
    intake.add_bytes(now, encoder.frames(1).front(), false);
    intake.end_frame(now, {.span = kFrameTime});
  }
  ClockCheck::Outcome advance() { return check.advance(now, clock); }
  /// Returns how often the peers were asked.
  int run(int frames) {
    int questions = 0;
    for (; frames > 0; --frames) {
      now += kFrameTime;
      take_picture();
      questions += advance().asks_peers ? 1 : 0;
    }
    return questions;
  }
  void take_burst(int frames) {
    for (; frames > 0; --frames) {
      now += 1us;
      take_picture();
    }
  }
  void freeze(Duration span) { clock.thawed_at = now += span; }

  /// The peers refute the clock, and it is measured anew. Returns whether that was found a jump.
  bool set_right(Duration step) {
    clock.era = Era{2};
    clock.is_sure = false;
    run(10);
    EXPECT_TRUE(check.is_in_doubt());
    clock.zero += step;
    clock.is_sure = clock.is_borne_out = true;
    return advance().has_jumped;
  }

  [[nodiscard]] Duration most_uneven() const {
    Duration most{};
    for (auto serial = intake.begin_serial() + 1; intake.holds(serial); ++serial) {
      const Duration step = intake[serial].capture - intake[serial - 1].capture;
      most = std::max(most, std::chrono::abs(step - kFrameTime));
    }
    return most;
  }

  ts::TestStream encoder{{.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 400}};
  LocalTime now{1000s};
  Intake intake;
  ClockCheck check{intake};
  ClockCheck::Reading clock{.timeline = TimelineId{1}, .is_sure = true};
};

TEST_F(CheckedClock, AJumpForwardIsDoubtedAtOnceAndLeavesNoMarkOnTheInput) {
  freeze(3s);
  EXPECT_TRUE(advance().asks_peers);
  EXPECT_TRUE(check.is_in_doubt());
  EXPECT_TRUE(set_right(-3s));
  EXPECT_FALSE(check.is_in_doubt());
  EXPECT_LT(most_uneven(), 1ms);
  EXPECT_EQ(run(100), 0);
}

TEST_F(CheckedClock, TheBacklogOfAStandstillIsTimedByItsStamps) {
  take_burst(50);
  EXPECT_TRUE(advance().asks_peers);
  EXPECT_TRUE(set_right(1s));
  EXPECT_LT(most_uneven(), 1ms);
}

TEST_F(CheckedClock, TheEncoderBearsItOutAfterAPlainFreeze) {
  for (int frame = 0; frame < 50; ++frame) {
    now += kFrameTime;
    take_picture();
  }
  clock.thawed_at = now;
  EXPECT_FALSE(advance().has_jumped);
  EXPECT_FALSE(check.is_in_doubt());
}

TEST_F(CheckedClock, AnEncoderThatStuttersRaisesNoDoubt) {
  for (const int frames : {10, 50, 200, 10}) {
    now += frames * kFrameTime;
    take_burst(frames);
    EXPECT_FALSE(advance().asks_peers) << frames;
    EXPECT_EQ(run(20), 0);
  }
}

TEST_F(CheckedClock, AnEncodersOwnLeapWaitsForThePeersAndMovesNoCaptureTime) {
  take_burst(50);
  const LocalTime first = intake[intake.end_serial() - 50].capture;
  EXPECT_EQ(run(5), 1);
  EXPECT_TRUE(check.is_in_doubt());
  clock.is_borne_out = true;
  EXPECT_FALSE(advance().has_jumped);
  EXPECT_FALSE(check.is_in_doubt());
  EXPECT_EQ(intake[intake.end_serial() - 55].capture, first);
  EXPECT_EQ(run(100), 0);
}

TEST_F(CheckedClock, ASteadyEncoderShowsAShortJumpEitherWay) {
  for (const Duration jump : {-15ms, 15ms}) {
    run(300);
    clock.is_borne_out = false;
    now += jump;
    EXPECT_EQ(run(1), 1);
    clock.era = static_cast<Era>(jump.count());
    advance();
    clock.zero -= jump;
    clock.is_borne_out = true;
    EXPECT_TRUE(advance().has_jumped);
    EXPECT_LT(most_uneven(), 1ms);
  }
}

TEST_F(CheckedClock, AShortStrayAloneHoldsFramesForNoLongerThanTheyCanWait) {
  for (const Duration slack : {0ms, 100ms}) {
    clock.slack = slack;
    run(1000);
    now += 10ms;
    EXPECT_EQ(run(1), 1);
    EXPECT_EQ(check.is_in_doubt(), slack > 0ms);
    run(5);
    EXPECT_FALSE(check.is_in_doubt());
  }
  take_burst(50);
  EXPECT_EQ(run(20), 1);
  EXPECT_TRUE(check.is_in_doubt()) << "a leap is worth waiting for";
}

TEST_F(CheckedClock, AnEncoderWhoseDelayKeepsChangingIsSoonLetBe) {
  run(300);
  clock.is_borne_out = true;
  int questions = 0;
  for (int round = 0; round < 40; ++round) {
    now += round % 2 == 0 ? 15ms : -15ms;
    questions += run(150);
  }
  EXPECT_LE(questions, 2);
}

TEST_F(CheckedClock, AClockThatIsNotSureWaitsForNothingLessThanALeap) {
  run(300);
  clock.is_sure = false;
  take_burst(3);
  EXPECT_EQ(run(10), 0);
}

TEST_F(CheckedClock, ItGoesOnIfNobodyAnswers) {
  take_burst(50);
  EXPECT_EQ(run(110), 1);
  EXPECT_FALSE(check.is_in_doubt());
}

TEST_F(CheckedClock, AHostThatKeepsStallingGoesOnAtEachAnswer) {
  freeze(100ms);
  EXPECT_TRUE(advance().asks_peers);
  freeze(100ms);
  clock.is_borne_out = true;
  EXPECT_FALSE(advance().asks_peers);
  EXPECT_FALSE(check.is_in_doubt());
}

TEST_F(CheckedClock, ALongFreezeVoidsAnEarlierAnswer) {
  freeze(100ms);
  EXPECT_TRUE(advance().asks_peers);
  freeze(3s);
  clock.is_borne_out = true;
  EXPECT_TRUE(advance().asks_peers);
  EXPECT_TRUE(check.is_in_doubt());
}

TEST_F(CheckedClock, ANewTimelineIsNoJump) {
  freeze(3s);
  EXPECT_TRUE(advance().asks_peers);
  clock.timeline = TimelineId{2};
  clock.zero += 1h;
  EXPECT_FALSE(advance().has_jumped);
  EXPECT_FALSE(check.is_in_doubt());
}

}  // namespace
}  // namespace lockstep
