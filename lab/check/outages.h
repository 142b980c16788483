#pragma once

#include "lab/check/record.h"

namespace lockstep::lab {

/// A time in which no chain of working nodes and links joined an edge to a source with input.
struct Outage {
  TrueTime begin{};
  TrueTime end = kEndOfTime;
  /// How long after the end the edge may take to play again.
  Duration grace{};
  /// Nothing at all could get through, as opposed to too little.
  bool total = false;

  [[nodiscard]] bool excuses(TrueTime deadline) const {
    return deadline >= begin && deadline < end + grace;
  }
};

/// Whether `fault`, while it lasts, takes the link between two nodes outside the promises.
bool breaks_link(const World& world, const Fault& fault, NodeIndex one, NodeIndex other);

/// Whether it stops the link's traffic, which some faults do without excusing a frame.
bool blocks_link(const World& world, const Fault& fault, NodeIndex one, NodeIndex other);

/// Each node's outages, in order. They follow from the faults, and from which source led.
std::vector<std::vector<Outage>> find_outages(const Record& record);

}  // namespace lockstep::lab
