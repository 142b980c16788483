#include "core/tree/upstream.h"

#include <gtest/gtest.h>

#include "core/tree/test_tree.h"

namespace lockstep {
namespace {

constexpr Duration kRoundTrip = 100ms;
constexpr FeedTime kStart = test::TestFeed::kStart;

/// A node, and servers whose offers the test writes.
class UpstreamTest : public testing::Test {
 protected:
  explicit UpstreamTest(Role role = Role::kRelay) : host(network, "node", role) {}

  struct Server {
    Peer peer;
    Offer offer;
    bool answers = true;
  };

  Server& add_server(const std::string& name, Role role, const Server* above = nullptr) {
    const Certificate certificate = test::test_credentials(name, role).certificate;
    Server& server = servers.emplace_back(Server{
        .peer = {.id = certificate.id(), .certificate = certificate},
        .offer = {.frontier = host.feed.frontier(), .ready = true, .settled = true, .spare = 9}});
    if (above != nullptr) server.offer.path = above->offer.path;
    server.offer.path.push_back(server.peer.id);
    host.directory.note(now, server.peer);
    scout.peer_up(now, server.peer);
    return server;
  }

  Candidate& candidate(const Server& server) { return *scout.find(server.peer.id); }

  void hear(const Server& server) {
    Probe probe;
    candidate(server).path.send(now - kRoundTrip, probe);
    Offer offer = server.offer;
    offer.echo = {.number = probe.number};
    upstream.handle_offer(now, *scout.handle_offer(now, now, server.peer, offer));
  }

  void run_for(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 10ms) {
      for (const Server& server : servers) {
        if (server.answers) hear(server);
      }
      freezes.note_awake(now);
      upstream.tick(now, {});
    }
  }

  Server& start_below_source() {
    Server& source = add_server("source", Role::kSource);
    source.offer.standing = Standing::kServed;
    run_for(6s);
    EXPECT_EQ(parent(), "source");
    return source;
  }

  [[nodiscard]] std::string parent() const {
    return upstream.parent() != nullptr ? upstream.parent()->name : "";
  }
  bool is_ahead(const Server& server, const Server& other) {
    return ParentHealth::is_ahead(candidate(server), candidate(other));
  }

  test::TestNetwork network;
  test::TreeHost host;
  LocalTime now = network.now;
  FreezeWatch freezes{now};
  Scout scout{host.context, host.directory, {}, now};
  Upstream upstream{host.context, scout, host.directory, freezes};
  std::list<Server> servers;
};

TEST_F(UpstreamTest, ARelayGoesStraightToTheSourceThatSucceededItsParent) {
  Server& source = start_below_source();
  Server& standby = add_server("standby", Role::kSource, &source);
  run_for(500ms);
  ASSERT_EQ(parent(), "source");

  standby.offer.path = {standby.peer.id};
  standby.offer.standing = Standing::kServed;
  source.offer.path = {standby.peer.id, source.peer.id};
  run_for(150ms);
  EXPECT_EQ(parent(), "standby");
}

TEST_F(UpstreamTest, AnOfferThatMayHaveCrossedAReleaseMakesNoParent) {
  Server& source = add_server("source", Role::kSource);
  run_for(500ms);
  candidate(source).released_at = now;
  source.offer.standing = Standing::kServed;
  run_for(kRoundTrip - 20ms);
  EXPECT_EQ(parent(), "");
  run_for(500ms);
  EXPECT_EQ(parent(), "source");
}

TEST_F(UpstreamTest, ARestartDoesNotPutTheSourceBehindItsRelays) {
  Server& source = start_below_source();
  const Server& sibling = add_server("sibling", Role::kRelay, &source);
  run_for(500ms);

  scout.peer_up(now, source.peer);
  source.offer = {};
  run_for(100ms);
  EXPECT_FALSE(is_ahead(sibling, source));
}

TEST_F(UpstreamTest, ARelayThatLostTheSameSourceIsAheadOnlyByItsFrames) {
  Server& source = start_below_source();
  Server& sibling = add_server("sibling", Role::kRelay, &source);
  candidate(source).delivered = kStart;
  source.answers = false;
  sibling.offer.settled = false;
  sibling.offer.frontier = {source.offer.frontier.epoch + 1, kStart + 1s, kStart};
  hear(sibling);
  EXPECT_FALSE(is_ahead(sibling, source));

  sibling.offer.frontier.capture += 200ms;
  hear(sibling);
  EXPECT_TRUE(is_ahead(sibling, source));
}

class EdgeUpstreamTest : public UpstreamTest {
 protected:
  EdgeUpstreamTest() : UpstreamTest(Role::kEdge) {
    source.offer.spare = 0;
    source.offer.standing = Standing::kServed;
    for (int index = 0; index < 4; ++index) {
      add_server("relay-" + std::to_string(index), Role::kRelay, &source).offer.standing =
          Standing::kServed;
    }
    run_for(6s);
  }

  Server& parent_server() {
    return *std::ranges::find(servers, upstream.parent()->id,
                              [](const Server& server) { return server.peer.id; });
  }

  /// One packet in ten has come from it over the last second.
  void lose_most_from(const Server& server) {
    for (std::uint32_t packet = 0; packet < 100; ++packet) {
      candidate(server).arrivals.add(now - 1s + packet * 10ms, kFirstCount + (10 * packet), 100);
    }
  }

  void set_standing(Standing standing) {
    for (Server& server : servers) {
      if (&server != &parent_server()) server.offer.standing = standing;
    }
  }

  [[nodiscard]] std::string last_reason() const {
    return *host.events.back().field<std::string>("reason");
  }

  Server& source = add_server("source", Role::kSource);
};

TEST_F(EdgeUpstreamTest, AnEdgeTriesTheSourceBeforeEachOfItsSilentRelays) {
  ASSERT_TRUE(parent().starts_with("relay"));
  for (Server& server : servers) server.answers = &server == &source;
  run_for(1250ms);
  EXPECT_EQ(parent(), "source");
}

TEST_F(EdgeUpstreamTest, APathThatFirstLookedLossyIsNamedForDroppingLargePackets) {
  const Server& first = parent_server();
  set_standing(Standing::kStranger);
  lose_most_from(first);
  run_for(50ms);
  for (int frame = 0; frame < 2; ++frame) candidate(first).tails.add(30);
  set_standing(Standing::kServed);
  run_for(20ms);
  ASSERT_NE(&parent_server(), &first);
  EXPECT_EQ(last_reason(), "only small packets come through");
}

TEST_F(EdgeUpstreamTest, AnEdgeOnAVeryLossyPathDoesNotWaitForARelayToSettle) {
  const Server& first = parent_server();
  for (Server& server : servers) server.offer.settled = false;
  run_for(100ms);
  lose_most_from(first);
  run_for(50ms);
  EXPECT_NE(&parent_server(), &first);
  EXPECT_TRUE(parent().starts_with("relay"));
}

TEST_F(EdgeUpstreamTest, ANewParentIsNotJudgedByTheLossOfAnEarlierSpell) {
  Server& first = parent_server();
  for (const Server& server : servers) {
    if (&server != &first) lose_most_from(server);
  }
  run_for(3s);
  first.offer.standing = Standing::kRefused;
  run_for(500ms);
  EXPECT_EQ(last_reason(), "it has no room");
  EXPECT_EQ(host.count_events("parent"), 2);
}

}  // namespace
}  // namespace lockstep
