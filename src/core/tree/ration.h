#pragma once

// What a feed asks of its host's incoming lines, and what it is given (host/downlinks.h). Rates are
// in bits a second on the wire, and one that is absent has no known limit.

#include <algorithm>
#include <array>
#include <bitset>
#include <optional>

#include "core/link/line.h"

namespace lockstep {

struct Appetite {
  /// The feed's present rate, without headers. Zero unless it flows and is wanted.
  double feed_bps = 0;
  /// The lines that lead to a server that has it, and those that lead to several.
  std::bitset<kMaxLines> reaches;
  std::bitset<kMaxLines> has_choice;
  /// The lines by which it comes, or has to now that its main supplier is silent.
  std::bitset<kMaxLines> uses;
  /// It has fallen behind, and has to catch up.
  bool is_pressed = false;
  /// The part of `feed_bps` that the frames' signatures add to what the encoder sends.
  double seals_bps = 0;
  /// How much more it could take at any moment, as after a slate.
  double return_bps = 0;
  /// Its supplier is full, so a lag says nothing of this host's processor.
  bool is_held_up_above = false;
};

struct Ration {
  struct Line {
    std::optional<double> bps;
    /// A limit that has been seen on one path alone.
    std::optional<std::pair<Path, double>> path_bps;
    /// Whether the limit is one that was measured, and not the operator's.
    bool is_measured = false;
    /// Other traffic keeps a queue on it.
    bool is_crowded = false;
    /// Packets reach it in clumps that can overfill it.
    bool is_choppy = false;
    /// The feeds themselves have just overfilled it.
    bool overflows = false;
    /// It is so thin that the feeds' small messages take much of it.
    bool is_clogged = false;
    /// What to order beyond that, even if the feed gives way, to see whether there is more room.
    double trial_bps = 0;
    /// How fast the main supplier may send, if `bps` is too slow for a keyframe.
    double keyframe_bps = 0;
  };

  /// Of all lines together.
  std::optional<double> host_bps;
  std::array<Line, kMaxLines> lines;
  /// The host has room only for feeds that come before this one.
  bool gives_way = false;
  /// It is the processor that has none, and not the lines.
  bool is_shed = false;
};

inline std::optional<double> tighter(std::optional<double> one, std::optional<double> other) {
  if (one && other) return std::min(*one, *other);
  return one ? one : other;
}

}  // namespace lockstep
