#include "os/net/arrival_clock.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr Duration kDateTolerance = 100us;
constexpr int kMostDriftOneIn = 1000;

}  // namespace

void ArrivalClock::handle_read(LocalTime now, UtcTime date, bool emptied) {
  if (emptied_) {
    empty_ = read_;
    before_empty_ = before_read_;
  }
  before_read_ = read_;
  read_ = {.time = now, .date = date};
  emptied_ = emptied;
}

LocalTime ArrivalClock::arrival(UtcTime stamp) const {
  return read_.time - age_of(stamp).value_or(0ns);
}

Duration ArrivalClock::doubt(UtcTime stamp) const {
  return age_of(stamp) ? 0ns : read_.time - empty_.time;
}

std::optional<Duration> ArrivalClock::age_of(UtcTime stamp) const {
  // A freeze may have come between that read and its reading of the clocks, which then hides it.
  const std::optional<Duration> age = age_since(empty_, stamp);
  return age ? age : age_since(before_empty_, stamp);
}

std::optional<Duration> ArrivalClock::age_since(Reading earlier, UtcTime stamp) const {
  if (earlier.time == kLongAgo) return std::nullopt;
  const Duration since_empty = read_.time - earlier.time;
  const Duration moved = std::chrono::abs(read_.date - earlier.date - since_empty);
  // Over a long freeze the two clocks' rates alone part them, and the backlog's age still matters.
  const Duration tolerance = kDateTolerance + (since_empty / kMostDriftOneIn);
  const Duration age = read_.date - stamp;
  if (moved > tolerance || age < 0ns || age > since_empty + tolerance) return std::nullopt;
  const Duration drift = std::max(moved - kDateTolerance, Duration{});
  return std::clamp(age - drift, Duration{}, since_empty);
}

}  // namespace lockstep
