#pragma once

// Linked nodes tell each other which revocations they hold and where their logs stand, and are
// silent while they agree.
//
// A node that knows of a difference sends its sums. The peer answers with its own, and with the
// fingerprints that it holds in the buckets that differ. The node then sends the revocations that
// are missing. Whoever learns that it is behind in the log fetches the rest; see log_exchange.h.
//
// A server starts to feed another only once that has all its revocations and all that an operator
// has signed, and a source that has just started leads only once it has what its peers have. So
// whoever holds the feed holds the decisions too, whatever its disk held.

#include <functional>
#include <map>
#include <set>

#include "core/base/rate_limit.h"
#include "core/control/messages.h"
#include "core/control/revocations.h"
#include "core/link/links.h"
#include "core/log/entry.h"

namespace lockstep {

class Gossip {
 public:
  /// What a node says of its log.
  struct Word {
    Position position;
    /// Whether its disk has the log up to there.
    bool is_stored = true;
    /// It has voted for a next entry, which may be chosen already.
    bool has_open_vote = false;
    /// The SealedLog::serial of an edge's copy.
    std::uint64_t copy_serial = 0;

    bool operator==(const Word&) const = default;
  };

  /// `offer` is given each revocation that arrives and is news.
  Gossip(Links& links, const RevocationSet& revocations,
         std::function<void(LocalTime, const ControlRecord&)> offer)
      : links_(links), revocations_(revocations), offer_(std::move(offer)) {}

  /// The set has taken it.
  void spread(LocalTime now, const ControlRecord& revocation);
  void set_word(LocalTime now, const Word& word);
  void peer_up(LocalTime now, const Peer& peer);
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  /// `learning_since` is when the node began to check the entries that it has in hand.
  void tick(LocalTime now, LocalTime learning_since = kNever);

  /// Call it whenever `peer` asks for the feed.
  bool may_feed(LocalTime now, const Peer& peer);
  [[nodiscard]] bool may_lead() const { return may_lead_; }
  /// Nothing until the peer has said. Two nodes with nothing to tell say nothing unless asked.
  [[nodiscard]] std::optional<Word> word_of(const Peer& peer) const;
  /// Whether the peer runs 0.3.0. Its handshake is that of 0.4.0, so only its sums show that.
  [[nodiscard]] bool is_outdated(NodeId peer) const {
    return neighbours_.contains(peer) && neighbours_.at(peer).is_outdated;
  }
  /// When any server last said it.
  [[nodiscard]] LocalTime servers_word_at() const { return servers_word_at_; }
  /// The servers whose whole log this node has held at some time since it started. What it stored
  /// or promised before then may be lost, since an old or empty disk looks like any other.
  [[nodiscard]] const std::set<NodeId>& caught_up_with() const { return caught_up_with_; }
  /// Whether `peer` has yet to say that its revocations equal ours.
  [[nodiscard]] bool differs_in_revocations(const Peer& peer) const;
  /// Starts a comparison, unless the last began less than `pause` ago.
  void ask(LocalTime now, const Peer& peer, Duration pause);

 private:
  /// The limits bound what one peer can make this node do.
  struct Neighbour {
    std::uint64_t boot = 0;
    /// A peer is taken to hold nothing until it says otherwise.
    RevocationSet::Sums sums{};
    Word word;
    bool has_told_sums = false;
    bool is_outdated = false;
    /// It has been among other nodes for long enough to hold all that they do.
    bool is_established = false;
    LocalTime met_at = kLongAgo;
    LocalTime stirred = kLongAgo;
    LocalTime asked_at = kLongAgo;
    LocalTime fed_at = kLongAgo;
    RateLimit requests{15ms, 64};
    RateLimit records_in{4ms, 32};
    RateLimit records_out{5ms, 32};
    /// What a relay may send an edge whatever the others take.
    RateLimit own_share{30ms, 8};
  };

  Neighbour& neighbour(LocalTime now, const Peer& peer);
  bool agrees(LocalTime now, const Peer& peer);
  [[nodiscard]] Role role() const { return links_.credentials().certificate.role; }
  [[nodiscard]] bool is_between_servers(const Peer& peer) const {
    return role() != Role::kEdge && peer.role() != Role::kEdge;
  }
  void review_awaited(LocalTime now);
  void review_catching_up();
  void send_sums(LocalTime now, const Peer& to, bool is_answer);
  void send_inventory(LocalTime now, const Peer& to, const RevocationSet::Sums& theirs);
  void send_record(LocalTime now, const Peer& to, const ControlRecord& record);
  void handle_sums(LocalTime now, const Peer& from, ByteView body, bool is_answer);
  void handle_inventory(LocalTime now, const Peer& from, ByteView body);

  Links& links_;
  const RevocationSet& revocations_;
  std::function<void(LocalTime, const ControlRecord&)> offer_;
  Word word_;
  std::map<NodeId, Neighbour> neighbours_;
  std::set<NodeId> caught_up_with_;
  /// The other linked servers.
  std::set<NodeId> catching_up_with_;
  /// For all peers together, beyond their own shares, so that gossip never crowds out the feed.
  RateLimit records_out_{500us, 512};
  LocalTime changed_ = kLongAgo;
  /// When this node last learned what an operator has signed. Only a signature can put off a
  /// source's lead, never a peer's word.
  LocalTime learned_at_ = kLongAgo;
  LocalTime learning_since_ = kNever;
  LocalTime look_at_ = kLongAgo;
  LocalTime servers_word_at_ = kLongAgo;

  LocalTime first_link_at_ = kNever;
  /// At a source, those of its first peers that may have something that it lacks.
  std::vector<NodeId> awaited_;
  bool has_agreed_with_server_ = false;
  int established_servers_agreed_ = 0;
  bool may_lead_ = true;
};

}  // namespace lockstep
