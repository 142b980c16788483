#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace lockstep::lab {

/// mixed: anything inside the limits of the promises, with one relay failing at a time.
/// takeover: two sources; the leader fails, and the network parts at some instant of the takeover.
/// ailing: two sources fail in turn, mostly by half, and one is sound at every moment.
/// beyond: too little capacity or latency for any design; the nodes must say so, and stay exact.
/// maps: sound lines on a random map, where each relay dies in turn; for judging latency and wire.
/// splits: two sources are parted and lose different input; for judging RTP and HLS numbers.
/// hiccups: the encoder does not keep time while two sources fail in turn; for judging deadlines.
/// feeds: 4 to 64 uneven feeds share scarce lines, while failures pile up and are not mended.
inline constexpr std::array<std::string_view, 8> kWorldKinds{
    "mixed", "takeover", "ailing", "beyond", "maps", "splits", "hiccups", "feeds"};

enum class Lines : std::uint8_t {
  /// With queues, downloads, heavy jitter, dropouts and second lines, where the kind can bear them.
  kReal,
  /// Paths only lose and delay.
  kPlain,
};

enum class Rate : std::uint8_t {
  kSteady,
  /// The feed shows a slate for a while, in half of the worlds from before the nodes start.
  kStepping,
};

/// The text of a scenario file, the same for the same arguments.
std::string random_world(std::string_view kind, std::uint64_t seed, Lines lines = Lines::kPlain,
                         Rate rate = Rate::kSteady);

}  // namespace lockstep::lab
