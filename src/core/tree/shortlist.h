#pragma once

// Which few relays carry a feed. Left to themselves, a feed's takers would each wake three of their
// own, and every copy takes a seat at the source or at another relay.
//
// The list follows the edges. Each that has a right to the feed names the region that is nearest to
// it, and its relay passes the counts on. The leading source lists two relays in each such region,
// more where the edges are many or the uplinks thin, and one elsewhere. The list is only advice:
// any relay serves whoever asks. journal/short-lists.md has the figures.

#include <map>
#include <span>

#include "core/control/policy.h"
#include "core/tree/messages.h"

namespace lockstep {

/// What a source's feeds ask of each relay's uplink, in bits a second.
using RelayLoads = std::map<NodeId, double>;

/// Keeps a feed's shortlist at its leading source.
class Shortlister {
 public:
  struct Facts {
    std::span<const Router::Server> servers;
    const Policy& policy;
    /// The source's own.
    std::string_view region;
    double feed_bps = 0;
  };

  /// `state` is absent from a relay of release 0.4.0.
  void hear(LocalTime now, NodeId relay, const std::optional<RelayState>& state);
  /// While this source follows. When it leads, relays have time to be heard before any is replaced.
  void stand_by(LocalTime now) { leads_since_ = now; }
  void add_loads(std::span<const NodeId> list, double feed_bps, RelayLoads& loads) const;
  /// Changes `list` as little as it can, and adds to `loads` what that brings.
  void review(LocalTime now, const Facts& facts, std::vector<NodeId>& list, RelayLoads& loads);

 private:
  struct Heard {
    LocalTime at = kLongAgo;
    bool knows_lists = true;
    bool is_draining = false;
    std::uint32_t uplink_kbps = 0;
    RelayState::Work work;
    LocalTime work_at = kLongAgo;

    [[nodiscard]] size_t edges() const;
  };
  struct Region {
    std::vector<NodeId> listed;
    std::vector<NodeId> unlisted;
    size_t edges = 0;
    /// From the source to its nearest relay.
    Duration round_trip = kForever;
    /// How many of its relays should be listed.
    size_t quota = 0;
  };
  using Regions = std::map<RegionId, Region>;

  [[nodiscard]] Regions survey(LocalTime now, const Facts& facts, std::span<const NodeId> list);
  [[nodiscard]] size_t quota_for_edges(const Region& region, double feed_bps) const;
  static void add_reserves(Regions& regions);
  [[nodiscard]] NodeId best_unlisted(const Region& region, double feed_bps,
                                     const RelayLoads& loads) const;

  std::map<NodeId, Heard> heard_;
  /// When each region last needed all its listed relays.
  std::map<RegionId, LocalTime> needed_at_;
  LocalTime leads_since_ = kLongAgo;
};

}  // namespace lockstep
