#pragma once

// The messages by which nodes find relays, compare them, and reach the source.

#include "core/base/membership.h"
#include "core/feed/feed.h"
#include "core/feed/messages.h"

namespace lockstep {

enum class TreeMessage : std::uint8_t {
  kProbe = static_cast<std::uint8_t>(Channel::kTree),
  kOffer,
  /// A SignedEpoch that the receiver, or its source, should know of.
  kShow,
  /// A DirectoryRequest.
  kAskDirectory,
  kDirectoryPage,
  /// To the source: an Announcement.
  kAnnounce,
  /// An UpHead, then a message for the source.
  kUp,
  /// A DownHead, then a message from the source.
  kDown,
  /// To the source: a LeaseBallot (lease/voter.h).
  kBallot,
  /// From the source: a Briefing (lease/voter.h).
  kBriefing,
  /// To a source: a Signed<LeaseRoll> that it may lack.
  kShowRoll,
};

/// The largest kShow. It is routed without a certificate, and an Offer holds as much and more.
inline constexpr size_t kShownEpochBytes = kSafeMessageBytes - 170;

/// The most servers from the source to a relay, both counted.
inline constexpr size_t kMaxDepth = 8;

/// What a server is to the node that probes it.
enum class Use : std::uint8_t {
  kCandidate,
  /// It is asked for what the others have failed to bring.
  kBackup,
  /// The backup that is asked first, and would become the main supplier.
  kFirstBackup,
  kMain,
};

/// How much newer than the asker's a beacon must be for a server to send it. Beacons cost bytes,
/// and a main supplier normally brings each one first.
constexpr Duration lead_for_beacon(Use use) { return use == Use::kMain ? 0ms : 400ms; }

/// A relay's region in four bytes.
enum class RegionId : std::uint32_t { kNone = 0 };

/// A relay that names no region may be anywhere, so it is a region by itself.
constexpr RegionId region_of(NodeId relay, std::string_view region) {
  return region.empty() ? static_cast<RegionId>(relay) : static_cast<RegionId>(stable_hash(region));
}

/// Measures one path to a relay or source, and asks what it has to offer.
struct Probe {
  std::uint16_t number = 0;
  Use use = Use::kCandidate;
  /// Pad the answer to the feed's packet size.
  bool full_size = false;
  /// The asker's newest beacon.
  Epoch epoch = 0;
  FeedTime beacon{};
  /// As Terms::last_lead, so that a backup has each symbol in time too.
  Millis16 last_lead{};
  /// The asker's main supplier.
  NodeId main{};
  /// None if the asker has no twin.
  SiteId site = SiteId::kNone;
  /// At most how long before this probe arrives the server sent what the asker last heard from it.
  Millis16 heard_ago{UINT16_MAX};
  /// Of the asker's newest symbol.
  FeedTime capture{};
  /// As in a Frontier.
  std::optional<Millis16> holes;
  FeedTime spared{};
  /// The asker's newest beacon of the epoch's spares.
  FeedTime spares_beacon{};
  /// The asker has only just found the feed, and would still take an earlier epoch.
  bool is_joining = false;
  /// The asker passes the feed on to nobody, or only in fits and starts.
  bool is_dead_end = false;
  /// From an edge to its main supplier: the region of the nearest relay that it could use.
  RegionId home = RegionId::kNone;
  /// From a relay that asks a source for the first copy: the round trip between them.
  std::optional<Millis16> bid;

  static auto fields(auto& self) {
    return std::tie(self.number, self.use, self.full_size, self.epoch, self.beacon, self.last_lead,
                    self.main, self.site, self.heard_ago, self.capture, self.holes, self.spared,
                    self.spares_beacon, self.is_joining, self.is_dead_end, self.home, self.bid);
  }
};

/// Between the probes that a feed at rest sends its first backup.
inline constexpr Duration kRestingProbeInterval = 1s;

/// No server can make a node wait longer between messages.
inline constexpr Duration kLongestSpacing = 100ms;

/// How a server's line stands towards one asker.
struct Room {
  /// How many more nodes like the asker it could serve in comfort, or would if the asker left.
  std::uint16_t spare = 0;
  /// Of its uplink, with the asker counted.
  std::uint8_t load_percent = 0;
  /// How many take the feed from it.
  std::uint16_t children = 0;
  /// How many with the asker's main supplier made this server their first backup before it did.
  std::uint16_t claims_ahead = 0;
  /// Another edge of the asker's site came here first.
  bool serves_twin = false;
  /// The least time between an asker's messages, so that the server can hear all of its children
  /// even when all are short of the feed at once.
  Millis16 spacing{};
  /// So many wait already that the asker would get nothing, and hearing it would cost those that
  /// are served. It should order nothing, and probe seldom.
  bool turns_away = false;
  /// What the line carries, if that is too little for one child and the server has other lines.
  std::uint32_t thin_line_kbps = 0;
  /// The server has found its own line full, and shares it out. The gaps and losses of its packets
  /// say nothing of the asker's line.
  bool is_narrow_place = false;
  /// Among how many nodes, the asker counted, a relay's own copy of the feed would be shared. Zero
  /// if it has the feed whether or not anybody asks.
  std::uint16_t takers = 0;
  /// Its processor is nearly full, and fewer, larger sends would make room.
  bool is_short_of_time = false;

  static auto fields(auto& self) {
    return std::tie(self.spare, self.load_percent, self.children, self.claims_ahead,
                    self.serves_twin, self.spacing, self.turns_away, self.thin_line_kbps,
                    self.is_narrow_place, self.takers, self.is_short_of_time);
  }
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
  /// It has the feed and the time.
  bool ready = false;
  /// It is about to stop.
  bool draining = false;
  Room room;
  /// As in Supply.
  Millis16 age{};
  Millis16 usual_age{};
  Millis16 repaired_age{};
  Millis16 capture_lag{};
  /// The least uplink that this server or one above it has for each child.
  std::uint32_t narrowest_kbps = UINT32_MAX;
  std::vector<NodeId> path;
  FeedTime directory_version{};
  /// Whichever of the two the asker lacks.
  std::optional<Signed<EpochStart>> epoch_start;
  std::optional<Signed<Beacon>> beacon;
  /// The asker would get nothing, since the feed has given way to others, here or above.
  bool gives_way = false;
  /// From a full source that is handing its first copy to a nearer relay: that relay.
  std::optional<NodeId> first_copy;
  /// It takes any message from a host as a sign of life for all its feeds, and knows Terms::pause
  /// and ProbeAgain. Only a server of release 0.4.0 does not.
  bool allows_rest = false;

  static auto fields(auto& self) {
    return std::tie(self.echo, self.sent, self.frontier, self.ready, self.draining, self.room,
                    self.age, self.usual_age, self.repaired_age, self.capture_lag,
                    self.narrowest_kbps, self.path, self.directory_version, self.epoch_start,
                    self.beacon, self.gives_way, self.first_copy, self.allows_rest);
  }
};

/// So many edges have that home.
struct HomeCount {
  RegionId home = RegionId::kNone;
  std::uint16_t edges = 0;

  static auto fields(auto& self) { return std::tie(self.home, self.edges); }
};

/// What a leading source goes by in choosing a feed's shortlist.
struct RelayState {
  struct Work {
    /// Those whose main supplier it is, from at most kMostHomes.
    std::vector<HomeCount> takers;
    /// As in Room.
    std::uint8_t load_percent = 0;
    /// To the leading source, if that answers.
    std::optional<Millis16> round_trip;

    static auto fields(auto& self) {
      return std::tie(self.takers, self.load_percent, self.round_trip);
    }
  };

  static constexpr size_t kMostHomes = 16;

  /// Zero unless the operator has stated it.
  std::uint32_t uplink_kbps = 0;
  bool is_draining = false;
  /// Of one feed, so a host's hello has none. Nor has a relay whose own file names the feed: it
  /// draws that in any case, and needs no list.
  std::optional<Work> work;

  static auto fields(auto& self) { return std::tie(self.uplink_kbps, self.is_draining, self.work); }
};

/// A relay or standby source asks to be listed.
struct Announcement {
  std::string region;
  std::optional<Address> public_address;
  /// Where it reaches the source, which cannot see its own address.
  std::optional<Address> source_address;
  std::vector<Address> line_addresses;
  std::optional<RelayState> relay;

  static auto fields(auto& self) {
    return std::tie(self.region, self.public_address, self.source_address, self.line_addresses,
                    self.relay);
  }
};

/// Asks for the pages of a newer list, but for those that the asker has.
struct DirectoryRequest {
  /// Of the last whole list.
  FeedTime version{};
  /// The version of each page that it has.
  std::vector<FeedTime> pages;

  static auto fields(auto& self) { return std::tie(self.version, self.pages); }
};

/// A server stays on its page, so that a change in the list is a change in one page.
struct DirectoryPage {
  static constexpr std::string_view kPurpose = "lockstep directory";

  /// When the source made this page. A list has the version of its newest page.
  FeedTime version{};
  /// When the source last made every page. Only pages of one edition go together.
  FeedTime edition{};
  /// Of the versions of all pages when this one was made, by which a whole list is known.
  std::uint64_t checksum = 0;
  std::uint8_t page = 0;
  std::vector<Router::Server> servers;
  Certificate source;
  /// The places in `servers` of those that are on the feed's shortlist.
  std::vector<std::uint8_t> shortlisted;

  static auto fields(auto& self) {
    return std::tie(self.version, self.edition, self.checksum, self.page, self.servers, self.source,
                    self.shortlisted);
  }
};

}  // namespace lockstep
