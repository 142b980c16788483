#pragma once

// A plan's [takers]: sites that run no edge, and call the hubs that the plan names for them.

#include "app/plan/draft.h"
#include "app/plan/plan.h"

namespace lockstep {

class PlanTakers {
 public:
  /// Adds them to `plan`, which has its hosts and feeds.
  void read(const Setting& tables, Plan& plan);
  /// A taker keeps the one that it has in the `running` table, or else in the folder's `last`.
  static void give_secrets(Plan& plan, const Rights& running, const Rights& last);
  /// Notes the `program` and `audio` of one of the [[rights]], which `plan` has.
  void read_selection(const Setting& right, Plan& plan);
  /// After all rights: a taker keeps its selection of a feed to which the plan no longer gives it
  /// one, for what commands grant it. The first call counts most.
  void keep_selections(const Rights& former, Plan& plan);
  /// A hub can pass on only what it has, so it gets each right that one of its takers gets.
  static void grant_to_hubs(Plan& plan);
  /// Writes a hub's [takers] into its file.
  void add_to(Draft& draft, const PlannedHost& hub, const Plan& plan,
              const RightsIndex& rights) const;
  /// Notes for their pages what the hub's file has come to say of them.
  static void note_served(const Config& config, PlannedHost& hub, Plan& plan);

 private:
  struct Table {
    size_t line = 0;
    /// Those that go to the hubs' files.
    std::vector<Setting> settings;
    /// By feed: the `program` and `audio` that its rights state.
    std::map<std::string, std::vector<Setting>> selections;
    /// Likewise, from rights that have left the plan.
    std::map<std::string, Rights::Selection> kept;
  };

  static void select(Table& table, const std::string& feed, const std::vector<Setting>& selection,
                     const Setting& right, const std::string& taker);

  std::map<std::string, Table> tables_;
};

}  // namespace lockstep
