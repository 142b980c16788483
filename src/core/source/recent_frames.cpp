#include "core/source/recent_frames.h"

namespace lockstep {
namespace {

/// Several keyframes long, so that the rate does not ripple with them.
constexpr Duration kRateWindow = 4s;
constexpr Duration kLeastRateWindow = 950ms;
constexpr Duration kSurgeWindow = 300ms;

}  // namespace

void RecentFrames::describe(Beacon& beacon) {
  while (!entries_.empty() && entries_.front().deadline < beacon.time &&
         entries_.front().capture < beacon.time - kRateWindow) {
    entries_.pop_front();
  }
  const auto oldest = std::ranges::find_if(
      entries_, [&](const Entry& entry) { return entry.deadline >= beacon.time; });
  if (oldest != entries_.end()) {
    beacon.oldest_frame = oldest->number;
    beacon.oldest_seq = oldest->first_seq;
  }
  if (entries_.size() < 2 || beacon.input != InputState::kReceiving) return;

  // Only the unbroken run at the end counts, or a pause would read as a lower rate.
  const FeedTime newest = entries_.back().capture;
  FeedTime start = newest;
  double frames = 0;
  double bits = 0;
  double surge_bits = 0;
  for (auto entry = entries_.rbegin() + 1; entry != entries_.rend(); ++entry) {
    if (start - entry->capture > 600ms) break;
    start = entry->capture;
    ++frames;
    bits += 8.0 * static_cast<double>(entry->bytes);
    if (newest - start <= kSurgeWindow) surge_bits = bits;
  }
  if (frames == 0) return;
  const double seconds = to_seconds(newest - start);
  beacon.frames_per_second = static_cast<float>(frames / seconds);
  if (newest - start >= kLeastRateWindow)
    beacon.bits_per_second = static_cast<float>(bits / seconds);
  // Links are paced by this figure, so it must follow a much faster feed at once.
  const double surge = surge_bits / to_seconds(kSurgeWindow) / 2.5;
  beacon.bits_per_second = std::max(beacon.bits_per_second, static_cast<float>(surge));
}

}  // namespace lockstep
