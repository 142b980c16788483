#include "core/telemetry/diary.h"

#include <algorithm>
#include <array>

#include "core/telemetry/summary.h"

namespace lockstep {
namespace {

/// How long an entry stays open for more of the same.
constexpr Duration kLinger = 500ms;
constexpr size_t kSubjectBytes = 64;
constexpr size_t kMessageBytes = 200;

bool is_notable(const Event& event) {
  constexpr std::array<std::string_view, 7> kGoodNews{"stall", "resume",  "playing",   "parent",
                                                      "epoch", "control", "revocation"};
  return event.severity != Severity::kInfo ||
         std::ranges::find(kGoodNews, event.name) != kGoodNews.end();
}

std::string subject_of(const Event& event) {
  const auto* text = event.field<std::string>(event.name == "parent" ? "previous" : "cause");
  return text != nullptr ? shorten(*text, kSubjectBytes) : "";
}

std::uint64_t number_of(const Event& event, std::string_view key) {
  const auto* number = event.field<std::uint64_t>(key);
  return number != nullptr ? *number : 0;
}

Entry gap_of(const Event& event) {
  const FrameNumber first = number_of(event, "first");
  const FrameNumber last = std::max(first, number_of(event, "last"));
  return {.kind = std::string(kGapEntry),
          .severity = Severity::kWarning,
          .subject = subject_of(event),
          .epoch = number_of(event, "epoch"),
          .first = first,
          .last = last,
          .frames = last - first + 1};
}

auto period_of(UtcTime time) { return time.time_since_epoch() / kEntryPeriod; }

/// A report shares an entry's frames out evenly over its time, so a long entry has no holes.
bool continues(const Entry& played, const Frame& frame) {
  const bool unbroken = frame.number == played.last + 1;
  return frame.epoch == played.epoch && period_of(frame.capture_utc) == period_of(played.from) &&
         std::chrono::abs(frame.capture_utc - played.to) < kLinger &&
         (unbroken || frame.capture_utc - played.from < 1s);
}

}  // namespace

void Diary::observe_frame(const Frame& frame) {
  if (unsettled_frame_) settle();
  unsettled_frame_ = Frame{.epoch = frame.epoch,
                           .number = frame.number,
                           .capture_utc = frame.capture_utc,
                           .traits = frame.traits};
}

void Diary::add_frame(const Frame& frame) {
  if (played_ && !continues(played_->entry, frame)) finish(played_);
  if (!played_) {
    played_ = Growing{{.kind = std::string(kPlayedEntry),
                       .from = frame.capture_utc,
                       .epoch = frame.epoch,
                       .first = frame.number}};
  }
  const Duration span = std::clamp<Duration>(frame.traits.span, 0s, kLinger);
  awaiting_keyframe_ = awaiting_keyframe_ && !frame.traits.keyframe;

  Entry& entry = played_->entry;
  entry.to = frame.capture_utc + span;
  entry.last = frame.number;
  ++entry.frames;
  if (awaiting_keyframe_) entry.spoiled += span;
  entry.clock_error = std::max(entry.clock_error, clock_error_);
  played_->closes_at = now_ + kLinger;

  frame_span_ = accounted_until_ ? frame_span_ + (span - frame_span_) / 16 : span;
  accounted_until_ = entry.to;
}

void Diary::observe(const Event& event) {
  if (event.name == kGapEntry) {
    // The frames that an edge passes over as it joins are only logged.
    if (event.severity != Severity::kInfo) unsettled_gaps_.push_back(gap_of(event));
  } else if (is_notable(event)) {
    note(event);
  }
}

// A gap may be reported just before or just after the frame that ends it, and after a freeze it
// comes before the date is known again. So both wait here for the next frame or tick.
void Diary::settle() {
  for (const Entry& gap : unsettled_gaps_) {
    if (unsettled_frame_ && unsettled_frame_->number < gap.first) {
      add_frame(*std::exchange(unsettled_frame_, std::nullopt));
    }
    add_gap(gap);
  }
  unsettled_gaps_.clear();
  if (unsettled_frame_) add_frame(*std::exchange(unsettled_frame_, std::nullopt));
}

Duration Diary::length_of(std::uint64_t frames) const {
  return frame_span_ * static_cast<int>(std::min<std::uint64_t>(frames, INT32_MAX));
}

// Nobody here saw the capture times of missed frames. They follow on from the last frame, unless
// the input paused in between, and they end before the next frame or else about a latency ago.
void Diary::add_gap(const Entry& missed) {
  const Duration length = length_of(missed.frames);
  UtcTime due = date_ ? *date_ - latency_ : accounted_until_.value_or(UtcTime{}) + length;
  if (unsettled_frame_) {
    due = unsettled_frame_->capture_utc - length_of(unsettled_frame_->number - missed.last - 1);
  }
  const bool follows_on = accounted_until_ && due - length < *accounted_until_ + 1s + length / 10;
  const UtcTime from = follows_on ? *accounted_until_ : due - length;
  // Counting frames beats the date only for a short gap, and not if numbers leapt at a new epoch.
  const bool countable = !unsettled_frame_ && length < 10s && from + length < due + kLinger;
  const UtcTime to = countable ? from + length : std::max(from, due);
  accounted_until_ = to;
  awaiting_keyframe_ = true;

  auto gap = std::ranges::find_if(gaps_, [&](const Growing& open) {
    // The date jumps when a source with another one takes over.
    return open.entry.epoch == missed.epoch && open.entry.subject == missed.subject &&
           std::chrono::abs(from - open.entry.to) < 2 * kLinger;
  });
  if (gap == gaps_.end()) {
    gap = gaps_.insert(gap, {missed, now_ + kLinger});
    gap->entry.from = from;
  } else {
    gap->entry.last = missed.last;
    gap->entry.frames += missed.frames;
  }
  gap->entry.to = to;
  gap->entry.spoiled += to - from;
}

void Diary::note(const Event& event) {
  if (!notes_.allow(now_)) return;
  const UtcTime at = date_.value_or(UtcTime{});
  finished_.push_back({.kind = std::string(event.name),
                       .from = at,
                       .to = at,
                       .severity = event.severity,
                       .subject = subject_of(event),
                       .message = shorten(event.message, kMessageBytes)});
}

void Diary::tick(LocalTime now, const NodeStatus& status) {
  now_ = now;
  date_ = status.date;
  latency_ = status.latency;
  clock_error_ = status.clock.estimated_error;
  settle();
  follow_input(status);

  if (played_ && now >= played_->closes_at) finish(played_);
  if (on_air_ && now >= on_air_->closes_at) finish(on_air_);
  while (!gaps_.empty() && now >= gaps_.front().closes_at) {
    finished_.push_back(std::move(gaps_.front().entry));
    gaps_.erase(gaps_.begin());
  }
}

// Only time between two sightings of new frames counts, so that no site is blamed for a moment in
// which there was nothing to play.
void Diary::follow_input(const NodeStatus& status) {
  if (!status.input || std::exchange(input_frames_, status.input->frames) == status.input->frames) {
    return;
  }
  if (status.state != NodeState::kLive || !date_) return;
  const UtcTime previous = std::exchange(input_seen_at_, date_).value_or(UtcTime{});
  if (std::chrono::abs(*date_ - previous) > kLinger) {
    finish(on_air_);
    return;
  }
  if (on_air_ && period_of(previous) != period_of(on_air_->entry.from)) {
    on_air_->entry.to = previous;
    finish(on_air_);
  }
  if (!on_air_) on_air_ = Growing{{.kind = std::string(kOnAirEntry), .from = previous}};
  on_air_->entry.to = previous;
  on_air_->closes_at = now_ + kLinger;
}

void Diary::close() {
  settle();
  finish(played_);
  finish(on_air_);
  for (Growing& gap : gaps_) finished_.push_back(std::move(gap.entry));
  gaps_.clear();
}

void Diary::finish(std::optional<Growing>& growing) {
  if (growing) finished_.push_back(std::move(growing->entry));
  growing.reset();
}

std::vector<Entry> Diary::take() { return std::exchange(finished_, {}); }

}  // namespace lockstep
