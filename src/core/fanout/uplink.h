#pragma once

// Shares one line's uplink among the children that are served over it.
//
// Nobody is refused. The subscribers that fit in comfort, relays first and then the earliest, are
// members. They are served first, evenly, with what they cannot do without. Everyone else is a
// guest, and is served next, in order: subscribers that do not fit, and nodes that use this server
// as a backup. The rest goes to members that are catching up with time in hand. So a newcomer never
// costs a member a frame, and no spare capacity goes unused in an emergency.

#include "core/fanout/child.h"
#include "core/tree/context.h"
#include "core/tree/messages.h"

namespace lockstep {

/// The uplink, in feeds, that a relay needs for each edge that it would have after another relay's
/// death, when the newcomers all catch up at once. It is the least that holds in
/// scenarios/found/tight-42.toml.
inline constexpr double kFeedsForEachEdge = 1.45;

/// Keeps all that a node sends, and not only the feed, within a stated rate.
class RateCap {
 public:
  /// How many bytes may leave now. `bytes_sent` is a running total.
  double allowance(LocalTime now, std::optional<double> bps, std::uint64_t bytes_sent);

 private:
  TokenBucket bucket_;
  std::uint64_t bytes_charged_ = 0;
};

/// The bytes that may leave in one turn.
struct Allowance {
  double line = 0;
  /// It binds only guests. Doled out to members in small pieces, it would make each byte cost more.
  double processor = 0;
};

class Uplink {
 public:
  Uplink(const TreeContext& context, LineIndex line) : context_(context), line_(line) {}

  /// `children` are those with an order on this line. They must last until the next call.
  void seat(LocalTime now, std::vector<Child*> children);
  /// Returns how many bytes it has sent.
  double send(const SendTurn& turn, Allowance given);

  /// `child` is the asker's, if it has one.
  [[nodiscard]] Room room_for(Role asker, const Child* child) const;
  /// How many edges of a dead relay it could take over without loss, if the line has a limit.
  [[nodiscard]] std::optional<std::uint32_t> room_for_orphans() const;
  /// Whether some subscriber is only a guest.
  [[nodiscard]] bool is_overloaded() const;
  /// What its subscribers would take in comfort.
  [[nodiscard]] double comfortable_bps() const { return relay_bps_ + edge_bps_; }
  /// What this feed could have of the line, if the line or the processor has a known limit.
  [[nodiscard]] std::optional<double> bits_per_second() const;

 private:
  /// Returns how many of the `allowance` bytes the members have taken.
  double share_evenly(const SendTurn& turn, double allowance, bool is_urgent);
  /// With room for keyframes, bursts and catching up.
  [[nodiscard]] double bps_for(Role child) const;

  const TreeContext& context_;
  LineIndex line_;
  std::vector<Child*> members_;
  std::vector<Child*> guests_;
  size_t subscribers_ = 0;
  double relay_bps_ = 0;
  double edge_bps_ = 0;
  RateCap cap_;
  /// How many members the last turn had anything for.
  size_t reached_ = 0;
};

}  // namespace lockstep
