#pragma once

// Counts the frames that a stream without pictures loses. It has no DTS to count by, but its frames
// are cut at a PCR. Its lumps say whether any is lost (lump_check.h). If they have come evenly, it
// has lost as many as it has just made in the same time and bytes. Otherwise only the least is
// known.

#include <deque>
#include <optional>

#include "core/ts/lump_check.h"

namespace lockstep::ts {

class SoundCount {
 public:
  /// What is known of the way from the last cut to this one.
  enum class Way : std::uint8_t {
    /// No loss has shown, so a longer step counts no frames.
    kWhole,
    /// Packets of this same stream are missing.
    kLoss,
    /// Packets are missing, or it is another stream. The step must account for the silence.
    kLossOrOtherStream,
    kOtherStream,
  };

  /// Takes each packet while there are no pictures, before any add_cut() that it causes.
  void add(const Packet& packet, bool is_cut) { lumps_.add(packet, is_cut); }
  /// A frame begins that no PCR has cut. It takes the place of one that is lost.
  void note_uncut_frame() { ++uncut_frames_; }
  /// A frame has ended with nothing missing.
  void note_whole_frame(size_t bytes);
  /// The transport has lost at most so many bytes.
  void note_hole(size_t most_bytes) { hole_bytes_ += most_bytes; }
  /// A frame begins at `pcr`. Returns how many are missing before it.
  size_t add_cut(LocalTime arrived, Ticks pcr, Way way);
  /// Whether the last add_cut() gave only the least, so that more may be missing.
  [[nodiscard]] bool has_hole() const { return has_hole_; }

 private:
  struct Cut {
    LocalTime arrived;
    Ticks pcr;
  };

  /// For a muxer with other stamps, and for a stream whose pace is not known yet.
  [[nodiscard]] size_t least_lost_in(Duration silence) const;
  [[nodiscard]] size_t least_lost_in_hole(size_t bytes) const;
  /// Where the stamps count nothing, as in a loop, the transport may still have missed a frame.
  [[nodiscard]] size_t least_lost_at_seam(Duration silence, size_t hole_bytes,
                                          std::int64_t uncut) const;
  /// Whether two of the stream's shortest frames fit in the step.
  [[nodiscard]] bool has_room_for_two(Duration step) const;
  /// Whether it is far longer than any of the stream's frames.
  [[nodiscard]] bool is_pause(Duration span) const;
  /// Whether the stream has lately made such a step with nothing missing.
  [[nodiscard]] bool is_familiar(Duration step) const;
  /// How many frames the step has room for, besides the last one that came.
  std::int64_t count_by_time(Duration step, Duration silence);
  void note_whole_step(Duration step);
  [[nodiscard]] std::int64_t fit_to_hole(std::int64_t frames, size_t hole_bytes) const;

  LumpCheck lumps_;
  bool has_hole_ = false;
  std::optional<Cut> last_;
  /// Since then.
  size_t hole_bytes_ = 0;
  std::int64_t uncut_frames_ = 0;
  /// Between the last few cuts that had no break between them.
  std::deque<Duration> steps_;
  std::deque<size_t> sizes_;
};

}  // namespace lockstep::ts
