#pragma once

// The messages by which nodes find relays, compare them, and reach the source.

#include "core/feed/feed.h"
#include "core/feed/messages.h"

namespace lockstep {

enum class TreeMessage : std::uint8_t {
  kProbe = static_cast<std::uint8_t>(Channel::kTree),
  kOffer,
  /// A FeedRecord that the receiver, or its source, should know of.
  kShow,
  /// A version: send the directory if yours is newer.
  kAskDirectory,
  kDirectoryPage,
  /// To the source: an Announcement.
  kAnnounce,
  /// Hops left, a Sender, then a message for the source.
  kUp,
  /// Hops left, a NodeId, then a message from the source.
  kDown,
  kRescue,
};

/// The most servers from the source to a relay, both counted.
inline constexpr size_t kMaxDepth = 8;

/// What a server is to the node that probes it.
enum class Use : std::uint8_t { kCandidate, kStandby, kParent };

/// Measures the path to a relay or source, and asks what it has to offer.
struct Probe {
  std::uint16_t number = 0;
  Use use = Use::kCandidate;
  /// Pad the answer to the feed's packet size.
  bool full_size = false;
  bool wants_siblings = false;
  /// The asker's newest beacon.
  Epoch epoch = 0;
  FeedTime beacon{};
  /// As PathTerms::need, so that a standby is ready in time too.
  Millis16 need{};
  NodeId standby{};
  /// How much worse its next choice of standby is.
  Millis16 regret{};
  /// At most how long before this probe arrives the server sent what the asker last heard from it.
  Millis16 heard_ago{UINT16_MAX};
  /// Of the asker's newest symbol.
  FeedTime capture{};

  static auto fields(auto& self) {
    return std::tie(self.number, self.use, self.full_size, self.wants_siblings, self.epoch,
                    self.beacon, self.need, self.standby, self.regret, self.heard_ago,
                    self.capture);
  }
};

/// What a node is to a server.
enum class Standing : std::uint8_t {
  kStranger,
  kServed,
  /// Served, and asked to find another parent.
  kAskedToLeave,
  /// Served, but its feedback has stopped arriving.
  kUnheard,
  kRefused,
};

/// Where a server's children would go if it died, so that they can spread themselves.
struct Siblings {
  struct Share {
    NodeId standby{};
    std::uint16_t children = 0;

    static auto fields(auto& self) { return std::tie(self.standby, self.children); }
  };

  std::uint16_t total = 0;
  /// The most chosen first.
  std::vector<Share> shares;
  /// The asker's standby, and how many have a better claim to it.
  Share ahead;

  static auto fields(auto& self) { return std::tie(self.total, self.shares, self.ahead); }
};

struct Offer {
  struct Echo {
    std::uint16_t number = 0;
    /// From the probe's arrival to this answer.
    Millis16 held{};

    static auto fields(auto& self) { return std::tie(self.number, self.held); }
  };

  /// Absent when the server speaks first.
  std::optional<Echo> echo;
  std::optional<FeedTime> sent;
  Frontier frontier;
  Standing standing = Standing::kStranger;
  bool ready = false;
  bool settled = false;
  /// How many more nodes like the asker it would take.
  std::uint16_t spare = 0;
  /// Of its uplink, with the asker counted.
  std::uint8_t load_percent = 0;
  Millis16 age{};
  std::vector<NodeId> path;
  FeedTime directory_version{};
  /// Whichever of the two the asker lacks.
  std::optional<Signed<Charter>> charter;
  std::optional<Signed<Beacon>> beacon;
  std::optional<Siblings> siblings;

  static auto fields(auto& self) {
    return std::tie(self.echo, self.sent, self.frontier, self.standing, self.ready, self.settled,
                    self.spare, self.load_percent, self.age, self.path, self.directory_version,
                    self.charter, self.beacon, self.siblings);
  }
};

/// Asks for one row of parity, to be sent to wherever this came from. It is padded to that size.
struct RescueRequest {
  std::uint8_t row = 0;
  /// For the answer to bear: one that the asker has seen, so that it shows no loss and hides none.
  std::uint32_t link_number = 0;
  LossReport members;

  static auto fields(auto& self) { return std::tie(self.row, self.link_number, self.members); }
};

/// A relay or standby source asks to be listed.
struct Announcement {
  std::string region;
  std::optional<Address> public_address;
  /// Where it reaches the source, which cannot see its own address.
  std::optional<Address> source_address;

  static auto fields(auto& self) {
    return std::tie(self.region, self.public_address, self.source_address);
  }
};

struct DirectoryPage {
  static constexpr std::string_view kPurpose = "lockstep directory";

  /// When the source made it.
  FeedTime version{};
  std::uint8_t page = 0;
  std::uint8_t pages = 0;
  std::vector<Router::Server> servers;
  Certificate source;

  static auto fields(auto& self) {
    return std::tie(self.version, self.page, self.pages, self.servers, self.source);
  }
};

}  // namespace lockstep
