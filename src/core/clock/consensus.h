#pragma once

// What a node's neighbours say of its clock. This is what it goes by while it has no solution from
// the source: in its first seconds, after a restart, and while the source is down.

#include <optional>
#include <vector>

#include "core/clock/bracket.h"
#include "core/clock/messages.h"

namespace lockstep {

/// This node's mapping according to one neighbour. All votes are stated at one instant.
struct Vote {
  Line mapping;
  ClockStanding standing = ClockStanding::kRough;
  Duration noise{};
  Duration guaranteed_error{};
  /// How far off it may be, by the time that its packets have waited and the path's unevenness.
  Duration leeway{};
  /// No queue can be hiding in it, and the path's unevenness is known or too small to matter.
  bool sure = false;
  bool from_server = false;
  bool from_parent = false;

  /// Whether it is a locked neighbour's sure word that `offset` is about right.
  [[nodiscard]] bool supports(Duration offset) const {
    return sure && standing != ClockStanding::kRough &&
           abs(mapping.offset - offset) <= 2ms + std::min<Duration>(noise, 4ms);
  }
};

/// The most by which `offset` can be wrong, according to most of the votes. There must be some.
Duration guaranteed_error_of(Duration offset, const std::vector<Vote>& votes);

/// The best guess, from the best-placed neighbours: locked ones first, and of those the servers.
std::optional<Line> rough_consensus(std::vector<Vote> votes);

/// Whether most locked neighbours, sure or not, leave room for `offset` to be right. As for a lock,
/// one is enough only if it is the parent.
bool is_possible(std::vector<Vote> votes, Duration offset);

struct Agreement {
  Line mapping;
  size_t voters = 0;
  bool includes_parent = false;
  Duration noise{};
  Duration guaranteed_error{};
};

/// What most of the sure votes of locked neighbours say, if they agree.
std::optional<Agreement> sure_consensus(std::vector<Vote> votes);
/// Takes the offset from `fix`, and the rest from the votes, of which there must be some.
Agreement agreement_on(const Bracket::Fix& fix, const std::vector<Vote>& votes);

}  // namespace lockstep
