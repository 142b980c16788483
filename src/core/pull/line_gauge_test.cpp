#include "core/pull/line_gauge.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class LineGaugeTest : public testing::Test {
 protected:
  /// Pairs of 1,250 bytes each, so that a gap of 1 ms is 10 Mbps.
  void pairs(int count, Duration gap, Duration sent_apart = {}) {
    for (int pair = 0; pair < count; ++pair) {
      now += 20ms;
      const FeedTime sent{now.time_since_epoch()};
      finder.add(now, stamp_of(sent));
      if (const auto found = finder.add(now + gap, stamp_of(sent + sent_apart)))
        gauge.add(now + gap, *found, 1250);
    }
  }

  LocalTime now{};
  PairFinder finder;
  LineGauge gauge;
};

TEST_F(LineGaugeTest, NeitherOtherFlowsNorAFewLateStampsMisleadIt) {
  pairs(8, 1ms);
  pairs(20, 3ms);
  pairs(3, 0ms);
  EXPECT_NEAR(*gauge.bps(), 10e6, 1);
}

TEST_F(LineGaugeTest, AFewPairsThatJitterHasPartedAreNoLimit) {
  pairs(7, 20ms);
  pairs(1, 1ms);
  EXPECT_NEAR(*gauge.bps(), 10e6, 1);
}

TEST_F(LineGaugeTest, PacketsThatLeftApartSayNothing) {
  pairs(40, 5ms, 5ms);
  EXPECT_FALSE(gauge.bps());
}

TEST_F(LineGaugeTest, ALineThatNarrowsIsKnownWithinASecond) {
  pairs(40, 100us);
  pairs(30, 2ms);
  EXPECT_NEAR(*gauge.bps(), 5e6, 1);
}

TEST_F(LineGaugeTest, ABackupThatWasLongIdleStartsAfresh) {
  pairs(40, 100us);
  now += 10s;
  pairs(1, 2ms);
  EXPECT_FALSE(gauge.bps());
}

}  // namespace
}  // namespace lockstep
