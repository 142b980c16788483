#pragma once

// A standby is hot only while its input is provably level with the feed: the same bytes, with
// stamped video, within the slack, and on the leader's line of time. Only then does it sign spares
// or take over with no frame lost. Any other is cold, and takes over as another encoder does: by a
// cut, at a keyframe that has not aired, on its own input's times (journal/hot-and-cold.md).

#include <cstdint>
#include <string_view>

namespace lockstep {

enum class Standing : std::uint8_t {
  kHot,
  // These pass as soon as the next pictures match.
  kNoInput,
  kUnmatched,
  kOffTheLine,
  // These last until the input changes.
  kNoStamps,
  kOtherEncoder,
  kOtherMuxer,
  kTooFarBehind,
  kTooFarAhead,
};

/// Such a source neither lends nor borrows, and its counts mean nothing to the leader.
constexpr bool stays_cold(Standing standing) { return standing >= Standing::kNoStamps; }

/// Empty for a hot one.
constexpr std::string_view why_cold(Standing standing) {
  switch (standing) {
    case Standing::kHot:
      return {};
    case Standing::kNoInput:
      return "it has no input";
    case Standing::kUnmatched:
      return "its input has not matched the feed's latest pictures";
    case Standing::kOffTheLine:
      return "its input or the leader's is being held up";
    case Standing::kNoStamps:
      return "its input has no video with a readable time stamp on every picture";
    case Standing::kOtherEncoder:
      return "its input is from another encoder";
    case Standing::kOtherMuxer:
      return "its input has the feed's pictures in other bytes, as from another muxer";
    case Standing::kTooFarBehind:
      return "its input is too far behind the leader's for the latency";
    case Standing::kTooFarAhead:
      return "its input is too far ahead of the leader's for the latency";
  }
  return {};
}

}  // namespace lockstep
