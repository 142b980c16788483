#include "core/pull/path_meter.h"

#include <cmath>
#include <ranges>
#include <span>
#include <utility>

namespace lockstep {
namespace {

constexpr double kLossWeight = 1.0 / 48;
constexpr int kOutageProbes = 6;
/// Over a second of the quickest probes.
constexpr size_t kMostProbes = 128;
/// A path that no feed has probed for so long has left every sample, and is measured afresh.
constexpr Duration kStaleAfter = 10s;
/// Probes leave on a tick.
constexpr Duration kKeepersGrace = 30ms;
/// While one feed's clock is locked, the guesses of another's are not wanted.
constexpr Duration kTimedFor = 2500ms;

}  // namespace

void PathMeter::add(Prober feed, const ProbeNote& probe) {
  if (!probes_.empty() && probe.sent > probes_.back().sent + kStaleAfter) *this = {};
  review_keeper(feed, probe);
  if (probe.misses_feed) reading_.feed_missed_at = probe.sent;
  if (!probes_.empty() && probes_.back().sent == probe.sent) {
    if (!probes_.back().is_in_doubt || probe.is_in_doubt) return;
    probes_.pop_back();
  }
  probes_.push_back({feed, probe.sent, probe.is_in_doubt});
  if (probes_.size() > kMostProbes) probes_.pop_front();
}

// A keeper that goes unanswered steps down, so that every feed asks for itself at once.
void PathMeter::review_keeper(Prober feed, const ProbeNote& probe) {
  PathReading::Keeper& keeper = reading_.keeper;
  if (probe.is_in_doubt) {
    if (keeper.feed == feed) keeper = {};
  } else if (keeper.feed == feed || probe.sent >= keeper.until ||
             probe.usual_interval < keeper.interval) {
    keeper = {feed, probe.usual_interval, probe.sent + probe.usual_interval + kKeepersGrace};
  }
}

void PathMeter::add(Prober feed, const AnswerNote& answer) {
  if (answer.passed_bytes > 0 && (answer.passed_bytes >= reading_.passed_bytes ||
                                  answer.arrived > reading_.passed_at + (2 * kSizeTestEvery))) {
    reading_.passed_bytes = answer.passed_bytes;
    reading_.passed_at = answer.arrived;
  }
  const auto probe = std::ranges::lower_bound(probes_, answer.sent, {}, &Counted::sent);
  if (probe != probes_.end() && probe->sent == answer.sent && probe->feed == feed) {
    count_losses(*probe);
    add_sample(answer);
  } else if (sample_count_ == 0) {
    add_sample(answer);
  }
}

void PathMeter::count_losses(Counted& answered) {
  answered.is_answered = true;
  if (answered.is_passed) return;
  int lost = 0;
  for (Counted& probe : std::views::reverse(probes_)) {
    if (probe.sent > answered.sent) continue;
    if (std::exchange(probe.is_passed, true)) break;
    if (!probe.is_answered && (!probe.is_in_doubt || probe.feed == answered.feed)) ++lost;
  }
  // A long silence is an outage, which says nothing of the loss after it.
  if (lost >= kOutageProbes || sample_count_ == 0) lost = 0;
  unanswered_share_ = 1 - ((1 - unanswered_share_) * std::pow(1 - kLossWeight, lost));
  unanswered_share_ *= 1 - kLossWeight;
}

void PathMeter::add_sample(const AnswerNote& answer) {
  if (answer.is_timed) timed_at_ = answer.arrived;
  const bool is_guess = !answer.is_timed && answer.arrived < timed_at_ + kTimedFor;
  samples_[sample_count_++ % samples_.size()] = {
      answer.round_trip, is_guess ? reading_.figures.value().usual_transit : answer.transit};
  least_round_trip_.add(answer.arrived, answer.round_trip);

  PathFigures& figures = reading_.figures.emplace();
  figures.distance = least_round_trip_.get(answer.arrived).value_or(answer.round_trip);
  figures.unanswered_share = unanswered_share_;
  auto sorted = samples_;
  const auto held = std::span(sorted).first(std::min<size_t>(sample_count_, sorted.size()));
  std::ranges::sort(held, {}, &Sample::round_trip);
  figures.round_trip = held[held.size() * 2 / 3].round_trip;
  std::ranges::sort(held, {}, &Sample::transit);
  figures.fast_transit = held.front().transit;
  figures.usual_transit = held[held.size() / 2].transit;
  figures.slow_transit = held[held.size() * 5 / 6].transit;
}

const PathMeter* PathMeters::find(Path path) const {
  const auto found = meters_.find(path);
  return found == meters_.end() ? nullptr : &found->second;
}

void PathMeters::forget(NodeId peer) {
  for (const Path path : possible_paths(peer)) meters_.erase(path);
}

}  // namespace lockstep
