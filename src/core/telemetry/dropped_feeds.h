// A feed that leaves the plan closes at all its hosts together, so its sources have closed it by
// the time that the edges hand in their last entries. They go on taking those.
#pragma once

#include "core/telemetry/collector.h"

namespace lockstep {

class DroppedFeeds {
 public:
  explicit DroppedFeeds(Host& host) : host_(host) {}

  /// For a feed that has just closed, with its last status. Past kMaxFeeds the oldest goes.
  void add(LocalTime now, const NodeStatus& status);
  [[nodiscard]] bool has(const std::string& feed) const;
  /// One for each feed that has parcels. Give it to a Collector that takes only these of that feed.
  std::vector<Inbox> take(LocalTime now);
  /// For what such a Collector has to send.
  void run(LocalTime now, const Errand& errand);

 private:
  Host& host_;
  /// As each closed.
  std::deque<Viewpoint> closed_;
  LocalTime look_at_ = kLongAgo;
};

}  // namespace lockstep
