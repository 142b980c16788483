// /matches.json: what is on and what is next, who is ready or how much each site has played, and
// who lacks the plan. It counts every site and lists only the worst, so its size does not grow with
// the set.
#pragma once

#include "app/record/json.h"
#include "app/status/snapshot.h"
#include "app/status/switch_board.h"
#include "core/host/check_in.h"

namespace lockstep {

class MatchBoard {
 public:
  struct Query {
    /// The match of which to list many sites.
    std::string match;
    /// Of that match, only the sites with this in a name of theirs, a host's or their region's.
    std::string find;
  };
  /// A site that has a right to a match.
  struct Taker {
    /// Places among the plan's hosts; never empty.
    std::vector<size_t> hosts;
  };

  /// It has no matches and no plan unless `feeds` are a source's.
  Json json(const Snapshots& feeds, const Query& query);

 private:
  const std::vector<Taker>& takers_of(const Rights::Match& match, const RightsIndex& rights);

  /// Finding a match's takers asks the rights about every host, so it is done once for each plan.
  std::shared_ptr<const Rights> plan_;
  std::map<const Rights::Match*, std::vector<Taker>> takers_;
  SwitchBoard switches_;
};

}  // namespace lockstep
