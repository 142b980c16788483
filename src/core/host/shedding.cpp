#include "core/host/shedding.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/invariant.h"

namespace lockstep {
namespace {

constexpr Duration kSampleLasts = 240ms;
constexpr Duration kMostOfTurn = kSampleLasts / 3;
constexpr double kFullShare = 0.9;
/// What feeds may fill without a trial.
constexpr double kEasyShare = 0.75;
/// Longer than any host lets datagrams wait by choice, in every turn.
constexpr Duration kBehind = 50ms;
/// The first only shows where the lag stood. One fewer will do once a host is known to be near its
/// limit.
constexpr int kSamplesOfStrain = 3;
constexpr Duration kNearLimitFor = 10s;
/// A lag that does not grow may be a spell of stalls, and leaves time to wait for its end.
constexpr Duration kSteadyLagLasts = 1500ms;
/// Of what the host seems to carry. The rest is for catching up.
constexpr double kShareKept = 0.8;
constexpr double kLeastCarried = 0.5;
/// For suppliers to hear of a step.
constexpr Duration kStepShows = 600ms;
/// A host that only just copes may do so for a while.
constexpr Duration kReturnProvenAfter = 1min;
constexpr Duration kCalmToReturn = 500ms;
constexpr Duration kCalmToTry = 8s;
/// If the next feed would fit only by being smaller than the others.
constexpr unsigned kDoublingsIfUnlikely = 3;
constexpr unsigned kMostDoublings = 5;
/// Turns are running away if each is so much longer than the one before, up to these two lengths.
constexpr double kRunaway = 1.2;
constexpr Duration kRunawayTurn = 200ms;
constexpr Duration kTurnBeforeRunaway = 50ms;

}  // namespace

void Shedding::note(LocalTime now, const Turn& turn) {
  count_ = std::min(count_, std::max<size_t>(turn.feeds, 1) - 1);
  std::ranges::rotate(lengths_, lengths_.end() - 1);
  lengths_[0] = turn.length;
  if (turn.was_stalled) lengths_.fill(turn.length);
  const size_t kept = turn.feeds - count_;
  if (const std::optional<double> load = runaway_load(); load && kept > 1) {
    const auto fitting = static_cast<size_t>(kEasyShare / *load * static_cast<double>(kept));
    return shed(now, kept, kept - fitting, turn.length);
  }
  sample_.lasted += std::min<Duration>(now - std::exchange(last_turn_, now), kMostOfTurn);
  sample_.busy += turn.length;
  const Duration lag = std::max(turn.length, turn.wait);
  sample_.has_only_gained &= lag < kFullShare * sample_.least_lag;
  sample_.least_lag = std::min(sample_.least_lag, lag);
  sample_.is_pressed |= turn.is_pressed;
  if (sample_.lasted < kSampleLasts) return;

  const Sample sample = std::exchange(sample_, {.began = now});
  const double busy_share = to_seconds(sample.busy) / to_seconds(now - sample.began);
  if (busy_share >= kFullShare && !sample.has_only_gained &&
      (sample.least_lag >= kBehind || sample.is_pressed))
    return note_strain(now, kept, sample.least_lag);
  strain_ = {};
  take_back(now, kept, busy_share);
}

void Shedding::note_strain(LocalTime now, size_t kept, Duration lag) {
  calm_since_ = now;
  const bool is_gaining =
      strain_.samples > 0 && strain_.lag - lag > (1 - kFullShare) * (now - strain_.since);
  if (strain_.samples == 0 || is_gaining || now < settles_at_) strain_ = {now, lag};
  const bool is_near_limit = strain_.since < std::max(shed_at_, returned_at_) + kNearLimitFor;
  if (++strain_.samples < kSamplesOfStrain - (is_near_limit ? 1 : 0) || kept <= 1) return;
  if (lag < strain_.lag + kBehind && !is_near_limit && now < strain_.since + kSteadyLagLasts)
    return;
  const double growth = to_seconds(lag - strain_.lag) / to_seconds(now - strain_.since);
  const double carried = std::clamp(1 - growth, kLeastCarried, 1.0);
  const auto fitting = static_cast<size_t>(kShareKept * carried * static_cast<double>(kept));
  shed(now, kept, has_return_failed(now) ? returned_ : kept - fitting, lag);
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

void Shedding::shed(LocalTime now, size_t kept, size_t step, Duration lag) {
  ENSURE_IN_TESTS(kept > 1, "the first feed is never shed");
  if (returned_at_ > shed_at_) failed_returns_ = has_return_failed(now) ? failed_returns_ + 1 : 0;
  count_ += std::clamp<size_t>(step, 1, kept - 1);
  shed_at_ = calm_since_ = last_turn_ = now;
  settles_at_ = now + lag + kStepShows;
  sample_ = {.began = now};
  strain_ = {};
  lengths_ = {};
}

void Shedding::take_back(LocalTime now, size_t kept, double busy_share) {
  if (count_ == 0) return;
  // Whatever made the last returns fail has gone.
  if (2 * busy_share < busy_share_at_return_) failed_returns_ = 0;
  // The next feeds may be larger than these, so they are given half of what seems free.
  const double growth = std::clamp(((kEasyShare / busy_share) - 1) / 2, 0.0, 1.0);
  const auto room = static_cast<size_t>(growth * static_cast<double>(kept));
  const bool is_unlikely =
      busy_share * static_cast<double>(kept + 1) > kFullShare * static_cast<double>(kept);
  const unsigned doublings =
      (shed_at_ > returned_at_ ? failed_returns_ : 0) + (is_unlikely ? kDoublingsIfUnlikely : 0);
  const Duration wait = room > 0 ? kCalmToReturn : kCalmToTry;
  if (now < calm_since_ + (wait * (1U << std::min(doublings, kMostDoublings)))) return;
  returned_ = std::clamp<size_t>(room, 1, count_);
  count_ -= returned_;
  returned_at_ = calm_since_ = now;
  busy_share_at_return_ = busy_share;
}

}  // namespace lockstep
