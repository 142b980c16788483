#include "core/host/attendance.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/host/messages.h"
#include "core/link/test_network.h"

namespace lockstep {
namespace {

class Member : public test::LinkHost {
 public:
  using LinkHost::LinkHost;

  LocalTime advance(LocalTime now) override {
    if (now >= tick_at_) {
      tick_at_ = now + 100ms;
      attendance.tick(own_time(now), own, plan);
      say_hello(now);
    }
    LinkHost::advance(own_time(now));
    return tick_at_;
  }
  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes bytes) override {
    LinkHost::receive(own_time(now), line, from, bytes);
  }
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path /*path*/,
                      ByteView message) override {
    if (HostMessage{message[0]} != HostMessage::kHello)
      attendance.handle_message(now, arrived, from, message);
  }

  Attendance attendance{links};
  CheckIn own{.progress = {1, 3, 200}};
  std::shared_ptr<const Rights> plan;
  double drift = 0;

 private:
  [[nodiscard]] LocalTime own_time(LocalTime now) const {
    return now + from_seconds(to_seconds(now.time_since_epoch()) * drift);
  }
  void say_hello(LocalTime now) {
    if (links.credentials().certificate.role == Role::kEdge || !hellos_.allow(now)) return;
    for (const Peer* peer : links.peers()) {
      if (peer->role() != Role::kEdge)
        links.send(own_time(now), peer->id, encode_message(HostMessage::kHello));
    }
  }

  LocalTime tick_at_ = kLongAgo;
  RateLimit hellos_{1s};
};

class AttendanceTest : public testing::Test {
 public:
  AttendanceTest() {
    start("main", Role::kSource, {});
    start("other", Role::kSource, {});
    start("east", Role::kRelay, {"main", "other"});
    start("west", Role::kRelay, {"main", "other"});
    start("oslo", Role::kEdge, {"east", "west"});
  }

  Member& start(const std::string& name, Role role, const std::vector<std::string>& servers) {
    Member& member = *(hosts[name] = std::make_unique<Member>(network, name, role));
    for (const std::string& server : servers) member.dialling.push_back(hosts.at(server)->address);
    plan.hosts.push_back({name, role});
    return member;
  }
  void run_for(Duration span) {
    const auto shared = std::make_shared<Rights>(plan);
    for (const auto& [name, host] : hosts) host->plan = shared;
    network.run_for(span);
  }
  AttendanceSheet::Row row(const std::string& name, const std::string& source = "main") {
    const auto place = std::ranges::find(plan.hosts, name, &Rights::Host::name);
    return hosts.at(source)->attendance.sheet().rows.at(place - plan.hosts.begin());
  }

  test::TestNetwork network;
  Rights plan;
  std::map<std::string, std::unique_ptr<Member>> hosts;
};

TEST_F(AttendanceTest, EverySourceKnowsWhoIsThereWhoHasGoneAndWhoNeverCame) {
  plan.hosts.push_back({"lima"});
  plan.hosts.push_back({"tv2@oslo"});
  start("rome", Role::kEdge, {"east", "west"});
  run_for(10s);
  EXPECT_TRUE(row("rome").is_present(network.now));
  hosts.erase("rome");
  run_for(12s);
  for (const char* source : {"main", "other"}) {
    for (const char* name : {"main", "other", "east", "west", "oslo", "tv2@oslo"})
      EXPECT_TRUE(row(name, source).is_present(network.now)) << name;
    EXPECT_FALSE(row("rome", source).is_present(network.now));
    EXPECT_NE(row("rome", source).heard_at, kLongAgo);
    EXPECT_EQ(row("lima", source).heard_at, kLongAgo);
  }
  EXPECT_EQ(row("oslo").last.servers, 2);
  EXPECT_EQ(row("oslo").last.round_trip_ms, 20);
}

TEST_F(AttendanceTest, ARelaysDeathOnLossyPathsHidesNoHost) {
  network.loss = 0.07;
  run_for(10s);
  hosts.erase("east");
  for (int second = 0; second < 600; ++second) {
    run_for(1s);
    ASSERT_TRUE(row("oslo").is_present(network.now)) << second;
  }
  EXPECT_EQ(row("oslo").last.servers, 1);
  EXPECT_NEAR(row("oslo").last.loss_percent, 14, 10);
}

TEST_F(AttendanceTest, ARelayThatHearsNoSourceGoesThroughAnother) {
  start("inland", Role::kRelay, {"east"});
  start("lima", Role::kEdge, {"inland"});
  run_for(8s);
  EXPECT_TRUE(row("lima").is_present(network.now));
}

TEST_F(AttendanceTest, AnEdgeTurnsToASourceOnlyForWantOfRelays) {
  start("rome", Role::kEdge, {"east", "west", "main"});
  run_for(10s);
  EXPECT_EQ(row("rome").last.servers, 2);
  hosts.erase("east");
  hosts.erase("west");
  for (int second = 0; second < 60; ++second) {
    run_for(1s);
    ASSERT_TRUE(row("rome").is_present(network.now)) << second;
  }
}

TEST_F(AttendanceTest, ANewDecisionIsToldWithinASecond) {
  run_for(10s);
  ++hosts.at("oslo")->own.progress.decisions;
  run_for(800ms);
  EXPECT_EQ(row("oslo").last.progress.decisions, 201);
}

TEST_F(AttendanceTest, OnlyAHostsOwnOscillatorIsDriftAndAQueueIsJitter) {
  start("rome", Role::kEdge, {"east", "west"}).drift = 2000e-6;
  hosts.at("east")->drift = -3000e-6;
  network.tamper = [this](test::Datagram& datagram) {
    if (datagram.to == hosts.at("oslo")->address)
      datagram.delay += from_ms(network.random.between(0, 200));
    return true;
  };
  for (const Duration span : {120s, 190s}) {
    run_for(span);
    EXPECT_NEAR(row("rome").last.drift_ppm, 1900, 110);
    EXPECT_EQ(row("rome").last.jitter_ms, 0);
    EXPECT_EQ(row("oslo").last.drift_ppm, 0);
    EXPECT_GT(row("oslo").last.jitter_ms, 30);
  }
}

TEST_F(AttendanceTest, AThousandHostsCostASourceUnderFortyPacketsASecond) {
  for (int edge = 0; edge < 1000; ++edge)
    start(fmt::format("edge-{}", edge), Role::kEdge, {edge % 2 == 0 ? "east" : "west"});
  run_for(15s);
  const LinkCounters before = hosts.at("main")->links.counters();
  run_for(10s);
  const LinkCounters& after = hosts.at("main")->links.counters();
  const std::uint64_t packets = (after.packets_received - before.packets_received) / 10;
  fmt::print("{} packets and {} bytes a second\n", packets,
             (after.bytes_received - before.bytes_received) / 10);
  EXPECT_LT(packets, 40);
  for (const AttendanceSheet::Row& one : hosts.at("main")->attendance.sheet().rows)
    ASSERT_TRUE(one.is_present(network.now));
}

TEST_F(AttendanceTest, AFullListOfOutputsReachesTheSourcesAndOneMoreIsUnknown) {
  OutputStates& output_states = hosts.at("oslo")->own.output_states = OutputStates::none();
  const auto site = [](size_t number) { return fmt::format("tv{}", number); };
  for (size_t number = 0; number <= OutputStates::kMost; ++number)
    output_states.add(site(number), "final", OutputState(number % 3));
  run_for(5s);
  const OutputStates told = row("oslo").last.output_states;
  for (size_t number = 0; number < OutputStates::kMost; ++number)
    EXPECT_EQ(told.find(site(number), "final"), OutputState(number % 3));
  EXPECT_EQ(told.find(site(OutputStates::kMost), "final"), std::nullopt);
  EXPECT_EQ(told.find(site(0), "studio"), std::nullopt);
  EXPECT_FALSE(told.is_whole());
}

TEST_F(AttendanceTest, EachChangeIsDueOnceItHasHadTimeToSpreadThoughMoreKeepComing) {
  Member& source = *hosts.at("main");
  run_for(10s);
  for (std::uint64_t made = 1; made < 8; ++made) {
    ++source.own.progress.decisions;
    run_for(2s);
    EXPECT_EQ(source.attendance.sheet().due.decisions, std::max<std::uint64_t>(200, 198 + made));
  }
}

}  // namespace
}  // namespace lockstep
