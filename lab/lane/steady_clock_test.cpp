#include "lab/preload/steady_clock.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>

#include "core/base/random.h"

namespace lockstep::lab {
namespace {

constexpr std::int64_t kMs = 1'000'000;

class SteadyClockTest : public testing::Test {
 protected:
  [[nodiscard]] std::int64_t now() const {
    return clock->now([this] { return host; });
  }
  void run_until(std::int64_t horizon) {
    clock->run_until(horizon, [this] { return host; });
  }

  std::unique_ptr<SteadyClock> clock = std::make_unique<SteadyClock>();
  std::int64_t host = 0;
};

TEST_F(SteadyClockTest, StandsAtItsHorizonAndGoesOnFromThere) {
  run_until(2 * kMs);
  host = kMs;
  EXPECT_EQ(now(), kMs);
  host = 400 * kMs;
  EXPECT_EQ(now(), 2 * kMs);
  run_until(4 * kMs);
  EXPECT_EQ(now(), 2 * kMs);
  host += kMs;
  EXPECT_EQ(now(), 3 * kMs);
}

TEST_F(SteadyClockTest, LosesNothingWhileItsHorizonIsMovedInTime) {
  for (; host < 1000 * kMs; host += kMs) run_until(host + (2 * kMs));
  EXPECT_EQ(now(), host);
}

TEST_F(SteadyClockTest, AReaderThatIsHeldUpInsideItsReadingIsNotAheadOfTheNext) {
  run_until(2 * kMs);
  const std::int64_t held_up = clock->now([this] {
    host = 400 * kMs;
    run_until(4 * kMs);
    return host;
  });
  EXPECT_LE(held_up, now());
}

TEST_F(SteadyClockTest, NeverGoesBackOrCatchesUpAndRemembersWhatItRead) {
  Random random(1);
  std::map<std::int64_t, std::int64_t> lately;
  // So many stops that the first ones are forgotten.
  for (int step = 0; step < 200'000; ++step) {
    const std::int64_t before = now();
    const auto passed = static_cast<std::int64_t>(random.below(4 * kMs));
    host += passed;
    run_until(now() - kMs + static_cast<std::int64_t>(random.below(3 * kMs)));
    ASSERT_GE(now(), before);
    ASSERT_LE(now(), before + passed);
    lately[host] = now();
    if (lately.size() > 20) lately.erase(lately.begin());
    ASSERT_EQ(clock->reading_at(lately.begin()->first), lately.begin()->second);
  }
}

}  // namespace
}  // namespace lockstep::lab
