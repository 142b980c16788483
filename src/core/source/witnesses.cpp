#include "core/source/witnesses.h"

namespace lockstep {
namespace {

/// A node that wants the feed asks at least every 100 ms.
constexpr Duration kBreak = 250ms;
/// After a break the starved are heard first, as they ask most often.
constexpr Duration kFirstNews = 120ms;
/// Longer than the time between two frames.
constexpr Duration kStuck = 100ms;

}  // namespace

void Witnesses::hear(LocalTime now, const Word& word, FeedTime known) {
  if (now > std::exchange(last_word_at_, now) + kBreak) first_word_at_ = now;

  const bool is_ahead = word.frontier.capture > known;
  Progress& progress = progress_[word.from];
  if (progress.capture != word.frontier.capture) {
    progress = {word.frontier.capture, now, word.role == Role::kEdge && is_ahead};
  }
  progress.is_edge = word.role == Role::kEdge;
  const bool is_stuck = now >= progress.rose_at + kStuck;
  if (is_stuck) progress.is_fed_edge = false;
  if (is_stuck || !is_ahead) witnessed_at_ = std::max(witnessed_at_, word.heard_us_at);
}

bool Witnesses::confirm(LocalTime now, LocalTime moment) const {
  return witnessed_at_ > moment && now >= first_word_at_ + kFirstNews &&
         now <= last_word_at_ + kBreak;
}

bool Witnesses::is_one_edge() const {
  return progress_.size() == 1 && progress_.begin()->second.is_edge;
}

bool Witnesses::is_any_edge_fed(LocalTime now) const {
  return std::ranges::any_of(progress_, [&](const auto& entry) {
    return entry.second.is_fed_edge && now < entry.second.rose_at + kBetweenWords;
  });
}

}  // namespace lockstep
