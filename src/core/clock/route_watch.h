#pragma once

// Tells a new route from a queue, on a path whose packets no longer meet its floors.
//
// Both add delay. But a route's least delay stays where it is, and what jitter adds to one packet
// says nothing of the next, while a queue climbs and falls. Nothing that was known of the old route
// is used, since the new one may have any jitter.

#include <optional>
#include <vector>

#include "core/clock/exchange.h"
#include "core/clock/line.h"
#include "core/clock/messages.h"

namespace lockstep {

/// Traffic seldom holds a queue at one length for this long, so such a delay may be the route's.
inline constexpr Duration kRouteAfter = 20s;

class RouteWatch {
 public:
  struct Route {
    /// By the line that was given.
    Delays floors;
    /// The mean wait of the calmer direction, and of the other.
    double jitter = 0;
    double unrest = 0;
  };

  void add(const Exchange& exchange);
  /// The route that the latest exchanges show, if they have been steady for `least` or longer.
  [[nodiscard]] std::optional<Route> steady_for(Duration least, const Line& line) const;

 private:
  [[nodiscard]] std::optional<Route> steady_over(Duration span, const Line& line) const;

  std::vector<Exchange> exchanges_;
};

}  // namespace lockstep
