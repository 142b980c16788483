#pragma once

// All that a node shows of itself, as plain values. The wall, the metrics and the doctor work from
// a copy, and never reach into the node.

#include <optional>
#include <string>
#include <vector>

#include "core/clock/feed_clock.h"
#include "core/link/line_status.h"
#include "core/ts/framer.h"

namespace lockstep {

enum class NodeState : std::uint8_t {
  /// Waiting for a parent, the feed or the time.
  kStarting,
  /// A source leads, a relay carries the feed, an edge plays.
  kLive,
  /// A source that follows the other.
  kStandby,
  /// The source is alive and has no input.
  kNoInput,
  kOffAir,
  /// Cut off from the feed.
  kStalled,
  kDraining,
  /// A relay that nobody asks for the feed.
  kIdle,
  /// An edge that has no right to the feed now.
  kNoRight,
};

struct PathStatus {
  std::string name;
  Duration round_trip{};
  float loss = 0;

  static auto fields(auto& self) { return std::tie(self.name, self.round_trip, self.loss); }
};

/// A relay or source that a node draws the feed from, over one of its lines.
struct SupplierStatus {
  PathStatus path;
  std::string line;
  /// The share of the feed that it sends unasked. A backup has none.
  float share = 0;
  /// What it is sending now.
  float bits_per_second = 0;

  static auto fields(auto& self) {
    return std::tie(self.path, self.line, self.share, self.bits_per_second);
  }
};

struct NodeStatus {
  std::string feed;
  std::string name;
  std::string region;
  /// An edge's site, which is its own name unless it was given one. Empty for other roles.
  std::string site;
  Role role = Role::kEdge;
  NodeState state = NodeState::kStarting;
  bool leads = false;
  /// Known only with a clock mapping; on the source's date.
  std::optional<UtcTime> date;
  /// With the date: how far it is ahead of feed time, and on which timeline.
  Duration date_offset{};
  TimelineId timeline{};
  /// The time of the leader's last word, and its timeline, which needs no mapping.
  std::optional<std::pair<FeedTime, TimelineId>> led_until;
  /// The date of the last leader's word that a restarted source has on its disk.
  std::optional<UtcTime> recalled_until;
  /// As in the leader's Beacon.
  bool may_be_apart = false;
  UtcTime key_issued{};
  UtcTime key_expires{};
  Epoch epoch = 0;
  Duration latency{};
  double feed_bps = 0;
  /// The feed's largest IP packet; 0 until known.
  size_t packet_bytes = 0;

  /// In the order in which they are asked.
  std::vector<SupplierStatus> suppliers;
  /// The main supplier, and the first backup.
  std::optional<PathStatus> parent;
  std::optional<PathStatus> backup;
  /// Whether the first backup could take over without the loss of a frame.
  bool survives_parent_death = false;
  std::uint64_t failovers = 0;
  std::vector<PathStatus> children;
  /// How many more children it has room for, if its uplink or its processor has a known limit.
  std::optional<std::uint32_t> spare_children;

  std::uint64_t frames_output = 0;
  std::uint64_t frames_missed = 0;
  std::uint64_t frames_rejected = 0;
  std::uint64_t stalls = 0;
  /// The recent least time between a frame's being whole and its deadline.
  std::optional<Duration> time_to_spare;
  /// How old a frame is when it gets here, repairs aside.
  std::optional<Duration> feed_age;
  /// An estimate of the least latency that this node could hold, even if a relay died.
  std::optional<Duration> lowest_latency;

  std::uint64_t symbols_sent = 0;
  std::uint64_t repairs_sent = 0;
  LinkCounters traffic;
  /// Empty for a node with one line.
  std::vector<LineStatus> lines;
  /// Set while another host runs with this node's key.
  std::optional<Duplicate> duplicate;
  ClockStatus clock;
  /// Sources only.
  std::optional<InputStatus> input;
  /// Of a source that follows another. It is empty while that standby is hot.
  std::optional<std::string> why_cold;
  /// What stands in the way of the promises now, in plain words.
  std::vector<std::string> troubles;
};

}  // namespace lockstep
