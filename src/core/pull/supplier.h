#pragma once

// A supplier is a server over one path, so two lines to one relay are two suppliers. One rule then
// covers the death of a relay and that of a line.

#include <map>

#include "core/feed/packing.h"
#include "core/pull/arrivals.h"
#include "core/pull/line_gauge.h"
#include "core/pull/path_view.h"
#include "core/tree/context.h"

namespace lockstep {

/// Keeps a supplier out of use for a while, and for twice as long each time that this recurs.
class Backoff {
 public:
  void start(LocalTime now, Duration first) {
    if (holds(now)) return;
    repeats_ = now < until_ + kForgivenAfter ? std::min(repeats_ + 1, kMostRepeats) : 0;
    until_ = now + first * (1U << repeats_);
  }
  [[nodiscard]] bool holds(LocalTime now) const { return now < until_; }
  [[nodiscard]] Duration left(LocalTime now) const { return std::max(until_, now) - now; }

 private:
  static constexpr Duration kForgivenAfter = 1min;
  static constexpr unsigned kMostRepeats = 5;

  LocalTime until_ = kLongAgo;
  unsigned repeats_ = 0;
};

/// What a supplier is good for just now, from the worst to the best.
enum class Fitness : std::uint8_t {
  /// It has not answered yet, or no longer does.
  kSilent,
  /// It has no feed to give, or none that could get here.
  kUnfit,
  /// It sent what the source did not sign.
  kDistrusted,
  /// It failed as the main supplier a short while ago. It will do as a backup.
  kResting,
  kFit,
};

/// A relay or source over one path, and all that this node knows of it.
struct Supplier {
  Path path;
  Role role = Role::kRelay;
  std::string name;
  std::string region;
  /// Of its main path.
  Address address;
  /// A line at either end is paid for by the byte.
  bool costly = false;
  /// A relay that the feed's shortlist leaves out, and that this node can do without.
  bool is_needless = false;
  /// A source that is handing its first copy to a relay which this node can draw from.
  bool defers = false;
  Use use = Use::kCandidate;

  PathView meter;
  Arrivals arrivals;
  PathReceipt receipt;
  /// Parity and copies included. A packet can hold many.
  std::uint64_t symbols_brought = 0;
  PairFinder pairs;
  Unpacker unpacker;
  Offer offer;
  LocalTime probed_at = kLongAgo;
  /// What its last whole probe told it: when, its use, and which is the main supplier.
  LocalTime told_at = kLongAgo;
  std::pair<Use, NodeId> told{};
  /// Its last offer that answered a probe.
  LocalTime answered_at = kLongAgo;
  LocalTime ordered_at = kLongAgo;
  Terms last_terms;
  std::uint16_t order_count = kFirstShortCount;
  /// Until then it is sent orders, so that it learns when it is no longer needed.
  LocalTime needed_until = kLongAgo;
  /// The newest capture time that it has sent.
  FeedTime delivered{};
  /// When its packets last came again after nothing at all had come from it.
  LocalTime returned_at = kLongAgo;
  Backoff rest;
  Backoff distrust;

  [[nodiscard]] NodeId id() const { return path.peer; }
  [[nodiscard]] bool leads() const { return role == Role::kSource && offer.path.size() == 1; }
  [[nodiscard]] bool runs_through(NodeId node) const {
    return std::ranges::find(offer.path, node) != offer.path.end();
  }
  /// Whether the two are on one machine, or behind one router.
  [[nodiscard]] bool shares_host_with(const Supplier& other) const {
    return id() == other.id() || address.ip == other.address.ip;
  }
  /// Whether one outage of a data centre or a cable could take both.
  [[nodiscard]] bool shares_region_with(const Supplier& other) const;
  /// Whether both have the feed through one relay, which may be either of them.
  [[nodiscard]] bool shares_relay_with(const Supplier& other) const;
  [[nodiscard]] LocalTime heard_at() const { return std::max(answered_at, arrivals.last_at()); }
  /// Whether it has answered a probe that was sent after `time`.
  [[nodiscard]] bool has_answered_since(LocalTime time) const {
    return answered_at - meter.distance() > time;
  }
  /// Whether it has not answered for so long, unless that is because another feed does the asking.
  [[nodiscard]] bool is_unheard(LocalTime now, Duration time) const {
    const bool is_left_to_another =
        answered_at != kLongAgo && !meter.has_missed(now, 2) && meter.is_kept_by_another(now, time);
    return now > answered_at + time && !is_left_to_another;
  }
  /// Whether a dropout has ended so lately that others may not have had time to answer.
  [[nodiscard]] bool has_just_returned(LocalTime now) const { return now < returned_at + 500ms; }
  [[nodiscard]] Fitness fitness(LocalTime now, const TreeContext& context) const;
  /// By its own last offer, how much longer it has gone without a new frame than its age explains.
  [[nodiscard]] Duration starved_for(const TreeContext& context) const;

  /// The least time to leave between messages to it.
  [[nodiscard]] Duration spacing() const {
    return std::min<Duration>(offer.room.spacing, kLongestSpacing);
  }
  [[nodiscard]] double loss() const;
  /// From there to here, longer than nearly all.
  [[nodiscard]] Duration transit(LocalTime now) const;
  [[nodiscard]] Duration round_trip(LocalTime now) const {
    return meter.round_trip() - meter.slow_transit() + transit(now);
  }
};

using Suppliers = std::map<Path, Supplier>;

}  // namespace lockstep
