#pragma once

#include "core/feed/playout.h"
#include "core/source/source.h"
#include "core/tree/downstream.h"
#include "core/tree/upstream.h"

namespace lockstep {

/// A view of a node's insides, for describing it.
struct NodeParts {
  const TreeContext& context;
  const Scout& scout;
  const Upstream& upstream;
  const Downstream& downstream;
  /// Null but at an edge.
  const Playout* playout;
  /// Null but at a source.
  const Source* source;
};

}  // namespace lockstep
