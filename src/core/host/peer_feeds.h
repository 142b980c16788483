#pragma once

// What each peer's tags mean, and which feeds each source has proved that it publishes.

#include <map>
#include <set>
#include <unordered_map>

#include "core/base/rate_limit.h"
#include "core/host/messages.h"

namespace lockstep {

class PeerFeeds {
 public:
  explicit PeerFeeds(Links& links) : links_(links) {}

  /// Returns whether it is news that `from` publishes the feed.
  bool learn(LocalTime now, const Peer& from, const Introduction& introduction);
  /// Asks the peer, and returns null, if it has yet to say.
  const std::string* name_of(LocalTime now, NodeId peer, FeedTag tag);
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
    std::map<FeedTag, std::string> names;
    RateLimit questions{5ms, kMaxFeeds};
    /// Each costs a check of a signature.
    RateLimit proofs{10ms, 2 * kMaxFeeds};
  };

  Links& links_;
  std::unordered_map<NodeId, Known> peers_;
  /// By feed. No set is empty.
  std::map<std::string, std::set<NodeId>> publishers_;
};

}  // namespace lockstep
