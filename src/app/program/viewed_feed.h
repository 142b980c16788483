#pragma once

// What viewers are served under one name, from one match to the next.

#include <map>

#include "app/viewers/viewer_server.h"

namespace lockstep {

class ViewedFeed {
 public:
  ViewedFeed(ViewerServer& server, std::string name) : server_(server), name_(std::move(name)) {}

  void open(LocalTime now);
  /// Viewers get nothing from then on.
  void close();
  /// As close(), but they are served what has played for a while yet, since players are behind.
  void finish(LocalTime now);
  void tick(LocalTime now);

  [[nodiscard]] bool is_open() const { return present_ && served_until_ == kNever; }
  /// Null if none is served.
  [[nodiscard]] ViewerFeed* present() const { return present_.get(); }
  [[nodiscard]] ViewerServer& server() const { return server_; }

 private:
  ViewerServer& server_;
  std::string name_;
  std::unique_ptr<ViewerFeed> present_;
  /// Those that it has taken over from, by when they are served no longer.
  std::map<LocalTime, std::unique_ptr<ViewerFeed>> finished_;
  LocalTime served_until_ = kNever;
  /// When the match begins at the latest, by when the right to it did.
  LocalTime begins_by_ = kNever;
};

}  // namespace lockstep
