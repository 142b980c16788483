#include "core/input/trail.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

/// Two copies of an encoder that makes a picture every 100 ms. Times and stamps are in such ticks.
class Copies : public testing::Test {
 protected:
  static constexpr size_t kFast = 0;
  static constexpr size_t kSlow = 1;

  /// Returns whether the leg is behind with that picture, which passes otherwise.
  bool brings(size_t leg, int at, int run, int stamp) {
    const LocalTime now{100s + (at * 100ms)};
    const LegPicture picture{.hash = static_cast<size_t>((run * 10'000) + stamp),
                             .stamp = stamp * ts::kTicksPerSecond / 10};
    const bool is_behind = trail_.follow(now, leg, picture);
    if (!is_behind) trail_.extend(now, leg, picture);
    return is_behind;
  }
  /// Both bring the first run's first 2 s, and the slower is 2 s behind.
  void SetUp() override {
    for (int stamp = 0; stamp < 20; ++stamp) brings(kFast, stamp, 1, 100 + stamp);
    for (int stamp = 0; stamp < 20; ++stamp) brings(kSlow, 20 + stamp, 1, 100 + stamp);
  }

  Trail trail_{2};
};

TEST_F(Copies, LumpsOfTheSlowerDoNotHoldBackTheFasterOnesNewRun) {
  for (int stamp = 20; stamp < 42; ++stamp)
    brings(kSlow, 20 + ((stamp + 6) / 7 * 7), 1, 100 + stamp);
  EXPECT_FALSE(brings(kFast, 65, 2, 125));
}

TEST_F(Copies, NorDoesAStallThatItNeverMakesUp) {
  for (int stamp = 20; stamp < 40; ++stamp) brings(kSlow, 27 + stamp, 1, 100 + stamp);
  EXPECT_FALSE(brings(kFast, 70, 2, 100));
}

TEST_F(Copies, AStallDoesNotTakeTheSlowerOutOfTheOldRun) {
  EXPECT_FALSE(brings(kFast, 39, 2, 10));
  for (int stamp = 20; stamp < 35; ++stamp)
    EXPECT_TRUE(brings(kSlow, std::max(47, 20 + stamp), 1, 100 + stamp)) << stamp;
}

}  // namespace
}  // namespace lockstep::io
