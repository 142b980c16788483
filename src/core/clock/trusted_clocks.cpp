#include "core/clock/trusted_clocks.h"

#include <algorithm>

#include "core/clock/date_watch.h"
#include "core/clock/statistics.h"

namespace lockstep {
namespace {

/// The most unevenness that is believed of a whole route: twice as slow one way as the other.
constexpr double kMostUnevenness = 1.0 / 3;
constexpr Duration kAgreement = 2ms;
/// Under a leap smear's 11.6 ppm.
constexpr double kRateAgreement = 5e-6;

using Dates = std::vector<TrustedDate*>;

/// The median date, or of two the one that is nearer to the source. Suspects count last.
const TrustedDate& middle_of(Dates dates) {
  if (!std::ranges::all_of(dates, &TrustedDate::suspect)) {
    std::erase_if(dates, [](const TrustedDate* one) { return one->suspect; });
  }
  std::ranges::sort(dates, {}, &TrustedDate::lead);
  const TrustedDate& lower = *dates[(dates.size() - 1) / 2];
  const TrustedDate& upper = *dates[dates.size() / 2];
  return lower.guaranteed_error < upper.guaranteed_error ? lower : upper;
}

/// Keeps the dates whose dates the network cannot refute.
Dates drop_the_implausible(std::span<TrustedDate> all) {
  Dates dates;
  std::vector<double> rates;
  std::vector<Duration> distances;
  for (TrustedDate& date : all) {
    dates.push_back(&date);
    distances.push_back(date.guaranteed_error);
    if (date.lead_rate) rates.push_back(*date.lead_rate);
  }
  const TrustedDate middle = middle_of(dates);
  // The middle date must not refute the rest by claiming to be next to the source.
  std::ranges::sort(distances);
  const Duration distance = std::max(middle.guaranteed_error, distances[(all.size() - 1) / 2]);
  // Of two rates, neither is the median.
  const auto usual_rate = rates.size() >= 3 ? std::optional(median_of(rates)) : middle.lead_rate;
  std::erase_if(dates, [&](TrustedDate* one) {
    one->lead = middle.lead + without_leap_second(one->lead - middle.lead);
    const double reach = to_seconds(one->guaranteed_error + distance);
    const bool off =
        abs(one->lead - middle.lead) > kAgreement + from_seconds(kMostUnevenness * reach);
    const bool drifts = one->lead_rate && usual_rate &&
                        std::abs(*one->lead_rate - *usual_rate) >
                            kRateAgreement + (4 * (one->rate_noise + middle.rate_noise));
    one->verdict = DateVerdict::kWrong;
    return off || drifts;
  });
  return dates;
}

}  // namespace

Duration correction_of(const RegionCorrections& corrections, const std::string& region) {
  const auto found = corrections.find(region);
  return found == corrections.end() ? 0ns : found->second;
}

void correct_regions(std::span<TrustedDate> dates, const RegionCorrections& recalled,
                     RegionCorrections& corrections) {
  if (dates.empty()) return;
  const Dates plausible = drop_the_implausible(dates);
  std::map<std::string, Dates> by_region;
  for (TrustedDate* date : plausible) by_region[date->region].push_back(date);
  if (by_region.empty()) return;
  RegionCorrections held = corrections;
  held.insert(recalled.begin(), recalled.end());

  // Only differences between regions matter. The region nearest to the source keeps its correction,
  // since regions without a trusted clock hang from there.
  const TrustedDate* nearest = std::ranges::min(plausible, {}, [](const TrustedDate* one) {
    return std::pair(one->suspect, one->guaranteed_error);
  });
  const Duration base = nearest->lead - correction_of(held, nearest->region);

  for (auto& [region, local] : by_region) {
    const Duration standing = base + correction_of(held, region);
    std::erase_if(local, [&](const TrustedDate* one) {
      return one->suspect && held.contains(one->region) && abs(one->lead - standing) > kAgreement;
    });
    if (local.empty()) continue;
    // Of two dates that disagree, the one that moves the region less is believed.
    std::vector<Duration> leads;
    for (const TrustedDate* one : local) leads.push_back(one->lead);
    if (leads.size() % 2 == 0) leads.push_back(standing);
    const Duration lead = median_of(leads);
    for (TrustedDate* one : local) {
      if (abs(one->lead - lead) <= 2 * kAgreement) one->verdict = DateVerdict::kUsed;
    }
    // One region's dates have nothing to be compared with.
    if (by_region.size() > 1) corrections[region] = lead - base;
  }
}

}  // namespace lockstep
