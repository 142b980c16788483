#include "core/host/processor_load.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class ProcessorLoadTest : public testing::Test {
 protected:
  /// In turns of 10 ms.
  void work(Duration span, double busy_share, double mbps) {
    for (const LocalTime end = now_ + span; now_ < end;) {
      bytes_ += static_cast<std::uint64_t>(mbps * 1e6 / 8 / 100);
      load_.note(now_ += 10ms,
                 {from_ms(10 * busy_share), from_ms(10 * preempted_share_), has_children_}, bytes_);
    }
  }

  ProcessorLoad load_;
  double preempted_share_ = 0;
  bool has_children_ = true;
  LocalTime now_{};
  std::uint64_t bytes_ = 0;
};

TEST_F(ProcessorLoadTest, AServerWithLittleToDoKnowsNoLimit) {
  work(2s, 0.05, 8);
  EXPECT_FALSE(load_.capacity_bps());
}

TEST_F(ProcessorLoadTest, ItKnowsItsRoomLongBeforeItIsHeldToIt) {
  work(2s, 0.25, 1000);
  EXPECT_NEAR(load_.capacity_bps().value(), 3.4e9, 1e7);
  EXPECT_FALSE(load_.limit_bps());
  work(400ms, 1, 4000);
  EXPECT_NEAR(load_.limit_bps().value(), 3.4e9, 1e7);
}

TEST_F(ProcessorLoadTest, APauseInATurnChangesNothing) {
  work(2s, 0.7, 2800);
  load_.note(now_ += 5s, {5s}, bytes_);
  EXPECT_NEAR(load_.limit_bps().value(), 3.4e9, 1e7);
}

TEST_F(ProcessorLoadTest, ItFollowsAProcessorThatSlowsAndRecovers) {
  work(2s, 0.7, 2800);
  work(600ms, 1, 2000);
  EXPECT_NEAR(load_.limit_bps().value(), 1.7e9, 1e7);
  work(200ms, 0.6, 2400);
  EXPECT_NEAR(load_.limit_bps().value(), 3.4e9, 1e7);
}

TEST_F(ProcessorLoadTest, WhatItsFeedsCostWithNoChildIsNotTakenForTheCostOfSending) {
  has_children_ = false;
  work(4s, 0.3, 1);
  EXPECT_FALSE(load_.capacity_bps());
  has_children_ = true;
  work(2s, 0.31, 40);
  EXPECT_FALSE(load_.capacity_bps());
  work(2s, 0.55, 1000);
  EXPECT_NEAR(load_.capacity_bps().value(), 2.2e9, 1e7);
}

TEST_F(ProcessorLoadTest, WaitingForTheCoreCountsOnlyOnceItHasNoTimeLeft) {
  preempted_share_ = 0.25;
  work(2s, 0.5, 1000);
  EXPECT_NEAR(load_.capacity_bps().value(), 3.4e9, 1e7);
  preempted_share_ = 0.5;
  work(2s, 1, 2000);
  EXPECT_NEAR(load_.limit_bps().value(), 1.7e9, 1e7);
}

}  // namespace
}  // namespace lockstep
