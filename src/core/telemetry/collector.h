// Everything that grows with the size of the set: reading the nodes' reports, the view of the
// cluster, the account and the log. It touches nothing of the node's. Values go in and values come
// out, so the program runs it on a thread of its own, and the simulator in line.
#pragma once

#include <deque>
#include <variant>

#include "core/link/router.h"
#include "core/telemetry/cluster_view.h"
#include "core/telemetry/entry_numbers.h"
#include "core/telemetry/newest_queue.h"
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
  /// At the leader, of some of the senders.
  std::vector<Certificate> certificates;
  /// A source's own, when they are new.
  std::optional<Credentials> credentials;
  Disk disk;
};

/// A message to send, or the keys for a node that will report to this source if it comes to lead.
using Errand = std::variant<Outgoing, RouteSealer>;

/// What comes of one Inbox.
struct Harvest {
  std::vector<Errand> errands;
  /// For the record, each once: the node's own entries, and at a source every other node's too.
  std::vector<NodeEntry> entries;
};

class Collector {
 public:
  /// `seed` must differ from one start of the node to the next.
  explicit Collector(std::uint64_t seed) : log_(static_cast<LogId>(Random(seed).next()) | 1U) {}

  Harvest collect(Inbox inbox);
  /// As of the last collect().
  ClusterSnapshot snapshot() { return view_.snapshot(); }

 private:
  void take_from_node(const Sender& sender, ByteView message);
  void take_from_leader(ByteView message);
  void take_from_source(NodeId source, ByteView message);
  /// Returns the first entry that is lacking, if the report was taken.
  std::optional<std::uint64_t> take_report(NodeReport& report);
  void prepare_keys(const Certificate& node);
  void send(std::optional<NodeId> to, Bytes message);
  void keep(NodeEntry named, LogId origin);
  void act_on(ClusterView::Findings findings, const std::string& name);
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
  /// The entries that the collector makes count as those of a boot that has the log's id.
  std::uint64_t claims_made_ = 0;

  std::optional<Credentials> credentials_;
  /// The signatures of the certificates for which keys have been made.
  std::unordered_map<NodeId, Signature> prepared_;

  // For the other sources.
  NewestQueue<NodeReport> news_;
  std::vector<NodeReport> last_news_;
  NewestQueue<Certificate> certificates_;

  /// Of this turn.
  Harvest harvest_;
};

}  // namespace lockstep
