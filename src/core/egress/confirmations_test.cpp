#include "core/egress/confirmations.h"

#include <gtest/gtest.h>

#include "core/egress/arrears.h"

namespace lockstep {
namespace {

/// Ten frames a second, to a receiver whose latency is a second.
class ConfirmationsTest : public testing::Test {
 protected:
  enum class Receiver : std::uint8_t { kAnswers, kIsSilent, kIsAbsent };

  void send(int frames, Receiver receiver) {
    for (; frames > 0; --frames, now_ += 100ms) {
      if (receiver == Receiver::kAnswers) confirmations_.note_receiver(now_, now_ - 10ms);
      if (receiver == Receiver::kIsAbsent) confirmations_.note_receiver(now_, std::nullopt);
      confirmations_.add(now_, {.number = next_++}, 1s, now_ + held_);
      confirmations_.settle(now_, false, fates_);
    }
  }
  void stall(Duration time) { now_ += time; }
  /// Once the output has ended.
  std::ptrdiff_t taken() {
    confirmations_.settle(now_, true, fates_);
    EXPECT_EQ(fates_.size(), next_);
    return std::ranges::count(fates_, true, &FrameFate::taken);
  }

  /// After taken().
  [[nodiscard]] std::ptrdiff_t unknown() const {
    return std::ranges::count(fates_, true, &FrameFate::is_unknown);
  }

  /// How long the receiver holds a frame that a hang-up would take from it.
  Duration held_{};
  Confirmations confirmations_;

 private:
  std::vector<FrameFate> fates_;
  LocalTime now_{1h};
  FrameNumber next_ = 0;
};

TEST_F(ConfirmationsTest, ASilenceThatRepairCanMendCostsNothing) {
  send(10, Receiver::kAnswers);
  send(9, Receiver::kIsSilent);
  send(10, Receiver::kAnswers);
  EXPECT_EQ(taken(), 29);
}

TEST_F(ConfirmationsTest, FramesIntoADeadConnectionAreNotDelivered) {
  send(10, Receiver::kAnswers);
  send(50, Receiver::kIsSilent);
  send(50, Receiver::kIsAbsent);
  EXPECT_EQ(taken(), 9);
  EXPECT_EQ(unknown(), 51) << "only the answers may have been lost";
}

TEST_F(ConfirmationsTest, AllOfALongerSilenceIsUnknown) {
  send(10, Receiver::kAnswers);
  send(30, Receiver::kIsSilent);
  send(10, Receiver::kAnswers);
  EXPECT_EQ(taken(), 19);
  EXPECT_EQ(unknown(), 31);
}

TEST_F(ConfirmationsTest, AStallOfTheSenderCastsNoDoubtOnLaterFrames) {
  send(10, Receiver::kAnswers);
  stall(2s);
  send(5, Receiver::kIsSilent);
  send(10, Receiver::kAnswers);
  EXPECT_EQ(taken(), 24);
  EXPECT_EQ(unknown(), 1);
}

TEST_F(ConfirmationsTest, ATimeOutTakesNothingBack) {
  held_ = 8s;
  send(100, Receiver::kAnswers);
  send(50, Receiver::kIsSilent);
  send(10, Receiver::kIsAbsent);
  EXPECT_EQ(taken(), 19) << "only those that were due before it fell silent";
  EXPECT_EQ(unknown(), 131);
}

TEST_F(ConfirmationsTest, AReceiverThatCallsLateHasOnlyWhatCameAfter) {
  send(50, Receiver::kIsAbsent);
  send(10, Receiver::kAnswers);
  EXPECT_EQ(taken(), 10);
  EXPECT_EQ(unknown(), 0);
}

TEST_F(ConfirmationsTest, WhatAReceiverStillHoldsWhenTheOutputEndsIsNotDelivered) {
  held_ = 2s;
  send(50, Receiver::kAnswers);
  EXPECT_EQ(confirmations_.newest_answered(), 48U) << "so the edge is known to be healthy";
  EXPECT_EQ(taken(), 31);
}

TEST_F(ConfirmationsTest, NorIsWhatItHoldsWhenTheConnectionBreaks) {
  held_ = 2s;
  send(50, Receiver::kAnswers);
  send(50, Receiver::kIsAbsent);
  EXPECT_EQ(taken(), 31);
  EXPECT_EQ(unknown(), 0);
}

TEST(Arrears, AnAnswerJustBeforeTheDeadlineCounts) {
  Arrears arrears;
  arrears.add(LocalTime{0ms}, 3, LocalTime{180ms});
  arrears.add(LocalTime{20ms}, 3, LocalTime{200ms});
  EXPECT_EQ(arrears.next_review(LocalTime{20ms}), kNever);
  EXPECT_TRUE(arrears.review(LocalTime{165ms}, 6, /*has_asked=*/true).empty());
  const LocalTime look = arrears.next_review(LocalTime{165ms});
  EXPECT_GT(look, LocalTime{175ms});
  EXPECT_TRUE(arrears.review(look, 3, /*has_asked=*/false).empty());
  EXPECT_EQ(arrears.review(LocalTime{200ms}, 0, false), std::vector{LocalTime{20ms}});
}

}  // namespace
}  // namespace lockstep
