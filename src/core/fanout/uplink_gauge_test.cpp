#include "core/fanout/uplink_gauge.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class UplinkGaugeTest : public testing::Test {
 protected:
  UplinkGaugeTest() { steps(100, 0, {}); }

  /// Of ten children, so many give the `troubled` reading.
  void steps(int count, size_t children, UplinkGauge::Reading troubled) {
    std::vector<UplinkGauge::Reading> readings(children, troubled);
    readings.resize(10, {10e6, 3ms, 0.03});
    for (int step = 0; step < count; ++step) gauge.observe(now += 100ms, readings, needed_bps);
  }

  LocalTime now{};
  double needed_bps = 70e6;
  UplinkGauge gauge;
};

TEST_F(UplinkGaugeTest, AQueueWithLossAtMostChildrenIsALimitAtWhatTheyReceive) {
  steps(2, 10, {8e6, 50ms, 0.2});
  EXPECT_NEAR(gauge.bps().value_or(0), 81e6, 1e6);
  steps(400, 0, {});
  EXPECT_FALSE(gauge.bps());
}

TEST_F(UplinkGaugeTest, WhatChildrenReceiveJustAfterAPauseIsNoLimit) {
  steps(10, 10, {0.1e6, 3ms, 0.03});
  for (const double bps : {2e6, 5e6, 7e6}) steps(1, 10, {bps, 50ms, 0.2});
  EXPECT_FALSE(gauge.bps());
}

TEST_F(UplinkGaugeTest, ALimitThatLeavesSubscribersShortIsSoonTriedAgain) {
  steps(2, 10, {5e6, 50ms, 0.2});
  ASSERT_LT(gauge.bps().value(), 52e6);
  steps(30, 10, {5e6, 3ms, 0.03});
  EXPECT_GE(gauge.bps().value(), needed_bps);
}

TEST_F(UplinkGaugeTest, ABurstOrTheTroubleOfAFewIsNoLimit) {
  steps(5, 10, {7e6, 3ms, 0.3});
  steps(5, 4, {7e6, 50ms, 0.3});
  EXPECT_FALSE(gauge.bps());
}

TEST_F(UplinkGaugeTest, AQueueThatGivingWayDoesNotDrainIsAnotherFlows) {
  steps(20, 10, {8e6, 50ms, 0.2});
  EXPECT_FALSE(gauge.bps());
}

}  // namespace
}  // namespace lockstep
