// Which edge was owed a feed, when, and as a host of which site. This is all that the account asks
// of the operator's decisions. Each time the log of decisions changes an edge's terms, the leader
// records them whole, with their dates. So a right begins and ends on time whether or not a source
// is there to see it.
#pragma once

#include "core/account/air.h"

namespace lockstep {

/// What the decisions say of one host at one site, on the Axis.
struct Entitlement {
  /// The site was not owed the feed by this host.
  Spans excused;
  /// The parts of that in which a source published.
  Spans withheld;
  /// The host was of another site, to which its entries belong.
  Spans away;
  UtcTime first_owed = kAllTime.to;
  /// The moments from which it was owed the feed anew, or a source was there for it to join.
  std::vector<UtcTime> starts;
};

Entitlement entitlement(const FeedRecord& feed, const Axis& axis, const Air& air,
                        const std::string& site, const std::string& name, const HostRecord& host);

}  // namespace lockstep
