#include "core/source/predecessor.h"

#include "core/source/line_of_time.h"

namespace lockstep {
namespace {

constexpr Duration kCentury = 100 * 365 * 24h;
constexpr std::uint64_t kMostEpoch = std::uint64_t{1} << 60U;
constexpr std::uint64_t kMostCount = std::uint64_t{1} << 48U;
constexpr float kMostFramesPerSecond = 1000;
/// Stamps that disagree with two hosts' dates by more are another encoder's.
constexpr Duration kMostDateError = 10s;
constexpr Duration kLongestAbsence = 24h;

}  // namespace

bool is_within_reason(const Beacon& beacon) {
  const auto is_time = [](Duration time) { return time > -kCentury && time < kCentury; };
  return beacon.epoch < kMostEpoch && beacon.next_frame < kMostCount &&
         is_time(beacon.time.time_since_epoch()) && is_time(beacon.utc_offset) &&
         beacon.newest_capture >= FeedTime{} && is_time(beacon.newest_capture.time_since_epoch()) &&
         (!beacon.unseen_since || is_time(beacon.unseen_since->time_since_epoch())) &&
         beacon.stamp_at_zero.value_or(0) > INT64_MIN / 2 && beacon.stamp_at_zero < INT64_MAX / 2 &&
         beacon.frames_per_second >= 0 && beacon.frames_per_second <= kMostFramesPerSecond;
}

FeedTime time_after(const Beacon& last, const Intake& intake, UtcTime date, FeedTime input_zero) {
  const FeedTime by_date = std::clamp(FeedTime{date.time_since_epoch() - last.utc_offset},
                                      last.time, last.time + kLongestAbsence);
  const Duration lead =
      lead_of_stamps(intake, last, input_zero + by_date.time_since_epoch()).value_or(0ms);
  return std::max(last.time, std::chrono::abs(lead) < kMostDateError ? by_date + lead : by_date);
}

}  // namespace lockstep
