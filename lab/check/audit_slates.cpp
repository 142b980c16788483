// A looped file is played by each source in its own time, so nothing says when one of its frames is
// due. But each must follow the one before, in the clip's order and at its pace, unless the edge
// has logged a break between them.

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

/// Each of two frames has a window of 8 ms.
constexpr Duration kMostStray = 16ms;
/// A gap is logged when the frame after it plays, or soon afterwards.
constexpr Duration kLoggedWithin = 600ms;
constexpr Duration kLongestLatency = 10s;

bool has_logged_break(const NodeRecord& edge, TrueTime from, TrueTime to) {
  const auto is_near = [=](TrueTime when) { return when > from && when <= to + kLoggedWithin; };
  return std::ranges::any_of(edge.gaps, is_near, &NumberedLine::when) ||
         std::ranges::any_of(edge.playings, is_near, &NumberedLine::when);
}

bool may_have_paused(const Record& record, const NodeRecord& edge, TrueTime from, TrueTime to) {
  return last_up_to(edge.stalls, to) > from ||
         std::ranges::any_of(record.faults, [&](const Fault& fault) {
           return fault.kind == FaultKind::kLatency && fault.begin < to &&
                  from < fault.begin + kLongestLatency;
         });
}

}  // namespace

void audit_slates(const Record& record, Breaches& breaches) {
  for (NodeIndex node = 0; node < record.nodes.size(); ++node) {
    const NodeRecord& edge = record.nodes[node];
    const std::string& name = record.world->nodes()[node].name;
    for (size_t index = 1; index < edge.loop_outputs.size(); ++index) {
      const LoopOutput& last = edge.loop_outputs[index - 1];
      const LoopOutput& next = edge.loop_outputs[index];
      if (next.feeds_frames != last.feeds_frames || has_logged_break(edge, last.time, next.time))
        continue;
      const Duration stray = next.time - last.time - record.loop_step;
      if (next.picture != (last.picture + 1) % record.loop_pictures.size()) {
        breaches.add(
            {"slate_order", name, 1, next.time,
             fmt::format("the slate's picture {} came after {}", next.picture, last.picture)});
      } else if (stray < -kMostStray ||
                 (stray > kMostStray && !may_have_paused(record, edge, last.time, next.time))) {
        breaches.add(
            {"slate_pace", name, 1, next.time,
             fmt::format("the slate's picture {} was {:+.1f} ms out", next.picture, to_ms(stray))});
      }
    }
  }
}

}  // namespace lockstep::lab
