#pragma once

// What a source tells the wall of each leg of its input. It is apart from the code that counts it,
// so that telemetry need not depend on that.

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

namespace lockstep {

/// The indicators of ETSI TR 101 290 V1.4.1 that a source counts: those of priorities 1 and 2, but
/// for PCR accuracy, which only a stream of constant rate has.
enum class StreamError : std::uint8_t {
  kSyncLoss,
  kSyncByte,
  kPat,
  kContinuity,
  kPmt,
  kPid,
  kTransport,
  kCrc,
  kPcrRepetition,
  kPcrDiscontinuity,
  kPts,
  kCat,
};

/// In the order of StreamError, for metrics and logs.
inline constexpr std::array<std::string_view, 12> kStreamErrorNames{
    "sync_loss",      "sync_byte",         "pat", "continuity", "pmt", "pid", "transport", "crc",
    "pcr_repetition", "pcr_discontinuity", "pts", "cat"};

/// How often each has happened, in that order.
using StreamErrors = std::array<std::uint64_t, kStreamErrorNames.size()>;

/// The name under which a feed's `slate` is listed after its legs, while it is on air.
inline constexpr std::string_view kSlateLeg = "slate";

/// One of the URLs in a source's `input`.
struct LegStatus {
  /// The URL without its options.
  std::string name;
  bool receiving = false;
  /// It has brought nothing for a second while another leg did.
  bool is_down = false;
  /// The feed has had pictures, and for a second this leg has brought only padding, sound or
  /// tables.
  bool lacks_pictures = false;
  /// It is not merged with the leg on air, so it cannot fill their holes.
  bool is_fallback = false;
  /// It has lost a datagram in the last ten seconds.
  bool is_losing = false;
  /// It is a slate or a file that loops.
  bool is_slate = false;
  /// It is that, and is what is on air.
  bool plays_slate = false;
  std::uint64_t datagrams = 0;
  /// As far as its transport tells.
  std::uint64_t lost_datagrams = 0;
  /// In the stream as this leg brought it, before any merging.
  StreamErrors errors{};

  /// What to tell the operator after "the leg NAME"; empty if all is well.
  [[nodiscard]] std::string_view trouble() const {
    if (is_down) return "brings nothing";
    if (lacks_pictures) return "brings no pictures";
    if (is_fallback)
      return "carries another stream, or is over 150 ms apart, so it is only a fallback";
    return is_losing ? "is losing packets" : "";
  }

  static auto fields(auto& self) {
    return std::tie(self.name, self.receiving, self.is_down, self.lacks_pictures, self.is_fallback,
                    self.is_losing, self.datagrams, self.lost_datagrams, self.errors,
                    self.plays_slate);
  }
};

inline bool is_slate_up(std::span<const LegStatus> legs) {
  return legs.size() > 1 && legs.back().name == kSlateLeg;
}

}  // namespace lockstep
