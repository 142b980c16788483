#pragma once

// How several feeds share one link.
//
// A message of the feed that bears the set's own name goes as it is. Any other feed's message has
// two bytes before it: a tag that the sender chose, with the top bit set, which no message type
// has. The sender says what a tag means before it first uses it, and again whenever it is asked.

#include "core/tree/messages.h"

namespace lockstep {

inline constexpr size_t kMaxFeeds = 256;

/// A host's number for one of its feeds. It takes a new one each time that it opens a feed.
enum class FeedTag : std::uint16_t { kSetsOwn = 0, kLast = 0x7fff };

inline constexpr std::uint8_t kTaggedBit = 0x80;

constexpr std::array<std::uint8_t, kFeedTagBytes> prefix_of(FeedTag tag) {
  const auto number = static_cast<unsigned>(tag);
  return {static_cast<std::uint8_t>(kTaggedBit | (number >> 8U)),
          static_cast<std::uint8_t>(number)};
}

/// Takes the tag off the front of `message`, which is left empty if nothing follows.
inline FeedTag take_tag(ByteView& message) {
  if ((message[0] & kTaggedBit) == 0) return FeedTag::kSetsOwn;
  const ByteView tagged = std::exchange(message, {});
  if (tagged.size() <= kFeedTagBytes) return FeedTag::kSetsOwn;
  message = tagged.subspan(kFeedTagBytes);
  return static_cast<FeedTag>(((tagged[0] & 0x7fU) << 8U) | tagged[1]);
}

/// The last but one, 0x7e, is that of remote/messages.h.
enum class HostMessage : std::uint8_t {
  kIntroduction = static_cast<std::uint8_t>(Channel::kHost),
  /// A FeedTag: introduce it.
  kAskTag,
  kHello,
  /// From an edge that waits for a right to begin.
  kAskDates,
  /// A FeedDate for each feed that the asker has a right to at some times only.
  kDates,
  kParcel,
  /// A list of Hello::Reach, which goes between relays with each Hello. It is only hearsay, for a
  /// relay that has no link to a feed's source.
  kReach,
  /// Messages of feeds, each after its length in two bytes; see outbox.h.
  kBundle,
  /// A number and a CheckIn, to a server; see attendance.h.
  kCheckIn,
  kCheckInAnswer,
  /// A list of PassedCheckIn, on its way to the sources.
  kCheckIns,
  /// A signed TwinNote; see twin_notes.h.
  kTwinNote,
  /// Lists of LinkCall and of LinkBallot, each with the source's FeedTag; see seats.h.
  kCalls,
  kBallots,
  /// To a relay, a list of FeedTag: open these, since the sender has lost their leader.
  kWake = 0x7f,
};

/// A feed's name in eight bytes.
enum class FeedId : std::uint64_t {};

constexpr FeedId feed_id(std::string_view name) { return FeedId{stable_hash(name)}; }

struct FeedDate {
  FeedId feed{};
  UtcTime date{};
  /// A right to a match outlasts the match by it. It is 0 if the sender does not know it.
  Duration latency{};

  static auto fields(auto& self) { return std::tie(self.feed, self.date, self.latency); }
};

/// Between an edge and the sources of a feed that it no longer has open; see telemetry/leftovers.h.
struct Parcel {
  std::string feed;
  NodeId edge{};
  Bytes bytes;
  /// The peer that brought it, which is not sent.
  NodeId via{};

  static auto fields(auto& self) { return std::tie(self.feed, self.edge, self.bytes); }
};

struct Introduction {
  FeedTag tag{};
  std::string feed;
  /// From a source: its proof that it may publish the feed.
  std::optional<Certificate> publisher;

  static auto fields(auto& self) { return std::tie(self.tag, self.feed, self.publisher); }
};

/// What a relay or source tells each other one that it is linked to, every second.
struct Hello {
  struct Feed {
    FeedTag tag{};
    /// Since an edge last asked for it. It only grows on its way from relay to relay, so relays
    /// cannot keep each other carrying a feed that nobody wants.
    Millis16 unwanted_for{};

    static auto fields(auto& self) { return std::tie(self.tag, self.unwanted_for); }
  };
  /// A feed whose source the sender can reach, through so many other relays.
  struct Reach {
    FeedId feed{};
    std::uint8_t relays = 0;

    static auto fields(auto& self) { return std::tie(self.feed, self.relays); }
  };
  struct Contact {
    NodeId id{};
    Address address;

    static auto fields(auto& self) { return std::tie(self.id, self.address); }
  };

  /// Those that a source publishes, or that a relay is looking to the receiver for.
  std::vector<Feed> feeds;
  /// For a source: servers that it should know. Only a handshake shows whether this is true.
  std::vector<Contact> contacts;
  /// For a source: how to list the sender among each feed's servers.
  Announcement announcement;
  /// For a source: the median of the dates of the sender's other peers. See SourceDate.
  UtcTime date_nearby{};
  /// Its release votes on feeds that it has closed, as 0.5.0 does not.
  bool keeps_seats = false;

  static auto fields(auto& self) {
    return std::tie(self.feeds, self.contacts, self.announcement, self.date_nearby,
                    self.keeps_seats);
  }
};

/// More feeds go in further hellos, or further pages.
inline constexpr size_t kFeedsInOnePacket = 64;

struct ReachPage {
  std::vector<Hello::Reach> feeds;
  std::uint8_t number = 0;
  bool has_more = false;

  static auto fields(auto& self) { return std::tie(self.feeds, self.number, self.has_more); }
};

}  // namespace lockstep
