#pragma once

// Shares one line's uplink among the children that are served over it.
//
// The subscribers that fit in comfort, relays first and then the earliest, are members. They are
// served first, evenly, with what they cannot do without. Everyone else is a guest, and is served
// next, in order: subscribers that do not fit, and nodes that use this server as a backup. The rest
// goes to members that are catching up with time in hand. So a newcomer never costs a member a
// frame, and no spare capacity goes unused in an emergency. Even hearing a guest takes time, so
// edges too far back in the queue to get anything are told to stop ordering.
//
// A relay holds its seat by delivering. One whose own orders show that the feed does not get
// through to it goes to the back of the queue, behind any relay that merely asks. Nobody else's
// word can unseat it.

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
  /// What the processor has time for. It limits only guests: many small sends to members would cost
  /// the processor more than a few large ones.
  double processor = 0;
};

class Uplink {
 public:
  Uplink(const TreeContext& context, LineIndex line) : context_(context), line_(line) {}

  /// `children` are those with an order on this line. If one ends, seat the rest before
  /// the next send() or next_wake().
  void seat(LocalTime now, std::span<Child* const> children);
  /// The most that messages from the source to the nodes have lately taken.
  void set_routed_bps(double bps) { routed_bps_ = bps; }
  /// Returns how many bytes it has sent.
  double send(const SendTurn& turn, Allowance given);
  [[nodiscard]] LocalTime next_wake(LocalTime now) const;

  /// `child` is the asker's, if it has one.
  [[nodiscard]] Room room_for(Role asker, const Child* child) const;
  /// How many edges of a dead relay it could take over without loss, if the line has a limit.
  [[nodiscard]] std::optional<std::uint32_t> room_for_orphans() const;
  /// Whether some subscriber is only a guest.
  [[nodiscard]] bool is_overloaded() const;
  /// What its subscribers would take in comfort.
  [[nodiscard]] double comfortable_bps() const { return relay_bps_ + edge_bps_; }
  /// What each subscriber has of the line when all have a keyframe to take.
  [[nodiscard]] double bps_each() const {
    return bits_per_second().value_or(HUGE_VAL) /
           static_cast<double>(std::max<size_t>(subscribers_, 1));
  }
  /// What this feed could have of the line, if the line or the processor has a known limit.
  [[nodiscard]] std::optional<double> bits_per_second() const;

 private:
  /// Most children rest through most turns, and a seat says so without a look at the child.
  struct Seat {
    Child* child = nullptr;
    LocalTime rests_until;
  };

  /// Behind those that have been placed so far.
  void place(LocalTime now, Child& child, bool fits);
  /// Whether a further guest would be turned away.
  [[nodiscard]] bool is_crowded() const;
  void set_shares();
  double serve_all(const SendTurn& turn, Allowance given);
  double serve(Seat& seat, const SendTurn& turn, double allowance) const;
  /// Returns how many of the `allowance` bytes the members have taken.
  double share_evenly(const SendTurn& turn, double allowance, bool is_urgent);
  [[nodiscard]] double feed_bps() const;
  /// As stated for this line, or as found if that is less.
  [[nodiscard]] std::optional<double> line_bps() const;
  /// Whether a relay's line would bring it less than the feed, even from a seat.
  [[nodiscard]] bool is_sick(const Child& child) const;
  /// With room for keyframes, bursts and catching up.
  [[nodiscard]] double bps_for(Role child) const;

  const TreeContext& context_;
  LineIndex line_;
  std::vector<Seat> members_;
  std::vector<Seat> guests_;
  size_t subscribers_ = 0;
  /// The guests that are in reach, and get less than they ask for.
  size_t waiting_ = 0;
  /// The last spell in which more than a few have waited.
  LocalTime queued_since_ = kLongAgo;
  LocalTime queued_at_ = kLongAgo;
  double relay_bps_ = 0;
  double edge_bps_ = 0;
  /// The part of `relay_bps_` that sick relays take.
  double sick_bps_ = 0;
  double routed_bps_ = 0;
  UplinkGauge gauge_;
  RateCap cap_;
  /// Keeps this feed to its share of the line's stated rate.
  RateCap share_cap_;
  std::uint64_t bytes_served_ = 0;
  /// How many members the last turn had anything for.
  size_t reached_ = 0;
};

}  // namespace lockstep
