// Nodes that hand over to a new program on air. The judge excuses no frame for that.

#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

struct Outcome {
  Report report;
  std::map<std::string, int> events;
  int looks_not_live = 0;
};

/// A source, and two edges 60 ms away over 3% loss.
Outcome upgrade(std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(), {"seconds=9", "feed.mbps=2", "region.af.edges=2",
                                       "path.2.rtt_ms=60", "path.2.loss=0.03"});
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml", overrides));
  Outcome outcome;
  const auto count = [&](TrueTime time, NodeIndex /*node*/, const Event& event) {
    if (time > at_second(0) && time < at_second(9)) ++outcome.events[std::string(event.name)];
  };
  const auto look = [&](TrueTime time, NodeIndex node, const NodeStatus& status, auto /*delay*/) {
    if (time > at_second(0) && time < at_second(9) && node >= world.first_edge())
      outcome.looks_not_live += status.state != NodeState::kLive ? 1 : 0;
  };
  outcome.report = simulate(world, {.on_event = count, .on_status = look, .status_every = 20ms});
  return outcome;
}

void expect_unseen(Outcome outcome, int upgrades) {
  EXPECT_EQ(outcome.events["upgraded"], upgrades);
  EXPECT_EQ(outcome.events["gap"] + outcome.events["stall"], 0);
  EXPECT_EQ(outcome.report.missed, 0);
  EXPECT_TRUE(outcome.report.promises_kept()) << to_text(outcome.report);
}

constexpr const char* kOfEdges = R"(fault=[{at_s=1,do="upgrade",node="af-edge-*"}])";

TEST(Upgrade, CostsASitesOnlyHostNoFrame) {
  for (const char* latency : {"latency_ms=900", "latency_ms=1200", "latency_ms=5000"})
    expect_unseen(upgrade({latency, kOfEdges}), 2);
}

TEST(Upgrade, NorAtHalfASecondNearARelay) {
  expect_unseen(upgrade({"latency_ms=500", "region.af.relays=2", "path.1.rtt_ms=10", kOfEdges}), 2);
}

TEST(Upgrade, NorAQuarterOfASecondFromItsRelay) {
  for (int seed = 1; seed <= seeds_to_run(4); ++seed) {
    expect_unseen(upgrade({"seed=" + std::to_string(seed), "region.na.relays=1", "path.0.rtt_ms=20",
                           "path.2.rtt_ms=242", "path.2.loss=0.06", kOfEdges}),
                  2);
  }
}

TEST(Upgrade, NorWithSeveralFeeds) {
  expect_unseen(
      upgrade(
          {R"(extra_feed=[{name="b",regions=["af"]},{name="c",regions=["af"],fps=25}])", kOfEdges}),
      2);
}

TEST(Upgrade, LeavesAnEdgeLiveThroughout) { EXPECT_EQ(upgrade({kOfEdges}).looks_not_live, 0); }

TEST(Upgrade, OfTheOnlySourceOrTheOnlyRelayCostsNoFrame) {
  expect_unseen(upgrade({"region.af.relays=1", R"(fault=[{at_s=1,do="upgrade",node="source"},
                                                         {at_s=6,do="upgrade",node="af-relay-0"}])"}),
                2);
}

TEST(Upgrade, OfASourceWithNoRelayCostsNoFrame) {
  for (int seed = 1; seed <= seeds_to_run(6); ++seed) {
    expect_unseen(
        upgrade({"seed=" + std::to_string(seed), R"(fault=[{at_s=1,do="upgrade",node="source"}])"}),
        1);
  }
}

TEST(Upgrade, IsRefusedByAnEdgeThatCouldNotJoinAgainInTime) {
  Outcome outcome = upgrade({"path.2.rtt_ms=380", kOfEdges});
  EXPECT_EQ(outcome.events["upgrade_failed"], 2);
  expect_unseen(outcome, 0);
}

}  // namespace
}  // namespace lockstep::lab
