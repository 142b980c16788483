#include "core/clock/bracket.h"

#include <array>
#include <map>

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
constexpr Duration kStampNoise = 500us;

}  // namespace

/// What all peers say of one direction.
struct Bracket::End {
  /// `sign` makes that direction's bounds upper ones.
  End(const std::deque<Sample>& samples, Bound Bounds::* direction, int sign) {
    std::map<NodeId, Duration> by_peer;
    std::vector<Bound::Before> befores;
    std::vector<Duration> jitters;
    for (const auto& [at, peer, bounds] : samples) {
      const Duration bound = sign * (bounds.*direction).offset;
      for (Duration* held : {&by_peer.emplace(peer, bound).first->second,
                             &by_slot.emplace(at.time_since_epoch() / kSlot, bound).first->second})
        *held = std::min(*held, bound);
      befores.push_back((bounds.*direction).before);
      jitters.push_back((bounds.*direction).jitter);
    }
    for (const auto& [peer, bound] : by_peer) tightest.push_back(bound);
    std::ranges::sort(tightest);
    // The very tightest is left out if there is another, since one peer may be wrong or lying.
    offset = tightest[tightest.size() > 1 ? 1 : 0];
    before = median_of(std::move(befores));
    jitter = median_of(std::move(jitters));
  }

  [[nodiscard]] std::ptrdiff_t slots_from(Duration level, Duration span) const {
    return std::ranges::count_if(by_slot, [=](const auto& slot) {
      return slot.second >= level && slot.second <= level + span;
    });
  }
  [[nodiscard]] std::ptrdiff_t returns(Duration near) const {
    return slots_from(tightest[0], near);
  }
  /// How long it has been calm at any one level, which may be a queue's or a route's.
  [[nodiscard]] std::ptrdiff_t most_slots_within(Duration span) const {
    std::ptrdiff_t most = 0;
    for (const auto& [slot, level] : by_slot) most = std::max(most, slots_from(level, span));
    return most;
  }
  [[nodiscard]] Duration mean_wait() const {
    Duration sum{};
    for (const auto& [slot, level] : by_slot) sum += level - tightest[0];
    return sum / std::ssize(by_slot);
  }
  /// Whether it moves as a queue does: far, and by small steps.
  [[nodiscard]] bool wanders_beside(const End& calm) const {
    std::vector<Duration> steps;
    for (auto slot = by_slot.begin(); std::next(slot) != by_slot.end(); ++slot)
      steps.push_back(abs(std::next(slot)->second - slot->second));
    return !steps.empty() &&
           mean_wait() >= kWandering * std::max(median_of(std::move(steps)), calm.mean_wait());
  }
  [[nodiscard]] bool is_floor(const End& other, Duration near, std::ptrdiff_t needed) const {
    using enum Bound::Before;
    // One peer cannot make a floor, but one packet below it shows that it is none.
    if (before >= kSteppedEvenly || offset > tightest[0] + near) return false;
    if (before == kQueued)
      needed = std::max(needed * kLongerAfterQueue, 2 * std::ssize(by_slot) / 3);
    // What was so a moment ago needs less proof.
    if (before == kTheClearOne && near == kProofs[0].near) needed = (needed + 1) / 2;
    // On a longer route, jitter soon makes one direction look the calmer by chance. So a queue that
    // nobody remembers must move as queues do, and more jitter than before needs more proof.
    if (before == kQueued || other.before != kQueued) {
      if (!other.wanders_beside(*this)) return false;
      if (before == kNoQueue && mean_wait() > jitter + kStampNoise) needed *= kLongerAfterQueue;
    }
    if (returns(near) < std::max(needed, (std::ssize(by_slot) + 2) / 3)) return false;
    // If both are calm, the queue that was there before is taken to be there still.
    return returns(near) >=
           (before == kTheClearOne ? other.returns(near) : 2 * other.most_slots_within(near));
  }

  std::map<Duration::rep, Duration> by_slot;
  std::vector<Duration> tightest;
  Duration offset{};
  Bound::Before before{};
  Duration jitter{};
};

void Bracket::add(LocalTime now, NodeId peer, const Bounds& bounds) {
  samples_.push_back({now, peer, bounds});
  while (now - samples_.front().at > kWindow || samples_.size() > kMostSamples)
    samples_.pop_front();
}

std::optional<Bracket::Reading> Bracket::read(LocalTime now, std::optional<NodeId> parent) const {
  // The first few packets may all have met jitter.
  if (samples_.empty() || samples_.back().at < std::max(samples_.front().at + kSlot, now - kWindow))
    return std::nullopt;
  const End most(samples_, &Bounds::most, 1);
  const End least(samples_, &Bounds::least, -1);
  if (most.tightest.size() == 1 && samples_.front().peer != parent) return std::nullopt;
  const Duration width = most.offset + least.offset;
  const Fix gap{most.offset - (width / 2), abs(width) / 2};
  std::vector<Fix> likely;
  if (most.before != Bound::Before::kQueued) likely.push_back({most.offset});
  if (least.before != Bound::Before::kQueued) likely.push_back({-least.offset});
  const bool was_clear = likely.size() == 2;
  if (likely.size() != 1) likely.push_back({gap.offset});
  const bool may_be_step =
      most.before == Bound::Before::kSteppedEvenly && gap.doubt <= kLargestStep;
  for (const auto& [near, needed] : kProofs) {
    if (width <= near) break;
    if (may_be_step && std::min(most.returns(near), least.returns(near)) >= needed)
      return Reading{gap, {gap.offset, near}, likely};
    if (most.is_floor(least, near, needed)) return Reading{gap, {most.offset, near}, likely};
    if (least.is_floor(most, near, needed)) return Reading{gap, {-least.offset, near}, likely};
  }
  // A new route may divide the gap anywhere, and would otherwise be taken to be even. Behind queues
  // the node can wait instead, and their gap is wide enough to hold a clock that is far wrong.
  if (was_clear && samples_.back().at - samples_.front().at >= kQueueShowsWithin &&
      !most.wanders_beside(least) && !least.wanders_beside(most))
    likely.push_back(gap);
  return Reading{gap, gap, likely};
}

}  // namespace lockstep
