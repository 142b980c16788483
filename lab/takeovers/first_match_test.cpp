// A feed that no edge has taken yet, in a set that splits about when its first match begins.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr int kInputFrames = 1400;

/// A relay or an edge that starts with no feed.
class Bystander final : public TestNode {
 public:
  Bystander(TestNetwork& test_network, const std::string& name, Role role)
      : TestNode(test_network, test_network.new_address(),
                 {.settings = {.region = "here"},
                  .credentials = test_credentials(name, role),
                  .seed = seed_of(name)}) {}

  void take_feed() { node.set_feeds(network.now, {{}}); }

  std::vector<FramePtr> played;

 private:
  LocalTime read_input(LocalTime /*now*/) override { return kNever; }
  void play(const std::string& /*feed*/, const FramePtr& frame) override {
    played.push_back(frame);
  }
};

/// Two sources with an encoder each, and the nodes that are linked to them.
class IdleSet {
 public:
  IdleSet(std::uint64_t seed, size_t relay_count, size_t edge_count) : network(seed) {
    source.input = encode_frames(1, 10s, kInputFrames);
    standby.input = encode_frames(2, 2h, kInputFrames);
    source.join({standby.address});
    standby.join({source.address});
    for (size_t relay = 0; relay < relay_count; ++relay) add(Role::kRelay);
    for (size_t edge = 0; edge < edge_count; ++edge) edges.push_back(&add(Role::kEdge));
    network.tamper = [this](const Datagram& sent) {
      return far_side.contains(sent.from) == far_side.contains(sent.to) && sent.to != deaf;
    };
  }

  Bystander& add(Role role) {
    Bystander& added = others.emplace_back(network, "node-" + std::to_string(others.size()), role);
    added.node.set_join(servers_);
    if (role == Role::kRelay) servers_.push_back(added.address);
    return added;
  }
  void begin_match() const {
    for (Bystander* edge : edges) edge->take_feed();
  }

  /// Runs for a second, and says whether every edge played in it.
  bool all_play() {
    for (Bystander* edge : edges) edge->played.clear();
    network.run_for(1s);
    return std::ranges::all_of(edges, [](const Bystander* edge) { return !edge->played.empty(); });
  }

  /// How often edges have aired pictures of both encoders for one moment.
  [[nodiscard]] int clashes() const {
    std::set<std::pair<FeedTime, bool>> aired;
    for (const Bystander* edge : edges) {
      for (const FramePtr& frame : edge->played)
        aired.emplace(frame->capture, std::ranges::count(source.input, frame->bytes) > 0);
    }
    int count = 0;
    std::optional<std::pair<FeedTime, bool>> last;
    for (const auto& [capture, is_first] : aired) {
      count +=
          last && last->second != is_first && capture <= last->first + (kFrameTime / 2) ? 1 : 0;
      last = {capture, is_first};
    }
    return count;
  }

  TestNetwork network;
  Machine source{network, "source", Role::kSource};
  Machine standby{network, "standby", Role::kSource};
  std::deque<Bystander> others;
  std::vector<Bystander*> edges;
  std::set<Address> far_side;
  std::optional<Address> deaf;

 private:
  std::vector<Address> servers_{source.address, standby.address};
};

class FirstMatch : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, FirstMatch, testing::Range(0, 36));

TEST_P(FirstMatch, HasOneLeaderInASplit) {
  Random random(mix(GetParam()));
  IdleSet set(GetParam(), random.below(3), 2 + random.below(2));
  set.network.one_way = std::chrono::milliseconds(2 + random.below(60));
  set.network.loss = random.between(0, 0.03);
  set.network.run_for(6s);
  // An edge that asks for the feed and hears no answer never votes.
  if (random.chance(0.4)) {
    Bystander& passing = set.add(Role::kEdge);
    set.network.run_for(1s);
    passing.take_feed();
    set.network.run_until([&] { return passing.node.feed()->signed_epoch() != nullptr; }, 2s);
    set.network.run_for(set.network.one_way * random.below(5));
    set.deaf = passing.address;
    set.network.run_for(std::chrono::milliseconds(random.below(6000)));
  }
  const auto split = [&] {
    set.far_side = {set.standby.address, set.edges.back()->address};
    for (const Bystander& other : set.others) {
      if (&other != set.edges.front() && random.chance(0.5)) set.far_side.insert(other.address);
    }
  };
  const bool is_split_first = random.chance(0.5);
  is_split_first ? split() : set.begin_match();
  set.network.run_for(std::chrono::milliseconds(random.below(is_split_first ? 3000 : 1200)));
  is_split_first ? set.begin_match() : split();
  set.network.run_for(7s);
  EXPECT_EQ(set.clashes(), 0) << set.source.log() << set.standby.log();

  set.far_side.clear();
  set.network.run_for(5s);
  EXPECT_TRUE(set.all_play()) << set.source.log() << set.standby.log();
}

TEST(IdleSet, PlaysItsFirstMatchWithoutTheStandby) {
  IdleSet set(1, 1, 2);
  set.network.run_for(6s);
  set.far_side = {set.standby.address};
  set.network.run_for(3s);
  set.begin_match();
  set.network.run_for(3s);
  EXPECT_TRUE(set.all_play());
  EXPECT_EQ(set.source.count("no_lease"), 0);
}

TEST(IdleSet, PlaysItsFirstMatchWithoutTheFirstSource) {
  IdleSet set(1, 1, 2);
  set.network.run_for(6s);
  set.far_side = {set.source.address};
  set.network.run_for(3s);
  set.begin_match();
  set.network.run_for(5s);
  EXPECT_TRUE(set.all_play());
  EXPECT_EQ(set.standby.count("no_lease"), 0) << set.standby.log();
}

TEST(IdleSet, NeedsTheOverrideIfTheFirstSourceHasNeverBeenHeard) {
  IdleSet set(1, 1, 2);
  set.far_side = {set.source.address};
  set.begin_match();
  set.network.run_for(9s);
  EXPECT_FALSE(set.all_play());
  EXPECT_EQ(set.standby.count("no_lease"), 1) << set.standby.log();
  EXPECT_THAT(set.standby.log(), testing::HasSubstr("yet to meet"));
  ASSERT_TRUE(set.standby.node.feed()->override_lease(set.network.now));
  set.network.run_for(3s);
  EXPECT_TRUE(set.all_play());
}

}  // namespace
}  // namespace lockstep::test::races
