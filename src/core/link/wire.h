#pragma once

// The datagrams of the link layer. Each starts with a Header. They have a fixed layout, which no
// release may change, and so has an Echo. A Hello and the other sealed messages can grow.

#include "core/base/message.h"
#include "core/crypto/noise.h"
#include "core/link/links.h"

namespace lockstep::wire {

inline constexpr std::uint16_t kVersion = 4;

/// Fields are added with no change of version or level. A level stands for a change of meaning,
/// which a node takes up only when the set's own level says that every host is able.
struct Levels {
  std::uint16_t oldest = 1;
  std::uint16_t newest = 1;

  [[nodiscard]] bool overlap(const Levels& other) const {
    return std::max(oldest, other.oldest) <= std::min(newest, other.newest);
  }
  static auto fields(auto& self) { return std::tie(self.oldest, self.newest); }
};

/// No value is one flipped bit from another. In every version kInitiation keeps its value, magic
/// and version, and kRefusal keeps its value and layout.
enum class PacketType : std::uint8_t {
  /// What a datagram too short for a header reads as.
  kNone = 0,
  kInitiation = 0xc0,
  kRefusal = 0xc3,
  kCookie = 0xc5,
  kResponse = 0xc6,
  kFinish = 0xc9,
  kData = 0xca,
  /// A header alone, sent back for data whose session is unknown.
  kUnknownSession = 0xcc,
  /// Something signed, for a node whose key has just been refused as revoked or expired.
  kNotice = 0xcf,
};

/// A random 24-bit name that each end gives to a handshake, and then to its session.
using Index = std::uint32_t;
inline constexpr Index kIndexMask = 0xffffff;

/// The index is the receiver's, except in kInitiation and kUnknownSession.
struct Header {
  Header() = default;
  Header(PacketType type, Index index) : word((index << 8U) | static_cast<std::uint8_t>(type)) {}

  [[nodiscard]] PacketType type() const { return PacketType{static_cast<std::uint8_t>(word)}; }
  [[nodiscard]] Index index() const { return word >> 8U; }

  std::uint32_t word = 0;
  static auto fields(auto& self) { return std::tie(self.word); }
};

/// A packet's path, and its number among that path's packets.
struct Counter {
  static constexpr std::uint32_t kLastNumber = (1U << 28U) - 1;

  Counter() = default;
  Counter(std::uint32_t sender_line, std::uint32_t receiver_line, std::uint32_t number)
      : word((sender_line << 30U) | (receiver_line << 28U) | number) {}

  [[nodiscard]] LineIndex sender_line() const { return word >> 30U; }
  [[nodiscard]] LineIndex receiver_line() const { return (word >> 28U) % kMaxLines; }
  [[nodiscard]] std::uint32_t number() const { return word & kLastNumber; }

  std::uint32_t word = 0;
};
static_assert(kMaxLines == 4, "a Counter has two bits for each end's line");

/// Followed by the sealed message and its tag. The index picks the key and the counter is the
/// nonce, so the tag covers both.
struct DataHeader {
  Header header;
  Counter counter;
};
static_assert(sizeof(DataHeader) + kTagBytes == kSealBytes);

using Mac = std::array<std::uint8_t, 16>;
inline constexpr std::array<std::uint8_t, 8> kMagic{'l', 'o', 'c', 'k', 's', 't', 'e', 'p'};

struct Preamble {
  std::array<std::uint8_t, 8> magic = kMagic;
  std::uint16_t version = kVersion;

  static auto fields(auto& self) { return std::tie(self.magic, self.version); }
};

/// Follows a Preamble, and is padded to kInitiationBytes.
struct Initiation {
  std::string feed;
  PublicKey ephemeral{};
  /// Shows that the sender knows the feed's admitting public key, so junk costs only a hash.
  Mac ticket{};
  /// Shows that the sender receives at its address. Zeros, until a busy responder asks for it.
  Mac cookie{};

  static auto fields(auto& self) {
    return std::tie(self.feed, self.ephemeral, self.ticket, self.cookie);
  }
};

/// The payload of the response and of the finish.
struct Hello {
  Certificate certificate;
  std::string region;
  std::uint64_t boot = 0;
  /// How long that boot has run, at least.
  Duration age{};
  std::optional<UtcTime> host_date;
  bool visitor = false;
  /// The sender's. It is in the payload to be authenticated.
  Index index = 0;
  PeerLines lines;
  /// The one that carries this handshake.
  LineIndex line = 0;
  Levels levels;
  /// As in Peer.
  bool can_vote = false;

  static auto fields(auto& self) {
    return std::tie(self.certificate, self.region, self.boot, self.age, self.host_date,
                    self.visitor, self.index, self.lines, self.line, self.levels, self.can_vote);
  }
};

/// No less than the largest response, so that a forged sender's address gains an attacker nothing.
/// That leaves a Hello about a hundred bytes to grow by.
inline constexpr size_t kInitiationBytes = 560;

enum class Reason : std::uint8_t {
  kOtherVersion,
  kFeed,
  kAuthority,
  kRevoked,
  kExpired,
  kSameName,
  kFull,
  kDuplicate,
  /// The two have no level in common.
  kLevel,
};

/// Not authenticated, so it only ever explains a failure.
struct Refusal {
  Reason reason = Reason::kOtherVersion;
  std::uint16_t version = kVersion;

  static auto fields(auto& self) { return std::tie(self.reason, self.version); }
};

/// Sealed messages of Channel::kLink.
enum class MessageType : std::uint8_t {
  /// An Echo. The pong returns the ping's token.
  kPing = 0x01,
  kPong = 0x02,
  /// The type, and then a list of the addresses of the receiver and of another host with its key.
  kDuplicate = 0x07,
  /// The type alone: most of what the receiver has lately sent over this path was lost.
  kLosing = 0x08,
  /// A Trial and its padding, and then the answer: the Trial alone. See run_trust.h.
  kTrial = 0x09,
  kTried = 0x0a,
  /// Begins a trial's run, and is not answered.
  kFiller = 0x0b,
  // The rest pass only between nodes that have several paths.
  /// A Check, which comes back over the same path.
  kCheck = 0x03,
  kChecked = 0x04,
  /// The type alone, and then the answer: the type followed by LineAddresses.
  kAskAddresses = 0x05,
  kAddresses = 0x06,
};

struct Echo {
  MessageType type = MessageType::kPing;
  std::uint64_t token = 0;

  static auto fields(auto& self) { return std::tie(self.type, self.token); }
};
inline constexpr size_t kEchoBytes = 9;

struct Check {
  LocalTime sent;

  static auto fields(auto& self) { return std::tie(self.sent); }
};

struct Trial {
  /// Whether it left as the last of a run, or by itself.
  bool in_run = false;

  static auto fields(auto& self) { return std::tie(self.in_run); }
};

struct LineAddresses {
  std::array<std::optional<Address>, kMaxLines> of_line;

  static auto fields(auto& self) {
    return std::apply([](auto&... address) { return std::tie(address...); }, self.of_line);
  }
};

}  // namespace lockstep::wire
