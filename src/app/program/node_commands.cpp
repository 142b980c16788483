#include "app/program/node_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "app/keys/key_file.h"
#include "app/program/log.h"
#include "app/program/runtime.h"

namespace lockstep {
namespace {

void run_node(const std::string& file) {
  const Signals signals;
  Log log(STDERR_FILENO);
  try {
    Runtime(read_config(file), signals, log).run();
  } catch (const std::exception& error) {
    log.report({.severity = Severity::kError, .name = "failed", .message = error.what()});
    throw CLI::RuntimeError(1);
  }
}

void check_node(const std::string& file) {
  fmt::print("{} is valid: {}\n", file, describe(read_config(file).credentials.certificate));
}

void add_command(CLI::App& app, const std::string& name, const std::string& description,
                 const std::function<void(const std::string&)>& action) {
  CLI::App* command = app.add_subcommand(name, description);
  const CLI::Option* file = command->add_option("NODE.toml", "The node's file")->required();
  command->callback([file, action] { action(file->as<std::string>()); });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_command(app, "run", "Run a source, relay or edge in the foreground", run_node);
  add_command(app, "check", "Validate a node's file without starting the node", check_node);
}

}  // namespace lockstep
