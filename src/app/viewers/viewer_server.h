#pragma once

#include <cstdint>
#include <memory>

#include "app/viewers/settings.h"
#include "core/base/frame.h"

namespace lockstep {

struct ViewerCounters {
  /// Open now; streams are among them.
  std::uint64_t connections = 0;
  std::uint64_t streams = 0;

  // Totals since the start.
  std::uint64_t requests = 0;
  std::uint64_t bytes_sent = 0;
  /// Requests without a valid token.
  std::uint64_t unauthorized = 0;
  /// Clients turned away because the edge was full.
  std::uint64_t refused = 0;
  /// Clients dropped because they were too slow.
  std::uint64_t shed = 0;
  /// Frames that viewers lost because the server's threads were seconds behind.
  std::uint64_t frames_dropped = 0;
};

/// Serves an edge's frames over HTTP, as /live.ts and /live.m3u8, on threads of its own.
class ViewerServer {
 public:
  /// Throws std::runtime_error if the settings are wrong or it cannot listen.
  explicit ViewerServer(const ViewerSettings& settings);
  ~ViewerServer();
  ViewerServer(const ViewerServer&) = delete;
  ViewerServer& operator=(const ViewerServer&) = delete;

  /// For each frame that the edge outputs, at its deadline, from one thread. Takes no lock and
  /// never blocks. Gaps need no call.
  void publish(const FramePtr& frame);

  /// From any thread. Streams whose token has gone are closed. Throws as the constructor does.
  void set_access(const ViewerAccess& access);

  /// From any thread; takes no lock.
  [[nodiscard]] ViewerCounters counters() const;
  [[nodiscard]] Address address() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
