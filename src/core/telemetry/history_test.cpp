#include "core/telemetry/history.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr UtcTime kNoon{1'800'000'000s};

Entry turn(const char* kind, UtcTime at) { return {kind, at, at, Severity::kError}; }

std::vector<Duration> lengths_in(const History& history) {
  std::vector<Duration> lengths;
  for (const auto& episode : *history.episodes())
    lengths.push_back(episode->ongoing ? kForever : episode->entry.to - episode->entry.from);
  return lengths;
}

TEST(History, StallsAreTheSameInWhateverOrderTheirEntriesCome) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<Entry> entries;
    std::vector<Duration> lengths;
    for (UtcTime at = kNoon; lengths.size() < 6; at += 1min) {
      entries.push_back(turn("stall", at));
      if (random.chance(0.5)) entries.push_back(turn("stall", at + 5s));
      entries.push_back(turn("resume", at + lengths.emplace_back(6s + (1s * random.below(10)))));
    }
    for (size_t left = entries.size(); left > 1; --left)
      std::swap(entries[left - 1], entries[random.below(left)]);
    History history;
    for (const Entry& entry : entries) history.add(entry, 100);
    ASSERT_EQ(lengths_in(history), lengths) << round;
    ASSERT_EQ(history.outages(), lengths.size()) << round;
  }
}

TEST(History, ALongPastThatIsToldAgainLeavesTheNewestStallAlone) {
  History history;
  history.add(turn("stall", kNoon), 200);
  for (UtcTime at = kNoon - 100min; at < kNoon; at += 1min) {
    history.add(turn("stall", at), 200);
    history.add(turn("resume", at + 9s), 200);
  }
  history.end(kStallEpisode, kNoon + 9s);
  EXPECT_EQ(lengths_in(history), std::vector<Duration>(101, 9s));
  EXPECT_EQ(history.outages(), 101);
}

TEST(History, AStallAfterTheDateHasGoneBackIsNoPartOfAnEarlierOne) {
  History history;
  history.add(turn("stall", kNoon), 100);
  history.add(turn("resume", kNoon + 9s), 100);
  history.end(kStallEpisode, kNoon - 1h);
  history.add(turn("stall", kNoon - 50min), 100);
  EXPECT_EQ(lengths_in(history), (std::vector<Duration>{9s, kForever}));
}

}  // namespace
}  // namespace lockstep
