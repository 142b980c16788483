#pragma once

#include <span>

#include "core/base/random.h"
#include "core/clock/member.h"

namespace lockstep {

/// Tells edges and sources which edges to measure: a few in their own region, which pool its long
/// paths, and a few outside it. A match lasts while it works, because its link holds a carry.
/// Lives for one round.
class Rosters {
 public:
  /// `present` are the members that can be handed out.
  Rosters(Members& members, std::span<Member* const> present, Random& random);

  /// Notes which of its matches the member reports, and if `may_change` replaces the rest.
  void review(LocalTime now, Member& member, bool may_change);
  [[nodiscard]] Roster roster_of(const Member& member) const;

 private:
  void confirm(LocalTime now, Member& member);
  void top_up(LocalTime now, Member& member);
  void add_from(LocalTime now, Member& member, std::span<Member* const> pool, bool near);

  Members& members_;
  Random& random_;
  std::vector<Member*> edges_;
  std::map<std::string, std::vector<Member*>> edges_by_region_;
};

}  // namespace lockstep
