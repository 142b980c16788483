#pragma once

// A frame's place in the viewers' stream. The source decides it and signs it with the frame, so
// any one frame tells an edge all that it needs, whichever frames it missed before. It also holds
// all that the next frame's place depends on, so a standby carries on from any one frame.

#include <chrono>
#include <cstdint>
#include <optional>
#include <tuple>

#include "core/base/frame.h"

namespace lockstep {

using Milliseconds = std::chrono::milliseconds;
/// The unit of a DTS, in which two sources count one stream alike, with no rounding.
using StreamTime = std::chrono::duration<std::int32_t, std::ratio<1, 90'000>>;

/// No part is longer. It holds a whole number of frames, of 200 to 209 ms, at every usual rate.
inline constexpr Milliseconds kPartTarget{210};
inline constexpr StreamTime kUsualPartLength = 200ms;
/// Time stamps are rounded, so a frame that is so little ahead of a part belongs to it.
inline constexpr StreamTime kStampRounding = 1ms;
/// A duration must round to no more than the playlist's target.
inline constexpr Milliseconds kOverTarget{490};

/// A feed that shows no keyframe for so long is taken to have none that we can recognise.
inline constexpr std::chrono::seconds kLongestGroup{12};

/// A hash of how a segment starts. It stands in the names of the segment and its parts, so two
/// sources that cannot hear each other give the same name to the same pictures, and only to those.
enum class SegmentTag : std::uint32_t {};

struct Marks {
  enum class Start : std::uint8_t {
    /// The frame lies between a discontinuity and its first keyframe, and HLS leaves it out.
    kAwaited,
    kAtKeyframe,
    kElsewhere,
  };
  struct EndedSegment {
    SegmentTag tag{};
    StreamTime length{};
    bool ends_at_discontinuity = false;

    static auto fields(auto& self) {
      return std::tie(self.tag, self.length, self.ends_at_discontinuity);
    }
  };

  /// The media sequence number.
  std::uint64_t segment = 0;
  SegmentTag tag{};
  Start start = Start::kAwaited;
  /// The discontinuity sequence number.
  std::uint32_t discontinuities = 0;
  /// The playlist's target duration; 0 until the feed's first group of pictures has ended.
  std::uint8_t target_seconds = 0;
  /// From the start of the segment, or of the wait for one.
  StreamTime position{};
  /// A part holds the frames that start in its stretch of the segment.
  StreamTime part_length = kUsualPartLength;
  /// Stops at 255.
  std::uint8_t frame_in_part = 0;
  /// This frame's date less the segment's.
  std::int16_t date_offset_ms = 0;
  EndedSegment previous;

  // Only a source reads these.
  /// The low bits of the DTS at position 0; nothing until there has been a picture.
  std::optional<std::uint32_t> first_dts;
  /// A hash of the tracks when a keyframe last opened a segment; 0 if they are unknown.
  std::uint16_t tracks = 0;

  [[nodiscard]] bool in_segment() const { return start != Start::kAwaited; }
  [[nodiscard]] size_t part() const { return (position + kStampRounding) / part_length; }
  [[nodiscard]] bool opens_segment() const {
    return in_segment() && part() == 0 && frame_in_part == 0;
  }

  static auto fields(auto& self) {
    return std::tie(self.segment, self.tag, self.start, self.discontinuities, self.target_seconds,
                    self.position, self.part_length, self.frame_in_part, self.date_offset_ms,
                    self.previous, self.first_dts, self.tracks);
  }
};

/// Nothing if the frame has none, or none that a Marker could have made.
std::optional<Marks> marks_of(const Frame& frame);

/// Since 1970, as playlists give it.
inline Milliseconds date_of(const Frame& frame) {
  return std::chrono::floor<Milliseconds>(frame.capture_utc.time_since_epoch());
}

}  // namespace lockstep
