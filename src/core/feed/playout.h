#pragma once

// Releases an edge's verified frames at their deadlines, and says why when there is none.
//
// A frame that the host wakes too late for is a gap, since a decoder must not get it late. It is
// released all the same, for recordings, viewers and receivers that go by its stamp. So the rules
// against repeats and disorder go by what was released, and the gaps and counts by what was in
// time.
//
// There is one way to decide what leaves: next_cues() lists the coming frames, as if nothing more
// were to arrive. The host plays that list until it is given another, and whatever the list passed
// over is logged afterwards. A list is long, so that it outlasts a stall of the core. It is made
// anew only when its first cue no longer stands, when the waiting frames change, and now and then.

#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <set>
#include <variant>

#include "core/base/freeze_watch.h"
#include "core/feed/bookmark.h"
#include "core/feed/feed.h"
#include "core/feed/frame_order.h"
#include "core/feed/frame_output.h"
#include "core/feed/gap_log.h"

namespace lockstep {

class Playout {
 public:
  struct Counters {
    std::uint64_t output = 0;
    std::uint64_t missed = 0;
    std::uint64_t stalls = 0;
  };

  /// With a `shift`, frames are released so long after their deadlines.
  Playout(const Feed& feed, const FeedClock& clock, const FreezeWatch& freezes, EventSink& events,
          FrameOutput& output, Duration shift = {});

  /// The frame's last packet reached the host at `arrived`. If it is the other source's copy of one
  /// that is waiting, returns the last deadline that the epoch now playing meets without a break.
  std::optional<FeedTime> add(LocalTime now, LocalTime arrived, const FramePtr& frame);
  /// Gives up waiting frames, which are then logged like any that never came.
  void drop_if(const std::function<bool(const FramePtr&)>& is_barred);
  /// `in_contact`: some relay or source is being heard.
  void advance(LocalTime now, bool in_contact);
  /// For as long as the feed gives way to others.
  void note_giving_way(LocalTime now) { gave_way_at_ = now; }
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }
  /// Whether the next frame is on its way, and so may need playing as soon as it comes.
  [[nodiscard]] bool awaits_next_frame() const;

  /// For the next run, at a stop. None if this one has not heard of the feed.
  [[nodiscard]] std::optional<Bookmark> bookmark() const;
  /// Before the feed is heard of: what bookmark() gave before a restart.
  void recall(const Bookmark& bookmark) {
    recalled_ = bookmark;
    last_picture_ = bookmark.picture;
  }
  /// In an upgrade: the site was playing already, so what this run passes over is a loss.
  void take_over() { gaps_.take_over(); }
  /// Whether the process that this one has taken over from still plays the frames that it held.
  [[nodiscard]] bool is_predecessor_playing(LocalTime now) const {
    return !has_played() && recalled_ && clock_.has_mapping() &&
           clock_.to_feed(now) - shift_ - kLongestUsualPause < recalled_->plays_until;
  }
  /// The last frame that it can play without a break if no more come. Null if it is neither
  /// playing nor about to.
  [[nodiscard]] const Frame* last_in_hand() const;
  /// From now on it plays only the frames before `end`, and leaves the rest for another to log.
  void end_before(FrameNumber end);
  /// Whether the last of those has had its turn.
  [[nodiscard]] bool has_played_out(LocalTime now) const;

  [[nodiscard]] const std::map<FrameNumber, FramePtr>& waiting() const { return ready_; }
  [[nodiscard]] bool has_played() const { return last_released_ != nullptr; }
  [[nodiscard]] bool stalled() const { return std::holds_alternative<Stalled>(state_); }
  [[nodiscard]] Counters counters() const { return {frames_output_, gaps_.missed(), stalls_}; }
  [[nodiscard]] std::optional<Duration> time_to_spare() const;

 private:
  /// For the feed's first word.
  struct Waiting {
    LocalTime since;
  };
  struct Starting {
    LocalTime since;
  };
  struct Playing {
    LocalTime output_at;
  };
  struct Stalled {
    Cause cause;
  };

  void follow_epoch(LocalTime now);
  /// Where the log of an edge that has yet to play begins.
  [[nodiscard]] FrameNumber first_to_log() const;
  [[nodiscard]] bool goes_on_from_bookmark() const;
  /// On a new timeline, the number of the first picture that is not accounted for.
  [[nodiscard]] FrameNumber first_unplayed(LocalTime now, const Beacon& beacon) const;
  /// Whether the next frame would be the first since those of a revoked or expired source.
  [[nodiscard]] bool follows_former_source() const;
  /// Numbers and times only rise, but not from a revoked source's: no other will move above those.
  void forget_revoked_source(LocalTime now);
  /// Whether `frame`, of a later epoch, would take the count of datagrams far back after `other`.
  /// Its source signed it before it heard that the other's count had jumped.
  [[nodiscard]] bool counts_far_below(const Frame& frame, const Frame& other) const;
  /// Whether it does so after an earlier epoch that this edge can still go on playing. Each
  /// edge would then count on by itself from wherever it changed over, and twins would differ.
  [[nodiscard]] bool would_count_back(const Frame& frame) const;
  /// Whether it reached the host so near its deadline that a sound host could miss it.
  [[nodiscard]] bool comes_late(LocalTime now, LocalTime arrived, const Frame& frame) const;
  /// Lets `frame` wait for its turn, unless a better one has its number.
  void hold(const FramePtr& frame, bool is_covered);
  [[nodiscard]] std::optional<FeedTime> covered_until(const Frame& frame) const;
  void note_time_to_spare(LocalTime now, const Frame& frame);
  [[nodiscard]] LocalTime due_of(const Frame& frame) const;
  /// What the clock's error leaves of the skew gate.
  [[nodiscard]] Duration room_for_lateness(LocalTime now) const;
  /// How late a frame that has just come may be.
  [[nodiscard]] Duration safe_lateness(LocalTime now) const;
  /// An earlier epoch's frames stand in for their successor's, but never follow or hold up one.
  /// Here and below, `previous` is the frame that is released before it, if any.
  [[nodiscard]] bool is_superseded(const Frame& frame, const Frame* previous) const;
  /// Whether to play this frame of an earlier epoch would give up numbers that the leader is yet to
  /// send, once its input has come so far.
  [[nodiscard]] bool leaps_waiting_leader(const Frame& frame) const;
  /// When a split heals, a later epoch's match does not replace a slate that is held by command,
  /// nor does any other slate replace the match. The source of what waits here moves above it.
  [[nodiscard]] bool is_outranked(const Frame& frame) const;
  /// Whether that picture, or a later one, has just been played under another name.
  [[nodiscard]] bool is_repeat(const Frame& frame) const;
  /// Whether the last run may have played it, as when a source whose input lags has taken over.
  [[nodiscard]] bool is_before_bookmark(const Frame& frame) const;
  /// A decoder cannot follow one run's picture with another's, unless that is a keyframe.
  [[nodiscard]] bool awaits_keyframe(const Frame& frame, const Frame& last) const;
  /// Whether decoders lack its run's first keyframe, which was released too late for them.
  [[nodiscard]] bool follows_late_keyframe(const Frame& frame) const;
  /// Whether no whole frame of `epoch` has been accounted for since the last one released.
  [[nodiscard]] bool is_first_of(Epoch epoch) const;
  /// How far the log may go by a beacon alone. Until a frame shows how a new epoch's numbers join
  /// on, no more are logged than the time since the last frame has room for.
  [[nodiscard]] FrameNumber end_of_due(LocalTime now) const;
  /// The most pictures before a later epoch's frame that are neither played nor logged.
  [[nodiscard]] FrameNumber unlogged_before(const Frame& frame) const;
  /// Logs the numbers before `frame` as gaps, unless they only rename pictures that were played.
  void account_until(LocalTime now, const Frame& frame);
  /// Why `frame` may not be output, if it may not.
  [[nodiscard]] std::optional<Cause> why_barred(LocalTime now, const Frame& frame,
                                                const Frame* previous) const;
  /// Calls `take` with each cue in turn, for as long as it returns true.
  void next_cues(LocalTime now, const std::function<bool(Cue)>& take) const;
  [[nodiscard]] Duration cue_ahead() const;
  [[nodiscard]] bool do_cues_stand(LocalTime now) const;
  /// Gives the host fresh cues if it needs them, and returns whether it took any frame.
  bool renew_cues(LocalTime now);
  /// Returns whether the host took any frame, in which case it needs fresh cues.
  bool play(LocalTime now, std::vector<Cue> cues);
  void note_taken(LocalTime now, std::span<const TakenCue> all);
  /// Logs the first waiting frame, and those missing before it, as gaps.
  void pass_over_first(LocalTime now);
  void note_released(LocalTime now, const TakenCue& taken);
  /// Why a frame that was released has missed its window.
  [[nodiscard]] Cause why_late(LocalTime now, const TakenCue& taken) const;
  void note_written(const Frame& frame);
  void note_played(LocalTime at, const FramePtr& frame);

  /// Whether a freeze of this host explains whatever is missing now.
  [[nodiscard]] bool is_thawing(LocalTime now) const;
  [[nodiscard]] Cause why_missing(LocalTime now) const;
  /// Nothing if the edge is merely starting.
  [[nodiscard]] std::optional<Cause> why_stalled(LocalTime now) const;
  [[nodiscard]] bool is_stalled_by(Cause cause) const;
  bool is_dry(LocalTime now);
  void watch_for_stall(LocalTime now);
  /// The frame before `end` was due at `last_due`.
  void leave_to_last_run(FrameNumber end, LocalTime last_due);
  /// Logs the frames before `end` that have not come.
  void skip_missing(LocalTime now, FrameNumber end, Epoch epoch);
  void wait_for_feed(LocalTime now);
  void report_stall(Cause cause);

  const Feed& feed_;
  const FeedClock& clock_;
  const FreezeWatch& freezes_;
  EventSink& events_;
  FrameOutput& output_;
  Duration shift_;

  std::map<FrameNumber, FramePtr> ready_;
  /// The cues that the host has and has not yet taken, and when it needs others at the latest.
  std::deque<Cue> given_;
  LocalTime given_until_ = kLongAgo;
  std::set<FrameNumber> came_late_;
  /// Frames that would count back.
  std::map<FrameNumber, FramePtr> set_aside_;
  /// The highest number that has arrived, of the epoch that is playing and of later ones.
  std::map<Epoch, FrameNumber> newest_held_;
  GapLog gaps_;
  std::optional<Bookmark> recalled_;
  std::optional<Bookmark::Picture> last_picture_;
  /// When it first heard of the feed.
  LocalTime joined_at_ = kNever;
  std::optional<Epoch> epoch_;
  Epoch first_epoch_ = std::numeric_limits<Epoch>::max();
  TimelineId timeline_{};
  FrameOrder order_;
  FramePtr last_released_;
  std::uint64_t missed_at_release_ = 0;
  LocalTime last_due_ = kLongAgo;
  Freeze long_freeze_;
  /// The last of them that was in time.
  FramePtr last_played_;
  /// The epoch of the last frame that the outputs got.
  std::optional<Epoch> written_epoch_;
  /// The first whole frame of its epoch that was passed over since the last release.
  FramePtr first_barred_;
  /// Who signs the epoch that the node follows, and who signed the one before.
  std::optional<Certificate> source_;
  std::optional<Certificate> previous_source_;
  std::variant<Waiting, Starting, Playing, Stalled> state_ = Waiting{kNever};
  /// Logged while it was waiting. The frames that it then finds past are still no loss.
  std::optional<Cause> first_stall_;
  bool in_contact_ = false;
  LocalTime cut_off_at_ = kLongAgo;
  bool is_ending_ = false;
  LocalTime gave_way_at_ = kLongAgo;
  LocalTime next_wake_ = kNever;
  std::uint64_t frames_output_ = 0;
  std::uint64_t stalls_ = 0;

  /// The least time to spare in this period and in the one before.
  std::array<Duration, 2> least_spare_{kForever, kForever};
  LocalTime spare_period_end_ = kLongAgo;
};

}  // namespace lockstep
