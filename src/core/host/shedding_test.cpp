#include "core/host/shedding.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/random.h"

namespace lockstep {
namespace {

/// In each turn it does all the work that its feeds have brought since the last.
struct Thread {
  size_t feeds = 0;
  /// What all of them would take of its time.
  double load = 0;
  Shedding shedding;
  LocalTime now{1h};
  Duration backlog{};
  Duration longest_turn{};
  size_t most_shed = 0;

  [[nodiscard]] double kept_load() const {
    return load * static_cast<double>(feeds - shedding.count()) / static_cast<double>(feeds);
  }
  void take_turn(Duration stall = {}) {
    // What is older has been thrown away.
    const double seconds = std::min(to_seconds(backlog), 2.0);
    const Duration length = stall + from_seconds(kept_load() * seconds);
    shedding.note(
        now + length,
        {.length = length, .wait = backlog, .feeds = feeds, .was_stalled = 2 * stall > length});
    backlog = std::max<Duration>(length, 10ms);
    now += backlog;
    longest_turn = std::max(longest_turn, length);
    most_shed = std::max(most_shed, shedding.count());
  }
  void run(Duration time) {
    longest_turn = {};
    for (const LocalTime end = now + time; now < end;) take_turn();
  }
};

TEST(Shedding, StallsShedNothing) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    Thread thread{.feeds = 48, .load = random.between(0.05, 0.85)};
    for (int stall = 0; stall < 10; ++stall) {
      thread.run(from_seconds(random.between(1, 8)));
      thread.take_turn(from_seconds(random.between(0.05, 5)));
      thread.take_turn();
      thread.take_turn();
    }
    EXPECT_EQ(thread.most_shed, 0) << seed;
  }
}

TEST(Shedding, NorDoStallsInARow) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    Thread thread{.feeds = 16, .load = random.between(0.05, 0.4)};
    for (int spell = 0; spell < 30; ++spell) {
      thread.run(1s);
      for (int stall = 0; stall < 3; ++stall)
        thread.take_turn(from_seconds(random.between(0, 0.3)));
    }
    EXPECT_EQ(thread.most_shed, 0) << seed;
  }
}

TEST(Shedding, NorDoesASecondOfNothingButStalls) {
  Thread thread{.feeds = 16, .load = 0.1};
  thread.run(5s);
  for (int stall = 0; stall < 12; ++stall) thread.take_turn(100ms);
  EXPECT_EQ(thread.most_shed, 0);
}

TEST(Shedding, AnOnlyFeedIsKeptOnAnyProcessor) {
  Thread thread{.feeds = 1, .load = 5};
  thread.run(1min);
  EXPECT_EQ(thread.most_shed, 0);
}

TEST(Shedding, ASuddenOverloadIsShedBeforeTheFirstFeedsRunOutOfTime) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    Thread thread{.feeds = static_cast<size_t>(random.between(8, 256)), .load = 0.5};
    thread.run(5s);
    thread.load = random.between(1.25, 2.5);
    thread.run(6s);
    // Input waits through one turn, and leaves at the end of the next.
    EXPECT_LT(thread.longest_turn, 500ms) << seed;
    EXPECT_GT(thread.kept_load(), 0.5) << seed;
    EXPECT_LT(thread.kept_load(), 1) << seed;
  }
}

TEST(Shedding, AStarvedHostWhoseTurnsWanderShedsWithinSeconds) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    Shedding shedding;
    const LocalTime start{1h};
    for (LocalTime now = start; now < start + 10s;) {
      const Duration length = from_seconds(random.between(0.2, 0.45));
      shedding.note(now += length, {.length = length, .feeds = 3});
    }
    EXPECT_GT(shedding.count(), 0) << seed;
  }
}

TEST(Shedding, AnOverloadedHostKeepsWhatFitsAndTakesTheRestBackAfterwards) {
  for (int seed = 1; seed <= 50; ++seed) {
    Random random(seed);
    Thread thread{.feeds = static_cast<size_t>(random.between(8, 256)),
                  .load = random.between(1.05, 4)};
    thread.run(1min);
    thread.run(5min);
    EXPECT_LT(thread.longest_turn, 600ms) << seed;
    EXPECT_GT(thread.kept_load(), 0.55) << seed;
    thread.load = 0.3;
    thread.run(2min);
    EXPECT_EQ(thread.shedding.count(), 0) << seed;
  }
}

}  // namespace
}  // namespace lockstep
