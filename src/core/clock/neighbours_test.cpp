#include <gtest/gtest.h>

#include "core/clock/test_cluster.h"

namespace lockstep::test {
namespace {

TEST(Neighbours, ASourceInDoubtAsksItsFirstPeerHoweverNewThatIs) {
  for (Duration alone = 100ms; alone < 4s; alone += 300ms) {
    ClockCluster cluster({.loss = 0});
    std::erase_if(cluster.hosts, [](const auto& one) { return one.first != "source"; });
    std::erase_if(cluster.servers, [&](const auto& one) { return one.id != cluster.leader->id(); });
    cluster.run(alone);
    cluster.start("relay-0");
    cluster.run(800ms);
    ClockHost& source = cluster.host("source");
    const auto sent = source.status().traffic_bytes;
    source.clock.question(source.local());
    EXPECT_GT(source.status().traffic_bytes, sent) << to_ms(alone);
  }
}

}  // namespace
}  // namespace lockstep::test
