#include "core/ts/stream_clock.h"

#include <cmath>

namespace lockstep::ts {
namespace {

constexpr Duration kMostBack = 200ms;
/// An encoder sends audio in lumps, and a second's worth of anything when it starts.
constexpr Duration kMostAhead = 1s;
constexpr Ticks kForeseenWithin = kTicksPerSecond / 10'000;
/// It takes 18 PCRs in a row to get there, and one miss to fall below.
constexpr double kNearlyAlways = 0.9;

}  // namespace

bool is_reordering(Ticks step, Ticks step_before) {
  return to_duration(step) >= -kMostBack ||
         (-step < step_before && to_duration(-step) < kMostAhead);
}

bool StampSeries::add(LocalTime arrived, Ticks stamp) {
  const Ticks step = last_ ? ticks_between(*last_, stamp) : 0;
  const bool continues = !last_ || (is_reordering(step, step_) &&
                                    to_duration(step) <= arrived - arrived_ + kMostAhead);
  step_ = continues ? step : 0;
  last_ = stamp;
  arrived_ = arrived;
  return continues;
}

bool PcrClock::add(LocalTime arrived, std::uint64_t position, Ticks pcr) {
  const std::optional<Ticks> expected = at(position);
  const bool hit = expected && std::abs(ticks_between(*expected, pcr)) < kForeseenWithin;
  was_foreseen_ = hit;
  const bool surprise = !hit && foreseen_ > kNearlyAlways;
  foreseen_ += (static_cast<double>(hit) - foreseen_) / 8;

  const bool continues = series_.add(arrived, pcr);
  shortfall_ = 0;
  if (surprise && expected) {
    // One miss is more likely a loss than a new rate.
    shortfall_ = static_cast<double>(ticks_between(*expected, pcr)) / ticks_per_packet_;
  } else if (series_.step() > 0 && position > position_) {
    ticks_per_packet_ =
        static_cast<double>(series_.step()) / static_cast<double>(position - position_);
  }
  position_ = position;
  return continues;
}

std::optional<Ticks> PcrClock::at(std::uint64_t position) const {
  const std::optional<Ticks> pcr = last();
  if (!pcr || (ticks_per_packet_ == 0 && position != position_)) return std::nullopt;
  const double ahead = ticks_per_packet_ * static_cast<double>(position - position_);
  if (ahead > kTicksPerSecond) return std::nullopt;
  return *pcr + std::llround(ahead);
}

}  // namespace lockstep::ts
