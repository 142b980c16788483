#include "core/pull/path_view.h"

#include <cmath>
#include <utility>

namespace lockstep {
namespace {

/// So many small answers with no large one between them do not happen by chance, even in a burst.
constexpr unsigned kSmallAnswersForProof = 24;
constexpr unsigned kSmallAnswersForDoubt = 2;
constexpr int kLossesForDoubt = 12;
constexpr Duration kLongestBurst = 600ms;
constexpr Duration kLateness = 30ms;
/// The path's keeper tests the size for all feeds, and has this long to do so.
constexpr Duration kKeeperTestsWithin = 2500ms;

}  // namespace

void PathView::send(LocalTime now, Probe& probe) {
  probe.number = static_cast<std::uint16_t>(++next_number_);
  probe.full_size = probe.epoch != 0 && is_size_test_due(now) && probe.number % 2 == 0;
  outstanding_[probe.number % outstanding_.size()] = {now, next_number_, probe.full_size};
}

std::optional<AnswerNote> PathView::answer(LocalTime arrived, const Offer::Echo& echo,
                                           std::optional<Duration> transit, size_t symbol_bytes) {
  Outstanding& probe = outstanding_[echo.number % outstanding_.size()];
  if (static_cast<std::uint16_t>(probe.number) != echo.number || probe.sent == kLongAgo ||
      probe.answered)
    return std::nullopt;
  const Duration round_trip = std::max(arrived - probe.sent - echo.held, Duration{});
  probe.answered = true;
  last_answered_ = std::max(last_answered_, probe.number);

  if (probe.full_size) {
    note_packet(arrived, /*is_full_size=*/true, 0);
    next_size_test_ = arrived + kSizeTestEvery;
    small_answers_in_test_ = 0;
  } else if (probe.sent >= next_size_test_ && transit) {
    ++small_answers_in_test_;
  }

  // Beyond these limits it is a clock that is wrong, not the path that is uneven.
  last_transit_ = std::clamp(transit.value_or(round_trip / 2), round_trip / 4, round_trip + 10ms);
  // The feed may choose before the host's meter has had the note.
  if (answers_++ == 0)
    figures_ = {round_trip, round_trip, last_transit_, last_transit_, last_transit_};
  return AnswerNote{.sent = probe.sent,
                    .arrived = arrived,
                    .round_trip = round_trip,
                    .transit = last_transit_,
                    .passed_bytes = probe.full_size ? symbol_bytes : 0};
}

void PathView::read(const PathReading& reading, Prober self, size_t symbol_bytes) {
  figures_ = reading.figures.value_or(figures_);
  feed_missed_at_ = reading.feed_missed_at;
  other_keeper_ = reading.keeper.feed != self ? reading.keeper : PathReading::Keeper{};
  if (other_keeper_.feed == Prober::kNone || reading.passed_bytes < symbol_bytes ||
      small_answers_in_test_ >= kSmallAnswersForDoubt)
    return;
  if (const LocalTime due = reading.passed_at + kSizeTestEvery + kKeeperTestsWithin;
      due > next_size_test_) {
    next_size_test_ = due;
    small_answers_in_test_ = 0;
  }
}

void PathView::note_packet(LocalTime now, bool is_full_size, int lost) {
  if (is_full_size) passed_large_at_ = now;
  lost_since_large_ = is_full_size ? 0 : lost_since_large_ + lost;
}

bool PathView::has_missed(LocalTime now, unsigned count) const {
  const auto waiting = static_cast<size_t>(next_number_ - last_answered_);
  if (waiting < count) return false;
  const Outstanding& last = outstanding_[(last_answered_ + count) % outstanding_.size()];
  return waiting >= outstanding_.size() || now > last.sent + round_trip() + kLateness;
}

double PathView::loss() const { return 1 - std::sqrt(1 - figures_.unanswered_share); }

bool PathView::drops_large() const { return small_answers_in_test_ >= kSmallAnswersForProof; }

bool PathView::brings_only_small(LocalTime now) const {
  return lost_since_large_ >= kLossesForDoubt && now > passed_large_at_ + kLongestBurst;
}

bool PathView::doubts_large() const {
  return small_answers_in_test_ >= kSmallAnswersForDoubt && !drops_large();
}

void PathView::start_afresh() {
  figures_ = std::exchange(*this, {}).figures_;
  figures_.unanswered_share = 0;
}

void PathView::doubt_large(LocalTime now) {
  next_size_test_ = std::min(next_size_test_, now);
  small_answers_in_test_ = std::max(small_answers_in_test_, kSmallAnswersForDoubt);
}

}  // namespace lockstep
