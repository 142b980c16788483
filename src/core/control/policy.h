#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/identity.h"
#include "core/base/membership.h"
#include "core/base/time.h"
#include "core/control/notice.h"

namespace lockstep {

/// The operator's controls, as they bear on one node.
struct Policy {
  /// The parent to use whenever it is healthy.
  std::optional<NodeId> pinned_to;
  /// Relays to use only when nothing else carries the feed.
  std::vector<NodeId> banned;
  /// Sources show the feed's slate, whatever their input does.
  bool slate = false;
  /// Replaces the latency in the source's settings.
  std::optional<Duration> latency;
  bool off_air = false;
  /// The last match was ended by command, or the next is nearer than its end. So an input is a
  /// line-up and no overrun.
  bool awaits_match = false;
  /// At a source, in words: rights to the feed end within five minutes.
  std::optional<std::string> warning_of_end;
  /// Never null. All of a host's feeds share it.
  std::shared_ptr<const Membership> membership = std::make_shared<Membership>();
  /// At a source.
  Notices notices;

  [[nodiscard]] bool bans(NodeId relay) const { return std::ranges::count(banned, relay) > 0; }
};

}  // namespace lockstep
