// A site has delivered a frame if any of its hosts has. Every host dates a frame by the capture
// time that the source signed, and names it by the same number, so their accounts can be laid over
// each other exactly. The report and the wall both use this, and so cannot disagree.
#pragma once

#include <vector>

#include "core/telemetry/entry.h"

namespace lockstep {

/// The part of `entry` whose frames were captured in [from, to), taking them as evenly spaced.
Entry cut(Entry entry, UtcTime from, UtcTime to);

/// The parts of `entries` that `covers` lacks. Both are in order of time.
std::vector<Entry> without(const std::vector<Entry>& entries, const std::vector<Entry>& covers);

/// What one run of one process played and missed, or several together.
struct Coverage {
  std::vector<Entry> played;
  std::vector<Entry> gaps;

  /// Takes an entry of either kind, as runs without holes.
  void add(const Entry& entry);
};

/// Each frame once: played if any part played it, and otherwise a gap if any part logged one. Both
/// lists are in order of time.
Coverage overlay(std::vector<Coverage> parts);

}  // namespace lockstep
