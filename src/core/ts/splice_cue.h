#pragma once

// Reads enough of an SCTE-35 section to say in the log what it is for. The section itself goes to
// every site unchanged, like all else.

#include <optional>
#include <string>

#include "core/base/bytes.h"

namespace lockstep::ts {

inline constexpr std::uint8_t kScte35Type = 0x86;

struct SpliceCue {
  /// As the standard names it, such as "splice_insert".
  std::string_view command;
  /// Such as "splice_insert, event 7, out of the network, at PTS 12.000 s, for 30.0 s".
  std::string text;
};

/// `section` has passed its CRC. Nothing for another table, or for a mere heartbeat.
std::optional<SpliceCue> read_splice_cue(ByteView section);

}  // namespace lockstep::ts
