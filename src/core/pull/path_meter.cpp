#include "core/pull/path_meter.h"

#include <cmath>
#include <utility>

namespace lockstep {
namespace {

constexpr double kLossWeight = 1.0 / 48;
constexpr Duration kSizeTestEvery = 5s;
/// So many small answers with no large one between them do not happen by chance, even in a burst.
constexpr unsigned kSmallAnswersForProof = 24;
constexpr unsigned kSmallAnswersForDoubt = 2;
constexpr int kLossesForDoubt = 12;
constexpr Duration kLongestBurst = 600ms;
constexpr int kOutageProbes = 6;
constexpr Duration kLateness = 30ms;

}  // namespace

void PathMeter::send(LocalTime now, Probe& probe) {
  probe.number = static_cast<std::uint16_t>(++next_number_);
  probe.full_size = probe.epoch != 0 && now >= next_size_test_ && probe.number % 2 == 0;
  outstanding_[probe.number % outstanding_.size()] = {now, next_number_, probe.full_size};
}

void PathMeter::answer(LocalTime arrived, const Offer::Echo& echo,
                       std::optional<Duration> transit) {
  Outstanding& probe = outstanding_[echo.number % outstanding_.size()];
  if (static_cast<std::uint16_t>(probe.number) != echo.number || probe.sent == kLongAgo ||
      probe.answered)
    return;
  const Duration round_trip = std::max(arrived - probe.sent - echo.held, Duration{});
  probe.answered = true;
  least_round_trip_.add(arrived, round_trip);
  distance_ = least_round_trip_.get(arrived).value_or(round_trip);

  if (probe.full_size) {
    note_packet(arrived, /*is_full_size=*/true, 0);
    next_size_test_ = arrived + kSizeTestEvery;
    small_answers_in_test_ = 0;
  } else if (probe.sent >= next_size_test_ && transit) {
    ++small_answers_in_test_;
  }

  // A long silence is an outage, which says nothing of the loss after it.
  if (const Count step = probe.number - last_answered_; step > 0) {
    const Count lost = step > kOutageProbes || answers_ == 0 ? 0 : step - 1;
    unanswered_share_ = 1 - ((1 - unanswered_share_) * std::pow(1 - kLossWeight, lost));
    unanswered_share_ *= 1 - kLossWeight;
    last_answered_ = probe.number;
  }

  // Beyond these limits it is a clock that is wrong, not the path that is uneven.
  const Duration one_way =
      std::clamp(transit.value_or(round_trip / 2), round_trip / 4, round_trip + 10ms);
  samples_[answers_++ % samples_.size()] = {round_trip, one_way};
  summarize();
}

void PathMeter::note_packet(LocalTime now, bool is_full_size, int lost) {
  if (is_full_size) passed_large_at_ = now;
  lost_since_large_ = is_full_size ? 0 : lost_since_large_ + lost;
}

void PathMeter::summarize() {
  auto sorted = samples_;
  const auto held = std::span(sorted).first(std::min<size_t>(answers_, sorted.size()));
  std::ranges::sort(held, {}, &Sample::round_trip);
  round_trip_ = held[held.size() * 2 / 3].round_trip;
  std::ranges::sort(held, {}, &Sample::transit);
  fast_transit_ = held.front().transit;
  usual_transit_ = held[held.size() / 2].transit;
  slow_transit_ = held[held.size() * 5 / 6].transit;
}

bool PathMeter::has_missed(LocalTime now, unsigned count) const {
  const auto waiting = static_cast<size_t>(next_number_ - last_answered_);
  if (waiting < count) return false;
  const Outstanding& last = outstanding_[(last_answered_ + count) % outstanding_.size()];
  return waiting >= outstanding_.size() || now > last.sent + round_trip_ + kLateness;
}

double PathMeter::loss() const { return 1 - std::sqrt(1 - unanswered_share_); }

bool PathMeter::drops_large() const { return small_answers_in_test_ >= kSmallAnswersForProof; }

bool PathMeter::brings_only_small(LocalTime now) const {
  return lost_since_large_ >= kLossesForDoubt && now > passed_large_at_ + kLongestBurst;
}

bool PathMeter::doubts_large() const {
  return small_answers_in_test_ >= kSmallAnswersForDoubt && !drops_large();
}

void PathMeter::start_afresh() {
  const PathMeter old = std::exchange(*this, {});
  distance_ = old.distance_;
  round_trip_ = old.round_trip_;
  slow_transit_ = old.slow_transit_;
  usual_transit_ = old.usual_transit_;
  fast_transit_ = old.fast_transit_;
}

void PathMeter::doubt_large(LocalTime now) {
  next_size_test_ = std::min(next_size_test_, now);
  small_answers_in_test_ = std::max(small_answers_in_test_, kSmallAnswersForDoubt);
}

}  // namespace lockstep
