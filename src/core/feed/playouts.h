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
  void drop_if(const std::function<bool(const FramePtr&)>& is_barred);
  void advance(LocalTime now, bool in_contact);
  void note_giving_way(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;
  [[nodiscard]] bool awaits_next_frame() const;

  /// Adds a frame that was verified a while ago, unless its source has been revoked since.
  void add_withheld(LocalTime now, const FramePtr& frame);
  /// Until it has begun. Frames that are held back can still be played if they are not yet due, and
  /// the rest are logged as having passed while the edge was joining.
  void set_held(LocalTime now, bool is_held);
  /// Whether it has taken a frame to play.
  [[nodiscard]] bool has_begun() const { return has_begun_; }

  void take_over() { at_deadline_.take_over(); }
  void recall(const Bookmark& bookmark) {
    recalled_ = bookmark;
    at_deadline_.recall(bookmark);
  }
  /// A run that ends while it is held leaves its frames for the next to log.
  [[nodiscard]] std::optional<Bookmark> bookmark() const {
    const std::optional<Bookmark> own = at_deadline_.bookmark();
    return is_held_ && !own ? recalled_ : own;
  }
  /// Ends the run after the frames that are in hand and due `by` then, and says where the next run
  /// is to begin.
  std::optional<Bookmark> hand_over(LocalTime by = kNever);
  [[nodiscard]] bool has_played_out(LocalTime now) const;
  /// Whether any wait to leave at that shift.
  [[nodiscard]] bool holds_frames(Duration shift) const;

  [[nodiscard]] const Playout& at_deadline() const { return at_deadline_; }

 private:
  struct Unheard : EventSink {
    void report(Event /*event*/) override {}
  };

  void advance_one(LocalTime now, bool in_contact, Duration shift, Playout& playout);
  void follow_shifts(LocalTime now);
  /// Of the epoch of a held frame, whose source may have been revoked meanwhile.
  [[nodiscard]] bool is_still_trusted(Epoch epoch) const;

  const Feed& feed_;
  const FeedClock& clock_;
  const FreezeWatch& freezes_;
  FrameOutput& output_;
  Unheard unheard_;
  Playout at_deadline_;
  std::map<Duration, Playout> shifted_;
  std::optional<Bookmark> recalled_;
  bool is_held_ = false;
  bool has_begun_ = false;
  std::deque<FramePtr> held_;
};

}  // namespace lockstep
