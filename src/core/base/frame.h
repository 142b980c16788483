#pragma once

// A frame is the unit of every promise: an edge outputs all of it at its deadline, or none of it.
// Whatever two edges must agree on is decided by the source and travels with the frame.

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <tuple>

#include "core/base/bytes.h"
#include "core/base/log_rank.h"
#include "core/base/time.h"

namespace lockstep {

inline constexpr size_t kMaxFrameBytes = size_t{8} << 20U;

/// How long after its deadline a frame may leave an edge.
inline constexpr Duration kOutputWindow = 8ms;
/// Encoders that send in lumps, or vary their frame rate, pause for so long as a matter of course.
inline constexpr Duration kLongestUsualPause = 500ms;
/// The rest of that window is for the write itself.
inline constexpr Duration kLatestWriteStart = 7500us;

/// Two sources' times for one picture differ by less, and two pictures' by more.
inline constexpr Duration kSameMoment = 8ms;

/// An encoder that stutters is taken to hold its pictures up for no longer.
inline constexpr Duration kLongestHoldUp = 5s;

/// One unbroken run of one source. Rises, not by ones, and stays below 2^53.
using Epoch = std::uint64_t;
using FrameNumber = std::uint64_t;

/// RTP outputs cut each frame afresh into datagrams of seven transport packets.
inline constexpr size_t kRtpPayloadBytes = size_t{7} * 188;
/// Counts those datagrams over the whole feed, so that every edge numbers them alike.
using DatagramNumber = std::uint64_t;

constexpr DatagramNumber datagrams_for(size_t frame_bytes) {
  return (frame_bytes + kRtpPayloadBytes - 1) / kRtpPayloadBytes;
}

/// A run is a stretch of the feed that one decoder can follow. It is named after the epoch in which
/// it began.
enum class RunId : std::uint32_t {};
/// At a change of run. It is three times the longest group that encoders make by default.
inline constexpr Duration kLongestWaitForKeyframe = 30s;

enum class TimelineId : std::uint64_t;

struct FrameTraits {
  /// A decoder can start here. Every frame of a stream without video counts.
  bool keyframe = false;
  /// Part of it was lost before it reached the source. Edges log it as a gap.
  bool damaged = false;
  /// Packets were lost on the way to the source in its time, of sound or data if of nothing else.
  /// It is played unless it is damaged too, or the other source's copy is complete.
  bool incomplete = false;
  /// The stream's time stamps or tables start afresh here, as after an encoder's restart.
  bool discontinuity = false;
  /// From this frame's capture time to the next one's, as known when the frame ended.
  Duration span{};
  /// A keyframe that is no whole picture: one builds up over the frames that follow it.
  bool intra_refresh = false;
  /// The input has run for kLongestWaitForKeyframe without one, as a scrambled stream may for ever.
  bool lacks_keyframes = false;
  /// So many numbers before this frame's stand for pictures that never reached the source.
  std::uint16_t lost_before = 0;
  /// Pictures may be missing before it that have no numbers, since the source cannot know how many.
  bool follows_hole = false;

  /// The number of the first of those, for the frame `number`. A loss can reach back to before
  /// the feed's first number.
  [[nodiscard]] FrameNumber first_lost(FrameNumber number) const {
    return number - std::min<FrameNumber>(lost_before, number);
  }

  /// Whether edges may change to its run here.
  [[nodiscard]] bool may_cut_in() const { return keyframe || lacks_keyframes; }
  /// Another source's copy of the frame may be better.
  [[nodiscard]] bool is_flawed() const { return damaged || incomplete; }

  bool operator==(const FrameTraits&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.keyframe, self.damaged, self.incomplete, self.discontinuity, self.span,
                    self.intra_refresh, self.lacks_keyframes, self.lost_before, self.follows_hole);
  }
};

/// All transport-stream packets from one video PES start to the next, whole and verified.
/// Every field is signed by the source, so it is the same at every edge.
struct Frame {
  Epoch epoch = 0;
  FrameNumber number = 0;
  /// How many datagrams and transport packets came before it, and its time at 90 kHz
  /// (marks/numbering.h). A frame that is not played leaves a hole in the counts.
  DatagramNumber first_datagram = 0;
  std::uint64_t first_packet = 0;
  std::uint32_t stamp = 0;
  FeedTime capture{};
  Duration latency{};
  /// The capture time as the source's date, for labels.
  UtcTime capture_utc{};
  FrameTraits traits;
  RunId run{};
  /// The short_digest() of the frame just before it in its source's input. It is 0 if something may
  /// be missing between them, or if that frame's bytes are ones that any stream may have.
  std::uint64_t previous = 0;
  /// Where viewers' segments and parts are cut (marks/marks.h).
  Bytes marks;
  /// Packets that a viewer who starts here needs first (marks/openings.h). Most frames have none.
  Bytes opening;
  Bytes bytes;
  /// The SHA-256 of `bytes`, once verified.
  std::array<std::uint8_t, 32> digest{};
  /// It was signed by a follower, in the place of the epoch's source (source/spare_signer.h).
  bool is_spare = false;
  /// Its epoch's, once verified.
  TimelineId timeline{};
  /// The decisions that an edge must know to say who gets it (control/notice.h).
  LogRank bound_by;

  [[nodiscard]] FeedTime deadline() const { return capture + latency; }
  [[nodiscard]] FrameNumber first_lost() const { return traits.first_lost(number); }
  /// Whether it is signed as coming straight after the frame with that short_digest().
  [[nodiscard]] bool follows(std::uint64_t other) const {
    return previous != 0 && previous == other;
  }
};

constexpr std::uint64_t short_digest(const std::array<std::uint8_t, 32>& digest) {
  std::uint64_t first = 0;
  for (size_t at = 0; at < sizeof first; ++at) first = (first << 8U) | digest.at(at);
  return first;
}

using FramePtr = std::shared_ptr<const Frame>;

}  // namespace lockstep
