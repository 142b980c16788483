// Which matches are on or next, and whether each site that has a right to one is ready for it. The
// wall, a site's page, `lockstep status` and the metrics all read this one judgement.
#pragma once

#include "app/status/readiness.h"
#include "app/status/snapshot.h"

namespace lockstep {

/// Until this long before kick-off a site may well be switched off, so that raises no alarm.
inline constexpr Duration kWatchedBeforeKickOff = 1h;

/// A site that has a right to a match.
struct EntitledSite {
  std::string name;
  /// Places among the plan's hosts; never empty.
  std::vector<size_t> hosts;
};

struct MatchOutlook {
  const Rights::Match* match = nullptr;
  /// In order of name. Empty once the match is over.
  std::shared_ptr<const std::vector<EntitledSite>> sites;
  /// One for each of those.
  std::vector<Verdict> verdicts;

  [[nodiscard]] size_t count(Readiness readiness) const;
  /// Null if the site has no right to the match.
  [[nodiscard]] const Verdict* verdict_of(std::string_view site) const;
};

struct Outlook {
  /// The matches point into it.
  std::shared_ptr<const Rights> plan;
  /// As Rights::placed_hosts().
  std::shared_ptr<const std::vector<Rights::Host>> hosts;
  /// In order of kick-off: those that are on or just over, and the next on each feed.
  std::vector<MatchOutlook> matches;
};

/// The feed's next match. Null if it has none, or this node cannot judge it.
const MatchOutlook* next_match_of(const Snapshot& feed);

class OutlookMaker {
 public:
  /// Of all of a host's feeds. Null unless they are a source's, and it has a plan of hosts.
  std::shared_ptr<const Outlook> review(const std::vector<const Snapshot*>& feeds);

 private:
  using Sites = std::shared_ptr<const std::vector<EntitledSite>>;

  const Sites& sites_of(const Rights::Match& match, const RightsIndex& rights);

  // Finding a match's sites asks the rights about every host, so it is done once for each plan.
  std::shared_ptr<const Rights> plan_;
  std::shared_ptr<const std::vector<Rights::Host>> hosts_;
  std::map<const Rights::Match*, Sites> sites_;
};

}  // namespace lockstep
