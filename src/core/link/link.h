#pragma once

#include <memory>

#include "core/link/endpoint.h"
#include "core/link/replay_window.h"

namespace lockstep {

class Link;

/// The keys from one handshake.
struct Session {
  Session(LocalTime now, Link& owner, LinkAgreement& agreement);

  Link& link;
  Cipher sealer;
  Cipher opener;
  wire::Index their_index;
  std::uint32_t next_counter = 0;
  /// The peer is known to hold these keys.
  bool confirmed = true;
  LocalTime created;
  UtcTime their_issue;
  UtcTime our_issue;
  IndexLease lease;
  ReplayWindow window;
};

/// Everything that is kept for one peer. It has several sessions while keys change, or when both
/// ends dialled at once: any of them receives, and one sends.
class Link {
 public:
  Link(Endpoint& endpoint, NodeId id, const LinkAgreement& first);

  /// Sends on the new session at once, unless the peer may lack it and the old one still works.
  Session& add_session(LocalTime now, LinkAgreement agreement, bool confirmed,
                       bool replaces_broken);
  bool send(LocalTime now, ByteView head, ByteView body);
  /// Sends to any address, so the caller answers for what goes to one that is not proved.
  bool seal(Session& session, const Address& to, ByteView head, ByteView body);
  /// `session` has opened a packet.
  void hear(LocalTime now, Session& session);

  void ping(LocalTime now);
  void pong(Session& session, std::uint64_t token);
  /// Asks an address from which the peer's newest packet came to show that it receives.
  void challenge(LocalTime now, Session& session, const Address& candidate);
  /// The address that `token` proves, if any.
  std::optional<Address> take_proof(std::uint64_t token);

  void move_to(LocalTime now, const Address& address);

  /// Drops sessions that are superseded or revoked. False if none is left.
  bool prune(LocalTime now);
  [[nodiscard]] bool needs_new_keys(LocalTime now) const;
  [[nodiscard]] bool sends_to(wire::Index their_index) const;
  [[nodiscard]] bool confirmed() const { return sending_->confirmed; }
  /// How long our messages have gone without any packet in return.
  [[nodiscard]] Duration unanswered_for(LocalTime now) const {
    return now - std::min(now, unanswered_since_);
  }

  Peer peer;
  bool visitor;
  /// When the handshake began that introduced this boot of the peer.
  LocalTime introduced;
  std::optional<RunningDate> host_date;
  /// Someone at the peer's address has said that it does not know our session.
  bool doubted = false;

 private:
  struct Challenge {
    Address address;
    std::uint64_t token = 0;
    RateLimit repeats{25ms, 1};
    LocalTime started;
  };

  void echo(Session& session, const Address& to, wire::Echo echo);

  Endpoint& endpoint_;
  Session* sending_ = nullptr;
  Session* last_heard_on_ = nullptr;
  LocalTime unanswered_since_ = kNever;
  /// Oldest first.
  std::vector<std::unique_ptr<Session>> sessions_;
  /// Oldest first. There are several so that copies sent from elsewhere cannot block a real move.
  std::vector<Challenge> challenges_;
  RateLimit challenge_limit_{10ms, 8};
  Address left_address_;
  LocalTime moved_at_ = kLongAgo;
  /// Until then the link does not go back to `left_address_`.
  LocalTime stays_until_ = kLongAgo;
};

}  // namespace lockstep
