#include "os/net/throttling.h"

#include <cmath>
#include <fstream>
#include <string>
#include <vector>

namespace lockstep {
namespace {

namespace fs = std::filesystem;

void add_count(const fs::path& group, std::optional<Duration>& total) {
  std::ifstream counts(group / "cpu.stat");
  std::string name;
  for (std::int64_t value = 0; counts >> name >> value;) {
    if (name == "throttled_usec") total = total.value_or(0ns) + (value * 1us);
    if (name == "throttled_time") total = total.value_or(0ns) + (value * 1ns);
  }
}

std::vector<fs::path> own_groups(const fs::path& root) {
  std::vector<fs::path> all;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string controllers;
  std::string path;
  // Each line is NUMBER:CONTROLLERS:PATH. Version 2 of control groups names no controllers.
  for (std::string number; std::getline(groups, number, ':') &&
                           std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos)
      continue;
    fs::path group = root / "sys/fs/cgroup" / controllers;
    all.push_back(group);
    for (const fs::path& part : fs::path(path).relative_path()) all.push_back(group /= part);
  }
  return all;
}

}  // namespace

std::optional<Duration> time_throttled(const fs::path& root) {
  std::optional<Duration> total;
  for (const fs::path& group : own_groups(root)) add_count(group, total);
  return total;
}

double processor_quota(const fs::path& root) {
  double cores = HUGE_VAL;
  for (const fs::path& group : own_groups(root)) {
    // No limit is "max" in version 2, and -1 in version 1.
    double quota = 0;
    double period = 0;
    std::ifstream(group / "cpu.max") >> quota >> period;
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) cores = std::min(cores, quota / period);
  }
  return cores;
}

}  // namespace lockstep
