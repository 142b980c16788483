#pragma once

// A pipe does not say when its bytes were written, nor does a broken SRT connection. This tells a
// reader which may have waited out a freeze, and would be played seconds late if they counted as
// new.

#include "core/base/freeze_watch.h"

namespace lockstep::io {

class Backlog {
 public:
  /// How long to wait for bytes. A writer needs that to fill the pipe again.
  static constexpr Duration kPatience = 10ms;

  explicit Backlog(LocalTime now) : freezes_(now) {}

  void note_awake(LocalTime now) { freezes_.note_awake(now); }
  /// The reader has waited in vain, so whatever comes next is new.
  void note_empty(LocalTime now) {
    note_awake(now);
    empty_at_ = now;
  }

  /// How long what is read at `now` may have waited.
  [[nodiscard]] Duration doubt(LocalTime now) const {
    const Freeze freeze = freezes_.last(now);
    return empty_at_ < freeze.ended && now < freeze.ended + kLongest ? now - freeze.began : 0s;
  }

 private:
  /// A writer that the full pipe held up has a backlog of its own, and a paced one leaves no gap
  /// to show where that ends.
  static constexpr Duration kLongest = 300ms;

  FreezeWatch freezes_;
  LocalTime empty_at_ = kLongAgo;
};

}  // namespace lockstep::io
