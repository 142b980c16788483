// What a source, a relay and an edge cost, beside libsrt, on the paths of scenarios/storm.toml.
// The lab's checker judges every run's output.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/cost/trial.h"

namespace lockstep::lab {
namespace {

struct Options {
  std::vector<std::string> systems{"lockstep", "srt"};
  std::vector<std::string> encoders{"bursty", "paced"};
  std::vector<double> rates{8};
  std::vector<int> edges{60};
  size_t feeds = 1;
  size_t stand_ins = 0;
  double loss = 0;
  double seconds = 20;
  RigOptions rig;
  std::vector<std::string> assignments;
};

constexpr const char* kRow =
    "{:8} {:6} {:>4} {:>5} | {:>7} {:>7} {:>6} | {:>6} {:>6} {:>5} | {:>5} | {:>8} {:>4} {}\n";

World make_world(const Options& options, const std::string& encoder, double mbps, int edges) {
  const double all_mbps = mbps * static_cast<double>(options.feeds);
  std::vector<std::string> overrides{
      fmt::format("seconds={}", options.seconds),
      fmt::format("feed.mbps={}", mbps),
      fmt::format("feed.paced={}", encoder == "paced"),
      fmt::format("source.uplink_mbps={}", 25 * std::max(1., all_mbps / 8)),
      fmt::format("region.1.edges={}", edges),
      fmt::format("path.1.loss={}", options.loss)};
  overrides.insert(overrides.end(), options.assignments.begin(), options.assignments.end());
  Scenario scenario = load_scenario(COST_SCENARIO, overrides);
  for (size_t feed = 1; feed < options.feeds; ++feed) {
    scenario.extra_feeds.push_back({scenario.feed, fmt::format("feed-{}", feed), {"eu"}});
  }
  return World(scenario);
}

/// SRT makes none of our promises, so its frames count if they came out whole, however late.
std::string verdict(const Report& report, bool promised) {
  if (!promised) return "-";
  if (report.promises_kept()) return "kept";
  return fmt::format("BROKEN: {} (the emulator ran {:.1f} ms late)", report.breaches.front().kind,
                     report.extras.at("emulator_mean_late_ms"));
}

/// Returns whether the promises were kept.
bool run_case(const Options& options, const std::string& system, const std::string& encoder,
              double mbps, int edges) {
  const World world = make_world(options, encoder, mbps, edges);
  const bool ours = system == "lockstep";
  const auto [report, stand_in_missed] =
      ours ? try_lockstep(world, options.rig, options.stand_ins, options.loss)
           : try_srt(world, options.rig);
  const auto role = [&](std::string_view name) {
    return *std::ranges::find(report.roles, name, &RoleReport::role);
  };
  const auto cpu = [&](std::string_view name) {
    return fmt::format("{:.2f}", 100 * role(name).mean_cpu.value_or(NAN));
  };
  const auto memory = [&](std::string_view name) {
    return fmt::format("{:.1f}", role(name).peak_memory_mb.value_or(NAN));
  };
  fmt::print(kRow, system, encoder, mbps, edges, cpu("source"), cpu("relay"), cpu("edge"),
             memory("source"), memory("relay"), memory("edge"),
             fmt::format("{:.0f}", role("relay").mbps_sent), std::ranges::count(stand_in_missed, 0),
             report.missed_at_worst_edge, verdict(report, ours));
  std::fflush(stdout);
  return !ours || report.promises_kept();
}

bool run_all(const Options& options) {
  fmt::print("{:26} | {:^22} | {:^19} | {:5} | {}\n", "", "CPU, % of a core", "memory, MB", "Mbps",
             "stand-ins; missed");
  fmt::print(kRow, "system", "input", "Mbps", "edges", "source", "relay", "edge", "source", "relay",
             "edge", "edges", "whole", "edge", "promises");
  bool kept = true;
  for (const double mbps : options.rates) {
    for (const int edges : options.edges) {
      for (const std::string& encoder : options.encoders) {
        for (const std::string& system : options.systems) {
          kept = run_case(options, system, encoder, mbps, edges) && kept;
        }
      }
    }
  }
  return kept;
}

}  // namespace
}  // namespace lockstep::lab

int main(int argc, char** argv) {
  lockstep::lab::Options options;
  CLI::App app{"Measures CPU and memory for every combination of the lists"};
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--system", options.systems)->check(CLI::IsMember({"lockstep", "srt"}));
  app.add_option("--input", options.encoders, "How the encoder sends a frame's packets")
      ->check(CLI::IsMember({"bursty", "paced"}));
  app.add_option("--mbps", options.rates)->check(CLI::PositiveNumber);
  app.add_option("--edges", options.edges)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Measured, after 11 s of warm-up");
  app.add_option("--program", options.rig.program, "Another build of lockstep")
      ->check(CLI::ExistingFile);
  app.add_option("--set", options.assignments,
                 "Changes the scenario, as in feed.keyframe_weight=1");
  app.add_option("--keep", options.rig.keep, "Keeps the last run's log in this folder");
  app.add_option("--loss", options.loss, "Of packets between the relay and its edges, each way")
      ->check(CLI::Range(0.0, 1.0));
  auto* feeds = app.add_option("--feeds", options.feeds, "Every edge plays them all. Not for SRT")
                    ->check(CLI::PositiveNumber);
  app.add_option("--stand-ins", options.stand_ins, "Light edges, besides the others. Not for SRT")
      ->excludes(feeds);
  CLI11_PARSE(app, argc, argv);
  try {
    return lockstep::lab::run_all(options) ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
