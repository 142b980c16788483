#pragma once

// Whether a feed without pictures has had the sound of a source's own input. Two muxers cut sound
// into other frames, so this compares snatches of it that their content picks, wherever they lie.

#include <deque>
#include <unordered_set>

#include "core/ts/packet.h"

namespace lockstep {

class SoundMatch {
 public:
  // Of each whole frame, with its capture time.
  void add_feeds(LocalTime time, ByteView frame) { add(feed_, own_, time, frame); }
  void add_own(LocalTime time, ByteView frame) { add(own_, feed_, time, frame); }

  /// Whether no lag could explain that the two have had no sound in common. `newest` is the time of
  /// the feed's last frame.
  [[nodiscard]] bool is_told_apart(LocalTime newest) const;

 private:
  struct Side {
    /// Those of the last seconds of an unbroken run, oldest first.
    std::deque<std::pair<LocalTime, std::uint64_t>> in_order;
    std::unordered_multiset<std::uint64_t> snatches;
    std::unordered_set<ts::Pid> tracks;
    LocalTime began_at = kNever;
    /// A picture may repeat beside other sound.
    LocalTime had_video_at = kLongAgo;
  };

  void add(Side& side, const Side& other, LocalTime time, ByteView frame);
  void add_sound(Side& side, const Side& other, LocalTime time, ByteView sound);

  Side feed_;
  Side own_;
  LocalTime shared_at_ = kLongAgo;
};

}  // namespace lockstep
