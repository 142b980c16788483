#include "os/net/throttling.h"

#include <fstream>
#include <string>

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

}  // namespace

std::optional<Duration> time_throttled(const fs::path& root) {
  std::optional<Duration> total;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string controllers;
  std::string path;
  // Each line is NUMBER:CONTROLLERS:PATH. Version 2 of control groups names no controllers.
  for (std::string number; std::getline(groups, number, ':') &&
                           std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos)
      continue;
    fs::path group = root / "sys/fs/cgroup" / controllers;
    add_count(group, total);
    for (const fs::path& part : fs::path(path).relative_path()) add_count(group /= part, total);
  }
  return total;
}

}  // namespace lockstep
