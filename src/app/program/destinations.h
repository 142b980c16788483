#pragma once

#include <mutex>
#include <optional>

#include "app/config/config.h"
#include "app/ops/snapshot.h"
#include "app/viewers/viewer_server.h"
#include "os/io/outputs.h"

namespace lockstep {

/// Where an edge's frames go: its outputs and its viewers.
class Destinations {
 public:
  Destinations(const Config& config, EventSink& events);

  /// As NodeHost::output. Any thread may call it.
  bool output(const FramePtr& frame, LocalTime due, LocalTime latest);
  /// Takes the new outputs and tokens, and leaves those that have not changed undisturbed.
  void reload(const Config& config);

  [[nodiscard]] HostStatus status() const;
  /// As Outputs::take_deliveries, with the viewers' server as one more output.
  std::vector<OutputDeliveries> take_deliveries();

 private:
  EventSink& events_;
  std::mutex writing_;
  Outputs outputs_;
  std::optional<ViewerServer> viewers_;
  std::optional<ViewerFeed> viewers_feed_;
  std::vector<FrameFate> given_to_viewers_;
};

}  // namespace lockstep
