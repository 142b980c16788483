#pragma once

// One feed's view of a host's links. Everything that the feed sends or receives passes through
// here, so this is the one place that decides who may have to do with it: every relay, the sources
// that publish it, and the edges that have a right to it now.
//
// The links belong to all feeds, so a job only reads them. What it sends and dials is held until
// the host's own part of the turn.

#include <functional>

#include "core/base/flat_map.h"
#include "core/host/message_queue.h"
#include "core/host/outbox.h"
#include "core/host/peer_feeds.h"

namespace lockstep {

class FeedView final : public FeedLinks {
 public:
  /// Whether an edge has a right to the feed.
  using RightCheck = std::function<bool(LocalTime, NodeId)>;

  FeedView(Links& links, Outbox& outbox, const PeerFeeds& peer_feeds, RightCheck has_right,
           std::string feed, FeedTag tag);

  void dial(LocalTime now, const Address& address, Urgency urgency) override;
  bool send(LocalTime now, NodeId to, ByteView head, ByteView body = {}) override;
  bool send(LocalTime now, Path path, ByteView head, ByteView body = {}) override;
  bool send_run(LocalTime now, Path path, const MessageRun& run) override;

  [[nodiscard]] const Peer* find(NodeId id) const override { return if_member(links_.find(id)); }
  [[nodiscard]] const Peer* find(const Address& address) const override {
    return if_member(links_.find(address));
  }
  [[nodiscard]] std::vector<const Peer*> peers() const override;
  [[nodiscard]] std::vector<Path> paths(NodeId peer) const override {
    return find(peer) != nullptr ? links_.paths(peer) : std::vector<Path>{};
  }
  [[nodiscard]] std::optional<Path> main_path(NodeId peer) const override {
    return find(peer) != nullptr ? links_.main_path(peer) : std::nullopt;
  }
  [[nodiscard]] const std::string& feed() const override { return feed_; }
  [[nodiscard]] const Credentials& credentials() const override { return credentials_; }
  [[nodiscard]] std::uint64_t wire_bytes_sent() const override { return wire_bytes_sent_; }

  // The rest of FeedLinks is the same for all feeds.
  [[nodiscard]] const LinkCounters& counters() const override { return links_.counters(); }
  [[nodiscard]] std::optional<Duplicate> duplicate(LocalTime now) const override {
    return links_.duplicate(now);
  }
  [[nodiscard]] std::optional<Address> address_of(Path path) const override {
    return links_.address_of(path);
  }
  [[nodiscard]] bool works(LocalTime now, Path path) const override {
    return links_.works(now, path);
  }
  [[nodiscard]] bool is_full(Path path) const override;
  [[nodiscard]] const std::vector<LineSettings>& lines() const override { return links_.lines(); }
  [[nodiscard]] bool is_revoked(const Certificate& certificate) const override {
    return links_.is_revoked(certificate);
  }
  [[nodiscard]] bool is_expired_source(const Certificate& certificate) const override {
    return links_.is_expired_source(certificate);
  }
  [[nodiscard]] std::optional<UtcTime> agreed_date(LocalTime now) const override {
    return links_.agreed_date(now);
  }

  [[nodiscard]] FeedTag tag() const { return tag_; }
  /// Rights aside, which come and go while a link lasts.
  [[nodiscard]] bool is_member(const Peer& peer) const;
  /// Whether the feed may hear from the peer, or send it anything.
  [[nodiscard]] bool admits(LocalTime now, const Peer& peer) const {
    return peer.role() == Role::kEdge ? has_right_(now, peer.id) : is_member(peer);
  }
  void introduce(LocalTime now, NodeId to);
  /// When the feed last sent the peer anything.
  [[nodiscard]] LocalTime sent_at(NodeId peer) const;
  [[nodiscard]] bool has_sent_to(NodeId peer) const { return sent_at(peer) != kLongAgo; }
  void forget(NodeId peer) {
    contacts_.erase(peer);
    last_cleared_ = {};
  }
  /// Call it when the host's key has changed.
  void renew_credentials();

  void hold() { is_holding_ = true; }
  [[nodiscard]] bool is_holding() const { return is_holding_; }
  /// Sends and dials what has been held, and holds no more.
  void release(LocalTime now);

 private:
  struct Contact {
    bool needs_right = false;
    LocalTime sent_at = kLongAgo;
  };

  struct Sending {
    Outbox::Target to;
    /// It shares its datagram with no other message.
    bool goes_alone = false;
  };

  bool post(LocalTime now, const Sending& sending, ByteView head, ByteView body = {});
  [[nodiscard]] const Peer* if_member(const Peer* peer) const {
    return peer != nullptr && is_member(*peer) ? peer : nullptr;
  }
  bool prepare_to_send(LocalTime now, NodeId to);
  /// Valid until the next call.
  ByteView tagged(ByteView head);
  bool count_sent(bool was_sent, size_t message_bytes, size_t count = 1);

  Links& links_;
  Outbox& outbox_;
  const PeerFeeds& peer_feeds_;
  RightCheck has_right_;
  std::string feed_;
  FeedTag tag_;
  Credentials credentials_;
  /// The members that it has sent to.
  FlatMap<NodeId, Contact> contacts_;
  /// Packets leave in runs, and one check stands for a whole run.
  std::optional<std::pair<LocalTime, NodeId>> last_cleared_;
  std::uint64_t wire_bytes_sent_ = 0;
  RateLimit inquiries_{100ms, 8};
  Bytes scratch_;

  bool is_holding_ = false;
  MessageQueue<Sending> held_;
  std::vector<std::pair<Address, Urgency>> held_dials_;
};

}  // namespace lockstep
