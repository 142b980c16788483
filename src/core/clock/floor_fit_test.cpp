#include "core/clock/floor_fit.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

std::vector<Exchange> exchanges_with(const Line& peer, Duration outward, Duration back) {
  Random random(1);
  std::vector<Exchange> exchanges;
  for (LocalTime at{}; at < LocalTime{30s}; at += 250ms) {
    exchanges.push_back({at, outward + from_ms(random.exponential(2)) + peer.offset_at(at),
                         back + from_ms(random.exponential(2)) - peer.offset_at(at)});
  }
  return exchanges;
}

TEST(FloorFit, FindsOffsetAndRateUnderJitter) {
  const Line peer{{}, 1000h, 80e-6};
  const auto exchanges = exchanges_with(peer, 50ms, 50ms);
  const FloorFit fit = fit_floor(exchanges, fit_rate(exchanges).rate);
  EXPECT_NEAR(fit.line.rate, peer.rate, 5e-6);
  EXPECT_NEAR(to_ms(fit.line.offset - peer.offset_at(fit.line.at)), 0, 0.1);
  EXPECT_NEAR(to_ms(fit.round_trip), 100, 0.2);
  EXPECT_NEAR(to_ms(fit.jitter), 1.4, 0.5);
}

TEST(FloorFit, AGrowingQueueShowsAsDiscordAndADriftDoesNot) {
  auto exchanges = exchanges_with({{}, {}, 1000e-6}, 50ms, 50ms);
  EXPECT_LT(fit_rate(exchanges).discord, 10e-6);
  for (Exchange& exchange : exchanges) exchange.back += exchange.at.time_since_epoch() / 1000;
  const RateFit fit = fit_rate(exchanges);
  EXPECT_NEAR(fit.rate, 500e-6, 10e-6);
  EXPECT_NEAR(fit.discord, 500e-6, 10e-6);
}

TEST(FloorFit, AWildTimeStampGivesABoundedJitter) {
  auto exchanges = exchanges_with({}, 50ms, 50ms);
  exchanges.back().outward -= kForever;
  exchanges.back().back += kForever;
  EXPECT_LE(fit_floor(exchanges, 0).jitter, 1h);
}

TEST(FloorFit, AnUnevenPathBiasesTheOffsetButNotTheRate) {
  const auto exchanges = exchanges_with({}, 60ms, 40ms);
  const FloorFit fit = fit_floor(exchanges, fit_rate(exchanges).rate);
  EXPECT_NEAR(fit.line.rate, 0, 5e-6);
  EXPECT_NEAR(to_ms(fit.line.offset), 10, 0.1);
}

}  // namespace
}  // namespace lockstep
