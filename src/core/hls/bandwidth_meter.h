#pragma once

// A player reads a rendition's BANDWIDTH once, often from the slate before a match, and keeps it.
// So it must be what the feed can come to need, and not what it has needed so far.
//
// A constant rate is known at once, and so is one that the encoder promises in its headers.
// Otherwise the highest rate seen stands only after half a minute of moving pictures. Until then
// the only true bound is the limit of the video's level, which may be several times too high.

#include "core/hls/video_format.h"
#include "core/marks/marks.h"

namespace lockstep {

class BandwidthMeter {
 public:
  struct Rates {
    double peak_bps = 0;
    double average_bps = 0;
  };

  /// `video_bytes` is the payload of the frame's video packets.
  void add(const Frame& frame, const Marks& marks, size_t video_bytes);
  void set_video(const std::optional<VideoFormat>& video);
  [[nodiscard]] Rates rates() const;

 private:
  struct Tally {
    std::uint32_t segment = 0;
    double seconds = 0;
    double bits = 0;
    double other_bits = 0;
    /// Of the pictures after the first, which tell a slate from a match.
    double later_bits = 0;
    double later_pictures = 0;
    bool is_constant = true;

    [[nodiscard]] double per_second(double count) const;
  };
  struct Peaks {
    double all_bps = 0;
    double other_bps = 0;

    void raise_to(const Peaks& other);
  };

  void end_segment();

  std::optional<VideoFormat> video_;
  std::optional<Tally> open_;
  Tally last_;
  /// A peak is forgotten after one or two spells, in case the encoder has been set lower.
  Peaks peaks_;
  Peaks earlier_peaks_;
  double spell_seconds_ = 0;
  double moving_seconds_ = 0;
  double moving_bits_ = 0;
};

}  // namespace lockstep
