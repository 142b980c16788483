#include "core/clock/messages.h"

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Thirty years of uptime. With it, no sum of the times in a message overflows.
constexpr Duration kLongestUptime{1'000'000'000'000'000'000};
constexpr Duration kLongestPath = 10s;

bool within(Duration value, Duration limit) { return abs(value) <= limit; }
bool plausible_reading(LocalTime time) { return within(time.time_since_epoch(), kLongestUptime); }
bool plausible_line(const Line& line) { return line.plausible() && plausible_reading(line.at); }
bool plausible_span(float seconds) { return seconds >= 0 && seconds <= to_seconds(kLongestPath); }

bool plausible_link(const LinkReport& link) {
  return within(link.offset, 2 * kLongestUptime) && std::abs(link.rate) <= 2 * kLargestRate &&
         plausible_span(link.offset_noise) && plausible_span(link.rate_noise) &&
         plausible_span(link.first_round_trip) && plausible_span(link.bound);
}

}  // namespace

bool PathMemory::plausible() const {
  return first_round_trip >= 0ns && first_round_trip <= kLongestPath && round_trip >= 0ns &&
         round_trip <= kLongestPath && within(carry, kLongestPath) &&
         within(bias.value_or(0ns), kLongestPath);
}

bool ClockProbe::plausible() const {
  return plausible_reading(sent) && (!memory || memory->plausible()) &&
         (!reading ||
          (std::abs(reading->rate) <= kLargestRate && reading->standing <= ClockStanding::kSolved));
}

bool ClockReport::plausible() const {
  return region.size() <= kMaxNameBytes && plausible_line(mapping) &&
         within(region_correction, kLongestPath) && (!date || plausible_line(date->date)) &&
         links.size() <= kMostLinks && std::ranges::all_of(links, plausible_link);
}

bool Solution::plausible() const {
  return report_every >= 100ms && report_every <= 60s &&
         (!settled || (plausible_line(settled->mapping) && plausible_span(settled->rate_noise))) &&
         (!roster || roster->size() <= ClockReport::kMostLinks);
}

std::uint64_t fingerprint_of(ByteView message) {
  const Digest digest = digest_of(message);
  return Reader(digest).take<std::uint64_t>();
}

std::uint32_t name_of(const Roster& roster) {
  return static_cast<std::uint32_t>(fingerprint_of(encode(roster)));
}

}  // namespace lockstep
