#pragma once

// The pictures that the feed has carried in the last seconds, without their bytes. By these a
// source whose input lags far behind the leader's knows that it has the same encoder, and which of
// its pictures edges have had. In a feed without video, frames of sound stand for pictures.

#include <deque>

#include "core/base/frame.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {

/// One encoder's frames stray from its time stamps by less, on their way to either source.
inline constexpr Duration kMostStray = 1s;

class PastPictures {
 public:
  struct Picture {
    FrameNumber number;
    FeedTime capture;
    EncoderId encoder;
    ts::Ticks stamp;
    /// Of its first packet, by which it is known while it is still arriving, or damaged.
    size_t head_hash;
    size_t whole_hash;
    size_t content_hash;
    size_t size;
    bool is_flawed;
    /// This source published it, so it says nothing of another's encoder.
    bool is_own;

    /// Whether a frame with this picture in it has been packed by another muxer.
    [[nodiscard]] bool is_remuxed_as(ByteView bytes) const;
  };

  explicit PastPictures(Duration kept_for) : kept_for_(kept_for) {}

  /// `bytes` are the frame's. Frames may come in any order.
  void add(const Frame& frame, ByteView bytes, bool is_own = false);
  void clear() { pictures_.clear(); }

  /// The newest with just this picture, however it was muxed, or null. A first packet may hold only
  /// headers, which two encoders with the same settings have in common.
  [[nodiscard]] const Picture* find(const ts::Stamped& frame) const;
  /// Whether by its stamp a whole picture of the other source's present encoder stands in its
  /// place. In a hole there is nothing to compare with. `period` is the step between pictures.
  [[nodiscard]] bool has_whole_at(const ts::Stamped& frame, std::optional<ts::Ticks> period) const;
  /// Whether by its stamp it may be one that the feed carried shortly before all of those.
  [[nodiscard]] bool may_precede(const ts::Stamped& frame) const;
  /// Whether the source that cut in after our own pictures left too few numbers for what its stamps
  /// leap over. It would have left them all, had it not told its encoder from ours.
  [[nodiscard]] bool was_cut_over_from_own(std::optional<ts::Ticks> period) const;
  /// Whether the feed has carried that picture, or has gone past its place.
  [[nodiscard]] bool covers(const ts::Stamped& frame) const;
  /// Whether by its stamp it may be one that the feed is to carry shortly after all of these.
  [[nodiscard]] bool may_follow(const ts::Stamped& frame) const;

  /// The earliest capture time that any of these would give `next`, going by the stamps. Those from
  /// before a jump of the stamps are left out. `bytes` are the frame's.
  [[nodiscard]] std::optional<FeedTime> earliest_for(const Frame& next, ByteView bytes,
                                                     std::optional<ts::Ticks> period) const;

 private:
  /// The oldest that another source has sent of the encoder that the feed has now. Null if the
  /// newest is our own.
  [[nodiscard]] const Picture* first_of_others() const;

  Duration kept_for_;
  /// By capture time.
  std::deque<Picture> pictures_;
};

}  // namespace lockstep
