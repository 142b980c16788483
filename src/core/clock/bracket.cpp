#include "core/clock/bracket.h"

#include <array>
#include <map>

#include "core/clock/estimate.h"
#include "core/clock/route_watch.h"
#include "core/clock/statistics.h"

namespace lockstep {
namespace {

/// Evidence is counted in slots of time, or a burst of probes would pass for a long calm.
constexpr Duration kSlot = 100ms;
/// An oscillator of unknown rate strays by about a millisecond in this time.
constexpr Duration kWindow = 10s;
constexpr size_t kMostSamples = 2048;

/// So many slots so near a bound show that it is a floor. Jitter calls for the wider one.
struct Proof {
  Duration near;
  std::ptrdiff_t returns;
};
constexpr std::array<Proof, 2> kProofs{{{2ms, 7}, {4ms, 12}}};
/// A queue can rest at one length for a while, so it takes longer to believe that one has gone.
constexpr std::ptrdiff_t kLongerAfterQueue = 3;
/// Jitter alone keeps packets less than twice as far from the bound as from each other.
constexpr int kWandering = 3;
/// A direction that has a queue usually shows it by wandering within this time.
constexpr Duration kQueueShowsWithin = 1s;
/// One that was there before may be resting at its peak, which takes longer.
constexpr Duration kQueueRestsFor = 8s;
/// Paths that can take up a new route by themselves go first.
constexpr Duration kRestAfterMove = kRouteAfter + 1s;
/// No queue is so long, but a lying peer can make one seem long enough to overflow a sum.
constexpr Duration kLongestWait = 1h;
constexpr Duration kStampNoise = 500us;
/// By how many standard deviations a direction's packets must wait more than the other's.
constexpr double kRestless = 4;

}  // namespace

/// What all peers say of one direction.
struct Bracket::End {
  /// `sign` makes that direction's bounds upper ones.
  End(const std::deque<Sample>& samples, Bound Bounds::* direction, int sign,
      std::optional<Fix> by_oscillator = {}) {
    if (by_oscillator) held = {sign * by_oscillator->offset, by_oscillator->doubt};
    std::map<NodeId, Duration> by_peer;
    std::vector<Bound::Before> befores;
    std::vector<Duration> jitters;
    std::vector<Duration> heights;
    for (const auto& [at, peer, bounds] : samples) {
      const Duration bound = sign * (bounds.*direction).offset;
      for (Duration* least : {&by_peer.emplace(peer, bound).first->second,
                              &by_slot.emplace(at.time_since_epoch() / kSlot, bound).first->second})
        *least = std::min(*least, bound);
      befores.push_back((bounds.*direction).before);
      jitters.push_back((bounds.*direction).jitter);
      heights.push_back((bounds.*direction).height);
    }
    for (const auto& [peer, bound] : by_peer) tightest.push_back(bound);
    std::ranges::sort(tightest);
    // The very tightest is left out if there is another, since one peer may be wrong or lying.
    offset = tightest[tightest.size() > 1 ? 1 : 0];
    before = median_of(std::move(befores));
    jitter = median_of(std::move(jitters));
    height = median_of(std::move(heights));
    // Each peer's floors have an error of their own, and a few late packets must not decide.
    for (const auto& [at, peer, bounds] : samples) {
      unrest += std::min((sign * (bounds.*direction).offset) - by_peer.at(peer),
                         (5 * jitter) + kProofs[0].near);
    }
    waits = std::max<std::ptrdiff_t>(1, std::ssize(samples) - std::ssize(by_peer));
    unrest /= waits;
  }

  [[nodiscard]] std::ptrdiff_t slots_from(Duration level, Duration span) const {
    return std::ranges::count_if(by_slot, [=](const auto& slot) {
      return slot.second >= level && slot.second <= level + span;
    });
  }
  [[nodiscard]] std::ptrdiff_t returns(Duration near) const {
    return slots_from(tightest[0], near);
  }
  /// How many returns show that another direction is calmer than this one is at any one level,
  /// which may be a queue's or a route's, and than at any two, as when a route steps.
  [[nodiscard]] std::ptrdiff_t returns_to_outdo(Duration near) const {
    std::map<Duration, std::ptrdiff_t> by_level;
    for (const auto& [slot, level] : by_slot) by_level[level] = slots_from(level, near);
    std::ptrdiff_t needed = 0;
    std::ptrdiff_t most_below = 0;
    for (auto below = by_level.begin(); const auto& [level, slots] : by_level) {
      for (; below->first + near < level; ++below) most_below = std::max(most_below, below->second);
      needed = std::max({needed, 2 * slots, 4 * (slots + most_below) / 3});
    }
    return needed;
  }
  [[nodiscard]] Duration latest() const { return by_slot.rbegin()->second; }
  [[nodiscard]] Duration mean_wait() const {
    Duration sum{};
    for (const auto& [slot, level] : by_slot) sum += std::min(level - tightest[0], kLongestWait);
    return sum / std::ssize(by_slot);
  }
  /// Whether it moves as a queue does: far, and by small steps.
  [[nodiscard]] bool wanders_beside(const End& calm) const {
    std::vector<Duration> steps;
    for (auto slot = by_slot.begin(); std::next(slot) != by_slot.end(); ++slot)
      steps.push_back(std::min(abs(std::next(slot)->second - slot->second), kLongestWait));
    return !steps.empty() &&
           mean_wait() >= kWandering * std::max(median_of(std::move(steps)), calm.mean_wait());
  }
  /// Whether its packets vary more than jitter explains, as they do behind other packets even when
  /// the queue's length holds. A new route may have any jitter, so `calm` must have the old one's,
  /// unless this has moved further than any jitter that leaves a direction calm.
  [[nodiscard]] bool is_restless_beside(const End& calm) const {
    if (mean_wait() > kLargestStep) return true;
    const double by_chance = std::exp(kRestless * std::sqrt(2.0 / static_cast<double>(waits)));
    return calm.unrest <= (3 * jitter / 2) + kStampNoise &&
           to_seconds(unrest) > by_chance * to_seconds(calm.unrest) + to_seconds(kStampNoise);
  }
  [[nodiscard]] bool is_calm(Duration near) const {
    return 3 * returns(near) >= std::ssize(by_slot);
  }
  [[nodiscard]] Fix gap_to(const End& least) const {
    const Duration width = offset + least.offset;
    return {offset - (width / 2), abs(width) / 2};
  }
  [[nodiscard]] bool rests_beside(const End& least) const {
    const Duration near = kProofs[1].near;
    return gap_to(least).doubt <= near && is_calm(near) && least.is_calm(near);
  }
  /// Both ways were high, as on a route that had just grown, so this one may rest where it was. Not
  /// if the round trip or the oscillator leaves no room for that.
  [[nodiscard]] bool may_be_as_high(const End& other, Duration near) const {
    return std::min(height, other.height) > kLockWithin && offset + other.offset + near >= height &&
           (!held || abs(offset - height - held->offset) <= held->doubt + kLockWithin);
  }
  [[nodiscard]] bool is_floor(const End& other, Duration near, std::ptrdiff_t needed) const {
    using enum Bound::Before;
    // One peer cannot make a floor, but one packet below it shows that it is none.
    if (before >= kSteppedEvenly || offset > tightest[0] + near) return false;
    if (may_be_as_high(other, near)) return false;
    if (before == kQueued)
      needed = std::max(needed * kLongerAfterQueue, 2 * std::ssize(by_slot) / 3);
    // What was so a moment ago needs less proof.
    const bool is_same_queue =
        before == kTheClearOne || (before == kOppositeAQueue && other.is_restless_beside(*this));
    if (is_same_queue && near == kProofs[0].near) needed = (needed + 1) / 2;
    // On a longer route, jitter soon makes one direction look the calmer by chance. So any other
    // queue must move as queues do, and more jitter than before needs more proof.
    if (!is_same_queue) {
      if (!other.wanders_beside(*this)) return false;
      if (before != kQueued && mean_wait() > jitter + kStampNoise) needed *= kLongerAfterQueue;
    }
    if (returns(near) < needed || !is_calm(near)) return false;
    return returns(near) >= (is_same_queue ? other.returns(near) : other.returns_to_outdo(near));
  }

  std::optional<Fix> held;
  std::map<Duration::rep, Duration> by_slot;
  std::vector<Duration> tightest;
  Duration offset{};
  Bound::Before before{};
  Duration jitter{};
  Duration height{};
  /// The mean of so many packets' waits.
  Duration unrest{};
  std::ptrdiff_t waits = 0;
};

void Bracket::shift(Duration by) {
  for (Sample& sample : samples_) {
    sample.bounds.least.offset += by;
    sample.bounds.most.offset += by;
  }
  if (by != Duration{}) move_.reset();
}

void Bracket::add(LocalTime now, NodeId peer, const Bounds& bounds) {
  samples_.push_back({now, peer, bounds});
  while (now - samples_.front().at > kWindow || samples_.size() > kMostSamples)
    samples_.pop_front();
}

std::optional<Bracket::Fix> Bracket::gap() const {
  if (samples_.empty()) return std::nullopt;
  return End(samples_, &Bounds::most, 1).gap_to(End(samples_, &Bounds::least, -1));
}

std::optional<Bracket::Reading> Bracket::read(LocalTime now, std::optional<NodeId> parent,
                                              std::optional<Fix> by_oscillator) {
  // The first few packets may all have met jitter.
  if (samples_.empty() || samples_.back().at < std::max(samples_.front().at + kSlot, now - kWindow))
    return std::nullopt;
  const End most(samples_, &Bounds::most, 1, by_oscillator);
  const End least(samples_, &Bounds::least, -1, by_oscillator);
  if (most.tightest.size() == 1 && samples_.front().peer != parent) return std::nullopt;
  const Fix gap = most.gap_to(least);
  std::vector<Fix> likely;
  if (most.before != Bound::Before::kQueued) likely.push_back({most.offset});
  if (least.before != Bound::Before::kQueued) likely.push_back({-least.offset});
  const size_t clear_before = likely.size();
  if (clear_before != 1) likely.push_back({gap.offset});
  const bool may_be_step =
      most.before == Bound::Before::kSteppedEvenly && gap.doubt <= kLargestStep;
  for (const auto& [near, needed] : kProofs) {
    if (most.offset + least.offset <= near) break;
    if (may_be_step && std::min(most.returns(near), least.returns(near)) >= needed)
      return Reading{gap, {gap.offset, near}, likely};
    if (most.is_floor(least, near, needed)) return Reading{gap, {most.offset, near}, likely};
    if (least.is_floor(most, near, needed)) return Reading{gap, {-least.offset, near}, likely};
  }
  const Duration span = samples_.back().at - samples_.front().at;
  const std::optional<Fix> after_move = follow_move(most, least);
  if (span < kQueueShowsWithin || most.wanders_beside(least) || least.wanders_beside(most))
    return Reading{gap, gap, likely};
  // A new route may divide the gap anywhere, and would otherwise be taken to be even. Behind queues
  // the node can wait instead, and their gap is wide enough to hold a clock that is far wrong.
  const bool were_both_high = std::min(most.height, least.height) > kLockWithin;
  if (!were_both_high && (clear_before == 2 || (clear_before == 1 && span >= kQueueRestsFor)))
    likely.push_back(gap);
  Reading reading{gap, gap, likely, /*is_at_rest=*/true};
  reading.is_as_last_seen = most.rests_beside(least);
  if (std::max(most.height, least.height) > Duration{}) {
    reading.fix = after_move.value_or(gap);
    read_as_last_seen(reading, were_both_high);
  }
  return reading;
}

// While peers remember a queue, no path takes up a new route, and nothing else would end the wait.
// So once the direction that moved has rested for as long as a route must, the one that never moved
// is taken to be where they last saw it, if there is room for that, or else to be clear.
std::optional<Bracket::Fix> Bracket::follow_move(const End& most, const End& least) {
  const Duration near = kProofs[1].near;
  const LocalTime now = samples_.back().at;
  const auto is_at = [](Duration level, Duration was) { return abs(level - was) <= kLockWithin; };
  for (const bool is_most_calm : {true, false}) {
    const End& calm = is_most_calm ? most : least;
    const End& moved = is_most_calm ? least : most;
    if (!calm.is_calm(near) || !moved.wanders_beside(calm)) continue;
    // A queue that has risen to rest is still there, and may be all of the gap.
    if (moved.latest() > moved.offset + near && calm.may_be_as_high(moved, near)) continue;
    if (!move_ || move_->is_most_calm != is_most_calm || !is_at(calm.offset, move_->calm) ||
        !is_at(moved.latest(), move_->moved)) {
      move_ = {now, is_most_calm, calm.offset, moved.latest()};
    }
  }
  if (!move_ || now < move_->at + kRestAfterMove) return std::nullopt;
  const End& calm = move_->is_most_calm ? most : least;
  const End& moved = move_->is_most_calm ? least : most;
  if (!is_at(calm.offset, move_->calm) || !is_at(moved.offset, move_->moved) ||
      !calm.is_calm(near) || !moved.is_calm(near)) {
    return std::nullopt;
  }
  const Duration floor = calm.offset - (calm.may_be_as_high(moved, near) ? calm.height : 0ms);
  const Duration offset = move_->is_most_calm ? floor : -floor;
  // Queues at rest can pass a delay between them unseen, so the gap must also divide about evenly,
  // as a route's does.
  if (abs(offset - most.gap_to(least).offset) > 2 * kLockWithin) return std::nullopt;
  return Fix{offset, near};
}

// A direction that rests where a running clock last saw it gives the time, whether its height is a
// queue's or a new route's.
void Bracket::read_as_last_seen(Reading& reading, bool may_fix) const {
  std::deque<Sample> lowered = samples_;
  for (auto& [at, peer, bounds] : lowered) {
    bounds.most.offset -= bounds.most.height;
    bounds.least.offset += bounds.least.height;
  }
  const End most(lowered, &Bounds::most, 1);
  const End least(lowered, &Bounds::least, -1);
  const Fix gap = most.gap_to(least);
  const auto [near, needed] = kProofs[1];
  const Duration doubt = std::min(gap.doubt, near);
  if (most.is_calm(near)) reading.likely.push_back({most.offset, doubt});
  if (least.is_calm(near)) reading.likely.push_back({-least.offset, doubt});
  if (may_fix && gap.doubt <= near && most.is_calm(near) && least.is_calm(near) &&
      std::min(most.returns(near), least.returns(near)) >= kLongerAfterQueue * needed) {
    reading.fix = {gap.offset, near};
    reading.is_as_last_seen = true;
  }
}

}  // namespace lockstep
