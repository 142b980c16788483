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

using Witnesses = std::vector<DateWitness*>;

/// The median witness, or of two the one that is nearer to the source. Suspects count last.
const DateWitness& middle_of(Witnesses witnesses) {
  if (!std::ranges::all_of(witnesses, &DateWitness::suspect)) {
    std::erase_if(witnesses, [](const DateWitness* one) { return one->suspect; });
  }
  std::ranges::sort(witnesses, {}, &DateWitness::lead);
  const DateWitness& lower = *witnesses[(witnesses.size() - 1) / 2];
  const DateWitness& upper = *witnesses[witnesses.size() / 2];
  return lower.guaranteed_error < upper.guaranteed_error ? lower : upper;
}

/// Keeps the witnesses whose dates the network cannot refute.
Witnesses drop_the_implausible(std::span<DateWitness> all) {
  Witnesses witnesses;
  std::vector<double> rates;
  for (DateWitness& witness : all) {
    witnesses.push_back(&witness);
    if (witness.lead_rate) rates.push_back(*witness.lead_rate);
  }
  const DateWitness middle = middle_of(witnesses);
  // Of two rates, neither is the median.
  const auto usual_rate = rates.size() >= 3 ? std::optional(median_of(rates)) : middle.lead_rate;
  std::erase_if(witnesses, [&](DateWitness* one) {
    one->lead = middle.lead + without_leap_second(one->lead - middle.lead);
    const double reach = to_seconds(one->guaranteed_error + middle.guaranteed_error);
    const bool off =
        abs(one->lead - middle.lead) > kAgreement + from_seconds(kMostUnevenness * reach);
    const bool drifts = one->lead_rate && usual_rate &&
                        std::abs(*one->lead_rate - *usual_rate) >
                            kRateAgreement + (4 * (one->rate_noise + middle.rate_noise));
    one->verdict = DateVerdict::kWrong;
    return off || drifts;
  });
  return witnesses;
}

}  // namespace

Duration correction_of(const RegionCorrections& corrections, const std::string& region) {
  const auto found = corrections.find(region);
  return found == corrections.end() ? 0ns : found->second;
}

void correct_regions(std::span<DateWitness> witnesses, RegionCorrections& corrections) {
  if (witnesses.empty()) return;
  const Witnesses plausible = drop_the_implausible(witnesses);
  if (plausible.empty()) return;
  std::map<std::string, Witnesses> by_region;
  for (DateWitness* witness : plausible) by_region[witness->region].push_back(witness);

  // Only differences between regions matter. The region nearest to the source keeps its correction,
  // since regions without a trusted clock hang from there.
  const DateWitness* nearest = std::ranges::min(plausible, {}, [](const DateWitness* one) {
    return std::pair(one->suspect, one->guaranteed_error);
  });
  const Duration base =
      middle_of(by_region[nearest->region]).lead - correction_of(corrections, nearest->region);

  for (auto& [region, local] : by_region) {
    if (const auto held = corrections.find(region); held != corrections.end()) {
      std::erase_if(local, [&](const DateWitness* one) {
        return one->suspect && abs(one->lead - base - held->second) > kAgreement;
      });
    }
    if (local.empty()) continue;
    const Duration lead = middle_of(local).lead;
    for (DateWitness* one : local) {
      if (abs(one->lead - lead) <= 2 * kAgreement) one->verdict = DateVerdict::kUsed;
    }
    corrections[region] = lead - base;
  }
}

}  // namespace lockstep
