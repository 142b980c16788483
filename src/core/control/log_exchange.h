#pragma once

// How a server's log travels. It fetches entries from a server that is ahead, and sends a few
// unasked to one that is behind. The change of a long one comes from a Swarm. It gives each edge
// its view.
//
// Edges hold no log, so a set with one server would lose it with that disk. Such a source leaves a
// sealed copy with some of its edges.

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
  /// Call it while there are fewer than three keepers, and the head is confirmed.
  void leave_copies(LocalTime now);
  void forget(NodeId peer) { peers_.erase(peer); }

  /// Whether an edge has proved that rights were stated in some log.
  [[nodiscard]] bool knows_of_rights() const { return knows_of_rights_; }

 private:
  struct Contact {
    /// The head that it was last sent unasked.
    Position pushed;
    LocalTime asked_at = kLongAgo;
    RateLimit letters{100ms, 32};
  };

  /// Those after `theirs`, unless they take more than `room`. Returns whether it did.
  bool send_entries(LocalTime now, NodeId to, const Position& theirs, size_t room, bool is_whole);
  void take_entries(LocalTime now, NodeId from, ByteView body);
  void send_view(LocalTime now, const Peer& edge, const ViewQuestion& question);
  [[nodiscard]] SecretSeed key_of_copy(const Digest& digest) const;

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
  bool knows_of_rights_ = false;
};

}  // namespace lockstep
