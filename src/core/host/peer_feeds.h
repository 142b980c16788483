#pragma once

// What each peer's tags mean, and which feeds each source has proved that it publishes.

#include <map>
#include <set>
#include <unordered_map>

#include "core/base/flat_map.h"
#include "core/base/rate_limit.h"
#include "core/host/messages.h"

namespace lockstep {

class OpenFeed;

class PeerFeeds {
 public:
  /// What one tag of one peer stands for. Every packet bears a tag, so what the host finds out by
  /// the name is kept here.
  struct Meaning {
    std::string name;
    /// Null until the host has looked, and again after forget_open_feeds().
    OpenFeed* feed = nullptr;
    /// The peer is a source that is known to publish it. False proves nothing.
    bool is_published = false;
  };

  explicit PeerFeeds(Links& links) : links_(links) {}

  /// Returns whether it is news that `from` publishes the feed.
  bool learn(LocalTime now, const Peer& from, const Introduction& introduction);
  /// Asks the peer, and returns null, if it has yet to say. Valid until learn() or forget().
  Meaning* meaning_of(LocalTime now, const Peer& peer, FeedTag tag);
  /// Call it when a feed has closed.
  void forget_open_feeds();
  /// A source's own certificate is its proof for the feed that bears the set's name. Returns
  /// whether it is news that it publishes that.
  bool learn_from_key(const Peer& peer);
  void forget(NodeId peer);

  [[nodiscard]] bool publishes(const Peer& peer, const std::string& feed) const;
  /// Whether any peer does.
  [[nodiscard]] bool has_publisher(const std::string& feed) const;
  /// Those that any peer does.
  [[nodiscard]] std::vector<std::string> published() const;
  /// Whether two sources publish a feed in common.
  [[nodiscard]] bool share_a_feed(const Peer& one, const Peer& other) const;

 private:
  struct Known {
    FlatMap<FeedTag, Meaning> tags;
    /// Only a source's is used.
    Meaning sets_own;
    RateLimit questions{5ms, kMaxFeeds};
    /// Each costs a check of a signature.
    RateLimit proofs{10ms, 2 * kMaxFeeds};
  };

  Known& known(NodeId peer);

  Links& links_;
  /// For all relays and edges, so that a crowd of children shares one.
  Meaning sets_own_{links_.feed()};
  std::unordered_map<NodeId, Known> peers_;
  /// Packets come in runs from one peer.
  std::pair<const NodeId, Known>* last_known_ = nullptr;
  /// By feed. No set is empty.
  std::map<std::string, std::set<NodeId>> publishers_;
};

}  // namespace lockstep
