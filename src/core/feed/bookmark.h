#pragma once

#include <optional>

#include "core/base/frame.h"

namespace lockstep {

/// Where an edge's log had got to when it stopped, so that its next run names each later frame
/// once.
struct Bookmark {
  /// The last picture with a DTS that the edge released.
  struct Picture {
    Epoch epoch = 0;
    std::int64_t stamp = 0;

    static auto fields(auto& self) { return std::tie(self.epoch, self.stamp); }
    bool operator==(const Picture&) const = default;
  };

  Epoch epoch = 0;
  /// The first frame that was neither played nor logged.
  FrameNumber next = 0;
  FeedTime time{};
  /// In an upgrade, the deadline of the last frame that the old process plays. It is not stored.
  std::optional<FeedTime> plays_until;
  std::optional<Picture> picture;

  static auto fields(auto& self) {
    return std::tie(self.epoch, self.next, self.time, self.plays_until, self.picture);
  }
  bool operator==(const Bookmark&) const = default;
};

}  // namespace lockstep
