#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "lab/field/commands.h"
#include "lab/real/commands.h"
#include "lab/sim/commands.h"
#include "lab/takeovers/command.h"

namespace {

/// A simulation's nodes share one heap, and take turns in it. Huge pages save
/// it a seventh of its time, but glibc can be told of them only as a program starts. If this fails,
/// or the user has set tunables, the simulation runs as it is.
void restart_with_tuned_heap(char** argv) {
  if (getenv("GLIBC_TUNABLES") != nullptr) return;
  setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1", 0);
  std::error_code unknown;
  execv(std::filesystem::read_symlink("/proc/self/exe", unknown).c_str(), argv);
}

}  // namespace

int main(int argc, char** argv) {
  // The other commands start real nodes, which must not inherit it.
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (command == "sim" || command == "worlds" || command == "takeovers")
    restart_with_tuned_heap(argv);

  CLI::App app("Runs Lockstep through a described world, and checks its promises from outside.",
               "lockstep-lab");
  app.require_subcommand(1);
  lockstep::lab::add_sim_commands(app);
  lockstep::lab::add_takeovers_command(app);
  lockstep::lab::add_real_commands(app);
  lockstep::lab::add_field_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "lockstep-lab: {}\n", error.what());
    return 2;
  }
  return 0;
}
