#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "core/base/event.h"
#include "core/crypto/credentials.h"

namespace lockstep {

/// What sealing adds to a message.
inline constexpr size_t kSealBytes = 24;
/// IPv6 and UDP headers: sizes are planned for the larger family.
inline constexpr size_t kIpUdpBytes = 48;
inline constexpr size_t kDefaultPacketBytes = 1280;
inline constexpr size_t kMaxPacketBytes = 1500;
/// What saying which feed a message belongs to may add to it.
inline constexpr size_t kFeedTagBytes = 2;
/// The largest message that fits in a packet of the default size.
inline constexpr size_t kSafeMessageBytes =
    kDefaultPacketBytes - kIpUdpBytes - kSealBytes - kFeedTagBytes;

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  /// Room for one datagram, which the caller fills before its next call. Datagrams leave in order;
  /// a run of equal sizes to one address is cheapest.
  virtual MutableBytes add_datagram(const Address& to, size_t size) = 0;
};

/// A node that has proved its key, and that it receives at its address.
struct Peer {
  NodeId id{};
  Certificate certificate;
  std::string region;
  /// Where its packets come from now.
  Address address;
  /// Changes when the peer restarts.
  std::uint64_t boot = 0;
  LocalTime last_heard{};

  [[nodiscard]] const std::string& name() const { return certificate.name; }
  [[nodiscard]] Role role() const { return certificate.role; }
};

class LinkListener {
 public:
  virtual ~LinkListener() = default;
  /// A peer is new, or has restarted (peer_down comes first then). New keys alone call neither.
  virtual void peer_up(LocalTime now, const Peer& peer) = 0;
  /// It was revoked, has restarted, or has been silent for long.
  virtual void peer_down(LocalTime now, NodeId peer) = 0;
  /// `message` is authentic, not empty and never a repeat. The listener may send and dial.
  virtual void handle_message(LocalTime now, LocalTime arrived, const Peer& from,
                              ByteView message) = 0;
};

/// How hard to try for a link that is missing or has gone quiet.
enum class Urgency : std::uint8_t {
  /// The feed depends on it: try about every 100 ms, for ever.
  kFeed,
  /// Try quickly for a second or two, then back off to every few seconds.
  kBackground,
};

struct LinkCounters {
  std::uint64_t packets_sent = 0;
  /// UDP payloads.
  std::uint64_t bytes_sent = 0;
  std::uint64_t packets_received = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t dropped_malformed = 0;
  std::uint64_t dropped_forged = 0;
  std::uint64_t dropped_replayed = 0;
  /// For no link that this node holds, as just after its restart.
  std::uint64_t dropped_stale = 0;
  std::uint64_t handshakes_refused = 0;
};

enum class Presence : std::uint8_t {
  kMember,
  /// A tool that uses a node's key, perhaps while the node runs. Others do not take it for the
  /// node.
  kVisitor,
};

/// A node's links as the parts of one feed see them: only the peers that have to do with that feed,
/// and only its traffic.
class FeedLinks {
 public:
  virtual ~FeedLinks() = default;

  /// Opens a link to whoever is at `address`, and opens it again whenever our messages have gone
  /// unanswered for a while, as after the peer's restart. The wish lapses 5 s after the last call,
  /// so callers repeat it, and need not know of each other. Our own address yields no link.
  virtual void dial(LocalTime now, const Address& address, Urgency urgency) = 0;

  /// Seals and sends `head` followed by `body`; false if there is no link to `to`.
  virtual bool send(LocalTime now, NodeId to, ByteView head, ByteView body = {}) = 0;

  /// From within LinkListener::handle_message: sends `message` to the address that the request came
  /// from, proved or not. False if it is larger than the request, or that has had its answer.
  virtual bool answer(ByteView message) = 0;

  /// Valid until the peer goes down.
  [[nodiscard]] virtual const Peer* find(NodeId id) const = 0;
  /// The peer that answered a dial of `address`, or whose packets come from there.
  [[nodiscard]] virtual const Peer* find(const Address& address) const = 0;
  /// In an order that replays.
  [[nodiscard]] virtual std::vector<const Peer*> peers() const = 0;

  /// The feed's name.
  [[nodiscard]] virtual const std::string& feed() const = 0;
  /// A source has a key of its own for each feed, so all that it signs holds for that feed alone.
  [[nodiscard]] virtual const Credentials& credentials() const = 0;
  [[nodiscard]] virtual bool is_revoked(const Certificate& certificate) const = 0;
  /// The date by which certificates expire, once a source's is known.
  [[nodiscard]] virtual std::optional<UtcTime> agreed_date(LocalTime now) const = 0;
  [[nodiscard]] virtual const LinkCounters& counters() const = 0;
};

/// All of one node's encrypted, authenticated links, over one UDP port.
class Links final : public FeedLinks {
 public:
  Links(Credentials credentials, std::string region, const SecretSeed& seed, DatagramSink& network,
        LinkListener& listener, EventSink& events, Presence presence = Presence::kMember);
  ~Links() override;
  Links(const Links&) = delete;
  Links& operator=(const Links&) = delete;

  void dial(LocalTime now, const Address& address, Urgency urgency) override;

  bool send(LocalTime now, NodeId to, ByteView head, ByteView body = {}) override;

  bool answer(ByteView message) override;

  /// `datagram` is opened in place. Messages of Channel::kLink are not passed on.
  void handle_datagram(LocalTime now, LocalTime arrived, const Address& from,
                       MutableBytes datagram);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

  /// The source's signed date. Any one date may be wrong, so a certificate has expired only when
  /// this date and most of the hosts' dates, ours and our peers', say so.
  void set_date(LocalTime now, UtcTime date);
  void set_host_date(LocalTime now, UtcTime date);
  [[nodiscard]] std::optional<UtcTime> agreed_date(LocalTime now) const override;

  /// Refuses the node's certificates issued up to `issued`. Its link ends in the next advance().
  void revoke(LocalTime now, NodeId node, UtcTime issued);
  [[nodiscard]] bool is_revoked(const Certificate& certificate) const override;
  /// Moves every link to a new key without losing a packet. Throws std::invalid_argument unless it
  /// is for the same feed, name and role.
  void replace_credentials(LocalTime now, Credentials credentials);
  /// Visitors go to this listener alone, under ids of their own that only send() knows.
  void receive_visitors(LinkListener& listener);

  [[nodiscard]] const Peer* find(NodeId id) const override;
  [[nodiscard]] const Peer* find(const Address& address) const override;
  [[nodiscard]] std::vector<const Peer*> peers() const override;

  [[nodiscard]] const std::string& feed() const override { return credentials().certificate.feed; }
  [[nodiscard]] const Credentials& credentials() const override;
  [[nodiscard]] const LinkCounters& counters() const override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
