#include "core/host/latency_in_hand.h"

#include <gtest/gtest.h>

#include <map>

#include "core/base/random.h"

namespace lockstep {
namespace {

TEST(LatencyInHand, CoversEveryFrameThatIsYetToPlayAndThenFalls) {
  Random random(1);
  LatencyInHand in_hand;
  std::multimap<LocalTime, Duration> latency_by_deadline;
  Duration latency = 1200ms;
  LocalTime now{};
  for (; now < LocalTime{20min}; now += 100ms) {
    if (random.below(100) == 0) latency = from_ms(random.between(300, 5000));
    latency_by_deadline.emplace(now + latency, latency);
    latency_by_deadline.erase(latency_by_deadline.begin(), latency_by_deadline.lower_bound(now));
    const Duration longest = in_hand.update(now, latency);
    for (const auto& [deadline, own] : latency_by_deadline) ASSERT_GE(longest, own);
  }
  EXPECT_EQ(in_hand.update(now + 6s, 300ms), 300ms);
}

}  // namespace
}  // namespace lockstep
