#pragma once

// Some worlds lose a frame in a few seeds of a hundred, and any change to the protocol draws their
// packets' fates afresh. A test of one seed would then pass or fail by chance, so it judges a rate.

#include <gtest/gtest.h>

#include "lab/check/summary.h"
#include "lab/sim/simulation.h"

namespace lockstep::lab {

/// Sanitizers make a world fifteen times as slow and change no outcome, so one seed does for them.
constexpr int seeds_to_run([[maybe_unused]] int seeds) {
#ifdef __SANITIZE_ADDRESS__
  return 1;
#else
  return seeds;
#endif
}

/// Of eight seeds, at most two may lose a few frames or be a little slow to recover, and none may
/// break any other promise. A world that breaks in 5% of seeds fails this once in 170 changes, and
/// one that breaks in half of them fails it six times in seven.
inline void expect_kept_in_most_seeds(const std::string& file, std::vector<std::string> overrides) {
  std::vector<Report> reports;
  overrides.emplace_back();
  for (int seed = 1; seed <= seeds_to_run(8); ++seed) {
    overrides.back() = "seed=" + std::to_string(seed);
    reports.push_back(
        simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + file, overrides))));
    EXPECT_LE(reports.back().missed_at_worst_edge, 12) << to_text(reports.back());
    EXPECT_LE(reports.back().recovery_ms.value_or(0), 4000) << to_text(reports.back());
    for (const Breach& breach : reports.back().breaches) {
      EXPECT_TRUE(breach.kind == "missed" || breach.kind == "slow_recovery")
          << to_text(reports.back());
    }
  }
  EXPECT_LE(std::ranges::count(reports, false, &Report::promises_kept), 2) << summarize(reports);
}

}  // namespace lockstep::lab
