#pragma once

// Whether the next table would undo a command. That is judged by the feeds, times and languages
// that each edge really has before and after, whatever names the two tables use for them.

#include "core/control/held_right.h"
#include "core/control/hubs.h"

namespace lockstep {

class Comparison {
 public:
  /// Both have their matches' ends as they are in force, and call each match by the same name.
  /// `carried` are the commands' grants as `next` has them. Nothing before `date` counts.
  Comparison(Rights running, Rights next, const HeldRights& carried, UtcTime date);

  // Each returns an indented line for each right that is undone.

  /// The holder leaves the plan. An edge of it stays, as does the match or feed, and loses that.
  [[nodiscard]] std::string describe_taken_away(const HeldRights& dropped) const;
  /// An edge keeps the right, but its file would no longer list the feed.
  [[nodiscard]] std::string describe_untaken(const HeldRights& granted) const;
  /// The plan's rights would give a taker another program or other languages of it.
  [[nodiscard]] std::string describe_reselected(const HeldRights& granted) const;

  /// Whether an edge of the holder would get some of the feed or match that it lacks now.
  [[nodiscard]] bool gives_back(const HeldRight& right) const;

 private:
  /// An edge of `next`, and the one whose rights it has now: itself, or a twin if it is new.
  struct Edge {
    std::string next;
    std::string running;
  };
  /// What a right is to, in one table.
  struct Scope {
    std::vector<std::string> feeds;
    Period period;
  };

  [[nodiscard]] std::vector<Edge> edges_of(const std::string& holder) const;
  /// One of each set of edges that have the same holders on both sides.
  [[nodiscard]] std::vector<Edge> unlike(std::vector<Edge> edges) const;
  [[nodiscard]] Scope scope_of(const HeldRight& right, const Rights& table) const;
  /// Each feed that the edge will have by the right, after the one that it is held against. That is
  /// itself, or each that the match had if it is new to the match.
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> feeds_of(const HeldRight& right,
                                                                          const Edge& edge) const;

  Rights running_;
  Rights next_;
  UtcTime date_;
  bool knows_selections_;
  RightsIndex had_;
  /// What edges have now, at the next times of their matches, since a right follows its match.
  RightsIndex followed_;
  RightsIndex has_;
  std::map<std::string, std::vector<std::string>> running_holders_;
  std::map<std::string, std::vector<std::string>> next_holders_;
  /// By the running edge. An edge that is new and has no twin is under kEvery.
  std::multimap<std::string, std::string> successors_;
  /// By edge, the feeds of `next` that it takes no longer.
  std::map<std::string, std::set<std::string>> feeds_left_out_;
};

}  // namespace lockstep
