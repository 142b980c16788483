#pragma once

// Runs a world of one source, its relays and their edges on real processes.

#include "bench/cost/crowd.h"

namespace lockstep::lab {

struct Outcome {
  Report report;
  CrowdReport crowd;
  /// The share of a core that one child takes at the floor.
  double floor = 0;
};

Outcome try_lockstep(const World& world, const RigOptions& options);
/// The relays also serve a Crowd of `stand_ins`, which lose `loss` of their packets. The floor is
/// timed meanwhile, so that both meet the same machine.
Outcome try_crowd(const World& world, RigOptions options, Segmenter segmenter, size_t stand_ins,
                  double loss);
/// srt-live-transmit as source and edges, and srt-gateway between them, all unencrypted.
Outcome try_srt(const World& world, RigOptions options);

}  // namespace lockstep::lab
