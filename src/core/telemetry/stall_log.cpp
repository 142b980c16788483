#include "core/telemetry/stall_log.h"

#include <ranges>

#include "core/telemetry/run_log.h"

namespace lockstep {
namespace {

/// Playout logs a missed frame, and finds a stall's true cause, within this.
constexpr Duration kLag = 1s;
/// A stall is told in pieces, which are short at first because the wall waits for them.
constexpr Duration kFirstPiece = 1s;
constexpr Duration kLongestPiece = 5s;
constexpr Duration kShortestFrame = 1ms;
constexpr std::int64_t kMaxSampledFrames = 8192;

double frames_in(const std::vector<Entry>& gaps) {
  double frames = 0;
  for (const Entry& gap : gaps) frames += static_cast<double>(gap.frames);
  return frames;
}

}  // namespace

void StallLog::note_turn(LocalTime now, Duration ahead, std::string cause) {
  Entry next = stalls_.back();
  next.from = std::max(next.from, due_at(now) - length_of(last_->frame) + ahead);
  next.is_pause = cause == to_string(Cause::kOffAir);
  next.subject = std::move(cause);
  if (next.from == stalls_.back().from) stalls_.pop_back();
  stalls_.push_back(std::move(next));
}

void StallLog::note_stall(LocalTime now, Duration latency, std::string cause) {
  if (!last_) return;
  // An input that had stopped is not taken to be back because the source falls silent.
  const bool is_pause =
      is_pause_cause(cause) || (is_unheard(cause) && !stalls_.empty() && stalls_.back().is_pause &&
                                stalls_.back().subject != to_string(Cause::kOffAir));
  if (due_at(now) < gap_start() + kLag) stalls_.clear();
  // A new cause is about what is being captured now, and the frames that are due are older.
  stalls_.push_back({.kind = std::string(kStalledEntry),
                     .from = stalls_.empty() ? told_until_ : due_at(now) + latency,
                     .severity = Severity::kWarning,
                     .subject = std::move(cause),
                     .epoch = last_->frame.epoch,
                     .dating = {.offset = date_offset_of(last_->frame)},
                     .is_pause = is_pause,
                     .frame_time = frame_time(),
                     .unevenness = std::max(unevenness_, latest_.unevenness())});
}

void StallLog::note_played(LocalTime not_before, LocalTime now, const FrameLabel& frame,
                           std::uint32_t timeline) {
  if (!last_) {
    if (!begins_at_ && length_of(frame) >= kShortestFrame) first_pace_ = length_of(frame);
    advance(now, frame.capture_utc);
  } else if (!stalls_.empty() || !undated_.empty()) {
    // Feed time can leap when a source starts afresh, and then no gap is longer than the wait was.
    // Within an epoch one can be: a shorter latency skips frames, and waits for none.
    Duration step = frame.capture - last_->frame.capture;
    if (frame.epoch != last_->frame.epoch) step = std::min(step, now - last_->not_before + kLag);
    if (timeline != last_->timeline) step = now - last_->not_after;
    tell(last_->frame.capture_utc + step);
    stalls_.clear();
  } else if (sampled_.frames > 0 || length_of(last_->frame) >= kShortestFrame) {
    // The tables that open a stream may be a frame of no length, which would spoil the mean. Later
    // ones are pictures that came in a lump, and the long frame before them has their time.
    sample(length_of(last_->frame));
  }
  last_ = LastPlayed{frame, not_before, now, timeline};
  told_until_ = gap_start();
}

void StallLog::sample(Duration length) {
  for (Sample* sample : {&sampled_, &latest_})
    *sample = {sample->time + length, sample->frames + 1, std::max(sample->longest, length)};
  if (sampled_.frames == kMaxSampledFrames) sampled_ = {sampled_.time / 2, sampled_.frames / 2};
  if (latest_.time < 1s) return;
  // The nearest rates that encoders use, 24 and 25 a second, are 4% apart.
  const Sample latest = std::exchange(latest_, {});
  // A second may also begin or end within a lump.
  const Duration expected = sampled_.mean() * latest.frames;
  if (abs(latest.time - expected) > (expected / 32) + (2 * unevenness_)) sampled_ = latest;
  unevenness_ = std::max(latest.unevenness(), unevenness_ - (unevenness_ / 8));
}

void StallLog::advance(LocalTime now, UtcTime due) {
  if (!last_) {
    if (begins_at_) keep_newest_numbers(std::max<Duration>(due - *begins_at_, 0s) / first_pace_);
    const double seconds = frames_in(undated_) * to_seconds(frame_time());
    return date_numbers({due - from_seconds(std::min(seconds, to_seconds(kLongestEntry))), due});
  }
  const Duration piece = std::clamp(told_until_ - gap_start(), kFirstPiece, kLongestPiece);
  if (due_at(now) - kLag >= told_until_ + piece) tell(due_at(now) - kLag);
}

void StallLog::close(LocalTime now) {
  if (last_ && (!undated_.empty() || due_at(now) >= gap_start() + kLag)) tell(due_at(now));
}

void StallLog::tell(UtcTime until) {
  until = std::max(until, told_until_);
  // Playout logs no stall while its host is frozen, nor for a short change of source, whose numbers
  // the account must check against the time.
  if (stalls_.empty() && !undated_.empty() &&
      (until > gap_start() + kLongestUsualPause ||
       undated_.back().subject == to_string(Cause::kSourceChanged))) {
    note_stall(last_->not_after, 0s, undated_.front().subject);
  }
  if (stalls_.empty() && undated_.empty()) return;
  date_numbers({std::exchange(told_until_, until), until});
  while (!stalls_.empty() && stalls_.front().from < until) {
    Entry& stall = stalls_.front();
    const bool is_over = stalls_.size() > 1 && stalls_[1].from <= until;
    stall.to = is_over ? std::max(stall.from, stalls_[1].from) : until;
    finish_(stall);
    stall.from = stall.to;
    if (is_over) stalls_.pop_front();
  }
}

void StallLog::keep_newest_numbers(std::uint64_t count) {
  for (Entry& gap : std::views::reverse(undated_)) {
    gap.frames = std::min(gap.frames, count);
    gap.first = gap.last + 1 - gap.frames;
    count -= gap.frames;
  }
  std::erase_if(undated_, [](const Entry& gap) { return gap.frames == 0; });
}

void StallLog::date_numbers(Span span) {
  double left = frames_in(undated_);
  for (Entry& gap : std::exchange(undated_, {})) {
    const auto frames = static_cast<double>(gap.frames);
    gap.from = span.from;
    gap.to = span.from = frames < left
                             ? span.from + from_seconds(to_seconds(span.length()) * frames / left)
                             : span.to;
    // Whichever timeline its numbers are of, it is dated on that of the last frame.
    if (last_) gap.dating = {last_->timeline, date_offset_of(last_->frame)};
    left -= frames;
    finish_(std::move(gap));
  }
}

UtcTime StallLog::due_at(LocalTime now) const { return gap_start() + (now - last_->not_after); }

UtcTime StallLog::gap_start() const { return last_->frame.capture_utc + length_of(last_->frame); }

Duration StallLog::frame_time() const {
  if (sampled_.frames > 0) return sampled_.mean();
  return last_ ? length_of(last_->frame) : first_pace_;
}

}  // namespace lockstep
