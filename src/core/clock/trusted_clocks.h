#pragma once

// No exchange of packets can show an unevenness that all of a region's paths share. A host with
// GNSS or PTP can, so its date corrects its whole region, as long as it behaves like a true clock.

#include <map>
#include <span>
#include <string>

#include "core/clock/messages.h"

namespace lockstep {

/// What one trusted host's date says of the mesh's solution.
struct TrustedDate {
  std::string region;
  /// The solution's feed time less the date, and how fast that grows.
  Duration lead{};
  std::optional<double> lead_rate;
  double rate_noise = 0;
  Duration guaranteed_error{};
  bool suspect = false;
  DateVerdict verdict = DateVerdict::kUnused;
};

/// How far the mesh puts each region ahead of the truth, because the paths that leave it share one
/// unevenness. A correction outlasts the clock that showed it, since it describes the paths.
using RegionCorrections = std::map<std::string, Duration, std::less<>>;

Duration correction_of(const RegionCorrections& corrections, const std::string& region);

/// Gives each date its verdict, and updates the corrections of those that are believed.
/// `recalled` stands in for regions that `corrections` lacks.
void correct_regions(std::span<TrustedDate> dates, const RegionCorrections& recalled,
                     RegionCorrections& corrections);

}  // namespace lockstep
