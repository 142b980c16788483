#pragma once

// A server that is cut off from the rest still answers reads, from a log that grows old. So the API
// asks its other servers how far theirs have got.

#include <mutex>

#include "app/api/canvass.h"
#include "app/api/settings.h"
#include "core/log/entry.h"

namespace lockstep {

class OtherServers {
 public:
  struct Claim {
    Position head;
    /// Its index in the settings.
    size_t server = 0;
  };

  explicit OtherServers(const ApiSettings& settings) : settings_(settings) {}

  /// Asks all but `own`, and gives the highest head that was claimed since the last call. So a
  /// server that is too far away to be waited for counts in the next. One thread at a time.
  Claim highest(size_t own, const Position& have);

 private:
  const ApiSettings& settings_;
  std::mutex mutex_;
  Claim highest_;
  /// Last, so that its threads end before the rest goes.
  Canvass<bool> servers_{settings_.servers.size(), 500ms};
};

}  // namespace lockstep
