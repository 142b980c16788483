#pragma once

// To check an entry that is put to the vote takes as long as to work out every edge's view. So it
// is done aside, and once for the proposer, the voter and the log together.

#include <deque>

#include "core/control/aside.h"
#include "core/log/log.h"

namespace lockstep {

class Examiner {
 public:
  struct Finding {
    /// Why the entry may not follow the log, or nothing.
    std::string fault;
    /// A copy, which takes that entry without working it out again.
    DecisionLog log;

    /// It is slow.
    static Finding of(DecisionLog log, const SignedEntry& entry);
  };

  Examiner(Aside& aside, const DecisionLog& log) : aside_(aside), log_(log) {}

  /// For the present head.
  Later<Finding> examine(const SignedEntry& entry);
  /// For an entry that was examined as it was drafted.
  void note(const SignedEntry& entry, Finding finding);
  /// The log, or the copy of it that has worked this entry out.
  [[nodiscard]] const DecisionLog& log_for(const SignedEntry& entry) const;

 private:
  struct Known {
    Position head;
    std::shared_ptr<const SignedEntry> entry;
    Later<Finding> finding;
  };

  /// Null if there is none.
  [[nodiscard]] Later<Finding> find(const SignedEntry& entry) const;
  void remember(Known known);

  Aside& aside_;
  const DecisionLog& log_;
  std::deque<Known> known_;
};

}  // namespace lockstep
