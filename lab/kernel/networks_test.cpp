// Real processes on networks that the real kernel makes, set up as an operator would.

#include "lab/kernel/fixture.h"
#include "os/net/os_clock.h"

namespace lockstep::test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

using NetworksTest = KernelTest;

TEST_F(NetworksTest, AnEdgesNatChangesItsPortAndThenItsAddress) {
  add("source", kSource);
  add("north", kNorth, "join = '10.0.1.2:7000'");
  add_behind_nat("oslo", kOslo, "join = '10.0.2.2:7000'");
  start();
  change("oslo-nat", R"(ip -batch - <<END
      link set wan down
      link set wan up
      route add default via 10.0.4.1
END)");
  expect_no_frame_lost();
  renumber("oslo-nat", kOslo, 2, 9);
  expect_no_frame_lost();
}

TEST_F(NetworksTest, ARelayBehindAForwardedPortIsFoundAndFollowedByItsName) {
  internet->set_names("10.0.3.2 south.example");
  add("source", kSource);
  add("north", kNorth, "join = '10.0.1.2:7000'");
  add_behind_nat("south", kSouth, "join = '10.0.1.2:7000'\npublic_address = 'south.example:17000'");
  internet->at("south-nat", "nft add rule ip nat arriving udp dport 17000 dnat to 172.16.0.2:7000");
  add_behind_nat("oslo", kOslo, "join = '10.0.2.2:7000'");
  start("south");
  ASSERT_TRUE(cluster->eventually([&] { return cluster->parent("oslo") == "north"; }));
  // A set's first command waits for every server that is admitted, unless it begins without them.
  cluster->command("keepers source.toml --renew --key cup.admitting-key");
  cluster->command("pin source.toml oslo south");
  cluster->start("south");
  ASSERT_TRUE(cluster->logs("oslo", "from north to south"));
  cluster->clear_log("oslo");
  expect_no_frame_lost();

  renumber("south-nat", kSouth, 2, 9);
  ASSERT_TRUE(cluster->logs("oslo", "from south to north"));
  // Named any sooner, south may be found again before oslo has had reason to leave it.
  internet->set_names("10.0.3.9 south.example");
  EXPECT_TRUE(cluster->logs("oslo", "from north to south"));
  expect_no_frame_lost();
}

TEST_F(NetworksTest, AnEdgeFindsItsOnlyRelayAgainByName) {
  internet->set_names("10.0.2.2 north.example");
  add("source", kSource);
  add("north", kNorth, "join = '10.0.1.2:7000'");
  add_behind_nat("oslo", kOslo, "join = 'north.example:7000'");
  keep_oslo_from_the_source();
  start();
  renumber("north", kNorth, 2, 9);
  ASSERT_TRUE(cluster->logs("oslo", "\"stall\""));
  internet->set_names("10.0.2.9 north.example");
  const LocalTime named = local_now();
  ASSERT_TRUE(cluster->logs("oslo", "\"resume\""));
  RecordProperty("back_in_ms", std::to_string(to_ms(local_now() - named)));
  // Far sooner than the 30 s between look-ups while all is well.
  EXPECT_LT(local_now() - named, 15s);
  EXPECT_TRUE(cluster->plays("oslo") && cluster->is_genuine("oslo"));
}

TEST_F(NetworksTest, HostsWithSeveralAddressesAnswerFromTheRightOne) {
  add("source", kSource);
  add("north", kNorth, "join = '10.0.1.9:7000'");
  add_behind_nat("oslo", kOslo, "join = '10.0.2.9:7000'");
  internet->at("source", "ip address add 10.0.1.9/24 dev wan");
  internet->at("north", "ip address add 10.0.2.9/24 dev wan");
  keep_oslo_from_the_source();
  // Only the address that oslo was told of is open to it.
  internet->at_router("nft add rule inet router passing iifname oslo-nat ip daddr 10.0.2.2 drop");
  start();
  expect_no_frame_lost();
}

TEST_F(NetworksTest, EachHostInTurnLosesTheAddressThatItUses) {
  add("source", kSource, "latency = '800 ms'");
  add("north", kNorth, "join = '10.0.1.2:7000'");
  add("oslo", kOslo, "join = '10.0.2.2:7000'");
  start();
  for (const auto& [host, number] :
       {std::pair{"oslo", kOslo}, {"north", kNorth}, {"source", kSource}}) {
    renumber(host, number, 2, 9);
    expect_no_frame_lost();
  }
}

TEST_F(NetworksTest, Ipv6AloneCarriesTheFeedThroughTheSmallestMtuAndAChangeOfAddress) {
  internet->set_names("2001:db8:2::2 north.example\n10.0.2.2 north.example");
  add("source", kSource);
  add("north", kNorth, "join = '[2001:db8:1::2]:7000'");
  add("oslo", kOslo, "join = 'north.example:7000'");
  internet->at("oslo", "ip address del 10.0.4.2/24 dev wan");
  internet->at_router("ip link set oslo mtu 1280");
  internet->at_router("nft add rule inet router own icmpv6 type packet-too-big drop");
  start();
  change("oslo",
         "ip address add 2001:db8:4::9/64 dev wan; ip address del 2001:db8:4::2/64 dev wan");
  expect_no_frame_lost();
  EXPECT_THAT(cluster->log("oslo"), Not(HasSubstr("send_failed")));
}

TEST_F(NetworksTest, ARelayWithBothFamiliesIsListedWhereAnEdgeWithOnlyIpv4FindsIt) {
  internet->set_names("2001:db8:1::2 source.example\n10.0.1.2 source.example");
  add("source", kSource);
  add("north", kNorth, "join = 'source.example:7000'");
  add_behind_nat("oslo", kOslo, "join = 'source.example:7000'");
  // IPv6 would win a race.
  internet->at_router(
      "nft add rule inet router passing ip saddr 10.0.2.2 ip daddr 10.0.1.2 "
      "quota until 2500 bytes drop");
  // The kernel takes up to a second to bring IPv6 up on a new link.
  cluster->start("source");
  cluster->run_for(2s);
  start("source");
  EXPECT_THAT(cluster->doctor("oslo"), ContainsRegex("ok +reach +relay north at 10.0.2.2"));
  expect_no_frame_lost();
}

TEST_F(NetworksTest, ANameWithBothFamiliesWorksWhereIpv4IsBlocked) {
  internet->set_names("2001:db8:1::2 source.example\n10.0.1.2 source.example");
  add("source", kSource);
  add("oslo", kOslo, "join = 'source.example:7000'");
  internet->at_router("nft add rule inet router passing meta nfproto ipv4 drop");
  start();
  expect_no_frame_lost();
}

TEST_F(NetworksTest, ANarrowTunnelThatFragmentsJustWorks) {
  add("source", kSource);
  add("north", kNorth, "join = '10.0.1.2:7000'");
  add("oslo", kOslo, "join = '10.0.2.2:7000'");
  internet->at_router("ip route replace 10.0.4.0/24 dev oslo mtu lock 1000");
  internet->at_router("nft add rule inet router own ip protocol icmp drop");
  start();
  expect_no_frame_lost();
}

TEST_F(NetworksTest, APathThatSilentlyDropsLargePacketsIsNamedAndNeverLooksHealthy) {
  add("source", kSource, "packet_size = 1500");
  add("north", kNorth, "join = '[2001:db8:1::2]:7000'");
  add("oslo", kOslo, "join = '[2001:db8:2::2]:7000'");
  internet->at_router("nft add rule inet router own icmpv6 type packet-too-big drop");
  start();
  change("", "ip link set oslo mtu 1400");
  EXPECT_TRUE(cluster->logs("oslo", "the path from north drops large packets"));
  EXPECT_TRUE(cluster->logs("oslo", "\"stall\""));
  EXPECT_THAT(cluster->doctor("oslo"),
              ContainsRegex("BROKEN +size +The path from north .* drops those of 1500 bytes"));
  EXPECT_THAT(cluster->log("oslo"), Not(HasSubstr("\"resume\"")));
  change("", "ip link set oslo mtu 1500");
  EXPECT_TRUE(cluster->plays("oslo") && cluster->is_genuine("oslo"));
}

}  // namespace
}  // namespace lockstep::test
