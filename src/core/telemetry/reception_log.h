// An operator chooses the latency by what it costs in bytes and leaves in time to spare, so an edge
// puts both on record, once a minute while it plays.
#pragma once

#include <utility>

#include "core/telemetry/air_log.h"

namespace lockstep {

class ReceptionLog {
 public:
  void tick(const NodeStatus& status, std::vector<Entry>& finished) {
    const std::uint64_t bytes = status.traffic.bytes_received;
    const std::uint64_t more = bytes - std::min(bytes, std::exchange(bytes_, bytes));
    if (!status.date || !status.time_to_spare || status.state != NodeState::kLive) {
      // A site that stalls every second is not to make an entry each time.
      if (open_ && status.state != NodeState::kStalled) close(finished);
      if (open_) *open_->bytes += more;
      return;
    }
    const UtcTime date = *status.date;
    if (open_ && (date < open_->from || date >= open_->from + 1min)) close(finished);
    if (!open_) {
      open_ = {.kind = std::string(kReceivedEntry),
               .from = date,
               .dating = dating_of(status),
               .bytes = 0,
               .least_spare = status.time_to_spare};
    }
    open_->to = date;
    *open_->bytes += more;
    open_->least_spare = std::min(open_->least_spare, status.time_to_spare);
  }

  void close(std::vector<Entry>& finished) {
    if (open_) finished.push_back(*std::exchange(open_, {}));
  }

 private:
  std::uint64_t bytes_ = 0;
  std::optional<Entry> open_;
};

}  // namespace lockstep
