// What a dishonest relay can do with the messages and records that pass through it.

#include <gmock/gmock.h>

#include "core/tree/routes.h"
#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

/// A type that real telemetry does not use.
constexpr std::uint8_t kNote = static_cast<std::uint8_t>(Channel::kTelemetry) + 15;

Bytes note(const std::string& text) { return encode(kNote, text); }

class Inbox final : public NodeService {
 public:
  explicit Inbox(VirtualNode& host) { host.node.feed()->attach(Channel::kTelemetry, *this); }

  void handle_from_node(LocalTime /*now*/, const Sender& sender, ByteView message) override {
    if (message[0] != kNote) return;
    from_nodes.emplace_back(sender.id, decode<std::string>(message.subspan(1)).value_or("?"));
  }
  void handle_from_source(LocalTime /*now*/, ByteView message) override {
    if (message[0] != kNote) return;
    from_source.push_back(decode<std::string>(message.subspan(1)).value_or("?"));
  }
  void tick(LocalTime /*now*/) override {}

  std::vector<std::pair<NodeId, std::string>> from_nodes;
  std::vector<std::string> from_source;
};

/// The north relay is dishonest. The first edge is below it, and the second is not.
class HearsayTest : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.network.run_for(5s);
    cluster.order({.kind = RecordKind::kPin, .subject = "edge-0", .argument = "north"});
    cluster.order({.kind = RecordKind::kPin, .subject = "edge-1", .argument = "south"});
    cluster.network.run_for(7s);
    ASSERT_EQ(below.parent(), "north");
    ASSERT_EQ(apart.parent(), "south");
  }

  void send_up(VirtualNode& from, const std::string& text) {
    from.node.feed()->router().send_to_source(cluster.network.now, note(text));
    cluster.network.run_for(100ms);
  }
  void send_down(VirtualNode& to, const std::string& text) {
    cluster.source.node.feed()->router().send_from_source(cluster.network.now,
                                                          to.certificate().id(), note(text));
    cluster.network.run_for(100ms);
  }

  /// Keeps each routed message that ends in `text`, and lets it pass.
  static auto overhear(Bytes& kept, const std::string& text) {
    return [&kept, text](const Bytes& message) {
      if (text_of(message).ends_with(text)) kept = message;
    };
  }

  Cluster cluster{2};
  VirtualNode& below = *cluster.edges[0];
  VirtualNode& apart = *cluster.edges[1];
  Tap& above_north = cluster.tap(cluster.source, cluster.north);
  Tap& below_north = cluster.tap(cluster.north, below);
  Inbox at_source{cluster.source};
  Inbox at_below{below};
  Inbox at_apart{apart};
};

TEST_F(HearsayTest, ARelayCannotSpeakForAnotherNodeOrTakeItsAnswers) {
  const Credentials& north = cluster.north.node.links().credentials();
  RouteSealer sealer(north, cluster.source.certificate());
  const FeedTime far_ahead{kForever};
  const Certificate home_made =
      Authority{"cup", seed_of("north")}
          .admit("phantom", Role::kRelay, north.secret, kTestDate, kTestDate + 1h)
          .certificate;
  for (const Certificate& claimed : {apart.certificate(), north.certificate, home_made}) {
    for (const NodeId named : {apart.certificate().id(), node_id("phantom")}) {
      const Bytes text = note("invented");
      Bytes message = encode_message(
          TreeMessage::kUp,
          UpHead{{named}, Address{}, claimed, sealer.seal(Direction::kToSource, far_ahead, text)});
      Writer(message).raw(text);
      above_north.as_lower.say(message);
    }
  }
  cluster.network.run_for(50ms);
  send_down(apart, "answer");
  EXPECT_THAT(at_source.from_nodes, IsEmpty());
  EXPECT_THAT(at_apart.from_source, ElementsAre("answer"));
}

TEST_F(HearsayTest, ARelayCannotAlterOrRepeatWhatItPassesOn) {
  Bytes up;
  Bytes down;
  above_north.as_lower.rewrite = overhear(up, "report");
  below_north.as_upper.rewrite = overhear(down, "answer");
  send_up(below, "report");
  send_down(below, "answer");
  ASSERT_FALSE(up.empty() || down.empty());

  for (const auto& [face, message] :
       {std::pair{&above_north.as_lower, up}, {&below_north.as_upper, down}}) {
    face->say(message);
    for (size_t at = 1; at < message.size(); ++at) {
      Bytes altered = message;
      altered[at] ^= 1U;
      face->say(altered);
    }
  }
  cluster.network.run_for(100ms);
  EXPECT_THAT(at_source.from_nodes, ElementsAre(Pair(below.certificate().id(), "report")));
  EXPECT_THAT(at_below.from_source, ElementsAre("answer"));
}

TEST_F(HearsayTest, AMessageThatARelayHeldBackIsStale) {
  Bytes held;
  above_north.as_lower.rewrite = [&](Bytes& message) {
    if (text_of(message).ends_with("report")) held = std::exchange(message, {});
  };
  send_up(below, "report");
  cluster.network.run_for(11s);
  above_north.as_lower.say(held);
  send_up(below, "fresh");
  EXPECT_THAT(at_source.from_nodes, ElementsAre(Pair(below.certificate().id(), "fresh")));
}

TEST_F(HearsayTest, ARelayWhoseSumsKeepChangingDoesNotKeepARestartedSourceFromLeading) {
  cluster.restart(cluster.source, {});
  std::uint32_t count = 0;
  above_north.as_lower.rewrite = [&](Bytes& message) {
    const bool is_sums = channel_of(message[0]) == Channel::kControl && (message[0] & 0x0fU) < 2;
    if (!is_sums) return;
    using Sums = std::tuple<std::uint64_t, std::vector<std::uint32_t>, bool, Position>;
    auto [buckets, sums, is_established, position] =
        decode_body<Sums>(ByteView(message).subspan(1)).value();
    if ((buckets & 1U) == 0) sums.insert(sums.begin(), 0);
    sums.front() = ++count;
    message = encode_message(message[0], buckets | 1U, sums, is_established, position);
  };
  cluster.network.run_for(6s);
  const size_t played = apart.played.size();
  cluster.network.run_for(1s);
  EXPECT_GT(count, 5);
  EXPECT_GT(apart.played.size(), played + 20) << cluster.source.log();
}

}  // namespace
}  // namespace lockstep::test
