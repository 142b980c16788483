#include "core/host/shedding.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr Duration kSampleLasts = 200ms;
constexpr double kFullShare = 0.9;
/// What feeds may fill without a trial.
constexpr double kEasyShare = 0.75;
/// Longer than any host lets datagrams wait by choice.
constexpr Duration kBehind = 100ms;
/// Of the lag. A host that has made up more is catching up.
constexpr double kGain = 0.2;
constexpr Duration kFirstStrain = 2s;
/// A stall of any length is one sample, and the turns get shorter after it.
constexpr int kFirstSamples = 3;
constexpr double kShorter = 0.9;
/// A host with turns so long has few chances to shed, and plays nothing meanwhile.
constexpr Duration kHopelessTurn = 1s;
/// Once a host is known to be near its limit, to wait as long again would cost the first feeds.
constexpr int kFurtherSamples = 2;
constexpr Duration kNearLimitFor = 10s;
/// A host that only just copes may do so for a while.
constexpr Duration kReturnProvenAfter = 1min;
constexpr Duration kCalmToReturn = 1s;
constexpr Duration kCalmToTry = 8s;
/// If the next feed would fit only by being smaller than the others.
constexpr unsigned kDoublingsIfUnlikely = 3;
constexpr unsigned kMostDoublings = 5;

}  // namespace

void Shedding::note(LocalTime now, const Turn& turn) {
  count_ = std::min(count_, std::max<size_t>(turn.feeds, 1) - 1);
  sample_.busy += turn.length;
  sample_.longest_turn = std::max(sample_.longest_turn, turn.length);
  sample_.lag = std::max({sample_.lag, turn.length, turn.wait});
  sample_.is_pressed |= turn.is_pressed;
  if (now < sample_.began + kSampleLasts) return;

  const Sample sample = std::exchange(sample_, {.began = now});
  const auto busy_share = [now](const Sample& of) {
    return to_seconds(of.busy) / to_seconds(now - of.began);
  };
  const size_t kept = turn.feeds - count_;
  if (busy_share(sample) < kFullShare || (sample.lag < kBehind && !sample.is_pressed)) {
    strain_ = {};
    calm_.busy += sample.busy;
    return take_back(now, kept, busy_share(calm_));
  }
  calm_ = {.began = now};
  const bool is_gaining = strain_.lag >= kBehind && sample.lag < (1 - kGain) * strain_.lag;
  if (strain_.samples == 0 || is_gaining) strain_ = {.since = now};
  strain_.lag = std::max(strain_.lag, sample.lag);
  ++strain_.samples;
  const Duration before = std::exchange(strain_.longest_turn, sample.longest_turn);
  strain_.unrelieved = sample.longest_turn < kShorter * before ? 0 : strain_.unrelieved + 1;
  const bool is_near_limit = strain_.since < std::max(shed_at_, returned_at_) + kNearLimitFor;
  const bool has_lasted =
      is_near_limit ? strain_.samples >= kFurtherSamples
                    : strain_.unrelieved >= kFirstSamples && now >= strain_.since + kFirstStrain;
  if (has_lasted && kept > 1) shed(now, kept);
}

void Shedding::shed(LocalTime now, size_t kept) {
  const bool has_return_failed = returned_at_ > shed_at_ && now < returned_at_ + kReturnProvenAfter;
  if (returned_at_ > shed_at_) failed_returns_ = has_return_failed ? failed_returns_ + 1 : 0;
  const size_t step = has_return_failed ? returned_ : kept / 4;
  count_ += std::clamp<size_t>(strain_.longest_turn > kHopelessTurn ? kept / 2 : step, 1, kept - 1);
  shed_at_ = now;
  strain_ = {};
}

void Shedding::take_back(LocalTime now, size_t kept, double busy_share) {
  if (count_ == 0) return;
  // The next feeds may be larger than these, so they are given half of what seems free.
  const double growth = std::clamp(((kEasyShare / busy_share) - 1) / 2, 0.0, 1.0);
  const auto room = static_cast<size_t>(growth * static_cast<double>(kept));
  const bool is_unlikely =
      busy_share * static_cast<double>(kept + 1) > kFullShare * static_cast<double>(kept);
  const unsigned doublings =
      (shed_at_ > returned_at_ ? failed_returns_ : 0) + (is_unlikely ? kDoublingsIfUnlikely : 0);
  const Duration wait = room > 0 ? kCalmToReturn : kCalmToTry;
  if (now < calm_.began + (wait * (1U << std::min(doublings, kMostDoublings)))) return;
  returned_ = std::clamp<size_t>(room, 1, count_);
  count_ -= returned_;
  returned_at_ = now;
  calm_ = {.began = now};
}

}  // namespace lockstep
