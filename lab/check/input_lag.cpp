#include "lab/check/input_lag.h"

#include <algorithm>
#include <utility>

#include "lab/check/input_cuts.h"

namespace lockstep::lab {
namespace {

constexpr NodeIndex kSource = 0;
constexpr NodeIndex kStandby = 1;
/// What a frame needs of the latency to reach the farthest edges. The rest is slack.
constexpr Duration kWayToEdges = 400ms;
/// The manual promises one line of time to inputs that are no further apart, at any latency.
constexpr Duration kLevelWithin = 200ms;
/// A standby that signs spares takes the lead when it has heard nothing for so long.
constexpr Duration kTimeToTakeOver = 680ms;
/// The manual promises that edges make up for a lag by playing 4% faster.
constexpr double kFastestCatchingUp = 0.045;

struct HoldUp {
  const Fault* fault;
  /// When the encoder sent the frame, and for how long the leg was held up with it.
  TrueTime sent;
  Duration wait;
};

std::vector<HoldUp> hold_ups(const Record& record, size_t slot) {
  const InputSpec& input = record.world->scenario().source.input;
  std::vector<HoldUp> found;
  for (const Slot::Sent& copy : record.slots[slot].by_encoder) {
    const TrueTime sent = copy.time - input.longest_delay();
    for (const Fault& fault : record.faults) {
      if (copy.size == 0 || fault.kind != FaultKind::kHoldLeg) continue;
      const TrueTime due = sent + input.lag_of(input.legs[fault.leg]);
      if (fault.covers(due)) found.push_back({&fault, sent, fault.end - due});
    }
  }
  return found;
}

/// How far beyond the latency the feed played before the frames that were held up with this one.
Duration lag_before_hold_up(const Record& record, size_t slot) {
  while (slot-- > 0) {
    if (!hold_ups(record, slot).empty()) continue;
    if (const std::optional<Duration> delay = record.middle_delay(slot))
      return *delay - record.latency();
  }
  return 0ms;
}

/// A source takes a hold-up for the encoder's own stutter, so it adds to the delay with which that
/// leg was playing.
Duration most_lag(const Record& record, size_t slot) {
  const InputSpec& input = record.world->scenario().source.input;
  Duration most = input.most_lag();
  for (const HoldUp& hold : hold_ups(record, slot)) {
    const Duration played = std::max(input.lag_of(input.legs[hold.fault->leg]),
                                     std::min(lag_before_hold_up(record, slot), input.most_lag()));
    most = std::max(most, played + hold.wait);
  }
  return most;
}

/// Whether another leg of the same source brought the frame sooner by `ahead` or more.
bool came_by_other_leg(const Record& record, const HoldUp& hold, Duration ahead) {
  const InputSpec& input = record.world->scenario().source.input;
  for (size_t index = 0; index < input.legs.size(); ++index) {
    const LegSpec& leg = input.legs[index];
    const TrueTime due = hold.sent + input.lag_of(leg);
    if (leg.slate || leg.source != input.legs[hold.fault->leg].source ||
        due > hold.fault->end - ahead)
      continue;
    const auto stops_it = [&](const Fault& fault) {
      return (fault.kind == FaultKind::kCutLeg || fault.kind == FaultKind::kHoldLeg) &&
             fault.leg == index && fault.covers(due);
    };
    if (std::ranges::none_of(record.faults, stops_it)) return true;
  }
  return false;
}

/// Whether the encoder has begun a new run in that span.
bool restarts(const Record& record, TrueTime from, TrueTime to) {
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    return fault.kind == FaultKind::kStopEncoder && fault.end > from && fault.end <= to;
  });
}

/// Whether the edge has logged a hole with that frame, and a source has logged a cut to a leg,
/// which may be a quicker one, as that frame came in.
bool may_follow_cut(const Record& record, const NodeRecord& edge, size_t slot) {
  const TrueTime played = record.output_time(edge, slot);
  if (!has_fallback_legs(record) || last_up_to(edge.holes, played + kWindow) <= played - kWindow)
    return false;
  const TrueTime sent = record.slots[slot].any().time;
  const auto has_cut = [&](const NodeRecord& source) {
    return last_up_to(source.leg_changes, played) > sent - kWayToEdges;
  };
  return std::ranges::any_of(record.nodes, has_cut);
}

/// By the edge's own log.
std::uint64_t epoch_at(const NodeRecord& edge, TrueTime time) {
  const auto after = std::ranges::upper_bound(edge.playings, time + 1us, {}, &NumberedLine::when);
  return after == edge.playings.begin() ? 0 : after[-1].epoch;
}

bool have_both_led(const Record& record, TrueTime from, TrueTime until) {
  for (const NodeIndex source : {kSource, kStandby}) {
    for (const TrueTime began : record.nodes[source].leads) {
      const TrueTime when = std::max(began, from);
      if (when < until && record.leads(kSource, when) && record.leads(kStandby, when)) return true;
    }
  }
  return false;
}

}  // namespace

bool inputs_lag(const Record& record) {
  return record.world->scenario().source.input.most_lag() > 0ms ||
         std::ranges::count(record.faults, FaultKind::kHoldLeg, &Fault::kind) > 0;
}

Record with_level_inputs(Record record) {
  std::vector<Duration> lags(record.slots.size());
  for (size_t slot = 0; slot < lags.size(); ++slot) {
    const std::optional<Duration> delay = record.middle_delay(slot);
    lags[slot] = delay      ? std::clamp(*delay - record.latency(), {}, most_lag(record, slot))
                 : slot > 0 ? lags[slot - 1]
                            : 0ms;
  }
  // No frame was due later than the one after it.
  TrueTime next_sent = kEndOfTime;
  for (size_t slot = lags.size(); slot-- > 0;) {
    const TrueTime sent = record.slots[slot].any().time;
    next_sent = std::clamp(next_sent, sent, sent + lags[slot]);
    const auto lag = std::chrono::floor<std::chrono::microseconds>(next_sent - sent);
    for (Slot::Sent& copy : record.slots[slot].by_encoder) copy.time += lag;
    for (NodeRecord& node : record.nodes) {
      if (node.has(slot)) node.outputs[slot].delay_us -= static_cast<std::int32_t>(lag.count());
    }
  }
  return record;
}

std::vector<Duration> capture_leads_with_lag(const Record& record, const NodeRecord& edge) {
  std::vector<Duration> leads(record.slots.size());
  Duration least{};
  TrueTime last_due = kNodesStart;
  for (size_t slot = 0; slot < leads.size(); ++slot) {
    const Slot::Sent& sent = record.slots[slot].any();
    const Duration step = std::max<Duration>(sent.time - std::exchange(last_due, sent.time), 0ms);
    // A gap may make up for as much as it is long, and so may the step to a new run or leg.
    const bool runs_on = edge.has(slot) && !restarts(record, sent.time - step, sent.time) &&
                         !may_follow_cut(record, edge, slot);
    least -= runs_on ? from_seconds(kFastestCatchingUp * to_seconds(step)) : step;
    least = std::max<Duration>(least, 0ms);
    if (!edge.has(slot)) continue;
    const Duration lag = std::clamp(edge.outputs[slot].delay() - record.latency(),
                                    least - sent.slack, most_lag(record, slot));
    leads[slot] = -lag;
    // What a leg has held comes at once, and may be played so.
    if (hold_ups(record, slot).empty()) least = std::max(least, lag);
  }
  return leads;
}

bool is_from_hold_up(const Record& record, size_t slot, Duration skew) {
  return record.world->scenario().source.standby &&
         std::ranges::any_of(hold_ups(record, slot), [&](const HoldUp& hold) {
           return hold.wait >= skew && !came_by_other_leg(record, hold, skew);
         });
}

bool is_from_parted_sources(const Record& record, size_t slot) {
  if (most_lag(record, slot) + record.world->scenario().source.input.longest_delay() <=
      std::max<Duration>(record.latency() - kWayToEdges, kLevelWithin))
    return false;
  std::set<std::uint64_t> epochs;
  for (const NodeRecord& node : record.nodes) {
    if (node.has(slot)) epochs.insert(epoch_at(node, record.output_time(node, slot)));
  }
  const TrueTime sent = record.slots[slot].any().time;
  // One that is cut off cannot know how far the other had got, even if that has died since.
  const bool was_cut = std::ranges::any_of(record.faults, [&](const Fault& fault) {
    return fault.kind == FaultKind::kCut && fault.joins(kSource, kStandby) &&
           fault.end - fault.begin >= kTimeToTakeOver && fault.begin < sent + record.latency() &&
           sent < fault.end;
  });
  if (epochs.size() > 1 && was_cut) return true;
  return epochs.size() > 1 && have_both_led(record, sent - record.latency(),
                                            sent + most_lag(record, slot) + record.latency());
}

}  // namespace lockstep::lab
