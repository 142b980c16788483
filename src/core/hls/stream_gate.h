#pragma once

// A browser's decoder stops for good at a picture whose reference is missing. So after any break
// in the pictures, wherever it arose, a continuous stream goes on only from a keyframe.

#include "core/marks/marks.h"

namespace lockstep {

class StreamGate {
 public:
  enum class Verdict : std::uint8_t {
    kLeaveOut,
    /// For the streams that have had the frame before.
    kGoOn,
    /// A stream can also start here, after opening().
    kStart,
  };

  /// Takes frames in rising order; any may be missing.
  Verdict admit(const Frame& frame);
  [[nodiscard]] const Bytes& opening() const { return opening_; }

 private:
  struct Last {
    Epoch epoch = 0;
    FrameNumber number = 0;
    FeedTime capture{};
    std::uint32_t stamp = 0;
    /// Between the last two pictures that followed each other.
    StreamTime step{};
    std::uint64_t digest = 0;
  };

  [[nodiscard]] bool is_unbroken(const Frame& frame) const;

  std::optional<Last> last_;
  bool is_open_ = false;
  /// How much of the feed has been seen since a stream could last start. An outage shows nothing
  /// of whether the feed has keyframes, so it does not count.
  Duration seen_without_start_{};
  Bytes opening_;
};

}  // namespace lockstep
