#include "app/program/port_load.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(PortLoad, WantsThreadsOnlyWhileTheHostWouldBeShortOfTime) {
  PortLoad load;
  LocalTime now{};
  const auto needs_threads_at = [&](Duration work) {
    for (int turn = 0; turn < 200; ++turn) load.note_turn(now += 2ms, work);
    return load.needs_threads();
  };
  EXPECT_FALSE(needs_threads_at(1100us));
  EXPECT_TRUE(needs_threads_at(1500us));
  EXPECT_TRUE(needs_threads_at(1100us));
  EXPECT_FALSE(needs_threads_at(600us));
}

TEST(PortLoad, CountsTheBusierThread) {
  PortLoad load;
  const auto seconds_added = [&](Duration own, Duration sending) {
    Duration added{};
    // The thread's time is reported unevenly, since its batches end in any turn.
    for (int turn = 0; turn < 500; ++turn)
      added += load.senders_excess(own, turn % 5 == 4 ? 5 * sending : 0ns);
    return to_seconds(added);
  };
  EXPECT_NEAR(seconds_added(600us, 1800us), 0.6, 0.01);
  EXPECT_EQ(seconds_added(1000us, 900us), 0);
}

}  // namespace
}  // namespace lockstep
