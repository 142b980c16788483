#include "core/base/freeze_watch.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(FreezeWatch, OrdinaryRestsAreNoFreeze) {
  FreezeWatch watch(LocalTime{1s});
  for (LocalTime now{1s}; now < LocalTime{2s}; now += FreezeWatch::kLongestRest) {
    watch.note_awake(now);
    EXPECT_EQ(watch.last(now).ended, kLongAgo);
  }
}

TEST(FreezeWatch, AFreezeIsKnownBeforeTheNodeAdvancesAndRememberedAfter) {
  FreezeWatch watch(LocalTime{1s});
  EXPECT_EQ(watch.last(LocalTime{3s}).began, LocalTime{1s});

  watch.note_awake(LocalTime{3s});
  watch.note_awake(LocalTime{3010ms});
  EXPECT_EQ(watch.last(LocalTime{3020ms}).began, LocalTime{1s});
  EXPECT_EQ(watch.last(LocalTime{3020ms}).ended, LocalTime{3s});
}

}  // namespace
}  // namespace lockstep
