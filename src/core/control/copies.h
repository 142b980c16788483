#pragma once

// Edges hold no log, so a set with one server would lose it with that disk. A source that hears
// fewer than two other servers leaves a sealed copy with a few of its edges, which give it back to
// any source that is behind.
//
// For an only server, those edges stand in for the other servers. A change is confirmed once one of
// them has it, and after a start the source decides nothing until it has heard them all.

#include "core/control/own_view.h"
#include "core/control/voter.h"

namespace lockstep {

class Copies {
 public:
  Copies(Neighbourhood& around, const DecisionLog& log, Voter& voter)
      : around_(around), log_(log), voter_(voter) {}

  /// Call it a few times a second, while no other server lacks the head.
  void leave(LocalTime now);
  /// The entries of one that an edge has given back, unless it is false or of no use.
  std::vector<SignedEntry> open(NodeId edge, ByteView letter);
  void forget(NodeId edge) { left_.erase(edge); }

  /// The edges that were left a copy and have not shown since this server started that they have
  /// nothing later.
  [[nodiscard]] std::vector<Keeper> unheard() const;
  /// Nothing once any of them has the log up to there.
  [[nodiscard]] std::vector<Keeper> awaited(const Position& entry) const;
  void tick();

 private:
  struct Left {
    Position sent;
    Position received;
    bool was_given_back = false;
  };

  [[nodiscard]] std::optional<Position> position_of(const std::string& edge) const;
  [[nodiscard]] std::vector<Keeper> holders() const;
  void choose_holders(LocalTime now);
  /// Nothing if it is too long for an edge.
  [[nodiscard]] std::optional<SealedLog> sealed() const;

  Neighbourhood& around_;
  const DecisionLog& log_;
  Voter& voter_;
  std::map<NodeId, Left> left_;
  std::set<std::string> heard_;
};

}  // namespace lockstep
