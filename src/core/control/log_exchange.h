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
  /// It is given entries that have come, and calls back once the log has what it will of them.
  using Take =
      std::function<void(LocalTime, std::vector<SignedEntry>, std::function<void(LocalTime)>)>;

  LogExchange(Neighbourhood& around, const DecisionLog& log, const Voter& voter, Take take)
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
    /// A long letter for it is being put together.
    bool awaits_entries = false;
  };
  /// What edges are told at one head.
  struct HeadsViews {
    DecisionLog log;
    std::vector<SignedEntry> proof;
    /// Nothing until they are worked out.
    std::optional<Views> views;
    /// What edges have asked meanwhile.
    std::map<NodeId, ViewQuestion> questions;
  };

  /// Sends the entries after `theirs`, unless they take more than `room`. Returns whether it did.
  bool send_entries(LocalTime now, NodeId to, const Position& theirs, size_t room, bool is_whole);
  void take_entries(LocalTime now, NodeId from, ByteView body);
  void fetch_change(LocalTime now, NodeId from, SignedEntry entry, size_t length);
  void answer_edge(LocalTime now, const Peer& edge, ViewQuestion question);
  void send_view(LocalTime now, const Peer& edge, const ViewQuestion& question,
                 const HeadsViews& head);
  void take_proof(ByteView body);

  Neighbourhood& around_;
  const DecisionLog& log_;
  const Voter& voter_;
  Take take_;
  Swarm swarm_;
  /// The entry whose change that last fetched.
  SignedEntry awaited_;
  std::map<NodeId, Contact> peers_;
  /// The server that was last asked for entries, and when.
  NodeId asked_{};
  LocalTime asked_at_ = kLongAgo;
  /// Made when an edge first asks about a head.
  std::shared_ptr<HeadsViews> views_;
  std::vector<SignedEntry> shown_;
  Position shown_head_;
  /// The first entry of a proof by which a person has signed something.
  std::optional<Position> log_with_rights_;
};

}  // namespace lockstep
