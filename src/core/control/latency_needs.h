#pragma once

// Only a feed's source knows how little latency it can have. Once a set takes commands, each source
// tells the other servers, so that a command at any of them can judge a latency. A server remembers
// that word while the source is down.

#include "core/control/census.h"

namespace lockstep {

class LatencyNeeds {
 public:
  LatencyNeeds(Neighbourhood& around, const Census& census) : around_(around), census_(census) {}

  /// Tells the live servers what they lack of this source's own.
  void tell(LocalTime now);
  void handle_letter(const Peer& from, ByteView body);
  void forget(NodeId peer) { told_.erase(peer); }

  /// A feed is listed once for each of its sources that has said.
  [[nodiscard]] LeastLatencies all() const;

 private:
  Neighbourhood& around_;
  const Census& census_;
  LeastLatencies own_;
  /// The servers that were sent `own_`.
  std::set<NodeId> told_;
  std::map<std::string, LeastLatencies> by_source_;
};

}  // namespace lockstep
