#include "core/host/source_date.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class SourceDateTest : public testing::Test, EventSink {
 protected:
  /// A second passes. Takes and returns distances from the true date.
  Duration error_with(Duration own, const std::vector<Duration>& peers) {
    now_ += 1s;
    const UtcTime truth{(24h * 365 * 56) + now_.time_since_epoch()};
    std::vector<UtcTime> dates;
    dates.reserve(peers.size());
    for (const Duration error : peers) dates.push_back(truth + error);
    return date_.choose(now_, truth + own, dates) - truth;
  }

  int warnings = 0;

 private:
  void report(Event /*event*/) override { ++warnings; }

  LocalTime now_{1000s};
  SourceDate date_{*this};
};

TEST_F(SourceDateTest, AStepThatNoPeerBearsOutIsIgnored) {
  for (const auto& peers : std::vector<std::vector<Duration>>{{0s}, {-200ms, 0s}, {1h, 9h, -5h}}) {
    EXPECT_EQ(error_with(0s, peers), 0s);
    EXPECT_EQ(error_with(3h, peers), 0s);
    EXPECT_EQ(error_with(-3h, peers), 0s);
  }
  EXPECT_EQ(warnings, 3);
}

TEST_F(SourceDateTest, ADateThatWasAlwaysWrongGivesWayToMostPeersAndThenStaysPut) {
  EXPECT_EQ(error_with(3h, {}), 3h);
  EXPECT_EQ(error_with(3h, {-100ms, -100ms, 7h}), -100ms);
  EXPECT_EQ(error_with(3h, {-300ms, -200ms}), -100ms);
  EXPECT_EQ(error_with(0s, {-300ms, -200ms}), 0s);
}

TEST_F(SourceDateTest, OnePeerCannotMoveItAndNorCanManyWhileAnotherAgrees) {
  EXPECT_EQ(error_with(0s, {3h}), 0s);
  EXPECT_EQ(error_with(5ms, {3h}), 5ms);
  EXPECT_EQ(error_with(0s, {3h, 3h, 3h, 0s}), 0s);
  EXPECT_EQ(warnings, 0);
}

}  // namespace
}  // namespace lockstep
