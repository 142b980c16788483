#include "core/tree/capacity.h"

#include <algorithm>

namespace lockstep {
namespace {

/// So that load still spreads over relays whose uplink nobody stated.
constexpr double kChildrenWithoutLimit = 1000;
constexpr double kHeaders = 1.07;
/// Probes, clock and telemetry.
constexpr double kControlBps = 80e3;

}  // namespace

Capacity::Capacity(Role own_role, std::optional<double> uplink_bps, double feed_bps)
    : own_role_(own_role),
      uplink_bps_(uplink_bps.value_or(0)),
      feed_share_(uplink_bps ? (feed_bps + kControlBps) / *uplink_bps
                             : 1 / (1.3 * kChildrenWithoutLimit)) {}

double Capacity::comfortable_share(Role child) const {
  if (child == Role::kEdge) return 1.3 * feed_share_;
  // Long hops carry the failover reserve, and a source must also catch up after a takeover.
  return (own_role_ == Role::kSource ? 1.6 : 1.45) * feed_share_;
}

double Capacity::bare_share(double loss) const {
  return feed_share_ * kHeaders / (1 - std::min(loss, 0.15));
}

void Capacity::add(Role child, double loss) {
  (child == Role::kEdge ? edges_ : servers_) += comfortable_share(child);
  bare_ += bare_share(loss);
}

double Capacity::comfortable_load(Role asker, bool is_counted) const {
  return servers_ + (asker == Role::kEdge ? edges_ : 0) +
         (is_counted ? 0 : comfortable_share(asker));
}

unsigned Capacity::spare(Role asker) const {
  const double load = comfortable_load(asker, true);
  const double fits = std::clamp((1 - load) / comfortable_share(asker), 0.0, 9999.0);
  // However thin the uplink, one child is served as well as may be.
  return std::max(static_cast<unsigned>(fits), load == 0 ? 1U : 0U);
}

}  // namespace lockstep
