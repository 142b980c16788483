#pragma once

#include "core/control/history.h"

namespace lockstep::test {

/// A log of which only the dates and the facts are known.
class Past {
 public:
  /// `renews` begins the next generation.
  void add(UtcTime date, FactMap facts, std::optional<Position> renews = {}) {
    Position position = decisions->position();
    if (renews) {
      traces_.clear();
      position = {position.generation + 1};
    }
    ++position.index;
    ++position.decisions;
    const FactMap before = renews ? FactMap{} : decisions->facts();
    traces_.push_back(std::make_shared<EntryTrace>(
        EntryTrace{position, date, renews, facts.edits_towards(before)}));
    decisions = std::make_shared<Decisions>(position, std::move(facts));
    history = std::make_shared<DecisionHistory>(decisions, traces_, history);
  }

  std::shared_ptr<const Decisions> decisions = std::make_shared<Decisions>();
  std::shared_ptr<const DecisionHistory> history;

 private:
  std::vector<std::shared_ptr<const EntryTrace>> traces_;
};

}  // namespace lockstep::test
