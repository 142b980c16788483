#pragma once

#include "core/tree/scout.h"

namespace lockstep {

/// Keeps one warm standby: near, independent of the parent, and not where all its other children
/// would go.
class StandbyChoice {
 public:
  explicit StandbyChoice(TreeContext& context) : context_(context) {}

  [[nodiscard]] Candidate* standby() const { return standby_; }
  /// How much worse the next choice is.
  [[nodiscard]] Duration regret() const { return regret_; }
  /// Whether the next probe to the parent should ask where its other children would go.
  [[nodiscard]] bool wants_siblings(LocalTime now) const { return now >= next_review_; }

  /// `siblings` is given when the parent has just told.
  void review(LocalTime now, Scout::Candidates& candidates, const Candidate& parent,
              const Demand& demand, const Siblings* siblings);
  void forget() { standby_ = nullptr; }

 private:
  [[nodiscard]] bool is_eligible(LocalTime now, const Candidate& candidate,
                                 const Candidate& parent) const;

  TreeContext& context_;
  Candidate* standby_ = nullptr;
  Duration regret_{};
  LocalTime next_review_ = kLongAgo;
};

}  // namespace lockstep
