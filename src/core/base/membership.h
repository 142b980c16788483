#pragma once

// What the operator has signed about who is where.
//
// A node's own file names its site and says whether its clock can be trusted. Others act on both:
// a twin makes a site look covered, and a trusted clock moves a region. So where the operator's
// table speaks, a claim that it does not bear out is ignored.

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "core/base/identity.h"

namespace lockstep {

/// A site's name in four bytes.
enum class SiteId : std::uint32_t { kNone = 0 };

constexpr SiteId site_id(std::string_view name) { return static_cast<SiteId>(stable_hash(name)); }

struct Membership {
  std::map<SiteId, std::vector<NodeId>> sites;
  /// The region of each host that has one.
  std::map<NodeId, std::string> trusted_clocks;
  /// What is not listed does not exist. Otherwise it goes by each node's word.
  bool is_complete = false;

  [[nodiscard]] bool allows_site(NodeId node, SiteId site) const {
    const auto listed = sites.find(site);
    if (listed != sites.end()) return std::ranges::count(listed->second, node) > 0;
    // An edge is a site by itself, under its own name.
    return !is_complete || site == static_cast<SiteId>(node);
  }
  [[nodiscard]] bool allows_trusted_clock(NodeId node, std::string_view region) const {
    const auto listed = trusted_clocks.find(node);
    return listed != trusted_clocks.end() ? listed->second == region : !is_complete;
  }
};

}  // namespace lockstep
