// One relay's death is one line on the wall, not 300, but two outages are two lines. So episodes of
// different nodes go together when they are alike and begin together, and one node's never do.
// When a whole region falls silent, all that its nodes tell of that time is one line.
#pragma once

#include "core/telemetry/cluster_snapshot.h"

namespace lockstep {

/// Points into the snapshot that it was made from.
struct Incident {
  struct Member {
    const std::string* name;
    const Episode* episode;
  };
  /// A region that was cut off, and what that cost.
  struct Cut {
    std::string region;
    size_t sites = 0;
    std::uint64_t frames_missed = 0;
    /// Owed to sites that have yet to say what they played.
    std::uint64_t frames_unrecorded = 0;
    // Once they are back, its nodes may tell that their lines were not to blame.
    size_t restarted = 0;
    bool was_frozen = false;
  };

  /// In order of beginning; never empty. Of a cut, the nodes' silences.
  std::vector<Member> members;
  std::optional<Cut> cut;

  [[nodiscard]] const Entry& first() const { return members.front().episode->entry; }
  [[nodiscard]] bool ongoing() const;
  /// When the last member's episode ended, or `date` if one goes on.
  [[nodiscard]] UtcTime end(UtcTime date) const;
  /// When the first one ended, or `date` if none has.
  [[nodiscard]] UtcTime first_end(UtcTime date) const;
  [[nodiscard]] Severity severity() const;
  [[nodiscard]] std::uint64_t frames() const;
};

/// The times when every node of a region stopped answering at once, the oldest first.
std::vector<Incident> cuts_of(const ClusterSnapshot& cluster);
/// The cluster's incidents: those that go on, and then the rest, the newest first. Where there is
/// no room for all, small ones go before outages.
std::vector<Incident> timeline_of(const ClusterSnapshot& cluster);
/// Every episode of one node or site, the newest first.
std::vector<Incident> timeline_of(const NodeView& node);
std::vector<Incident> timeline_of(const SiteView& site);

}  // namespace lockstep
