#pragma once

// Everything that is kept for one peer: its sessions, which are keys, and its paths, which are
// ways to reach it. The two are independent, so any session serves any path.

#include <boost/container/small_vector.hpp>
#include <memory>

#include "core/link/endpoint.h"
#include "core/link/path_state.h"
#include "core/link/replay_window.h"

namespace lockstep {

class Link;

/// The keys from one handshake.
struct Session {
  /// Each path counts its own packets, or a fast path would push a slow one's out of the window.
  struct Counts {
    std::uint32_t sent = 0;
    LossWatch loss;
    ReplayWindow received;
  };

  Session(LocalTime now, Link& owner, LinkAgreement& agreement, KeySerial own_serial);
  Counts& counts_of(const Path& path);

  Link& link;
  Cipher sealer;
  Cipher opener;
  KeySerial serial;
  wire::Index their_index;
  /// The peer is known to hold these keys.
  bool confirmed = true;
  LocalTime created;
  LocalTime heard_at;
  UtcTime their_issue;
  UtcTime our_issue;
  IndexLease lease;
  /// The path of the handshake.
  Path first_path;
  /// In the order of Link::paths().
  boost::container::small_vector<Counts, 1> counts;
};

/// A link has several sessions while keys change, or when both ends dialled at once: any of them
/// receives, and one sends.
class Link {
 public:
  Link(Endpoint& endpoint, NodeId id, const LinkAgreement& first);

  /// Sends on the new session at once, unless the peer may lack it and the old one still works.
  Session& add_session(LocalTime now, LinkAgreement agreement, bool confirmed,
                       bool replaces_broken);
  /// Over the main path.
  bool send(LocalTime now, ByteView head, ByteView body);
  /// False if the path is not open.
  bool send(LocalTime now, const Path& path, ByteView head, ByteView body);
  bool send(LocalTime now, const Path& path, const MessageRun& run);
  /// Sends to any address, so the caller answers for what goes to one that is not proved.
  bool seal(Session& session, const Path& path, const Address& to, ByteView head,
            ByteView body = {});
  /// Sends to the path's proved address, if it has one, and expects no answer.
  void reply(Session& session, const Path& path, ByteView message);
  /// `session` has opened a packet.
  void hear(LocalTime now, Session& session);

  void ping(LocalTime now);
  /// Finds out whether runs get through; see run_trust.h.
  void try_runs(LocalTime now, PathState& path);
  /// Asks an address to show that the peer receives there.
  void challenge(LocalTime now, Session& session, PathState& path, const Address& candidate);
  void move(LocalTime now, PathState& path, const Address& address);

  /// Every pairing of lines, open or not.
  [[nodiscard]] std::span<PathState> paths() { return {paths_.data(), paths_.size()}; }
  /// Null if either end has no such line.
  [[nodiscard]] PathState* find(const Path& path);
  [[nodiscard]] const Path& main_path() const { return main_->id; }
  void set_main(PathState& path);
  /// Opens and checks paths, and picks the main one. Only for a link that has several.
  void tend_paths(LocalTime now);
  /// That line of ours has a new address, so its earlier failures say nothing of it.
  void try_afresh(LineIndex line);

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
  /// This boot of the peer was running by then.
  LocalTime running_by;
  /// Of its newest packet. After a freeze of ours, that is long before we heard it.
  LocalTime last_arrived = kLongAgo;
  /// That another host has the peer's key has been logged.
  bool is_known_duplicate = false;
  /// The end that dials opens the paths, since only its packets can open a NAT in front of it.
  LocalTime dialled_at = kLongAgo;
  /// Where the peer says that its lines are. None of it is proved.
  wire::LineAddresses claimed_addresses{};

 private:
  static RateLimit fresh_openings() { return RateLimit(2s, 16); }

  bool seal(Session& session, const Path& path, const Address& to, const MessageRun& run,
            bool singly);
  void open_paths(LocalTime now);
  void check_paths(LocalTime now);
  void choose_main_path(LocalTime now);

  Endpoint& endpoint_;
  Session* sending_ = nullptr;
  Session* last_heard_on_ = nullptr;
  LocalTime unanswered_since_ = kNever;
  /// Oldest first.
  std::vector<std::unique_ptr<Session>> sessions_;
  boost::container::small_vector<PathState, 1> paths_;
  PathState* main_ = nullptr;
  LocalTime used_at_ = kLongAgo;
  LocalTime main_used_at_ = kLongAgo;
  RateLimit openings_ = fresh_openings();
  LocalTime opened_at_ = kLongAgo;
};

}  // namespace lockstep
