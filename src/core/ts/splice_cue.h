#pragma once

// Reads enough of an SCTE-35 section to say in the log, and in HLS, what it is for. The section
// itself goes to every site unchanged, like all else.

#include <optional>
#include <string>

#include "core/ts/packet.h"

namespace lockstep::ts {

inline constexpr std::uint8_t kScte35Type = 0x86;

struct SpliceCue {
  /// Out of the network into a break, or back in.
  enum class Turn : std::uint8_t { kNone, kOut, kIn };

  /// As the standard names it, such as "splice_insert".
  std::string_view command;
  /// Such as "splice_insert, event 7, out of the network, at PTS 12.000 s, for 30.0 s".
  std::string text;
  // Of several segmentation descriptors, these go by the first that begins or ends a break.
  Turn turn = Turn::kNone;
  /// Nothing for a cue that is meant at once.
  std::optional<Ticks> pts;
  std::optional<Ticks> length;
  bool is_cut_short = false;
};

/// `section` has passed its CRC. Nothing for another table, or for a mere heartbeat.
std::optional<SpliceCue> read_splice_cue(ByteView section);

}  // namespace lockstep::ts
