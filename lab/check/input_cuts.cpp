#include "lab/check/input_cuts.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

// By the manual, a source changes to its slate after so long a silence, and back after so much
// input.
constexpr Duration kSlateAfter = 250ms;
constexpr Duration kSlateStays = 2s;

bool cuts(const InputSpec& input, const Fault& fault, size_t leg) {
  if (fault.kind == FaultKind::kCutInput) return fault.target == input.legs[leg].source;
  return is_of_leg(fault.kind) && fault.kind != FaultKind::kHoldLeg && fault.leg == leg;
}

/// By the encoder's time: until when every leg of `source` loses what is sent, from `sent` on.
TrueTime all_cut_until(const Record& record, NodeIndex source, TrueTime sent) {
  const InputSpec& input = record.world->scenario().source.input;
  TrueTime until = kEndOfTime;
  for (size_t leg = 0; leg < input.legs.size(); ++leg) {
    if (input.legs[leg].source != source || input.legs[leg].slate) continue;
    const Duration lag = input.lag_of(input.legs[leg]);
    TrueTime own = sent;
    for (const Fault& fault : record.faults) {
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

// A leg's numbers show only what it has lost itself, and only within one connection. Of several
// legs, it must also have brought both sides of the hole.
bool is_loss_numbered(const Record& record, NodeIndex source, TrueTime before, TrueTime after) {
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
      if (!cuts(input, fault, leg) || fault.begin > to || fault.end < from) continue;
      has_lost = true;
      has_both_sides &= !fault.covers(from) && !fault.covers(to);
      has_reconnected |= fault.kind == FaultKind::kReconnectLeg;
    }
    if (!has_reconnected && (legs == 1 || (has_lost && has_both_sides))) return true;
  }
  return legs == 0 && input.rtp;
}

std::vector<Fault> outages_of_legs(const Record& record) {
  const InputSpec& input = record.world->scenario().source.input;
  std::vector<Fault> outages;
  for (const Fault& fault : record.faults) {
    for (size_t leg = 0; leg < input.legs.size(); ++leg) {
      if (input.legs[leg].slate || !cuts(input, fault, leg)) continue;
      const TrueTime begin = fault.begin - input.lag_of(input.legs[leg]);
      const TrueTime end = all_cut_until(record, fault.target, begin);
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
