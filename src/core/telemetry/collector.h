// Everything that grows with the size of the set: reading the nodes' reports, the view of the
// cluster, the account and the log. It touches nothing of the node's. Values go in and values come
// out, so the program runs it on a thread of its own, and the simulator in line.
#pragma once

#include <deque>
#include <variant>

#include "core/link/router.h"
#include "core/telemetry/cluster_view.h"
#include "core/telemetry/entry_numbers.h"
#include "core/telemetry/leftovers.h"
#include "core/telemetry/shared_log.h"
#include "core/tree/route_seal.h"

namespace lockstep {

/// What a node hands its collector at each tick.
struct Inbox {
  struct Message {
    /// Without it, from the leader.
    std::optional<Sender> sender;
    Bytes bytes;
  };

  /// How far the record lags behind the harvests.
  struct Disk {
    /// So many of the newest entries that were harvested are not on it yet.
    size_t unstored = 0;
    /// No more can wait for it, so other nodes are left to keep theirs.
    bool is_behind = false;
  };

  Viewpoint viewpoint;
  NodeReport own;
  std::vector<Message> messages;
  std::vector<Parcel> parcels;
  /// At the leader, of some of the senders.
  std::vector<Certificate> certificates;
  /// At a source, every so often.
  std::optional<LinkedRelays> relays;
  /// A source's own.
  std::optional<Credentials> credentials;
  Disk disk;
  /// The feed has left the plan, and there are only parcels.
  bool is_closed = false;
};

/// Something to send, or the keys for a node that will report to this source if it comes to lead.
using Errand = std::variant<Outgoing, Parcel, RouteSealer>;

/// What comes of one Inbox.
struct Harvest {
  std::vector<Errand> errands;
  /// For the record, each once: the node's own entries, and at a source every other node's too.
  std::vector<NodeEntry> entries;
  /// Set when a source first meets another, and when it first leads. Answer it with recall().
  bool wants_past = false;
};

class Collector {
 public:
  /// `seed` must differ from one start of the node to the next.
  explicit Collector(std::uint64_t seed)
      : log_(static_cast<LogId>(Random(seed).next()) | 1U), past_(log_.id() ^ 2U, LogAge::kPast) {}

  Harvest collect(Inbox inbox);
  /// Takes the newest entries of the feed that are on this source's disk, the oldest first.
  void recall(const std::vector<NodeEntry>& stored);
  /// As of the last collect().
  ClusterSnapshot snapshot() { return view_.snapshot(); }

 private:
  void take_from_node(const Sender& sender, ByteView message);
  void take_parcel(Parcel parcel);
  void take_from_leader(ByteView message);
  void take_from_source(NodeId source, ByteView message);
  /// Returns whether it was taken.
  bool take_report(NodeReport& report);
  /// Takes entries that are numbered from that of `named`, as far as there is room.
  void take_entries(NodeEntry named, std::vector<Entry> entries);
  void prepare_keys(const Certificate& node);
  void send(NodeId to, Bytes message);
  void keep(NodeEntry named, LogId origin);
  void keep_past(NodeEntry named, LogId origin);
  void store(NodeEntry named);
  Receipt receipt_for(NodeId node, std::uint32_t boot, std::uint64_t oldest);
  void tell_state(NodeId source, size_t most_pages);
  void tell_sources(const std::vector<Silence>& silences,
                    const std::vector<Certificate>& certificates);

  ClusterView view_;
  EntryNumbers arrived_;
  /// Those that are on disk, or were not fit to be kept.
  EntryNumbers stored_;
  /// The node, boot and number of each harvested entry that is not, the oldest first.
  std::deque<std::tuple<NodeId, std::uint32_t, std::uint64_t>> unstored_;
  bool disk_is_behind_ = false;
  SharedLog log_;
  /// What the sources had on disk from earlier starts. It is only for their records: it may name
  /// nodes that are long gone, and it must not hold up the news.
  SharedLog past_;
  /// The names of its entries. EntryNumbers would guess at so many boots and holes.
  std::set<std::tuple<NodeId, std::uint32_t, std::uint64_t>> in_past_;
  bool wants_past_ = false;
  bool has_past_ = false;
  bool has_asked_for_edges_ = false;
  /// The entries that the collector makes count as those of a boot that has the log's id.
  std::uint64_t entries_made_ = 0;

  std::optional<Credentials> credentials_;
  /// The signatures of the certificates for which keys have been made.
  std::unordered_map<NodeId, Signature> prepared_;

  /// For the other sources: each node's newest report. They go in turn, from after `last_in_news_`.
  std::map<NodeId, NodeReport> news_;
  NodeId last_in_news_{};
  std::vector<NodeReport> last_news_;

  /// Of this turn.
  Harvest harvest_;
};

}  // namespace lockstep
