#include "core/clock/beat.h"

#include <gtest/gtest.h>

#include <set>

namespace lockstep {
namespace {

std::set<LocalTime> beats(Duration every, std::uint64_t phase) {
  std::set<LocalTime> all;
  for (LocalTime at = next_beat(LocalTime{-30s}, every, phase); at < LocalTime{30s};
       at = next_beat(at, every, phase))
    all.insert(at);
  return all;
}

TEST(BeatTest, AFeedThatProbesLessOftenDoesSoOnAnothersBeats) {
  for (std::uint64_t phase = 0; phase < 4; ++phase) {
    for (int batch = 8; batch < 32; ++batch) {
      const Duration every = Duration(4s) / batch;
      const std::set<LocalTime> own = beats(every, phase);
      EXPECT_TRUE(std::ranges::includes(beats(Duration(4s) / (batch + 1), phase), own));
      EXPECT_GE(std::ssize(own), 60s / every * 4 / 5);
      EXPECT_LE(std::ssize(own), 60s / every * 7 / 4);
    }
  }
}

TEST(BeatTest, KeepsNoStepWithFramesOrKeyframes) {
  const std::set<LocalTime> all = beats(500ms, 0);
  for (const Duration period : {20ms, 40ms, 500ms, 1000ms, 2000ms}) {
    const auto early = std::ranges::count_if(
        all, [&](LocalTime at) { return next_on_grid(at, period) - at > period / 2; });
    EXPECT_GT(3 * early, std::ssize(all));
    EXPECT_LT(3 * early, 2 * std::ssize(all));
  }
}

}  // namespace
}  // namespace lockstep
