// Each feed's sources know that feed, and they stand in different stadiums. So one wall for the
// whole tournament is made by asking their status ports, over the network on which Prometheus
// already scrapes them. Nothing is added to the feeds' own paths, and any node can do the asking.
#pragma once

#include <memory>
#include <set>

#include "app/record/json.h"
#include "os/net/socket_address.h"

namespace lockstep {

/// What one status port says of its own feeds.
struct PortView {
  /// As "HOST:PORT". Empty for this node's own.
  std::string address;
  /// A list of feed_summary_json(), from the last answer.
  Json feeds = Json::array();
  bool answers = true;
};

/// /feeds.json: each feed once, as its best-placed node sees it, under one headline. The feeds in
/// `due` should be on air, whatever their ports last said. If no port has told of one, and
/// some port has never answered, it is taken to be that port's.
Json overview_json(const std::vector<PortView>& ports, const std::set<std::string>& due = {});

/// Of a feed in a PortView.
[[nodiscard]] bool is_from_leader(const Json& feed);
/// Of one of such a feed's sites.
[[nodiscard]] bool is_heard(const Json& site);

/// Throws std::runtime_error if the port does not answer as one should. `most` is as in an Excerpt.
Json fetch_feeds(const Address& port, Duration patience, size_t most = SIZE_MAX);

/// Asks other status ports twice a second, each on its own thread, so that a dead one delays none.
/// Nothing waits for the threads at the end, since neither a look-up nor a call can be cut short.
class OtherPorts {
 public:
  explicit OtherPorts(const std::vector<HostPort>& ports);

  [[nodiscard]] std::vector<PortView> views() const;

 private:
  struct State;
  /// The threads hold it only while they write to it.
  std::shared_ptr<State> state_;
};

}  // namespace lockstep
