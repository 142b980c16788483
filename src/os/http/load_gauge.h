#pragma once

// Works out how many clients a thread can carry, from the time that its present ones cost it.
// Waiting until the thread is saturated is too late: a rush brings thousands more in that second.

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "core/base/time.h"

namespace lockstep {

class LoadGauge {
 public:
  explicit LoadGauge(LocalTime now) : window_start_(now) {}

  void add_idle(Duration idle) { idle_ += idle; }

  /// Call it several times a second.
  void update(LocalTime now, size_t clients) {
    const Duration elapsed = now - window_start_;
    if (elapsed < kWindow) return;
    const double busy = 1 - (to_seconds(idle_) / to_seconds(elapsed));
    const double mean_clients = static_cast<double>(clients_at_start_ + clients) / 2;
    if (busy < kLightLoad) {
      room_ = SIZE_MAX;
    } else if (busy < kFullLoad) {
      room_ = static_cast<size_t>(mean_clients * kFullLoad / busy);
    } else {
      room_ = 0;
    }
    window_start_ = now;
    idle_ = {};
    clients_at_start_ = clients;
  }

  [[nodiscard]] bool has_room_beside(size_t clients) const {
    return clients < std::max(room_, kLeastRoom);
  }

 private:
  /// Two HLS parts, since the load comes in a pulse for each.
  static constexpr Duration kWindow = 400ms;
  /// Below this share of its time, the thread's load says little about its clients.
  static constexpr double kLightLoad = 0.3;
  static constexpr double kFullLoad = 0.85;
  /// A proxy's few busy connections are no measure of its next ones.
  static constexpr size_t kLeastRoom = 256;

  LocalTime window_start_;
  Duration idle_{};
  size_t clients_at_start_ = 0;
  size_t room_ = SIZE_MAX;
};

}  // namespace lockstep
