#pragma once

// Drawing a feed and serving it depend on each other: a relay offers what it is supplied, and must
// be supplied as early as its children need. They share that through these values, and neither
// calls the other.

#include "core/base/freeze_watch.h"
#include "core/control/policy.h"
#include "core/feed/feed.h"
#include "core/tree/ration.h"

namespace lockstep {

/// Whether a node draws the feed. A relay is idle while nobody depends on it, and an edge while its
/// clock needs an idle line.
enum class Duty : std::uint8_t {
  /// It follows the beacons, keeps its clock and chooses suppliers, but orders nothing.
  kIdle,
  kServing,
};

/// Whether a source's uplink could carry one more feed.
enum class RoomToLead : std::uint8_t {
  kNone,
  /// Only if later feeds that it leads gave way.
  kAtOthersCost,
  kEnough,
};

/// What the parts of a node's place in the tree share.
struct TreeContext {
  FeedLinks& links;
  Feed& feed;
  const FeedClock& clock;
  EventSink& events;
  Random random;

  NodeId self{};
  Role role = Role::kEdge;
  std::string region;
  /// Only if the operator named one.
  std::optional<std::string> site;
  bool trusted_clock = false;
  Ration ration;
  /// What the feeds that come before this one leave of a limited uplink.
  std::optional<double> uplink_bps;
  RoomToLead room_to_lead = RoomToLead::kEnough;
  /// A relay that draws the feed only while some node depends on it.
  bool on_demand = false;
  /// The host has other feeds, whose messages go in the same datagrams.
  bool shares_datagrams = false;
  Duty duty = Duty::kServing;
  Policy policy;
  /// This node is the source that makes the feed.
  bool leading = false;
  /// While this node is a source that signs what the leader fails to: how old its frames leave.
  std::optional<Duration> spare_age;
  /// As in Probe.
  bool is_dead_end = false;
  /// The main supplier, through which messages go to the source.
  std::optional<NodeId> parent;
  /// When this node last sent something that is known to have arrived.
  LocalTime was_heard_at = kLongAgo;
  /// All that it has sent on its way from the source to some node.
  std::uint64_t routed_bytes = 0;
  /// This node's own last freeze.
  Freeze freeze;

  void note_heard(LocalTime sent) { was_heard_at = std::max(was_heard_at, sent); }

  [[nodiscard]] bool is_server() const { return role != Role::kEdge; }

  /// `to` is a NodeId or a Path.
  template <class Type, class... Body>
  bool send(LocalTime now, auto to, Type type, const Body&... body) {
    return links.send(now, to, encode_message(type, body...));
  }
};

/// What a relay or source has to give its children.
struct Supply {
  /// It has the feed and the time.
  bool ready = false;
  /// From the leading source to this node, along main suppliers.
  std::vector<NodeId> path;
  /// How old a frame is when it gets here, repairs aside.
  Duration age{};
  /// How old most frames are.
  Duration usual_age{};
  /// How old it is when nearly all its losses on the way have been repaired.
  Duration repaired_age{};
  /// An idle relay knows of new frames only by its probes. This is how old that word is.
  Duration capture_lag{};
  /// The least uplink that a server above has for each child.
  std::uint32_t narrowest_kbps = UINT32_MAX;
  /// The feed has given way to others, here or above.
  bool gives_way = false;
};

/// How long before its deadline a symbol should be at a node, for all the edges that depend on it.
struct Demand {
  /// Any later, and some edge misses the frame.
  Duration last{};
  /// Any later, and some edge would miss it if its line dropped out.
  Duration reserve{};
  /// Such a line has lately dropped out, so the reserve is worth keeping even in a burst.
  bool reserve_is_firm = false;
};

}  // namespace lockstep
