#include "core/fanout/uplink_meter.h"

#include <gtest/gtest.h>

#include <deque>

#include "core/fanout/rate_cap.h"

namespace lockstep {
namespace {

/// A host that sends what its children want, within its meter's pace, through a modelled line.
class UplinkMeterTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 10ms;
  static constexpr double kPacketBits = 10'000;

  UplinkMeterTest() { run(5s); }

  /// Returns what the line was offered, over its rate.
  double run(Duration length) {
    double offered = 0;
    for (const LocalTime end = now + length; now < end; now += kTick) {
      const double pace = RateCap::kShareUsed * meter.pace_bps(now).value_or(kUnlimited);
      const double bps = std::min(wanted_bps, pace);
      const double seconds = to_seconds(kTick) * bps / line_bps;
      offered += seconds;
      backlog = std::max(backlog + seconds - to_seconds(kTick), 0.0);
      const double dropped = std::max(backlog - to_seconds(depth), 0.0);
      backlog -= dropped;
      const double packets = bps * to_seconds(kTick) / kPacketBits / children;
      for (int child = 0; child < children; ++child) {
        const bool is_troubled = child < troubled;
        const double passed = (1 - (dropped / seconds)) * (1 - (is_troubled ? own_loss : 0.03));
        const Duration queue =
            (is_policer ? 0ms : from_seconds(backlog)) + (is_troubled ? own_queue : 0ms);
        on_the_way.push_back({static_cast<NodeId>(first_child + child), now - kTick, now, packets,
                              packets * passed, queue, voices});
      }
      bytes += static_cast<std::uint64_t>(bps * to_seconds(kTick) / 8);
      meter.note_turn(
          now, bytes,
          pace < wanted_bps ? UplinkMeter::Held::kThoseInNeed : UplinkMeter::Held::kNobody);
      for (; on_the_way.front().to + on_the_way.front().queue + round_trip <= now;
           on_the_way.pop_front())
        meter.add(now, on_the_way.front());
      meter.review(now, need);
      has_had_limit |= meter.bps().has_value();
    }
    return offered / to_seconds(length);
  }

  double wanted_bps = 100e6;
  double line_bps = 1000e6;
  Duration depth = 50ms;
  bool is_policer = false;
  Duration round_trip = 80ms;
  int children = 10;
  int first_child = 0;
  int voices = 1;
  UplinkMeter::Need need{};
  /// So many have this loss and queue on their own paths.
  int troubled = 0;
  double own_loss = 0.03;
  Duration own_queue{};

  LocalTime now{1h};
  double backlog = 0;
  std::uint64_t bytes = 0;
  std::deque<PathDelivery> on_the_way;
  bool has_had_limit = false;
  UplinkMeter meter;
};

struct Bottleneck {
  Duration depth;
  bool is_policer;
};

class BehindABottleneck : public UplinkMeterTest, public testing::WithParamInterface<Bottleneck> {
 protected:
  BehindABottleneck() {
    depth = GetParam().depth;
    is_policer = GetParam().is_policer;
    line_bps = 40e6;
  }
};

TEST_P(BehindABottleneck, ItsRateIsFoundAndTheLineIsNeitherFloodedNorLeftIdle) {
  run(1s);
  EXPECT_NEAR(meter.bps().value_or(0), 40e6, 4e6);
  run(2s);
  for (int spell = 0; spell < 8; ++spell) EXPECT_NEAR(run(5s), 1, 0.1) << spell;
}

TEST_P(BehindABottleneck, RoomThatReturnsIsFoundWithinTwoSeconds) {
  run(10s);
  line_bps = 1000e6;
  run(2s);
  EXPECT_GE(meter.pace_bps(now).value_or(kUnlimited), 0.95 * wanted_bps);
  run(20s);
  EXPECT_FALSE(meter.bps());
}

INSTANTIATE_TEST_SUITE_P(Lines, BehindABottleneck,
                         testing::Values(Bottleneck{50ms, false}, Bottleneck{500ms, false},
                                         Bottleneck{5ms, true}, Bottleneck{50ms, true},
                                         Bottleneck{250ms, true}),
                         [](const auto& line) {
                           return (line.param.is_policer ? "Policer" : "Queue") +
                                  std::to_string(line.param.depth / 1ms);
                         });

TEST_F(UplinkMeterTest, AFlowThatBeginsAfterAPauseFindsTheWholeLine) {
  wanted_bps = 1e6;
  line_bps = 80e6;
  run(2s);
  wanted_bps = 100e6;
  for (int tick = 0; tick < 200; ++tick) {
    run(kTick);
    EXPECT_GT(meter.bps().value_or(kUnlimited), 70e6);
  }
}

TEST_F(UplinkMeterTest, ARelayThatItsEdgesHaveLeftIsReadyToTakeThemBack) {
  line_bps = 20e6;
  run(2s);
  ASSERT_TRUE(meter.bps());
  children = 1;
  wanted_bps = 10e6;
  run(3s);
  EXPECT_FALSE(meter.bps());
}

TEST_F(UplinkMeterTest, ALimitThatHasNotShownItselfLatelyHoldsUpNoTakeover) {
  line_bps = 20e6;
  run(2s);
  wanted_bps = 5e6;
  run(3s);
  EXPECT_TRUE(meter.bps());
  EXPECT_FALSE(meter.pace_bps(now));
}

TEST_F(UplinkMeterTest, ABurstOnEveryPathIsNoLimit) {
  troubled = children;
  own_loss = 0.3;
  run(500ms);
  troubled = 0;
  run(1s);
  EXPECT_FALSE(has_had_limit);
}

TEST_F(UplinkMeterTest, AShortDropoutIsNoLimit) {
  own_loss = 1;
  for (const Duration length : {80ms, 110ms, 140ms}) {
    troubled = children;
    run(length);
    troubled = 0;
    run(2s);
  }
  EXPECT_FALSE(has_had_limit);
}

TEST_F(UplinkMeterTest, ACutIsWithdrawnIfWhatLeftBeforeItGotThrough) {
  round_trip = 350ms;
  run(2s);
  troubled = children;
  own_loss = 0.4;
  own_queue = 60ms;
  run(120ms);
  troubled = 0;
  run(round_trip + 300ms);
  EXPECT_TRUE(has_had_limit);
  EXPECT_FALSE(meter.bps());
}

TEST_F(UplinkMeterTest, OneServersWordIsPassedOnAtOnceButPacesOnlyOnceItHasLasted) {
  children = 1;
  voices = kVoicesForALimit;
  first_child = 100;
  run(3s);
  line_bps = 40e6;
  run(1s);
  EXPECT_NEAR(meter.bps().value_or(0), 40e6, 6e6);
  EXPECT_FALSE(meter.pace_bps(now));
  run(2s);
  EXPECT_NEAR(run(5s), 1, 0.1);
}

TEST_F(UplinkMeterTest, TheTroubleOfMostIsNoLimitWhileSomeHaveNone) {
  troubled = 7;
  own_loss = 0.3;
  own_queue = 50ms;
  run(3s);
  EXPECT_FALSE(has_had_limit);
}

TEST_F(UplinkMeterTest, TheWordOfAFewIsNoLimit) {
  children = 3;
  run(1s);
  troubled = children;
  own_loss = 0.3;
  own_queue = 50ms;
  run(3s);
  EXPECT_FALSE(has_had_limit);
}

TEST_F(UplinkMeterTest, AFewSetALimitIfTheSameRateGetsThroughAgainAndANewcomerLiftsIt) {
  children = 2;
  line_bps = 40e6;
  for (int spell = 0; spell < 2; ++spell) {
    wanted_bps = 30e6;
    run(1500ms);
    wanted_bps = 100e6;
    run(600ms);
  }
  EXPECT_NEAR(meter.bps().value_or(0), 40e6, 8e6);
  run(2s);
  EXPECT_NEAR(run(5s), 1, 0.1);
  line_bps = 1000e6;
  children = 3;
  run(round_trip + 100ms);
  EXPECT_FALSE(meter.bps());
}

TEST_F(UplinkMeterTest, ALineThatCarriesJustWhatTheFeedsNeedDipsOnlyOnce) {
  line_bps = 40e6;
  need = {.first = 10e6, .all = 41e6};
  run(3s);
  for (int spell = 0; spell < 4; ++spell) EXPECT_NEAR(run(5s), 1, 0.1) << spell;
}

TEST_F(UplinkMeterTest, ASourceHeedsItsOnlyRelayAtOnce) {
  children = 1;
  voices = kVoicesForALimit - 1;
  first_child = 100;
  need = {.first = 10e6, .all = 80e6};
  run(3s);
  line_bps = 40e6;
  run(700ms);
  EXPECT_LT(run(1s), 1.4);
  EXPECT_NEAR(meter.bps().value_or(0), 40e6, 6e6);
}

TEST_F(UplinkMeterTest, ALongerRouteOrAnotherFlowsQueueIsNoLimit) {
  troubled = children;
  own_queue = 300ms;
  run(3s);
  EXPECT_FALSE(has_had_limit);
}

TEST_F(UplinkMeterTest, LossThatSendingLessDoesNotLessenIsSoonNoLimit) {
  troubled = children;
  own_loss = 0.25;
  run(1500ms);
  has_had_limit = false;
  run(10s);
  EXPECT_FALSE(has_had_limit);
}

}  // namespace
}  // namespace lockstep
