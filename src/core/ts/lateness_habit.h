#pragma once

// How far behind its line of time a sender is by habit. That much is its own way of sending and no
// hold-up, so it must cost no frame, even if the latency has no room for it.

#include <algorithm>
#include <array>

#include "core/ts/timeline_fit.h"

namespace lockstep::ts {

class LatenessHabit {
 public:
  /// Takes each frame that bears a stamp.
  void add(LocalTime arrived, Duration lateness) {
    if (lateness <= kMostJitter) {
      caught_up_at_ = std::min(caught_up_at_, arrived);
    } else if (caught_up_at_ == kNever) {
      spells_.front().peak = std::max(spells_.front().peak, lateness);
    } else {
      // After a hold-up frames come one by one again, and after a lump none comes.
      const Spell& last = spells_.front();
      if (last_arrival_ >= caught_up_at_ + kMostJitter) {
        lump_ = {};
      } else if (last.peak >= lump_.peak || lump_.began < last.began - kLumpsRecurWithin) {
        lump_ = last;
      }
      spells_ = {Spell{arrived, lateness}, spells_[0], spells_[1]};
      caught_up_at_ = kNever;
    }
    last_arrival_ = arrived;
  }

  /// The sender has opened with a burst of that length. `is_lump`: a silence has followed it.
  void note_opening(LocalTime ended, Duration length, bool is_lump) {
    spells_.front() = {ended, length};
    caught_up_at_ = last_arrival_ = ended;
    lump_ = is_lump ? spells_.front() : Spell{};
  }

  [[nodiscard]] bool has_been_behind() const { return spells_.front().peak > kMostJitter; }
  [[nodiscard]] Duration usual() const {
    const Duration recurring = spells_.back().began > last_arrival_ - kMemory
                                   ? std::ranges::max(spells_, {}, &Spell::peak).peak
                                   : 0s;
    return std::max({kMostJitter, std::min(lump_.peak * 5 / 4, kLongestLump),
                     std::min(recurring, kMostRecurring)});
  }

 private:
  struct Spell {
    LocalTime began = kLongAgo;
    Duration peak{};
  };

  /// Three groups of pictures, since it is keyframes that most often make an encoder late.
  static constexpr Duration kMemory = 6s;
  /// An encoder that is on time in between is never later. A host that stalls may be.
  static constexpr Duration kMostRecurring = 300ms;
  /// A gateway may pass on a playlist's segments as it gets them.
  static constexpr Duration kLongestLump = 12s;
  static constexpr Duration kLumpsRecurWithin = 1min;

  /// The last times that frames fell behind, the newest first.
  std::array<Spell, 3> spells_;
  /// It is kNever while they are behind.
  LocalTime caught_up_at_ = kLongAgo;
  LocalTime last_arrival_{};
  /// The longest recent one, while each has followed the last.
  Spell lump_;
};

}  // namespace lockstep::ts
