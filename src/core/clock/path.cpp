#include "core/clock/path.h"

#include <algorithm>
#include <utility>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

constexpr Duration kWindow = 32s;
constexpr size_t kMostExchanges = 128;
constexpr size_t kUsableExchanges = 4;
/// So many exchanges find a floor to within a tenth of the jitter.
constexpr size_t kBatch = 16;
constexpr size_t kExchangesToSeeRise = 8;
constexpr size_t kExchangesPerFit = 3;
constexpr Duration kSpanToBeSteady = 6s;
constexpr Duration kSmallestJump = 4ms;
/// A young path this close to its remembered round trip is wrong by at most half as much.
constexpr Duration kMostSwelling = 5ms;
/// More is taken for a standing queue, which must not hide its own beginning.
constexpr Duration kMostJitter = 10ms;
/// After this much silence the old line is too vague to tell what a new route has changed.
constexpr Duration kLongestCoast = 120s;
/// How fast a line goes stale as oscillators wander.
constexpr double kWander = 5e-6;

/// Taken over short runs, which neither a wrong rate nor a recent change can spoil.
Duration typical_round_trip(std::span<const Exchange> exchanges, double rate) {
  std::vector<Duration> round_trips;
  while (!exchanges.empty()) {
    const size_t count = exchanges.size() < 2 * kBatch ? exchanges.size() : kBatch;
    // Negated, because the median of two should be the older route if that is the shorter.
    round_trips.push_back(-fit_floor(exchanges.first(count), rate).round_trip);
    exchanges = exchanges.subspan(count);
  }
  // Far longer runs are a queue's, and the line does not rest on them.
  const Duration least = -std::ranges::max(round_trips);
  const Duration typical = -median_of(std::move(round_trips));
  return std::max(typical > least + kMostSwelling ? least : typical, Duration{});
}

}  // namespace

ClockPath::Finding ClockPath::add(Exchange exchange, LocalTime sent,
                                  std::optional<Duration> agreed) {
  if (exchange.at - last_exchange_ > kLongestCoast) forget_clock();
  Finding finding = Finding::kNothing;
  if (fit_) {
    exchange.outward += from_seconds(fit_->line.rate * to_seconds(exchange.at - sent));
    const Heights heights = heights_of({&exchange, 1});
    const auto [lowest, highest] = std::minmax(heights.outward, heights.back);
    const bool jumped = looks_like_jump(heights);
    // A shorter route and a chance delay can look alike, but hardly twice running.
    if (!std::exchange(suspects_jump_, jumped) && jumped) return Finding::kPerhapsJump;
    if (jumped) {
      forget_clock();
      finding = Finding::kJump;
    } else if (steady() &&
               (lowest < -step_threshold() || exchange.at - last_exchange_ > kWindow / 4)) {
      begin_change();
    } else if (steady() && highest < kSmallestJump) {
      finding = Finding::kAgreement;
    }
  }
  last_exchange_ = exchange.at;
  std::erase_if(exchanges_, [&](const Exchange& old) { return exchange.at - old.at > kWindow; });
  if (exchanges_.size() == kMostExchanges) exchanges_.erase(exchanges_.begin());
  exchanges_.push_back(exchange);

  if (phase_ == Phase::kYoung) {
    grow_young(agreed);
  } else if (phase_ == Phase::kSteady) {
    keep_steady();
  } else if (exchanges_.size() >= 2 * kBatch - 1) {
    return end_change();
  }
  return finding;
}

bool ClockPath::looks_like_jump(Heights heights) const {
  // On a route that has just got shorter, any queue the other way would complete the picture.
  if (phase_ == Phase::kChanging && !exchanges_.empty()) {
    const Heights floor = heights_of(exchanges_);
    heights = {heights.outward - floor.outward, heights.back - floor.back};
  }
  const auto [lowest, highest] = std::minmax(heights.outward, heights.back);
  const Duration jump = kSmallestJump + tolerance();
  // Earlier than ever one way, and later by as much the other: no queue or route does that.
  return usable() && lowest < -jump && highest > jump && lowest + highest > -jump;
}

void ClockPath::grow_young(std::optional<Duration> agreed) {
  refit();
  if (doubted_ || exchanges_.size() < kBatch ||
      last_exchange_ - exchanges_.front().at < kSpanToBeSteady) {
    return;
  }
  if (const auto carry = remembered_carry()) {
    memory_->carry = *carry;
  } else if (memory_ && agreed) {
    // The route changed while nobody measured it, so only the two clocks know the old offset.
    set_carry(*agreed - memory_->bias.value_or(0ns) - fit_->line.offset);
  } else {
    memory_ = {.first_round_trip = round_trip_};
  }
  memory_->round_trip = round_trip_;
  phase_ = Phase::kSteady;
}

void ClockPath::keep_steady() {
  const Heights recent = recent_heights(kExchangesToSeeRise);
  if (exchanges_.size() >= kExchangesToSeeRise &&
      std::max(recent.outward, recent.back) > step_threshold()) {
    begin_change();
    return;
  }
  if (++since_fit_ < kExchangesPerFit) return;

  // A line that misses the newest exchanges is bent: an oscillator has changed its rate.
  const Heights batch = recent_heights(kBatch);
  if (exchanges_.size() >= 2 * kBatch &&
      abs(batch.outward - batch.back) > 300us + (fit_->jitter * 2 / 3)) {
    exchanges_.erase(exchanges_.begin(), exchanges_.begin() + (std::ssize(exchanges_) / 3));
    prior_rate_ = {fit_->line.rate, kUnknownRate.noise};
  }
  refit();
  memory_->round_trip = round_trip_;
}

void ClockPath::begin_change() {
  phase_ = Phase::kChanging;
  exchanges_.clear();
}

ClockPath::Finding ClockPath::end_change() {
  const Line before = fit_->line;
  prior_rate_ = {before.rate, rate_noise_ + kWander};
  refit();
  phase_ = Phase::kSteady;

  const Duration moved = fit_->line.offset - before.offset_at(fit_->line.at);
  const bool rerouted = abs(round_trip_ - memory_->round_trip) > tolerance();
  if (rerouted) {
    // Back on the first route the carry is known to be nothing, so that errors cannot pile up.
    const bool back = abs(round_trip_ - memory_->first_round_trip) <= tolerance();
    set_carry(back ? 0ns : memory_->carry - moved);
  } else if (abs(moved) > tolerance() / 2) {
    prior_rate_.noise = kUnknownRate.noise;
  }
  memory_->round_trip = round_trip_;
  return rerouted ? Finding::kRouteChange : Finding::kNothing;
}

void ClockPath::set_carry(Duration carry) {
  const Duration most = (round_trip_ + memory_->first_round_trip) / 2;
  memory_->carry = std::clamp(carry, -most, most);
}

void ClockPath::refit() {
  since_fit_ = 0;
  fitted_exchanges_ = exchanges_.size();
  const double span = to_seconds(exchanges_.back().at - exchanges_.front().at);
  if (span > to_seconds(kWindow) * 0.9) prior_rate_ = kUnknownRate;

  Rate rate = prior_rate_;
  if (fit_ && span >= 1 && exchanges_.size() >= 2 * kUsableExchanges) {
    // Evenly spread exchanges pin a slope down; a burst of them counts for little.
    const double count = std::min(static_cast<double>(exchanges_.size()), 2 + (3 * span));
    const RateFit slope = fit_rate(exchanges_);
    const double noise =
        std::max(4 * to_seconds(fit_->jitter + 100us) / (count * span), slope.discord);
    const double share = squared(rate.noise) / (squared(rate.noise) + squared(noise));
    rate = {rate.value + (share * (slope.rate - rate.value)), noise * std::sqrt(share)};
  }
  fit_ = fit_floor(exchanges_, rate.value);
  rate_noise_ = rate.noise;
  round_trip_ = typical_round_trip(exchanges_, rate.value);
}

void ClockPath::forget_clock() {
  phase_ = Phase::kYoung;
  exchanges_.clear();
  fit_.reset();
  suspects_jump_ = false;
  fitted_exchanges_ = 0;
  prior_rate_ = kUnknownRate;
}

void ClockPath::inherit(const PathMemory& memory) {
  if (!memory_) memory_ = memory;
}

void ClockPath::learn_bias(Duration bias) {
  if (!steady() || abs(bias) > round_trip_ + 2ms) return;
  const Duration known = memory_->bias.value_or(bias);
  memory_->bias = known + ((bias - known) / 4);
}

bool ClockPath::usable() const { return !doubted_ && fitted_exchanges_ >= kUsableExchanges; }

bool ClockPath::swollen() const {
  return phase_ == Phase::kYoung && fit_ && memory_ && !remembered_carry() &&
         round_trip_ > memory_->round_trip;
}

bool ClockPath::is_impossible(LocalTime sent_by_peer, LocalTime arrived) const {
  if (phase_ != Phase::kSteady || arrived - last_exchange_ > kWindow / 4) return false;
  const Duration delay = fit_->line.peer_time(arrived) - sent_by_peer;
  return delay < -((round_trip_ / 2) + kSmallestJump + tolerance());
}

bool ClockPath::hungry() const {
  return suspects_jump_ || phase_ == Phase::kChanging ||
         (phase_ == Phase::kYoung && exchanges_.size() < kBatch);
}

ClockPath::Heights ClockPath::heights_of(std::span<const Exchange> exchanges) const {
  Heights heights{Duration::max(), Duration::max()};
  for (const Exchange& exchange : exchanges) {
    const Duration offset = fit_->line.offset_at(exchange.at);
    const Duration one_way = fit_->round_trip / 2;
    heights.outward = std::min(heights.outward, exchange.outward - offset - one_way);
    heights.back = std::min(heights.back, exchange.back + offset - one_way);
  }
  return heights;
}

ClockPath::Heights ClockPath::recent_heights(size_t count) const {
  return heights_of(std::span(exchanges_).last(std::min(count, exchanges_.size())));
}

Duration ClockPath::step_threshold() const { return 1500us + std::min(fit_->jitter, kMostJitter); }

Duration ClockPath::tolerance() const {
  const auto count = static_cast<Duration::rep>(std::min(fitted_exchanges_, 2 * kBatch));
  // A few exchanges understate the jitter, and overstate the round trip.
  return 800us + (std::max<Duration>(fit_->jitter, 1500us) * 12 / count);
}

std::optional<Duration> ClockPath::remembered_carry() const {
  if (!memory_) return std::nullopt;
  // A queue also widens the tolerance, and must not excuse itself that way.
  const Duration most =
      phase_ == Phase::kYoung ? std::min(tolerance(), kMostSwelling) : tolerance();
  if (abs(round_trip_ - memory_->round_trip) <= most) return memory_->carry;
  if (abs(round_trip_ - memory_->first_round_trip) <= most) return 0ns;
  return std::nullopt;
}

Line ClockPath::line() const {
  Line line = fit_->line;
  line.offset += remembered_carry().value_or(0ns);
  return line;
}

std::optional<Duration> ClockPath::bias() const {
  return remembered_carry() ? memory_->bias : std::nullopt;
}

LinkReport ClockPath::report(LocalTime now) const {
  const auto carry = remembered_carry();
  const double age = to_seconds(now - fit_->line.at);
  const double noise =
      (2 * to_seconds(fit_->jitter + 100us) / static_cast<double>(fitted_exchanges_)) +
      (age * (rate_noise_ + kWander));
  const auto seconds = [](double value) { return static_cast<float>(std::min(value, 10.0)); };
  return {.offset = line().offset_at(now),
          .rate = static_cast<float>(fit_->line.rate),
          .offset_noise = seconds(noise),
          .rate_noise = static_cast<float>(rate_noise_ + (kWander * age / 10)),
          .first_round_trip = seconds(to_seconds(carry ? memory_->first_round_trip : round_trip_)),
          .bound = seconds(to_seconds((round_trip_ / 2) + abs(carry.value_or(0ns))) + noise)};
}

}  // namespace lockstep
