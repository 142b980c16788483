#include "lab/field/site_timing.h"

#include <algorithm>

#include "lab/check/record.h"

namespace lockstep::lab {

void SiteTiming::frame_output(NodeIndex site, const Sighting& frame) {
  const auto sent = sent_.find(frame.hash);
  if (sent == sent_.end()) return;
  const Delays copy{frame.first_byte - sent->second, frame.last_byte - sent->second};
  Delays& merged = sites_[site].try_emplace(frame.hash, copy).first->second;
  merged = {std::min(merged.first_byte, copy.first_byte),
            std::min(merged.last_byte, copy.last_byte)};
}

void SiteTiming::add_figures(Report& report) const {
  std::unordered_map<std::uint64_t, std::pair<Duration, Duration>> extremes;
  std::uint64_t late = 0;
  Duration skew{};
  for (const auto& [site, frames] : sites_) {
    std::vector<Duration> sorted;
    for (const auto& [hash, delays] : frames) sorted.push_back(delays.first_byte);
    std::ranges::sort(sorted);
    const Duration median = sorted[sorted.size() / 2];
    for (const auto& [hash, delays] : frames) {
      if (delays.last_byte - median > kWindow) ++late;
      auto& [least, greatest] =
          extremes.try_emplace(hash, delays.first_byte, delays.first_byte).first->second;
      least = std::min(least, delays.first_byte);
      greatest = std::max(greatest, delays.first_byte);
      skew = std::max(skew, greatest - least);
    }
  }
  report.extras["sites_frames_late"] = static_cast<double>(late);
  report.extras["sites_skew_max_ms"] = to_ms(skew);
}

}  // namespace lockstep::lab
