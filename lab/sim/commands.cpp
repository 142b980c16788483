#include "lab/sim/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/check/scenario_options.h"
#include "lab/check/summary.h"
#include "lab/sim/crew.h"
#include "lab/sim/least_latency.h"
#include "lab/sim/trace.h"
#include "lab/sim/wall.h"
#include "lab/world/random_world.h"
#include "lab/world/world_options.h"

namespace lockstep::lab {
namespace {

struct SimOptions {
  ScenarioOptions scenario;
  TraceOptions trace;
  /// The first and the last.
  std::vector<std::uint64_t> seeds;
  size_t jobs = 1;
  bool finds_least_latency = false;
  bool times_hosts = false;
  /// Where to serve the wall, if anywhere.
  std::string wall;
  std::optional<double> hold_at_s;
  /// Makes the scenario for a seed, or for its own seed if given none.
  std::function<Scenario(std::optional<std::uint64_t>)> make;
};

void run_once(const SimOptions& options) {
  const World world(options.make(options.scenario.seed));
  SimulationOptions simulation = tracing(world, options.trace);
  simulation.threads = options.jobs;
  simulation.times_hosts = options.times_hosts;
  std::optional<SimulatedWall> wall;
  if (!options.wall.empty()) {
    const std::optional<Address> listen = Address::parse(options.wall);
    if (!listen) throw std::runtime_error("--wall takes ADDRESS:PORT, as in 127.0.0.1:7080");
    const TrueTime hold_at = options.hold_at_s ? at_second(*options.hold_at_s) : kEndOfTime;
    wall.emplace(*listen, options.hold_at_s ? hold_at : at_second(options.trace.from_s), hold_at);
    simulation.on_views = std::bind_front(&SimulatedWall::show, &*wall);
  }
  options.scenario.finish(simulate(world, simulation));
}

void run_seeds(const SimOptions& options) {
  const std::uint64_t first = options.seeds.front();
  if (options.seeds.back() - first >= 1'000'000) {
    throw std::runtime_error("--seeds must be FIRST-LAST, in that order, and a million at most");
  }
  std::vector<Report> reports(options.seeds.back() - first + 1);
  Crew(options.jobs).for_each(reports.size(), [&](size_t index) {
    const Scenario scenario = options.make(first + index);
    reports[index] = options.finds_least_latency ? simulate_at_least_latency(scenario)
                                                 : simulate(World(scenario));
    fmt::print("{}\n", to_line(reports[index]));
    std::fflush(stdout);
  });
  fmt::print("{}", summarize(reports));
  if (!options.scenario.report_file.empty()) {
    std::vector<std::string> objects(reports.size());
    std::ranges::transform(reports, objects.begin(), to_json);
    options.scenario.save(fmt::format("[{}]", fmt::join(objects, ",\n")));
  }
  if (!std::ranges::all_of(reports, &Report::promises_kept)) throw CLI::RuntimeError(1);
}

void add_sim_flags(CLI::App& command, SimOptions& options) {
  CLI::Option* seeds =
      command.add_option("--seeds", options.seeds, "Runs these seeds and sums them up")
          ->type_name("FIRST-LAST")
          ->delimiter('-')
          ->expected(1, 2)
          ->allow_extra_args(false)
          ->excludes("--seed");
  command
      .add_flag("--least-latency", options.finds_least_latency,
                "Reports each seed at the least latency at which every edge plays 99.9%")
      ->needs(seeds);
  command.add_flag("--cpu", options.times_hosts, "Also measures each role's real CPU time")
      ->excludes("--seeds");
  command.add_option("-j,--jobs", options.jobs, "Threads; they change no result")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--log", options.trace.log,
                  "Prints the events of these nodes, as in '*' or 'source,eu-*'")
      ->excludes(seeds);
  command.add_option("--status", options.trace.status, "Prints the status of these nodes")
      ->excludes(seeds);
  command.add_option("--every", options.trace.status_every_s, "Seconds between statuses")
      ->check(CLI::Range(0.001, 1e6));
  command.add_option("--from", options.trace.from_s, "Prints nothing before this second")
      ->check(CLI::Range(-11.0, 1e7));
  CLI::Option* wall =
      command.add_option("--wall", options.wall, "Serves the wall here, in real time after --from")
          ->type_name("ADDRESS:PORT")
          ->excludes(seeds);
  command
      .add_option("--hold-at", options.hold_at_s,
                  "Hurries to this second, and shows it until stopped")
      ->needs(wall);
}

void run(const SimOptions& options) {
  options.seeds.empty() ? run_once(options) : run_seeds(options);
}

void add_worlds_command(CLI::App& app) {
  CLI::App* worlds =
      app.add_subcommand("worlds", "Makes a world at random from each seed, and simulates it");
  const auto options = std::make_shared<SimOptions>();
  worlds->add_option("KIND", options->scenario.file, "What the worlds are made to test")
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(kWorldKinds.begin(), kWorldKinds.end())));
  options->scenario.add_flags_to(*worlds);
  add_sim_flags(*worlds, *options);
  const CLI::Option* print = worlds->add_flag("--print")
                                 ->description("Prints the world as a scenario file instead")
                                 ->excludes("--seeds");
  const ScenarioOptions& given = options->scenario;
  const CLI::Option* plain =
      worlds->add_flag("--plain-lines")
          ->description("Leaves out queues, downloads, heavy jitter, dropouts and second lines");
  const CLI::Option* slates =
      worlds->add_flag("--slates")
          ->description(
              "Lets the feed show a slate at a low rate, and return to its full rate in one frame");
  const CLI::Option* any =
      worlds->add_flag("--any-options")
          ->description("Adds to each world some of the options below, drawn from its seed");
  for (const WorldOption& option : world_options())
    worlds->add_flag(option.flag)->description(option.description);
  const auto text = [&given, worlds, plain, slates, any](std::optional<std::uint64_t> seed) {
    std::vector<std::string> chosen;
    if (*any) chosen = any_options(seed.value_or(1));
    for (const WorldOption& option : world_options()) {
      if (worlds->count(option.flag) > 0) chosen.emplace_back(option.flag);
    }
    return with_options(
        random_world(given.file, seed.value_or(1), *plain ? Lines::kPlain : Lines::kReal,
                     *slates ? Rate::kStepping : Rate::kSteady),
        chosen);
  };
  options->make = [&given, text](std::optional<std::uint64_t> seed) {
    return parse_scenario(text(seed), given.file, given.overrides());
  };
  worlds->callback([options, print, text, &given] {
    *print ? fmt::print("{}", text(given.seed)) : run(*options);
  });
}

void add_sim_command(CLI::App& app) {
  CLI::App* sim = app.add_subcommand("sim", "Runs a scenario in virtual time, and judges it");
  const auto options = std::make_shared<SimOptions>();
  options->scenario.add_to(*sim);
  add_sim_flags(*sim, *options);
  options->make = [&given = options->scenario](std::optional<std::uint64_t> seed) {
    Scenario scenario = given.load();
    scenario.seed = seed.value_or(scenario.seed);
    return scenario;
  };
  sim->callback([options] { run(*options); });
}

}  // namespace

void add_sim_commands(CLI::App& app) {
  add_sim_command(app);
  add_worlds_command(app);
}

}  // namespace lockstep::lab
