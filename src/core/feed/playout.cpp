#include "core/feed/playout.h"

#include <fmt/core.h>

#include <ranges>

#include "core/marks/numbering.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

constexpr Duration kSkewGate = 16700us;
/// What the gate leaves where edges can measure only their relays, and are up to 12 ms apart.
constexpr Duration kLeastRoom = 4ms;
/// A frame that has just come needs the rest of its window to reach the write.
constexpr Duration kMostSafeLateness = kLatestWriteStart - 500us;
/// A host that keeps cues plays on through a stall of the core of 650 ms.
constexpr Duration kKeptCuesAhead = 700ms;
constexpr Duration kCuesLast = 50ms;
/// The end of a cue's window moves all the time with the clock's error.
constexpr Duration kSameWindow = 50us;
/// Half of a long queue. A frame that is due by a clock so far ahead can be played once it locks.
constexpr Duration kRoughClockAhead = 200ms;
constexpr Duration kDryAfter = 60ms;
constexpr Duration kSourceUnheard = 700ms;
/// A new edge first looks for a supplier, and then asks for nothing that is nearly due.
/// A shorter one is not worth a gap of its own within another outage.
constexpr Duration kLongFreeze = 1s;
constexpr Duration kTimeToJoin = 2s;
/// From an edge's start, with a handshake on a long and lossy path.
constexpr Duration kTimeToFindFeed = 3s;
/// Longer than a restart takes. An older bookmark may be from a disk that was put back.
constexpr Duration kBookmarkLasts = 30s;
/// How far from its time a picture may leave.
constexpr Duration kWindow = 8ms;
/// A receiver that merges two edges' RTP waits for the slower for no longer.
constexpr Duration kMergeRemembers = 500ms;
/// What an edge may need to read and verify a frame that comes among a backlog.
constexpr Duration kTimeToVerify = 10ms;

using enum Cause;

/// Frames whose deadlines are no further apart show the same moment.
Duration one_moment(const Frame& frame) { return std::min<Duration>(frame.traits.span / 2, 4ms); }

/// Whether `frame`, of an epoch with earlier times, is due while `other` still has its turn. It
/// would then be early by the times that this edge has kept so far.
bool cuts_short(const Frame& frame, const Frame& other) {
  // A span takes in any pause or loss after its frame, so the shorter is nearer to one picture.
  const Duration turn = std::min(other.traits.span, frame.traits.span);
  return frame.epoch != other.epoch && frame.latency == other.latency &&
         frame.deadline() < other.deadline() + turn - kWindow;
}

/// Two sources may give one picture different numbers, and nearly the same capture time. An
/// encoder's burst crowds many pictures into less than that difference, so times alone cannot tell.
bool can_follow(const Frame& frame, const Frame& other, Step step) {
  if (step == Step::kOnward)
    return !cuts_short(frame, other) && frame.deadline() > other.deadline() - kLeastRoom;
  // Another run's keyframe is no copy, and passing over it would cost its whole group.
  return step == Step::kCut &&
         frame.deadline() > other.deadline() + (frame.traits.keyframe ? 0ms : one_moment(other));
}

bool is_copy(const Frame& frame, const Frame& other) {
  return frame.digest == other.digest && frame.traits.damaged == other.traits.damaged &&
         std::chrono::abs(frame.deadline() - other.deadline()) < kSameMoment;
}

/// Whether the pictures that `frame` says were lost fill a long silence since `last`. A source that
/// saw nothing before it must sign a cut, but they were lost on the way from the encoder all the
/// same. Numbers that only follow another encoder's stamps have no time to fit in.
bool ends_dropout(const Frame& frame, const Frame& last) {
  const Duration silence = frame.capture - last.capture;
  const Duration lost = frame.traits.lost_before * frame.traits.span;
  return silence > frame.latency && lost > 0s && lost < silence + (silence / 8);
}

/// Of two frames with one number, the complete one wins.
bool is_more_complete(const Frame& frame, const Frame& other) {
  const auto flaws = [](const FrameTraits& traits) {
    return std::pair(traits.damaged, traits.is_flawed());
  };
  return flaws(frame.traits) < flaws(other.traits);
}

bool follows_with_longer_latency(const Frame& frame, const Frame* previous) {
  return previous != nullptr && frame.number == previous->number + 1 &&
         frame.latency > previous->latency;
}

bool is_same_cue(const Cue& one, const Cue& other) {
  return one.frame == other.frame && one.due == other.due &&
         one.latest <= other.latest + kSameWindow && other.latest <= one.latest + kSameWindow;
}

}  // namespace

Playout::Playout(const Feed& feed, const FeedClock& clock, const FreezeWatch& freezes,
                 EventSink& events, FrameOutput& output, Duration shift)
    : feed_(feed),
      clock_(clock),
      freezes_(freezes),
      events_(events),
      output_(output),
      shift_(shift),
      gaps_(events) {}

// The numbers of two timelines have nothing to do with each other, so only the time since the last
// frame can say how many were missed.
FrameNumber Playout::first_unplayed(LocalTime now, const Beacon& beacon) const {
  const Duration until_newest =
      (now - last_due_) + (beacon.newest_capture + beacon.latency - beacon.time);
  const FrameNumber since_last =
      frames_in(std::max<Duration>(until_newest, 0s), beacon.frames_per_second);
  const FrameNumber logged = gaps_.next() - std::min(gaps_.next(), last_released_->number + 1);
  return std::min(beacon.oldest_frame,
                  beacon.next_frame + logged - std::min(beacon.next_frame, since_last));
}

std::optional<Bookmark> Playout::bookmark() const {
  if (!epoch_) return std::nullopt;
  return Bookmark{*epoch_, gaps_.first_unlogged(), feed_.beacon().time, {}, last_picture_};
}

const Frame* Playout::last_in_hand() const {
  const Frame* last = stalled() ? nullptr : last_released_.get();
  for (const auto& [number, frame] : ready_) {
    if (last != nullptr ? frame->first_lost() > last->number + 1
                        : !clock_.has_mapping() || !clock_.locked(due_of(*frame)))
      break;
    last = frame.get();
  }
  return last;
}

void Playout::end_before(FrameNumber end) {
  is_ending_ = true;
  given_until_ = kLongAgo;
  ready_.erase(ready_.lower_bound(end), ready_.end());
}

bool Playout::has_played_out(LocalTime now) const {
  if (!ready_.empty()) return false;
  return !has_played() ||
         now > last_due_ + std::min(last_released_->traits.span, kLongestUsualPause);
}

bool Playout::goes_on_from_bookmark() const {
  return recalled_ && feed_.beacon().time < recalled_->time + kBookmarkLasts &&
         std::ranges::count(feed_.streams(), recalled_->epoch, &Stream::epoch) > 0;
}

FrameNumber Playout::first_to_log() const {
  if (goes_on_from_bookmark()) return recalled_->next;
  const Beacon& oldest = feed_.oldest_epoch().beacon.body;
  if (oldest.epoch == feed_.beacon().epoch) return oldest.oldest_frame;
  // An ended epoch's beacon stands still while its frames fall due, so only the time says which of
  // them were past when this edge joined.
  const FeedTime joined =
      feed_.beacon().time - std::max<Duration>(feed_.beacon_rose_at() - joined_at_, 0s);
  const Duration until_newest = oldest.newest_capture + oldest.latency - joined;
  FrameNumber first = oldest.next_frame + frames_in(-until_newest, oldest.frames_per_second);
  first -= std::min(first, 1 + frames_in(until_newest, oldest.frames_per_second));
  for (const Stream& stream : feed_.streams()) {
    if (stream.epoch_of_frames() > oldest.epoch)
      first = std::min(first, stream.signed_epoch().epoch_start.body.first_frame);
  }
  return std::max(first, oldest.oldest_frame);
}

void Playout::follow_epoch(LocalTime now) {
  const EpochStart& epoch_start = feed_.signed_epoch().epoch_start.body;
  const SignedEpoch& oldest = feed_.oldest_epoch();
  joined_at_ = std::min(joined_at_, now);
  if (!has_played()) gaps_.set_start_estimated(!goes_on_from_bookmark());
  // A node that has just joined may hear of an earlier epoch after the present one.
  if (!has_played() && oldest.epoch() < first_epoch_ && gaps_.next() <= epoch_start.first_frame) {
    first_epoch_ = oldest.epoch();
    gaps_.forget();
    gaps_.start_from(first_to_log());
    for (const Stream& stream : feed_.streams()) {
      if (!stream.is_of_spares())
        gaps_.begin_epoch(stream.epoch(), stream.signed_epoch().epoch_start.body.first_frame);
    }
  }
  if (epoch_ == epoch_start.epoch) return;
  given_until_ = kLongAgo;
  first_epoch_ = std::min(first_epoch_, epoch_start.epoch);
  if (!epoch_ || epoch_start.timeline != timeline_) {
    timeline_ = epoch_start.timeline;
    ready_.clear();
    set_aside_.clear();
    if (has_played()) gaps_.start_from(first_unplayed(now, oldest.beacon.body));
  }
  if (!has_played() && ready_.empty()) gaps_.start_from(first_to_log());
  // A node only moves down from an epoch whose source is revoked.
  std::erase_if(ready_, [&](const auto& entry) { return entry.second->epoch > epoch_start.epoch; });
  std::erase_if(set_aside_, [&](const auto& low) { return low.second->epoch > epoch_start.epoch; });
  epoch_ = epoch_start.epoch;
  previous_source_ = std::exchange(source_, epoch_start.source);
  gaps_.begin_epoch(epoch_start.epoch, epoch_start.first_frame);
}

bool Playout::follows_former_source() const {
  const bool has_played_this_epoch = has_played() && last_released_->epoch == epoch_;
  return !has_played_this_epoch && previous_source_ && feed_.is_former(*previous_source_);
}

void Playout::forget_revoked_source(LocalTime now) {
  const Beacon& beacon = feed_.beacon();
  // No frame may leave by the old numbers once they are forgotten.
  while (follows_former_source() && play(now, {})) {
  }
  if (!follows_former_source()) return;
  // What a stolen key has signed must not keep the next source's pictures back.
  order_.forget_pictures();
  const bool is_ahead =
      gaps_.next() > beacon.next_frame + frames_in(1s, beacon.frames_per_second) ||
      (has_played() && last_released_->capture > beacon.time + 1s);
  if (!is_ahead) return;
  gaps_.forget();
  order_ = {};
  last_released_.reset();
  last_played_.reset();
  written_epoch_.reset();
  epoch_.reset();
  source_.reset();
  if (!stalled()) state_ = Starting{now};
  follow_epoch(now);
}

std::optional<FeedTime> Playout::add(LocalTime now, LocalTime arrived, const FramePtr& frame) {
  follow_epoch(now);
  order_.note_arrival(*frame, ready_);
  // Another epoch's frame can change the order of those that are cued, however far off it is.
  if (!clock_.has_mapping() || due_of(*frame) <= now + cue_ahead() || !has_played() ||
      frame->epoch != last_released_->epoch)
    given_until_ = kLongAgo;
  if (frame->number < gaps_.next() || leaps_waiting_leader(*frame) || is_outranked(*frame))
    return std::nullopt;
  // One that came in time is kept however late it is read: the host is then the cause of its gap.
  if (clock_.has_mapping() && arrived > due_of(*frame) &&
      now > due_of(*frame) + safe_lateness(now)) {
    return std::nullopt;
  }
  came_late_.erase(came_late_.begin(), came_late_.lower_bound(gaps_.next()));
  if (comes_late(now, arrived, *frame)) came_late_.insert(frame->number);
  newest_held_[frame->epoch] = std::max(newest_held_[frame->epoch], frame->number);
  const std::optional<FeedTime> covered = covered_until(*frame);
  set_aside_.erase(set_aside_.begin(), set_aside_.lower_bound(gaps_.next()));
  if (would_count_back(*frame)) {
    set_aside_[frame->number] = frame;
  } else {
    hold(frame, covered.has_value());
    // If the edge is to change over here after all, it needs the rest of that epoch.
    while (!set_aside_.empty() && !would_count_back(*set_aside_.rbegin()->second))
      hold(set_aside_.extract(std::prev(set_aside_.end())).mapped(), /*is_covered=*/false);
  }
  if (clock_.has_mapping() && has_played() && !stalled()) note_time_to_spare(now, *frame);
  return covered;
}

void Playout::drop_if(const std::function<bool(const FramePtr&)>& is_barred) {
  given_until_ = kLongAgo;
  for (auto* frames : {&ready_, &set_aside_})
    std::erase_if(*frames, [&](const auto& entry) { return is_barred(entry.second); });
}

bool Playout::comes_late(LocalTime now, LocalTime arrived, const Frame& frame) const {
  if (!clock_.has_mapping() || ready_.contains(frame.number)) return false;
  if (now > arrived + FreezeWatch::kLongestRest) return false;
  // But for an outage, the frame would have been cued, and played through so short a delay.
  if (is_stalled_by(kCutOff) || is_stalled_by(kSourceSilent)) arrived = now;
  return arrived + kTimeToVerify > std::max(due_of(frame), now - kLatestWriteStart);
}

void Playout::hold(const FramePtr& frame, bool is_covered) {
  FramePtr& held = ready_[frame->number];
  // Playing a later epoch's frame gives up all of the earlier one's, so a mere copy is not worth
  // it.
  if (!held || is_more_complete(*frame, *held) ||
      (held->epoch < frame->epoch && !is_covered && !is_more_complete(*held, *frame))) {
    held = frame;
  }
}

bool Playout::counts_far_below(const Frame& frame, const Frame& other) const {
  // Two counts that are nearer share numbers at a merge, so neither is worth staying with.
  const auto back = static_cast<std::int64_t>(other.first_datagram - frame.first_datagram);
  const double bits_back = static_cast<double>(back) * kRtpPayloadBytes * 8;
  return frame.epoch > other.epoch && order_.step(other, frame) != Step::kCut &&
         !other.traits.damaged &&
         bits_back > feed_.beacon().bits_per_second * to_seconds(kMergeRemembers) &&
         !follows_former_source();
}

bool Playout::would_count_back(const Frame& frame) const {
  if (!has_played()) return false;
  const Frame* before = last_released_.get();
  for (const auto& [number, held] : ready_) {
    if (held->epoch < before->epoch || held->traits.damaged) continue;
    if (held->epoch >= frame.epoch) return false;
    if (number >= frame.number) return counts_far_below(frame, *before);
    before = held.get();
  }
  return false;
}

bool Playout::is_outranked(const Frame& frame) const {
  if (!has_played() || frame.epoch <= last_released_->epoch) return false;
  const auto all = std::views::reverse(std::views::values(ready_));
  const auto newest =
      std::ranges::find_if(all, [&](const FramePtr& any) { return any->epoch < frame.epoch; });
  const Frame& held = *(newest != all.end() ? *newest : last_released_);
  const auto ours = std::ranges::find(feed_.streams(), held.epoch, &Stream::epoch);
  const auto theirs = std::ranges::find(feed_.streams(), frame.epoch, &Stream::epoch);
  if (ours == feed_.streams().end() || theirs == feed_.streams().end()) return false;
  // Only a source that has gone on beside the other is there to move above it.
  const bool has_gone_on = frame.capture <= held.capture ||
                           theirs->signed_epoch().epoch_start.body.first_frame <= held.number;
  if (held.is_spare || !has_gone_on || frame.capture > held.capture + kSourceUnheard) return false;
  const Beacon& own = ours->signed_epoch().beacon.body;
  const Beacon& other = theirs->signed_epoch().beacon.body;
  if (own.slate_beside(other) == SlateState::kHeld) return is_slate(held) && !is_slate(frame);
  const SlateState slate = other.slate_beside(own);
  return is_up(slate) && slate != SlateState::kHeld && is_slate(frame) && !is_slate(held);
}

bool Playout::leaps_waiting_leader(const Frame& frame) const {
  const Beacon& beacon = feed_.beacon();
  const bool follows_hole = frame.number > gaps_.next() && !ready_.contains(frame.number - 1);
  if (!follows_hole || frame.epoch >= beacon.epoch || beacon.input != InputState::kReceiving)
    return false;
  if (beacon.unseen_since) return frame.capture > beacon.newest_capture;
  return frame.run == beacon.newest_run &&
         frame.number > beacon.next_frame + frames_in(beacon.latency, beacon.frames_per_second);
}

std::optional<FeedTime> Playout::covered_until(const Frame& frame) const {
  const auto found = ready_.find(frame.number);
  if (!has_played() || found == ready_.end()) return std::nullopt;
  const Frame& held = *found->second;
  const bool is_others =
      held.epoch == frame.epoch ? held.is_spare != frame.is_spare : held.epoch < frame.epoch;
  if (!is_others || !is_copy(frame, held)) return std::nullopt;
  std::optional<FeedTime> until;
  for (FrameNumber next = gaps_.next(); const auto& [number, waiting] : ready_) {
    if (number != next++ || waiting->traits.is_flawed() || waiting->epoch != last_released_->epoch)
      break;
    until = waiting->deadline();
  }
  return until >= held.deadline() ? until : std::nullopt;
}

void Playout::note_time_to_spare(LocalTime now, const Frame& frame) {
  if (now >= spare_period_end_) {
    least_spare_ = {kForever, least_spare_[0]};
    spare_period_end_ = now + 5s;
  }
  least_spare_[0] = std::min(least_spare_[0], frame.deadline() - clock_.to_feed(now));
}

LocalTime Playout::due_of(const Frame& frame) const {
  return clock_.to_local(frame.deadline() + shift_);
}

// No edge is ever early, so of any two only one's lateness adds to their skew. The other's clock
// may be twice as far off, the opposite way (journal/late-wakings.md).
Duration Playout::room_for_lateness(LocalTime now) const {
  return std::max(kSkewGate - (3 * clock_.error_among_edges(now)), kLeastRoom);
}

Duration Playout::safe_lateness(LocalTime now) const {
  return std::min(kMostSafeLateness, room_for_lateness(now));
}

bool Playout::awaits_next_frame() const {
  return feed_.has_epoch() && !ready_.contains(gaps_.next()) &&
         (std::holds_alternative<Playing>(state_) || gaps_.next() < feed_.beacon().next_frame);
}

std::optional<Duration> Playout::time_to_spare() const {
  const Duration least = std::min(least_spare_[0], least_spare_[1]);
  return least == kForever || stalled() ? std::nullopt : std::optional(least);
}

void Playout::advance(LocalTime now, bool in_contact) {
  in_contact_ = in_contact;
  if (!in_contact) cut_off_at_ = now;
  if (const Freeze freeze = freezes_.last(now); freeze.ended > freeze.began + kLongFreeze)
    long_freeze_ = freeze;
  next_wake_ = kNever;
  if (!feed_.has_epoch()) return wait_for_feed(now);
  const bool has_just_joined = std::holds_alternative<Waiting>(state_);
  if (has_just_joined) state_ = Starting{now};
  follow_epoch(now);

  forget_revoked_source(now);
  // A stolen key could have signed frames for long ahead.
  if (feed_.streams().back().is_void()) ready_.clear();
  while (renew_cues(now)) {
  }
  // Whatever is still here at its time was not to be played.
  while (!ready_.empty() && clock_.has_mapping()) {
    const Frame& first = *ready_.begin()->second;
    const LocalTime past =
        std::max(due_of(first), last_due_ + 1us) + (clock_.locked(now) ? 0ms : kRoughClockAhead);
    if (now < past && !is_superseded(first, last_released_.get())) {
      next_wake_ = std::min(next_wake_, past);
      break;
    }
    pass_over_first(now);
  }
  // A gap that is still open in a stall is the next run's to log.
  if (is_ending_ && std::holds_alternative<Playing>(state_)) gaps_.start_from(gaps_.next());
  if (is_ending_) return;

  // The beacon vouches that these frames are past, unless an earlier epoch's are still to play.
  const Beacon& beacon = feed_.beacon();
  // But only a new source's first picture can show whether the numbers that it left stand for any.
  const bool awaits_first_picture = is_first_of(beacon.epoch) && beacon.oldest_seq == kFirstCount &&
                                    beacon.input == InputState::kReceiving;
  if (beacon.oldest_frame > feed_.signed_epoch().epoch_start.body.first_frame && ready_.empty() &&
      !awaits_first_picture) {
    leave_to_last_run(beacon.oldest_frame, now);
    if (has_just_joined) gaps_.skip_to(now, beacon.oldest_frame, kJoining, beacon.epoch);
    skip_missing(now, std::min(beacon.oldest_frame, end_of_due(now)), beacon.epoch);
  } else if (!clock_.locked(now)) {
    ready_.erase(ready_.begin(), ready_.lower_bound(feed_.oldest_epoch().beacon.body.oldest_frame));
  }
  gaps_.advance(now);
  watch_for_stall(now);
}

bool Playout::awaits_keyframe(const Frame& frame, const Frame& last) const {
  // Two leaders of one run may each have cut to a slate. The tables that open one may pass.
  const bool joins_across_slate =
      frame.epoch != last.epoch && (is_slate(frame) || is_slate(last)) &&
      !frame.follows(short_digest(last.digest)) && ts::has_content(frame.bytes);
  return !frame.traits.may_cut_in() &&
         (joins_across_slate || order_.step(last, frame) == Step::kCut) &&
         frame.capture < last.capture + kLongestWaitForKeyframe;
}

bool Playout::follows_late_keyframe(const Frame& frame) const {
  return last_played_ && awaits_keyframe(frame, *last_played_);
}

bool Playout::is_first_of(Epoch epoch) const {
  return has_played() && epoch != last_released_->epoch &&
         (!first_barred_ || first_barred_->epoch != epoch);
}

FrameNumber Playout::end_of_due(LocalTime now) const {
  const Beacon& beacon = feed_.beacon();
  if (!is_first_of(beacon.epoch) || beacon.frames_per_second <= 0) return UINT64_MAX;
  const FrameNumber due = frames_in(now - last_due_, beacon.frames_per_second);
  return gaps_.next() + due - std::min(due, gaps_.missed() - missed_at_release_);
}

FrameNumber Playout::unlogged_before(const Frame& frame) const {
  const FrameNumber most = order_.pictures_before(frame).most;
  return most - std::min(most, gaps_.missed() - missed_at_release_);
}

// With no bookmark, an earlier run of this edge may have played whatever fell due before this one
// joined. A beacon does not show which frames those are: a dead source's is old, and a restarted
// source leaves numbers from its last stored word on.
void Playout::leave_to_last_run(FrameNumber end, LocalTime last_due) {
  const Beacon& beacon = feed_.beacon();
  if (has_played() || goes_on_from_bookmark()) return;
  if (beacon.frames_per_second <= 0 && last_due > joined_at_) return;
  const FrameNumber own = frames_in(last_due - joined_at_, beacon.frames_per_second);
  // The rate is an estimate, and must open no holes between the pieces of one gap.
  const FrameNumber slack =
      gaps_.has_skipped() ? frames_in(beacon.latency, beacon.frames_per_second) : 0;
  if (end > gaps_.next() + own + slack) gaps_.start_from(end - own);
}

void Playout::account_until(LocalTime now, const Frame& frame) {
  // Two epochs may count differently, and the numbers for which there is no picture are no gap.
  if (is_first_of(frame.epoch)) {
    FrameNumber unlogged = unlogged_before(frame);
    // Feed time outruns this host's only on another timeline, whose times say nothing of the gap.
    if (frame.capture - last_released_->deadline() > (now - last_due_) + frame.latency)
      unlogged = std::min(unlogged, end_of_due(now) - gaps_.next());
    gaps_.start_from(frame.number - std::min(frame.number, unlogged));
  }
  leave_to_last_run(frame.number + 1, due_of(frame));
  skip_missing(now, frame.first_lost(), frame.epoch);
  const bool is_cut = has_played() && order_.step(*last_released_, frame) == Step::kCut &&
                      !ends_dropout(frame, *last_released_);
  gaps_.skip_to(now, frame.number, is_cut ? kSourceChanged : kDamaged, frame.epoch);
}

Duration Playout::cue_ahead() const {
  return output_.keeps_cues() ? kKeptCuesAhead : kCuesShownAhead;
}

void Playout::next_cues(LocalTime now, const std::function<bool(Cue)>& take) const {
  if (!clock_.has_mapping()) return;
  const LocalTime until = now + cue_ahead();
  const Frame* first = last_played_.get();
  const Frame* previous = last_released_.get();
  LocalTime last_due = last_due_;
  bool is_far = false;
  bool is_previous_in_time = last_played_ == last_released_;
  // A frame that follows on has waited here, and needs none of its window to reach the write.
  const Duration in_a_run = std::min(kLatestWriteStart, room_for_lateness(now));
  for (const auto& [number, frame] : ready_) {
    if (is_superseded(*frame, previous)) continue;
    const LocalTime due = due_of(*frame);
    const bool is_first_far = due > now + kCuesShownAhead && !std::exchange(is_far, true);
    if (is_first_far && follows_with_longer_latency(*frame, previous))
      output_.note_pause(shift_, due);
    if (due > until) return;
    if (why_barred(now, *frame, previous)) continue;

    const bool follows_on =
        previous != nullptr && number == previous->number + 1 && is_previous_in_time;
    const Duration window = follows_on ? in_a_run : safe_lateness(now);
    // The other source's copy of the frame before may be due a little later.
    last_due = std::max(last_due + 1us, due);
    const LocalTime latest = follows_late_keyframe(*frame) ? kLongAgo : due + window;
    if (!take({frame, last_due, latest, shift_})) return;
    // What may follow a cut depends on whether its keyframe is in time.
    if (first == nullptr) first = frame.get();
    if (order_.step(*first, *frame) == Step::kCut) return;
    previous = frame.get();
    is_previous_in_time = now <= latest;
  }
}

bool Playout::do_cues_stand(LocalTime now) const {
  if (now >= given_until_ || given_.empty() || given_.front().due <= now) return false;
  bool is_same = false;
  next_cues(now, [&](const Cue& first) {
    is_same = is_same_cue(first, given_.front());
    return false;
  });
  return is_same && output_.may_play(*given_.front().frame);
}

bool Playout::renew_cues(LocalTime now) {
  if (!given_.empty() && given_.front().due <= now) {
    const std::vector<TakenCue> taken = output_.collect(shift_);
    for (size_t count = taken.size(); count > 0 && !given_.empty(); --count) given_.pop_front();
    note_taken(now, taken);
  }
  if (do_cues_stand(now)) {
    next_wake_ = given_.front().due;
    return false;
  }
  std::vector<Cue> cues;
  cues.reserve(given_.size() + 4);
  next_cues(now, [&](Cue cue) {
    // The host judges a list by its ends. A short break in the rights can lie between them, so each
    // frame is judged once as it joins.
    const bool is_new = given_.empty() || cue.frame->number > given_.back().frame->number;
    if (is_new && !cues.empty() && output_.keeps_cues() && !output_.may_play(*cue.frame))
      return false;
    cues.push_back(std::move(cue));
    return true;
  });
  next_wake_ = cues.empty() ? kNever : cues.front().due;
  return play(now, std::move(cues));
}

bool Playout::play(LocalTime now, std::vector<Cue> cues) {
  given_.assign(cues.begin(), cues.end());
  given_until_ = now + kCuesLast;
  const std::vector<TakenCue> all = output_.play(now, shift_, std::move(cues));
  // The host may have taken them from its earlier list, and ignored this one.
  if (!all.empty()) given_.clear();
  note_taken(now, all);
  return !all.empty();
}

void Playout::note_taken(LocalTime now, std::span<const TakenCue> all) {
  for (const TakenCue& taken : all) {
    const Frame& frame = *taken.cue.frame;
    while (!ready_.empty() && ready_.begin()->first < frame.number) pass_over_first(now);
    ready_.erase(frame.number);
    account_until(now, frame);
    note_released(now, taken);
  }
}

void Playout::pass_over_first(LocalTime now) {
  const FramePtr frame = std::move(ready_.extract(ready_.begin()).mapped());
  if (is_superseded(*frame, last_released_.get())) return;
  const bool is_copy = is_repeat(*frame) && !order_.may_be_replay(*frame);
  // A later epoch's numbers are settled at its first new picture. A damaged frame may be a scrap,
  // whose position settles nothing, so it is logged only if the numbers join on anyway.
  if (is_first_of(frame->epoch) &&
      (is_copy ||
       (frame->traits.damaged && frame->number > gaps_.next() + unlogged_before(*frame))))
    return;
  if (is_copy && !frame->traits.damaged) {
    account_until(now, *frame);
    return gaps_.start_from(frame->number + 1);
  }
  account_until(now, *frame);
  if (!frame->traits.damaged && is_first_of(frame->epoch)) first_barred_ = frame;
  // If nothing bars it, the host played a later frame before this one was read.
  const Cause cause = why_barred(now, *frame, last_released_.get()).value_or(kTooLate);
  gaps_.skip_to(now, frame->number + 1, cause, frame->epoch);
}

bool Playout::is_superseded(const Frame& frame, const Frame* previous) const {
  if (frame.epoch == epoch_ && follows_former_source()) return false;
  if (previous != nullptr && frame.epoch < previous->epoch) return true;
  if (frame.epoch == epoch_) return false;
  // Only the frame that would follow counts: a later one may be due sooner by a shortened latency.
  const auto successor =
      std::find_if(ready_.upper_bound(frame.number), ready_.end(), [&](const auto& entry) {
        return entry.second->epoch > frame.epoch && !counts_far_below(*entry.second, frame) &&
               order_.step(frame, *entry.second) != Step::kBack;
      });
  if (successor == ready_.end()) return false;
  const Frame& next = *successor->second;
  const Step step = order_.step(frame, next);
  if (can_follow(next, frame, step) && step == Step::kOnward) return false;
  // Of two that cannot both be played, a decoder has more need of the keyframe.
  if (next.traits.keyframe && step == Step::kOnward) return true;
  // That keyframe will be played however close it comes, so this frame makes way for it.
  return next.deadline() < frame.deadline() + (next.traits.keyframe ? one_moment(frame) : 0ms);
}

bool Playout::is_repeat(const Frame& frame) const {
  return has_played() && order_.step(*last_released_, frame) == Step::kBack;
}

bool Playout::is_before_bookmark(const Frame& frame) const {
  if (!recalled_ || !last_picture_ || last_picture_ != recalled_->picture ||
      frame.epoch <= last_picture_->epoch || frame.capture > recalled_->time + kMostInputLag)
    return false;
  const std::optional<ts::Ticks> stamp = ts::picture_stamp(frame.bytes);
  if (!stamp || is_slate(frame)) return false;
  const Duration behind = ts::to_duration(ts::ticks_between(*stamp, last_picture_->stamp));
  return behind >= 0s && behind < kMostInputLag;
}

std::optional<Cause> Playout::why_barred(LocalTime now, const Frame& frame,
                                         const Frame* previous) const {
  if (frame.traits.damaged) return kDamaged;
  if (is_repeat(frame) || is_before_bookmark(frame)) return kSourceChanged;
  if (previous != nullptr) {
    if (frame.latency < previous->latency && frame.deadline() <= previous->deadline())
      return kShortened;
    if (!can_follow(frame, *previous, order_.step(*previous, frame)) ||
        awaits_keyframe(frame, *previous))
      return kSourceChanged;
  }
  // Locking, or a step, can leave a frame overdue.
  const LocalTime due = due_of(frame);
  if (!clock_.locked(due) || !clock_.locked(std::max(due, now)))
    return is_thawing(now) ? kTooLate : kUnlocked;
  return std::nullopt;
}

void Playout::note_released(LocalTime now, const TakenCue& taken) {
  const FramePtr& frame = taken.cue.frame;
  if (last_released_ && frame->epoch != last_released_->epoch) {
    // Time counts a pause of the encoder's too, so numbers take over from it as early as they can.
    const Frame& first =
        first_barred_ && first_barred_->epoch == frame->epoch ? *first_barred_ : *frame;
    gaps_.note_change_of_epoch(now, *last_released_, *frame,
                               order_.pictures_before(first).least + (frame->number - first.number),
                               newest_held_[last_released_->epoch]);
    std::erase_if(newest_held_, [&](const auto& entry) {
      return entry.first < frame->epoch || entry.first > epoch_;
    });
  }
  gaps_.note_released(*frame, gaps_.missed() != missed_at_release_);
  if (taken.in_time) {
    gaps_.note_played(frame->number);
    if (!taken.is_barred) note_written(*frame);
    note_played(taken.cue.due, frame);
  } else {
    gaps_.skip_to(now, frame->number + 1, why_late(now, taken), frame->epoch);
  }
  order_.note_released(frame, ready_);
  missed_at_release_ = gaps_.missed();
  last_released_ = frame;
  if (const auto stamp = ts::picture_stamp(frame->bytes); stamp && !is_slate(*frame))
    last_picture_ = {frame->epoch, *stamp};
  last_due_ = taken.cue.due;
  first_barred_.reset();
}

Cause Playout::why_late(LocalTime now, const TakenCue& taken) const {
  if (follows_late_keyframe(*taken.cue.frame)) return kSourceChanged;
  if (came_late_.contains(taken.cue.frame->number)) return why_missing(now);
  return taken.was_queued ? kWritesQueued : kTooLate;
}

void Playout::note_written(const Frame& frame) {
  ++frames_output_;
  if (std::exchange(written_epoch_, frame.epoch) == frame.epoch) return;
  events_.report({Severity::kInfo,
                  "playing",
                  fmt::format("playing from frame {}", frame.number),
                  {{"epoch", frame.epoch}, {"number", frame.number}}});
}

void Playout::note_played(LocalTime at, const FramePtr& frame) {
  if (std::exchange(first_stall_, {}) || stalled())
    events_.report({Severity::kInfo, "resume", "playing again"});
  state_ = Playing{at};
  last_played_ = frame;
}

bool Playout::is_stalled_by(Cause cause) const {
  return stalled() && std::get<Stalled>(state_).cause == cause;
}

bool Playout::is_thawing(LocalTime now) const {
  // A freeze does not explain an outage that had begun before it.
  if (is_stalled_by(kCutOff) || is_stalled_by(kSourceSilent)) return false;
  // After a long freeze the host's links are gone, and it has to join again.
  const auto [began, ended] = freezes_.last(now);
  return has_played() && now < ended + std::clamp(ended - began, kSourceUnheard, kTimeToJoin);
}

// An outage that had begun before a freeze keeps its cause, but for the frames that were due in it.
void Playout::skip_missing(LocalTime now, FrameNumber end, Epoch epoch) {
  const Cause cause = why_missing(now);
  if (has_played() && long_freeze_.ended > last_due_ &&
      (cause == kCutOff || cause == kSourceSilent)) {
    // The beacon's rate is no guide just after a source has caught up with a backlog.
    const Duration span = std::max<Duration>(last_released_->traits.span, 1ms);
    const auto due_at = [&](LocalTime at) {
      return std::min<FrameNumber>(
          end, last_released_->number + 1 + (std::max<Duration>(at - last_due_, 0s) / span));
    };
    gaps_.skip_to(now, due_at(long_freeze_.began), cause, epoch);
    gaps_.skip_to(now, due_at(long_freeze_.ended), kTooLate, epoch);
  }
  gaps_.skip_to(now, end, cause, epoch);
}

Cause Playout::why_missing(LocalTime now) const {
  if (is_thawing(now)) return kTooLate;
  if (!in_contact_) return kCutOff;
  if (now < gave_way_at_ + kTimeToJoin) return kGaveWay;
  // After a cut, a relay's answer comes before the source's next word.
  const LocalTime heard_at =
      is_stalled_by(kCutOff)
          ? std::max({feed_.beacon_rose_at(), cut_off_at_, freezes_.last(now).ended})
          : feed_.beacon_rose_at();
  if (now > heard_at + kSourceUnheard) return kSourceSilent;
  if (now > feed_.beacon_rose_at() + kSourceUnheard) return kCutOff;
  if (has_played() && last_released_->epoch != feed_.beacon().epoch) return kSourceChanged;
  // What went missing in an outage is only accounted for once it is over.
  if (is_stalled_by(kCutOff) || is_stalled_by(kSourceSilent))
    return std::get<Stalled>(state_).cause;
  if (!clock_.locked(now)) return kUnlocked;
  const auto* starting = std::get_if<Starting>(&state_);
  return starting != nullptr && now < starting->since + kTimeToJoin ? kJoining : kNotReceived;
}

std::optional<Cause> Playout::why_stalled(LocalTime now) const {
  const Beacon& beacon = feed_.beacon();
  // A freeze explains no stall for which the source has just said that it made no frames.
  if (in_contact_ && now <= feed_.beacon_rose_at() + kSourceUnheard) {
    if (beacon.input == InputState::kOffAir) return kOffAir;
    if (beacon.input == InputState::kNoInput) return kNoInput;
    if (!is_signing(beacon.leave)) return kNoLease;
    // If all that the source has made is here, the network is not why there is nothing to play.
    const bool lacks_nothing =
        (ready_.empty() ? beacon.next_frame : ready_.begin()->second->first_lost()) <= gaps_.next();
    const bool beacon_would_know =
        has_played() && last_released_->epoch == beacon.epoch &&
        beacon.time > last_released_->capture + last_released_->traits.span + kDryAfter;
    if (lacks_nothing && beacon_would_know && clock_.locked(now))
      return gaps_.open_cause().value_or(kNoInput);
  }
  const Cause cause = why_missing(now);
  return cause == kJoining ? std::nullopt : std::optional(cause);
}

bool Playout::is_dry(LocalTime now) {
  if (clock_.locked(now) && is_predecessor_playing(now)) return false;
  if (const auto* starting = std::get_if<Starting>(&state_)) return now > starting->since + 1s;
  if (stalled()) return !has_played() || !ready_.contains(last_released_->number + 1);
  const LocalTime output_at = std::get<Playing>(state_).output_at;
  const Duration span = last_released_->traits.span;
  const LocalTime dry_at = output_at + std::min(span, kLongestUsualPause) + kDryAfter;
  if (now < dry_at) {
    next_wake_ = std::min(next_wake_, dry_at);
    return false;
  }
  const auto next = ready_.find(last_released_->number + 1);
  if (next == ready_.end()) return true;
  // Uneven frames, or a latency that has just been lengthened, are pauses and not stalls.
  const Duration pause = next->second->capture - last_released_->capture;
  return pause > span + kLongestUsualPause && next_wake_ > now + 100ms &&
         next->second->latency == last_released_->latency;
}

void Playout::watch_for_stall(LocalTime now) {
  if (!is_dry(now)) return;
  const std::optional<Cause> cause = why_stalled(now);
  if (!cause || is_stalled_by(*cause) || (stalled() && cause == kNotReceived)) return;

  if (std::holds_alternative<Playing>(state_)) ++stalls_;
  state_ = Stalled{*cause};
  output_.note_stall(shift_, *cause);
  report_stall(*cause);
}

void Playout::wait_for_feed(LocalTime now) {
  auto* waiting = std::get_if<Waiting>(&state_);
  if (waiting == nullptr) return;
  waiting->since = std::min(waiting->since, now);
  if (now < waiting->since + kTimeToFindFeed) return;
  const Cause cause = in_contact_ ? kSourceSilent : kCutOff;
  if (std::exchange(first_stall_, cause) != cause) report_stall(cause);
}

void Playout::report_stall(Cause cause) {
  // Every edge waits for its clock when it starts.
  const bool is_expected = cause == kOffAir || (cause == kUnlocked && !has_played());
  events_.report({is_expected ? Severity::kInfo : Severity::kError,
                  "stall",
                  fmt::format("nothing to play: {}", to_string(cause)),
                  {{"cause", std::string(to_string(cause))}}});
}

}  // namespace lockstep
