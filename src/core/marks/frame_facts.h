#pragma once

// The little of a frame that its RTP and HLS numbers depend on. A source keeps these for its recent
// frames, so that it can count through them again from what another source has counted.

#include "core/marks/marks.h"
#include "core/ts/packet.h"

namespace lockstep {

inline constexpr ts::Ticks kTicksInStamp = ts::kTicksPerSecond / StreamTime::period::den;

/// What may lie between a frame and the last one that had a time stamp. Each implies those before.
enum class Break : std::uint8_t {
  kNothing,
  /// The time stamps skip pictures. The encoder may have made none, or the input hides a loss.
  kSkip,
  /// The input lost something.
  kLoss,
  /// The sender changed or said that it starts afresh, though its time stamps may run on.
  kSeam,
  /// The last frame was another source's, which may even be a little ahead of our input.
  kOtherSource,
};

struct FrameFacts {
  struct Pcr {
    ts::Pid pid = 0;
    ts::Ticks ticks = 0;
    /// How many of the frame's packets come before it.
    std::uint32_t packets = 0;

    /// Its low bits at 90 kHz.
    [[nodiscard]] std::uint32_t stamp() const { return ticks / 300; }
    static auto fields(auto& self) { return std::tie(self.pid, self.ticks, self.packets); }
  };

  /// `follows` is what the input showed before it. A seam is read from the frame.
  static FrameFacts of(const Frame& frame, Break follows);

  [[nodiscard]] bool has_time() const { return dts || pcr; }

  /// The same at any source that had the frame's start.
  std::uint32_t fingerprint = 0;
  std::uint32_t bytes = 0;
  FeedTime capture{};
  Milliseconds date{};
  FrameTraits traits;
  Break follows = Break::kNothing;
  /// Another source may have had more, in it or just before it. A seam alone loses nothing.
  bool may_be_short = false;
  /// The low bits of its picture's DTS, at 90 kHz.
  std::optional<std::uint32_t> dts;
  /// The first, and all.
  std::optional<Pcr> pcr;
  std::vector<Pcr> pcrs;
  bool starts_pes = false;
  bool has_null_packets = false;
  /// At a keyframe, a hash of the programme's tracks; 0 if they are unknown.
  std::uint16_t tracks = 0;
};

}  // namespace lockstep
