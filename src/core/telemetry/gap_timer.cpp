#include "core/telemetry/gap_timer.h"

#include <algorithm>

#include "core/feed/cause.h"
#include "core/telemetry/ledger.h"

namespace lockstep {
namespace {

/// Playout logs a missed frame, and finds a stall's true cause, within this.
constexpr Duration kLag = 1s;
constexpr Duration kStallPiece = 5s;
/// Numbers that follow a stall wait this long for the frame that ends it.
constexpr Duration kLongestUndated = 3s;
/// The frame rate is an estimate, and so is the time that a number of frames takes.
constexpr Duration kDoubt = 100ms;
/// Of one encoder's pictures on their way to the source.
constexpr Duration kLongestInputDelay = 5s;
constexpr Duration kShortestFrame = 1ms;
constexpr std::int64_t kMaxSampledFrames = 8192;

bool are_guesses(const std::vector<Entry>& gaps) {
  return !gaps.empty() && std::ranges::all_of(gaps, &Entry::is_guess);
}

/// The nearest rates that encoders use, 24 and 25 a second, are 4% apart.
bool is_other_rate(Duration one, Duration other) {
  return std::chrono::abs(one - other) > other / 32;
}

/// Leaves the first `frames` frames in `gaps`, and returns the rest.
std::vector<Entry> split_off(std::vector<Entry>& gaps, std::uint64_t frames) {
  std::vector<Entry> rest;
  for (Entry& gap : gaps) {
    const std::uint64_t kept = std::min(frames, gap.frames);
    frames -= kept;
    if (kept == gap.frames) continue;
    Entry& later = rest.emplace_back(gap);
    later.first += kept;
    later.frames -= kept;
    gap.last = later.first - 1;
    gap.frames = kept;
  }
  std::erase_if(gaps, [](const Entry& gap) { return gap.frames == 0; });
  return rest;
}

}  // namespace

void GapTimer::note_missed(LocalTime now, Entry gap) {
  if (last_ && gap_.undated.empty() && gap.epoch == last_->frame.label.epoch) {
    // Numbers can come after their frames were counted by time. They then have no time left to
    // fill.
    const FrameNumber counted_to = last_->frame.label.number + 1 + gap_.counted;
    const auto room = static_cast<std::uint64_t>(
        std::max<Duration>(due_at(now) - gap_.counted_until, 0s) / frame_time());
    const std::uint64_t again = std::min(counted_to - std::min(counted_to, gap.first),
                                         gap.frames - std::min(gap.frames, room));
    if (again == gap.frames) return;
    gap.first += again;
    gap.frames -= again;
  }
  if (gap_.undated.empty()) gap_.undated_since = now;
  gap_.undated.push_back(std::move(gap));
}

void GapTimer::note_stall(LocalTime now, Duration latency, std::string cause) {
  if (!last_) return;
  if (due_at(now) < gap_start() + kLag) gap_.stalls.clear();
  // A new cause is about what is being captured now, and the frames that are due are older.
  UtcTime from = gap_.stalls.empty() ? gap_start() : due_at(now) + latency;
  if (!gap_.input_stopped_at &&
      (cause == to_string(Cause::kNoInput) || cause == to_string(Cause::kOffAir))) {
    // An edge that hears the source gets a number for every frame, so there is nothing to guess.
    if (!gap_.stalls.empty() && gap_.stalls.back().cause == to_string(Cause::kNotReceived)) {
      from = std::min(from, gap_.counted_until + numbered_time());
    }
    gap_.input_stopped_at = from;
  }
  // A new source that had no input would say so, and that would be the cause.
  const bool is_due_back =
      (gap_.input_stopped_at && cause == to_string(Cause::kSourceChanged)) ||
      (is_unheard(cause) && !gap_.stalls.empty() &&
       (gap_.stalls.back().is_due_back || gap_.stalls.back().cause == to_string(Cause::kOffAir)));
  gap_.stalls.push_back({std::move(cause), from, is_due_back});
}

void GapTimer::note_played(LocalTime not_before, LocalTime now, const PlayedFrame& frame) {
  if (!last_) {
    advance(now, frame.label.capture_utc);
  } else if (const PlayedFrame& last = last_->frame;
             !gap_.stalls.empty() || !gap_.undated.empty()) {
    // Feed time can leap when a source starts afresh, and then no gap is longer than the wait was.
    // Within an epoch one can be: a shorter latency skips frames, and waits for none.
    Duration step = frame.label.capture - last.label.capture;
    if (frame.label.epoch != last.label.epoch)
      step = std::min(step, now - last_->not_before + kLag);
    const UtcTime until = std::max(last.label.capture_utc + step, gap_.counted_until);
    // The rate may have fallen during the gap, or just before. Numbers then fill it at the new one.
    if (const Duration length = length_of(frame.label);
        length > frame_time() && is_other_rate(length, frame_time()) && !gap_.undated.empty()) {
      const Duration at_old_rate = numbered_time();
      const Duration waited = until - gap_.counted_until;
      if (std::ranges::none_of(gap_.undated, &Entry::is_guess) && at_old_rate < waited &&
          waited <= length * (at_old_rate / frame_time()) + kDoubt) {
        sampled_ = {waited, at_old_rate / frame_time()};
      }
    }
    // Neither the pause nor the stamps of two streams show what a pipe has skipped.
    count(until,
          std::max(room_before(frame, until - gap_start()), frame_time() * frame.counted_before));
  } else if (length_of(last.label) >= kShortestFrame) {
    // The tables that open a stream may be a frame of no length, which would spoil the mean.
    sample(length_of(last.label));
  }
  last_ = LastPlayed{frame, not_before, now};
  gap_ = {.counted_until = gap_start()};
}

void GapTimer::sample(Duration length) {
  for (Sample* sample : {&sampled_, &latest_})
    *sample = {sample->time + length, sample->frames + 1};
  if (sampled_.frames == kMaxSampledFrames) sampled_ = {sampled_.time / 2, sampled_.frames / 2};
  if (latest_.time < 1s) return;
  const Sample latest = std::exchange(latest_, {});
  if (is_other_rate(latest.mean(), sampled_.mean())) sampled_ = latest;
}

Duration GapTimer::room_before(const PlayedFrame& frame, Duration waited) const {
  const PlayedFrame& last = last_->frame;
  // Encoders are started afresh between matches, and their stamps may then rise by any amount.
  if (!gap_.blind_again.empty() || std::ranges::any_of(gap_.stalls, &Stall::is_due_back))
    return waited;
  if (last.stamp && frame.stamp) {
    const Duration step = ts::to_duration(ts::ticks_between(*last.stamp, *frame.stamp));
    if (step > 0s && step < waited + kLongestInputDelay) return step - frame_time();
  }
  // Another encoder's stamps say nothing, and the new source's numbers already go by the time.
  const Duration numbered =
      numbered_time() + frame_time() * static_cast<std::int64_t>(gap_.counted);
  return frame.label.epoch != last.label.epoch && numbered > 0s ? numbered : waited;
}

void GapTimer::advance(LocalTime now, UtcTime due) {
  const Duration numbered = numbered_time();
  if (!last_) return spread_numbers({due - numbered, due});
  due = due_at(now);
  if (!gap_.stalls.empty() && due >= gap_.stalls.front().from + kStallPiece + kLag) {
    tell_stalls(due - kLag);
  }
  if (gap_.undated.empty()) return;
  if (const UtcTime end = gap_.counted_until + numbered;
      end > due - kLag && !(gap_.input_stopped_at && are_guesses(gap_.undated))) {
    spread_numbers({gap_.counted_until, std::max(gap_.counted_until, std::min(end, due))});
  } else if (gap_.stalls.empty() || now >= gap_.undated_since + kLongestUndated) {
    count(due, due - gap_start());
  }
}

void GapTimer::close(LocalTime now) {
  if (!last_) return;
  if (!gap_.undated.empty()) count(due_at(now), due_at(now) - gap_start());
  tell_stalls(due_at(now) - kLag);
}

void GapTimer::tell_stalls(UtcTime until) {
  while (!gap_.stalls.empty() && gap_.stalls.front().from < until) {
    Stall& stall = gap_.stalls.front();
    const bool is_over = gap_.stalls.size() > 1 && gap_.stalls[1].from <= until;
    const Span span{stall.from, is_over ? std::max(stall.from, gap_.stalls[1].from) : until};
    if (stall.cause != to_string(Cause::kOffAir)) {
      Entry& told =
          finished_.emplace_back(timed(kStalledEntry, stall.cause, span, span.to - span.from));
      if (stall.is_due_back) {
        std::vector<Entry>& again = gap_.blind_again;
        if (again.empty() || again.back().to != told.from) again.push_back(told);
        again.back().to = told.to;
      } else if (gap_.input_stopped_at && told.from >= *gap_.input_stopped_at) {
        told.frames = 0;
      } else {
        if (!gap_.blind) gap_.blind = told;
        gap_.blind->to = told.to;
      }
    }
    stall.from = span.to;
    if (is_over) gap_.stalls.pop_front();
  }
}

void GapTimer::count(UtcTime until, Duration room) {
  tell_stalls(until);
  const std::optional<Entry> blind = std::exchange(gap_.blind, {});
  const Duration numbered = numbered_time();
  const auto numbers_fill = [&](Duration time) {
    return time <= numbered + (numbered > 0s ? kDoubt + time / 100 : frame_time() / 2);
  };
  Span span{gap_.counted_until, until};
  if (blind) {
    span.from = std::clamp(blind->from, span.from, until);
    span.to = std::clamp(blind->to, span.from, until);
  }
  room -= frame_time() * static_cast<std::int64_t>(gap_.counted);
  const Duration made = std::clamp<Duration>(
      room, 0s, std::clamp(gap_.input_stopped_at.value_or(until), span.from, span.to) - span.from);
  std::vector<Entry> again = std::exchange(gap_.blind_again, {});
  const Duration all_made = made + turn_into_gaps(again, room - made);
  if (!blind && !again.empty()) span.to = std::clamp(again.front().from, span.from, span.to);
  const bool had_stopped =
      gap_.input_stopped_at && !std::ranges::all_of(gap_.undated, &Entry::was_lost_in_transit);
  const bool has_too_many = are_guesses(gap_.undated) &&
                            numbered > (had_stopped ? all_made : room) + kDoubt + numbered / 100;
  if (has_too_many || ((blind || !again.empty()) && !numbers_fill(all_made))) {
    const std::string cause =
        has_too_many ? gap_.undated.front().subject : blind.value_or(Entry{}).subject;
    again.insert(again.begin(), timed(kGapEntry, cause, span, made));
    count_by_time(std::move(again));
  } else if (numbers_fill(until - gap_.counted_until)) {
    spread_numbers({gap_.counted_until, until});
  } else if (!again.empty()) {
    if (made > 0s) again.insert(again.begin(), timed(kGapEntry, {}, span, made));
    spread_numbers_over(again, until);
  } else if (!blind && due_at(gap_.undated_since) + kLag < until) {
    // They were logged when they were due, so the pause came after them.
    spread_numbers({gap_.counted_until, gap_.counted_until + numbered});
  } else {
    spread_numbers(blind && span.to - span.from >= numbered ? span : Span{until - numbered, until});
  }
}

Duration GapTimer::turn_into_gaps(std::vector<Entry>& stalls, Duration room) const {
  Duration made{};
  for (Entry& stall : stalls) {
    const Duration time = std::clamp<Duration>(room - made, 0s, stall.to - stall.from);
    made += time;
    stall = timed(kGapEntry, stall.subject, {stall.from, stall.to}, time);
  }
  return made;
}

void GapTimer::count_by_time(std::vector<Entry> gaps) {
  gap_.undated.clear();
  for (Entry& gap : gaps) {
    gap_.counted += gap.frames;
    gap_.counted_until = gap.to;
    if (gap.frames > 0) finished_.push_back(std::move(gap));
  }
}

void GapTimer::spread_numbers(Span span) {
  double left = 0;
  for (const Entry& gap : gap_.undated) left += static_cast<double>(gap.frames);
  for (Entry& gap : std::exchange(gap_.undated, {})) {
    const auto frames = static_cast<double>(gap.frames);
    gap.from = span.from;
    gap.to = span.from =
        frames < left ? span.from + from_seconds(to_seconds(span.to - span.from) * frames / left)
                      : span.to;
    if (last_) gap.dating.offset = date_offset_of(last_->frame.label);
    left -= frames;
    gap_.counted += gap.frames;
    gap_.counted_until = gap.to;
    finished_.push_back(std::move(gap));
  }
}

// The encoder may have run for longer than it was due to, so the last stall takes all that is left.
void GapTimer::spread_numbers_over(const std::vector<Entry>& stalls, UtcTime until) {
  for (const Entry& stall : std::span(stalls).first(stalls.size() - 1)) {
    std::vector<Entry> later = split_off(gap_.undated, stall.frames);
    spread_numbers(
        {std::max(stall.from, gap_.counted_until), std::max(stall.to, gap_.counted_until)});
    gap_.undated = std::move(later);
  }
  const Duration rest = numbered_time();
  const UtcTime from = std::max(gap_.counted_until, std::min(stalls.back().from, until - rest));
  spread_numbers({from, std::clamp(from + rest, from, std::max(from, until))});
}

Entry GapTimer::timed(std::string_view kind, const std::string& cause, Span span,
                      Duration made) const {
  return {.kind = std::string(kind),
          .from = span.from,
          .to = span.to,
          .severity = Severity::kWarning,
          .subject = cause,
          .epoch = last_->frame.label.epoch,
          .frames = static_cast<std::uint64_t>((made + frame_time() / 2) / frame_time()),
          .timed = true,
          .dating = {.offset = date_offset_of(last_->frame.label)}};
}

Duration GapTimer::numbered_time() const {
  std::uint64_t frames = 0;
  for (const Entry& gap : gap_.undated) frames += gap.frames;
  return frame_time() * static_cast<int>(std::min<std::uint64_t>(frames, INT32_MAX));
}

UtcTime GapTimer::due_at(LocalTime now) const { return gap_start() + (now - last_->not_after); }

UtcTime GapTimer::gap_start() const {
  return last_->frame.label.capture_utc + length_of(last_->frame.label);
}

Duration GapTimer::frame_time() const {
  const Duration mean = sampled_.frames > 0 ? sampled_.mean()
                        : last_             ? length_of(last_->frame.label)
                                            : 20ms;
  return std::max<Duration>(mean, kShortestFrame);
}

}  // namespace lockstep
