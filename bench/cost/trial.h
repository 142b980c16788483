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
/// srt-live-transmit as source and edges, and srt-gateway between them, all unencrypted. Each
/// world has one feed. They run side by side, and their roles' costs and missed frames are added
/// up.
Outcome try_srt(std::span<const World> worlds, const RigOptions& options);

}  // namespace lockstep::lab
