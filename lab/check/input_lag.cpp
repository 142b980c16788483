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

Duration most_lag(const Record& record) { return record.world->scenario().source.input.most_lag(); }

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

Duration slack_of(const Record& record) {
  return std::max<Duration>(record.latency() - kWayToEdges, kLevelWithin);
}

bool inputs_lag(const Record& record) { return most_lag(record) > 0ms; }

Record with_level_inputs(Record record) {
  std::vector<Duration> lags(record.slots.size());
  for (size_t slot = 0; slot < lags.size(); ++slot) {
    const std::optional<Duration> delay = record.middle_delay(slot);
    lags[slot] = delay      ? std::clamp(*delay - record.latency(), {}, most_lag(record))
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
                                    least - sent.slack, most_lag(record));
    leads[slot] = -lag;
    least = std::max(least, lag);
  }
  return leads;
}

bool is_from_parted_sources(const Record& record, size_t slot) {
  if (most_lag(record) + record.world->scenario().source.input.longest_delay() <= slack_of(record))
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
  return epochs.size() > 1 &&
         have_both_led(record, sent - record.latency(), sent + most_lag(record) + record.latency());
}

}  // namespace lockstep::lab
