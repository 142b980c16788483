#include "lab/real/machine.h"

#include <sys/prctl.h>

#include <csignal>
#include <nlohmann/json.hpp>

namespace lockstep::lab {

Machine::Machine(const World& world, NodeIndex node, const TrueClock& clock,
                 const std::filesystem::path& folder, Command command,
                 std::function<void(std::string_view)> on_line)
    : world_(world),
      node_(node),
      clock_(clock),
      disk_(folder / (world.nodes()[node].name + ".state")),
      clocks_(folder / (world.nodes()[node].name + ".clocks"), clock),
      log_([this, on_line = std::move(on_line)](std::string_view line) {
        if (line.starts_with(R"({"event": "started")"))
          newest_id_ = nlohmann::json::parse(line).value("pid", 0);
        on_line(line);
      }),
      command_(std::move(command)) {
  std::ranges::move(clocks_.environment(), std::back_inserter(command_.environment));
  command_.errors = log_.write_end();
}

void Machine::boot() {
  power_off();
  remove_all(disk_);
  clocks_.boot(world_.clock(node_, boots_++));
  start();
}

void Machine::halt() const {
  if (process_) process_->signal(SIGKILL);
}

void Machine::power_off() { process_.reset(); }

void Machine::start() {
  process_.emplace(command_);
  draining_ = false;
  sampled_at_ = clock_.now();
  sampled_ = {};
}

void Machine::begin_fault(const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kKill:
      power_off();
      break;
    case FaultKind::kPause:
    case FaultKind::kStall:
      if (++pauses_ == 1 && process_) process_->signal(SIGSTOP);
      break;
    case FaultKind::kDrain:
      draining_ = true;
      if (process_) process_->signal(SIGTERM);
      break;
    case FaultKind::kUpgrade:
      // The new process then becomes ours when the old one ends.
      prctl(PR_SET_CHILD_SUBREAPER, 1);
      upgrade_command_.emplace(
          Command{.words = {beside_this_program(fault.program), "upgrade", command_.words.back()}});
      break;
    case FaultKind::kClockStep:
      clocks_.step_date(fault.add);
      break;
    case FaultKind::kClockDrift:
      former_drift_ppm_ = clocks_.set_drift(fault.drift_ppm);
      break;
    default:
      break;
  }
}

void Machine::end_fault(const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kKill:
      boot();
      break;
    case FaultKind::kPause:
    case FaultKind::kStall:
      if (--pauses_ == 0 && process_) process_->signal(SIGCONT);
      break;
    case FaultKind::kDrain:
      start();
      break;
    case FaultKind::kClockStep:
      clocks_.step_date(-fault.add);
      break;
    case FaultKind::kClockDrift:
      clocks_.set_drift(former_drift_ppm_);
      break;
    default:
      break;
  }
}

std::optional<int> Machine::take_crash() {
  const std::optional<int> code = process_ ? process_->exit_code() : std::nullopt;
  if (process_ && code == 0 && !draining_ && newest_id_ != 0 && newest_id_ != process_->id()) {
    process_->pass_to(newest_id_);
    sampled_ = process_->usage();
    sampled_at_ = clock_.now();
    return std::nullopt;
  }
  if (code) power_off();
  return draining_ && code == 0 ? std::nullopt : code;
}

ProcessUsage Machine::sample() {
  if (!process_ || process_->exit_code()) return {};
  ProcessUsage usage = process_->usage();
  const TrueTime now = clock_.now();
  // Over a shorter time, one tick of the kernel would look like a busy thread.
  if (now - sampled_at_ < 400ms) return usage;
  if (sampled_at_ >= kMeasuredStart && sampled_at_ < world_.measured_end()) {
    measured_cpu_ += usage.cpu - sampled_.cpu;
    Duration busiest{};
    for (const auto& [thread, cpu] : usage.cpu_by_thread)
      busiest = std::max(busiest, cpu - sampled_.cpu_by_thread[thread]);
    measured_thread_cpu_ += busiest;
    peak_thread_share_ =
        std::max(peak_thread_share_, to_seconds(busiest) / to_seconds(now - sampled_at_));
    measured_life_ += now - sampled_at_;
    peak_resident_bytes_ = std::max(peak_resident_bytes_, usage.resident_bytes);
  }
  sampled_at_ = now;
  sampled_ = usage;
  return usage;
}

Usage Machine::usage() const {
  if (measured_life_ == Duration{}) return {};
  return {.cpu = to_seconds(measured_cpu_) / to_seconds(measured_life_),
          .peak_memory_mb = static_cast<double>(peak_resident_bytes_) / 1e6,
          .busiest_thread = to_seconds(measured_thread_cpu_) / to_seconds(measured_life_),
          .busiest_thread_at_peak = peak_thread_share_};
}

Command node_command(const std::filesystem::path& folder, const std::string& name) {
  return {.words = {beside_this_program("lockstep"), "run", folder / (name + ".toml")}};
}

}  // namespace lockstep::lab
