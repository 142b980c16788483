#pragma once

// How a server's log travels. It fetches entries from a server that is ahead, and sends a few
// unasked to one that is behind. The change of a long one comes from a Swarm. It gives each edge
// its view.
//
// A server that comes back behind an edge is shown that edge's proof. It passes the proof on to the
// servers that are behind it too, since they may have no link to any edge.

#include "core/control/own_view.h"
#include "core/control/swarm.h"
#include "core/control/voter.h"

namespace lockstep {

class LogExchange {
 public:
  /// `take` is given entries that have come.
  LogExchange(Neighbourhood& around, const DecisionLog& log, const Voter& voter,
              std::function<void(LocalTime, std::span<const SignedEntry>)> take)
      : around_(around), log_(log), voter_(voter), take_(std::move(take)), swarm_(around) {}

  /// After the peer's word or this log has changed.
  void review(LocalTime now, const Peer& peer);
  void handle_letter(LocalTime now, const Peer& from, Letter kind, ByteView body);
  /// For the Swarm. Returns whether that has completed an entry.
  bool handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);
  void forget(NodeId peer) { peers_.erase(peer); }

  /// Whether it is proved that rights may have been stated, in a log of which this one has nothing.
  [[nodiscard]] bool knows_of_other_rights() const;
  /// The highest head that was proved while this server was behind it. See proof_of_head().
  [[nodiscard]] std::span<const SignedEntry> shown() const { return shown_; }
  /// Whether an edge has only just said that it is ahead, so that its proof may be on the way.
  bool awaits_proof(LocalTime now);

 private:
  struct Contact {
    /// The head that it was last sent unasked.
    Position pushed;
    LocalTime asked_at = kLongAgo;
    /// The proof that it was last sent.
    Position shown;
    /// An edge's.
    LocalTime ahead_since = kNever;
    RateLimit letters{100ms, 32};
  };

  /// Sends the entries after `theirs`, unless they take more than `room`. Returns whether it did.
  bool send_entries(LocalTime now, NodeId to, const Position& theirs, size_t room, bool is_whole);
  void take_entries(LocalTime now, NodeId from, ByteView body);
  void send_view(LocalTime now, const Peer& edge, const ViewQuestion& question);
  void take_proof(ByteView body);

  Neighbourhood& around_;
  const DecisionLog& log_;
  const Voter& voter_;
  std::function<void(LocalTime, std::span<const SignedEntry>)> take_;
  Swarm swarm_;
  /// The entry whose change that last fetched.
  SignedEntry awaited_;
  std::map<NodeId, Contact> peers_;
  /// The server that was last asked for entries, and when.
  NodeId asked_{};
  LocalTime asked_at_ = kLongAgo;
  /// Made when an edge first asks about a head.
  std::optional<Views> views_;
  std::vector<SignedEntry> proof_;
  Position views_of_;
  std::vector<SignedEntry> shown_;
  Position shown_head_;
  /// The first entry of a proof by which a person has signed something.
  std::optional<Position> log_with_rights_;
};

}  // namespace lockstep
