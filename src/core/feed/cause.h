#pragma once

// Why an edge skips a frame, or has none to play. Operators choose a cure by these words, so each
// names the part that is at fault: the encoder's side, the source, the network or this host.

#include <cstdint>
#include <string_view>

namespace lockstep {

enum class Cause : std::uint8_t {
  kOffAir,
  kNoInput,
  kDamaged,
  kSourceSilent,
  kSourceChanged,
  /// The cause of the only gaps that repeat a number.
  kNumberUsed,
  kShortened,
  kCutOff,
  kNotReceived,
  kJoining,
  kUnlocked,
  kTooLate,
  kWritesQueued,
  /// A line on its way has room only for feeds that come before it in the operator's order.
  kGaveWay,
  kNoLease,
};

/// Whether it lies with this edge or its line, so that other edges may be playing.
constexpr bool is_local(Cause cause) {
  return cause == Cause::kCutOff || cause == Cause::kNotReceived || cause == Cause::kJoining ||
         cause == Cause::kUnlocked || cause == Cause::kTooLate || cause == Cause::kWritesQueued ||
         cause == Cause::kGaveWay;
}

constexpr std::string_view to_string(Cause cause) {
  switch (cause) {
    case Cause::kOffAir:
      return "off air";
    case Cause::kNoInput:
      return "no input at the source";
    case Cause::kDamaged:
      return "damaged before the source";
    case Cause::kSourceSilent:
      return "no word from the source";
    case Cause::kSourceChanged:
      return "the source restarted or changed";
    case Cause::kNumberUsed:
      return "another source had used its number";
    case Cause::kShortened:
      return "the latency was shortened";
    case Cause::kCutOff:
      return "cut off from the feed";
    case Cause::kNotReceived:
      return "not received in time";
    case Cause::kJoining:
      return "the edge was still joining";
    case Cause::kUnlocked:
      return "the clock is not locked";
    case Cause::kTooLate:
      return "this host woke too late";
    case Cause::kWritesQueued:
      return "the edge had too much to write at once";
    case Cause::kGaveWay:
      return "gave way to other feeds";
    case Cause::kNoLease:
      return "the source lacks the lease";
  }
  return {};
}

}  // namespace lockstep
