// What became of each frame at each of an edge's outputs. The as-run record is proof of delivery,
// so it goes by these, and not by what playout handed over.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "core/base/frame.h"

namespace lockstep {

/// A frame's name and times, without its bytes.
struct FrameLabel {
  Epoch epoch = 0;
  FrameNumber number = 0;
  FeedTime capture{};
  UtcTime capture_utc{};
  Duration span{};
  bool keyframe = false;
};

inline FrameLabel label_of(const Frame& frame) {
  return {frame.epoch,       frame.number,      frame.capture,
          frame.capture_utc, frame.traits.span, frame.traits.keyframe};
}

/// Why an output did not deliver a frame.
enum class Miss : std::uint8_t {
  kByFailure,
  /// Its receivers still held it when either end hung up.
  kByHangUp,
  /// The last receiver had hung up by itself, and nobody had called since.
  kAfterHangUp,
  /// It had no receiver, though its taker had just called, as when that was refused.
  kAfterCall,
  /// It could not listen, so nobody knows whether a receiver called.
  kWithoutPort,
};

struct FrameFate {
  FrameLabel frame;
  /// Otherwise the output was blocked or broken, and dropped it.
  bool taken = false;
  /// It was not taken in time, but left later, as the output's URL allows.
  bool is_late = false;
  /// It is neither played nor missed. If it was `taken`, nothing shows a fault: its receiver tells
  /// of no loss, or its channel may have had no use for it. Otherwise it was not confirmed in time.
  bool is_unknown = false;
  Miss miss = Miss::kByFailure;
};

/// What a sender knows of the way to its SRT or RIST receivers. It cannot know what they gave up.
struct LastMile {
  /// To the furthest of them, while it is known.
  std::optional<Duration> round_trip;
  // Packets: sent for the first time, reported lost (perhaps more than once), and sent again.
  std::uint64_t sent = 0;
  std::uint64_t reported_lost = 0;
  std::uint64_t resent = 0;

  void add(const LastMile& more) {
    *this = {std::max(round_trip, more.round_trip), sent + more.sent,
             reported_lost + more.reported_lost, resent + more.resent};
  }
  static auto fields(auto& self) {
    return std::tie(self.round_trip, self.sent, self.reported_lost, self.resent);
  }
};

/// What an output does with a frame that playout releases after its window.
enum class LateFrame : std::uint8_t {
  /// A recording or a viewer takes it whenever it comes.
  kIsKept,
  /// A decoder on UDP, RTP or standard output shows a frame as it comes.
  kIsLost,
  /// An SRT or RIST receiver shows it by its stamp, so on time if its buffer is long enough.
  kIsStamped,
};

/// The frames that one output has taken or dropped since it was last asked.
struct OutputDeliveries {
  std::string output;
  std::vector<FrameFate> frames;
  /// It only offers the frames, and nobody has asked for any since the last time.
  bool is_unwatched = false;
  /// A reload has taken it away, so it is given no more.
  bool is_closing = false;
  /// A receiver has this frame and those before it, whose fates are known once it has played them.
  std::optional<FrameNumber> handed_over;
  /// That its URL names, if any.
  std::string site;
  LastMile last_mile;
  /// It stands for a channel, which is giving out another feed just now.
  bool has_other_feed = false;
  /// For a channel: from when until when it is to give out this feed, as far as it has heard.
  std::vector<std::pair<UtcTime, UtcTime>> turns;
  LateFrame late_frame = LateFrame::kIsKept;
  /// It has the feed only in its turn on a channel.
  bool is_of_channel = false;
};

/// An output that nobody asks stops noting deliveries at this many.
inline constexpr size_t kMaxUnreadDeliveries = 4096;

inline void note_delivery(std::vector<FrameFate>& unread, const Frame& frame, bool taken,
                          bool is_late = false, bool is_unknown = false) {
  if (unread.size() < kMaxUnreadDeliveries)
    unread.push_back({label_of(frame), taken, is_late, is_unknown});
}

}  // namespace lockstep
