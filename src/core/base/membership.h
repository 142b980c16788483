#pragma once

// What the operator has signed about who is where.
//
// A node's own file names its site and says whether its clock can be trusted. Others act on both:
// a twin makes a site look covered, and a trusted clock moves a region. Nothing on the network can
// tell a true claim from a false one, so a claim counts only where the operator's signature bears
// it out: in the table of rights, or for a site in the node's name, which its key fixes.

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "core/base/host_name.h"

namespace lockstep {

/// A site's name in four bytes.
enum class SiteId : std::uint32_t { kNone = 0 };

constexpr SiteId site_id(std::string_view name) { return static_cast<SiteId>(stable_hash(name)); }

struct Membership {
  std::map<SiteId, std::vector<NodeId>> sites;
  /// The region of each host that has one.
  std::map<NodeId, std::string> trusted_clocks;
  /// The table lists every site that has several hosts, so names count for nothing.
  bool is_complete = false;

  [[nodiscard]] bool allows_site(std::string_view node, SiteId site) const {
    node = key_name(node);
    if (const auto listed = sites.find(site); listed != sites.end()) {
      return std::ranges::count(listed->second, node_id(node)) > 0;
    }
    // "oslo-2" may be a host of "oslo".
    for (size_t end = 0; end < node.size() && !is_complete; ++end) {
      const bool ends_word = node[end] == '-' || node[end] == '_' || node[end] == '.';
      if (ends_word && site_id(node.substr(0, end)) == site) return true;
    }
    return site_id(node) == site;
  }
  /// A source sets the time, so its own word is enough.
  [[nodiscard]] bool allows_trusted_clock(NodeId node, Role role, std::string_view region) const {
    const auto listed = trusted_clocks.find(node);
    return role == Role::kSource || (listed != trusted_clocks.end() && listed->second == region);
  }
};

}  // namespace lockstep
