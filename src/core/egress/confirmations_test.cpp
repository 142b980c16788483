#include "core/egress/confirmations.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

/// Ten frames a second, to a receiver whose latency is a second.
class ConfirmationsTest : public testing::Test {
 protected:
  enum class Receiver : std::uint8_t { kAnswers, kIsSilent, kIsAbsent };

  void send(int frames, Receiver receiver) {
    for (; frames > 0; --frames, now_ += 100ms) {
      if (receiver == Receiver::kAnswers) confirmations_.note_receiver(now_ - 10ms);
      if (receiver == Receiver::kIsAbsent) confirmations_.note_receiver(std::nullopt);
      confirmations_.add(now_, {.number = next_++}, 1s);
      confirmations_.settle(now_, false, fates_);
    }
  }
  /// Once the output has ended.
  std::ptrdiff_t taken() {
    confirmations_.settle(now_, true, fates_);
    EXPECT_EQ(fates_.size(), next_);
    return std::ranges::count(fates_, true, &FrameFate::taken);
  }

 private:
  Confirmations confirmations_;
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
}

TEST_F(ConfirmationsTest, AReceiverThatCallsLateHasOnlyWhatCameAfter) {
  send(50, Receiver::kIsAbsent);
  send(10, Receiver::kAnswers);
  EXPECT_EQ(taken(), 10);
}

}  // namespace
}  // namespace lockstep
