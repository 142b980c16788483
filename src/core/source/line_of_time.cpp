#include "core/source/line_of_time.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// Three seconds of beacons.
constexpr size_t kSamplesKept = 31;
/// Two oscillators are 2 ms apart by then, at worst.
constexpr Duration kStaleAfter = 20s;
/// Between the stamps of pictures that keep to no period.
constexpr Duration kLongestUnevenStep = 200ms;
/// Pictures stray from their time stamps by less.
constexpr Duration kMostStray = 1s;

ts::Ticks ticks_at(FeedTime capture) {
  return (capture.time_since_epoch() / 1us) * (ts::kTicksPerSecond / 1'000'000);
}

struct Picture {
  FrameNumber number;
  FeedTime capture;
  ts::Ticks stamp;
};

/// Whether the stamps of two neighbours tell how far apart the encoder made them. A step that holds
/// more than one picture does only if those were counted as lost, and time has passed for them.
bool keeps_time(const Picture& before, const Picture& after, std::optional<ts::Ticks> period) {
  const ts::Ticks step = ts::ticks_between(before.stamp, after.stamp);
  if (!period) return std::chrono::abs(ts::to_duration(step)) <= kLongestUnevenStep;
  if (4 * std::abs(step - *period) < *period) return true;
  const std::int64_t lost = ts::pictures_between(step, *period);
  const Duration passed = after.capture - before.capture;
  return lost > 0 && std::cmp_less(lost, after.number - before.number) &&
         ts::to_duration(step) < passed + std::min(passed, kMostStray);
}

}  // namespace

void LineOfTime::follow(const TimeBase& base) {
  if (base.set_in != base_.set_in) forget();
  base_ = base;
}

void LineOfTime::note(LocalTime own, const Landmark& landmark) {
  if (landmark.base.set_in != base_.set_in || (!samples_.empty() && samples_.back().own == own))
    return;
  samples_.push_back({own, landmark.capture - own.time_since_epoch() - landmark.base.moved});
  while (samples_.size() > kSamplesKept || samples_.front().own < own - kStaleAfter)
    samples_.pop_front();
  std::vector<FeedTime> zeros(samples_.size());
  std::ranges::transform(samples_, zeros.begin(), &Sample::zero);
  const auto middle = zeros.begin() + (std::ssize(zeros) / 2);
  std::ranges::nth_element(zeros, middle);
  median_ = *middle;
}

std::optional<FeedTime> LineOfTime::input_zero(LocalTime now) const {
  if (samples_.empty() || samples_.back().own < now - kStaleAfter) return std::nullopt;
  return median_ + base_.moved;
}

void LineOfTime::start_afresh(Epoch epoch) {
  forget();
  base_ = {.set_in = static_cast<std::uint32_t>(epoch)};
}

Duration without_ended_lag(Duration offset, const Placement& placement, const Intake& intake,
                           Intake::Serial serial, FrameNumber number, FeedTime input_zero) {
  const std::optional<ts::Ticks> stamp = ts::stamped(intake[serial]).stamp;
  if (offset >= 0ms || !stamp) return offset;
  const std::optional<ts::Ticks> period = intake.picture_period();
  const Picture next{number, input_zero + intake[serial].capture.time_since_epoch(), *stamp};
  // The earliest time that any of the feed's last pictures would give it, going by the stamps.
  std::optional<FeedTime> earliest;
  Picture after = next;
  for (const Ledger::Entry& entry : std::views::reverse(placement.feed().entries())) {
    if (!entry.id.stamp || entry.number >= after.number) continue;
    const Picture picture{entry.number, placement.capture_of(entry), *entry.id.stamp};
    if (picture.capture < next.capture - Ledger::kMostLag ||
        !keeps_time(picture, std::exchange(after, picture), period))
      break;
    const FeedTime capture =
        picture.capture + ts::to_duration(ts::ticks_between(picture.stamp, *stamp));
    if (std::chrono::abs(capture - next.capture - offset) < kMostStray)
      earliest = std::min(earliest.value_or(capture), capture);
  }
  return earliest ? std::clamp<Duration>(*earliest - next.capture, offset, 0ms) : offset;
}

ts::Ticks stamp_at_zero(ts::Ticks stamp, FeedTime capture) { return stamp - ticks_at(capture); }

std::optional<ts::Ticks> newest_stamp(const Beacon& beacon) {
  if (!beacon.stamp_at_zero) return std::nullopt;
  return (*beacon.stamp_at_zero + ticks_at(beacon.newest_capture)) % ts::kTickWrap;
}

std::optional<Duration> lead_of_stamps(const Intake& intake, const Beacon& last,
                                       FeedTime input_zero) {
  for (Intake::Serial serial = intake.end_serial() - 1; last.stamp_at_zero && intake.holds(serial);
       --serial) {
    const std::optional<ts::Ticks> stamp = stamp_of(intake[serial].bytes, intake[serial].traits);
    if (!stamp) continue;
    const ts::Ticks ours =
        stamp_at_zero(*stamp, input_zero + intake[serial].capture.time_since_epoch());
    return ts::to_duration(ts::ticks_between(*last.stamp_at_zero % ts::kTickWrap, ours));
  }
  return std::nullopt;
}

}  // namespace lockstep
