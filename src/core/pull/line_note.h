#pragma once

// A line's meter belongs to the host, so a feed's job may not write it. The job returns a note for
// each message, and the host gives the meter all feeds' notes in the order of arrival.

#include "core/link/line.h"
#include "core/pull/arrivals.h"

namespace lockstep {

struct LineNote {
  /// Each stands for the LineMeter's call of that name.
  enum class Kind : std::uint8_t { kNothing, kDatagram, kPacket, kLeftOut, kAnswer };

  Kind kind = Kind::kNothing;
  Path from;
  LocalTime arrived{};
  Arrivals::Packet packet;
};

}  // namespace lockstep
