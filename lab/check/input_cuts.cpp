#include "lab/check/input_cuts.h"

#include <algorithm>

#include "lab/check/input_lag.h"

namespace lockstep::lab {
namespace {

// By the manual, a source changes to its slate after so long a silence, and back after so much
// input.
constexpr Duration kSlateAfter = 250ms;
constexpr Duration kSlateStays = 2s;
constexpr Duration kMergedWithin = 150ms;
/// A silence of 250 ms ends a frame, and the pause before a hold-up is part of it.
constexpr Duration kSilentAfter = 200ms;

bool cuts(const InputSpec& input, const Fault& fault, size_t leg) {
  if (fault.kind == FaultKind::kCutInput) return fault.target == input.legs[leg].source;
  return is_of_leg(fault.kind) && fault.kind != FaultKind::kHoldLeg && fault.leg == leg;
}

bool has_second_muxer(const Record& record, size_t leg, TrueTime sent) {
  const InputSpec& input = record.world->scenario().source.input;
  bool has_it = input.legs[leg].second_muxer;
  for (const Fault& fault : record.faults) {
    if (fault.kind == FaultKind::kReconnectLeg && fault.leg == leg &&
        fault.end <= sent + input.lag_of(input.legs[leg]))
      has_it ^= fault.changes_muxer;
  }
  return has_it;
}

/// The cuts of legs, and as such the part of each hold that the latency has no room for.
std::vector<Fault> losses_of_legs(const Record& record) {
  const InputSpec& input = record.world->scenario().source.input;
  std::vector<Fault> losses = record.faults;
  for (Fault& fault : losses) {
    if (fault.kind != FaultKind::kHoldLeg) continue;
    const Duration room = slack_of(record) - input.longest_delay() -
                          std::min(input.lag_of(input.legs[fault.leg]), slack_of(record));
    const double excess = to_seconds(fault.end - fault.begin - room);
    if (excess <= 0) continue;
    fault.kind = FaultKind::kCutLeg;
    fault.end =
        fault.begin + from_seconds(fault.speed ? excess / (1 - (1 / *fault.speed)) : excess);
  }
  return losses;
}

/// By the encoder's time: until when every leg of `source` loses what is sent, from `sent` on.
TrueTime all_cut_until(const InputSpec& input, const std::vector<Fault>& losses, NodeIndex source,
                       TrueTime sent) {
  TrueTime until = kEndOfTime;
  for (size_t leg = 0; leg < input.legs.size(); ++leg) {
    if (input.legs[leg].source != source || input.legs[leg].slate) continue;
    const Duration lag = input.lag_of(input.legs[leg]);
    TrueTime own = sent;
    for (const Fault& fault : losses) {
      if (cuts(input, fault, leg) && fault.covers(sent + lag)) own = std::max(own, fault.end - lag);
    }
    until = std::min(until, own);
  }
  return until;
}

Fault cut_input(const World& world, NodeIndex source, TrueTime begin, TrueTime end) {
  Fault cut{{.kind = FaultKind::kCutInput, .begin = begin, .end = std::min(end, kEndOfTime)},
            std::vector<bool>(world.size()),
            std::vector<bool>(world.size()),
            source};
  cut.nodes[source] = true;
  return cut;
}

/// A leader that shows its slate has an input, so the other source need not take over.
void add_slate_spells(const Record& record, std::vector<Fault>& outages) {
  const World& world = *record.world;
  const Duration lag = world.scenario().source.input.most_lag();
  std::vector<Fault> silences = outages;
  std::ranges::copy_if(record.faults, std::back_inserter(silences), [](const Fault& fault) {
    return fault.kind == FaultKind::kCutInput || fault.kind == FaultKind::kStopEncoder;
  });
  for (const Fault& silence : silences) {
    if (silence.end < silence.begin + kSlateAfter) continue;
    for (NodeIndex source = 0; world.nodes()[source].role == Role::kSource; ++source) {
      if (source == silence.target || silence.kind == FaultKind::kStopEncoder)
        outages.push_back(cut_input(world, source, silence.begin, silence.end + lag + kSlateStays));
    }
  }
}

/// Whether a leg beside that numbered one may be what goes on after a hole. Any may that is not
/// merged with it, unless it is out from before the hole until after it. So may a raw one that is
/// merged, unless it is level or still out when the hole ends.
bool may_other_leg_go_on(const Record& record, size_t leg, TrueTime before, TrueTime after) {
  const InputSpec& input = record.world->scenario().source.input;
  for (size_t index = 0; index < input.legs.size(); ++index) {
    const LegSpec& other = input.legs[index];
    if (index == leg || other.source != input.legs[leg].source || other.slate) continue;
    const auto is_out_since = [&](TrueTime sent) {
      return std::ranges::any_of(record.faults, [&](const Fault& fault) {
        return cuts(input, fault, index) && fault.covers(sent + input.lag_of(other)) &&
               fault.covers(after + input.lag_of(other));
      });
    };
    if (are_merged(record, leg, index, before)
            ? !other.rtp && other.lag != input.legs[leg].lag && !is_out_since(after)
            : !is_out_since(before))
      return true;
  }
  return false;
}

}  // namespace

bool was_cut_on_the_way(const Record& record, TrueTime from, TrueTime to) {
  const InputSpec& input = record.world->scenario().source.input;
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    const auto hits = [&](Duration lag) {
      return fault.begin <= to + lag && fault.end >= from + lag;
    };
    if (fault.kind == FaultKind::kCutInput)
      return std::ranges::any_of(input.lags_at(fault.target), hits);
    return is_of_leg(fault.kind) && cuts(input, fault, fault.leg) &&
           hits(input.lag_of(input.legs[fault.leg]));
  });
}

bool may_have_left_held_leg(const Record& record, NodeIndex source, TrueTime from, TrueTime to) {
  const InputSpec& input = record.world->scenario().source.input;
  const auto is_own = [source](const LegSpec& leg) { return leg.source == source && !leg.slate; };
  if (std::ranges::count_if(input.legs, is_own) < 2) return false;
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    if (fault.kind != FaultKind::kHoldLeg || fault.end < fault.begin + kSilentAfter) return false;
    const Duration lag = input.lag_of(input.legs[fault.leg]);
    return is_own(input.legs[fault.leg]) && fault.begin <= to + lag && fault.end >= from + lag;
  });
}

bool are_merged(const Record& record, size_t leg, size_t other, TrueTime sent) {
  const InputSpec& input = record.world->scenario().source.input;
  const LegSpec& first = input.legs[leg];
  const LegSpec& second = input.legs[other];
  return !first.slate && !second.slate &&
         has_second_muxer(record, leg, sent) == has_second_muxer(record, other, sent) &&
         std::chrono::abs(first.lag - second.lag) + input.jitter <= kMergedWithin;
}

bool has_fallback_legs(const Record& record) {
  const std::vector<LegSpec>& legs = record.world->scenario().source.input.legs;
  const bool changes_muxer = std::ranges::any_of(record.faults, &Fault::changes_muxer);
  for (size_t leg = 0; leg < legs.size(); ++leg) {
    for (size_t other = 0; other < leg; ++other) {
      if (legs[leg].source == legs[other].source && !legs[leg].slate && !legs[other].slate &&
          (changes_muxer || !are_merged(record, leg, other, kNodesStart)))
        return true;
    }
  }
  return false;
}

// A leg's numbers show only what it has lost itself, and only within one connection. Of several
// legs, it must also have brought both sides of the hole, and be the one that goes on.
bool is_loss_numbered(const Record& record, NodeIndex source, TrueTime before, TrueTime after) {
  // One that has restarted meanwhile has no numbers to compare with.
  if (record.suffered(source, {FaultKind::kKill}, before, after)) return false;
  const InputSpec& input = record.world->scenario().source.input;
  const auto is_own = [source](const LegSpec& leg) { return leg.source == source && !leg.slate; };
  const auto legs = std::ranges::count_if(input.legs, is_own);
  for (size_t leg = 0; leg < input.legs.size(); ++leg) {
    if (!is_own(input.legs[leg]) || !input.legs[leg].rtp) continue;
    const TrueTime from = before + input.lag_of(input.legs[leg]);
    const TrueTime to = after + input.lag_of(input.legs[leg]);
    bool has_lost = false;
    bool has_both_sides = true;
    bool has_reconnected = false;
    for (const Fault& fault : record.faults) {
      if (!cuts(input, fault, leg) || fault.begin > to) continue;
      // The record's times may hold the leg's lag already.
      has_reconnected |= fault.kind == FaultKind::kReconnectLeg && fault.end >= before;
      if (fault.end < from) continue;
      has_lost = true;
      has_both_sides &= !fault.covers(from) && !fault.covers(to);
    }
    has_both_sides &= !may_other_leg_go_on(record, leg, before, after);
    if (!has_reconnected && (legs == 1 || (has_lost && has_both_sides))) return true;
  }
  return legs == 0 && input.rtp;
}

std::vector<Fault> outages_of_legs(const Record& record) {
  const InputSpec& input = record.world->scenario().source.input;
  const std::vector<Fault> losses = losses_of_legs(record);
  std::vector<Fault> outages;
  for (const Fault& fault : losses) {
    for (size_t leg = 0; leg < input.legs.size(); ++leg) {
      if (input.legs[leg].slate || !cuts(input, fault, leg)) continue;
      const TrueTime begin = fault.begin - input.lag_of(input.legs[leg]);
      const TrueTime end = all_cut_until(input, losses, fault.target, begin);
      if (end == begin) continue;
      const std::vector<Duration> lags = input.lags_at(fault.target);
      outages.push_back(cut_input(*record.world, fault.target, begin + std::ranges::min(lags),
                                  end + std::ranges::max(lags)));
    }
  }
  if (input.has_slate()) add_slate_spells(record, outages);
  return outages;
}

}  // namespace lockstep::lab
