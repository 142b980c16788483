// Dishonest nodes with genuine keys, among honest ones, in virtual time.

#include <gmock/gmock.h>

#include "core/feed/messages.h"
#include "core/feed/parity.h"
#include "core/tree/messages.h"
#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

class IntrudersTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  /// Until every edge plays, with the first one on the north relay.
  void start() {
    cluster.network.run_for(6s);
    cluster.order({.kind = RecordKind::kPin, .subject = "edge-0", .argument = "north"});
    cluster.network.run_for(6s);
    ASSERT_EQ(edge.parent(), "north");
    for (VirtualNode* node : cluster.edges) ASSERT_FALSE(node->played.empty());
    for (VirtualNode& node : cluster.nodes) node.events.clear();
  }

  void expect_unharmed(const VirtualNode& node) {
    EXPECT_EQ(node.status().frames_missed, 0) << node.log();
    EXPECT_EQ(node.status().state, NodeState::kLive);
    EXPECT_TRUE(cluster.output_is_genuine());
  }

  Cluster cluster{4, GetParam()};
  VirtualNode& edge = *cluster.edges[0];
  Tap& tap = cluster.tap(cluster.north, edge);
};

INSTANTIATE_TEST_SUITE_P(Seeds, IntrudersTest, ::testing::Values(1, 2, 3));

TEST_P(IntrudersTest, ARelayThatAltersFramesIsLeftForTheStandby) {
  start();
  tap.as_upper.rewrite = alter_frames;
  cluster.network.run_for(1s);
  EXPECT_EQ(edge.parent(), "south");
  cluster.network.run_for(60s);
  EXPECT_GT(edge.status().frames_rejected, 0);
  expect_unharmed(edge);
}

TEST_P(IntrudersTest, ARelayThatPassesOnBeaconsButNoFramesIsLeft) {
  start();
  tap.as_upper.rewrite = [](Bytes& message) {
    const auto type = static_cast<FeedMessage>(message[0]);
    if (type == FeedMessage::kData || type == FeedMessage::kParity) {
      message.resize(kDataHeadBytes);
    }
  };
  cluster.network.run_for(30s);
  expect_unharmed(edge);
}

TEST_P(IntrudersTest, ARelayThatGarblesEverythingCostsAtMostAMoment) {
  start();
  tap.as_upper.rewrite = [this](Bytes& message) {
    Random& random = cluster.network.random;
    message[random.below(std::min<size_t>(message.size(), 40))] ^= 1U << random.below(8);
  };
  cluster.network.run_for(30s);
  EXPECT_TRUE(cluster.output_is_genuine());
  EXPECT_LE(edge.status().frames_missed, 12);
  EXPECT_EQ(edge.status().state, NodeState::kLive);
  for (size_t i = 1; i < cluster.edges.size(); ++i) expect_unharmed(*cluster.edges[i]);
}

TEST_P(IntrudersTest, ARelayWhoseSymbolsFitTogetherButNeverEndAFrameIsLeft) {
  start();
  std::optional<Seq> first;
  tap.as_upper.rewrite = [&](Bytes& message) {
    if (static_cast<FeedMessage>(message[0]) == FeedMessage::kParity) message.clear();
    if (message.empty() || static_cast<FeedMessage>(message[0]) != FeedMessage::kData) return;
    Reader reader(ByteView(message).subspan(1));
    const auto head = reader.take<DataHead>();
    SymbolHeader header = SymbolHeader::read(reader, {});
    first = first.value_or(head.seq.nearest_to(kFirstCount) - header.index);
    header.payload_bytes = symbol_bytes_for(kDefaultPacketBytes) - SymbolHeader::kBytes;
    header.last = false;
    header.index = head.seq.nearest_to(kFirstCount) - *first;
    message = encode(FeedMessage::kData, head);
    Writer writer(message);
    header.write(writer);
    message.resize(message.size() + header.payload_bytes);
  };
  cluster.network.run_for(5s);
  EXPECT_EQ(edge.parent(), "south");
  expect_unharmed(edge);
}

TEST_P(IntrudersTest, ARelayCannotHideItsForgeriesAmongABackupsSymbols) {
  start();
  // In one frame in twenty it withholds a symbol, which the backup brings, and alters another.
  // It keeps sending that one, so as to get in first whenever the frame is thrown away.
  std::vector<Bytes> forgeries;
  tap.as_upper.rewrite = [&](Bytes& message) {
    for (const Bytes& forgery : forgeries) tap.as_upper.say(forgery);
    if (static_cast<FeedMessage>(message[0]) == FeedMessage::kParity) message.clear();
    if (message.empty() || static_cast<FeedMessage>(message[0]) != FeedMessage::kData) return;
    Reader reader(ByteView(message).subspan(1));
    const auto head = reader.take<DataHead>();
    const SymbolHeader header = SymbolHeader::read(reader, {});
    if (mix(head.seq.nearest_to(kFirstCount) - header.index) % 20 != 0) return;
    if (header.index == 0) {
      alter_frames(message);
      if (forgeries.size() < 8) forgeries.push_back(message);
    }
    if (header.index == 1) message.clear();
  };
  cluster.network.run_for(8s);
  EXPECT_EQ(edge.parent(), "south");
  expect_unharmed(edge);
}

/// The same symbol, altered, as the parity of a group with one member.
Bytes as_altered_parity(ByteView data) {
  Bytes parity(data.begin(), data.begin() + kDataHeadBytes);
  parity[0] = static_cast<std::uint8_t>(FeedMessage::kParity);
  Writer writer(parity);
  writer.put(std::uint8_t{0});
  write_members(writer, std::array<Seq, 1>{});
  const size_t head = parity.size();
  parity.resize(head + data.size() - kDataHeadBytes);
  add_multiple(MutableBytes(parity).subspan(head), parity_coefficient(0, 0),
               data.subspan(kDataHeadBytes));
  parity.back() ^= 1U;
  return parity;
}

TEST_P(IntrudersTest, ARelayThatIsNotTheParentCannotSpoilTheParentsFrames) {
  Tap& south = cluster.tap(cluster.south, edge);
  start();
  // The parent withholds one symbol, so that the other relay is asked for it and has been heeded.
  std::optional<Low24> withheld;
  const auto seq_of = [](ByteView message) {
    return Reader(message.subspan(1)).take<DataHead>().seq;
  };
  south.as_upper.rewrite = [&](Bytes& message) {
    if (channel_of(message[0]) == Channel::kFeed && seq_of(message) != withheld) message.clear();
  };
  tap.as_upper.rewrite = [&](Bytes& message) {
    const auto type = static_cast<FeedMessage>(message[0]);
    if (type == FeedMessage::kData && !withheld) withheld = seq_of(message);
    if (channel_of(message[0]) == Channel::kFeed && seq_of(message) == withheld) {
      message.clear();
    } else if (type == FeedMessage::kData) {
      // It gets in first with the second symbol of each frame, and with every repair of that.
      Reader symbol(ByteView(message).subspan(kDataHeadBytes));
      if (SymbolHeader::read(symbol, {}).index == 1) south.as_upper.say(as_altered_parity(message));
    }
  };
  cluster.network.run_for(20s);
  EXPECT_EQ(edge.parent(), "north");
  EXPECT_THAT(edge.log(), ::testing::Not(::testing::HasSubstr("moved")));
  expect_unharmed(edge);
}

TEST(Offers, OneFromBeforeTimeBeganDoesNotUpsetANodeWithoutAnEpoch) {
  Cluster cluster(1);
  VirtualNode& edge = *cluster.edges[0];
  cluster.tap(cluster.north, edge).as_upper.rewrite = [](Bytes& message) {
    if (static_cast<TreeMessage>(message[0]) != TreeMessage::kOffer) return;
    message = encode_message(TreeMessage::kOffer,
                             Offer{.sent = FeedTime{}, .frontier = {.capture = FeedTime{-1h}}});
  };
  cluster.network.run_for(10s);
  EXPECT_FALSE(edge.played.empty());
}

TEST_P(IntrudersTest, AnEpochSignedByAnExpiredSourceKeyMovesNothing) {
  start();
  const Epoch epoch = cluster.source.status().epoch;
  const Credentials old = test_credentials("old-source", Role::kSource, kTestDate - (24h * 730));
  const SignedEpoch signed_epoch{
      Signed<EpochStart>::by(old.signing_key(),
                             {2 * epoch + 1, TimelineId{9}, 100'000, 1000, old.certificate}),
      Signed<Beacon>::by(old.signing_key(),
                         {.epoch = 2 * epoch + 1, .time = FeedTime{100h}, .next_frame = 100'000})};
  tap.as_lower.say(encode_message(TreeMessage::kShow, signed_epoch));
  cluster.network.run_for(3s);
  EXPECT_EQ(cluster.source.status().epoch, epoch);
  expect_unharmed(edge);
}

TEST_P(IntrudersTest, AChildThatNaksEverythingHarmsNoOther) {
  start();
  const auto sent_in_ten_seconds = [](Cluster& in, const VirtualNode& node) {
    const std::uint64_t before = node.status().traffic.bytes_sent;
    in.network.run_for(10s);
    return node.status().traffic.bytes_sent - before;
  };
  const std::uint64_t usual = sent_in_ten_seconds(cluster, cluster.source);
  const double feed_bytes = cluster.source.status().feed_bps * 10 / 8;
  const std::uint64_t relayed = sent_in_ten_seconds(cluster, cluster.north);
  tap.as_lower.rewrite = nak_everything;
  EXPECT_LT(sent_in_ten_seconds(cluster, cluster.source), usual * 1.1);
  EXPECT_LT(sent_in_ten_seconds(cluster, cluster.north), relayed + (feed_bytes * 8));
  EXPECT_LE(cluster.north.events.size(), 20);
  for (const VirtualNode* node : cluster.edges) expect_unharmed(*node);
}

TEST(Roles, AnEdgeKeyCannotServeTheFeed) {
  for (const Role claimed : {Role::kRelay, Role::kSource}) {
    // The impostor runs a server's code, and all that it says is sealed with an edge's key.
    Cluster cluster(0);
    VirtualNode& impostor = claimed == Role::kRelay ? cluster.north : cluster.source;
    VirtualNode& victim = cluster.add("victim", Role::kEdge, {.join = {impostor.address}});
    Tap& tap = cluster.taps.emplace_back(
        cluster.network, Tap::End{test_credentials("impostor", Role::kEdge), impostor.address},
        Tap::End{victim.node.links().credentials(), victim.address});
    tap.as_lower.dialling.clear();
    cluster.tamper = [&](Datagram& datagram) {
      return datagram.from != victim.address || datagram.to == impostor.address;
    };
    // Everything that a real child is sent goes to the victim too.
    VirtualNode& child = cluster.add("child", Role::kEdge, {.join = {impostor.address}});
    cluster.tap(impostor, child).as_upper.rewrite = [&](Bytes& message) {
      tap.as_upper.say(message);
    };
    cluster.network.run_for(10s);
    ASSERT_NE(victim.node.links().find(node_id("impostor")), nullptr);
    EXPECT_FALSE(child.played.empty());
    EXPECT_TRUE(victim.played.empty());
    EXPECT_EQ(victim.parent(), "");
    EXPECT_EQ(victim.status().epoch, 0);
  }
}

TEST_P(IntrudersTest, FlippedBitsAndReplaysOnEveryPathCostNoFrame) {
  start();
  cluster.tamper = [this](Datagram& datagram) {
    Random& random = cluster.network.random;
    if (random.chance(0.05))
      cluster.network.inject({datagram.from, datagram.to, datagram.bytes, 50ms});
    if (random.chance(0.03)) datagram.bytes[random.below(datagram.bytes.size())] ^= 4U;
    if (random.chance(0.01)) datagram.bytes.resize(random.below(datagram.bytes.size()));
    return true;
  };
  cluster.network.run_for(20s);
  for (const VirtualNode* node : cluster.edges) expect_unharmed(*node);
  const LinkCounters counters = cluster.edges[1]->status().traffic;
  EXPECT_GT(counters.dropped_forged, 50);
  EXPECT_GT(counters.dropped_replayed, 50);
}

}  // namespace
}  // namespace lockstep::test
