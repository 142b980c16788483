#include "core/node/slate_gate.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr FeedTime kGiven{1h};

FramePtr match_at(Duration since) {
  return std::make_shared<Frame>(Frame{.capture = kGiven + since, .latency = 8s});
}

TEST(SlateGate, BarsTheMatchOfASourceThatMissedTheCommand) {
  const FramePtr match = match_at(5s);
  SlateGate gate;
  gate.note_command(kGiven, true, 0s);
  gate.note_command(kGiven + 6s, true, 0s);
  EXPECT_FALSE(gate.admits(match, {.slate = SlateState::kDown}));
  // It has only fallen back to its slate meanwhile.
  EXPECT_FALSE(gate.admits(match, {.slate = SlateState::kDown, .slate_until = kGiven + 4s}));
  EXPECT_FALSE(gate.admits(match, {.slate = SlateState::kHeld,
                                   .slate_until = kGiven + 6s,
                                   .slate_by = LogRank{.decisions = 5}}));
  EXPECT_TRUE(gate.admits(match_at(300ms), {.slate = SlateState::kDown}));
  EXPECT_TRUE(gate.admits(match, {.slate = SlateState::kNoClip}));
  Beacon after{.slate = SlateState::kDown, .slate_until = kGiven + 4s};
  after.slate_by = LogRank{.decisions = 4};
  EXPECT_FALSE(gate.admits(match, after)) << "it is another source, which never had the command";
  after.slate_by = LogRank{.decisions = 6};
  EXPECT_TRUE(gate.admits(match, after));
  gate.note_command(kGiven + 7s, false, 0s);
  EXPECT_TRUE(gate.admits(match, {.slate = SlateState::kDown}));
}

TEST(SlateGate, ASourceThatWasOutOfTouchGetsNoTimeToHear) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const Duration back = from_seconds(random.between(0.1, 1.5));
    const Duration left = back - from_seconds(random.between(0.6, 5));
    SlateGate gate;
    for (Duration time{}; time < back; time += 10ms)
      gate.note_command(kGiven + time, true, std::max<Duration>(time - left, 0s));
    gate.note_command(kGiven + back, true, 0s);
    for (Duration capture = left; capture < back + 1s; capture += 20ms)
      ASSERT_EQ(gate.admits(match_at(capture), {.slate = SlateState::kDown}), capture <= 0s);
  }
}

TEST(SlateGate, WhatItBarredPlaysIfItHearsOfSlateOffInTime) {
  for (const bool has_aired : {false, true}) {
    SlateGate gate;
    gate.note_command(kGiven, true, 0s);
    Beacon beacon{.slate = SlateState::kDown};
    const std::vector frames{match_at(2s), match_at(5s), match_at(9s)};
    for (const FramePtr& frame : frames) EXPECT_FALSE(gate.admits(frame, beacon));
    EXPECT_TRUE(gate.take_freed(beacon).empty());
    if (has_aired) beacon.slate_until = kGiven + 6s;
    gate.note_command(kGiven + 11s, false, 0s);
    EXPECT_EQ(gate.take_freed(beacon),
              std::vector(frames.begin() + (has_aired ? 2 : 1), frames.end()));
  }
}

TEST(SlateGate, OnlyAnEdgeThatWasAwayGoesByTheCommandsDate) {
  constexpr UtcTime kDate{1'800'000'000s};
  const auto dated = [&](Duration since) {
    return std::make_shared<Frame>(Frame{.capture_utc = kDate + since});
  };
  for (const Duration in_touch_for : {0s, 2s, 4s}) {
    SlateGate gate;
    LocalTime now{1h};
    for (; now < LocalTime{1h} + in_touch_for; now += 10ms)
      EXPECT_FALSE(gate.note_date(now, true, std::nullopt));
    const bool is_late = in_touch_for < 4s;
    EXPECT_EQ(gate.note_date(now, true, kDate), is_late);
    EXPECT_TRUE(gate.admits(dated(900ms), {.slate = SlateState::kDown}));
    EXPECT_EQ(gate.admits(dated(3s), {.slate = SlateState::kDown}), !is_late);
    EXPECT_FALSE(gate.note_date(now, true, std::nullopt));
    EXPECT_TRUE(gate.admits(dated(3s), {.slate = SlateState::kDown}));
  }
}

TEST(SlateGate, DISABLED_ASourceThatIsInTouchButHearsLateAirsNoMatch) {
  SlateGate gate;
  for (Duration time{}; time < 2s; time += 10ms) gate.note_command(kGiven + time, true, 0s);
  EXPECT_FALSE(gate.admits(match_at(900ms), {.slate = SlateState::kDown})) << "the match airs";
}

}  // namespace
}  // namespace lockstep
