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

#include <array>
#include <deque>
#include <optional>

#include "core/base/identity.h"
#include "core/base/time.h"

namespace lockstep {

/// What one packet says of another clock's offset.
struct Bound {
  /// What the peer remembers of that packet's direction.
  enum class Before : std::uint8_t {
    /// It was clear, and the other had a queue as long as there is now.
    kTheClearOne,
    kNoQueue,
    kQueued,
  };

  Duration offset{};
  Before before = Before::kNoQueue;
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

  /// `bounds` are on this node's offset from feed time.
  void add(LocalTime now, NodeId peer, const Bounds& bounds);
  /// Nothing while there is too little to go by, or both directions may have a queue.
  [[nodiscard]] const std::optional<Fix>& fix() const { return fix_; }
  /// The peer that all bounds came from, if there is only one.
  [[nodiscard]] std::optional<NodeId> only_peer() const { return ends_[0].only_peer(); }
  /// Whether every packet in one direction or the other has met a queue.
  [[nodiscard]] bool is_wide() const;
  /// Whether packets would have come well before their floors allow, if `offset` were true.
  [[nodiscard]] bool rules_out(Duration offset) const;

  /// Whether the gap is more than jitter explains, and no direction has proved clear yet.
  [[nodiscard]] bool awaits_clear_direction() const;

 private:
  /// The tightest upper bounds of two different peers.
  class Tightest {
   public:
    void add(NodeId peer, Bound bound);
    void add(const Tightest& other);
    [[nodiscard]] Duration first() const { return held_[0].bound.offset; }
    /// Ignores the tightest peer if there is another, since one may be wrong or lying.
    [[nodiscard]] Duration shared() const { return second().offset; }
    [[nodiscard]] std::optional<NodeId> only_peer() const {
      return held_[1].peer ? std::nullopt : held_[0].peer;
    }
    [[nodiscard]] Bound::Before before() const {
      return std::max(held_[0].bound.before, second().before);
    }

   private:
    struct Held {
      std::optional<NodeId> peer;
      Bound bound{Duration::max()};
    };

    [[nodiscard]] const Bound& second() const {
      return (held_[1].peer ? held_[1] : held_[0]).bound;
    }

    std::array<Held, 2> held_;
  };
  /// The greatest offset, and the least with its sign changed, so that both are upper bounds.
  using Ends = std::array<Tightest, 2>;
  struct Slot {
    LocalTime began;
    Ends ends;
  };

  [[nodiscard]] std::optional<Fix> judge() const;
  [[nodiscard]] bool is_floor(size_t end, Duration near, std::ptrdiff_t needed) const;

  std::deque<Slot> slots_;
  /// Of all slots together.
  Ends ends_;
  std::optional<Fix> fix_;
};

}  // namespace lockstep
