#include "core/input/leg_times.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

using enum InputSink::Company;

/// A slow leg that leads, and a fast one 600 ms ahead of it.
class LegTimesTest : public testing::Test {
 protected:
  LegTimesTest() {
    times_.set_slack(800ms);
    times_.lead_with(now_, slow_, 1, -kForever);
    for (int sample = 0; sample < 30; ++sample, now_ += 100ms)
      times_.measure(fast_, now_ - 600ms, now_, false);
  }

  /// How much the line gains in ten seconds.
  Duration gain_when(InputSink::Company company) {
    const Duration before = fast_.shift;
    times_.set_company(company);
    for (int step = 0; step < 100; ++step) times_.creep(now_ += 100ms, 100ms, fast_);
    return before - fast_.shift;
  }

  LegTimes times_;
  LegTimes::Leg& slow_ = times_.open();
  LegTimes::Leg& fast_ = times_.open();
  LocalTime now_{1h};
};

TEST_F(LegTimesTest, TheLineGainsNothingWhileTheOtherSourceIsSilent) {
  EXPECT_EQ(gain_when(kParted), 0ms);
  EXPECT_EQ(gain_when(kInTouch), 20ms);
  EXPECT_EQ(gain_when(kAlone), 400ms);
  EXPECT_EQ(fast_.shift - slow_.shift, 600ms);
}

TEST_F(LegTimesTest, OnlyALoneSourceLeapsToALegThatComesBack) {
  for (const InputSink::Company company : {kParted, kInTouch, kOwnPast, kAlone}) {
    times_.set_company(company);
    fast_.note_away();
    times_.lead_with(now_, fast_, 1, -kForever);
    EXPECT_EQ(fast_.shift, company == kAlone ? 0ms : 600ms);
  }
}

TEST_F(LegTimesTest, TheBurstAfterAStallMovesNoShift) {
  fast_.note_away();
  for (int picture = 0; picture < 50; ++picture)
    times_.measure(fast_, now_ + 1s, now_ + (picture * 20ms), true);
  EXPECT_EQ(fast_.shift, 600ms);
}

}  // namespace
}  // namespace lockstep::io
