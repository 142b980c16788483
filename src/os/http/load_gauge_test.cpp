#include "os/http/load_gauge.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

LoadGauge after_two_seconds(size_t clients, double busy) {
  LoadGauge gauge(LocalTime{});
  for (const Duration time : {1s, 2s}) {
    gauge.add_idle(from_seconds(1 - busy));
    gauge.update(LocalTime{time}, clients);
  }
  return gauge;
}

TEST(LoadGauge, ALightlyLoadedThreadTakesAnyone) {
  EXPECT_TRUE(after_two_seconds(10, 0.2).has_room_beside(40'000));
}

TEST(LoadGauge, ABusyThreadTakesOnlyAsManyAsFit) {
  EXPECT_TRUE(after_two_seconds(2000, 0.5).has_room_beside(3300));
  EXPECT_FALSE(after_two_seconds(2000, 0.5).has_room_beside(3600));
  EXPECT_FALSE(after_two_seconds(2000, 0.9).has_room_beside(1000));
}

TEST(LoadGauge, AProxyMayOpenManyMoreConnectionsThanItHas) {
  EXPECT_TRUE(after_two_seconds(4, 1).has_room_beside(200));
}

}  // namespace
}  // namespace lockstep
