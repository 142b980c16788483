#pragma once

// Counts the frames that a stream without pictures loses. It has no DTS to count by, but its frames
// are cut at a PCR, and those rise about evenly.

#include <deque>
#include <optional>

#include "core/ts/packet.h"

namespace lockstep::ts {

class SoundCount {
 public:
  /// What is known of the way from the last cut to this one.
  enum class Way : std::uint8_t {
    /// No loss has shown, so a longer step is the encoder's own pause.
    kWhole,
    /// Packets of this same stream are missing.
    kLoss,
    /// Packets are missing, or it is another stream. The step must account for the silence.
    kLossOrOtherStream,
    kOtherStream,
  };

  /// A frame begins that no PCR has cut. It takes the place of one that is lost.
  void note_uncut_frame() { ++uncut_frames_; }
  /// A frame begins at `pcr`. Returns how many are missing before it.
  size_t add_cut(LocalTime arrived, Ticks pcr, Way way);

 private:
  struct Cut {
    LocalTime arrived;
    Ticks pcr;
  };

  [[nodiscard]] std::int64_t frames_within(Duration step) const;

  std::optional<Cut> last_;
  std::int64_t uncut_frames_ = 0;
  /// Between the last few cuts that had no break between them.
  std::deque<Duration> steps_;
};

}  // namespace lockstep::ts
