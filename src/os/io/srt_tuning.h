#pragma once

#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "os/io/stream_url.h"

namespace lockstep::io {

/// A numeric option of an SRT URL that goes to libsrt as it is.
struct SrtTuning {
  std::string_view key;
  SRT_SOCKOPT option;
  std::int64_t least;
  std::int64_t most;
  /// How many of the URL's units make one of libsrt's.
  std::int64_t divisor = 1;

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
    SrtTuning{"ipv6only", SRTO_IPV6ONLY, 0, 1},
    SrtTuning{"minversion", SRTO_MINVERSION, 0, 0xff'ffff},
    SrtTuning{"linger", SRTO_LINGER, 0, 180},
    SrtTuning{"lossmaxttl", SRTO_LOSSMAXTTL, 0, 1'000'000},
    SrtTuning{"conntimeo", SRTO_CONNTIMEO, 0, 3'600'000},
    SrtTuning{"connect_timeout", SRTO_CONNTIMEO, 0, 3'600'000},
    SrtTuning{"peeridletimeo", SRTO_PEERIDLETIMEO, 0, 3'600'000},
    SrtTuning{"timeout", SRTO_PEERIDLETIMEO, 100'000, std::numeric_limits<int>::max(), 1000},
    SrtTuning{"rw_timeout", SRTO_PEERIDLETIMEO, 100'000, std::numeric_limits<int>::max(), 1000},
    SrtTuning{"snddropdelay", SRTO_SNDDROPDELAY, -1, 3'600'000},
    SrtTuning{"tlpktdrop", SRTO_TLPKTDROP, 0, 1},
    SrtTuning{"nakreport", SRTO_NAKREPORT, 0, 1},
    SrtTuning{"drifttracer", SRTO_DRIFTTRACER, 0, 1},
    SrtTuning{"retransmitalgo", SRTO_RETRANSMITALGO, 0, 1},
    SrtTuning{"kmrefreshrate", SRTO_KMREFRESHRATE, 0, std::numeric_limits<int>::max()},
    SrtTuning{"kmpreannounce", SRTO_KMPREANNOUNCE, 0, std::numeric_limits<int>::max()},
};

inline std::optional<size_t> find_srt_tuning(std::string_view key) {
  const auto* tuning = std::ranges::find(kSrtTunings, key, &SrtTuning::key);
  return tuning != kSrtTunings.end() ? std::optional<size_t>(tuning - kSrtTunings.begin())
                                     : std::nullopt;
}

inline std::optional<std::int64_t> srt_tuning_of(const StreamUrl& url, std::string_view key) {
  const auto found = url.srt_tunings.find(find_srt_tuning(key).value_or(kSrtTunings.size()));
  return found != url.srt_tunings.end() ? std::optional(found->second) : std::nullopt;
}

/// What libsrt divides the size of a buffer by, which it takes as an int.
inline constexpr int kSrtPacketBytes = 1472;
inline constexpr int kMostSrtPackets = std::numeric_limits<int>::max() / kSrtPacketBytes;

}  // namespace lockstep::io
