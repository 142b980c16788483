#pragma once

// What a source's input passes to the next program in an upgrade, beside the last datagrams of each
// socket. It goes from one release to the next, so it can only grow.

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "core/base/time.h"

namespace lockstep::io {

struct InputHandover {
  struct Leg {
    std::string name;
    /// As in LaneTime.
    Duration shift{};
    /// It brings the stream just now.
    bool is_on_air = false;

    static auto fields(auto& self) { return std::tie(self.name, self.shift, self.is_on_air); }
  };

  /// Those that have brought the stream on air, and whose sockets are handed over.
  std::vector<Leg> legs;
  /// The longest that any leg's datagrams wait before they go on air.
  Duration held{};

  [[nodiscard]] bool has_leg_on_air() const { return std::ranges::any_of(legs, &Leg::is_on_air); }

  static auto fields(auto& self) { return std::tie(self.legs, self.held); }
};

}  // namespace lockstep::io
