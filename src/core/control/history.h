#pragma once

// A source that was down or cut off has missed entries of the log, and the record must have each at
// its own date. The log keeps what each entry replaced, so the decisions of any time are found by
// going back from the head, at a cost that grows only with what was missed.

#include "core/control/decisions.h"
#include "core/log/log.h"

namespace lockstep {

struct DatedDecisions {
  UtcTime from{};
  /// Null if a renewal of the log has wiped them out. Only the table and the controls are of that
  /// time.
  std::shared_ptr<const Decisions> decisions;
};

/// It never changes, so any thread may keep it.
class DecisionHistory {
 public:
  /// `traces` are those of the log that `head` is read from. `before` is this host's last
  /// DecisionHistory.
  DecisionHistory(std::shared_ptr<const Decisions> head,
                  std::vector<std::shared_ptr<const EntryTrace>> traces,
                  const std::shared_ptr<const DecisionHistory>& before = nullptr);

  /// What was in force at `since`, and then each change, at rising dates before `now`. An entry's
  /// date is only a label, so it is held between those two. If the caller has `seen` the log up to
  /// some entry, the changes are those that follow it, whatever their dates.
  [[nodiscard]] std::vector<DatedDecisions> between(UtcTime since, UtcTime now,
                                                    std::optional<Position> seen = {}) const;
  /// The date of the last command that moved a match's end, or zero.
  [[nodiscard]] UtcTime end_moved_at() const { return end_moved_at_; }

 private:
  /// The newest first, with the log's own dates.
  void go_back(UtcTime since, UtcTime now, const std::optional<Position>& seen,
               std::vector<DatedDecisions>& steps) const;

  std::shared_ptr<const Decisions> head_;
  std::vector<std::shared_ptr<const EntryTrace>> traces_;
  UtcTime end_moved_at_{};
  /// The history of the generation before, if this host had all that the renewal was made from.
  std::shared_ptr<const DecisionHistory> renewed_;
};

/// Since when a server may have been missing entries. The date of one that comes at any other time
/// is no reason to alter the past, however old it is.
class Lag {
 public:
  /// `is_current` if it hears most keepers, and no server that it hears is ahead.
  void tick(LocalTime now, bool is_current);
  /// kNever if it is missing none.
  [[nodiscard]] LocalTime since() const { return since_; }

 private:
  std::optional<LocalTime> ticked_at_;
  LocalTime since_ = kNever;
  LocalTime doubted_at_{};
};

}  // namespace lockstep
