#include "core/clock/queue_watch.h"

#include <utility>

namespace lockstep {
namespace {

/// Less than this over a path's own round trip is jitter.
constexpr Duration kShortestQueue = 8ms;
/// A queue does not grow much longer than that in this time.
constexpr Duration kQueueForms = 20ms;
/// Two exchanges further apart say nothing of a moment between them.
constexpr Duration kLongestSpan = 500ms;
constexpr Duration kWitnessesGone = 4s;

}  // namespace

void QueueWatch::add(LocalTime arrived, Duration round_trip, const ClockPath& path,
                     Sighting& sighting) {
  const LocalTime before = std::exchange(sighting.last_exchange, arrived);
  // A node's first path is measured before it asks for the feed.
  const bool is_witness = sighting.clear || arrived - witnessed_at_ > kWitnessesGone;
  const bool as_remembered = path.memory() && !path.swollen();
  const bool spans_clear = before <= clear_at_ && arrived - before < kLongestSpan;
  sighting.clear = is_witness || as_remembered || spans_clear || arrived - clear_at_ < kQueueForms;
  if (!is_witness) return;
  witnessed_at_ = arrived;
  if (round_trip < path.round_trip() + kShortestQueue) clear_at_ = arrived;
}

}  // namespace lockstep
