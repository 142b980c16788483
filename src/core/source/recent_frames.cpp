#include "core/source/recent_frames.h"

namespace lockstep {
namespace {

/// Several keyframes long, so that the rate does not ripple with them.
constexpr Duration kRateWindow = 4s;
constexpr Duration kLeastRateWindow = 950ms;
constexpr Duration kLongestBurst = 300ms;
constexpr float kMostFramesASecond = 250;
/// Added to a short span, so that a few large frames in a row do not pass for a faster feed.
constexpr Duration kSurgeDoubt = 100ms;
/// A past rate halves in two hours. So it outlasts a half-time, and in the end gives way to an
/// encoder that was set lower.
constexpr float kKeptByEachBeacon = 0.99999F;
/// The highest of many means is above the usual one by chance.
constexpr double kUsualOfHighest = 0.9;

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
  double padding_bits = 0;
  double largest_bits = 0;
  double surge_bps = 0;
  for (auto entry = entries_.rbegin() + 1; entry != entries_.rend(); ++entry) {
    if (start - entry->capture > 600ms) break;
    start = entry->capture;
    ++frames;
    bits += 8.0 * static_cast<double>(entry->bytes);
    padding_bits += 8.0 * static_cast<double>(entry->padding_bytes);
    // One large frame is a keyframe. Several show a faster feed, long before the mean does.
    largest_bits = std::max(largest_bits, 8.0 * static_cast<double>(entry->bytes));
    surge_bps =
        std::max(surge_bps, (bits - largest_bits) / to_seconds(newest - start + kSurgeDoubt));
  }
  if (frames == 0) return;
  const double seconds = to_seconds(newest - start);
  // An encoder that sends in bursts has no rate to show within one.
  const Duration all = newest - entries_.front().capture;
  if (newest - start >= std::min(kLongestBurst, all)) {
    beacon.frames_per_second = static_cast<float>(frames / seconds);
  } else if (beacon.frames_per_second > kMostFramesASecond) {
    beacon.frames_per_second =
        static_cast<float>(static_cast<double>(entries_.size() - 1) / to_seconds(all));
  }
  if (newest - start >= kLeastRateWindow)
    beacon.bits_per_second = static_cast<float>(bits / seconds);
  beacon.bits_per_second = std::max(beacon.bits_per_second, static_cast<float>(surge_bps));

  beacon.past_bps *= kKeptByEachBeacon;
  // The next scene may use all that is padding now.
  if (padding_bits > 0 && newest - start >= kLeastRateWindow) {
    beacon.past_bps =
        std::max(beacon.past_bps, static_cast<float>((bits + padding_bits) / seconds));
  }
  if (newest - start >= kRateWindow * 3 / 4) {
    beacon.past_bps =
        std::max(beacon.past_bps, static_cast<float>(kUsualOfHighest * bits / seconds));
  }
}

}  // namespace lockstep
