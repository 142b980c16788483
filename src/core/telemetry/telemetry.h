// Tells a feed's sources how this node is and what it has played, and at a source keeps the view of
// the whole cluster. The router proves who sent each message, so a node can speak only for itself.
#pragma once

#include <deque>
#include <functional>

#include "core/host/host.h"
#include "core/telemetry/cluster_view.h"
#include "core/telemetry/own_entries.h"

namespace lockstep {

/// What an edge keeps for the sources while it is cut off; past this the oldest entries go.
inline constexpr size_t kMaxUnsentEntries = 4096;

/// What telemetry asks the rest of the host, besides the node's status. Any may be left empty.
struct Lookups {
  /// When a peer last sent anything.
  std::function<std::optional<LocalTime>(NodeId)> last_heard;
  ClusterView::Exclusion exclusion;
  /// Whether an edge may be of the site that it names.
  std::function<bool(std::string_view edge, std::string_view site)> allows_site;
  /// Every output of an edge, with what it has taken and dropped since the last call.
  std::function<std::vector<OutputDeliveries>()> take_deliveries;
};

/// The lookups that the host can answer, for one of its feeds.
Lookups lookups_in(Host& host, const std::string& feed);

/// Attach it to Channel::kTelemetry.
class Telemetry : public NodeService {
 public:
  using StatusReader = std::function<NodeStatus(LocalTime)>;
  /// Is given each of the node's own entries once, and at a source every other node's too.
  using EntryListener = std::function<void(NodeEntry)>;

  /// `seed` must differ from one start of the node to the next.
  Telemetry(Router& router, StatusReader read_status, std::uint64_t seed,
            EntryListener on_entry = {}, Lookups lookups = {});

  void handle_from_node(LocalTime now, const Sender& sender, ByteView message) override;
  void handle_from_source(LocalTime now, ByteView message) override;
  void observe(const Event& event) override { own_entries_.observe(event); }
  void observe_frame(const Frame& frame) override { own_entries_.observe_frame(frame); }
  void tick(LocalTime now) override;

  void set_viewers(std::uint32_t viewers) { viewers_ = viewers; }
  /// Closes the record and says goodbye, as the feed is about to close.
  void stop(LocalTime now, Farewell farewell = Farewell::kStopped);

  /// As of the last tick.
  [[nodiscard]] const NodeStatus& status() const { return status_; }
  [[nodiscard]] ClusterSnapshot snapshot(LocalTime now) const { return view_.snapshot(now); }

 private:
  void read_node(LocalTime now);
  void update_own_view(LocalTime now);
  void tell_of_quiet_children(LocalTime now);
  /// Returns the number of the first entry that it had no room for.
  std::uint64_t send_report(LocalTime now);
  /// Adds as many of the unsent entries as fit.
  void fill(NodeReport& report) const;
  void accept(LocalTime now, NodeReport report, bool writes_receipt);
  /// Returns false if there is no standby.
  bool pass_to_standby(LocalTime now, NodeId sender, ByteView message);
  void take_receipt(const Receipt& receipt);
  void send_receipt(LocalTime now, const Receipt& receipt);
  [[nodiscard]] NodeReport blank_report();
  [[nodiscard]] bool leading() const;
  [[nodiscard]] NodeId self() const { return node_id(status_.name); }
  /// Zero if it is unknown. After a freeze, reports are handled before the next tick.
  [[nodiscard]] UtcTime date(LocalTime now) const {
    return status_.date ? *status_.date + (now - status_at_) : UtcTime{};
  }

  Router& router_;
  StatusReader read_status_;
  EntryListener on_entry_;
  Lookups lookups_;
  Random random_;
  std::uint32_t boot_;

  NodeStatus status_;
  LocalTime status_at_{};
  std::optional<std::uint32_t> viewers_;
  std::optional<Farewell> farewell_;
  OwnEntries own_entries_;
  ClusterView view_;

  std::deque<Entry> unsent_;
  std::uint64_t first_unsent_ = 0;
  std::uint32_t sequence_ = 0;
  LocalTime report_at_ = kLongAgo;
  LocalTime reported_at_ = kLongAgo;
  /// How many reports are to go out as fast as they may.
  int urgent_reports_ = 0;

  /// At a server: when each recent child was last being fed.
  std::map<NodeId, LocalTime> children_;
  /// At the leader: the other source, and when it was last heard.
  std::optional<NodeId> leader_;
  NodeId standby_{};
  LocalTime standby_heard_at_ = kLongAgo;
};

}  // namespace lockstep
