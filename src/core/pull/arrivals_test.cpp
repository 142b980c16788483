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

TEST(Arrivals, APathIsNotJudgedByWhatItLostWhenItWasLastUsed) {
  Arrivals arrivals;
  LocalTime now{1s};
  auto number = static_cast<std::uint32_t>(kFirstCount);
  const auto receive = [&](std::uint32_t one_in) {
    for (int packet = 0; packet < 40; ++packet)
      arrivals.add(now += 1ms, number += one_in, 100, 0ms);
    arrivals.take_step(now, 0ms);
  };
  receive(10);
  EXPECT_GT(arrivals.recent_loss(), 0.8);

  now += 5s;
  receive(1);
  EXPECT_LT(arrivals.recent_loss(), 0.2);
}

}  // namespace
}  // namespace lockstep
