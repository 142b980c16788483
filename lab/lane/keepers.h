#pragma once

#include <atomic>
#include <filesystem>
#include <thread>
#include <vector>

#include "lab/preload/steady_clock.h"

namespace lockstep::lab {

/// Runs a SteadyClock for as long as all of this process's processors run.
///
/// A keeper on each reports twice a millisecond, and time may go only 1.5 ms past the oldest
/// report. So a stall of the host costs that much at most, whoever wakes first. A node that is
/// frozen, blocked or slow holds no keeper up, and loses its time as on the true clock.
class Keepers {
 public:
  /// It takes real-time priority.
  Keepers();
  ~Keepers();
  Keepers(const Keepers&) = delete;
  Keepers& operator=(const Keepers&) = delete;

  /// Puts the programs that this process starts from now on, and theirs, on the clock.
  void bequeath(const std::filesystem::path& library) const;

  /// Nanoseconds since it began.
  [[nodiscard]] std::int64_t now() const;

 private:
  [[nodiscard]] std::int64_t host_now() const;
  void keep(const std::stop_token& stop, size_t index);

  std::filesystem::path folder_;
  SteadyClock* clock_;
  std::vector<std::atomic<std::int64_t>> reports_;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::lab
