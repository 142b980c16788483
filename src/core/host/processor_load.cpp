#include "core/host/processor_load.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr Duration kSampleLasts = 100ms;
constexpr double kMeasurableShare = 0.15;
constexpr double kNearlyFullShare = 0.5;
/// The rest is for catching up, and for what the best sample flatters.
constexpr double kUsableShare = 0.85;
/// The idle share rises slowly, since a crowd that is about to become children costs time too.
constexpr double kIdleStep = 0.01;

}  // namespace

void ProcessorLoad::note(LocalTime now, const Work& work, std::uint64_t bytes_sent) {
  work_ = {work_.busy + work.busy, work_.preempted + work.preempted,
           work_.has_children || work.has_children};
  if (now < sample_began_ + kSampleLasts) return;
  const Work done = std::exchange(work_, {.has_children = false});
  const double seconds = to_seconds(now - std::exchange(sample_began_, now));
  const double bps =
      8 * static_cast<double>(bytes_sent - std::exchange(bytes_before_, bytes_sent)) / seconds;
  const double own_share = to_seconds(done.busy - done.preempted) / seconds;
  idle_share_ = std::min(idle_share_ + (done.has_children ? 0 : kIdleStep), own_share);
  // Waiting for the core costs a server with time to spare nothing. One with none cannot make it
  // up.
  const double whole_share = to_seconds(done.busy) / seconds;
  const double share = (whole_share > kUsableShare ? whole_share : own_share) - idle_share_;
  samples_.at(samples_taken_++ % samples_.size()) = {share, bps / std::max(share, 1e-9)};
}

std::optional<double> ProcessorLoad::capacity_if_busier_than(double share) const {
  // Most samples must say so: one alone may hold a pause or a keyframe.
  const auto busier = std::ranges::count_if(
      samples_, [share](const Sample& sample) { return sample.busy_share > share; });
  if (2 * busier < std::ssize(samples_)) return std::nullopt;
  return std::max(kUsableShare - idle_share_, 0.0) *
         std::ranges::max(samples_, {}, &Sample::bits_per_busy_second).bits_per_busy_second;
}

std::optional<double> ProcessorLoad::capacity_bps() const {
  return capacity_if_busier_than(kMeasurableShare);
}

std::optional<double> ProcessorLoad::limit_bps() const {
  return capacity_if_busier_than(std::max(kNearlyFullShare - idle_share_, kMeasurableShare));
}

}  // namespace lockstep
