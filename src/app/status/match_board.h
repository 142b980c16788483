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
    /// There may be one for each site.
    bool wants_titles = false;
  };

  /// It has no matches and no plan unless `feeds` are a source's.
  Json json(const Snapshots& feeds, const Query& query);

 private:
  SwitchBoard switches_;
};

}  // namespace lockstep
