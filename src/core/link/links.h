#pragma once

// Sealed datagrams between admitted nodes, which are known by name and not by address. A link
// repeats nothing and keeps no order, since only its user knows whether a lost message is still
// worth sending. What arrives is from the peer that it names, unchanged, and arrives once.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "core/base/event.h"
#include "core/base/message.h"
#include "core/link/line.h"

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

class Cipher;
struct LentKey;

/// Names a session's key. A node never uses a number twice, as it may an index.
enum class KeySerial : std::uint64_t { kNone };

/// Seals a link's datagrams in place. They are of `size` bytes each, and lie end to end.
void seal_datagrams(Cipher& key, MutableBytes datagrams, size_t size);

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  /// Room for one datagram, which the caller fills before its next call. Datagrams leave in order;
  /// a run of equal sizes to one address is cheapest.
  virtual MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) = 0;
  /// Room for `count` datagrams of `size` bytes in a row, or for fewer, but for one at least.
  virtual MutableBytes add_datagrams(LineIndex line, const Address& to, size_t size,
                                     size_t /*count*/) {
    return add_datagram(line, to, size);
  }
  /// The room that was given last has been filled, and must be sealed before it leaves. A sink may
  /// do that later, with a copy of `key`.
  virtual void seal(Cipher& key, MutableBytes datagrams, size_t size) {
    seal_datagrams(key, datagrams, size);
  }
  /// Whether such a run crosses the kernel as one packet, which a faulty driver can lose.
  [[nodiscard]] virtual bool joins_runs() const { return false; }
  /// The next datagram does not join the run of the last.
  virtual void end_run() {}
  /// Whether earlier datagrams for `to` are still waiting for room in this host's own queues.
  virtual bool is_full(LineIndex /*line*/, const Address& /*to*/) { return false; }
};

/// Messages of one size, each a head and then a body. They cross the layers in one call.
struct MessageRun {
  /// Before each head.
  ByteView prefix;
  /// End to end, and all of one size.
  ByteView heads;
  /// At least one.
  std::span<const ByteView> bodies;

  [[nodiscard]] size_t head_bytes() const { return heads.size() / bodies.size(); }
  [[nodiscard]] size_t message_bytes() const {
    return prefix.size() + head_bytes() + bodies.front().size();
  }
};

/// What a peer says of its lines.
struct PeerLines {
  std::uint8_t count = 1;
  /// A bit for each line.
  std::uint8_t costly = 0;

  [[nodiscard]] bool is_costly(LineIndex line) const { return (costly & (1U << line)) != 0; }
  bool operator==(const PeerLines&) const = default;
  static auto fields(auto& self) { return std::tie(self.count, self.costly); }
};

/// A node that has proved its key, and that it receives at its address.
struct Peer {
  NodeId id{};
  Certificate certificate;
  std::string region;
  /// The far end of the main path.
  Address address;
  PeerLines lines;
  /// Changes when the peer restarts.
  std::uint64_t boot = 0;
  /// Its release votes on a feed's lease, which 0.4.0 does not.
  bool can_vote = false;
  LocalTime last_heard{};

  [[nodiscard]] const std::string& name() const { return certificate.name; }
  [[nodiscard]] bool is_costly(LineIndex line) const { return lines.is_costly(line); }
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
  /// `path` may not yet be open for sending.
  virtual void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                              ByteView message) = 0;

  /// What to tell a node that holds this key, which is revoked or expired. Each fits a packet.
  [[nodiscard]] virtual std::vector<Bytes> notices_for(const Certificate& /*refused*/) const {
    return {};
  }
  /// It comes over no link, so it is worth only what its own signature proves.
  virtual void handle_notice(LocalTime /*now*/, ByteView /*notice*/) {}
};

/// How hard to try for a link that is missing or has gone quiet.
enum class Urgency : std::uint8_t {
  /// The feed depends on it: try about every 100 ms, for ever.
  kFeed,
  /// Try quickly for a second or two, then back off to every few seconds.
  kBackground,
};

struct LineCounters {
  /// Twice the wait between the checks of an idle path.
  static constexpr Duration kLongestSilence = 4s;

  std::uint64_t packets_sent = 0;
  /// UDP payloads.
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  /// When a peer last answered a check by this line. A node with one line may make none.
  LocalTime answered_at = kLongAgo;
  /// When the present run of answers began.
  LocalTime answered_since = kLongAgo;

  [[nodiscard]] bool is_answered(LocalTime now) const {
    return now < answered_at + kLongestSilence;
  }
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
  std::array<LineCounters, kMaxLines> lines{};
};

/// What a node knows of another host that runs with its key.
struct Duplicate {
  /// This host and the other, as a server sees them. None if this one was refused in its favour.
  std::vector<Address> hosts;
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

  /// Seals and sends `head` followed by `body`; false if there is no link to `to`. It takes the
  /// main path, which stays the same while it works, and is costly only if it has to be.
  virtual bool send(LocalTime now, NodeId to, ByteView head, ByteView body = {}) = 0;
  /// Sends over exactly that path; false unless paths() lists it.
  virtual bool send(LocalTime now, Path path, ByteView head, ByteView body = {}) = 0;
  /// The same for each message of `run`, which has no prefix yet.
  virtual bool send_run(LocalTime now, Path path, const MessageRun& run) = 0;

  /// In order, the paths over which the peer has proved that it receives. A path that dies stays
  /// listed for as long as the link lasts.
  [[nodiscard]] virtual std::vector<Path> paths(NodeId peer) const = 0;
  [[nodiscard]] virtual std::optional<Path> main_path(NodeId peer) const = 0;
  /// The far end of a listed path.
  [[nodiscard]] virtual std::optional<Address> address_of(Path path) const = 0;
  /// Whether a listed path answers the link's own checks. A link's only path is never checked.
  [[nodiscard]] virtual bool works(LocalTime now, Path path) const = 0;
  /// Whether this host's own queue for the path is full, as when an interface is stalled or slower
  /// than what is sent into it. More would wait 100 ms at most, and then be dropped. False proves
  /// nothing, since a short queue drops packets without filling the socket.
  [[nodiscard]] virtual bool is_full(Path path) const = 0;
  /// Ours: at least one.
  [[nodiscard]] virtual const std::vector<LineSettings>& lines() const = 0;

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
  [[nodiscard]] virtual bool is_expired_source(const Certificate& certificate) const = 0;
  /// The date by which certificates expire, once a source's is known.
  [[nodiscard]] virtual std::optional<UtcTime> agreed_date(LocalTime now) const = 0;
  /// Of the whole host.
  [[nodiscard]] virtual const LinkCounters& counters() const = 0;
  /// Of this feed alone, with IP headers: what to charge to its share of the uplink.
  [[nodiscard]] virtual std::uint64_t wire_bytes_sent() const = 0;
  [[nodiscard]] virtual std::optional<Duplicate> duplicate(LocalTime now) const = 0;
};

/// All of one node's encrypted, authenticated links, over one UDP port.
class Links final : public FeedLinks {
 public:
  Links(Credentials credentials, std::string region, const SecretSeed& seed, DatagramSink& network,
        LinkListener& listener, EventSink& events, Presence presence = Presence::kMember,
        std::vector<LineSettings> lines = {LineSettings{}});
  ~Links() override;
  Links(const Links&) = delete;
  Links& operator=(const Links&) = delete;

  void dial(LocalTime now, const Address& address, Urgency urgency) override;
  bool send(LocalTime now, NodeId to, ByteView head, ByteView body = {}) override;
  bool send(LocalTime now, Path path, ByteView head, ByteView body = {}) override;
  bool send_run(LocalTime now, Path path, const MessageRun& run) override;
  [[nodiscard]] std::vector<Path> paths(NodeId peer) const override;
  [[nodiscard]] std::optional<Path> main_path(NodeId peer) const override;
  [[nodiscard]] std::optional<Address> address_of(Path path) const override;
  [[nodiscard]] bool works(LocalTime now, Path path) const override;
  [[nodiscard]] bool is_full(Path path) const override;
  [[nodiscard]] const std::vector<LineSettings>& lines() const override;
  void set_line_address(LineIndex line, std::optional<Address> address);

  /// `datagram` is opened in place, unless a lent key has done that. Messages of Channel::kLink are
  /// not passed on.
  void handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                       MutableBytes datagram, KeySerial opened_by = KeySerial::kNone);
  /// For the session with that index, if there is one; see opening.h.
  [[nodiscard]] std::optional<LentKey> lend_key(std::uint32_t index) const;
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

  /// The source's signed date. Any one date may be wrong, so a certificate has expired only when
  /// this date and most of the hosts' dates, ours and our peers', say so.
  void set_date(LocalTime now, UtcTime date);
  void set_host_date(LocalTime now, UtcTime date);
  /// What each peer's host takes the date to be, as of their last handshake.
  [[nodiscard]] std::vector<UtcTime> peer_dates(LocalTime now, NodeId except = {}) const;
  [[nodiscard]] std::optional<UtcTime> agreed_date(LocalTime now) const override;

  /// Refuses the node's certificates issued up to `issued`. Its link ends in the next advance().
  void revoke(LocalTime now, NodeId node, UtcTime issued);
  [[nodiscard]] bool is_revoked(const Certificate& certificate) const override;
  [[nodiscard]] bool is_expired_source(const Certificate& certificate) const override;
  /// Moves every link to a new key without losing a packet. Throws std::invalid_argument unless it
  /// is for the same feed, name and role.
  void replace_credentials(LocalTime now, Credentials credentials);
  /// Whether a server has just refused this host, because an older one runs under its name.
  [[nodiscard]] bool is_name_taken(LocalTime now) const;
  /// Ends every link, and goes on under another of its key's names; see base/host_name.h.
  void take_another_name(LocalTime now);
  /// Whether the host that made this one do so has gone. Call it many times a second.
  bool is_own_name_free(LocalTime now);
  /// Ends every link, and goes on under the name that its key bears.
  void take_own_name(LocalTime now);
  /// Visitors go to this listener alone, under ids of their own that only send() knows.
  void receive_visitors(LinkListener& listener);

  [[nodiscard]] const Peer* find(NodeId id) const override;
  [[nodiscard]] const Peer* find(const Address& address) const override;
  [[nodiscard]] std::vector<const Peer*> peers() const override;

  [[nodiscard]] const std::string& feed() const override { return credentials().certificate.feed; }
  [[nodiscard]] const Credentials& credentials() const override;
  [[nodiscard]] const LinkCounters& counters() const override;
  [[nodiscard]] std::uint64_t wire_bytes_sent() const override {
    return counters().bytes_sent + (counters().packets_sent * kIpUdpBytes);
  }
  [[nodiscard]] std::optional<Duplicate> duplicate(LocalTime now) const override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
