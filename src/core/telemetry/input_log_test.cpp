#include "core/telemetry/input_log.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

constexpr UtcTime kKickOff{1'800'000'000s};

/// A leading source with two legs.
class InputLogTest : public testing::Test {
 protected:
  InputLogTest() {
    status_.state = NodeState::kLive;
    status_.input = {.receiving = true, .legs = {{.receiving = true}, {.receiving = true}}};
    pass(1s);
  }

  void pass(Duration span) {
    for (const Duration end = elapsed_ + span; elapsed_ < end; elapsed_ += 100ms) {
      status_.date = kKickOff + elapsed_;
      log_.tick(LocalTime{elapsed_}, status_, entries_);
    }
  }
  /// The pictures stay whole, so no frame is damaged.
  void lose_sound(std::initializer_list<size_t> legs, int seconds) {
    for (; seconds > 0; --seconds, pass(1s)) {
      for (const size_t leg : legs) {
        status_.input->legs[leg].errors[static_cast<size_t>(StreamError::kContinuity)] += 2;
      }
    }
  }

  Duration elapsed_{};
  NodeStatus status_;
  InputLog log_;
  std::vector<Entry> entries_;
};

TEST_F(InputLogTest, LostSoundIsRecordedThoughItCostsNoPicture) {
  lose_sound({0, 1}, 3);
  pass(5s);
  ASSERT_EQ(entries_.size(), 1U);
  EXPECT_EQ(entries_[0].kind, kInputFaultEntry);
  EXPECT_EQ(entries_[0].message, "continuity errors: 6");
  EXPECT_EQ(entries_[0].from, kKickOff + 500ms);
  EXPECT_EQ(entries_[0].to, kKickOff + 3s);
}

TEST_F(InputLogTest, TheWallIsToldOfMissingTablesWithinASecondAndForTen) {
  for (LegStatus& leg : status_.input->legs) ++leg.errors[static_cast<size_t>(StreamError::kPat)];
  pass(1s);
  EXPECT_EQ(log_.recent(), "missing PATs");
  pass(11s);
  EXPECT_EQ(log_.recent(), "");
}

TEST_F(InputLogTest, WhatTheOtherLegMendsIsNoFault) {
  lose_sound({0}, 3);
  pass(5s);
  EXPECT_THAT(entries_, testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep
