// The switches in /matches.json: before each, which edges have it, and after it, their receipts.
#pragma once

#include "app/record/json.h"
#include "app/status/snapshot.h"
#include "core/control/switches.h"

namespace lockstep {

class SwitchBoard {
 public:
  /// Those within an hour of now, by a source with a plan. Of the one whose `id` is `chosen` it
  /// lists many edges, and of the others the worst few.
  Json json(const Snapshots& feeds, const std::string& chosen);

 private:
  std::shared_ptr<const Decisions> read_from_;
  SwitchedEdges switches_;
};

}  // namespace lockstep
