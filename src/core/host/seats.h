#pragma once

// A seat on a feed's roll is a host's, which votes for as long as it runs. So the host keeps each
// feed's HeldSeat and stores it, and carries the calls and ballots that cannot go through an open
// feed. Those of all feeds share one message on each link.

#include "core/host/memory.h"
#include "core/node/held_seat.h"

namespace lockstep {

class Seats {
 public:
  /// `wake` opens a feed at a relay, or keeps it open.
  Seats(Links& links, PeerFeeds& peer_feeds, const Control& control, Memory& memory,
        const OpenFeeds& feeds, std::function<void(LocalTime, const std::string&)> wake)
      : links_(links),
        peer_feeds_(peer_feeds),
        control_(control),
        memory_(memory),
        feeds_(feeds),
        wake_(std::move(wake)) {}

  /// It lasts while the feed is open.
  HeldSeat& of(LocalTime now, const std::string& feed) { return hold(now, feed).seat; }
  void feed_closing(LocalTime now, Node& node);
  /// Of HostMessage::kCalls, kBallots or kWake.
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  /// `may_seat_idle` is as in a RollCall::Caller.
  void tick(LocalTime now, bool may_seat_idle);

  /// Takes up the papers in the memory.
  void recall();
  /// Puts those that have changed there.
  void store();

 private:
  struct Held {
    Held(const Links& links, const std::string& feed, LocalTime now) : seat(links, feed, now) {}

    HeldSeat seat;
    LocalTime used_at = kLongAgo;
    /// An edge's ballots went through its relays, so it may have no link to these.
    std::vector<Address> sources;
    /// Its latest, and the first of the memory's contents that has them.
    std::pair<Pledges, std::uint64_t> storing;
  };

  Held& hold(LocalTime now, const std::string& feed);
  /// Null unless that source has proved that it publishes the feed.
  const std::string* feed_of(LocalTime now, const Peer& source, FeedTag tag);
  void answer_calls(LocalTime now, const Peer& source, ByteView body);
  void count_ballots(LocalTime now, const Peer& voter, ByteView body);
  void tell_fates(LocalTime now);
  void call_rolls(LocalTime now, bool may_seat_idle);

  Links& links_;
  PeerFeeds& peer_feeds_;
  const Control& control_;
  Memory& memory_;
  const OpenFeeds& feeds_;
  std::function<void(LocalTime, const std::string&)> wake_;
  std::map<std::string, Held> held_;
  LocalTime next_waking_ = kLongAgo;
};

}  // namespace lockstep
