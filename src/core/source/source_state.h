#pragma once

// The states of a Source, and who may sign a frame. Only two classes ever do.
//
// - Claiming or Leading: the Publisher signs the frames of this source's own epoch, and asks the
//   Gate for each (source_lease.h). To lead is not yet to hold the lease.
// - Following: the SpareSigner signs spares under another source's epoch, while this one is hot
//   (standing.h), and until just after the term of that leader's last beacon, unless it is fenced.
// - Resuming: nobody signs, since the epoch is the last program's.
//
// Every source starts by following. Only Source::take_lead() and follow() change whether it leads,
// which the node's other parts read in TreeContext::leading.

#include <variant>

#include "core/source/start.h"

namespace lockstep {

/// The source draws the feed as a relay does, until LeaderWatch finds a reason to lead.
struct Following {
  /// Since when the source has known that its input is the feed's stream.
  LocalTime same_bytes_since = kNever;
};

/// The program before an upgrade led, so this one leads as soon as it has a clock and input.
struct Resuming : Following {
  /// Any later, the other source may have taken over, and this one merely follows.
  LocalTime until;
  /// The last program has passed no input on, so ours must join on to the feed exactly.
  bool needs_next_picture = false;
};

/// The source has an epoch of its own, until it sees a higher one.
struct Leading {
  PreviousEpoch previous;
  /// Some node holds a record that only a higher epoch of ours would supersede.
  bool must_move_above = false;
};

/// The epoch begins with a cut, and no node has been heard to follow it yet. If none is soon, this
/// source may be cut off, and would come back to make every edge wait for a keyframe. So it goes
/// back to following the epoch `before`. To a node that did see the claim, it is as if it had died.
struct Claiming : Leading {
  SignedEpoch before;
  LocalTime since;
};

using SourceState = std::variant<Following, Resuming, Claiming, Leading>;

}  // namespace lockstep
