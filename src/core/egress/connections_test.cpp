#include "core/egress/connections.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr Duration kFrame = 40ms;
constexpr int kFrames = 500;

/// It answers at once, and throws away what it holds when it hangs up.
struct Visit {
  LocalTime from;
  LocalTime to;
  Duration latency{};

  [[nodiscard]] bool is_open(LocalTime now) const { return from <= now && now < to; }
  [[nodiscard]] bool plays(LocalTime sent) const { return is_open(sent) && sent + latency <= to; }
};

LocalTime time_of(std::uint64_t frame) { return LocalTime{1h} + (frame * kFrame); }

std::vector<FrameFate> fates_with(const std::vector<Visit>& visits) {
  Connections connections;
  std::vector<FrameFate> fates;
  for (FrameNumber number = 0; number < 3 * kFrames; ++number) {
    const LocalTime now = time_of(number);
    std::vector<Connection> open;
    for (std::int64_t id = 0; const Visit& visit : visits) {
      if (++id; visit.is_open(now)) open.push_back({id, now, now + visit.latency});
    }
    connections.note(now, open);
    if (number < kFrames) connections.add(now, {.number = number}, 1s);
    connections.settle(now, false, fates);
  }
  return fates;
}

TEST(Connections, AFrameIsPlayedIfOneThatWasSentItLastedUntilItWasDueThere) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    std::vector<Visit> visits;
    for (auto count = 1 + random.below(5); count > 0; --count) {
      const std::uint64_t first = random.below(kFrames);
      visits.push_back({time_of(first), time_of(first + 1 + random.below(kFrames)),
                        (2 + random.below(200)) * kFrame});
    }
    const std::vector<FrameFate> fates = fates_with(visits);
    ASSERT_EQ(fates.size(), kFrames) << seed;
    for (FrameNumber number = 0; const FrameFate& fate : fates) {
      const auto plays = [&](const Visit& visit) { return visit.plays(time_of(number)); };
      ASSERT_EQ(fate.frame.number, number) << seed;
      ASSERT_EQ(fate.taken, std::ranges::any_of(visits, plays)) << seed << ": " << number;
      ASSERT_FALSE(fate.is_unknown) << seed << ": " << number;
      ++number;
    }
  }
}

TEST(Connections, OnesAnswersSayNothingOfWhatOnlyASilentOneWasSent) {
  Connections connections;
  const Connection silent{1, time_of(0)};
  connections.note(time_of(1), {&silent, 1});
  connections.add(time_of(1), {.number = 9}, 1s);
  connections.note(time_of(2), std::array{silent, Connection{2, time_of(2)}});
  connections.add(time_of(2), {.number = 3}, 1s);
  connections.note(time_of(3), std::array{silent, Connection{2, time_of(3)}});
  std::vector<FrameFate> fates;
  connections.note(time_of(100), std::array{silent, Connection{2, time_of(100)}});
  connections.settle(time_of(100), false, fates);
  ASSERT_EQ(fates.size(), 2U);
  EXPECT_TRUE(fates[0].is_unknown && !fates[0].taken);
  EXPECT_TRUE(fates[1].taken && !fates[1].is_unknown);
  EXPECT_EQ(connections.newest_answered(), 3U);
}

TEST(Connections, WhatAReceiverHeldWhenItFellSilentIsPlayedOnlyIfItIsHeardAgain) {
  for (const bool comes_back : {false, true}) {
    Connections connections;
    std::vector<FrameFate> fates;
    for (FrameNumber number = 0; number < kFrames; ++number) {
      const LocalTime now = time_of(number);
      const bool is_silent = number > 100 && number < 200;
      std::vector<Connection> open;
      if (number < 200 || comes_back) open = {{1, is_silent ? time_of(100) : now, now + 3s}};
      connections.note(now, open);
      if (number < 150) connections.add(now, {.number = number}, 3s);
      connections.settle(now, false, fates);
    }
    ASSERT_EQ(fates.size(), 150U);
    EXPECT_EQ(std::ranges::count(fates, true, &FrameFate::taken), comes_back ? 101 : 26);
    EXPECT_EQ(std::ranges::count(fates, true, &FrameFate::is_unknown), comes_back ? 49 : 124);
  }
}

}  // namespace
}  // namespace lockstep
