#pragma once

#include <srt/srt.h>

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>

namespace lockstep::io {

/// A numeric option of an SRT URL that goes to libsrt as it is.
struct SrtTuning {
  std::string_view key;
  SRT_SOCKOPT option;
  std::int64_t least;
  std::int64_t most;

  /// libsrt takes these as 64 bits, and the others as 32.
  [[nodiscard]] constexpr bool is_rate() const { return most > std::numeric_limits<int>::max(); }
};

inline constexpr std::int64_t kMostSrtRate = std::int64_t{1} << 40U;

/// As srt-live-transmit and ffmpeg spell them.
inline constexpr std::array kSrtTunings{
    SrtTuning{"maxbw", SRTO_MAXBW, -1, kMostSrtRate},
    SrtTuning{"inputbw", SRTO_INPUTBW, 0, kMostSrtRate},
    SrtTuning{"mininputbw", SRTO_MININPUTBW, 0, kMostSrtRate},
    SrtTuning{"oheadbw", SRTO_OHEADBW, 5, 100},
    SrtTuning{"mss", SRTO_MSS, 232, 1500},
    SrtTuning{"ipttl", SRTO_IPTTL, 1, 255},
    SrtTuning{"iptos", SRTO_IPTOS, 0, 255},
    SrtTuning{"lossmaxttl", SRTO_LOSSMAXTTL, 0, 1'000'000},
    SrtTuning{"conntimeo", SRTO_CONNTIMEO, 0, 3'600'000},
    SrtTuning{"connect_timeout", SRTO_CONNTIMEO, 0, 3'600'000},
    SrtTuning{"peeridletimeo", SRTO_PEERIDLETIMEO, 0, 3'600'000},
    SrtTuning{"snddropdelay", SRTO_SNDDROPDELAY, -1, 3'600'000},
    SrtTuning{"tlpktdrop", SRTO_TLPKTDROP, 0, 1},
    SrtTuning{"nakreport", SRTO_NAKREPORT, 0, 1},
    SrtTuning{"drifttracer", SRTO_DRIFTTRACER, 0, 1},
    SrtTuning{"retransmitalgo", SRTO_RETRANSMITALGO, 0, 1},
    SrtTuning{"kmrefreshrate", SRTO_KMREFRESHRATE, 0, std::numeric_limits<int>::max()},
    SrtTuning{"kmpreannounce", SRTO_KMPREANNOUNCE, 0, std::numeric_limits<int>::max()},
};

}  // namespace lockstep::io
