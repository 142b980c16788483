#pragma once

// Finds out that a server's own line carries less than was stated, or than it did.
//
// No child can tell that from trouble on its own path. But when most children at once meet a new
// queue and new loss, the trouble is at this end, and the line carries what they receive together.
// The server then shares that out as if it had been stated, so that spare copies give way first and
// the children that do not fit are told to go elsewhere.

#include <optional>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

class UplinkGauge {
 public:
  /// One child's last word on what reaches it.
  struct Reading {
    double bps = 0;
    Duration queue{};
    double loss = 0;
  };

  /// `readings`: of all children with an order on the line. `needed_bps`: what its subscribers
  /// would take in comfort.
  void observe(LocalTime now, std::vector<Reading> readings, double needed_bps);
  [[nodiscard]] std::optional<double> bps() const { return bps_; }

 private:
  std::optional<double> bps_;
  LocalTime observed_at_ = kLongAgo;
  LocalTime full_at_ = kLongAgo;
  /// When the limit was found, or there last was no queue.
  LocalTime settled_at_ = kLongAgo;
  double received_bps_ = 0;
  Duration usual_queue_{};
  double usual_loss_ = 0.1;
};

}  // namespace lockstep
