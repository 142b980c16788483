#include "core/clock/queue_watch.h"

#include <ranges>

#include "core/clock/route_watch.h"

namespace lockstep {
namespace {

constexpr size_t kMostKept = 2 * kLeastToFind;
/// A sender that meets a loss lets its queue fall by more than this share.
constexpr double kLeastSwing = 0.2;

Delays heights_of(std::span<const Exchange> exchanges, const QueueWatch::Clear& clear) {
  return least_delays(exchanges, clear.line) - clear.floors;
}

}  // namespace

void QueueWatch::note(Queues& queues, const Exchange& exchange, bool met_queue,
                      const Clear& clear) {
  if (latest_.size() == kMostKept) latest_.erase(latest_.begin());
  latest_.push_back(exchange);
  // One exchange can show that a queue has begun, but not that it has gone.
  bool is_queued = met_queue;
  if (latest_.size() >= kLeastToFind) {
    const Delays heights = heights_of(std::span(latest_).last(kLeastToFind), clear);
    if (heights.sum() <= clear.near) queues = {};
    queues.outward = heights.outward > clear.near;
    queues.back = heights.back > clear.near;
    is_queued = is_queued || heights.sum() > clear.near;
  }
  const double height = heights_of({&exchange, 1}, clear).sum();
  if (is_queued) queues.longest = std::max(queues.longest, height);
  if (queues.longest <= kShortestQueue) {
    swing_ = {};
    return;
  }
  queues.last = {last_height(&Delays::outward, clear), last_height(&Delays::back, clear)};
  watch_swings(height, clear);
  // Two senders share a delay between their queues in ways that no swing of one would show.
  if (std::min(queues.last.outward, queues.last.back) > kShortestQueue + (4 * clear.jitter))
    swing_.at = kLongAgo;
  queues.has_swung = swing_.at > exchange.arrived - kRouteAfter;
}

// By the quickest packet since the delay last leapt up.
double QueueWatch::last_height(double Delays::* direction, const Clear& clear) const {
  double least = heights_of({&latest_.back(), 1}, clear).*direction;
  const double before_leap = (least / 2) - clear.near;
  for (const Exchange& one : latest_ | std::views::reverse) {
    const double height = heights_of({&one, 1}, clear).*direction;
    if (height < before_leap) break;
    least = std::min(least, height);
  }
  return least > clear.near ? least : 0;
}

void QueueWatch::watch_swings(double height, const Clear& clear) {
  // A single late packet is jitter, or has met a keyframe.
  const double held =
      heights_of(std::span(latest_).last(std::min<size_t>(2, latest_.size())), clear).sum();
  const double swing = std::max(kLeastSwing * swing_.peak, kShortestQueue + (4 * clear.jitter));
  if (held > swing_.trough + (swing / 2)) swing_ = {.at = latest_.back().arrived};
  swing_.peak = std::max(swing_.peak, held);
  if (height < swing_.peak - swing) swing_.trough = std::min(swing_.trough, height);
}

}  // namespace lockstep
