#pragma once

// One feed's children on one line, and the order in which they are served.
//
// The subscribers that fit in comfort, relays first and then the earliest, are members. They are
// served first, evenly, with what they cannot do without. Everyone else is a guest, and is served
// next, in order: subscribers that do not fit, and nodes that use this server as a backup. The rest
// goes to members that are catching up with time in hand. So a newcomer never costs a member a
// frame, and no spare capacity goes unused in an emergency. Even hearing a guest takes time, so
// edges too far back in the queue to get anything are told to stop ordering.
//
// The first relay's copy is needed, and so are those of a relay's edges. Further relays could draw
// from the first, as could a source's edges. So these are seated only in the room that every feed's
// needed copies leave. When that shrinks, the nearest relays stay, since they add the least delay.
// Relays that all leave a full source for each other would have nothing to pass on, so then the
// nearest that merely asks is sent the whole feed. A standby that draws from a relay makes only
// further copies, or it would starve the feeds that it leads for children who have another way.
//
// A relay holds its seat by delivering. One whose own orders show that the feed does not get
// through to it, or which says that it passes the feed on to nobody or has no room to, goes to the
// back of the queue, behind any relay that merely asks. Nobody else's word can unseat it.
//
// A relay that falls silent may be dead, or may only have stalled, and waiting to learn which costs
// frames. So its seat is lent at once to a relay that needs it, and is given back if it soon
// speaks.

#include "core/fanout/child.h"
#include "core/fanout/rate_cap.h"
#include "core/tree/context.h"
#include "core/tree/messages.h"

namespace lockstep {

/// The uplink, in feeds, that a relay needs for each edge that it would have after another relay's
/// death, when the newcomers all catch up at once. It is the least that holds in
/// scenarios/found/tight-42.toml.
inline constexpr double kFeedsForEachEdge = 1.45;
/// A child that only just fitted stays a member when a rate wavers.
inline constexpr double kMostLoad = 1.1;

/// What members take of a line, in bits a second.
struct Load {
  /// The needed copies: with room for ordinary repair, and in comfort.
  double least = 0;
  double needed = 0;
  /// All copies, in comfort.
  double all = 0;

  void operator+=(const Load& more) {
    *this = {least + more.least, needed + more.needed, all + more.all};
  }
  void operator-=(const Load& less) { *this += {-less.least, -less.needed, -less.all}; }
};

/// What the other feeds leave to one, in bits a second. Any but the first may be below zero.
struct Ceilings {
  /// For all feeds together.
  double whole = 0;
  /// For its needed copies.
  double needed = 0;
  /// For all its copies, if further ones are to be among them.
  double further = 0;
  /// What it can have without unseating anyone.
  double unclaimed = 0;
  /// How much more may leave for now. A measured limit that has not shown itself lately
  /// sends newcomers elsewhere, but takes nothing from those who stay.
  double leeway = 0;
  /// What offers, orders and the clocks take of a line that has sagged.
  double other = 0;
  /// They come from the host's processor, and not from a line.
  bool is_processors = false;
  /// The line has shown a limit that nobody stated.
  bool is_measured = false;
  /// The line itself has lately dropped packets, which is no child's fault.
  bool has_overflowed = false;
  /// Offers and the like take much of the line, while members are short of it.
  bool is_noisy = false;
};

/// The bytes that may leave in one turn.
struct Allowance {
  double line = 0;
  /// What the processor has time for. It limits only guests: many small sends to members would cost
  /// the processor more than a few large ones.
  double processor = 0;
};

/// Every feed that fits well has one round before any has the next.
enum class Round : std::uint8_t {
  /// Members, at the rate of their seats. So too guests whose main supplier has failed them, if
  /// they would be seated, since that takes them a round trip or more.
  kSeats,
  /// The first copy, and other needed ones that are short of time.
  kNeeded,
  /// All members that are short of time.
  kPressed,
  /// What guests cannot do without, and then members that have time in hand.
  kGuests,
  kRest,
};

class Seating {
 public:
  /// Where a source stands in the tree.
  enum class Position : std::uint8_t {
    kOrdinary,
    /// It leads, and no relay that it hears subscribes.
    kWithoutWayOut,
    /// It follows, and draws the feed from a relay.
    kBelowRelay,
  };

  explicit Seating(const TreeContext& context) : context_(context) {}

  /// Nothing where no limit is known. Returns whether the members no longer fit.
  bool set_ceilings(const std::optional<Ceilings>& ceilings);
  /// `children` are those with an order on this line. If one ends, seat the rest before
  /// the next serve() or next_wake().
  void seat(LocalTime now, std::span<Child* const> children, Position position);
  /// The most that messages from the source to the nodes have lately taken.
  void set_routed_bps(double bps) { routed_bps_ = bps; }
  /// Returns how many bytes it has sent.
  double serve(const SendTurn& turn, Round round, Allowance given);
  [[nodiscard]] LocalTime next_wake(LocalTime now) const;
  /// The earliest of the needed copies.
  [[nodiscard]] LocalTime last_chance() const;
  /// Whether the needed copies have room for ordinary repair, behind those of earlier feeds and
  /// the other messages.
  [[nodiscard]] bool fits_well() const;
  /// What one copy takes, with room for ordinary repair.
  [[nodiscard]] double least_bps() const { return bps_for(Role::kEdge); }
  /// What the children have reported, until the line's meter takes it.
  std::vector<PathDelivery>& deliveries() { return deliveries_; }

  /// `child` is the asker's, if it has one.
  [[nodiscard]] Room room_for(Role asker, const Child* child) const;
  /// Whether the child lacks the feed because other feeds come first.
  [[nodiscard]] bool gives_way(LocalTime now, const Child& child) const;
  /// How many edges of a dead relay it could take over without loss, if the line has a limit.
  [[nodiscard]] std::optional<std::uint32_t> room_for_orphans() const;
  /// Whether the line has sagged, and members are short of what offers take.
  [[nodiscard]] bool spares_beacons() const {
    return given_ && given_->is_noisy && given_->is_measured;
  }
  /// Whether some subscriber does not fit.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  [[nodiscard]] bool is_bound_by_processor() const { return given_ && given_->is_processors; }
  [[nodiscard]] const Load& load() const { return load_; }
  [[nodiscard]] const std::optional<Path>& first_copy() const { return first_copy_; }
  [[nodiscard]] bool is_empty() const { return members_.empty(); }
  /// Whether a relay that subscribes has no seat, and gets less than it asks for.
  [[nodiscard]] bool keeps_relay_waiting() const;
  /// Whether the line has overflowed, and the first copy has only what other feeds leave.
  [[nodiscard]] bool starves_first_copy() const {
    return first_copy_ && given_ && given_->has_overflowed && !fits_well();
  }
  /// Whether other feeds leave too little of the line to pass this one on to relays that are
  /// behind.
  [[nodiscard]] bool is_crowded_out() const;
  /// Whether some needed copy does not fit.
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }
  /// What each subscriber has of the line when all have a keyframe to take.
  [[nodiscard]] double bps_each() const {
    return bits_per_second().value_or(HUGE_VAL) /
           static_cast<double>(std::max<size_t>(subscribers_, 1));
  }
  /// What this feed can count on, if the line or the processor has a known limit.
  [[nodiscard]] std::optional<double> bits_per_second() const;

 private:
  /// Most children rest through most turns, and a seat says so without a look at the child.
  struct Seat {
    Child* child = nullptr;
    LocalTime rests_until;
    bool is_needed = false;
    /// It is hushed and others have the feed, so it gets only what they all leave.
    bool comes_last = false;
  };

  /// Less what the source's messages take.
  [[nodiscard]] Ceilings ceilings() const;
  void count_subscriber(const Child& child);
  /// Takes the child's room, if there is that and `kept_bps` more.
  bool admit(const Child& child, bool is_needed, double kept_bps);
  /// Behind those that have been placed so far.
  void place(LocalTime now, Child& child, bool fits);
  /// Whether a further guest would be turned away.
  [[nodiscard]] bool is_crowded() const;
  [[nodiscard]] Duration spacing_for(bool is_member) const;
  [[nodiscard]] bool is_narrow_place(Role asker) const;
  void set_shares();
  double serve(Seat& seat, const SendTurn& turn, double allowance) const;
  double serve_those_last(const SendTurn& turn, double allowance);
  double serve_guests(const SendTurn& turn, Round round, Allowance given);
  [[nodiscard]] bool has_part_in(Round round, const Seat& seat) const;
  /// Returns how many of the `allowance` bytes the members have taken.
  double share_evenly(const SendTurn& turn, double allowance, Round round);
  [[nodiscard]] double feed_bps() const;
  /// What its subscribers would take in comfort.
  [[nodiscard]] double wanted_bps() const { return relay_bps_ + edge_bps_; }
  /// Whether a relay would get or pass on less than the feed, even from a seat.
  [[nodiscard]] bool is_sick(const Child& child) const;
  /// Whether a child could get the feed from none of those that have been seated.
  [[nodiscard]] bool is_needed(Role child) const {
    return (!first_copy_ && makes_first_copy()) ||
           (child == Role::kEdge && context_.role == Role::kRelay);
  }
  [[nodiscard]] bool makes_first_copy() const { return position_ != Position::kBelowRelay; }
  /// With room for keyframes, bursts and catching up.
  [[nodiscard]] double bps_for(Role child) const;

  const TreeContext& context_;
  std::optional<Ceilings> given_;
  Position position_ = Position::kOrdinary;
  std::vector<Seat> members_;
  std::vector<Seat> guests_;
  /// The first server among the members.
  std::optional<Path> first_copy_;
  Load load_;
  bool is_overloaded_ = false;
  bool lacks_room_ = false;
  /// What the guests that are served in the first round would take as members.
  double stand_in_bps_ = 0;
  LocalTime seated_at_ = kLongAgo;
  size_t subscribers_ = 0;
  /// The guests that are in reach, and get less than they ask for.
  size_t waiting_ = 0;
  /// The last spell in which more than a few have waited.
  LocalTime queued_since_ = kLongAgo;
  LocalTime queued_at_ = kLongAgo;
  double relay_bps_ = 0;
  double edge_bps_ = 0;
  /// The part of `relay_bps_` that sick relays and other sources take.
  double yielding_bps_ = 0;
  double routed_bps_ = 0;
  std::vector<PathDelivery> deliveries_;
  /// How many members the last turn had anything for.
  size_t reached_ = 0;
};

}  // namespace lockstep
