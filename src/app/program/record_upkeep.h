#pragma once

// Applies `keep_records`, and watches the room on the record's disk. Both may block, so they are
// done by a helper thread.

#include "app/config/config.h"
#include "core/base/event.h"
#include "core/link/links.h"
#include "os/net/helper_threads.h"

namespace lockstep {

class RecordUpkeep {
 public:
  RecordUpkeep(HelperThreads& helpers, EventSink& events) : helpers_(helpers), events_(events) {}

  /// Call it a few times a second. `least_kept` outranks a shorter `keep_records`.
  void tick(LocalTime now, const Config& config, Duration least_kept, const Links& links);
  /// In plain words, for the wall.
  [[nodiscard]] const std::optional<std::string>& trouble() const { return trouble_; }

 private:
  struct Findings {
    std::vector<std::string> removed_days;
    std::optional<std::string> trouble;
  };

  HelperThreads& helpers_;
  EventSink& events_;
  std::future<Findings> work_;
  std::optional<LocalTime> next_at_;
  std::optional<std::string> trouble_;
};

}  // namespace lockstep
