#include <fmt/core.h>
#include <unistd.h>
#ifdef LOCKSTEP_MIMALLOC
#include <mimalloc.h>
#endif

#include <CLI/CLI.hpp>
#include <cstdio>

#include "app/api/commands.h"
#include "app/apply/commands.h"
#include "app/console/commands.h"
#include "app/keys/commands.h"
#include "app/plan/commands.h"
#include "app/program/log.h"
#include "app/program/node_commands.h"
#include "app/record/report_command.h"
#include "app/statement/commands.h"
#include "app/status/status_command.h"
#include "os/net/helper_threads.h"

namespace {

int run(int argc, char** argv) {
#ifdef LOCKSTEP_MIMALLOC
  // Freed memory is kept for reuse. Returning it to the kernel takes a lock that a preempted
  // background thread can hold for many milliseconds. Huge pages stay off (journal/feeds-floor.md).
  mi_option_disable(mi_option_allow_decommit);
#endif
  CLI::App app("Carries a live feed to many sites, which all output each frame at the same moment.",
               "lockstep");
  app.set_version_flag("--version", "lockstep " LOCKSTEP_VERSION);
  app.require_subcommand(1);
  app.failure_message(CLI::FailureMessage::help);
  lockstep::add_plan_command(app);
  lockstep::add_apply_command(app);
  lockstep::add_node_commands(app);
  lockstep::add_key_commands(app);
  lockstep::add_status_command(app);
  lockstep::add_report_command(app);
  lockstep::add_statement_commands(app);
  lockstep::add_control_commands(app);
  lockstep::add_api_commands(app, [] { return std::make_unique<lockstep::Log>(STDERR_FILENO); });
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

}  // namespace

int main(int argc, char** argv) {
  const int code = run(argc, argv);
  if (!lockstep::HelperThreads::is_any_work_left()) return code;
  // That work may hang, and may use the static objects that returning would destroy.
  std::fflush(nullptr);
  _exit(code);
}
