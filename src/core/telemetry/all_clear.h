// A statement waits for a host that fell silent, since it may have played on. A host whose right
// has ended makes no more entries, so it says of each such feed that it holds none. That goes the
// way of the feed's other entries, and after them, as each feed has its own sources.
#pragma once

#include <map>
#include <set>

#include "core/account/entry.h"
#include "core/base/random.h"

namespace lockstep {

class Host;
class Leftovers;

/// The subject of a kReceivedEntry that takes no time: the host has handed in all its entries up to
/// then, and those of its takers.
inline constexpr std::string_view kAllClear = "all handed in";

inline bool is_all_clear(const Entry& entry) {
  return entry.kind == kReceivedEntry && entry.subject == kAllClear;
}

class AllClear {
 public:
  AllClear(Host& host, Leftovers& leftovers, std::uint64_t seed)
      : host_(host), leftovers_(leftovers), random_(seed) {}

  /// Call it at an edge, once the last process's entries are among the leftovers. The `leaving`
  /// feeds have closed, and have yet to add theirs.
  void advance(LocalTime now, std::set<std::string> leaving);

 private:
  [[nodiscard]] bool is_due(const std::string& feed, UtcTime date) const;

  Host& host_;
  Leftovers& leftovers_;
  Random random_;
  LocalTime review_at_ = kLongAgo;
  std::map<std::string, UtcTime> said_at_;
  /// The feeds that have had leftovers since. A right that was withdrawn is in no table.
  std::set<std::string> had_leftovers_;
};

}  // namespace lockstep
