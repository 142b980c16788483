#include "core/ts/sound_count.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/ts/stamp_leap.h"

namespace lockstep::ts {
namespace {

constexpr size_t kStepsKept = 64;
/// Muxers send sound in lumps up to this long. A longer step is a pause.
constexpr Duration kLongestStep = 500ms;

}  // namespace

size_t SoundCount::add_cut(LocalTime arrived, Ticks pcr, Way way) {
  const std::optional<Cut> last = std::exchange(last_, Cut{arrived, pcr});
  const std::int64_t uncut = std::exchange(uncut_frames_, 0);
  const Duration step = last ? to_duration(ticks_between(last->pcr, pcr)) : 0s;
  if (step <= 0s || step > kLongestLoss || way == Way::kOtherStream) return 0;
  if (way == Way::kWhole) {
    if (step < kLongestStep) steps_.push_back(step);
    if (steps_.size() > kStepsKept) steps_.pop_front();
    return 0;
  }
  if (way == Way::kLossOrOtherStream && !accounts_for(step, arrived - last->arrived)) return 0;
  return std::max<std::int64_t>(frames_within(step) - 1 - uncut, 0);
}

std::int64_t SoundCount::frames_within(Duration step) const {
  if (steps_.empty()) return 1;
  const Duration mean = std::reduce(steps_.begin(), steps_.end()) / std::ssize(steps_);
  // Steps are uneven, and one that the stream has made before need not lack a cut.
  return step < std::ranges::max(steps_) + (mean / 2) ? 1 : (step + (mean / 2)) / mean;
}

}  // namespace lockstep::ts
