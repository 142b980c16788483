#pragma once

// Keeps frames from a sink until the CaptureClock has dated them. Nearly all have their dates as
// they begin, and pass straight through.

#include <deque>
#include <functional>
#include <utility>

#include "core/ts/capture_clock.h"
#include "core/ts/framer.h"

namespace lockstep::ts {

class UndatedFrames {
 public:
  UndatedFrames(CaptureClock& clock, FrameSink& sink) : clock_(clock), sink_(sink) {}

  /// These are as in a FrameSink. The clock must have been told of each frame that begins.
  void begin_frame(LocalTime now, bool follows_loss) {
    calls_.push_back({.is_beginning = true, .make = [this, follows_loss](LocalTime then) {
                        if (date_.moves_line) sink_.note_later_line();
                        sink_.begin_frame(then, date_.capture, follows_loss);
                      }});
    advance(now);
  }
  void note_skipped(size_t frames) {
    call({}, [this, frames](LocalTime) { sink_.note_skipped(frames); });
  }
  void note_slate(bool is_slate) {
    call({}, [this, is_slate](LocalTime) { sink_.note_slate(is_slate); });
  }
  void add_bytes(LocalTime now, ByteView bytes, bool keyframe) {
    if (calls_.empty()) return sink_.add_bytes(now, bytes, keyframe);
    call(now, [this, kept = Bytes(bytes.begin(), bytes.end()), keyframe](LocalTime then) {
      sink_.add_bytes(then, kept, keyframe);
    });
  }
  void end_frame(LocalTime now, FrameTraits traits) {
    call(now, [this, traits](LocalTime then) mutable {
      unknown_ += date_.is_unknown && !traits.damaged ? 1 : 0;
      traits.damaged |= date_.is_unknown;
      sink_.end_frame(then, traits);
    });
  }

  /// Passes on the frames that have their dates by now.
  void advance(LocalTime now) {
    for (; !calls_.empty(); calls_.pop_front()) {
      if (calls_.front().is_beginning) {
        const std::optional<CaptureClock::Date> date = clock_.take();
        if (!date) return;
        date_ = *date;
      }
      calls_.front().make(now);
    }
  }

  /// How many have been marked as damaged since the last call, for want of a time.
  size_t take_unknown() { return std::exchange(unknown_, 0); }

 private:
  struct Call {
    bool is_beginning = false;
    std::function<void(LocalTime)> make;
  };

  void call(LocalTime now, auto make) {
    if (calls_.empty()) return make(now);
    calls_.push_back({.make = std::move(make)});
  }

  CaptureClock& clock_;
  FrameSink& sink_;
  std::deque<Call> calls_;
  /// Of the frame that the sink has open.
  CaptureClock::Date date_;
  size_t unknown_ = 0;
};

}  // namespace lockstep::ts
