#pragma once

#include "core/control/switches.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// What the operator orders in that fault, if measured time begins at `date`.
inline SwitchOrder switch_order(const World& world, const Fault& fault, UtcTime date) {
  SwitchOrder order{.feed = fault.feed, .at = date + (fault.begin + fault.add - kMeasuredStart)};
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    if (fault.nodes[edge]) order.holders.push_back(world.nodes()[edge].name);
  }
  return order;
}

}  // namespace lockstep::lab
