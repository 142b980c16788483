#pragma once

#include <cstdint>
#include <string>

namespace lockstep {

/// One PID that a source's input lists.
struct CarriedStream {
  std::uint16_t pid = 0;
  /// Such as "H.264", "AAC", "teletext" or "type 0x06".
  std::string codec;
  /// As in ISO 639-2, with "+" between several. Empty if the tables name none.
  std::string language;
  /// Of its packets, in about the last second.
  double bits_per_second = 0;
};

}  // namespace lockstep
