#include "app/plan/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "app/plan/rollout.h"
#include "app/plan/sizing.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  fs::path file;
  fs::path out;
  bool check = false;
};

void print(const Arguments& given, const Plan& plan, const Layout& layout, const Rollout& rollout) {
  const auto count = [](auto number, std::string_view noun) {
    return fmt::format("{} {}{}", number, noun, number == 1 ? "" : "s");
  };
  const auto hosts = [&](Role role) {
    return count(std::ranges::count(plan.hosts, role, &PlannedHost::role), to_string(role));
  };
  fmt::print("{}: {}, {}, {} and {}. {}\n{}", plan.name, count(plan.feeds.size(), "feed"),
             hosts(Role::kSource), hosts(Role::kRelay), hosts(Role::kEdge),
             given.check ? "Nothing was written."
                         : fmt::format("Each host's files are in {}. Each site's page is in {}.",
                                       layout.stem_of("NAME").parent_path().string(),
                                       layout.pages().string()),
             rollout.text());
  for (const std::string& warning : plan.warnings) fmt::print("Warning: {}\n", warning);
  checked(std::fflush(stdout), "cannot print the steps");
}

void run_plan(const Arguments& given) {
  Document document(given.file);
  Plan plan = read_plan(document);
  const std::vector<LineLoad> loads = loads_of(plan, utc_now());
  std::ranges::move(warn_of_loads(plan, loads), std::back_inserter(plan.warnings));
  const Layout layout = layout_of(plan, given.file, given.out);
  const FileDescriptor lock = lock_folder(document.folder());
  roll_out(plan, layout, utc_now(), given.check ? Writing::kNothing : Writing::kFiles,
           [&](const Rollout& rollout) {
             if (!given.check) write_inventory(plan, layout);
             print(given, plan, layout, rollout);
           });
  if (!given.check) return;
  fmt::print("{}", table_of_loads(loads));
  if (std::ranges::any_of(loads, &LineLoad::is_short))
    throw std::runtime_error("a stated line is too small for its feeds, even with no failure");
}

}  // namespace

void add_plan_command(CLI::App& app) {
  const auto given = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("plan", "Check a tournament's plan, and write each host's key and file");
  command->add_option("PLAN.toml", given->file, "Its admitting key is kept beside it")->required();
  command->add_option("-o,--out", given->out,
                      "The hosts' folder, by default hosts/ beside the plan");
  command->add_flag("--check", given->check,
                    "Say what would change and what each line must carry, and write nothing");
  command->callback([given] { run_plan(*given); });
}

}  // namespace lockstep
