#include "core/control/control.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

using ::testing::ElementsAre;

class Member final : public LinkHost {
 public:
  using LinkHost::LinkHost;

  void peer_up(LocalTime now, const Peer& peer) override {
    LinkHost::peer_up(now, peer);
    control.peer_up(now, peer);
  }
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    ++control_messages;
    control.handle_message(now, from, message);
  }
  LocalTime advance(LocalTime now) override {
    if (now >= tick_at_) {
      tick_at_ = now + 100ms;
      control.tick(now);
    }
    return std::min(tick_at_, LinkHost::advance(now));
  }
  void issue(const ControlRecord& record, UtcTime date = kTestDate) {
    control.issue(network.now, date, record);
  }

  Policy policy;
  Control control{links, *this, [this] { policy = control.policy_for("cup"); }};
  int control_messages = 0;

 private:
  LocalTime tick_at_ = kLongAgo;
};

ControlRecord revocation_of(const std::string& name) {
  return ControlRecord::revocation(test_authority(), name, kTestDate);
}

ControlRecord latency_of(Duration latency) {
  return {.kind = RecordKind::kLatency, .latency = latency};
}

class ControlTest : public ::testing::Test {
 protected:
  ControlTest() {
    relay->dialling = {source.address, standby.address};
    edge.dialling = {relay->address};
    network.run_for(1s);
  }

  void restart_relay() {
    const Address address = relay->address;
    relay.emplace(network, test_credentials("relay", Role::kRelay), address);
  }

  TestNetwork network;
  Member source{network, "source", Role::kSource};
  Member standby{network, "standby", Role::kSource};
  std::optional<Member> relay{std::in_place, network, "relay"};
  Member edge{network, "edge", Role::kEdge};
};

TEST_F(ControlTest, ControlsReachTheEdgeAreLoggedAndCanBeUndone) {
  source.issue({.kind = RecordKind::kPin, .subject = "edge", .argument = "north"});
  source.issue({.kind = RecordKind::kBan, .subject = "south"});
  source.issue(latency_of(1500ms));
  source.issue({.kind = RecordKind::kOffAir});
  network.run_for(100ms);
  EXPECT_EQ(edge.policy.pinned_to, node_id("north"));
  EXPECT_EQ(relay->policy.pinned_to, std::nullopt);
  EXPECT_THAT(edge.policy.banned, ElementsAre(node_id("south")));
  EXPECT_EQ(standby.policy.latency, 1500ms);
  EXPECT_TRUE(edge.policy.off_air);
  EXPECT_EQ(edge.count_events("control"), 4);

  // From the other source, whose date is a year behind.
  standby.issue({.kind = RecordKind::kOffAir, .in_force = false}, kTestDate - (24h * 365));
  network.run_for(100ms);
  EXPECT_FALSE(edge.policy.off_air);
  EXPECT_FALSE(source.policy.off_air);
}

TEST_F(ControlTest, IsSilentWhileAllAgree) {
  network.run_for(10s);
  EXPECT_EQ(relay->control_messages, 2) << "each source asks once, as it starts";
  source.issue(latency_of(1s));
  network.run_for(2s);
  EXPECT_EQ(source.control.peers_behind(), 0);
  relay->control_messages = 0;
  network.run_for(60s);
  EXPECT_EQ(relay->control_messages, 0);
}

TEST_F(ControlTest, OnlyASourceControls) {
  EXPECT_THROW(relay->issue(latency_of(1s)), std::runtime_error);
  ControlRecord forged = latency_of(1s);
  forged.sign_as(edge.links.credentials());
  edge.links.send(network.now, relay->id(), encode(std::uint8_t{0x53}, forged));
  network.run_for(1s);
  EXPECT_EQ(relay->count_events("control_refused"), 1);
  EXPECT_EQ(relay->policy.latency, std::nullopt);
  EXPECT_THROW(source.issue(ControlRecord::revocation({"cup", seed_of("x")}, "edge", kTestDate)),
               std::runtime_error);
}

TEST_F(ControlTest, AnOldControlCannotBeReplayed) {
  source.issue(latency_of(1s));
  const Bytes old = source.control.take_unsaved().value();
  source.issue(latency_of(2s));
  network.run_for(1s);
  const ControlRecord replayed = decode<std::vector<ControlRecord>>(old).value().at(0);
  edge.links.send(network.now, relay->id(), encode(std::uint8_t{0x53}, replayed));
  network.run_for(1s);
  EXPECT_EQ(relay->policy.latency, 2s);
}

TEST_F(ControlTest, RevocationSurvivesARestartWithOrWithoutTheDisk) {
  source.issue(revocation_of("edge"));
  network.run_for(100ms);
  EXPECT_EQ(relay->links.find(edge.id()), nullptr);

  const Bytes saved = relay->control.take_unsaved().value();
  restart_relay();
  relay->control.restore(network.now, saved);
  network.run_for(10s);
  EXPECT_EQ(relay->ups, 0);
  EXPECT_GT(relay->links.counters().handshakes_refused, 0);

  restart_relay();
  relay->dialling = {source.address};
  network.run_for(1s);
  EXPECT_TRUE(relay->links.is_revoked(edge.links.credentials().certificate));
  EXPECT_EQ(relay->links.find(edge.id()), nullptr);
}

TEST_F(ControlTest, ControlsFallWithAStolenKeyButOutliveARenewedOne) {
  standby.issue(latency_of(20ms), UtcTime{kForever});
  source.issue({.kind = RecordKind::kBan, .subject = "south"});
  source.links.replace_credentials(network.now,
                                   test_credentials("source", Role::kSource, kTestDate + 1h));
  network.run_for(2s);
  edge.issue(revocation_of("standby"));
  edge.issue(revocation_of("source"));
  network.run_for(2s);
  for (const Member* member : {&source, &*relay, &edge}) {
    EXPECT_EQ(member->policy.latency, std::nullopt);
    EXPECT_THAT(member->policy.banned, ElementsAre(node_id("south")));
  }
}

TEST_F(ControlTest, AFullSetIsRelearnedAndOneMoreIsRefused) {
  for (size_t i = 0; i < RecordSet::kCapacity; ++i) source.issue(revocation_of(std::to_string(i)));
  EXPECT_THROW(source.issue(revocation_of("one-more")), std::runtime_error);
  network.run_for(30s);
  EXPECT_EQ(edge.control.listing(), source.control.listing());
}

TEST(ControlAtScale, ReachesAThousandNodesWithinSecondsOverBadPaths) {
  TestNetwork network;
  network.one_way = 190ms;
  network.loss = 0.1;
  std::deque<Member> members;
  members.emplace_back(network, "source", Role::kSource);
  for (size_t i = 1; i < 1000; ++i) {
    const bool is_relay = i <= 20;
    members.emplace_back(network, fmt::format("n{}", i), is_relay ? Role::kRelay : Role::kEdge)
        .dialling = {members[is_relay ? (i - 1) / 4 : 1 + (i % 20)].address};
  }
  network.run_for(2s);
  members[0].issue(revocation_of("thief"));
  const Certificate thief = test_credentials("thief", Role::kEdge).certificate;
  network.run_for(4s);
  EXPECT_TRUE(std::ranges::all_of(
      members, [&](const Member& member) { return member.links.is_revoked(thief); }));
}

}  // namespace
}  // namespace lockstep::test
