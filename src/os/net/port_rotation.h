#pragma once

// A NAT or a firewall can hold a broken entry for a pair of ports, and every retry keeps it alive.
// So an edge tries a peer that has stopped answering from a new port. Peers that do answer keep the
// port that they have, and are not disturbed.

#include <map>

#include "core/base/address.h"
#include "core/base/random.h"
#include "core/base/time.h"

namespace lockstep {

class PortRotation {
 public:
  /// Ports are numbered in the order of their opening. The first is never closed.
  using Turn = unsigned;
  /// One of this host's lines, and a peer's address.
  using Flow = std::pair<size_t, Address>;

  /// A port that the operator chose may be the only one that a firewall passes. It is doubted
  /// later, and goes on carrying most of the tries.
  explicit PortRotation(bool is_chosen = false) : is_chosen_(is_chosen) {}

  /// The port to send from now.
  Turn note_sent(LocalTime now, const Flow& flow);
  void note_heard(const Flow& flow, Turn port);
  [[nodiscard]] Turn port_of(const Flow& flow) const;

  /// Call it now and then, and close the ports that are no longer in use.
  void forget_idle(LocalTime now);
  [[nodiscard]] bool is_in_use(Turn port) const;

 private:
  struct Entry {
    Turn port = 0;
    /// Beside the chosen port, until the peer answers at either.
    bool is_on_trial = false;
    LocalTime sent_at{};
    LocalTime unanswered_since = kNever;
  };

  bool is_chosen_;
  Random random_{0};
  std::map<Flow, Entry> flows_;
  Turn newest_ = 0;
};

}  // namespace lockstep
