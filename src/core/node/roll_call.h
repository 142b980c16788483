#pragma once

// Whom a leading source calls on their link: the seats and candidates whose ballots do not come
// through the feed.
//
// While the sources are apart, that is every seat. While they are in touch it is the relays, so
// that the roll follows the hosts that run. Sites are switched off between matches, so idle edges
// are called only if there are too few relays to outlive the death of one. But one of them breaks
// the tie between an even number of relays, since a source and a relay may share their power.

#include <functional>

#include "core/lease/lease.h"
#include "core/link/links.h"
#include "core/node/link_votes.h"

namespace lockstep {

class RollCall {
 public:
  /// A host's links to those that could vote, each list by seat.
  struct Linked {
    std::vector<NodeId> relays;
    std::vector<NodeId> edges;
  };
  /// What the host does for one feed's calls.
  struct Caller {
    const Linked& linked;
    /// No server runs 0.5.0. Such a source could not be elected by seats that answer only on their
    /// links, and such a relay would lose its seat to them.
    bool may_seat_idle = false;
    /// A call names the feed, which is no business of an edge that never has a right to it.
    std::function<bool(NodeId edge)> may_know;
    /// A roll is large, and takes time to check. Returns false if that link has had its share.
    std::function<bool(NodeId)> take_room_for_roll;
    std::function<void(NodeId, LinkCall)> send;
  };

  explicit RollCall(const LeasePapers& papers) : papers_(papers) {}

  /// At each of the host's ticks, with the source's latest call.
  void call(LocalTime now, const Call& call, Leave leave, const Caller& caller);
  /// Its ballot has come through the feed.
  void note_routed(LocalTime now, NodeId node) { voters_[node].routed_at = now; }
  [[nodiscard]] bool has_called(NodeId node) const;
  /// It goes with the next call, at the next tick.
  void brief(NodeId node, std::optional<Briefing> briefing);

 private:
  struct Voter {
    LocalTime routed_at = kLongAgo;
    LocalTime called_at = kLongAgo;
    std::optional<Briefing> due;
  };

  /// Whether a seated edge has voted through the feed since then.
  [[nodiscard]] bool has_taker(LocalTime since) const;
  [[nodiscard]] std::vector<NodeId> wanted(LocalTime overdue, bool is_apart,
                                           const Caller& caller) const;

  const LeasePapers& papers_;
  std::map<NodeId, Voter> voters_;
  Call last_;
  LocalTime next_round_ = kLongAgo;
};

}  // namespace lockstep
