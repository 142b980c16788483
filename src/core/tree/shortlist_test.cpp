#include "core/tree/shortlist.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// Four relays in each of three regions, and a source in "na".
class ShortlistTest : public testing::Test {
 protected:
  ShortlistTest() {
    for (const std::string region : {"na", "eu", "as"}) {
      for (int number = 0; number < 4; ++number) {
        const NodeId id = node_id(fmt::format("{}-{}", region, number));
        servers.push_back({id, Role::kRelay, region});
        states[id] = RelayState{
            .work = RelayState::Work{.round_trip = to_millis16(region == "as" ? 220ms : 90ms)}};
      }
    }
  }

  void add_edges(const std::string& relay, const std::string& home, std::uint16_t count) {
    states.at(node_id(relay))->work->takers.push_back({region_of({}, home), count});
  }
  void run_for(Duration time) {
    for (const LocalTime end = now + time; now < end; now += 100ms) {
      for (const auto& [id, state] : states) lister.hear(now, id, state);
      RelayLoads loads = other_loads;
      lister.review(now, {servers, policy, "na", 10e6}, list, loads);
    }
  }
  [[nodiscard]] std::map<std::string, int> by_region() const {
    std::map<std::string, int> counts;
    for (const NodeId id : list)
      ++counts[std::ranges::find(servers, id, &Router::Server::id)->region];
    return counts;
  }

  LocalTime now{1h};
  std::vector<Router::Server> servers;
  std::map<NodeId, std::optional<RelayState>> states;
  Policy policy;
  RelayLoads other_loads;
  Shortlister lister;
  std::vector<NodeId> list;
};

TEST_F(ShortlistTest, FollowsTheEdgesHomesAndNotTheirSuppliers) {
  run_for(1s);
  EXPECT_THAT(list, IsEmpty());
  add_edges("as-0", "eu", 2);
  run_for(1s);
  EXPECT_THAT(by_region(), ElementsAre(Pair("eu", 2), Pair("na", 1)));
  add_edges("as-0", "as", 1);
  run_for(12s);
  EXPECT_THAT(by_region(), ElementsAre(Pair("as", 2), Pair("eu", 2)));
}

TEST_F(ShortlistTest, TakersBesideTheSourceHaveAReserveInTheNextRegion) {
  add_edges("na-0", "na", 2);
  run_for(1s);
  EXPECT_THAT(by_region(), ElementsAre(Pair("eu", 1), Pair("na", 2)));
}

TEST_F(ShortlistTest, TheSourceIsALoneEdgesReserve) {
  add_edges("eu-0", "eu", 1);
  run_for(1s);
  EXPECT_THAT(by_region(), ElementsAre(Pair("eu", 2)));
}

TEST_F(ShortlistTest, ManyEdgesOrThinUplinksGetMoreRelays) {
  add_edges("eu-0", "eu", 30);
  add_edges("as-0", "as", 4);
  for (int number = 0; number < 4; ++number)
    states[node_id(fmt::format("as-{}", number))]->uplink_kbps = 100'000;
  run_for(1s);
  EXPECT_THAT(by_region(), ElementsAre(Pair("as", 4), Pair("eu", 3)));
}

TEST_F(ShortlistTest, LeavesOutRelaysThatAreFullOrHaveOtherFeeds) {
  add_edges("eu-0", "eu", 1);
  other_loads[node_id("eu-0")] = 20e6;
  states[node_id("eu-1")]->work->load_percent = 90;
  run_for(1s);
  EXPECT_THAT(list, testing::IsSupersetOf({node_id("eu-2"), node_id("eu-3")}));
}

TEST_F(ShortlistTest, ANewLeaderKeepsTheListUntilItHasHeardTheRelays) {
  add_edges("eu-0", "eu", 1);
  run_for(1s);
  const std::vector<NodeId> before = list;
  lister = {};
  lister.stand_by(now);
  const auto all = std::exchange(states, {});
  run_for(2s);
  EXPECT_EQ(list, before);
  states = all;
  run_for(20s);
  EXPECT_EQ(list, before);
}

TEST_F(ShortlistTest, ThereIsNoneWhileARelayIsOfAnOlderRelease) {
  add_edges("eu-0", "eu", 2);
  const auto upgraded = std::exchange(states[node_id("as-3")], std::nullopt);
  run_for(1s);
  EXPECT_THAT(list, IsEmpty());
  states[node_id("as-3")] = upgraded;
  run_for(1s);
  EXPECT_EQ(list.size(), 3);
}

}  // namespace
}  // namespace lockstep
