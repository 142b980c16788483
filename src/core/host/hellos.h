#pragma once

// Keeps relays and sources acquainted while they carry no feed in common.
//
// Every source links to every relay, and says which feeds it publishes. So a relay that is asked
// for a feed already has a link to its sources, and a source can list for its edges the relays that
// do not carry its feed yet. A source learns of relays, and of its feeds' other sources, from the
// relays that it is linked to. A relay that cannot link to a source learns from other relays
// which of them can, and asks those for the feed.

#include "core/base/random.h"
#include "core/host/open_feed.h"

namespace lockstep {

class Hellos {
 public:
  Hellos(Links& links, const PeerFeeds& peer_feeds, const OpenFeeds& feeds, std::uint64_t seed)
      : links_(links), peer_feeds_(peer_feeds), feeds_(feeds), random_(seed) {}

  /// Sends each server its hello, if that is due or says something new.
  void send(LocalTime now, const NodeSettings& settings, bool is_draining);
  /// Whether to act on a hello from `from`, who could send any number. At a source, dials the
  /// servers that it names.
  bool receive(LocalTime now, const Peer& from, const Hello& hello);
  void receive_reach(const Peer& from, const ReachPage& page);
  void forget(NodeId peer) { servers_.erase(peer); }
  /// Whether some other relay says that it can reach a source of `feed`.
  [[nodiscard]] bool is_in_reach(const std::string& feed) const;
  /// At a source: the date that each server's peers have.
  [[nodiscard]] std::vector<UtcTime> dates_nearby(LocalTime now) const;
  /// At a source: whether no linked server has said otherwise; see Hello.
  [[nodiscard]] bool do_all_keep_seats() const;

 private:
  struct Server {
    LocalTime first_sent_at = kNever;
    LocalTime sent_at = kLongAgo;
    size_t feeds_sent = 0;
    /// Its `date_nearby`, less local time.
    std::optional<UtcTime> date_at_zero;
    bool keeps_seats = true;
    RateLimit received{25ms, 40};
    std::vector<Hello::Reach> reach;

    [[nodiscard]] bool reaches(const std::string& feed) const {
      return std::ranges::count(reach, feed_id(feed), &Hello::Reach::feed) > 0;
    }
  };

  [[nodiscard]] std::vector<Hello::Feed> feeds_for(LocalTime now, const Peer& peer) const;
  [[nodiscard]] std::vector<Hello::Reach> reach_for(NodeId peer) const;
  std::vector<Hello::Contact> contacts_for(const Peer& source, std::span<const Peer*> servers);
  [[nodiscard]] Role role() const { return links_.credentials().certificate.role; }

  Links& links_;
  const PeerFeeds& peer_feeds_;
  const OpenFeeds& feeds_;
  Random random_;
  std::map<NodeId, Server> servers_;
};

}  // namespace lockstep
