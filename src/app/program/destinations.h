#pragma once

#include <mutex>
#include <optional>

#include "app/config/config.h"
#include "app/ops/snapshot.h"
#include "app/program/understudy.h"
#include "app/viewers/viewer_server.h"
#include "os/io/outputs.h"

namespace lockstep {

/// Where an edge's frames of one feed go: its outputs and its viewers.
class Destinations final : public FrameOutput {
 public:
  /// `understudy` may be null.
  Destinations(EventSink& events, Understudy* understudy);

  /// Leaves the outputs that have not changed undisturbed.
  void set_outputs(const std::vector<StreamUrl>& outputs);
  /// Where to serve the feed from the next open() on.
  void set_viewers(ViewerServer& server, const std::string& feed, bool is_default);

  // Outputs stay connected while the feed is closed, as for want of a right, but viewers get
  // nothing.
  void open();
  void close();

  /// Any thread may call it.
  bool output(const FramePtr& frame, LocalTime due, LocalTime latest) override;
  void lend_cues(std::vector<Cue> cues) override;
  std::vector<Cue> recall_cues() override;

  [[nodiscard]] HostStatus status() const;
  /// As Outputs::take_deliveries, with the viewers' server as one more output.
  std::vector<OutputDeliveries> take_deliveries();

 private:
  EventSink& events_;
  std::mutex writing_;
  Outputs outputs_;
  struct Serving {
    ViewerServer* server;
    std::string feed;
    bool is_default;
  };
  std::optional<Serving> serving_;
  std::optional<ViewerFeed> viewers_feed_;
  std::vector<FrameFate> given_to_viewers_;
  Understudy* understudy_;
  /// Last, so that it ends before what it writes to.
  std::optional<Understudy::Lane> lane_;
};

}  // namespace lockstep
