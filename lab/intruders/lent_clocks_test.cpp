// One clock for all the feeds that a source leads, in virtual time.

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "core/clock/node_clock.h"
#include "core/host/outbox.h"
#include "lab/intruders/station.h"

namespace lockstep::test {
namespace {

/// Two sources of three feeds, two relays, and edges of which some have no feed in common.
class Set {
 public:
  explicit Set(std::uint64_t seed = 1) : network(seed) {
    const Names all{"a", "b", "c"};
    for (const char* name : {"north", "south"}) add(name, Role::kRelay, {});
    for (const char* name : {"main", "spare"}) sources.push_back(&add(name, Role::kSource, all));
    sources[1]->frozen_until = network.now + 5s;
    for (const Names& feeds : {all, {"a"}, {"b"}, {"c"}, Names{"b", "c"}})
      edges.push_back(&add("edge-" + std::to_string(edges.size()), Role::kEdge, feeds));
    run(12s);
  }

  /// Returns the furthest that two locked edges' times for one feed were apart.
  Duration run(Duration span) {
    Duration worst{};
    for (const LocalTime end = network.now + span; network.now < end;) {
      network.run_for(50ms);
      std::map<TimelineId, std::set<FeedTime>> times;
      for (Station* edge : edges) {
        for (Node* feed : edge->node.feeds()) {
          const FeedClock& clock = feed->clock();
          if (clock.locked(local(*edge)))
            times[clock.timeline().value()].insert(clock.to_feed(local(*edge)));
        }
      }
      for (const auto& [timeline, all] : times)
        worst = std::max(worst, *all.rbegin() - *all.begin());
    }
    return worst;
  }

  [[nodiscard]] LocalTime local(const Station& host) const {
    return network.now + host.clock_error;
  }
  static size_t clocks_at(const Station& host) {
    std::set<const NodeClock*> clocks;
    for (Node* feed : host.node.feeds()) clocks.insert(&feed->clock().clock());
    return clocks.size();
  }
  [[nodiscard]] size_t leaders() const {
    std::set<NodeId> found;
    for (Node* feed : edges[0]->node.feeds()) found.insert(feed->router().leader()->id());
    return found.size();
  }
  void expect_no_edge_lost_its_clock() const {
    for (const Station* edge : edges) {
      for (const Event& event : edge->events) {
        ASSERT_THAT(event.name, testing::Not(testing::AnyOf("clock_unlocked", "clock_step")))
            << edge->log();
      }
    }
  }

  TestNetwork network;
  std::deque<Station> stations;
  std::vector<Address> relays;
  std::vector<Station*> sources;
  std::vector<Station*> edges;

 private:
  Station& add(const std::string& name, Role role, const Names& feeds) {
    Station& host = stations.emplace_back(network, network.new_address(), key_of(name, role, feeds),
                                          NodeSettings{.region = "region", .join = relays}, feeds);
    host.jump_clock(from_seconds(network.random.between(0, 5)));
    if (role == Role::kRelay) relays.push_back(host.address);
    return host;
  }
};

/// Probes for one feed, as an edge of 0.4.0 does.
class OldEdge final : public LinkHost {
 public:
  OldEdge(TestNetwork& test_network, const Address& relay)
      : LinkHost(test_network, test_credentials("old", Role::kEdge), test_network.new_address()),
        relay_(relay) {}

  void probe(const std::string& feed) {
    links.dial(network.now, relay_, Urgency::kFeed);
    const ClockProbe probe{.sent = network.now, .flags = ClockProbe::kAnswerAtOnce};
    for (const Peer* peer : links.peers()) {
      links.send(network.now, peer->id,
                 encode_message(HostMessage::kIntroduction, Introduction{FeedTag{1}, feed}));
      links.send(network.now, peer->id, prefix_of(FeedTag{1}),
                 encode_message(ClockMessage::kProbe, probe));
    }
  }
  void handle_message(LocalTime /*now*/, LocalTime /*arrived*/, const Peer& /*from*/, Path /*path*/,
                      ByteView message) override {
    ByteView rest = message.subspan(1);
    const bool is_bundle = static_cast<HostMessage>(message[0]) == HostMessage::kBundle;
    for (ByteView one = is_bundle ? take_bundled(rest) : message; !one.empty();
         one = is_bundle ? take_bundled(rest) : ByteView{}) {
      take_tag(one);
      if (const auto probe = parse<ClockProbe>(ClockMessage::kProbe, one)) told = probe->reading;
    }
  }

  std::optional<ClockProbe::Reading> told;

 private:
  Address relay_;
};

TEST(LentClocks, EdgesWithNoFeedInCommonMeasureEachOtherOnOneClock) {
  Set set;
  for (const Station& host : set.stations) EXPECT_EQ(Set::clocks_at(host), 1) << host.log();
  // Its own feed has only two other edges.
  EXPECT_GE(set.edges[1]->of("a").clock.links, 2 + 4);
  EXPECT_LT(set.run(3s), 1ms);
  set.expect_no_edge_lost_its_clock();
}

TEST(LentClocks, AFeedThatAnEdgeTakesLaterIsLockedWithItsFirstBeacon) {
  Set set;
  Station& edge = *set.edges[1];
  edge.node.set_feeds(set.local(edge), feeds_named({"a", "b"}));
  Node& feed = *edge.node.feed("b");
  for (int step = 0; step < 1000 && feed.signed_epoch() == nullptr; ++step)
    set.network.run_for(1ms);
  EXPECT_TRUE(feed.clock().locked(set.local(edge))) << edge.log();
  EXPECT_LT(set.run(3s), 1ms);
  EXPECT_FALSE(edge.played["b"].empty());
}

TEST(LentClocks, EachLeaderHasOneClockAndFeedsMoveBetweenThemWithNoStep) {
  Set set;
  set.sources[0]->idle = {"b"};
  EXPECT_LT(set.run(12s), 1ms);
  ASSERT_EQ(set.leaders(), 2);
  EXPECT_EQ(Set::clocks_at(*set.edges[0]), 2);

  set.sources[0]->frozen_until = kNever;
  EXPECT_LT(set.run(16s), 1ms);
  ASSERT_EQ(set.leaders(), 1);
  for (const Station* edge : set.edges) EXPECT_EQ(Set::clocks_at(*edge), 1) << edge->log();
  set.expect_no_edge_lost_its_clock();
}

TEST(LentClocks, AFeedKeepsItsOwnClockWhileItHasAnOldNode) {
  Set set;
  OldEdge old(set.network, set.relays[0]);
  for (int step = 0; step < 10; ++step) {
    old.probe("b");
    EXPECT_LT(set.run(100ms), 1ms);
  }
  const FeedClock& relays = set.stations[0].node.feed("b")->clock();
  const LocalTime now = set.local(set.stations[0]);
  ASSERT_TRUE(old.told);
  EXPECT_EQ(old.told->timeline, short_name(relays.timeline().value()));
  EXPECT_LT(abs(now.time_since_epoch() + old.told->offset - relays.to_feed(now).time_since_epoch()),
            1ms);
  EXPECT_EQ(Set::clocks_at(*set.edges[0]), 2);

  EXPECT_LT(set.run(31s), 1ms);
  EXPECT_EQ(Set::clocks_at(*set.edges[0]), 1);
  set.expect_no_edge_lost_its_clock();
}

TEST(LentClocks, EdgesStayInStepWhileSourcesPauseAndEncodersAndFeedsComeAndGo) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Set set(seed);
    Random& random = set.network.random;
    set.network.loss = 0.02;
    const Names all{"a", "b", "c"};
    for (int step = 0; step < 8; ++step) {
      Station& source = *set.sources[random.next() % 2];
      Station& edge = *set.edges[1 + (random.next() % 4)];
      const std::string& feed = all[random.next() % 3];
      if (random.next() % 2 == 0) {
        source.frozen_until = set.network.now + from_seconds(random.between(0.2, 4));
      } else {
        for (Station* one : set.sources) one->idle.clear();
        source.idle = {feed};
      }
      edge.node.set_feeds(set.local(edge), feeds_named({feed}));
      ASSERT_LT(set.run(from_seconds(random.between(0.5, 8))), 2ms) << seed << edge.log();
    }
    EXPECT_LT(set.run(16s), 2ms) << seed;
    EXPECT_EQ(Set::clocks_at(*set.edges[0]), set.leaders()) << seed << set.edges[0]->log();
    set.expect_no_edge_lost_its_clock();
  }
}

}  // namespace
}  // namespace lockstep::test
