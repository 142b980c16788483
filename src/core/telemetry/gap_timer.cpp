#include "core/telemetry/gap_timer.h"

#include <algorithm>

#include "core/telemetry/ledger.h"

namespace lockstep {
namespace {

/// The count by time stays this far behind, so that it never passes the true count.
constexpr Duration kLag = 1s;
/// A stall's cause is about now, and the missing frames are a latency older. A cause that shows
/// only as a gap ends, like a source's first word after a freeze, is not the gap's.
constexpr Duration kCauseSettles = 3s;
constexpr Duration kShortestFrame = 1ms;
constexpr std::int64_t kMaxSampledFrames = 8192;
/// With this cause there were no frames to miss, so only the time counts.
constexpr std::string_view kNoInput = "no input at the source";

}  // namespace

void GapTimer::note_stall(LocalTime now, std::optional<std::string> cause) {
  const bool has_begun = last_ && reached_ > last_->frame.capture_utc + length_of(last_->frame);
  next_stall_ = Stall{std::move(cause), now};
  if (!stall_ || !has_begun || !next_stall_->cause) stall_ = std::exchange(next_stall_, {});
}

Duration GapTimer::frame_time() const {
  const Duration mean = sampled_frames_ > 0 ? sampled_time_ / sampled_frames_
                        : last_             ? length_of(last_->frame)
                                            : 20ms;
  return std::max<Duration>(mean, kShortestFrame);
}

std::vector<Entry> GapTimer::end_with(LocalTime not_before, LocalTime now,
                                      const FrameLabel& frame) {
  std::vector<Entry> pieces;
  if (last_) {
    // Feed time can leap when a source starts afresh, and no gap is longer than the wait was.
    const Duration step =
        std::min(frame.capture - last_->frame.capture, now - last_->not_before + kLag);
    // The tables that open a stream may be a frame of no length.
    if (!stall_ && undated_.empty() && length_of(last_->frame) >= kShortestFrame) {
      sampled_time_ += length_of(last_->frame);
      if (++sampled_frames_ == kMaxSampledFrames) {
        sampled_time_ /= 2;
        sampled_frames_ /= 2;
      }
    }
    fill(last_->frame.capture_utc + step, match_numbers(), pieces);
  } else {
    pieces = advance(now, frame.capture_utc);
  }
  last_ = Played{frame, not_before, now};
  reached_ = frame.capture_utc + length_of(frame);
  stall_ = next_stall_ = std::nullopt;
  counted_ = 0;
  return pieces;
}

std::vector<Entry> GapTimer::advance(LocalTime now, UtcTime due) {
  if (next_stall_ && now >= next_stall_->since + kCauseSettles) {
    stall_ = std::exchange(next_stall_, {});
  }
  std::vector<Entry> pieces;
  const Duration numbered = match_numbers();
  if (last_) {
    due = last_->frame.capture_utc + length_of(last_->frame) + (now - last_->not_after);
  } else {
    reached_ = due - numbered;
  }
  if (numbered > 0s) {
    const bool follows_on = reached_ + numbered > due - kLag;
    fill(follows_on ? std::min(reached_ + numbered, due) : due, numbered, pieces);
  } else if (stall_ && due - kLag > reached_) {
    const Duration whole_frames = (due - kLag - reached_) / frame_time() * frame_time();
    fill(reached_ + whole_frames, numbered, pieces);
  }
  return pieces;
}

Duration GapTimer::match_numbers() {
  std::uint64_t frames = 0;
  for (Entry& gap : undated_) {
    const std::uint64_t matched = std::min(counted_, gap.frames);
    counted_ -= matched;
    gap.frames -= matched;
    frames += gap.frames;
  }
  return frame_time() * static_cast<int>(std::min<std::uint64_t>(frames, INT32_MAX));
}

void GapTimer::fill(UtcTime until, Duration numbered, std::vector<Entry>& pieces) {
  until = std::max(until, reached_);
  // The frame rate is an estimate, so numbers that nearly fill the time are taken to fill it.
  const Duration length = last_ ? until - last_->frame.capture_utc : 0s;
  const Duration doubt = numbered > 0s ? 100ms + length / 100 : frame_time() / 2;
  if (until - reached_ > numbered + doubt) fill_by_time(until - numbered, pieces);

  double left = 0;
  for (const Entry& gap : undated_) left += static_cast<double>(gap.frames);
  for (Entry& gap : std::exchange(undated_, {})) {
    const auto frames = static_cast<double>(gap.frames);
    gap.from = reached_;
    gap.to = reached_ = frames < left
                            ? reached_ + from_seconds(to_seconds(until - reached_) * frames / left)
                            : until;
    left -= frames;
    pieces.push_back(std::move(gap));
  }
}

void GapTimer::fill_by_time(UtcTime until, std::vector<Entry>& pieces) {
  const UtcTime from = std::exchange(reached_, until);
  if (!stall_ || !stall_->cause) return;
  const auto frames = static_cast<std::uint64_t>(
      stall_->cause == kNoInput ? 0 : (until - from + frame_time() / 2) / frame_time());
  counted_ += frames;
  pieces.push_back({.kind = std::string(kGapEntry),
                    .from = from,
                    .to = until,
                    .severity = Severity::kWarning,
                    .subject = *stall_->cause,
                    .epoch = last_->frame.epoch,
                    .frames = frames,
                    .timed = true});
}

}  // namespace lockstep
