#pragma once

// Answers other nodes' handshakes. Anyone can reach the port, so it speaks only when spoken to,
// never at greater length, and bounds the key agreements that strangers can cause.

#include <deque>
#include <map>

#include "core/link/link_table.h"

namespace lockstep {

class Responder {
 public:
  explicit Responder(Endpoint& endpoint);

  void handle_initiation(LocalTime now, const Remote& from, wire::Index their_index, ByteView body);
  std::optional<LinkAgreement> handle_finish(LocalTime now, wire::Index index, ByteView body,
                                             LinkTable& table);
  void forget_old(LocalTime now);

 private:
  /// A repeat of an initiation is known by these.
  using Caller = std::tuple<Remote, wire::Index, PublicKey>;

  struct Pending {
    Caller caller;
    IndexLease lease;
    NoiseHandshake noise;
    Bytes response;
    LocalTime started;
    UtcTime our_issue;
    /// Each reading of a finish may cost a key agreement.
    int readings_left = 8;
    bool finished = false;
    std::optional<wire::Reason> refusal;
  };

  std::optional<wire::Initiation> screen(LocalTime now, const Remote& from, wire::Index their_index,
                                         ByteView body);
  bool may_start(LocalTime now, const Caller& caller, const wire::Mac& cookie);
  [[nodiscard]] wire::Mac cookie_for(LocalTime time, const Address& address) const;
  void start(LocalTime now, const Caller& caller);
  void send_refusal(LocalTime now, const Remote& to, wire::Index their_index, wire::Reason reason);
  void drop_oldest();

  Endpoint& endpoint_;
  SecretSeed cookie_key_;
  RateLimit unproven_starts_;
  RateLimit proven_starts_;
  /// By a hash of the host, so that one host cannot use up proven_starts_.
  std::vector<RateLimit> host_starts_;
  /// Oldest first.
  std::deque<Pending> pending_;
  std::map<Caller, Pending*> by_caller_;
  std::unordered_map<wire::Index, Pending*> by_index_;
};

}  // namespace lockstep
