#include "core/ts/sound_count.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "core/ts/input_sink.h"
#include "core/ts/stamp_leap.h"

namespace lockstep::ts {
namespace {

constexpr size_t kStepsKept = 64;
constexpr std::int64_t kLeastStepsJudged = 8;
/// Muxers send sound in lumps up to this long. A longer step is a pause.
constexpr Duration kLongestStep = 500ms;

/// How many of `all` come nearest to `total`, from the latest back, and round again if need be.
template <class Amount>
std::int64_t latest_within(const std::deque<Amount>& all, Amount total) {
  const Amount round = std::reduce(all.begin(), all.end());
  auto count = static_cast<std::int64_t>(total / round) * std::ssize(all);
  total %= round;
  for (auto one = all.rbegin(); one != all.rend() && total > *one / 2; ++one) {
    total -= std::min(total, *one);
    ++count;
  }
  return count;
}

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
  const Duration silence = last ? arrived - last->arrived : 0s;
  has_hole_ = false;
  if (way == Way::kLossOrOtherStream && (step <= 0s || !accounts_for(step, silence))) {
    has_hole_ = least_lost_in(silence) > 0;
    return least_lost_in(silence);
  }
  if (step <= 0s || way == Way::kOtherStream ||
      !may_be_loss(step, way == Way::kLoss ? silence : 0s)) {
    const size_t least = least_lost_at_seam(silence, hole_bytes, uncut);
    has_hole_ = least > 0 || is_pause(silence);
    return least;
  }
  using enum LumpCheck::Starts;
  const bool is_same_stream = way != Way::kLossOrOtherStream;
  const LumpCheck::Starts starts = is_same_stream ? lumps_.judge(hole_bytes) : kUnknown;
  if (starts == kNoneLost || (way == Way::kWhole && !lumps_.shows_loss())) {
    // Counters miss one loss in 16, so a pause may be a loss too.
    has_hole_ = starts != kNoneLost && is_pause(step);
    note_whole_step(step);
    return 0;
  }
  if (steps_.empty()) return least_lost_in_hole(hole_bytes);
  if (starts == kUnknown && is_familiar(step)) return 0;
  // A datagram that comes twice or out of turn spoils a lump as a loss does, but takes no time.
  if (hole_bytes == 0 && starts == kSomeLost && lumps_.counts_on() && !has_room_for_two(step))
    return 0;
  // Nor does a change to another muxer, which counts otherwise.
  if (hole_bytes >= InputSink::kUnknownLoss && !has_room_for_two(step)) return 0;
  const std::int64_t by_time = count_by_time(step, is_same_stream ? step : silence);
  const std::int64_t cuts = is_same_stream ? fit_to_hole(by_time, hole_bytes) : by_time;
  const std::int64_t least = starts == kSomeLost ? 1 : 0;
  return std::max({cuts, least, uncut}) - uncut;
}

void SoundCount::note_whole_step(Duration step) {
  if (step < kLongestStep) steps_.push_back(step);
  if (steps_.size() > kStepsKept) steps_.pop_front();
}

std::int64_t SoundCount::count_by_time(Duration step, Duration silence) {
  // A new sender may have another muxer's stamps, which the silence then belies.
  has_hole_ = std::chrono::abs(step - silence) > steps_.back() / 2;
  if (has_hole_) step = std::min(step, silence);
  const std::int64_t frames = latest_within(steps_, step);
  const auto [shortest, longest] = std::ranges::minmax(
      steps_ | std::views::reverse | std::views::take(std::max(frames, kLeastStepsJudged)));
  if (longest < shortest * 2) return frames - 1;
  const std::int64_t least = std::max<std::int64_t>(step / longest, 1);
  has_hole_ |= least < frames;
  return std::min(least, frames) - 1;
}

size_t SoundCount::least_lost_in(Duration silence) const {
  return !steps_.empty() && has_room_for_two(silence) && silence < kLongestLoss ? 1 : 0;
}

size_t SoundCount::least_lost_at_seam(Duration silence, size_t hole_bytes,
                                      std::int64_t uncut) const {
  const bool lacks_frame = uncut == 0 && hole_bytes < InputSink::kUnknownLoss && !sizes_.empty() &&
                           hole_bytes >= std::ranges::max(sizes_);
  return lacks_frame ? least_lost_in(silence) : 0;
}

size_t SoundCount::least_lost_in_hole(size_t bytes) const {
  return bytes > 0 && bytes < InputSink::kUnknownLoss && lumps_.has_jumped() ? 1 : 0;
}

// A step that would take more frames than the hole can hold is the stream's own, as when the sound
// falls quiet and the muxer's lumps grow longer.
std::int64_t SoundCount::fit_to_hole(std::int64_t frames, size_t hole_bytes) const {
  if (hole_bytes == 0 || sizes_.empty()) return frames;
  const std::int64_t whole = latest_within(sizes_, hole_bytes);
  // The rest of the hole may hold one more cut.
  return frames <= whole + 1 ? frames : whole;
}

bool SoundCount::has_room_for_two(Duration step) const {
  // The two may be a little shorter than any so far.
  return step >= std::ranges::min(steps_) * 7 / 4;
}

bool SoundCount::is_pause(Duration span) const {
  if (std::ssize(steps_) < kLeastStepsJudged) return false;
  const auto [shortest, longest] = std::ranges::minmax(steps_);
  const bool is_even = longest < shortest * 5 / 4;
  return is_even ? has_room_for_two(span) : span > std::max<Duration>(2 * longest, kLongestStep);
}

bool SoundCount::is_familiar(Duration step) const {
  const Duration mean = std::reduce(steps_.begin(), steps_.end()) / std::ssize(steps_);
  return step < std::ranges::max(steps_) + (mean / 2);
}

}  // namespace lockstep::ts
