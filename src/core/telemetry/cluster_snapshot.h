// What a node knows of one feed's cluster at one moment. It is cheap to take and never changes, so
// the node's loop hands it to the threads that make pages of it.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/telemetry/history.h"
#include "core/telemetry/summary.h"

namespace lockstep {

/// Whether a node's own summary can be taken as current, and if not, why.
enum class Standing : std::uint8_t {
  kAnswering,
  /// Dead, or cut off.
  kSilent,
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

constexpr bool is_expected_to_play(Standing standing) {
  return !is_excluded(standing) && standing != Standing::kLeft;
}

/// As a state in JSON, and as the kind of the episode that begins it.
constexpr std::string_view standing_name(Standing standing) {
  constexpr std::array<std::string_view, 6> kNames{"answering", kSilentEpisode, "stopped",
                                                   "left",      "revoked",      "no_right"};
  return kNames.at(static_cast<size_t>(standing));
}

struct NodeView {
  std::shared_ptr<const NodeSummary> summary;
  Standing standing = Standing::kAnswering;
  Duration last_heard_ago{};
  /// In about the last minute.
  std::uint64_t recently_missed = 0;
  /// The node says that another host has its key, or two have lately reported under its name.
  bool key_shared = false;
  History history;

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
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  /// In about the last minute.
  std::uint64_t recently_missed = 0;
  /// The site's own gaps, and the times when it was dark.
  History history;
};

struct ClusterSnapshot {
  std::vector<NodeView> nodes;
  /// In order of name.
  std::vector<SiteView> sites;
};

}  // namespace lockstep
