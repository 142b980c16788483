#include "core/pull/arrivals.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(Arrivals, AGapIsALossAtOnceUntilThePathHasReordered) {
  const auto number = [](int step) { return static_cast<std::uint32_t>(kFirstCount + step); };
  Arrivals arrivals;
  LocalTime now{1s};
  arrivals.add(now, number(2), 100, 0ms);
  EXPECT_EQ(arrivals.settled(now), kFirstCount + 2);
  arrivals.add(now + 10ms, number(1), 100, 0ms);

  now += 1s;
  arrivals.add(now, number(4), 100, 0ms);
  EXPECT_EQ(arrivals.settled(now + 10ms), kFirstCount + 2);
  EXPECT_EQ(arrivals.settled(now + 20ms), kFirstCount + 4);
}

}  // namespace
}  // namespace lockstep
