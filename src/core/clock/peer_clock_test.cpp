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

double error_ms(const PeerClock& clock) { return std::abs(to_ms(clock.line().offset)); }

TEST(PeerClock, InHeavyJitterItIsNotSureAfterAFewExchanges) {
  Random random(1);
  int far_off = 0;
  for (int restart = 0; restart < 500; ++restart) {
    PeerClock clock;
    clock.inherit({.floors = Delays::even(2 * to_seconds(kFloor)), .jitter = 0.025});
    for (int step = 0; !clock.sure(); ++step) {
      ASSERT_LT(step, 96);
      clock.add(exchange_at(step, from_ms(random.exponential(25)), from_ms(random.exponential(25))),
                std::nullopt);
    }
    far_off += error_ms(clock) > 8 ? 1 : 0;
  }
  EXPECT_LE(far_off, 2);
}

}  // namespace
}  // namespace lockstep
