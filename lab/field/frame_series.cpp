#include "lab/field/frame_series.h"

#include <algorithm>
#include <utility>

namespace lockstep::lab {
namespace {

// A frame's first byte in a series is its delay beyond the series' own, signed. Its second is a
// span: the encoder's slack at a source, and the length of the write at an edge.
using Step = std::chrono::duration<std::int64_t, std::ratio<50, 1'000'000>>;

/// A frame that is further from its time is recorded in full.
constexpr Duration kMostEarly = 2s;
constexpr Duration kMostLate = 1min;

auto content_of(const Sighting& frame) {
  return std::tie(frame.hash, frame.head_hash, frame.picture_hash, frame.joined_hash, frame.size);
}

}  // namespace

FeedScript::FeedScript(const World& part)
    : encoder_(part), cutter_([this](const Sighting& frame) { cut_ = frame; }) {}

std::optional<Sighting> FeedScript::next() {
  while (!cut_ && encoder_.next_time() != kEndOfTime) {
    const TrueTime due = encoder_.next_time();
    cutter_.add(due, encoder_.take());
  }
  return std::exchange(cut_, {});
}

FrameRecorder::FrameRecorder(const World& part, Role role, RecordWriter& record, TrueTime now)
    : role_(role),
      record_(record),
      script_(part),
      series_{.feed = static_cast<std::uint16_t>(part.feed())} {
  expect_frames_around(now);
}

void FrameRecorder::add(const Sighting& frame, Duration slack) {
  const std::scoped_lock lock(mutex_);
  expect_frames_around(frame.first_byte);
  const auto match = std::ranges::find(expected_, content_of(frame), content_of);
  if (match == expected_.end()) return end_series(SeenFrame{frame, slack, series_.feed});

  const auto number = static_cast<std::uint32_t>(first_expected_ + (match - expected_.begin()));
  const Duration delay = frame.first_byte - match->first_byte;
  const Duration span = role_ == Role::kSource ? slack : frame.last_byte - frame.first_byte;
  expected_.erase(expected_.begin(), match + 1);
  first_expected_ = number + 1;
  const bool follows =
      !series_.timings.empty() && number == series_.first + (series_.timings.size() / 2);
  if (follows && extend_series(delay, span)) return;
  end_series();
  series_.first = number;
  series_.delay = delay;
  if (!extend_series(delay, span)) end_series(SeenFrame{frame, slack, series_.feed});
}

void FrameRecorder::flush() {
  const std::scoped_lock lock(mutex_);
  end_series();
}

void FrameRecorder::expect_frames_around(TrueTime now) {
  while (expected_.empty() || expected_.back().first_byte < now + kMostEarly) {
    const std::optional<Sighting> next = script_.next();
    if (!next) break;
    expected_.push_back(*next);
  }
  for (; !expected_.empty() && expected_.front().first_byte < now - kMostLate; ++first_expected_)
    expected_.pop_front();
}

bool FrameRecorder::extend_series(Duration delay, Duration span) {
  const std::int64_t beyond = std::chrono::round<Step>(delay - series_.delay).count();
  const std::int64_t steps = std::chrono::ceil<Step>(span).count();
  if (!std::in_range<std::int8_t>(beyond) || !std::in_range<std::uint8_t>(steps)) return false;
  series_.timings.push_back(static_cast<std::uint8_t>(beyond));
  series_.timings.push_back(static_cast<std::uint8_t>(steps));
  return true;
}

void FrameRecorder::end_series(const std::optional<SeenFrame>& stray) {
  series_.stray = stray;
  if (!series_.timings.empty() || stray) record_.add(series_);
  series_.timings.clear();
}

SeriesReader::SeriesReader(const World& world) : frames_(world.feeds()) {
  for (size_t feed = 0; feed < world.feeds(); ++feed) scripts_.emplace_back(world.of_feed(feed));
}

void SeriesReader::expand(FieldRecord& record, Role role) {
  std::vector<TrueTime> latest(frames_.size(), TrueTime{-kForever});
  // Rounding must not reorder frames that came back to back.
  const auto add = [&](SeenFrame seen) {
    TrueTime& floor = latest.at(seen.feed);
    floor = seen.frame.first_byte = std::max(seen.frame.first_byte, floor);
    record.frames.push_back(seen);
  };
  for (const FrameSeries& series : std::exchange(record.series, {})) {
    for (size_t i = 0; i < series.timings.size() / 2; ++i) {
      Sighting frame = scripted(series.feed, series.first + i);
      frame.first_byte += series.delay + Step{static_cast<std::int8_t>(series.timings[2 * i])};
      const Duration span = Step{series.timings[(2 * i) + 1]};
      const Duration slack = role == Role::kSource ? span : Duration{};
      frame.last_byte = frame.first_byte + span - slack;
      add({frame, slack, series.feed});
    }
    if (series.stray) add(*series.stray);
  }
  std::ranges::stable_sort(record.frames, {},
                           [](const SeenFrame& seen) { return seen.frame.first_byte; });
}

const Sighting& SeriesReader::scripted(size_t feed, size_t number) {
  while (feed >= frames_.size() || number >= frames_[feed].size()) {
    const auto next = feed < frames_.size() ? scripts_[feed].next() : std::nullopt;
    if (!next) throw std::runtime_error("a record was made with another scenario");
    frames_[feed].push_back(*next);
  }
  return frames_[feed][number];
}

}  // namespace lockstep::lab
