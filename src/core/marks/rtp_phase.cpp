#include "core/marks/rtp_phase.h"

#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// A phase holds for 2^17 ticks of the DTS. The grid's lines are 2^8 apart, as a byte wraps.
constexpr unsigned kPeriodBits = 17;

std::uint32_t ticks_in(Duration span) { return static_cast<std::uint32_t>(span / 1us * 9 / 100); }

std::optional<std::uint32_t> dts_of(const Frame& frame) {
  const std::optional<ts::Ticks> stamp = ts::picture_stamp(frame.bytes);
  if (!stamp) return std::nullopt;
  return static_cast<std::uint32_t>(*stamp / (ts::kTicksPerSecond / 90'000));
}

}  // namespace

RtpPhase next_rtp_phase(RtpPhase last, const Frame& frame) {
  const std::optional<std::uint32_t> dts = dts_of(frame);
  if (!dts) return last;
  const auto period = static_cast<std::uint8_t>(*dts >> kPeriodBits);
  if (period == last.period) return last;
  const auto measured =
      static_cast<std::uint8_t>(ticks_in(frame.capture.time_since_epoch()) - *dts);
  return {.period = period, .now = last.next, .next = measured};
}

std::uint32_t rtp_stamp(const Frame& frame) {
  const std::uint32_t capture = ticks_in(frame.capture.time_since_epoch());
  const std::optional<std::uint32_t> dts = dts_of(frame);
  const auto to_nearest_line =
      static_cast<std::int8_t>(dts ? *dts + frame.rtp_phase.now - capture : 0);
  return capture + to_nearest_line + ticks_in(frame.latency);
}

}  // namespace lockstep
