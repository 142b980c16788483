#pragma once

// Packets that the host drops look like a thin path, and a throttled process like a busy host. The
// kernel counts both, so the true cause can be named.

#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/base/rate_limit.h"
#include "core/base/time.h"
#include "os/net/helper_threads.h"

namespace lockstep {

class HostTroubles {
 public:
  /// `root` holds /proc and /sys.
  HostTroubles(HelperThreads& helpers, EventSink& events, std::filesystem::path root = "/")
      : helpers_(helpers), events_(events), root_(std::move(root)) {}

  /// Call it a few times a second, with the arrivals that the node's port has had no room for
  /// since the last call.
  void tick(LocalTime now, std::uint64_t dropped);
  /// In plain words, for the wall.
  [[nodiscard]] std::vector<std::string> current(LocalTime now) const;

 private:
  void note_throttling(LocalTime now, Duration total);

  HelperThreads& helpers_;
  EventSink& events_;
  std::filesystem::path root_;
  LocalTime dropped_at_ = kLongAgo;
  std::uint64_t unreported_drops_ = 0;
  /// Anyone can flood the port, and must not fill the log by it.
  RateLimit drop_reports_{10s};
  LocalTime throttled_at_ = kLongAgo;
  std::optional<Duration> throttled_so_far_;
  std::future<std::optional<Duration>> look_;
  LocalTime next_look_ = kLongAgo;
};

}  // namespace lockstep
