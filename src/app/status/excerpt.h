// A page that lists ten thousand sites is 12 MB for each feed, which no wall can fetch and draw
// several times a second. So the wall asks for an excerpt of a large set: the sites that need a
// look, and the sums of the others.
#pragma once

#include "app/record/json.h"
#include "core/telemetry/cluster_snapshot.h"

namespace lockstep {

struct Excerpt {
  /// A feed with no more sites than this is given whole. Of any other, at most this many are.
  size_t most = SIZE_MAX;
  /// The sites with this in their name, a host's or their region's come before those in trouble.
  std::string find;
  /// The site or host of this name comes first of all.
  std::string name;

  /// Whether each of the sites is listed. `severities` are theirs. The sites of the edges that are
  /// worst by each reading are too, if `with_worst`.
  [[nodiscard]] std::vector<bool> choose(const ClusterSnapshot& cluster,
                                         const std::vector<Severity>& severities,
                                         bool with_worst) const;
  /// Does the like to a feed_summary_json() that another port has given.
  void cut(Json& feed) const;
};

}  // namespace lockstep
