#pragma once

#include <chrono>
#include <cstdint>
#include <tuple>

#include "core/base/frame.h"

namespace lockstep {

using Milliseconds = std::chrono::milliseconds;

/// No part is longer. It holds a whole number of frames, of 200 to 209 ms, at every usual rate.
inline constexpr Milliseconds kPartTarget{210};
/// A duration must round to no more than the playlist's target.
inline constexpr Milliseconds kOverTarget{490};

/// A feed that shows no keyframe for so long is taken to have none that we can recognise.
inline constexpr std::chrono::seconds kLongestGroup{12};

/// Which PAT and PMT packets open a segment. It follows the Marks of a segment's first frame.
struct TablesMark {
  /// Of the tables; 0 if the feed has shown none.
  std::uint32_t hash = 0;
  /// Their continuity counters, in four bits each.
  std::uint8_t counters = 0;

  static auto fields(auto& self) { return std::tie(self.hash, self.counters); }
};

/// A frame's place in the HLS stream. The source decides it and signs it with the frame, so any
/// one frame tells an edge all that it needs, whichever frames it missed before.
struct Marks {
  /// The `part` of frames between a discontinuity and its first keyframe, which HLS leaves out.
  static constexpr std::uint8_t kLeadIn = 255;

  /// The media sequence number.
  std::uint32_t segment = 0;
  /// The discontinuity sequence number.
  std::uint32_t discontinuities = 0;
  /// Stops at 255.
  std::uint8_t segments_since_discontinuity = 0;
  /// The playlist's target duration; 0 until the feed's first group of pictures has ended.
  std::uint8_t target_seconds = 0;
  std::uint8_t part = 0;
  /// Stops at 255.
  std::uint8_t frame_in_part = 0;
  /// From the start of the segment.
  std::uint16_t part_start_ms = 0;
  /// This frame's date less the segment's.
  std::int16_t date_offset_ms = 0;
  std::uint8_t previous_segment_parts = 0;
  std::uint16_t previous_segment_ms = 0;

  [[nodiscard]] bool lead_in() const { return part == kLeadIn; }
  [[nodiscard]] bool opens_segment() const { return part == 0 && frame_in_part == 0; }

  static auto fields(auto& self) {
    return std::tie(self.segment, self.discontinuities, self.segments_since_discontinuity,
                    self.target_seconds, self.part, self.frame_in_part, self.part_start_ms,
                    self.date_offset_ms, self.previous_segment_parts, self.previous_segment_ms);
  }
};

/// Since 1970, as playlists give it.
inline Milliseconds date_of(const Frame& frame) {
  return std::chrono::floor<Milliseconds>(frame.capture_utc.time_since_epoch());
}

}  // namespace lockstep
