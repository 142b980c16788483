#pragma once

#include "core/fanout/fanout.h"
#include "core/feed/playout.h"
#include "core/pull/puller.h"
#include "core/source/source.h"

namespace lockstep {

/// A view of a node's insides, for describing it.
struct NodeParts {
  const TreeContext& context;
  const Scout& scout;
  const Puller& puller;
  const Fanout& fanout;
  /// Null but at an edge.
  const Playout* playout;
  /// Null but at a source.
  const Source* source;
};

}  // namespace lockstep
