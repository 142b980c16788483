#include "lab/field/commands.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "lab/check/scenario_options.h"
#include "lab/field/agent.h"
#include "lab/field/time_transfer.h"
#include "lab/field/verdict.h"

namespace lockstep::lab {
namespace {

Address look_up(const std::string& text) {
  const std::optional<HostPort> place = HostPort::parse(text);
  if (!place) throw std::runtime_error("`" + text + "` is not HOST:PORT");
  return resolve(*place).front();
}

void add_clock(CLI::App& field) {
  const auto listen = std::make_shared<std::string>();
  CLI::App* command = field.add_subcommand("clock", "Serves true time to every `field node`");
  command->add_option("LISTEN", *listen, "HOST:PORT, or :PORT for every address")->required();
  command->callback([listen] { serve_time(UdpSocket(look_up(*listen))); });
}

void add_node(CLI::App& field) {
  struct Options {
    ScenarioOptions scenario;
    AgentOptions agent;
    std::uint32_t start = 0;
    std::string reference;
  };
  const auto options = std::make_shared<Options>();
  AgentOptions& agent = options->agent;
  CLI::App* command = field.add_subcommand("node", "Runs and records one deployed node here");
  options->scenario.add_to(*command);
  command->add_option("--name", agent.node, "Which node this machine is")->required();
  command->add_option("--dir", agent.folder, "Where its files from `deploy` are")->required();
  command->add_option("--record", agent.record, "The file to write")->required();
  command->add_option("--start", options->start, "When all nodes start, as by `date +%s`")
      ->required();
  command->add_option("--reference", options->reference,
                      "HOST:PORT of `field clock`; without it this host's date must be true");
  command->add_option("--interface", agent.interface, "Counts the bytes that cross this interface");
  command->callback([options] {
    options->agent.start = UtcTime{std::chrono::seconds{options->start}};
    if (!options->reference.empty()) options->agent.reference = look_up(options->reference);
    run_agent(World(options->scenario.load()), options->agent);
  });
}

void add_check(CLI::App& field) {
  struct Options {
    ScenarioOptions scenario;
    std::vector<std::filesystem::path> records;
    std::filesystem::path log;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = field.add_subcommand("check", "Judges a run from its machines' records");
  options->scenario.add_to(*command);
  command->add_option("RECORDS", options->records, "Every machine's record")->required();
  command->add_option("--log", options->log, "Writes all nodes' logs, on true time, to this file");
  command->callback([options] {
    const World world(options->scenario.load());
    options->scenario.finish(judge_records(world, options->records, options->log, &std::cout));
  });
}

}  // namespace

void add_field_commands(CLI::App& app) {
  CLI::App* field = app.add_subcommand("field", "Runs a scenario across real machines");
  field->require_subcommand(1);
  add_clock(*field);
  add_node(*field);
  add_check(*field);
}

}  // namespace lockstep::lab
