#pragma once

#include <deque>
#include <set>

#include "core/host/reception.h"
#include "core/ts/test_stream.h"
#include "lab/virtual/test_node.h"

namespace lockstep::test {

/// A whole node on a TestNetwork. A source has an encoder, which starts with it.
class VirtualNode final : public TestNode {
 public:
  VirtualNode(TestNetwork& test_network, const Address& own_address, const Credentials& credentials,
              NodeSettings settings, const FeedSettings& feed = {});

  /// Empty if there is none.
  [[nodiscard]] std::string parent() const { return status().parent.value_or(PathStatus{}).name; }
  const Certificate& certificate() { return node.links().credentials().certificate; }

  struct Played {
    FrameNumber number = 0;
    Duration latency{};
    Digest digest{};
  };
  std::vector<Played> played;
  /// The furthest that a frame has left from where the second one put it. Every oscillator here is
  /// true, so this is how far the node's clock has been moved.
  Duration most_moved{};
  bool encoding = true;
  /// Of each frame that the encoder made.
  std::set<Digest> encoded;
  Control& control = node.control();

 private:
  LocalTime read_input(LocalTime now) override;
  void play(const std::string& feed, const FramePtr& frame) override;

  Duration first_offset_{};
  ts::TestStream encoder_{{.picture_bytes = 3000, .keyframe_bytes = 12'000}};
};

/// Stands in the path between two nodes with the keys of both, and so can make either of them say
/// anything to the other. It is how a test turns an ordinary node into a dishonest one.
class Tap {
 public:
  struct End {
    Credentials credentials;
    Address address;
  };

  /// Speaks as one end to the other.
  class Face final : public LinkHost {
   public:
    Face(TestNetwork& test_network, const End& as, const End& to, Face& other);

    void say(ByteView message);
    void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                        ByteView message) override;

    /// May change each message that this face passes on; an empty one is dropped.
    std::function<void(Bytes&)> rewrite;

   private:
    friend class Tap;
    Address stands_for_;
    NodeId listener_;
    Face& other_;
  };

  Tap(TestNetwork& network, const End& upper, const End& lower);

  /// Call it for every datagram on the network.
  void reroute(Datagram& datagram) const;

  Face as_upper;
  Face as_lower;
};

/// A source, two relays and some edges, in virtual time.
class Cluster {
 public:
  explicit Cluster(size_t edge_count, std::uint64_t seed = 1);

  VirtualNode& add(const std::string& name, Role role, NodeSettings settings,
                   const FeedSettings& feed = {});
  /// With nothing on its disk. The reference stays good.
  void restart(VirtualNode& node, NodeSettings settings, const FeedSettings& feed = {});
  /// Before the two have met.
  Tap& tap(VirtualNode& upper, VirtualNode& lower);
  /// Gives a control or a revocation at the source.
  void order(const ControlRecord& record);
  /// Gives the source a new rights file.
  void state(const Rights& rights);

  /// Whether every edge has output only the encoder's frames, in rising order.
  [[nodiscard]] bool output_is_genuine() const;

  TestNetwork network;
  /// Sees each datagram before any tap does. False drops it.
  std::function<bool(Datagram&)> tamper;
  std::deque<VirtualNode> nodes;
  std::deque<Tap> taps;
  VirtualNode& source;
  VirtualNode& north;
  VirtualNode& south;
  std::vector<VirtualNode*> edges;
  RightsFile filed;
};

/// Makes a child's feedback claim that it lacks everything that the parent could still hold.
void nak_everything(Bytes& message);
/// Flips a bit in the payload of each packet of the feed.
void alter_frames(Bytes& message);

}  // namespace lockstep::test
