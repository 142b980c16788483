#pragma once

// A node repeats each entry until the leader has it. It keeps it until the leader has it on disk,
// and a little longer, in case the next leader has not. The other sources get entries from the
// leader's log (shared_log.h), and the rest of each report as news, which the next report makes up
// for if it is lost.

#include <vector>

#include "core/account/entry.h"
#include "core/crypto/credentials.h"
#include "core/link/message_type.h"
#include "core/telemetry/summary.h"

namespace lockstep {

enum class TelemetryMessage : std::uint8_t {
  /// A NodeReport: from a node to the leader.
  kReport = static_cast<std::uint8_t>(Channel::kTelemetry),
  /// A Receipt: from the leader to a node.
  kReceipt,
  /// A list of NodeIds: to the leader, from a server whose children have gone quiet.
  kQuietChildren,
  /// A Certificate: to the leader, from a server, of a peer whose key expires soon.
  kExpiringKey,
  // From the leader to each other source, as lists.
  /// NodeReports without their entries.
  kNews,
  kSilences,
  /// Certificates, so that a source has the keys for every node before it leads.
  kCertificates,
  // Either way, between the leader and each other source.
  kLogState,
  kLogPage,
};

/// Between the reports of a node that has no news. Each costs the leader's feed thread some
/// microseconds, so in a large set it asks for fewer. News goes at once, whatever the period.
inline constexpr Duration kReportPeriod = 2s;
inline constexpr Duration kLongestReportPeriod = 8s;
/// By then the other sources have copied an entry that the leader has on its disk.
inline constexpr Duration kKeepAfterReceipt = 10s;

inline Duration as_report_period(std::uint8_t seconds) {
  return std::clamp<Duration>(seconds * 1s, kReportPeriod, kLongestReportPeriod);
}

struct NodeReport {
  std::uint32_t boot = 0;
  /// Rises with each report of a boot.
  std::uint32_t sequence = 0;
  NodeSummary summary;
  /// The summary left no room for the entries, so this one has only the name and the role.
  bool entries_only = false;
  /// It can send again the entries from `oldest_entry` until before `entries_made`.
  std::uint64_t oldest_entry = 0;
  std::uint64_t entries_made = 0;
  std::uint64_t first_entry = 0;
  /// The oldest entries without a receipt, numbered from `first_entry`.
  std::vector<Entry> entries;
  /// The capture time up to which all the entries that an edge has made account for it.
  FeedTime complete_until{};
  /// The entry that has not ended yet, if there was room. It is recorded if no more is heard.
  std::optional<Entry> growing;
  /// When it was made, if the node's clock is locked, and on which timeline.
  std::optional<FeedTime> made_at;
  std::uint32_t timeline = 0;
  /// The period that it keeps.
  std::uint8_t period_s = 0;

  static auto fields(auto& self) {
    return std::tie(self.boot, self.sequence, self.summary, self.entries_only, self.oldest_entry,
                    self.entries_made, self.first_entry, self.entries, self.complete_until,
                    self.growing, self.made_at, self.timeline, self.period_s);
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
  /// It is signed only in a parcel (leftovers.h).
  static constexpr std::string_view kPurpose = "lockstep late receipt";

  NodeId node{};
  std::uint32_t boot = 0;
  /// The first entry that the leader lacks, of those that the node still has.
  std::uint64_t next_entry = 0;
  Request request = Request::kNone;
  /// The period that the node is to keep, unless this is a request.
  std::uint8_t period_s = 0;
  /// The first of those entries that is not on the leader's disk.
  std::uint64_t first_unstored = 0;

  static auto fields(auto& self) {
    return std::tie(self.node, self.boot, self.next_entry, self.request, self.period_s,
                    self.first_unstored);
  }
};

/// The leader has asked a node in vain since this report of it, or that was its last word.
struct Silence {
  NodeId node{};
  std::uint32_t boot = 0;
  std::uint32_t sequence = 0;
  UtcTime since{};
  std::optional<Farewell> farewell;

  static auto fields(auto& self) {
    return std::tie(self.node, self.boot, self.sequence, self.since, self.farewell);
  }
};

/// Tells one source's log from every other, and from its own before a restart.
using LogId = std::uint32_t;

/// Which of a source's two logs is meant: that of this start, or that of the earlier ones.
enum class LogAge : std::uint8_t { kPresent, kPast };

/// What one source's log holds, and what it wants of the other's.
struct LogState {
  LogId log = 0;
  /// It has the pages from `begin` until before `end`.
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  LogId other_log = 0;
  std::vector<std::uint64_t> wanted;
  LogAge age = LogAge::kPresent;

  static auto fields(auto& self) {
    return std::tie(self.log, self.begin, self.end, self.other_log, self.wanted, self.age);
  }
};

/// All that the pages from `first` until before `end` have for the source that asked.
struct LogPage {
  LogId log = 0;
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  /// The bodies of NodeEntries, one after another.
  Bytes entries;

  static auto fields(auto& self) { return std::tie(self.log, self.first, self.end, self.entries); }
};

/// A message for the router.
struct Outgoing {
  /// Without it, to the leader.
  std::optional<NodeId> to;
  Bytes message;
};

}  // namespace lockstep
