#include "app/plan/commands.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "app/keys/files.h"
#include "app/plan/rollout.h"
#include "os/net/file_descriptor.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  fs::path file;
  fs::path out;
  bool check = false;
};

/// In Ansible's format, which a shell reads easily too.
std::string inventory_of(const Plan& plan) {
  std::string text;
  std::optional<Role> group;
  for (const PlannedHost& host : plan.hosts) {
    if (std::exchange(group, host.role) != host.role) {
      text += fmt::format("[{}s]\n", to_string(host.role));
    }
    text += fmt::format("{} ansible_host={}\n", host.name,
                        host.addresses.empty() ? host.name : host.addresses.front().host);
  }
  return text;
}

void run_plan(const Arguments& given) {
  Document document(given.file);
  const Plan plan = read_plan(document);
  const fs::path folder = given.file.parent_path();
  const fs::path out = given.out.empty() ? folder / "hosts" : given.out;

  // Two runs at once could each make an admitting key, or forget the other's hosts.
  const std::string what = "cannot lock the folder of " + given.file.string();
  const FileDescriptor lock(checked(open(document.folder().c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(flock(lock.get(), LOCK_EX), what);
  const Rollout rollout =
      roll_out(plan,
               {.admitting_key = folder / (plan.name + ".admitting-key"),
                .stem_of = [&](const std::string& host) { return out / host / "node"; }},
               utc_now(), given.check ? Writing::kNothing : Writing::kFiles);
  if (!given.check) {
    write_whole(folder / (plan.name + ".inventory"), inventory_of(plan), IfExists::kReplace);
  }

  const auto count = [](auto number, std::string_view noun) {
    return fmt::format("{} {}{}", number, noun, number == 1 ? "" : "s");
  };
  const auto hosts = [&](Role role) {
    return count(std::ranges::count(plan.hosts, role, &PlannedHost::role), to_string(role));
  };
  fmt::print("{}: {}, {}, {} and {}. {}\n{}", plan.name, count(plan.feeds.size(), "feed"),
             hosts(Role::kSource), hosts(Role::kRelay), hosts(Role::kEdge),
             given.check ? "Nothing was written."
                         : fmt::format("Each host's files are in {}.", (out / "NAME").string()),
             rollout.text());
  for (const std::string& warning : plan.warnings) fmt::print("Warning: {}\n", warning);
}

}  // namespace

void add_plan_command(CLI::App& app) {
  const auto given = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("plan", "Check a tournament's plan, and write each host's key and file");
  command->add_option("PLAN.toml", given->file, "Its admitting key is kept beside it")->required();
  command->add_option("-o,--out", given->out,
                      "The hosts' folder, by default hosts/ beside the plan");
  command->add_flag("--check", given->check, "Say what would change, and write nothing");
  command->callback([given] { run_plan(*given); });
}

}  // namespace lockstep
