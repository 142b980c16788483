// The status port's thread never touches the node. It is handed these ten times a second, so a slow
// scrape cannot hold up playout, and a loop that has stopped shows as a snapshot that is old.
#pragma once

#include <memory>

#include "core/control/notice.h"
#include "core/input/carried_stream.h"
#include "core/telemetry/cluster_snapshot.h"

namespace lockstep {

struct AttendanceSheet;
class Charts;
class Decisions;
struct Outlook;

/// One more number for the metrics. A name that ends in "_total" is a counter.
struct Figure {
  /// A string literal, without "lockstep_", such as "viewer_sent_bytes_total".
  std::string_view name;
  /// A string literal.
  std::string_view help;
  double value = 0;
};

/// A small picture of what a source has lately sent.
struct Thumbnail {
  std::string jpeg;
  /// It differs from the last one's.
  std::uint64_t number = 0;
};

/// How one feed stands to its edge's channel.
struct ChannelStanding {
  /// The channel does not carry it now, and it goes nowhere else.
  bool only_waits = false;
  /// As HostStatus::lacks_playlist, of the channel itself.
  bool lacks_playlist = false;
};

/// What the program knows of one feed and the Node does not.
struct HostStatus {
  /// In plain words, such as an output that fails.
  std::vector<std::string> troubles;
  /// It serves viewers, but could not give them HLS yet.
  bool lacks_playlist = false;
  /// Its links go over TCP, since UDP does not pass.
  bool is_on_tcp = false;
  std::optional<std::uint32_t> viewers;
  std::vector<Figure> figures;
  /// As in NodeSummary.
  std::optional<std::string> channel;
  ChannelStanding on_channel;
  // Of a source's input.
  std::vector<CarriedStream> streams;
  std::shared_ptr<const Thumbnail> thumbnail;
};

struct TakersRights {
  /// By site: the capture times that it has a right to.
  std::map<std::string, Spans> times;
  Freshness freshness;

  bool operator==(const TakersRights&) const = default;
};

/// Everything that the status port shows of one feed, as of one tick of the node's loop.
struct Snapshot {
  /// What a source knows of the whole set.
  struct Tournament {
    /// The one that rights go by.
    UtcTime date{};
    std::shared_ptr<const Decisions> decisions;
    /// Null at other nodes. Its plan is that of `decisions`.
    std::shared_ptr<const AttendanceSheet> attendance;
    LocalTime attendance_at = kLongAgo;
    /// It has lately heard some other host, about any feed or none.
    bool is_in_touch = false;
  };

  LocalTime taken_at = kLongAgo;
  NodeStatus own;
  /// The name in the node's key. The feed of that name is the one that needs no naming.
  std::string default_feed;
  bool lacks_playlist = false;
  ChannelStanding on_channel;
  std::vector<Figure> figures;
  std::vector<CarriedStream> streams;
  std::shared_ptr<const Thumbnail> thumbnail;
  /// The feeds of the whole set that the plan has on air now.
  std::set<std::string> feeds_due;
  Tournament tournament;
  /// The plan has this feed off air now, whether or not its encoder sends something.
  bool is_between_matches = false;
  /// By the plan or by a command, and likewise.
  bool is_off_air = false;
  /// A command has, and no date or match will end it.
  bool is_off_air_without_end = false;
  ClusterSnapshot cluster;
  std::shared_ptr<const Charts> charts;
  /// All of a source's feeds share it. Null at other nodes, and without a plan.
  std::shared_ptr<const Outlook> outlook;

  /// Null until the node's first tick.
  [[nodiscard]] const NodeView* own_view() const {
    for (const NodeView& node : cluster.nodes) {
      if (node.summary->name == own.name) return &node;
    }
    return nullptr;
  }
  /// How much later than usual the next one is due, since the set is so large.
  Duration extra_pause{};
};

/// One for each of the node's feeds, the open ones first. Never empty.
using Snapshots = std::vector<std::shared_ptr<const Snapshot>>;

}  // namespace lockstep
