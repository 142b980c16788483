#include "core/marks/constant_rate.h"

#include <algorithm>
#include <cstdlib>

namespace lockstep {
namespace {

using Pace = Marks::Pace;

/// The standard asks for one every 100 ms.
constexpr StreamTime kLongestWithoutPcr = 2s;
/// Packets lead their picture's DTS by what the decoder buffers. More means that the PCR jumped.
constexpr StreamTime kMostStray = 3s;

/// A muxer that keeps a rate pads a short picture, and puts PCRs inside a long one.
bool looks_constant(const FrameFacts& frame) {
  return frame.has_null_packets ||
         (frame.pcr && std::ranges::count(frame.pcrs, frame.pcr->pid, &FrameFacts::Pcr::pid) > 1);
}

}  // namespace

std::optional<Pace> ConstantRate::advance(const FrameFacts& frame, std::uint32_t stamp) {
  heard = heard.value_or(stamp);
  if (std::chrono::abs(stamps_apart(*heard, stamp)) > kLongestWithoutPcr) {
    *this = {.is_constant = false, .credit = 0, .heard = stamp};
  }
  if (!pcr && frame.starts_pes && !looks_constant(frame)) is_constant = false;
  has_hole |= frame.follows != Break::kNothing || frame.traits.damaged;

  // Where the last PCR lies, counted in packets from this frame's first.
  std::int64_t place = pcr ? -std::int64_t{pcr->packets} : 0;
  for (const FrameFacts::Pcr& next : frame.pcrs) {
    if (pcr && next.pid != pcr->pid) continue;
    if (pcr && !has_hole) judge(ts::ticks_between(pcr->ticks, next.ticks), next.packets - place);
    pcr = next;
    place = next.packets;
    heard = stamp;
    has_hole = frame.traits.damaged;
  }
  if (pcr) pcr->packets = (frame.bytes / ts::kPacketBytes) - place;

  if (!is_constant) lead.reset();
  if (!is_constant) return std::nullopt;
  if (!pcr || packet_time == 0) return Pace{.stamp = stamp};
  const Pace from_pcr{.stamp = pcr->stamp(), .packet_time = packet_time};
  const std::uint32_t start = from_pcr.stamp_at(-place);
  if (!lead || std::chrono::abs(stamps_apart(stamp, start - *lead)) > kMostStray) {
    lead = start - stamp;
  }
  return Pace{.stamp = start - *lead, .packet_time = packet_time};
}

void ConstantRate::judge(ts::Ticks ticks, std::int64_t packets) {
  const std::int64_t elapsed = ticks * Pace::kUnitsInTick;
  const std::int64_t measured = elapsed / std::max<std::int64_t>(packets, 1);
  const bool is_plausible = measured > 0 && measured <= Pace::kLongestPacketTime;
  if (is_plausible && packet_time == 0) {
    packet_time = measured;
    return;
  }
  const std::int64_t expected = std::min<std::int64_t>(packets, INT32_MAX) * packet_time;
  const bool fits = is_plausible && std::abs(elapsed - expected) <= packet_time / 2;
  credit = std::clamp<int>(credit + (fits ? 1 : -kPenalty), 0, kFullCredit);
  if (credit == 0 || credit == kFullCredit) is_constant = credit != 0;
  // One PCR that is off, as after an unseen loss, does not change the rate.
  if (is_plausible && (fits || credit < kFullCredit - kPenalty)) packet_time = measured;
}

}  // namespace lockstep
