#include "app/upgrade/supervision.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <ranges>
#include <sstream>

#include "app/upgrade/channel.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kInContainer =
    "its container would end with the running process; replace the container";
constexpr std::string_view kInDeafUnit =
    "systemd would stop it with the running process; give the unit NotifyAccess=main, and restart "
    "it off air";
constexpr std::string_view kInWrappedUnit =
    "systemd would stop it with the script that started it; have the script `exec` the node, and "
    "restart it off air";

struct Process {
  pid_t parent = 0;
  pid_t session = 0;
  /// In clock ticks.
  std::int64_t started = 0;
  size_t threads = 0;
};

/// Empty if it cannot be read, as when its process has gone.
std::string text_in(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

std::map<pid_t, Process> processes_in(const fs::path& proc) {
  std::map<pid_t, Process> all;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(proc, error)) {
    if (entry.is_symlink(error)) continue;
    // See proc(5). The second field is a name, which may hold anything.
    const std::string stat = text_in(entry.path() / "stat");
    std::istringstream rest(stat.substr(stat.rfind(')') + 1));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
    if (fields.size() < 20 || fields[0] == "Z") continue;
    all[std::stoi(stat)] = {std::stoi(fields[1]), std::stoi(fields[3]), std::stoll(fields[19]),
                            std::stoul(fields[17])};
  }
  return all;
}

/// As it was started with.
std::string variable_of(const fs::path& process, const std::string& name) {
  std::istringstream all(text_in(process / "environ"));
  for (std::string one; std::getline(all, one, '\0');) {
    if (one.starts_with(name + "=")) return one.substr(name.size() + 1);
  }
  return {};
}

/// Whether its parent has started it and runs nothing else, as a wrapper or a container's init
/// does.
bool is_wrapped(const Process& process, const std::map<pid_t, Process>& all) {
  const auto parent = all.find(process.parent);
  if (parent == all.end()) return false;
  const bool may_be_orphan = process.session != parent->second.session &&
                             process.started > parent->second.started + sysconf(_SC_CLK_TCK);
  return !may_be_orphan &&
         std::ranges::count(std::views::values(all), process.parent, &Process::parent) == 1;
}

}  // namespace

std::string_view why_no_process_outlives(pid_t node, const fs::path& proc) {
  const auto folder_of = [&proc](pid_t id) { return proc / std::to_string(id); };
  const bool has_outlived_one = !variable_of(folder_of(node), kUpgradeVariable).empty();
  if (has_outlived_one) return {};
  const std::string units_main = variable_of(folder_of(node), "SYSTEMD_EXEC_PID");
  const std::map<pid_t, Process> all = processes_in(proc);
  const bool can_notify = !variable_of(folder_of(node), "NOTIFY_SOCKET").empty();
  if (std::to_string(node) == units_main) return can_notify ? "" : kInDeafUnit;
  // With NotifyAccess=main, which no process can tell from `all`, systemd hears only the unit's
  // main process. That leads the session of all that a script of the unit starts.
  if (can_notify && all.contains(node) && std::to_string(all.at(node).session) == units_main)
    return kInWrappedUnit;
  for (pid_t id = node; all.contains(id); id = all.at(id).parent) {
    if (std::to_string(id) == units_main) return can_notify ? kInWrappedUnit : kInDeafUnit;
    // Where a pod shares its processes, number 1 is another container's.
    const bool is_first_in_pod = all.at(id).parent == 0 && text_in(folder_of(id) / "cgroup") !=
                                                               text_in(folder_of(1) / "cgroup");
    if (id == 1 || is_first_in_pod) return kInContainer;
    if (!is_wrapped(all.at(id), all)) break;
  }
  return {};
}

size_t tasks_of(pid_t node, const fs::path& proc) {
  size_t tasks = 0;
  for (const auto& [id, process] : processes_in(proc)) {
    if (id == node || (process.parent == node && id != getpid())) tasks += process.threads;
  }
  return tasks;
}

}  // namespace lockstep
