#pragma once

#include <string>
#include <vector>

#include "lab/real/courier.h"

namespace lockstep::lab {

/// How well the lab itself kept time in a real run.
struct LabLag {
  Lateness emulator;
  /// Packets that the emulator's and the decoders' sockets had no room for.
  std::uint64_t overflowed = 0;
  /// The latest that a synthetic encoder sent a frame.
  Duration encoder{};
  /// The longest that faults and the nodes' logs had to wait.
  Duration agenda{};

  /// Each way in which the nodes met a worse world than the scenario's, or were timed wrongly.
  [[nodiscard]] std::vector<std::string> failings() const;
};

}  // namespace lockstep::lab
