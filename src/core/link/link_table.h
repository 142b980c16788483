#pragma once

#include <map>
#include <unordered_map>

#include "core/base/prefetch.h"
#include "core/link/link.h"

namespace lockstep {

/// The links of one node, and what arrives on them.
class LinkTable {
 public:
  LinkTable(Endpoint& endpoint, LinkListener& listener)
      : endpoint_(endpoint), listener_(listener) {}

  struct Installed {
    /// Null if the handshake was overtaken by one with a later boot of the peer.
    Session* session = nullptr;
    bool is_new_peer = false;
  };
  /// Makes a session of `agreement`. Call announce() for a new peer.
  Installed install(LocalTime now, LinkAgreement agreement, bool confirmed, bool replaces_broken);
  void announce(LocalTime now, const Link& link);

  void handle_data(LocalTime now, LocalTime arrived, const Remote& from, MutableBytes datagram,
                   KeySerial opened_by);
  /// Ends links that are silent, revoked or expired.
  void sweep(LocalTime now);
  void end_all(LocalTime now);
  /// Looks after the paths of links that have several.
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const {
    return with_choice_.empty() ? kNever : next_tending_;
  }

  [[nodiscard]] Link* find(NodeId id) const {
    if (last_found_ != nullptr && last_found_->peer.id == id) return last_found_;
    const auto found = links_.find(id);
    return found == links_.end() ? nullptr : found->second.get();
  }
  /// As find(), which feeds' jobs call side by side, and which so may remember nothing.
  [[nodiscard]] Link* find_to_send(NodeId id) {
    Link* link = find(id);
    if (link != nullptr && std::exchange(last_found_, link) != link) prefetch(*link);
    return link;
  }
  [[nodiscard]] Link* find(const Address& address) const;
  /// By id.
  [[nodiscard]] std::vector<Link*> all() const;
  /// Why there is no place for a peer whose key is good, if there is none.
  std::optional<wire::Reason> objection(LocalTime now, const wire::Hello& hello,
                                        const Address& from);
  /// For a handshake that has proved the peer's key and address, and is refused for `reason`.
  void send_notices(LocalTime now, const Remote& to, const wire::Hello& hello, wire::Reason reason);
  void handle_notice(LocalTime now, wire::Index index, ByteView notice);
  void receive_visitors(LinkListener& listener) { visitor_listener_ = &listener; }

 private:
  [[nodiscard]] LinkListener* listener_of(const Link& link) const;
  /// Returns whether it sent an answer to `from`, where nothing is proved yet.
  bool handle_link_message(LocalTime now, Session& session, PathState& path, const Address& from,
                           ByteView message);
  bool handle_echo(LocalTime now, Session& session, PathState& path, const Address& from,
                   const wire::Echo& echo);
  void move(LocalTime now, Link& link, PathState& path, const Address& address);
  void unlist(const Link& link, const Address& address);
  /// Tells the peer if another host is linked with its key.
  void tell_of_duplicates(LocalTime now, Link& link);
  /// Before a visit's link is made. If the key has too many, the one that is longest silent ends.
  void note_visit(LocalTime now, NodeId key, NodeId visit);
  void remove(LocalTime now, Link& link);

  Endpoint& endpoint_;
  LinkListener& listener_;
  LinkListener* visitor_listener_ = nullptr;
  FlatMap<NodeId, std::unique_ptr<Link>> links_;
  /// Packets leave in runs to one peer.
  Link* last_found_ = nullptr;
  /// They arrive in runs too.
  wire::Index last_index_ = 0;
  std::unordered_map<Address, Link*> by_address_;
  /// The links that have several paths.
  std::map<NodeId, Link*> with_choice_;
  /// The visitors' links, by the id of their key.
  std::map<NodeId, std::vector<NodeId>> visits_;
  LocalTime next_tending_ = kLongAgo;
  /// They go out in one burst, to an address that nothing has proved.
  static constexpr int kNoticesAtOnce = 32;
  RateLimit notices_out_{20ms, kNoticesAtOnce};
  /// For each refused key that has more than that: where its next refusal goes on.
  std::map<NodeId, size_t> next_notice_;
  /// Each may cost the check of a signature.
  RateLimit notices_in_{10ms, kNoticesAtOnce};
};

}  // namespace lockstep
