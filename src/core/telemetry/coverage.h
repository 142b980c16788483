// A site has delivered a frame if any of its hosts has. Every host dates a frame by the capture
// time that the source signed, and names it by the same number, so their accounts can be laid over
// each other exactly, once all dates are on one `Dating`. The report and the wall both use this,
// and so cannot disagree.
#pragma once

#include <set>
#include <vector>

#include "core/telemetry/entry.h"

namespace lockstep {

/// The part of `entry` whose frames were captured in [from, to), taking them as evenly spaced.
Entry cut(Entry entry, UtcTime from, UtcTime to);

/// What one boot of one host played and missed, or several together.
struct Coverage {
  std::vector<Entry> played;
  std::vector<Entry> gaps;

  /// Takes an entry of either kind, as runs without holes.
  void add(const Entry& entry);
};

/// Epochs, the earlier first, that count on from each other, as one host has seen by playing both.
/// Otherwise one number may name two pictures, and only times can be compared.
using Successions = std::set<std::pair<Epoch, Epoch>>;
Successions successions_in(const std::vector<Coverage>& parts);

/// The parts of `entries` that `covers` lacks. Both are in order of time.
std::vector<Entry> without(const std::vector<Entry>& entries, const std::vector<Entry>& covers,
                           const Successions& successions);

/// Each frame once: played if any part played it, and otherwise a gap if any part logged one. Both
/// lists are in order of time.
Coverage overlay(std::vector<Coverage> parts);

}  // namespace lockstep
