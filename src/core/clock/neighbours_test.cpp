#include "core/clock/neighbours.h"

#include <gtest/gtest.h>

#include "core/clock/test_cluster.h"

namespace lockstep::test {
namespace {

// By this node's mapping, its probes would arrive 40 ms sooner than the paths allow.
TEST(Neighbours, AMappingThatTheFloorsRuleOutDoesNotStopTheSearch) {
  constexpr Duration kFloor = 50ms;
  constexpr Duration kQueue = 80ms;
  // The cluster only lends its links. Every oscillator and every other mapping is true.
  ClockCluster cluster({.edges_per_region = 1});
  cluster.run(2s);
  FeedLinks& links = cluster.host("edge-0-0").links;
  const OwnClock own{.timeline = ClockCluster::kTimeline,
                     .mapping = Line{.offset = 40ms},
                     .standing = ClockStanding::kLocked};
  Neighbours neighbours(own, links, 1);
  const PathMemory memory{.floors = Delays::even(2 * to_seconds(kFloor)),
                          .back_queued = true,
                          .longest_queue = 0.1,
                          .bias = 0ns};

  LocalTime now{1s};
  // A direction takes about a second to prove clear.
  for (int step = 0; step < 40; ++step) {
    now += 25ms;
    const LocalTime answered = now - kFloor - kQueue;
    for (const char* name : {"relay-0", "relay-2"}) {
      const Peer* peer = links.find(node_id(name));
      ASSERT_NE(peer, nullptr);
      ClockProbe probe{.sent = answered};
      probe.echo = {.sent = answered - kFloor};
      probe.reading = {static_cast<std::uint32_t>(ClockCluster::kTimeline), ClockStanding::kSolved};
      probe.memory = memory.seen_from_peer();
      neighbours.handle_probe(now, now, *peer, {peer->id}, probe);
    }
  }

  const std::vector<Vote> votes = neighbours.votes(now, std::nullopt);
  ASSERT_EQ(votes.size(), 2);
  for (const Vote& vote : votes) {
    EXPECT_TRUE(vote.sure);
    EXPECT_LT(abs(vote.mapping.offset), 1ms);
  }
}

}  // namespace
}  // namespace lockstep::test
