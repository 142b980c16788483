#pragma once

// Numbers every frame of a source's own input for RTP and HLS as it ends, whether or not the source
// leads. So any frame can be signed at any time, with the numbers that another source gave it.

#include "core/marks/marker.h"
#include "core/source/intake.h"

namespace lockstep {

class Numberer {
 public:
  struct Conditions {
    /// The feed time of a frame captured at LocalTime{}.
    FeedTime input_zero{};
    Duration utc_offset{};
    double bits_per_second = 0;
    bool is_leading = false;
    bool input_may_hide_loss = false;
    /// When a source that may have our encoder was last out of touch, or failed to lend.
    LocalTime alone_at = kLongAgo;
    /// If the last piece of sound came after this, frames wait for the next. It is kNever unless
    /// a parted source may have sound that our input has lost unseen.
    LocalTime awaits_sound_after = kNever;
  };

  Numberer(Intake& intake, bool is_standby) : intake_(intake), marker_(is_standby) {}

  /// Numbers the frames that have ended since the last call, and again those of which more is
  /// known.
  void catch_up(const Conditions& conditions);
  /// The frames from `first` on are about to be published.
  void publish_from(Intake::Serial first, bool is_cut) {
    marker_.cut_in(is_cut);
    uncommitted_ = first;
  }
  /// The counts themselves, and what the sources tell each other of them.
  Marker& marker() { return marker_; }

  /// Whether the other source may have had input that it could not lend, before the newest frames.
  [[nodiscard]] bool is_alone() const { return is_alone_; }
  [[nodiscard]] bool is_committed(Intake::Serial serial) const { return serial < uncommitted_; }

 private:
  /// Whether the next frame may be numbered. It is marked if it turns out that it may lack sound.
  bool check_sound(const Conditions& conditions);
  void add_next(const Conditions& conditions);

  Intake& intake_;
  Marker marker_;
  Intake::Serial next_ = 0;
  Intake::Serial uncommitted_ = 0;
  /// The capture time of the last frame that was not damaged.
  LocalTime last_whole_ = kLongAgo;
  /// Of the last that began a piece of sound.
  LocalTime last_sound_ = kLongAgo;
  bool is_alone_ = true;
  bool is_on_slate_ = false;
};

}  // namespace lockstep
