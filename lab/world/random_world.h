#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace lockstep::lab {

/// mixed: anything inside the limits of the promises, with one relay failing at a time.
/// takeover: two sources; the leader fails, and the network parts at some instant of the takeover.
/// beyond: too little capacity or latency for any design; the nodes must say so, and stay exact.
inline constexpr std::array<std::string_view, 3> kWorldKinds{"mixed", "takeover", "beyond"};

enum class Lines : std::uint8_t {
  /// With queues, downloads, heavy jitter, dropouts and second lines, where the kind can bear them.
  kReal,
  /// Paths only lose and delay.
  kPlain,
};

/// The text of a scenario file, the same for the same arguments.
std::string random_world(std::string_view kind, std::uint64_t seed, Lines lines = Lines::kPlain);

}  // namespace lockstep::lab
