#pragma once

#include <deque>
#include <functional>

#include "core/node/node.h"
#include "core/telemetry/cluster_view.h"
#include "core/telemetry/diary.h"

namespace lockstep {

/// What an edge keeps for the sources while it is cut off; past this the oldest entries go.
inline constexpr size_t kMaxUnsentEntries = 4096;

/// Tells the sources how this node is and what it has played, and at a source keeps the view of
/// the whole cluster. Attach it to Channel::kTelemetry.
class Telemetry : public NodeService {
 public:
  using StatusReader = std::function<NodeStatus(LocalTime)>;
  /// Is given each of the node's own entries once, and at a source every other node's too.
  using EntryListener = std::function<void(SiteEntry)>;

  /// `seed` must differ from one start of the node to the next.
  Telemetry(Router& router, StatusReader read_status, std::uint64_t seed,
            EntryListener on_entry = {});

  void handle_from_node(LocalTime now, const Sender& sender, ByteView message) override;
  void handle_from_source(LocalTime now, ByteView message) override;
  void observe(const Event& event) override { diary_.observe(event); }
  void observe_frame(const Frame& frame) override { diary_.observe_frame(frame); }
  void tick(LocalTime now) override;

  void set_viewers(std::uint32_t viewers) { viewers_ = viewers; }
  /// Closes the record and says goodbye, as the process is about to end.
  void stop(LocalTime now);

  /// As of the last tick.
  [[nodiscard]] const NodeStatus& status() const { return status_; }
  [[nodiscard]] ClusterSnapshot snapshot(LocalTime now) const { return view_.snapshot(now); }

 private:
  void update_own_view(LocalTime now);
  void send_report(LocalTime now);
  void accept(LocalTime now, NodeReport report);
  void lead_report(LocalTime now, const Sender& sender, NodeReport report, ByteView message);
  void take_receipt(const Receipt& receipt);
  void send_receipt(LocalTime now, const Receipt& receipt);
  [[nodiscard]] NodeReport blank_report();
  [[nodiscard]] bool leading() const;
  [[nodiscard]] UtcTime date() const { return status_.date.value_or(UtcTime{}); }

  Router& router_;
  StatusReader read_status_;
  EntryListener on_entry_;
  Random random_;
  std::uint32_t boot_;

  NodeStatus status_;
  std::optional<std::uint32_t> viewers_;
  bool stopped_ = false;
  Diary diary_;
  ClusterView view_;

  std::deque<Entry> unsent_;
  std::uint64_t first_unsent_ = 0;
  std::uint32_t sequence_ = 0;
  LocalTime report_at_ = kLongAgo;
  std::optional<LocalTime> ticked_at_;
  LocalTime reported_at_ = kLongAgo;
  bool has_news_ = false;

  /// At the leader: the other source, and when it was last heard.
  NodeId standby_{};
  LocalTime standby_heard_at_ = kLongAgo;
};

}  // namespace lockstep
