#include "core/clock/peer_clock.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr Duration kFloor = 50ms;

/// The peer's true offset is zero.
Exchange exchange_at(int step, Duration outward_wait, Duration back_wait) {
  const LocalTime sent{step * 25ms};
  const Duration outward = kFloor + outward_wait;
  const Duration back = kFloor + back_wait;
  return {sent, sent + outward + back, outward, back};
}

bool is_sure(const PeerClock& clock, int step) {
  return clock.measured() &&
         from_seconds(3 * clock.report(LocalTime{step * 25ms}).offset_noise) <= kLockWithin;
}

double error_ms(const PeerClock& clock) { return std::abs(to_ms(clock.line().offset)); }

TEST(PeerClock, InHeavyJitterItIsNotSureAfterAFewExchanges) {
  Random random(1);
  int far_off = 0;
  for (int restart = 0; restart < 500; ++restart) {
    PeerClock clock;
    clock.inherit({.floors = Delays::even(2 * to_seconds(kFloor)), .jitter = 0.025, .bias = 0ns});
    for (int step = 0; !is_sure(clock, step); ++step) {
      ASSERT_LT(step, 96);
      clock.add(exchange_at(step, from_ms(random.exponential(25)), from_ms(random.exponential(25))),
                std::nullopt);
    }
    far_off += error_ms(clock) > 8 ? 1 : 0;
  }
  EXPECT_LE(far_off, 2);
}

TEST(PeerClock, ItsDoubtCoversWhatJitterHidesOnAPathThatCarriesTheFeed) {
  Random random(1);
  for (int path = 0; path < 50; ++path) {
    PeerClock clock;
    // A probe waits for the slowest of the packets before it, of which one leaves every 4 ms.
    const auto wait_behind = [&](int packets) {
      double wait = 0;
      for (int earlier = 0; earlier < packets; ++earlier) {
        wait = std::max(wait, random.exponential(25) - (4 * earlier));
      }
      return from_ms(wait);
    };
    Exchange exchange;
    for (int step = 0; step < 2000; step += 5) {
      exchange = exchange_at(step, wait_behind(3), wait_behind(50));
      exchange.is_busy = true;
      clock.add(exchange, std::nullopt);
      clock.vouch(true, std::nullopt);
    }
    const LinkReport link = clock.report(exchange.arrived);
    EXPECT_LT(error_ms(clock), 3000 * (link.offset_noise + (link.hidden_ms / 1e3))) << path;
  }
}

TEST(PeerClock, BehindTheFeedItTakesNoHiddenFloorForATrueOne) {
  for (const bool remembers : {true, false}) {
    Random random(1);
    for (int restart = 0; restart < 20; ++restart) {
      PeerClock clock;
      if (remembers) {
        clock.inherit(
            {.floors = Delays::even(2 * to_seconds(kFloor)), .jitter = 0.04, .bias = 0ns});
      }
      for (int step = 0; !clock.is_tracking(); step += 5) {
        ASSERT_LT(step, 1000);
        // Reports hold up each probe a little, and the feed holds up each answer more.
        Exchange exchange = exchange_at(step, 10ms + from_ms(random.exponential(40)),
                                        35ms + from_ms(random.exponential(40)));
        exchange.is_busy = true;
        clock.add(exchange, 0ns);
      }
      EXPECT_LT(error_ms(clock), 2) << remembers;
    }
  }
}

TEST(PeerClock, FloorsThatMayHideAQueueWaitForTwoLockedClocksToAgree) {
  PeerClock clock;
  for (int step = 0; step < 8; ++step) clock.add(exchange_at(step, 0ms, 0ms), std::nullopt);
  clock.vouch(false, std::nullopt);
  EXPECT_FALSE(clock.is_vouched());
  clock.vouch(false, 10ms);
  EXPECT_FALSE(clock.is_vouched());
  clock.vouch(false, 1ms);
  EXPECT_TRUE(clock.is_vouched());
}

}  // namespace
}  // namespace lockstep
