#pragma once

// Runs a world of one source, one relay and its edges on real processes.

#include "lab/real/rig.h"

namespace lockstep::lab {

struct Outcome {
  Report report;
  std::vector<std::uint64_t> missed_by_stand_ins;
};

/// The relay also serves a Crowd of `stand_ins`, which lose `loss` of their packets.
Outcome try_lockstep(const World& world, const RigOptions& options, size_t stand_ins, double loss);
/// srt-live-transmit as source and edges, and srt-gateway between them, all unencrypted.
Outcome try_srt(const World& world, RigOptions options);

}  // namespace lockstep::lab
