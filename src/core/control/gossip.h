#pragma once

// Brings the records of linked nodes into agreement, and is silent while they agree.
//
// A node that knows of a difference sends its sums. The peer answers with its own, and with the
// fingerprints that it holds in the buckets that differ. The node then sends what is missing.
//
// The feed waits for that agreement. A server starts to feed another only once the two agree on
// what the admitting key has signed, and a source that has just started leads only once it agrees
// with its peers. So whoever holds the feed holds the records too, whatever its disk held, and
// nobody has to know that it is behind.

#include <functional>
#include <map>

#include "core/base/rate_limit.h"
#include "core/control/record_set.h"
#include "core/control/undoings.h"
#include "core/link/links.h"

namespace lockstep {

class Gossip {
 public:
  /// `offer` is given each record that arrives and is news.
  Gossip(Links& links, const RecordSet& records, const Undoings& undoings, Lot lot,
         std::function<void(LocalTime, const ControlRecord&)> offer)
      : links_(links),
        records_(records),
        undoings_(undoings),
        lot_(lot),
        offer_(std::move(offer)) {}

  /// Each lot has this many types of message, from the start of Channel::kControl.
  static constexpr std::uint8_t kTypes = 4;

  /// For a page of a part. An edge keeps its own, and those of the sources that it is linked to,
  /// since a set may have no other server.
  [[nodiscard]] bool is_to_be_kept(const ControlRecord& page) const;
  /// The set has taken `record`.
  void spread(LocalTime now, const ControlRecord& record);
  /// It may have changed in another way.
  void note_change(LocalTime now) { changed_ = look_at_ = now; }
  void peer_up(LocalTime now, const Peer& peer);
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);

  /// Call it whenever `peer` asks for the feed.
  bool may_feed(LocalTime now, const Peer& peer);
  [[nodiscard]] bool may_lead() const { return may_lead_; }
  /// Whether this node holds what some peer does. It asks those that have not said.
  bool has_caught_up(LocalTime now);
  /// Whether `peer` has yet to say that its records equal ours.
  [[nodiscard]] bool is_behind(const Peer& peer) const;
  /// Whether what `peer` last said still holds, which it may not after a silence. If not, it asks.
  bool has_current_word(LocalTime now, const Peer& peer);
  /// Takes every peer to have just been silent.
  void doubt_peers(LocalTime now);
  [[nodiscard]] size_t peers_behind() const;

 private:
  /// The limits bound what one peer can make this node do.
  struct Neighbour {
    std::uint64_t boot = 0;
    /// A peer is taken to hold nothing until it says otherwise.
    RecordSet::Sums sums{};
    std::uint64_t binding_sum = 0;
    bool has_told_sums = false;
    /// It has been among other nodes for long enough to hold all that they do.
    bool is_established = false;
    LocalTime met_at = kLongAgo;
    LocalTime stirred = kLongAgo;
    LocalTime asked_at = kLongAgo;
    LocalTime fed_at = kLongAgo;
    /// When it was last found silent, unless it has told its sums since.
    LocalTime silent_at = kLongAgo;
    /// Since the two last agreed: how often it has asked for each control and been sent an escort.
    std::map<Signature, int> escorts_asked;
    RateLimit requests{15ms, 64};
    RateLimit records_in{4ms, 32};
    RateLimit records_out{5ms, 32};
    /// What a relay may send an edge whatever the others take: 4% of a feed of 8 Mbps. The rights
    /// grow with the set, so one limit for all would make them take the square of it to spread.
    RateLimit own_share{30ms, 8};
  };

  Neighbour& neighbour(LocalTime now, const Peer& peer);
  /// The hosts whose parts alone the two have in common. An empty name stands for all.
  [[nodiscard]] std::vector<std::string_view> scope_of(const Peer& peer) const;
  [[nodiscard]] RecordSet::Sums sums_for(const Peer& peer) const;
  [[nodiscard]] std::vector<const RecordSet::Entry*> entries_for(const Peer& peer) const;
  bool agrees(LocalTime now, const Peer& peer) {
    return neighbour(now, peer).sums == sums_for(peer);
  }
  void send(LocalTime now, const Peer& to, auto type, const auto& body);
  [[nodiscard]] Role role() const { return links_.credentials().certificate.role; }
  /// Starts a comparison, unless the last began less than `pause` ago.
  void ask(LocalTime now, const Peer& peer, Duration pause);
  void review_awaited(LocalTime now);
  void send_sums(LocalTime now, const Peer& to, bool is_answer);
  void send_inventory(LocalTime now, const Peer& to, const RecordSet::Sums& theirs);
  /// A control whose undoing has left the set goes with that undoing, so that no loss parts them.
  void send_record(LocalTime now, const Peer& to, const ControlRecord& record,
                   bool was_asked = false);
  void handle_sums(LocalTime now, const Peer& from, ByteView body, bool is_answer);
  void handle_inventory(LocalTime now, const Peer& from, ByteView body);

  Links& links_;
  const RecordSet& records_;
  const Undoings& undoings_;
  Lot lot_;
  std::function<void(LocalTime, const ControlRecord&)> offer_;
  std::map<NodeId, Neighbour> neighbours_;
  /// For all peers together, beyond their own shares, so that gossip never crowds out the feed.
  RateLimit records_out_{500us, 512};
  LocalTime changed_ = kLongAgo;
  /// When a source last learned something that bears on its own feeds. Only a signature can put off
  /// its lead, never a peer's word.
  LocalTime learned_at_ = kLongAgo;
  LocalTime look_at_ = kLongAgo;

  LocalTime first_link_at_ = kNever;
  /// At a source, those of its first peers that it has yet to agree with.
  std::vector<NodeId> awaited_;
  bool has_agreed_with_server_ = false;
  int established_servers_agreed_ = 0;
  bool may_lead_ = true;
};

}  // namespace lockstep
