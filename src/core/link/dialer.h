#pragma once

#include <map>

#include "core/link/link_table.h"

namespace lockstep {

/// Starts handshakes: to addresses that are wanted and have no working link, and to renew keys.
class Dialer {
 public:
  Dialer(Endpoint& endpoint, LinkTable& table) : endpoint_(endpoint), table_(table) {}

  void dial(LocalTime now, const Address& address, Urgency urgency);
  /// Runs a handshake with a peer whose link works.
  void renew(LocalTime now, const Link& link);

  void handle_response(LocalTime now, LineIndex line, wire::Index index, ByteView body);
  void handle_cookie(LocalTime now, LineIndex line, wire::Index index, ByteView body);
  void handle_refusal(LocalTime now, wire::Index index, ByteView body);
  void handle_unknown_session(LocalTime now, const Address& from, wire::Index their_index);

  /// Drops every wish and handshake.
  void forget_all() { dials_.clear(); }
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }
  /// The link to whoever answered at `address`.
  [[nodiscard]] Link* link_at(const Address& address) const;

 private:
  /// An initiation that awaits its response.
  struct Attempt {
    IndexLease lease;
    NoiseHandshake noise;
    LocalTime started;
    /// A cookie is good only from the address to which it was given.
    std::array<wire::Mac, kMaxLines> cookies{};
    int refusals = 0;
  };

  /// A finish that is repeated until its session is confirmed.
  struct Finish {
    wire::Index index = 0;
    LineIndex line = 0;
    Bytes datagram;
    LocalTime started;
    LocalTime repeat_at;
    bool is_to_server = false;
  };

  struct Dial {
    LocalTime wanted_until = kLongAgo;
    LocalTime urgent_until = kLongAgo;
    LocalTime renew_until = kLongAgo;
    std::optional<NodeId> answered_by;
    /// Forged claims of an unknown session must not keep us shaking hands.
    RateLimit handshakes{1s, 3};
    std::unique_ptr<Attempt> attempt;
    std::optional<Finish> finish;
    /// When the present trouble began; repeats slow down from then.
    LocalTime trying_since = kNever;
    LocalTime initiate_at = kLongAgo;
    LocalTime ping_at = kLongAgo;
    LocalTime due = kLongAgo;
  };
  using Entry = std::pair<const Address, Dial>;

  Entry* entry_for(const Address& address);
  Entry* awaiting(wire::Index index);
  [[nodiscard]] Link* link_of(const Entry& entry) const;
  void serve(LocalTime now, Entry& entry);
  LocalTime watch(LocalTime now, Dial& dial, Link& link);
  void try_other_lines(LocalTime now, const Entry& entry, Link& link);
  LocalTime initiate(LocalTime now, Entry& entry);
  LocalTime repeat_finish(LocalTime now, Entry& entry);
  void finish(LocalTime now, Entry& entry, LineIndex line, wire::Hello hello);

  Endpoint& endpoint_;
  LinkTable& table_;
  std::map<Address, Dial> dials_;
  LocalTime next_wake_ = kNever;
};

}  // namespace lockstep
