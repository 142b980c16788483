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

void SoundCount::note_whole_frame(size_t bytes) {
  sizes_.push_back(std::max(bytes, kPacketBytes));
  if (sizes_.size() > kStepsKept) sizes_.pop_front();
}

size_t SoundCount::add_cut(LocalTime arrived, Ticks pcr, Way way) {
  const std::optional<Cut> last = std::exchange(last_, Cut{arrived, pcr});
  const std::int64_t uncut = std::exchange(uncut_frames_, 0);
  const size_t hole_bytes = std::exchange(hole_bytes_, 0);
  const Duration step = last ? to_duration(ticks_between(last->pcr, pcr)) : 0s;
  if (step <= 0s || step > kLongestLoss || way == Way::kOtherStream) return 0;
  if (way == Way::kWhole) {
    if (step < kLongestStep) steps_.push_back(step);
    if (steps_.size() > kStepsKept) steps_.pop_front();
    return 0;
  }
  if (way == Way::kLossOrOtherStream && !accounts_for(step, arrived - last->arrived)) return 0;
  const std::int64_t frames = std::max<std::int64_t>(frames_within(step) - 1 - uncut, 0);
  return way == Way::kLoss ? fit_to_hole(frames, hole_bytes) : frames;
}

// A step that would take more frames than the hole can hold is the stream's own, as when the sound
// falls quiet and the muxer's lumps grow longer.
std::int64_t SoundCount::fit_to_hole(std::int64_t frames, size_t hole_bytes) const {
  if (hole_bytes == 0 || sizes_.empty()) return frames;
  const auto whole = static_cast<std::int64_t>(hole_bytes / std::ranges::min(sizes_));
  // The rest of the hole may hold one more cut.
  return frames <= whole + 1 ? frames : whole;
}

std::int64_t SoundCount::frames_within(Duration step) const {
  if (steps_.empty()) return 1;
  const Duration mean = std::reduce(steps_.begin(), steps_.end()) / std::ssize(steps_);
  // Steps are uneven, and one that the stream has made before need not lack a cut.
  return step < std::ranges::max(steps_) + (mean / 2) ? 1 : (step + (mean / 2)) / mean;
}

}  // namespace lockstep::ts
