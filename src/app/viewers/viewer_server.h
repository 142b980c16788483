#pragma once

// Serves an edge's feeds over HTTP, as live.ts, live.m3u8 and a page, on threads of its own. Frames
// go from playout through a queue without locks to one thread, which prepares each response once,
// for the serving threads to share.

#include <cstdint>
#include <memory>

#include "app/viewers/settings.h"
#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/feed/cause.h"
#include "os/net/os_clock.h"

namespace lockstep {

/// Of all feeds together.
struct ViewerCounters {
  /// Open now.
  std::uint64_t connections = 0;

  // Totals since the start.
  std::uint64_t requests = 0;
  std::uint64_t bytes_sent = 0;
  /// Requests without a valid token.
  std::uint64_t unauthorized = 0;
  /// Clients turned away because the edge was full.
  std::uint64_t refused = 0;
  /// Clients dropped because they were too slow.
  std::uint64_t shed = 0;
};

class ViewerServer {
 public:
  /// Throws std::runtime_error if the settings are wrong or it cannot listen. `events` may be null,
  /// and is called from another thread.
  explicit ViewerServer(const ViewerSettings& settings, EventSink* events = nullptr);
  ~ViewerServer();
  ViewerServer(const ViewerServer&) = delete;
  ViewerServer& operator=(const ViewerServer&) = delete;

  /// From any thread. Streams whose token has gone are closed. Throws as the constructor does.
  void set_access(const ViewerAccess& access);

  /// From any thread. That feed also answers URLs that name none; if `name` is empty, none does.
  void set_default_feed(const std::string& name);
  /// From any thread. The watch page of these feeds waits for them while they are not served.
  void expect_feeds(const std::vector<std::string>& names);
  /// From any thread. The date that sources sign, which judges tokens until their feed has played.
  void note_date(LocalTime now, UtcTime date);

  /// From any thread; takes no lock.
  [[nodiscard]] ViewerCounters counters() const;
  [[nodiscard]] Address address() const;

 private:
  friend class ViewerFeed;
  class State;
  std::unique_ptr<State> state_;
};

struct ViewerFeedStatus {
  /// Open connections that last asked for this feed. Monitors are left out.
  std::uint64_t viewers = 0;
  std::uint64_t streams = 0;
  /// Frames that viewers lost because the server's threads were seconds behind.
  std::uint64_t frames_dropped = 0;
  bool has_playlist = false;
  /// What is selected for viewers and the feed lacks, if anything.
  std::string lacks;
};

struct QueuedFeed;

/// A feed is served for as long as this exists. Then its streams close, and all that was kept of it
/// is gone. The server must outlive it.
class ViewerFeed {
 public:
  /// It is served under /feeds/NAME/. While an earlier one of that name exists, its players can
  /// still play to its end.
  ViewerFeed(ViewerServer& server, const std::string& name);
  ~ViewerFeed();
  ViewerFeed(const ViewerFeed&) = delete;
  ViewerFeed& operator=(const ViewerFeed&) = delete;

  /// For each frame, in order, when it is `due` or any time after, from one thread at a time. Never
  /// blocks. Gaps need no call. Returns false if the selection withholds the frame.
  bool publish(const FramePtr& frame, LocalTime due = local_now());
  /// After the last frame. Players that are behind can then play to the end.
  void finish();
  /// Says why the edge has nothing to play, which holds until the next frame.
  void note_stall(Cause cause);
  /// Its match has begun, so the earlier one's playlist would tell viewers of a false end.
  void note_begun();

  /// From any thread.
  [[nodiscard]] ViewerFeedStatus status() const;
  /// Whether it has had a viewer since the last call.
  bool take_was_watched();

 private:
  ViewerServer::State& server_;
  std::shared_ptr<QueuedFeed> feed_;
};

}  // namespace lockstep
