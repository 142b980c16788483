#pragma once

// Many senders fill each datagram until they have no more to send, and then flush a short one.
// After a full one more is then likely to be on its way, even if the picture is whole. Two sources
// must not cut such a frame differently just because its last datagram came late to one of them.

#include "core/base/frame.h"

namespace lockstep::ts {

class FlushHabit {
 public:
  /// Takes each datagram's size, after its packets.
  void note_datagram(LocalTime arrived, size_t bytes) {
    arrived_ = arrived;
    is_full_ = bytes == kRtpPayloadBytes;
    follows_flush_ = !is_full_;
    if (!is_full_) (bytes < kRtpPayloadBytes ? flushed_at_ : belied_at_) = arrived;
  }
  /// Takes each packet of the video.
  void note_video(bool starts_picture) {
    if (follows_flush_ && !starts_picture) belied_at_ = arrived_;
    follows_flush_ = false;
  }

  [[nodiscard]] bool expects_more() const {
    return is_full_ && flushed_at_ > arrived_ - kMemory && belied_at_ < arrived_ - kMemory;
  }

 private:
  static constexpr Duration kMemory = 2s;

  LocalTime arrived_{};
  bool is_full_ = false;
  bool follows_flush_ = false;
  LocalTime flushed_at_ = kLongAgo;
  /// When a picture last went on after a short datagram, or a larger piece came.
  LocalTime belied_at_ = kLongAgo;
};

}  // namespace lockstep::ts
