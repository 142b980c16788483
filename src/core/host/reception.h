#pragma once

// What a node tells visitors: `lockstep doctor`, run with any admitted key. It passes an
// operator's commands on to the Control.

#include <functional>
#include <map>

#include "core/base/rate_limit.h"
#include "core/control/control.h"
#include "core/host/peer_feeds.h"
#include "core/link/message_type.h"
#include "core/link/router.h"
#include "core/node/status.h"

namespace lockstep {

class RemoteDesk;

inline constexpr size_t kLargestMessageBytes = kMaxPacketBytes - kIpUdpBytes - kSealBytes;

/// Each answer has the type of its question. kDescribe names a feed in both, or with an empty name
/// the one that best stands for the host.
enum class VisitType : std::uint8_t {
  kDescribe = static_cast<std::uint8_t>(Channel::kControl) + 8,
  kDirectory,
  kProbe,
};

/// The part of NodeStatus that bears on the promises elsewhere.
struct Description {
  NodeState state = NodeState::kStarting;
  Duration latency{};
  double feed_bps = 0;
  std::uint16_t packet_bytes = 0;
  std::optional<PathStatus> parent;
  std::optional<PathStatus> backup;
  bool survives_parent_death = false;
  std::uint32_t children = 0;
  std::optional<std::uint32_t> spare_children;
  ClockStatus clock;
  /// Left out for visitors, whose answer is one packet.
  std::vector<std::string> troubles;
  /// For a visitor who named the feed: it has a link to a source of it, so it could draw it.
  bool knows_source = false;

  static Description of(const NodeStatus& status);
  static auto fields(auto& self) {
    return std::tie(self.state, self.latency, self.feed_bps, self.packet_bytes, self.parent,
                    self.backup, self.survives_parent_death, self.children, self.spare_children,
                    self.clock, self.troubles, self.knows_source);
  }
};

/// A page of the feed's relays and sources. The question sets only `first`.
struct ServerPage {
  std::uint16_t first = 0;
  std::uint16_t total = 0;
  std::vector<Router::Server> servers;

  static auto fields(auto& self) { return std::tie(self.first, self.total, self.servers); }
};

/// Either way it may be padded, to try a packet size.
struct TrialPacket {
  std::uint16_t number = 0;
  std::uint16_t answer_bytes = 0;
  /// In the answer: the source's date, by the node's synchronized clock.
  std::optional<UtcTime> date;

  static auto fields(auto& self) { return std::tie(self.number, self.answer_bytes, self.date); }
};

class Reception final : public LinkListener {
 public:
  using StatusOf = std::function<NodeStatus(LocalTime, const std::string& feed)>;
  Reception(Links& links, Control& control, RemoteDesk& remote_desk, const PeerFeeds& peer_feeds,
            StatusOf status, std::function<std::span<const Router::Server>()> servers);

  void peer_up(LocalTime /*now*/, const Peer& /*peer*/) override {}
  void peer_down(LocalTime /*now*/, NodeId peer) override {
    visitors_.erase(peer);
    control_.peer_down(peer);
  }
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message) override;

 private:
  void refresh(LocalTime now);
  Bytes answer(LocalTime now, LocalTime arrived, ByteView question);
  const Bytes& describe(LocalTime now, const std::string& feed);

  Links& links_;
  Control& control_;
  RemoteDesk& remote_desk_;
  const PeerFeeds& peer_feeds_;
  StatusOf status_;
  std::function<std::span<const Router::Server>()> servers_;
  // In units of 128 bytes: 1 Mbps for each visitor, and 20 Mbps for all.
  std::map<NodeId, RateLimit> visitors_;
  RateLimit answers_{50us, 2048};
  LocalTime refreshed_ = kLongAgo;
  /// By feed, the answers since then: its name, its description, and how old a frame is here.
  std::map<std::string, Bytes> descriptions_;
  std::optional<UtcTime> date_when_refreshed_;
};

}  // namespace lockstep
