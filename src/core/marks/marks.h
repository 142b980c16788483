#pragma once

// A frame's place in the viewers' stream. The source works it out (numbering.h) and signs it with
// the frame, so any one frame tells an edge all that it needs, whichever frames it missed before.

#include <chrono>
#include <cstdint>
#include <optional>
#include <tuple>

#include "core/base/frame.h"

namespace lockstep {

using Milliseconds = std::chrono::milliseconds;
/// The unit of a DTS, in which two sources count one stream alike, with no rounding.
using StreamTime = std::chrono::duration<std::int32_t, std::ratio<1, 90'000>>;

/// In a full RTP datagram.
inline constexpr size_t kRtpPackets = 7;

/// No part is longer. It holds a whole number of frames, of 200 to 209 ms, at every usual rate.
inline constexpr Milliseconds kPartTarget{210};
inline constexpr StreamTime kUsualPartLength = 200ms;
/// Time stamps are rounded, so a frame that is so little ahead of a part belongs to it.
inline constexpr StreamTime kStampRounding = 1ms;

/// A feed that shows no keyframe for so long is taken to have none that we can recognise.
inline constexpr std::chrono::seconds kLongestGroup{12};
/// A segment can last for nearly two groups of pictures, and then the step to the next frame.
inline constexpr std::chrono::seconds kLongestSegment = (2 * kLongestGroup) + 2s;

/// A hash of the picture from which segments are counted. It stands in the names of segments and
/// parts, so two sources that have come to count differently never give one name to two contents.
enum class SegmentTag : std::uint32_t {};

struct Marks {
  enum class Start : std::uint8_t {
    /// The frame lies between a discontinuity and its first keyframe, and HLS leaves it out.
    kAwaited,
    /// The source may have lost the segment's start, so `position` is only a guess.
    kUnknown,
    kKnown,
  };
  /// What it means if the time stamps leave room for a picture before the frame.
  enum class Skip : std::uint8_t {
    /// The frame follows the last without a hole, or the hole is the encoder's own.
    kNone,
    /// The input showed no loss, but raw UDP can hide one, and the other source cannot be asked.
    kUnchecked,
    kLoss,
  };
  struct EndedSegment {
    SegmentTag tag{};
    StreamTime length{};
    bool ends_at_discontinuity = false;

    static auto fields(auto& self) {
      return std::tie(self.tag, self.length, self.ends_at_discontinuity);
    }
  };
  /// The times of a constant-rate stream's packets, by its PCR (constant_rate.h).
  struct Pace {
    static constexpr std::int64_t kUnitsInTick = 4096;
    static constexpr std::int64_t kUnitsInStamp = 300 * kUnitsInTick;
    /// At 250 kbps, where a datagram takes 42 ms to fill.
    static constexpr std::int64_t kLongestPacketTime = 162'432 * kUnitsInTick;
    /// After a longer one between two frames, the second begins a datagram.
    static constexpr Duration kPause = 100ms;
    /// A frame may begin this late, so filler keeps behind the feed's own time.
    static constexpr Duration kFillerLag = kOutputWindow + 2ms;

    /// Of the frame's first packet, at 90 kHz.
    std::uint32_t stamp = 0;
    /// In parts of the PCR's tick. 0 until two PCRs have shown it.
    std::uint32_t packet_time = 0;
    /// How many packets would have fitted the pauses and losses of the input so far. An output that
    /// fills gaps has sent that many, and numbers the frame so much higher.
    std::uint64_t room = 0;

    /// `packets` after the frame's first, or before it.
    [[nodiscard]] std::uint32_t stamp_at(std::int64_t packets) const {
      const std::int64_t bounded = std::clamp<std::int64_t>(packets, INT32_MIN, INT32_MAX);
      return stamp + (bounded * packet_time / kUnitsInStamp);
    }
    static auto fields(auto& self) { return std::tie(self.stamp, self.packet_time, self.room); }
  };
  /// Stands in `frame_in_part` when the source has lost pictures of the part, and cannot count
  /// them.
  static constexpr std::uint8_t kUncounted = UINT8_MAX;

  /// The media sequence number.
  std::uint32_t segment = 0;
  SegmentTag tag{};
  Start start = Start::kAwaited;
  /// The discontinuity sequence number.
  std::uint32_t discontinuities = 0;
  /// The playlist's target duration; 0 until the feed's first group of pictures has ended.
  std::uint8_t target_seconds = 0;
  /// From the start of the segment.
  StreamTime position{};
  /// A part holds the frames that start in its stretch of the segment.
  StreamTime part_length = kUsualPartLength;
  std::uint8_t frame_in_part = 0;
  /// This frame's date less the segment's.
  std::int16_t date_offset_ms = 0;
  EndedSegment previous;
  /// The source may have lost the newest tables, so another source's opening may not be the same.
  bool opening_may_differ = false;
  Skip skip = Skip::kNone;
  std::optional<Pace> pace;
  /// Its source plays it from a file in a loop, so it may be shown any number of times.
  bool is_slate = false;
  /// A parted source signed it before the next sound could show whether any was lost. The other
  /// source's copy may have more bytes, or fewer.
  bool sound_may_differ = false;
  /// Pace::room, while there is no pace.
  std::uint64_t room_without_pace = 0;

  [[nodiscard]] std::uint64_t room() const { return pace ? pace->room : room_without_pace; }
  void set_room(std::uint64_t packets) {
    room_without_pace = 0;
    (pace ? pace->room : room_without_pace) = packets;
  }
  [[nodiscard]] bool in_segment() const { return start != Start::kAwaited; }
  [[nodiscard]] size_t part() const { return (position + kStampRounding) / part_length; }
  [[nodiscard]] bool opens_segment() const {
    return start == Start::kKnown && part() == 0 && frame_in_part == 0;
  }
  /// Whether a source could have made them.
  [[nodiscard]] bool is_sound() const;
  /// Moves on to the next frame of the segment, when none lies between.
  void step_by(StreamTime step);

  static auto fields(auto& self) {
    return std::tie(self.segment, self.tag, self.start, self.discontinuities, self.target_seconds,
                    self.position, self.part_length, self.frame_in_part, self.date_offset_ms,
                    self.previous, self.opening_may_differ, self.skip, self.pace, self.is_slate,
                    self.sound_may_differ, self.room_without_pace);
  }
};

/// From one time stamp to another, the short way round.
inline StreamTime stamps_apart(std::uint32_t from, std::uint32_t to) {
  return StreamTime{static_cast<std::int32_t>(to - from)};
}

/// Whether a step between time stamps leaves no room for a picture, after one of `last_step`.
inline bool is_next_picture(StreamTime step, StreamTime last_step) {
  return step > 0s && step - last_step < last_step / 2;
}

/// Nothing if the frame has none, or none that a Marker could have made.
std::optional<Marks> marks_of(const Frame& frame);

/// Since 1970, as playlists give it.
inline Milliseconds date_of(const Frame& frame) {
  return std::chrono::floor<Milliseconds>(frame.capture_utc.time_since_epoch());
}

inline bool is_slate(const Frame& frame) { return marks_of(frame).value_or(Marks{}).is_slate; }

}  // namespace lockstep
