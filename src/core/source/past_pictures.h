#pragma once

// The pictures that the feed has carried in the last seconds, without their bytes. By these a
// source whose input lags far behind the leader's knows that it has the same encoder, and which of
// its pictures edges have had.

#include <deque>

#include "core/base/frame.h"
#include "core/ts/packet.h"

namespace lockstep {

class PastPictures {
 public:
  struct Picture {
    FeedTime capture;
    EncoderId encoder;
    ts::Ticks stamp;
    /// Of its first packet, by which it is known while it is still arriving, or damaged.
    size_t head_hash;
    size_t whole_hash;
  };

  /// `bytes` are the frame's. Frames may come in any order.
  void add(const Frame& frame, ByteView bytes);
  void clear() { pictures_.clear(); }

  /// The one with just these bytes, or null. A first packet may hold only headers, which two
  /// encoders with the same settings have in common.
  [[nodiscard]] const Picture* find(ByteView bytes) const;
  /// Whether by its stamp it lies among those of the encoder that the feed has now.
  [[nodiscard]] bool spans(ByteView bytes) const;
  /// Whether the feed has carried that picture, or has gone past its place.
  [[nodiscard]] bool covers(ByteView bytes) const;
  /// Whether by its stamp it may be one that the feed carried shortly before all of these.
  [[nodiscard]] bool may_precede(ByteView bytes) const;
  /// Whether by its stamp it may be one that the feed is to carry shortly after all of these.
  [[nodiscard]] bool may_follow(ByteView bytes) const;

 private:
  /// By capture time.
  std::deque<Picture> pictures_;
};

}  // namespace lockstep
