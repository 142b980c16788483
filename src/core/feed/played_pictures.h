#pragma once

// Keeps a new epoch from taking an edge back among the pictures that it has played.
//
// A source whose input lags cannot always know what edges have had: it may have started later, or
// been parted from the source that they followed. They do know, whatever the numbers say. An
// encoder that restarts, or a clip that loops, goes back too, but to its beginning, and that
// passes. So does a clip that comes back after another encoder has been on air, as a slate does.

#include <deque>
#include <map>

#include "core/base/frame.h"
#include "core/ts/packet.h"

namespace lockstep {

class PlayedPictures {
 public:
  void note_released(const Frame& frame, const std::map<FrameNumber, FramePtr>& waiting);
  /// Frames come well before they are due, so one that was played gives away those before it.
  void note_waiting(const Frame& frame);
  /// Whether `frame` is of a later epoch than the last picture, and shows no later one.
  [[nodiscard]] bool is_behind(const Frame& frame) const;
  /// Whether its epoch has brought pictures that were played, whichever encoder it names.
  [[nodiscard]] bool has_same_encoder(const Frame& frame) const {
    return again_.contains(frame.epoch);
  }

 private:
  struct Picture {
    std::uint64_t digest;
    /// By the stamps, since they last fell back or the edge began.
    Duration into_run;
  };
  struct Place {
    Epoch epoch;
    FrameNumber number;
    EncoderId encoder;
    FeedTime capture;
    ts::Ticks stamp;
  };

  static std::optional<Place> place_of(const Frame& frame);
  /// Whether an encoder that began again after the last picture could be so far by `frame`.
  [[nodiscard]] bool may_have_restarted(const Frame& frame, Duration into_run) const;
  /// Whether the encoder began again a moment ago, with pictures that are new. If they come a
  /// second time, it is by an input that goes through that same restart late.
  [[nodiscard]] bool has_just_restarted() const;
  /// Whether the last picture had been played before.
  [[nodiscard]] bool repeats_itself() const;
  void note_match(const Frame& frame, const Picture& picture);

  std::deque<Picture> pictures_;
  std::optional<Place> last_;
  /// The last picture's run began where its encoder's stamps fell back.
  bool run_follows_restart_ = false;
  /// Of each later epoch, the furthest frame whose picture was played.
  std::map<Epoch, Place> again_;
  /// The first of those frames. An input that comes to its picture again loops, and does not lag.
  std::map<Epoch, std::pair<FrameNumber, std::uint64_t>> first_again_;
};

}  // namespace lockstep
