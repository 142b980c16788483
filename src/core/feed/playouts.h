#pragma once

// An edge's playout at the deadline, and one more for each shift that its outputs have.
//
// An output that leaves early must decide about a frame before the others need to. If all waited in
// one line, its haste would cost them the frames that come in between. So each shift has a Playout
// of its own, by the same rules. Only the one at the deadline speaks for the edge; a shifted output
// names its own gaps.

#include "core/feed/playout.h"

namespace lockstep {

class Playouts {
 public:
  Playouts(const Feed& feed, const FeedClock& clock, const FreezeWatch& freezes, EventSink& events,
           FrameOutput& output);

  // As in Playout.
  std::optional<FeedTime> add(LocalTime now, LocalTime arrived, const FramePtr& frame);
  void advance(LocalTime now, bool in_contact);
  [[nodiscard]] LocalTime next_wake() const;
  [[nodiscard]] bool awaits_next_frame() const;

  void recall(const Bookmark& bookmark) { at_deadline_.recall(bookmark); }

  [[nodiscard]] const Playout& at_deadline() const { return at_deadline_; }

 private:
  struct Unheard : EventSink {
    void report(Event /*event*/) override {}
  };

  void follow_shifts(LocalTime now);

  const Feed& feed_;
  const FeedClock& clock_;
  const FreezeWatch& freezes_;
  FrameOutput& output_;
  Unheard unheard_;
  Playout at_deadline_;
  std::map<Duration, Playout> shifted_;
};

}  // namespace lockstep
