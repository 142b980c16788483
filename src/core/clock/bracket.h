#pragma once

// Finds feed time for a node that restarts behind a queue.
//
// No packet is quicker than its path's floor. So each one that comes from a locked peer sets a
// least value for this node's offset, and each one that reaches such a peer sets a greatest. Taken
// over all paths, the tightest of these bounds leave out jitter and the peers' own queues. The gap
// between them is the queue on this node's line.
//
// If the gap is wide, the truth is at one end of it, or at neither. Packets in a clear direction
// come back to their bound again and again, while a queue wanders. That is a judgement, and it is
// made here once, because every path has the same queue and would make the same mistake.

#include <deque>
#include <optional>
#include <vector>

#include "core/base/identity.h"
#include "core/base/time.h"

namespace lockstep {

/// Of a satellite line's delay.
inline constexpr Duration kLargestStep = 20ms;

/// What one packet says of another clock's offset.
struct Bound {
  /// What the peer remembers of that packet's direction.
  enum class Before : std::uint8_t {
    /// This direction was clear, and the other had a queue at rest that gave the present round
    /// trip.
    kTheClearOne,
    /// Likewise, but that queue was moving or had another length. It may have gone, on a new route.
    kOppositeAQueue,
    kNoQueue,
    kQueued,
    /// The route's delay keeps stepping, by the same both ways or not. A steady delay may then be a
    /// step, and does not show that the direction is clear.
    kSteppedEvenly,
    kStepped,
  };

  Duration offset{};
  Before before = Before::kNoQueue;
  /// The mean wait that the peer remembers of the path.
  Duration jitter{};
  /// How far above its floor it last saw that direction.
  Duration height{};
};

/// What the two packets of an exchange say.
struct Bounds {
  Bound least;
  Bound most;
};

class Bracket {
 public:
  struct Fix {
    Duration offset{};
    /// How far it may be from the truth, if the judgement is right.
    Duration doubt{};
  };

  struct Reading {
    /// All that the bounds leave possible.
    Fix gap;
    /// The end of the gap that has proved clear, or else the gap.
    Fix fix;
    /// Where the truth may well lie: at the end of a direction that had no queue, or anywhere in
    /// the gap if nothing speaks of a queue. These are no judgement, and only check other
    /// evidence.
    std::vector<Fix> likely;
    /// Neither direction has moved as a queue does, so the gap may be a route's.
    bool is_at_rest = false;
    /// Both rest where running clocks last saw them, so `fix` is no judgement.
    bool is_as_last_seen = false;
  };

  /// `bounds` are on this node's offset from feed time.
  void add(LocalTime now, NodeId peer, const Bounds& bounds);
  /// For a timeline that is so much ahead.
  void shift(Duration by);
  /// Nothing unless `parent` or two other peers have given bounds of late. `by_oscillator` is what
  /// is left of the node's last sure time, if it has had one.
  [[nodiscard]] std::optional<Reading> read(LocalTime now, std::optional<NodeId> parent,
                                            std::optional<Fix> by_oscillator = {});
  /// All that the latest bounds leave possible, with no judgement.
  [[nodiscard]] std::optional<Fix> gap() const;

 private:
  struct Sample {
    LocalTime at;
    NodeId peer;
    Bounds bounds;
  };
  struct End;
  /// One direction has moved while the other stayed calm, and these are their levels since.
  struct Move {
    LocalTime at;
    bool is_most_calm = false;
    Duration calm{};
    Duration moved{};
  };

  /// Gives the time once a move has ended in a long rest.
  std::optional<Fix> follow_move(const End& most, const End& least);
  void read_as_last_seen(Reading& reading, bool may_fix) const;

  std::deque<Sample> samples_;
  std::optional<Move> move_;
};

}  // namespace lockstep
