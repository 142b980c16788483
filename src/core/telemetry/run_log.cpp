#include "core/telemetry/run_log.h"

#include <algorithm>

namespace lockstep {
namespace {

/// How long an entry stays open for more of the same.
constexpr Duration kLinger = kLongestUsualPause;
/// The first piece of a gap is news. The rest of a long one can come in larger pieces, while it
/// grows.
constexpr Duration kLongGapPiece = 5s;
constexpr Duration kGapAtRest = 1500ms;
/// From the end of an entry until it is stored.
constexpr Duration kWayToDisk = 1500ms;

/// Readers share an entry's time out evenly among its numbers, so only a short entry takes holes.
bool can_reach(const Entry& entry, Epoch epoch, FrameNumber number, UtcTime capture) {
  if (epoch != entry.epoch || number <= entry.last || capture < entry.from ||
      !entry.is_numbered()) {
    return false;
  }
  const FrameNumber skipped = number - entry.last - 1;
  if (skipped == 0) return std::chrono::abs(capture - entry.to) < kLinger / 2;
  return skipped <= kMaxHoles - entry.holes.size() && number - entry.first <= UINT16_MAX &&
         capture < entry.from + 1s;
}

void leave_holes_before(Entry& entry, FrameNumber number) {
  for (FrameNumber hole = entry.last + 1; hole < number; ++hole) {
    entry.holes.push_back(static_cast<std::uint16_t>(hole - entry.first));
  }
}

FeedTime feed_time(UtcTime date, const Entry& entry) {
  return FeedTime{date.time_since_epoch() - entry.dating.offset};
}

/// A usual pause is no stall, so it is the time of the frame before it.
void last_until(Entry& played, const FrameLabel& next) {
  const Duration pause = next.capture - feed_time(played.to, played);
  const bool is_next = next.epoch == played.epoch && next.number == played.last + 1;
  if (is_next && pause > 0s && pause <= kLongestUsualPause) played.to += pause;
}

}  // namespace

Entry gap_of(const FrameLabel& frame, std::string_view cause) {
  return {.kind = std::string(kGapEntry),
          .from = frame.capture_utc,
          .to = frame.capture_utc + length_of(frame),
          .severity = Severity::kWarning,
          .subject = std::string(cause),
          .epoch = frame.epoch,
          .first = frame.number,
          .last = frame.number,
          .frames = 1,
          .dating = {.offset = date_offset_of(frame)}};
}

void RunLog::add_played(LocalTime now, const FrameLabel& frame, Duration clock_error,
                        std::string_view subject) {
  if (played_ && played_->subject == subject) last_until(*played_, frame);
  if (played_ && (played_->subject != subject ||
                  entry_period_of(frame.capture_utc) != entry_period_of(played_->from) ||
                  !can_reach(*played_, frame.epoch, frame.number, frame.capture_utc))) {
    finish_played();
  }
  if (played_) {
    leave_holes_before(*played_, frame.number);
  } else {
    played_ = {.kind = std::string(kPlayedEntry),
               .from = frame.capture_utc,
               .subject = std::string(subject),
               .output = output_,
               .epoch = frame.epoch,
               .first = frame.number,
               .dating = {.offset = date_offset_of(frame)}};
  }
  const bool skipped = last_played_ && frame.number != last_played_->number + 1;
  awaiting_keyframe_ = (awaiting_keyframe_ || skipped) && !frame.keyframe;

  Entry& entry = *played_;
  entry.to = frame.capture_utc + length_of(frame);
  reached_ = frame.capture + length_of(frame);
  entry.last = frame.number;
  ++entry.frames;
  if (awaiting_keyframe_) entry.spoiled += length_of(frame);
  entry.clock_error = std::max(entry.clock_error, clock_error);
  played_closes_at_ = now + length_of(frame) + kLinger;

  last_played_ = frame;
  in_gap_ = false;
  for (Growing& gap : gaps_) gap.closes_at = std::min(gap.closes_at, now + kLinger);
}

void RunLog::add_gap(LocalTime now, Entry gap) {
  if (gap.kind == kStalledEntry) {
    // The account takes a pause to show that the record has every number before it.
    if (gap.is_pause && !gaps_.empty()) advance(now + kLongGapPiece);
    return finished_.push_back(std::move(gap));
  }
  const bool goes_on =
      in_gap_ && std::chrono::abs(feed_time(gap.from, gap) - reached_) < kLinger / 2;
  in_gap_ = true;
  reached_ = feed_time(gap.to, gap);
  awaiting_keyframe_ = true;
  gap_grew_at_ = now;
  gap.output = output_;
  gap.spoiled = gap.to - gap.from;

  const auto open = std::ranges::find_if(gaps_, [&](const Growing& one) {
    return one.entry.subject == gap.subject && gap.is_numbered() &&
           can_reach(one.entry, gap.epoch, gap.first, gap.from);
  });
  if (open == gaps_.end()) {
    gaps_.push_back({std::move(gap), now + (goes_on ? kLongGapPiece : kLinger)});
    return;
  }
  Entry& entry = open->entry;
  leave_holes_before(entry, gap.first);
  entry.to = gap.to;
  entry.last = gap.last;
  entry.frames += gap.frames;
  entry.spoiled += gap.spoiled;
}

void RunLog::finish_played() {
  if (!played_) return;
  const UtcTime next_ends{(entry_period_of(played_->to + kLinger) + 1) * kEntryPeriod};
  if (output_.empty()) played_->untold = next_ends + kWayToDisk - played_->to;
  finished_.push_back(*std::exchange(played_, {}));
}

void RunLog::advance(LocalTime now) {
  if (played_ && now == kNever) finished_.push_back(*std::exchange(played_, {}));
  if (now >= played_closes_at_) finish_played();
  const auto is_due = [&](const Growing& gap) {
    return now >= std::min(gap.closes_at, gap_grew_at_ + kGapAtRest);
  };
  // The frames around a gap go with it, so that a site's loss can be settled without delay.
  if (std::ranges::any_of(gaps_, is_due)) finish_played();
  for (const Growing& gap : gaps_) {
    if (is_due(gap)) finished_.push_back(gap.entry);
  }
  std::erase_if(gaps_, is_due);
}

FeedTime RunLog::complete_until() const {
  FeedTime until = played_ ? feed_time(played_->from, *played_) : reached_;
  for (const Growing& gap : gaps_) until = std::min(until, feed_time(gap.entry.from, gap.entry));
  return until;
}

}  // namespace lockstep
