#pragma once

// Finds out from its PCRs whether a stream has a constant rate, and if so gives each packet a time.
// The source does this and signs the result, so that edges cut and stamp a paced output alike
// whatever they missed (egress/pacer.h).
//
// So that a decoder's first datagrams are full too, a new stream counts as constant from the start
// if its first picture looks so.

#include "core/marks/frame_facts.h"

namespace lockstep {

struct ConstantRate {
  /// Moves on to `frame`, whose RTP stamp is `stamp`. Nothing if the rate varies.
  std::optional<Marks::Pace> advance(const FrameFacts& frame, std::uint32_t stamp);
  /// It has seen enough of the stream that another source's first guess should not replace it.
  [[nodiscard]] bool is_settled() const { return !is_constant || credit == kFullCredit; }

  static constexpr std::uint8_t kFullCredit = 16;
  /// What a PCR that is off costs. Each that is right earns 1.
  static constexpr std::uint8_t kPenalty = 4;

  bool is_constant = true;
  std::uint8_t credit = kPenalty;
  /// The last PCR, with how many packets have come since, itself included.
  std::optional<FrameFacts::Pcr> pcr;
  /// The stamp of that PCR's frame, or of the first frame.
  std::optional<std::uint32_t> heard;
  /// Some of those packets may have been lost.
  bool has_hole = false;
  /// As in Marks::Pace.
  std::uint32_t packet_time = 0;
  /// How far the PCR is ahead of the packets' stamps.
  std::optional<std::uint32_t> lead;

  static auto fields(auto& self) {
    return std::tie(self.is_constant, self.credit, self.pcr, self.heard, self.has_hole,
                    self.packet_time, self.lead);
  }

 private:
  void judge(ts::Ticks ticks, std::int64_t packets);
};

}  // namespace lockstep
