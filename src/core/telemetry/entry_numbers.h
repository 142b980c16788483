// An entry can reach a source by several ways and in any order, and must count once.
#pragma once

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <list>
#include <unordered_map>

#include "core/base/identity.h"

namespace lockstep {

/// Which entries have arrived, of each node's recent boots.
class EntryNumbers {
 public:
  /// The first number from `number` on that has not arrived.
  std::uint64_t first_lacking(NodeId node, std::uint32_t boot, std::uint64_t number) {
    const Runs& runs = runs_of(node, boot);
    const auto run = number == UINT64_MAX ? runs.end() : runs.find(number);
    return run == runs.end() ? number : boost::icl::last(*run) + 1;
  }

  /// Returns whether it is new.
  bool add(NodeId node, std::uint32_t boot, std::uint64_t number) {
    if (number == UINT64_MAX || first_lacking(node, boot, number) != number) return false;
    Runs& runs = runs_of(node, boot);
    if (runs.add(number).iterative_size() > kMaxRuns)
      runs.add(boost::icl::hull(*runs.begin(), *std::next(runs.begin())));
    return true;
  }

 private:
  using Runs = boost::icl::interval_set<std::uint64_t>;
  static constexpr size_t kMaxRuns = 32;
  static constexpr size_t kMaxBoots = 32;

  Runs& runs_of(NodeId node, std::uint32_t boot) {
    auto& boots = nodes_[node];
    const auto found = std::ranges::find(boots, boot, &Boots::value_type::first);
    if (found != boots.end()) {
      boots.splice(boots.begin(), boots, found);
    } else {
      boots.emplace_front(boot, Runs{});
      if (boots.size() > kMaxBoots) boots.pop_back();
    }
    return boots.front().second;
  }

  /// The last used first.
  using Boots = std::list<std::pair<std::uint32_t, Runs>>;
  std::unordered_map<NodeId, Boots> nodes_;
};

}  // namespace lockstep
