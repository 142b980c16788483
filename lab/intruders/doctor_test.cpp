// The doctor against a cluster with known ills, in virtual time.

#include <gmock/gmock.h>

#include "app/doctor/diagnosis.h"
#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

using ::testing::HasSubstr;
using enum Verdict;

class Visitor final : public TestHost, public DatagramSink {
 public:
  Visitor(TestNetwork& test_network, const Address& own, const Credentials& credentials,
          const Address& join, const std::vector<std::string>& feeds)
      : TestHost(test_network, own),
        survey(credentials, digest_of(encode(network.random.next())), *this, {join}, network.now,
               {LineSettings{}}, feeds.empty() ? std::vector<std::string>{""} : feeds) {}

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    survey.handle_datagram(now, now, line, from, datagram);
  }
  LocalTime advance(LocalTime now) override {
    if (now >= due_) {
      due_ = now + Survey::kStep;
      survey.advance(now);
    }
    return due_;
  }
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    return post(line, to, size);
  }

  Survey survey;

 private:
  LocalTime due_ = kLongAgo;
};

class DoctorTest : public ::testing::Test {
 protected:
  DoctorTest() { cluster.network.run_for(8s); }

  /// What is said at `level` or worse.
  std::string examine(Verdict level) {
    Visitor visitor(cluster.network, here, credentials, cluster.north.address, facts.feeds);
    EXPECT_TRUE(cluster.network.run_until([&] { return visitor.survey.done(); }, 15s));
    facts.certificate = credentials.certificate;
    facts.visits = visitor.survey.visits();
    std::ranges::copy(visitor.survey.refusals(), std::back_inserter(facts.failures));
    std::string said;
    for (const Finding& finding : diagnose(facts)) {
      if (finding.verdict >= level) said += std::string(finding.topic) + ": " + finding.text + "\n";
    }
    return said;
  }

  Cluster cluster{3};
  const Address here = cluster.network.new_address();
  Credentials credentials = test_credentials("edge-0", Role::kEdge);
  Facts facts{.host_date_offset = kTestDate.time_since_epoch(),
              .host_date = kTestDate,
              .socket_buffer_bytes = 8 << 20};
};

TEST_F(DoctorTest, FindsEveryServerAndLeavesTheRunningNodeAlone) {
  const std::string said = examine(kFine);
  for (const char* name : {"source source", "relay north", "relay south"}) {
    EXPECT_THAT(said, HasSubstr(name));
  }
  EXPECT_THAT(said, HasSubstr("20 ms there and back, 0% lost"));
  EXPECT_THAT(said, HasSubstr("is near enough"));
  EXPECT_EQ(examine(kBroken), "");
  EXPECT_EQ(cluster.edges[0]->status().frames_missed, 0);
  EXPECT_EQ(cluster.edges[0]->status().failovers, 0);
}

TEST_F(DoctorTest, NamesAPathThatDropsLargePackets) {
  cluster.tamper = [this](Datagram& datagram) {
    return datagram.to != here || datagram.from != cluster.south.address ||
           datagram.bytes.size() < 1100;
  };
  EXPECT_THAT(examine(kBroken), HasSubstr("size: The path from south passes small packets"));
}

TEST_F(DoctorTest, TriesTheFeedsOwnPacketSize) {
  cluster.tamper = [this](Datagram& datagram) {
    return datagram.to != here || datagram.bytes.size() + kIpUdpBytes <= 1380;
  };
  EXPECT_THAT(examine(kFine), HasSubstr("1280 bytes pass both ways; those of 1500 would not"));
  cluster.add("second", Role::kSource, {.join = {cluster.north.address}}, {.packet_bytes = 1400});
  cluster.network.run_for(5s);
  cluster.source.encoding = false;
  cluster.network.run_for(5s);
  EXPECT_THAT(examine(kBroken), HasSubstr("drops those of 1400 bytes"));
}

TEST_F(DoctorTest, HeavyLossIsNotTakenForAPacketSizeLimit) {
  cluster.network.loss = 0.25;
  EXPECT_THAT(examine(kRisk), HasSubstr("hold only to 10%"));
  EXPECT_EQ(examine(kBroken), "");
}

TEST_F(DoctorTest, PassesOnTheNodesVerdictOnAThinLineAndDoesNotBlameTheMtu) {
  cluster.tamper = [this](Datagram& datagram) {
    return datagram.to != here || datagram.bytes.size() < 1100;
  };
  const VirtualNode& thin =
      cluster.add("thin", Role::kEdge, {.join = {cluster.north.address}, .downlink_bps = 500e3});
  cluster.network.run_for(6s);
  facts.running = Description::of(thin.status());
  EXPECT_EQ(examine(kBroken),
            "node: the stated downlink is too thin for the feed and its repairs\n");
}

TEST_F(DoctorTest, NamesARelayBehindAFirewall) {
  cluster.tamper = [this](Datagram& datagram) {
    return datagram.from != here || datagram.to != cluster.south.address;
  };
  const std::string said = examine(kRisk);
  EXPECT_THAT(said, HasSubstr("No link to the relay at " + cluster.south.address.to_string()));
  EXPECT_THAT(said, HasSubstr("no other relay to go to"));
}

TEST_F(DoctorTest, FindsTimeToAskAFarBackupUnlessTheFeedIsAlreadyOld) {
  cluster.tamper = [this](Datagram& datagram) {
    if (datagram.to == here || datagram.from == here) {
      const Address& other = datagram.to == here ? datagram.from : datagram.to;
      datagram.delay = other == cluster.north.address ? 150ms : 350ms;
    }
    return true;
  };
  EXPECT_THAT(examine(kFine), HasSubstr("south is near enough to be asked in time"));
  cluster.restart(cluster.source, {}, {.encoder_delay = 500ms});
  cluster.network.run_for(15s);
  EXPECT_THAT(examine(kFine), HasSubstr("south has to send the feed all the time"));
  facts.settings.downlink_bps = 100e3;
  EXPECT_THAT(examine(kRisk), HasSubstr("which this host lacks"));
  cluster.restart(cluster.source, {}, {.encoder_delay = 900ms});
  cluster.network.run_for(15s);
  EXPECT_THAT(examine(kRisk), HasSubstr("south, is too far"));
}

TEST_F(DoctorTest, ARelayHasRoomOnlyForEdgesThatWouldEachGetTheirShare) {
  const double feed_bps = cluster.north.status().feed_bps;
  for (const auto& [feeds, edges] : {std::pair{14.0, 9U}, std::pair{15.0, 10U}}) {
    cluster.restart(cluster.north,
                    {.join = {cluster.source.address}, .uplink_bps = feeds * feed_bps});
    cluster.network.run_for(10s);
    const NodeStatus status = cluster.north.status();
    EXPECT_EQ(status.children.size() + status.spare_children.value(), edges);
  }
  EXPECT_THAT(examine(kFine), HasSubstr("needs an uplink of 1.45 feeds"));
}

TEST_F(DoctorTest, CountsTheEncodersDelayAgainstTheLatency) {
  cluster.restart(cluster.source, {}, {.encoder_delay = 1100ms});
  cluster.network.run_for(15s);
  EXPECT_THAT(examine(kFine), ::testing::ContainsRegex("The feed takes 11[0-9][0-9] ms"));
}

TEST_F(DoctorTest, NamesUnevenPaths) {
  cluster.tamper = [this](Datagram& datagram) {
    if (datagram.to == here && datagram.from == cluster.south.address) datagram.delay = 70ms;
    return true;
  };
  EXPECT_THAT(examine(kRisk), ::testing::ContainsRegex("differs by up to (29|30)\\..*are uneven"));
}

TEST_F(DoctorTest, NamesASourceThatHasStopped) {
  cluster.tamper = [this](Datagram& datagram) { return datagram.from != cluster.source.address; };
  cluster.network.run_for(3s);
  EXPECT_THAT(examine(kBroken), HasSubstr("none of them has the feed"));
}

TEST_F(DoctorTest, FindsNoRiskOnLongPathsWithOrdinaryLoss) {
  cluster.network.one_way = 100ms;
  cluster.network.loss = 0.07;
  cluster.network.run_for(10s);
  for (int visit = 0; visit < 10; ++visit) EXPECT_EQ(examine(kRisk), "");
}

TEST_F(DoctorTest, SaysThatRootsBuffersMayNotBeTheNodes) {
  facts.plain_socket_buffer_bytes = 20'000;
  EXPECT_THAT(examine(kUnknown), HasSubstr("another user gets only 20 kB"));
}

TEST_F(DoctorTest, TellsARelayOfACardThatDoesNotSegment) {
  facts.cards_that_do_not_segment = {"eth7"};
  EXPECT_THAT(examine(kFine), testing::Not(HasSubstr("eth7")));
  credentials = test_credentials("new-relay", Role::kRelay);
  EXPECT_THAT(examine(kFine), HasSubstr("ethtool -K eth7 tx-udp-segmentation on"));
}

TEST_F(DoctorTest, JudgesEachFeedThatTheEdgeTakesAndNoOther) {
  facts.settings.downlink_bps = 1e3;
  facts.feeds = {"unpublished"};
  std::string said = examine(kBroken);
  EXPECT_THAT(said, HasSubstr("none of them has the feed"));
  EXPECT_THAT(said, testing::Not(HasSubstr("downlink")));
  facts.feeds.push_back(credentials.certificate.feed);
  said = examine(kFine);
  EXPECT_THAT(said, HasSubstr("unpublished: Nodes answer, but none"));
  EXPECT_THAT(said, HasSubstr(credentials.certificate.feed + ": The feed takes"));
  EXPECT_THAT(said, HasSubstr("is too little for feeds"));
}

TEST_F(DoctorTest, AnEdgeThatIsWaitingForItsRightIsNotBroken) {
  facts.running = Description{.state = NodeState::kNoRight};
  EXPECT_EQ(examine(kBroken), "");
  EXPECT_THAT(examine(kUnknown), HasSubstr("no right to a feed now"));
}

TEST_F(DoctorTest, NamesARevokedKey) {
  cluster.order(ControlRecord::revocation(test_authority(), "edge-0", kTestDate));
  cluster.network.run_for(1s);
  EXPECT_THAT(examine(kBroken), HasSubstr("revoked"));
}

TEST_F(DoctorTest, NamesTheHostsOwnIlls) {
  facts.socket_buffer_bytes = 20'000;
  facts.timer.worst = 12ms;
  facts.settings.trusted_clock = true;
  facts.host_date_offset += 37s;
  facts.host_date += 37s;
  credentials = test_credentials("old", Role::kEdge, kTestDate - (24h * 360));
  const std::string said = examine(kRisk);
  for (const char* ill : {"rmem_max", "frames are skipped", "GNSS", "It expires"}) {
    EXPECT_THAT(said, HasSubstr(ill));
  }
}

Visit relay(const char* name, std::uint32_t children, std::uint32_t room) {
  return {.certificate = test_credentials(name, Role::kRelay).certificate,
          .description =
              Description{.state = NodeState::kLive, .children = children, .spare_children = room},
          .round_trip = 10ms};
}

TEST(Diagnosis, LooksAtTheRelayThatIsHardestToReplaceAndNotTheBusiest) {
  Facts facts{.certificate = test_credentials("oslo", Role::kEdge).certificate};
  facts.visits = {relay("large", 10, 50), relay("full", 12, 0)};
  EXPECT_THAT(
      diagnose(facts).back().text,
      HasSubstr("If large dies, other relays must take 10 more, and they have room for 0."));
}

TEST(Diagnosis, ARelayThatNobodyAsksForTheFeedIsBrokenOnlyIfItKnowsNoSource) {
  Facts facts{.certificate = test_credentials("oslo", Role::kEdge).certificate};
  facts.visits = {relay("a", 0, 5)};
  for (const bool knows_source : {true, false}) {
    facts.visits[0].description = {.state = NodeState::kIdle, .knows_source = knows_source};
    const std::vector<Finding> findings = diagnose(facts);
    EXPECT_EQ(std::ranges::find(findings, "latency", &Finding::topic)->verdict,
              knows_source ? kUnknown : kBroken);
  }
}

TEST(Diagnosis, ARelayThatReachesOnlyItselfHasTriedNoPath) {
  Facts facts{.certificate = test_credentials("a", Role::kRelay).certificate};
  facts.visits = {relay("a", 0, 5)};
  const std::vector<Finding> findings = diagnose(facts);
  EXPECT_THAT(findings.back().text, HasSubstr("No relay or source can be reached"));
  EXPECT_EQ(std::ranges::count(findings, "size", &Finding::topic), 0);
}

TEST(Diagnosis, WeighsARelaysChildrenAgainstTheOthersRoom) {
  for (const auto& [room, verdict] : {std::pair{7U, kRisk}, std::pair{8U, kFine}}) {
    Facts facts{.certificate = test_credentials("a", Role::kRelay).certificate};
    facts.visits = {relay("a", 15, 50), relay("b", 20, 7), relay("c", 1, room)};
    const std::vector<Finding> findings = diagnose(facts);
    EXPECT_EQ(findings.back().topic, "capacity");
    EXPECT_EQ(findings.back().verdict, verdict);
  }
}

}  // namespace
}  // namespace lockstep::test
