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

}  // namespace

void ProcessorLoad::note(LocalTime now, Duration busy, std::uint64_t bytes_sent) {
  busy_ += busy;
  if (now < sample_began_ + kSampleLasts) return;
  const double seconds = to_seconds(std::max(std::exchange(busy_, {}), 1ns));
  const auto bytes = static_cast<double>(bytes_sent - std::exchange(bytes_before_, bytes_sent));
  samples_.at(samples_taken_++ % samples_.size()) = {
      seconds / to_seconds(now - std::exchange(sample_began_, now)), 8 * bytes / seconds};
}

std::optional<double> ProcessorLoad::capacity_if_busier_than(double share) const {
  // Most samples must say so: one alone may hold a pause or a keyframe.
  const auto busier = std::ranges::count_if(
      samples_, [share](const Sample& sample) { return sample.busy_share > share; });
  if (2 * busier < std::ssize(samples_)) return std::nullopt;
  return kUsableShare *
         std::ranges::max(samples_, {}, &Sample::bits_per_busy_second).bits_per_busy_second;
}

std::optional<double> ProcessorLoad::capacity_bps() const {
  return capacity_if_busier_than(kMeasurableShare);
}

std::optional<double> ProcessorLoad::limit_bps() const {
  return capacity_if_busier_than(kNearlyFullShare);
}

}  // namespace lockstep
