#pragma once

#include <atomic>

#include "lab/check/report.h"
#include "lab/real/child_process.h"
#include "lab/real/line_pipe.h"
#include "lab/real/skewed_clocks.h"

namespace lockstep::lab {

/// One node's process, with the clocks and the disk of a machine of its own, and their faults.
class Machine {
 public:
  /// `folder` holds the node's files. `on_line` gets what the process writes to standard error.
  Machine(const World& world, NodeIndex node, const TrueClock& clock,
          const std::filesystem::path& folder, Command command,
          std::function<void(std::string_view)> on_line);

  /// With an empty disk and newly drawn clocks.
  void boot();
  /// Stops its node at once, without waiting for the process to end.
  void halt() const;
  void power_off();
  /// These ignore faults of the network and the encoder.
  void begin_fault(const Fault& fault);
  void end_fault(const Fault& fault);

  LinePipe& log() { return log_; }
  /// The exit code, once, if the process has ended without being told to.
  std::optional<int> take_crash();

  /// Call it every second or so. Only what falls in measured time adds to usage().
  ProcessUsage sample();
  /// CPU and memory.
  [[nodiscard]] Usage usage() const;

 private:
  void start();

  const World& world_;
  NodeIndex node_;
  TrueClock clock_;
  std::filesystem::path disk_;
  SkewedClocks clocks_;
  LinePipe log_;
  Command command_;
  std::optional<ChildProcess> process_;
  std::optional<ChildProcess> upgrade_command_;
  /// Of the last process to log that it has started.
  std::atomic<pid_t> newest_id_ = 0;
  std::uint32_t boots_ = 0;
  int pauses_ = 0;
  bool draining_ = false;
  double former_drift_ppm_ = 0;

  TrueTime sampled_at_{};
  ProcessUsage sampled_;
  Duration measured_cpu_{};
  /// Of whichever thread was the busiest from each sample to the next.
  Duration measured_thread_cpu_{};
  double peak_thread_share_ = 0;
  Duration measured_life_{};
  std::uint64_t peak_resident_bytes_ = 0;
};

/// Runs `lockstep` on the file NAME.toml in `folder`.
Command node_command(const std::filesystem::path& folder, const std::string& name);

}  // namespace lockstep::lab
