// What a snapshot means to an operator. An error is something that viewers can see or soon will; a
// warning is protection that is gone. So a host's fault is only a warning while its site delivers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "app/status/snapshot.h"

namespace lockstep {

/// An edge is in step while its clock's error is within this. Two such edges differ by less than
/// the one frame that is promised.
inline constexpr Duration kClockErrorLimit = 8ms;

/// One thing that is wrong, with every node that it is wrong at.
struct Alarm {
  Severity severity = Severity::kWarning;
  std::string text;
  std::vector<std::string> nodes;
  /// If it is about whole sites. `nodes` then holds their hosts.
  std::vector<std::string> sites;
  /// If it is about a region that is or was cut off.
  std::string region;
  /// If it is about sites that are not ready for this match.
  std::string match;
};

/// How far apart the playing edges may be, by their own estimates.
struct Alignment {
  /// Twice the worst clock error, since two clocks may err in opposite ways.
  Duration within{};
  /// The same, however uneven the paths are.
  Duration at_most{};
  std::string worst_edge;
  /// Of the regions that the playing edges are in. No measurement shows a delay
  /// that all paths out of a region share, so only a trusted clock there rules one out.
  std::vector<std::string> trusted_regions;
  std::vector<std::string> untrusted_regions;

  [[nodiscard]] bool assumes_even_paths() const {
    return !untrusted_regions.empty() && untrusted_regions.size() + trusted_regions.size() > 1;
  }
  [[nodiscard]] bool in_step() const { return within <= 2 * kClockErrorLimit; }
};

struct Assessment {
  Severity severity = Severity::kInfo;
  std::string headline;
  /// The worst first. While the feed is off air, only those of its next match are above kInfo.
  std::vector<Alarm> alarms;
  /// None while no edge plays.
  std::optional<Alignment> alignment;
  /// Otherwise only protection is gone, however grave the alarms.
  bool is_seen_by_viewers = false;
};

Assessment assess(const Snapshot& snapshot);

struct MatchOutlook;
/// Of the sites that are not ready for a match, and then of those at risk, in the hour before it.
/// Once it is on, its feeds raise their own.
std::vector<Alarm> alarms_before_kick_off(const MatchOutlook& one, const Outlook& outlook,
                                          UtcTime date);

/// What the figure rests on, and what to do about it.
std::string explain(const Alignment& alignment);

/// Whether the leading source has frames for the sites.
bool has_input(const Snapshot& snapshot);

/// How a site's hosts stand.
struct HostCount {
  /// Those that take the feed, and may.
  size_t expected = 0;
  size_t delivering = 0;

  [[nodiscard]] bool on_one_host() const { return expected > 1 && delivering == 1; }
};

HostCount count_hosts(const SiteView& site, const ClusterSnapshot& cluster);

/// Whether the node's loop has stopped taking snapshots.
bool frozen(const Snapshot& snapshot, LocalTime now);

/// Why a load balancer should avoid this node for this feed, if it should.
std::optional<std::string> unhealthy(const Snapshot& snapshot, LocalTime now);

}  // namespace lockstep
