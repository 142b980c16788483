#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "core/telemetry/messages.h"
#include "core/telemetry/timeline.h"

namespace lockstep {

inline constexpr size_t kMaxViewedNodes = 10'000;
/// A node that has answered nothing for this long is taken for dead or cut off.
inline constexpr Duration kSilentAfter = 6s;

struct NodeView {
  std::shared_ptr<const NodeSummary> summary;
  Duration last_heard_ago{};
  /// In about the last minute.
  std::uint64_t recently_missed = 0;

  [[nodiscard]] bool silent() const { return last_heard_ago >= kSilentAfter; }
};

/// Cheap to take, and safe to hand to another thread.
struct ClusterSnapshot {
  std::vector<NodeView> nodes;
  std::vector<Incident> incidents;
};

/// What a node knows of the cluster: a source, of every node; any other, of itself.
class ClusterView {
 public:
  /// Returns the report's entries that are new. `date` labels those that have none.
  std::vector<SiteEntry> accept(LocalTime now, UtcTime date, NodeReport report);
  /// For the entries that have arrived from a node that accept() has seen.
  [[nodiscard]] std::optional<Receipt> receipt(NodeId node) const;
  /// This process did not run for `span`, which is no silence of the others'.
  void discount(LocalTime now, Duration span);
  /// Notes which nodes have fallen silent, and returns requests to those that are overdue.
  std::vector<Receipt> chase(LocalTime now, UtcTime date);

  [[nodiscard]] ClusterSnapshot snapshot(LocalTime now) const;

 private:
  struct Known {
    std::shared_ptr<const NodeSummary> summary;
    std::uint32_t boot = 0;
    std::uint32_t sequence = 0;
    std::uint64_t next_entry = 0;
    LocalTime heard_at{};
    LocalTime ask_at{};
    bool silent = false;
    /// Frames missed in each ten seconds of the last minute, the newest first.
    std::array<std::uint64_t, 6> missed{};
  };

  void take_summary(LocalTime now, UtcTime date, Known& known, NodeSummary summary);
  void take_entry(Known& known, const Entry& entry);
  void age(LocalTime now);
  void mark(const std::string& name, UtcTime date, std::string kind, Severity severity);

  std::map<NodeId, Known> nodes_;
  Timeline timeline_;
  LocalTime aged_at_ = kLongAgo;
};

}  // namespace lockstep
