#pragma once

// A node repeats each entry until it has a receipt. While there is a standby source, the leader
// passes reports on to it and only the standby writes receipts, so an entry that a node has let go
// of is at both sources, and the leader keeps no queue for the standby.

#include <vector>

#include "core/link/message_type.h"
#include "core/telemetry/entry.h"
#include "core/telemetry/summary.h"

namespace lockstep {

enum class TelemetryMessage : std::uint8_t {
  /// A Report: from a node to the leader, and from there to the standby.
  kReport = static_cast<std::uint8_t>(Channel::kTelemetry),
  /// A Receipt: from a source, by way of the leader, to a node.
  kReceipt,
  /// QuietChildren: from a server whose children have gone quiet. It travels like a report.
  kQuietChildren,
};

struct NodeReport {
  std::uint32_t boot = 0;
  /// Rises with each report of a boot.
  std::uint32_t sequence = 0;
  NodeSummary summary;
  /// The summary left no room for the entries, so this one has only the name and the role.
  bool entries_only = false;
  std::uint64_t first_entry = 0;
  /// The oldest entries without a receipt, numbered from `first_entry`.
  std::vector<Entry> entries;
  /// If these are all that it has: the capture time up to which an edge has accounted for itself.
  std::optional<FeedTime> complete_until;
  /// When it was made, if the node's clock is locked, and on which timeline.
  std::optional<FeedTime> made_at;
  std::uint32_t timeline = 0;

  static auto fields(auto& self) {
    return std::tie(self.boot, self.sequence, self.summary, self.entries_only, self.first_entry,
                    self.entries, self.complete_until, self.made_at, self.timeline);
  }
};

enum class Request : std::uint8_t {
  kNone,
  /// The node is overdue. Asking tells a lost report from a dead node without frequent reports.
  kReport,
  /// Another host of its site has missed frames. If this one played them it should say so now, and
  /// not when its entry ends, since it may die before then.
  kEntries,
};

struct Receipt {
  NodeId node{};
  std::uint32_t boot = 0;
  /// Every entry below this number has arrived.
  std::uint64_t next_entry = 0;
  Request request = Request::kNone;

  static auto fields(auto& self) {
    return std::tie(self.node, self.boot, self.next_entry, self.request);
  }
};

struct QuietChildren {
  NodeId parent{};
  std::vector<NodeId> children;

  static auto fields(auto& self) { return std::tie(self.parent, self.children); }
};

inline constexpr Duration kReportPeriod = 2s;

}  // namespace lockstep
