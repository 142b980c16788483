// What a node knows of one feed's cluster at one moment. It is cheap to take and never changes, so
// the collector hands it to the thread that makes pages of it.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "core/telemetry/live_account.h"
#include "core/telemetry/summary.h"

namespace lockstep {

/// Operators are told this long before a key expires.
inline constexpr Duration kKeyNotice = 14 * 24h;

/// Whether a node's own summary can be taken as current, and if not, why.
enum class Standing : std::uint8_t {
  kAnswering,
  /// Dead, or cut off.
  kSilent,
  /// The plan or another source names it, and this source has not heard from it.
  kAbsent,
  kStopped,
  /// It runs on without this feed.
  kLeft,
  kRevoked,
  /// It has no right to this feed now.
  kNoRight,
};

/// The operator has sent the node away, so its silence is no fault.
constexpr bool is_excluded(Standing standing) {
  return standing == Standing::kRevoked || standing == Standing::kNoRight;
}

constexpr bool is_unheard(Standing standing) {
  return standing == Standing::kSilent || standing == Standing::kAbsent;
}

constexpr bool is_expected_to_play(Standing standing) {
  return !is_excluded(standing) && standing != Standing::kLeft;
}

/// As a state in JSON, and as the kind of the episode that begins it.
constexpr std::string_view standing_name(Standing standing) {
  constexpr std::array<std::string_view, 7> kNames{
      "answering", kSilentEpisode, "absent", "stopped", "left", "revoked", "no_right"};
  return kNames.at(static_cast<size_t>(standing));
}

struct NodeView {
  std::shared_ptr<const NodeSummary> summary;
  Standing standing = Standing::kAnswering;
  Duration last_heard_ago{};
  /// The node says that another host has its key, or two have lately reported under its name.
  bool key_shared = false;
  History history;
  /// Of an edge.
  FrameTally tally;
  /// Otherwise only the plan or another node has named it.
  bool was_heard = true;

  [[nodiscard]] bool answers() const { return standing == Standing::kAnswering; }
  /// Whether it is an edge whose frames reach an output.
  [[nodiscard]] bool delivers() const {
    return answers() && summary->role == Role::kEdge && summary->state == NodeState::kLive &&
           !summary->delivers_nothing;
  }
};

/// A frame counts as played if any of the site's hosts played it.
struct SiteView {
  std::string name;
  /// Indexes into ClusterSnapshot::nodes; never empty.
  std::vector<size_t> hosts;
  FrameTally tally;
};

struct ClusterSnapshot {
  std::vector<NodeView> nodes;
  /// In order of name.
  std::vector<SiteView> sites;
  /// The tallies hold nothing earlier.
  std::optional<UtcTime> counted_since;
  /// The name and the start of the newest match that has begun.
  std::optional<std::pair<std::string, UtcTime>> match;
  /// Of nodes that run without this feed, such as an edge whose right has yet to begin.
  std::map<std::string, UtcTime> other_expiring_keys;
};

}  // namespace lockstep
