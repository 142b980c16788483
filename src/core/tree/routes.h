#pragma once

// Passes messages up along parents to the leading source, and back down the way that they came.
//
// Relays are trusted with nothing. Each message is sealed from end to end, and carries its own way:
// each relay adds where it got it from, and the source sends its answers back along the way of the
// node's last genuine message. So a relay can lose what passes through it, and do nothing else.

#include <unordered_map>

#include "core/base/rate_limit.h"
#include "core/tree/directory.h"
#include "core/tree/route_seal.h"

namespace lockstep {

class RoutedListener {
 public:
  virtual ~RoutedListener() = default;
  /// `message` is not empty.
  virtual void handle_from_node(LocalTime now, const Sender& sender, ByteView message) = 0;
  virtual void handle_from_source(LocalTime now, ByteView message) = 0;
};

/// Follows TreeMessage::kUp, and is followed by the message.
struct UpHead {
  /// The sender, and then each relay but the last. The sender leaves it empty.
  std::vector<NodeId> way;
  /// The sender's, as its parent sees it.
  std::optional<Address> address;
  /// The sender's, until the source has answered.
  std::optional<Certificate> certificate;
  RouteSeal seal;
  /// It has not gone by the sender's parent, so answers should keep to the way that they have.
  bool is_aside = false;

  static auto fields(auto& self) {
    return std::tie(self.way, self.address, self.certificate, self.seal, self.is_aside);
  }
};

/// Follows TreeMessage::kDown.
struct DownHead {
  /// Those that it has yet to reach after the receiver, the next one last.
  std::vector<NodeId> way;
  RouteSeal seal;

  static auto fields(auto& self) { return std::tie(self.way, self.seal); }
};

class Routes final : public Router {
 public:
  Routes(TreeContext& context, const Directory& directory, RoutedListener& listener);

  void send_to_source(LocalTime now, ByteView message) override;
  /// The same by way of any server.
  void send_to_source_by(LocalTime now, NodeId server, ByteView message);
  void send_from_source(LocalTime now, NodeId to, ByteView message) override;
  [[nodiscard]] std::optional<NodeId> parent() const override;
  [[nodiscard]] const Certificate* leader() const override;
  [[nodiscard]] const std::vector<Server>& servers() const override;

  [[nodiscard]] const Credentials& credentials() const { return context_.links.credentials(); }
  /// At the leading source, of a node that has sent to it; otherwise null.
  [[nodiscard]] const Certificate* certificate_of(NodeId node) const;
  /// Takes the keys for a node whose certificate the admitting key has signed. A source that had to
  /// check and make them all as it took the lead would hold up the feed.
  void prepare(RouteSealer sealer);

  /// How often this node has had to make a sender's keys as its message came.
  [[nodiscard]] std::uint64_t keys_made_late() const { return keys_made_late_; }

  // Without the type byte.
  void handle_up(LocalTime now, const Peer& from, ByteView body);
  void handle_down(LocalTime now, const Peer& from, ByteView body);
  void forget_old(LocalTime now);

 private:
  /// At the leading source, of one node.
  struct Route {
    RouteSealer sealer;
    /// Of its last genuine message. A certificate alone, which anyone can show, leaves it empty.
    std::vector<NodeId> way;
    LocalTime used_at = kLongAgo;
    RateLimit messages{10ms, 100};
  };
  /// What one peer may make this node do.
  struct Allowance {
    RateLimit messages;
    // Each of these costs a check of a signature.
    RateLimit forgeries{20ms, 20};
    RateLimit shown_epochs{10ms, 100};
    LocalTime used_at = kLongAgo;
  };

  [[nodiscard]] bool is_admitted(const Certificate& certificate) const;
  /// Null unless prepare() was given just this certificate.
  [[nodiscard]] const RouteSealer* prepared_for(const Certificate& certificate) const;
  void deliver_up(LocalTime now, UpHead head, ByteView message, Allowance& allowance);
  void pass_down(LocalTime now, DownHead head, ByteView message);
  /// Null while there is no leader.
  RouteSealer* sealer_for_leader();
  /// By the newest beacon, so that it needs no clock.
  [[nodiscard]] FeedTime feed_now(LocalTime now) const;

  TreeContext& context_;
  const Directory& directory_;
  RoutedListener& listener_;
  std::unordered_map<NodeId, Route> routes_;
  std::unordered_map<NodeId, RouteSealer> prepared_;
  std::unordered_map<NodeId, Allowance> allowances_;
  std::optional<RouteSealer> to_leader_;
  /// The epoch in which the leader was last heard, and when.
  std::pair<Epoch, LocalTime> answered_{0, kLongAgo};
  /// Of the keys and stamps above.
  TimelineId timeline_{};
  std::uint64_t keys_made_late_ = 0;
  LocalTime next_sweep_ = kLongAgo;
};

}  // namespace lockstep
