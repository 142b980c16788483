// Serves a simulation through the product's own status port, so that the wall can be tried on a
// cluster of any size and through any fault. Each feed is shown as its leading source sees it.
#pragma once

#include <mutex>

#include "app/wall/status_site.h"
#include "lab/sim/simulation.h"
#include "os/http/server.h"

namespace lockstep::lab {

class SimulatedWall {
 public:
  /// Prints its URL. The simulation runs at full speed until `live_from`, and from then on no
  /// faster than real time. At `hold_at` it stops for good, and the wall goes on showing that
  /// moment.
  SimulatedWall(const Address& listen, TrueTime live_from, TrueTime hold_at);

  /// For SimulationOptions::on_views.
  void show(TrueTime now, std::vector<FeedView> views);

 private:
  TrueTime live_from_;
  TrueTime hold_at_;
  LocalTime shown_at_ = kLongAgo;
  std::map<std::string, std::shared_ptr<Charts>> charts_;

  std::mutex mutex_;
  Snapshots latest_;
  StatusSite site_{{}};
  HttpServer server_;
};

}  // namespace lockstep::lab
