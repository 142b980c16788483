#include "core/host/shedding.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/invariant.h"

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
/// A stall of any length is one sample, and the turns get shorter after it. Those of an overloaded
/// host wander, so one that is shorter does not undo one that is not.
constexpr double kFirstSetbacks = 3;
constexpr double kShorter = 0.9;
constexpr double kReliefCounts = 0.5;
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
/// Turns are running away if each is so much longer than the one before, up to these two lengths.
/// One stall makes only one turn longer than the last.
constexpr double kRunaway = 1.2;
constexpr Duration kRunawayTurn = 200ms;
constexpr Duration kTurnBeforeRunaway = 50ms;

}  // namespace

void Shedding::note(LocalTime now, const Turn& turn) {
  count_ = std::min(count_, std::max<size_t>(turn.feeds, 1) - 1);
  std::ranges::rotate(lengths_, lengths_.end() - 1);
  lengths_[0] = turn.length;
  const size_t kept = turn.feeds - count_;
  if (const std::optional<double> load = runaway_load(); load && kept > 1) {
    sample_ = calm_ = {.began = now};
    return shed(now, kept,
                kept - static_cast<size_t>(kEasyShare / *load * static_cast<double>(kept)));
  }
  sample_.busy += turn.length;
  sample_.longest_turn = std::max(sample_.longest_turn, turn.length);
  sample_.lag = std::max({sample_.lag, turn.length, turn.wait});
  sample_.is_pressed |= turn.is_pressed;
  if (now < sample_.began + kSampleLasts) return;

  const Sample sample = std::exchange(sample_, {.began = now});
  const auto busy_share = [now](const Sample& of) {
    return to_seconds(of.busy) / to_seconds(now - of.began);
  };
  if (busy_share(sample) < kFullShare || (sample.lag < kBehind && !sample.is_pressed)) {
    strain_ = {};
    calm_.busy += sample.busy;
    return take_back(now, kept, busy_share(calm_));
  }
  calm_ = {.began = now};
  if (strain_.samples == 0) strain_ = {.since = now};
  const bool is_gaining = strain_.lag >= kBehind && sample.lag < (1 - kGain) * strain_.lag;
  strain_.lag = is_gaining ? sample.lag : std::max(strain_.lag, sample.lag);
  strain_.samples = is_gaining ? 1 : strain_.samples + 1;
  const Duration before = std::exchange(strain_.longest_turn, sample.longest_turn);
  const bool is_relieved = is_gaining || sample.longest_turn < kShorter * before;
  strain_.setbacks = std::max(strain_.setbacks + (is_relieved ? -kReliefCounts : 1), 0.0);
  const bool is_near_limit = strain_.since < std::max(shed_at_, returned_at_) + kNearLimitFor;
  const bool has_lasted =
      is_near_limit ? strain_.samples >= kFurtherSamples
                    : strain_.setbacks >= kFirstSetbacks && now >= strain_.since + kFirstStrain;
  if (!has_lasted || kept <= 1) return;
  const size_t step = has_return_failed(now) ? returned_ : kept / 4;
  shed(now, kept, sample.longest_turn > kHopelessTurn ? kept / 2 : step);
}

std::optional<double> Shedding::runaway_load() const {
  if (lengths_[0] < kRunawayTurn || lengths_[1] < kTurnBeforeRunaway) return std::nullopt;
  double least = HUGE_VAL;
  for (size_t turn = 1; turn < lengths_.size(); ++turn)
    least =
        std::min(least, to_seconds(lengths_.at(turn - 1)) / to_seconds(lengths_.at(turn) + 1ns));
  return least >= kRunaway ? std::optional(least) : std::nullopt;
}

bool Shedding::has_return_failed(LocalTime now) const {
  return returned_at_ > shed_at_ && now < returned_at_ + kReturnProvenAfter;
}

void Shedding::shed(LocalTime now, size_t kept, size_t step) {
  ENSURE_IN_TESTS(kept > 1, "the first feed is never shed");
  if (returned_at_ > shed_at_) failed_returns_ = has_return_failed(now) ? failed_returns_ + 1 : 0;
  count_ += std::clamp<size_t>(step, 1, kept - 1);
  shed_at_ = now;
  strain_ = {};
  lengths_ = {};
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
