// One relay's death is one line on the wall, not 300, but two outages are two lines. So episodes of
// different nodes go together when they are alike and begin together, and one node's never do.
#pragma once

#include "core/telemetry/cluster_snapshot.h"

namespace lockstep {

/// Points into the snapshot that it was made from.
struct Incident {
  struct Member {
    const std::string* name;
    const Episode* episode;
  };
  /// In order of beginning; never empty.
  std::vector<Member> members;

  [[nodiscard]] const Entry& first() const { return members.front().episode->entry; }
  [[nodiscard]] bool ongoing() const;
  /// When the last member's episode ended, or `date` if one goes on.
  [[nodiscard]] UtcTime end(UtcTime date) const;
  [[nodiscard]] Severity severity() const;
  [[nodiscard]] std::uint64_t frames() const;
};

/// The cluster's newest incidents, the newest first.
std::vector<Incident> timeline_of(const ClusterSnapshot& cluster);
/// Every episode of one history, the newest first.
std::vector<Incident> timeline_of(const std::string& name, const History& history);

}  // namespace lockstep
