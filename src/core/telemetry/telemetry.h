// The part of telemetry that runs beside the feed. It tells the leading source how this node is and
// what it has played, and hands all else, unread, to the node's Collector. The router proves who
// sent each message, so a node can speak only for itself.
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "core/host/host.h"
#include "core/telemetry/collector.h"
#include "core/telemetry/own_entries.h"
#include "core/tree/routes.h"

namespace lockstep {

/// What an edge keeps for the sources while it is cut off; past this the oldest entries go.
inline constexpr size_t kMaxUnsentEntries = 4096;

/// What telemetry asks the rest of the host, besides the node's status. Any may be left empty.
struct Lookups {
  /// When a peer last sent anything.
  std::function<std::optional<LocalTime>(NodeId)> last_heard;
  std::function<Roll(LocalTime, std::optional<UtcTime> date)> roll;
  /// At a source, to make the keys for every node before they are needed.
  Routes* routes = nullptr;
  /// Every output of an edge, with what it has taken and dropped since the last call.
  std::function<std::vector<OutputDeliveries>()> take_deliveries;
  /// All that the host has links to, whatever their feeds.
  std::function<std::vector<const Peer*>()> peers;
  /// At a source, for parcels.
  Host* host = nullptr;
  /// Adds what only the program knows.
  std::function<void(NodeSummary&)> amend;
  /// Whether an earlier process's entries of this feed have yet to reach a source.
  std::function<bool()> owes_earlier_entries;
  /// The feed opens because the process has started, and not because a right has.
  bool opens_with_process = false;
};

/// The lookups that the host can answer, for one of its feeds.
Lookups lookups_in(Host& host, Node& node);
/// A feed that leaves the plan closes at all its hosts together, so its sources have closed it by
/// the time that the edges hand in their last entries. This has any that have come, for a Collector
/// that takes only these. `closed` is the feed's last viewpoint.
std::optional<Inbox> late_inbox(LocalTime now, Host& host, Viewpoint closed);
/// For a Collector's answer to a parcel.
void send_back(LocalTime now, Host& host, const Parcel& parcel);

/// Attach it to Channel::kTelemetry.
class Telemetry : public NodeService {
 public:
  using StatusReader = std::function<NodeStatus(LocalTime)>;
  /// Passes each Inbox to the Collector, now or later, and its errands back to run().
  using HandOver = std::function<void(Inbox)>;

  /// `seed` must differ from one start of the node to the next.
  Telemetry(Router& router, StatusReader read_status, std::uint64_t seed, HandOver hand_over,
            Lookups lookups = {});

  void handle_from_node(LocalTime now, const Sender& sender, ByteView message) override;
  void handle_from_source(LocalTime now, ByteView message) override;
  void observe(const Event& event) override { own_entries_.observe(event); }
  void observe_frame(const Frame& frame) override { own_entries_.observe_frame(frame); }
  void observe_late_frame(const Frame& frame) override { own_entries_.observe_late_frame(frame); }
  void tick(LocalTime now) override;

  void run(LocalTime now, Errand errand);
  /// Closes the record and says goodbye, as the feed is about to close.
  void stop(LocalTime now, Farewell farewell = Farewell::kStopped);
  /// As stop(), but the outputs go on, and their receivers may still hold frames. So the record
  /// stays open until close(). From here on it uses neither the router nor the lookups.
  void leave(LocalTime now);
  [[nodiscard]] std::vector<OutputDeliveries> claim(std::vector<OutputDeliveries>& outputs) const {
    return own_entries_.claim(outputs);
  }
  void follow_outputs(LocalTime now, std::span<const OutputDeliveries> outputs) {
    own_entries_.follow_outputs(now, outputs);
  }
  [[nodiscard]] bool awaits_outputs() const { return own_entries_.awaits_outputs(); }
  void close(LocalTime now);
  /// For a taker, which begins while its edge runs.
  void begin_beside(const Telemetry& edge) { own_entries_.begin_beside(edge.own_entries_); }
  /// After stop(): the entries that may not be on a source's disk.
  [[nodiscard]] LateEntries leftover() const {
    return {status_.feed,
            status_.name,
            status_.site,
            boot_,
            first_kept_,
            first_kept_,
            {kept_.begin(), kept_.end()}};
  }
  // Those of leftover().
  [[nodiscard]] std::uint32_t boot() const { return boot_; }
  [[nodiscard]] std::uint64_t oldest_kept() const { return first_kept_; }
  [[nodiscard]] Viewpoint viewpoint(LocalTime now) const;

  /// As of the last tick.
  [[nodiscard]] const NodeStatus& status() const { return status_; }

 private:
  void read_node(LocalTime now);
  void hand_over(LocalTime now);
  void add_own_entries();
  void say_goodbye(LocalTime now);
  void tell_of_quiet_children(LocalTime now);
  void review_peers(LocalTime now);
  /// Returns the number of the first entry that it had no room for.
  std::uint64_t send_report(LocalTime now);
  /// Adds as many of the entries from `first_entry` on as fit.
  void fill(NodeReport& report, std::uint64_t first_entry) const;
  void take_receipt(LocalTime now, const Receipt& receipt);
  void forget_before(std::uint64_t number);
  [[nodiscard]] NodeReport blank_report();
  [[nodiscard]] NodeId self() const { return node_id(status_.name); }
  [[nodiscard]] std::uint64_t entries_made() const { return first_kept_ + kept_.size(); }

  Router& router_;
  StatusReader read_status_;
  HandOver hand_over_;
  Lookups lookups_;
  Random random_;
  std::uint32_t boot_;

  NodeStatus status_;
  Roll roll_;
  /// When the source last had nothing to send.
  LocalTime without_input_at_ = kLongAgo;
  LocalTime off_air_at_ = kLongAgo;
  std::optional<Farewell> farewell_;
  /// As of leave().
  Viewpoint last_viewpoint_;
  OwnEntries own_entries_;
  Inbox inbox_;

  std::deque<Entry> kept_;
  std::uint64_t first_kept_ = 0;
  std::uint64_t first_unsent_ = 0;
  /// The leader had the entries below this number on its disk at that time.
  std::pair<std::uint64_t, LocalTime> receipted_{0, kLongAgo};
  std::uint32_t sequence_ = 0;
  /// As the leader last asked, and as the last report said.
  std::uint8_t period_s_ = 0;
  Duration reported_period_ = kReportPeriod;
  LocalTime report_at_ = kLongAgo;
  LocalTime reported_at_ = kLongAgo;
  /// How many reports are to go out as fast as they may.
  int urgent_reports_ = 0;

  LocalTime review_peers_at_ = kLongAgo;
  /// Each review tells of the next few keys.
  size_t keys_told_ = 0;
  /// At a server: when each recent child was last being fed.
  std::map<NodeId, LocalTime> children_;
  /// At the leader: when each node's certificate is next passed on.
  std::unordered_map<NodeId, LocalTime> introduce_at_;
};

}  // namespace lockstep
