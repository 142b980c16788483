#pragma once

// How a server's log travels. It fetches entries from a server that is ahead, and sends a few
// unasked to one that is behind. It gives each edge its view.
//
// Edges hold no log, so a set with one server would lose it with that disk. Such a source leaves a
// sealed copy with some of its edges.

#include "core/control/neighbourhood.h"
#include "core/control/own_view.h"
#include "core/log/log.h"

namespace lockstep {

class LogExchange {
 public:
  /// `take` is given entries that have come.
  LogExchange(Neighbourhood& around, const DecisionLog& log,
              std::function<void(LocalTime, std::span<const SignedEntry>)> take)
      : around_(around), log_(log), take_(std::move(take)) {}

  /// After the peer's word or this log has changed.
  void review(LocalTime now, const Peer& peer);
  void handle_letter(LocalTime now, const Peer& from, Letter kind, ByteView body);
  void tick(LocalTime now);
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

  void send_view(LocalTime now, const Peer& edge, const ViewQuestion& question);
  void leave_copies(LocalTime now);
  [[nodiscard]] SecretSeed key_of_copy(const Digest& digest) const;

  Neighbourhood& around_;
  const DecisionLog& log_;
  std::function<void(LocalTime, std::span<const SignedEntry>)> take_;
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
