#pragma once

// Chooses which suppliers stand on the ladder.
//
// No frame waits for a choice, since the backups bring whatever the main supplier does not. A
// change only makes the flow cheap again and restores the cover. So the main supplier is left only
// on evidence that another does better: a dead source, a silent encoder or this node's own dropout
// moves nobody.

#include "core/pull/plan.h"
#include "core/tree/directory.h"

namespace lockstep {

class Choice {
 public:
  Choice(TreeContext& context, Suppliers& suppliers, const Directory& directory)
      : context_(context), suppliers_(suppliers), directory_(directory) {}

  /// `is_quiet`: the main supplier has sent nothing for longer than a running feed explains.
  void review(const Situation& situation, bool is_quiet);
  /// For a source that has taken the lead.
  void clear();

  [[nodiscard]] const Ladder& ladder() const { return ladder_; }
  [[nodiscard]] Supplier* main() const {
    return ladder_.carriers.empty() ? nullptr : ladder_.carriers.front();
  }
  [[nodiscard]] LocalTime main_since() const { return main_since_; }
  /// A main supplier that did no wrong goes on until its successor's flow has had time to start.
  [[nodiscard]] bool is_handing_over(LocalTime now, Path path) const {
    return handover_ && handover_->from == path && now < handover_->until;
  }
  [[nodiscard]] bool is_about_to_move() const { return move_at_.has_value(); }
  [[nodiscard]] std::uint64_t failovers() const { return failovers_; }

 private:
  /// Compares what the main supplier brings with what the node gains from all.
  struct Tally {
    LocalTime ends{};
    std::uint64_t brought = 0;
    std::uint64_t gained = 0;
  };
  struct Handover {
    Path from;
    LocalTime until;
  };

  void follow_shortlist(LocalTime now);
  /// Empty if the main supplier is doing its job.
  std::string_view find_fault(const Situation& situation, bool is_quiet);
  [[nodiscard]] bool brings_too_little(LocalTime now);
  [[nodiscard]] MainState judge_flow(const Situation& situation, bool is_quiet,
                                     bool is_left_behind) const;
  /// Whether the main supplier's own path has heavy loss.
  [[nodiscard]] bool loses_alone(LocalTime now) const;
  [[nodiscard]] bool lags(const Situation& situation) const;
  [[nodiscard]] Tally tally_until(LocalTime end) const;
  [[nodiscard]] bool is_further_on(const Supplier& other) const;
  [[nodiscard]] Supplier* best_replacement(const Situation& situation) const;
  void choose_first(const Situation& situation);
  void consider_better(const Situation& situation);
  void change_main(LocalTime now, Supplier& next, std::string_view reason, Severity severity);
  void choose_rest_of_ladder(const Situation& situation);
  void add_carriers(const Situation& situation);
  bool add_backup(const Situation& situation, bool must_lead);

  TreeContext& context_;
  Suppliers& suppliers_;
  const Directory& directory_;
  Ladder ladder_;
  Tally tally_;
  std::optional<Handover> handover_;
  /// When a supplier was first on offer.
  std::optional<LocalTime> first_offer_at_;
  /// When no supplier at all was last answering.
  LocalTime cut_off_at_ = kLongAgo;
  LocalTime main_since_ = kLongAgo;
  /// When to move, if a better supplier is still on offer then.
  std::optional<LocalTime> move_at_;
  std::uint64_t failovers_ = 0;
};

}  // namespace lockstep
