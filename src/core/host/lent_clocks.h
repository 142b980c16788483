#pragma once

// A host has one oscillator and one set of paths, so its feeds need only one clock between them.
//
// A source with several feeds lends one clock to all that it leads. Each feed's beacon names that
// clock and the feed's offset from it. Every host keeps one NodeClock for each clock that its feeds
// name, whichever feeds those are, so all of the source's takers form one mesh.
//
// A clock belongs to the source that signs its name, and takes solutions from no other. So it never
// has two solvers, which would pull it apart. A source that takes a feed over goes on from a copy
// of its clock under a new name, as does every node, so nobody's time moves. Once the copy has
// settled, the source moves the feed to the clock that has most of its others, at a new offset.
//
// All of this runs on the host's thread, but for solve().

#include "core/clock/node_clock.h"
#include "core/host/open_feed.h"

namespace lockstep {

class LentClocks {
 public:
  LentClocks(const OpenFeed::Shared& host, const OpenFeeds& feeds, std::uint64_t seed);
  ~LentClocks();

  /// After the feed has opened, and after each of its jobs.
  void conclude(LocalTime now, OpenFeed& feed);
  void feed_closing(LocalTime now, OpenFeed& feed);

  void peer_up(LocalTime now, const Peer& peer);
  /// ClockMessage::kLentProbe, type byte included.
  void handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                    ByteView message);
  void handle_date(LocalTime now, UtcTime date);
  void handle_suspension(LocalTime now);

  /// Before the jobs. Returns how many solvers have work, each of which is one more job.
  size_t advance(LocalTime now);
  void solve(LocalTime now, size_t number);
  /// After the jobs.
  void send_solutions(LocalTime now);

 private:
  class Lent;

  /// Null if the feed has its own clock.
  [[nodiscard]] Lent* lent_to(OpenFeed& feed) const;
  /// Of the clocks that this source lends, the one with most feeds.
  [[nodiscard]] Lent* home() const;
  void follow_beacon(LocalTime now, OpenFeed& feed);
  void lend(LocalTime now, OpenFeed& feed);
  void take_over_clock(LocalTime now, OpenFeed& feed, Lent& last);
  /// The feed's present clock is copied, unless the host has the one that `loan` names.
  void move(LocalTime now, OpenFeed& feed, NodeId lender, const ClockLoan& loan);
  /// Notes which clock the feed has now, and drops one that no feed has any more.
  void refile(LocalTime now, OpenFeed& feed, Lent* to);
  [[nodiscard]] std::uint32_t new_serial();
  [[nodiscard]] NodeId self() const { return host_.links.credentials().certificate.id(); }

  OpenFeed::Shared host_;
  const OpenFeeds& feeds_;
  Random random_;
  std::map<TimelineId, std::unique_ptr<Lent>> clocks_;
  std::unordered_map<const OpenFeed*, Lent*> filed_;
  std::vector<Lent*> solving_;
  /// Of the last clock whose feeds have all closed, for the next match.
  std::optional<SavedClock> closed_;
};

}  // namespace lockstep
