#include "core/control/history.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lockstep {
namespace {

/// Two servers' dates may differ by so much, though each is taken to be right.
constexpr Duration kSameDate = 2s;
/// The record keeps two changes apart if they are so far from each other.
constexpr Duration kLeastStep = 1ms;
/// A server is taken to be there for nearly so long after it was last heard.
constexpr Duration kUnnoticed = 3s;
/// For a server that is back in touch to learn what it lacks.
constexpr Duration kTimeToLearn = 10s;

}  // namespace

DecisionHistory::DecisionHistory(std::shared_ptr<const Decisions> head,
                                 std::vector<std::shared_ptr<const EntryTrace>> traces,
                                 const std::shared_ptr<const DecisionHistory>& before)
    : head_(std::move(head)), traces_(std::move(traces)) {
  const auto moves_end = [](const Edit& edit) { return edit.key.starts_with(fact::kEnd); };
  const auto newest_first = std::views::reverse(traces_);
  const auto last = std::ranges::find_if(newest_first, [&](const auto& trace) {
    return std::ranges::any_of(trace->undoing, moves_end);
  });
  if (last != newest_first.end()) end_moved_at_ = (*last)->date;
  if (!before || traces_.empty()) return;
  const Position& former = before->head_->position();
  const Position renews = traces_.front()->renews.value_or(Position{});
  if (former.generation == head_->position().generation) {
    renewed_ = before->renewed_;
  } else if (renews.index > 0 && former.generation == renews.generation &&
             former.rank() >= renews.rank()) {
    renewed_ = std::make_shared<DecisionHistory>(before->head_, before->traces_);
  }
}

void DecisionHistory::go_back(UtcTime since, UtcTime now, const std::optional<Position>& seen,
                              std::vector<DatedDecisions>& steps) const {
  size_t known = traces_.size();
  const bool has_seen = seen && seen->index > 0 && seen->index <= traces_.size() &&
                        traces_[seen->index - 1]->position == *seen;
  if (has_seen) {
    known = seen->index;
  } else {
    while (known > 0 && traces_[known - 1]->date > since) --known;
    // A date that is still to come does not show that its entry was missed.
    while (known < traces_.size() && traces_[known]->date > now + kSameDate) ++known;
  }
  std::shared_ptr<const Decisions> decisions = head_;
  for (size_t count = traces_.size(); count > known; --count) {
    const EntryTrace& trace = *traces_[count - 1];
    if (count == 1 && trace.position.generation > 0) {
      steps.push_back({trace.date, decisions});
      return renewed_ ? renewed_->go_back(since, now, seen, steps) : steps.push_back({since});
    }
    if (trace.undoing.empty()) continue;
    steps.push_back({trace.date, decisions});
    FactMap facts = decisions->facts();
    facts.apply(trace.undoing);
    decisions = std::make_shared<Decisions>(count > 1 ? traces_[count - 2]->position : Position{},
                                            std::move(facts), decisions.get());
  }
  const UtcTime seen_date = has_seen ? traces_[known - 1]->date : since;
  steps.push_back({seen_date < now ? seen_date : since, decisions});
}

std::vector<DatedDecisions> DecisionHistory::between(UtcTime since, UtcTime now,
                                                     std::optional<Position> seen) const {
  std::vector<DatedDecisions> steps;
  go_back(since, now, seen, steps);
  std::ranges::reverse(steps);
  for (UtcTime earliest = since; DatedDecisions & step : steps) {
    step.from = std::max(step.from, earliest);
    earliest = step.from + kLeastStep;
  }
  for (UtcTime next = now; DatedDecisions & step : std::views::reverse(steps))
    next = step.from = std::min(step.from, next - kLeastStep);
  return steps;
}

void Lag::tick(LocalTime now, bool is_current) {
  const std::optional<LocalTime> last = std::exchange(ticked_at_, now);
  if (!is_current || !last || now > *last + kUnnoticed) {
    since_ = std::min(since_, last.value_or(now) - kUnnoticed);
    doubted_at_ = now;
  } else if (now > doubted_at_ + kTimeToLearn) {
    since_ = kNever;
  }
}

}  // namespace lockstep
