#include "lab/real/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/check/scenario_options.h"
#include "lab/deploy/deploy.h"
#include "lab/real/demo.h"
#include "lab/real/rig.h"

namespace lockstep::lab {
namespace {

void add_run(CLI::App& app) {
  struct Options {
    ScenarioOptions scenario;
    std::string keep;
    std::string encoder;
    bool video = false;
    std::filesystem::path program;
    std::filesystem::path keys;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("run", "Runs a scenario on real processes on this machine");
  options->scenario.add_to(*command);
  command->add_option("--keep", options->keep,
                      "Keeps the nodes' files, run.log and usage.csv in this folder");
  CLI::Option* video = command->add_flag("--video", options->video,
                                         "Has ffmpeg encode 1080p H.264 live as each feed");
  command
      ->add_option("--encoder", options->encoder,
                   "A command that sends MPEG-TS to {url} as the feed")
      ->excludes(video);
  command->add_option("--program", options->program, "Another build of lockstep")
      ->check(CLI::ExistingFile);
  command
      ->add_option("--keys", options->keys,
                   "For an older build: a folder that its own lab wrote with `run --keep`")
      ->check(CLI::ExistingDirectory);
  command->callback([options] {
    const World world(options->scenario.load());
    RigOptions rig{
        .keep = options->keep, .encoder_command = options->encoder, .video = options->video};
    if (!options->program.empty()) rig.program = absolute(options->program);
    rig.keys = options->keys;
    rig.on_interim_report = [&](const Report& report) {
      fmt::print(stderr, "{:5.0f} s  {}\n", report.seconds, to_line(report));
      // A full disk must not end the run, whose last report says so.
      if (!options->scenario.report_file.empty()) {
        std::ofstream(options->scenario.report_file) << to_json(report) << '\n';
      }
    };
    fmt::print(stderr, "Running {} processes for {:.0f} s\n", world.size(),
               to_seconds(world.run_end() - kNodesStart));
    options->scenario.finish(Rig(world, rig).run());
  });
}

void add_demo(CLI::App& app) {
  const auto options = std::make_shared<DemoOptions>();
  CLI::App* command =
      app.add_subcommand("demo", "Plays a short match on a small cluster, with real video");
  command->add_option("--seconds", options->seconds, "Ends it after this long, 15 at the least")
      ->check(CLI::Range(0, 7 * 24 * 3600));
  command->callback([options] {
    if (!run_demo(*options).promises_kept()) throw CLI::RuntimeError(1);
  });
}

void add_deploy(CLI::App& app) {
  struct Options {
    std::string scenario;
    std::string hosts;
    std::string out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("deploy", "Writes each node's file and key, for any machines");
  command->add_option("SCENARIO", options->scenario, "A scenario file")->required();
  command
      ->add_option("--hosts", options->hosts,
                   "A file with a line NAME ADDRESS [ADDRESS] for each node")
      ->required()
      ->check(CLI::ExistingPath);
  command->add_option("--out", options->out, "The folder to write to")->required();
  command->callback([options] {
    const World world(load_scenario(options->scenario, {}, Needs::kNodesOnly));
    std::ifstream hosts(options->hosts);
    const Rollout rollout = deploy(world, read_hosts(world, hosts, options->hosts), options->out);
    fmt::print(
        "Wrote {} nodes to {}. Copy the files NAME.* to each machine, and there run\n"
        "`lockstep run NAME.toml`. Keep feed.admitting-key, which admits nodes, off them.\n{}",
        world.size(), options->out, rollout.text());
  });
}

}  // namespace

void add_real_commands(CLI::App& app) {
  add_run(app);
  add_demo(app);
  add_deploy(app);
  app.add_subcommand("idle-timer", "The process by which `run` sees the machine stall")
      ->group("")
      ->callback(run_idle_timer);
}

}  // namespace lockstep::lab
