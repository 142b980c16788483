#include "core/clock/date_watch.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr Duration kWindow = 16s;
constexpr Duration kSpanForRate = 8s;
constexpr size_t kMostReadings = 256;
constexpr Duration kSmallestStep = 1ms;
/// A process can be preempted between reading its two clocks, so one stray proves nothing.
constexpr int kStraysForStep = 3;
/// Time daemons slew the date by up to this much.
constexpr double kFastestSlew = 500e-6;

}  // namespace

std::optional<Duration> DateWatch::add(LocalTime now, UtcTime date) {
  const Reading reading{now, date.time_since_epoch() - now.time_since_epoch()};
  std::optional<Duration> step;
  if (const auto known = report()) {
    const Duration moved = reading.offset - known->date.offset_at(now);
    if (abs(moved) >
        kSmallestStep + from_seconds(kFastestSlew * to_seconds(now - known->date.at))) {
      if (++strays_ < kStraysForStep) return std::nullopt;
      step = moved;
      suspect_ = suspect_ || abs(without_leap_second(moved)) > kSmallestStep;
      readings_.clear();
    }
  }
  strays_ = 0;
  readings_.push_back(reading);
  while (now - readings_.front().at > kWindow || readings_.size() > kMostReadings) {
    readings_.pop_front();
  }
  return step;
}

std::optional<DateReport> DateWatch::report() const {
  if (readings_.empty()) return std::nullopt;
  const Reading& last = readings_.back();
  const Duration span = last.at - readings_.front().at;
  const double gained = to_seconds(last.offset - readings_.front().offset);
  const double rate = span >= 1s ? gained / to_seconds(span) : 0;
  return DateReport{.date = {last.at, last.offset, std::clamp(rate, -kLargestRate, kLargestRate)},
                    .rate_is_known = span >= kSpanForRate,
                    .suspect = suspect_};
}

Duration without_leap_second(Duration difference) {
  if (difference > 500ms) return difference - 1s;
  if (difference < -500ms) return difference + 1s;
  return difference;
}

}  // namespace lockstep
