#include "lab/check/cut_losses.h"

#include <algorithm>

#include "lab/check/input_cuts.h"

namespace lockstep::lab {
namespace {

/// A leg that joins a merge ahead of it waits for up to so long.
constexpr Duration kLongestHold = 150ms;
// The manual's figures.
constexpr Duration kFailsAfter = 300ms;
constexpr Duration kSteadyFor = 2s;
constexpr Duration kRepeatsWithin = 11s;
constexpr Duration kTakenOverWithin = 2s;
/// Two legs' times for one frame are rough by so much.
constexpr Duration kRough = 100ms;
constexpr Duration kLoggedWithin = 600ms;

class CutLosses {
 public:
  CutLosses(const Record& record, const NodeRecord& edge)
      : record_(record), input_(record.world->scenario().source.input), edge_(edge) {}

  std::set<size_t> find() {
    std::set<size_t> lost;
    std::optional<size_t> last;
    for (size_t slot = 0; slot <= record_.slots.size(); ++slot) {
      if (!edge_.has(slot) && slot < record_.slots.size()) continue;
      const std::optional<size_t> before = std::exchange(last, slot);
      if (!before || *before + 1 == slot || !is_logged(*before, slot)) continue;
      const size_t end =
          std::min(slot, std::max(after_failure(*before), after_return(*before, slot)));
      for (size_t missing = *before + 1; missing < end; ++missing) lost.insert(missing);
    }
    return lost;
  }

 private:
  [[nodiscard]] TrueTime sent(size_t slot) const { return record_.slots[slot].any().time; }
  [[nodiscard]] Duration lag(size_t leg) const { return input_.lag_of(input_.legs[leg]); }
  [[nodiscard]] Duration period() const {
    return from_seconds(1 / record_.world->feed_spec(record_.world->feed()).fps);
  }

  /// A break that the run's end cuts short has had no time to be logged.
  [[nodiscard]] bool is_logged(size_t before, size_t after) const {
    if (after == record_.slots.size()) return true;
    const TrueTime from = record_.output_time(edge_, before);
    const TrueTime to = record_.output_time(edge_, after) + kLoggedWithin;
    const auto is_meanwhile = [=](TrueTime when) { return when > from && when <= to; };
    return std::ranges::any_of(edge_.holes, is_meanwhile) ||
           std::ranges::any_of(edge_.gaps, is_meanwhile, &NumberedLine::when) ||
           std::ranges::any_of(edge_.slate_outputs, is_meanwhile);
  }

  [[nodiscard]] bool hits(const Fault& fault, size_t leg) const {
    if (is_of_leg(fault.kind)) return fault.leg == leg;
    return fault.kind == FaultKind::kCutInput && fault.target == input_.legs[leg].source;
  }

  /// Whether the leg brings all that the encoder sends in that span, and on time.
  [[nodiscard]] bool works(size_t leg, TrueTime from, TrueTime to) const {
    return !input_.legs[leg].slate && std::ranges::none_of(record_.faults, [&](const Fault& fault) {
      return hits(fault, leg) && fault.begin <= to + lag(leg) && fault.end > from + lag(leg);
    });
  }

  [[nodiscard]] std::vector<size_t> legs_beside(size_t leg) const {
    std::vector<size_t> all;
    for (size_t other = 0; other < input_.legs.size(); ++other) {
      if (other != leg && input_.legs[other].source == input_.legs[leg].source)
        all.push_back(other);
    }
    return all;
  }

  /// Whether the edge has lately played the same picture, as in a clip that loops.
  [[nodiscard]] bool has_aired(size_t slot, size_t last_played) const {
    const auto own = std::ranges::find(record_.by_picture, slot,
                                       [](const auto& entry) { return entry.second.slot; });
    if (own == record_.by_picture.end()) return false;
    const auto [first, end] = record_.by_picture.equal_range(own->first);
    return std::any_of(first, end, [&](const auto& entry) {
      const size_t earlier = entry.second.slot;
      return earlier <= last_played && edge_.has(earlier) &&
             sent(slot) < sent(earlier) + kRepeatsWithin + input_.most_lag();
    });
  }

  /// The first keyframe from `when` on that has not aired, and that one of `legs` brings.
  [[nodiscard]] size_t keyframe_from(TrueTime when, size_t last_played,
                                     const std::vector<size_t>& legs) const {
    size_t slot = last_played + 1;
    for (; slot < record_.slots.size(); ++slot) {
      const auto brings_it = [&](size_t leg) {
        return works(leg, sent(slot) - kRough, sent(slot) + kRough);
      };
      if (sent(slot) >= when && record_.slots[slot].any().keyframe &&
          std::ranges::any_of(legs, brings_it) && !has_aired(slot, last_played))
        break;
    }
    return slot;
  }

  /// A leg fails just after that frame, and no leg that is merged with it goes on. Returns the slot
  /// with which the feed must be back.
  [[nodiscard]] size_t after_failure(size_t last_played) const {
    size_t back = 0;
    for (const Fault& fault : record_.faults) {
      for (size_t leg = 0; leg < input_.legs.size(); ++leg) {
        const bool is_restart = fault.kind == FaultKind::kStopEncoder;
        if (input_.legs[leg].slate || !(is_restart || hits(fault, leg))) continue;
        const TrueTime failed = fault.begin - (is_restart ? 0s : lag(leg));
        if (std::chrono::abs(failed - sent(last_played)) > kRough + (2 * period())) continue;
        back = std::max(back, std::min(after_failure(last_played, fault, leg, failed),
                                       after_takeover(last_played, input_.legs[leg].source)));
      }
    }
    return back;
  }

  /// The keyframe with which the other source must have taken over, if nothing is wrong but the
  /// input of `source`. A source that shows a slate need not give way.
  [[nodiscard]] size_t after_takeover(size_t last_played, NodeIndex source) const {
    const size_t never = record_.slots.size();
    if (!record_.world->scenario().source.standby || input_.has_slate()) return never;
    const TrueTime due = sent(last_played) + kTakenOverWithin + input_.most_lag();
    size_t slot = last_played + 1;
    while (slot < never && (sent(slot) < due || !record_.slots[slot].any().keyframe)) ++slot;
    if (slot == never) return never;
    const auto may_hinder = [&](const Fault& fault) {
      const bool is_of_input = is_of_leg(fault.kind) || fault.kind == FaultKind::kCutInput;
      return !(is_of_input && fault.target == source) &&
             fault.end > sent(last_played) - kSteadyFor &&
             fault.begin < sent(slot) + input_.most_lag() + record_.latency();
    };
    return std::ranges::any_of(record_.faults, may_hinder) ? never : slot;
  }

  [[nodiscard]] size_t after_failure(size_t last_played, const Fault& fault, size_t leg,
                                     TrueTime failed) const {
    const bool is_restart = fault.kind == FaultKind::kStopEncoder;
    std::vector<size_t> legs = legs_beside(leg);
    Duration apart{};
    bool has_fallback = false;
    for (const size_t other : legs) {
      const bool is_merged = are_merged(record_, leg, other, failed);
      if (is_merged && !is_restart && works(other, failed - kFailsAfter, failed + kFailsAfter))
        return 0;
      has_fallback |= !is_merged;
      if (!is_merged && !input_.legs[other].slate)
        apart = std::max(apart, std::chrono::abs(lag(leg) - lag(other)));
    }
    const bool has_new_sender = is_restart || fault.kind == FaultKind::kReconnectLeg;
    const TrueTime returns = fault.end - (is_restart ? 0s : lag(leg));
    legs.push_back(leg);
    if (has_fallback && (has_new_sender || fault.end >= fault.begin + kFailsAfter - kRough))
      return keyframe_from((is_restart ? returns : failed) + apart + kFailsAfter + kRough,
                           last_played, legs);
    // A new sender on the leg itself goes on at once, unless it brings what has aired.
    size_t first = last_played + 1;
    while (first < record_.slots.size() && sent(first) < returns) ++first;
    const bool replays =
        has_new_sender && first < record_.slots.size() && has_aired(first, last_played);
    if (replays) return keyframe_from(returns, last_played, legs);
    const TrueTime until = returns + (is_restart ? unseen_opening(leg, returns) : 0s);
    while (first < record_.slots.size() && sent(first) < until) ++first;
    return until > returns ? first : 0;
  }

  /// Where every run has the same stamps, a new one may be the opening of a recent one that the leg
  /// missed. Returns how much of a run that can be.
  [[nodiscard]] Duration unseen_opening(size_t leg, TrueTime when) const {
    Duration longest{};
    for (const Fault& fault : record_.faults) {
      const bool is_down = fault.kind == FaultKind::kKill && fault.nodes[input_.legs[leg].source];
      if (!(hits(fault, leg) || is_down) || fault.end > when + lag(leg)) continue;
      const TrueTime back = fault.end - lag(leg);
      for (const Fault& stop : record_.faults) {
        if (stop.kind == FaultKind::kStopEncoder && stop.end < back &&
            stop.end > fault.begin - lag(leg) - kRough && when < back + (2 * kRepeatsWithin))
          longest = std::max(longest, back - stop.end + kRough);
      }
    }
    const bool has_same_stamps =
        record_.world->feed_spec(record_.world->feed()).first_stamp.has_value();
    return has_same_stamps ? std::min(longest, kRepeatsWithin) : 0s;
  }

  /// A leg that is listed earlier has come back, and the feed leaps to it at the keyframe `next`.
  [[nodiscard]] size_t after_return(size_t last_played, size_t next) const {
    if (next == record_.slots.size() || !record_.slots[next].any().keyframe) return 0;
    const TrueTime when = sent(next);
    for (size_t leg = 0; leg < input_.legs.size(); ++leg) {
      if (!works(leg, when - kSteadyFor + kRough, when) || !has_been_away(leg, when)) continue;
      for (const size_t other : legs_beside(leg)) {
        const Duration leap = std::max<Duration>(lag(other) - lag(leg), 0s) + kLongestHold;
        if (other > leg && !input_.legs[other].slate && !are_merged(record_, leg, other, when) &&
            when - sent(last_played) <= leap + (3 * period()))
          return next;
      }
    }
    return 0;
  }

  /// Whether anything has happened that could have put another leg on air.
  [[nodiscard]] bool has_been_away(size_t leg, TrueTime when) const {
    return std::ranges::any_of(record_.faults, [&](const Fault& fault) {
      const bool stops_source = fault.kind == FaultKind::kKill || fault.kind == FaultKind::kPause;
      return fault.begin < when + lag(leg) &&
             (hits(fault, leg) || fault.kind == FaultKind::kStopEncoder ||
              (stops_source && fault.nodes[input_.legs[leg].source]));
    });
  }

  const Record& record_;
  const InputSpec& input_;
  const NodeRecord& edge_;
};

}  // namespace

std::set<size_t> slots_lost_in_cuts(const Record& record, const NodeRecord& edge) {
  if (record.world->scenario().source.input.legs.empty()) return {};
  return CutLosses(record, edge).find();
}

}  // namespace lockstep::lab
