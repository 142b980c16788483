#include "core/clock/messages.h"

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Thirty years of uptime. With it, no sum of the times in a message overflows.
constexpr Duration kLongestUptime{1'000'000'000'000'000'000};
constexpr Duration kLongestPath = kUnknownError;

bool within(Duration value, Duration limit) { return abs(value) <= limit; }
bool plausible_reading(LocalTime time) { return within(time.time_since_epoch(), kLongestUptime); }
bool plausible_line(const Line& line) { return line.plausible() && plausible_reading(line.at); }
bool plausible_span(double seconds) { return seconds >= 0 && seconds <= to_seconds(kLongestPath); }
bool plausible_delays(const Delays& delays) {
  return plausible_span(std::abs(delays.outward)) && plausible_span(std::abs(delays.back));
}

bool plausible_link(const LinkReport& link) {
  return within(link.offset, 2 * kLongestUptime) && std::abs(link.rate) <= 2 * kLargestRate &&
         plausible_span(link.offset_noise) && plausible_span(link.rate_noise) &&
         plausible_span(link.round_trip) && plausible_span(link.bound);
}

}  // namespace

bool is_plausible(const Measurement& measured) {
  return plausible_line(measured.mapping) && plausible_span(to_seconds(measured.error)) &&
         plausible_span(to_seconds(measured.unevenness)) && plausible_span(measured.drift) &&
         within(measured.guaranteed_error, kLongestUptime);
}

bool ClockLoan::names_clock() const {
  return serial != 0 && offset >= -kLongestUptime && offset <= kLongestUptime;
}

PathMemory PathMemory::seen_from_peer() const {
  PathMemory seen = *this;
  std::swap(seen.floors.outward, seen.floors.back);
  if (seen.detour) std::swap(seen.detour->outward, seen.detour->back);
  std::swap(seen.queues.outward, seen.queues.back);
  std::swap(seen.queues.last.outward, seen.queues.last.back);
  if (bias) seen.bias = -*bias;
  return seen;
}

bool PathMemory::plausible() const {
  return plausible_delays(floors) && plausible_delays(detour.value_or(floors)) &&
         plausible_span(jitter) && plausible_span(queues.longest) &&
         plausible_delays(queues.last) && within(bias.value_or(0ns), kLongestPath);
}

bool ClockProbe::plausible() const {
  return plausible_reading(sent) && (!memory || memory->plausible()) &&
         (!reading || (std::abs(reading->rate) <= kLargestRate && plausible_span(reading->error) &&
                       reading->standing <= ClockStanding::kSolved));
}

bool ClockReport::plausible() const {
  return region.size() <= kMaxNameBytes && plausible_line(mapping) &&
         within(region_correction.value_or(0ns), kLongestPath) &&
         (!date || plausible_line(date->date)) && links.size() <= kMostLinks &&
         std::ranges::all_of(links, plausible_link);
}

bool Solution::plausible() const {
  return report_every >= 100ms && report_every <= 60s &&
         (!settled || is_plausible(settled->measured)) &&
         (!roster || roster->size() <= ClockReport::kMostLinks);
}

Bytes routed_message_of(ClockReport report) {
  Bytes message = encode_message(ClockMessage::kReport, report);
  while (message.size() > kRoutedMessageBytes && !report.links.empty()) {
    report.links.pop_back();
    message = encode_message(ClockMessage::kReport, report);
  }
  return message;
}

std::uint32_t name_of(const Roster& roster) {
  // Only the fields that every release has take part, so that all give a roster one name.
  Bytes listed;
  for (const Contact& contact : roster) Writer(listed).raw(encode(contact.id, contact.address));
  const Digest digest = digest_of(listed);
  return Reader(digest).take<std::uint32_t>();
}

}  // namespace lockstep
