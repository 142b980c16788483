// Sources that are upgraded at random moments, with whatever their inputs hold just then.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

struct Outcome {
  Report report;
  std::map<std::string, int> events;
  /// The longest that any edge played nothing.
  Duration dark{};
};

/// A source with a relay beside it, and two edges 60 ms away.
Outcome run(int seed, std::vector<std::string> keys, const std::vector<std::string>& faults) {
  keys.insert(keys.begin(),
              {"seconds=20", "feed.mbps=0.5", "feed.fps=30", "region.na.relays=1",
               "region.af.edges=2", "path.2.rtt_ms=60", "path.2.loss=0", "path.2.burst.loss=0",
               fmt::format("seed={}", seed), fmt::format("fault=[{}]", fmt::join(faults, ","))});
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml", keys));
  Outcome outcome;
  const auto count = [&](TrueTime time, NodeIndex /*node*/, const Event& event) {
    if (time > at_second(0) && time < at_second(20)) ++outcome.events[std::string(event.name)];
  };
  std::map<NodeIndex, TrueTime> played_at;
  const auto watch = [&](TrueTime time, NodeIndex node, size_t /*feed*/, const Frame& /*frame*/) {
    TrueTime& last = played_at.try_emplace(node, time).first->second;
    outcome.dark = std::max<Duration>(outcome.dark, time - std::exchange(last, time));
  };
  outcome.report = simulate(world, {.on_event = count, .on_frame = watch});
  return outcome;
}

std::string upgrade_at(double second, std::string_view node = "source") {
  return fmt::format("{{at_s={:.3f}, do='upgrade', node='{}'}}", second, node);
}

/// The edges get what they would without the upgrade, and at the same times.
void expect_unseen(int seed, const std::vector<std::string>& keys, std::vector<std::string> faults,
                   std::string_view node = "source") {
  Outcome without = run(seed, keys, faults);
  faults.push_back(upgrade_at(Random(~seed).between(8, 11), node));
  SCOPED_TRACE(fmt::format("seed {}: {} {}", seed, fmt::join(keys, " "), fmt::join(faults, ",")));
  Outcome with = run(seed, keys, faults);
  EXPECT_EQ(with.events["upgraded"], 1);
  EXPECT_EQ(with.events["epoch"], without.events["epoch"] + 1);
  EXPECT_EQ(with.events["gap"], without.events["gap"]);
  EXPECT_EQ(with.events["stall"], without.events["stall"]);
  EXPECT_EQ(with.report.missed, without.report.missed);
  EXPECT_NEAR(with.report.delay_trend_ms, without.report.delay_trend_ms, 50);
  EXPECT_TRUE(with.report.promises_kept()) << to_text(with.report);
}

std::string two_legs(bool is_slow_first, double lag_ms) {
  return fmt::format(
      "source.leg=[{{at='source', rtp=true, lag_ms={:.0f}}}, {{at='source', rtp=true, "
      "lag_ms={:.0f}}}]",
      is_slow_first ? lag_ms : 0, is_slow_first ? 0 : lag_ms);
}

class SourceUpgrade : public testing::TestWithParam<int> {
 protected:
  const int seed = GetParam();
  Random random{static_cast<std::uint64_t>(seed)};
};

TEST_P(SourceUpgrade, KeepsToTheFasterLeg) {
  expect_unseen(seed, {two_legs(seed % 2 == 1, random.between(100, 3000))}, {});
}

TEST_P(SourceUpgrade, KeepsToTheLegThatItHasCutTo) {
  const int fast = seed % 2;
  expect_unseen(seed, {two_legs(fast == 1, random.between(1500, 3000))},
                {fmt::format("{{at_s=1, do='cut_leg', node='source', leg={}, for_s=4}}", fast)});
}

TEST_P(SourceUpgrade, KeepsMendingOneLegFromTheOther) {
  expect_unseen(seed, {two_legs(seed % 2 == 1, random.between(0, 150)), "feed.paced=true"},
                {fmt::format("{{at_s={:.3f}, do='cut_leg', node='source', leg={}, for_s={:.3f}}}",
                             random.between(8, 12), random.below(2), random.between(0.02, 3))});
}

TEST_P(SourceUpgrade, KeepsAnInputThatIsAhead) {
  expect_unseen(seed,
                {"source.standby=true", "source.input.rtp=true",
                 fmt::format("source.input.lag_ms={:.0f}", -random.between(300, 3000))},
                {"{at_s=2, do='kill', node='source'}"}, "standby");
}

TEST_P(SourceUpgrade, KeepsTheLeadFromAnotherEncoder) {
  expect_unseen(
      seed, {"source.standby=true", "source.second_encoder=true", "feed.keyframe_every=10"}, {});
}

TEST_P(SourceUpgrade, DoesNotHoldTheStandbyBackWhenTheInputFails) {
  const std::vector<std::string> keys{"seconds=8", "source.standby=true",
                                      "source.second_encoder=true", "feed.keyframe_every=5"};
  for (const double after_s :
       {random.between(-2.5, -1.6), random.between(-1.6, -1.2), random.between(-1.2, 0)}) {
    const double cut_at = random.between(3, 4);
    const std::string cut =
        fmt::format("{{at_s={:.3f}, do='cut_input', node='source', for_s=20}}", cut_at);
    const Outcome without = run(seed, keys, {cut});
    const Outcome with = run(seed, keys, {cut, upgrade_at(cut_at + after_s)});
    // A leader in mid-upgrade cannot give up its lease, so the standby may have to wait that out.
    const bool is_mid_upgrade = after_s > -1.2;
    EXPECT_LT(with.dark / 1ms, (without.dark + (is_mid_upgrade ? 1300ms : 400ms)) / 1ms)
        << cut << after_s;
    for (const Breach& breach : with.report.breaches)
      EXPECT_TRUE(is_mid_upgrade && breach.kind == "missed") << to_text(with.report);
  }
}

TEST_P(SourceUpgrade, NeedsNoLongLatencyBesideARelay) {
  expect_unseen(seed, {fmt::format("latency_ms={:.0f}", random.between(200, 300))}, {});
}

TEST_P(SourceUpgrade, NeedsNoRelayOrSecondEdge) {
  expect_unseen(seed, {"region.na.relays=0", "region.af.edges=1", "latency_ms=500"}, {});
}

TEST_P(SourceUpgrade, OfAFarSourceCostsNoFrameOrIsRefused) {
  const double round_trip_ms = random.between(100, 380);
  for (const double round_trips : {2.0, random.between(2.5, 3.5), 4.0}) {
    Outcome outcome = run(seed,
                          {"seconds=7", "region.na.relays=0", "region.af.relays=2",
                           fmt::format("path.2.rtt_ms={:.0f}", round_trip_ms),
                           fmt::format("latency_ms={:.0f}", round_trips * round_trip_ms)},
                          {upgrade_at(random.between(1, 2))});
    EXPECT_EQ(outcome.report.missed, 0) << to_text(outcome.report);
    EXPECT_GE(outcome.events["upgraded"], round_trips >= 4 ? 1 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, SourceUpgrade, testing::Range(1, 1 + seeds_to_run(4)));

}  // namespace
}  // namespace lockstep::lab
