// What a source, a relay and an edge cost, beside libsrt, on the paths of scenarios/storm.toml.
// The lab's checker judges every run's output.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "bench/cost/trial.h"

namespace lockstep::lab {
namespace {

struct Options {
  std::vector<std::string> systems{"lockstep", "srt"};
  std::vector<std::string> encoders{"bursty", "paced"};
  std::vector<double> rates{8};
  std::vector<int> edges{60};
  size_t relays = 1;
  std::optional<double> kill_at;
  size_t feeds = 1;
  bool uneven = false;
  size_t stand_ins = 0;
  std::vector<std::string> segmenters{"device", "kernel"};
  double loss = 0;
  double seconds = 20;
  RigOptions rig;
  std::vector<std::string> assignments;
};

constexpr const char* kRow =
    "{:8} {:6} {:>4} {:>5} | {:>7} {:>7} {:>6} | {:>6} {:>6} {:>5} | {:>5} | {:>8} {:>4} | {:>6} "
    "{:>6} {}\n";

/// Each feed's rate. Uneven ones fall as 1, 1/2, 1/3 and so on, and have the same mean.
std::vector<double> rates_of_feeds(const Options& options, double mbps) {
  std::vector<double> rates(options.feeds, mbps);
  if (!options.uneven) return rates;
  for (double rank = 1; double& rate : rates) rate = 1 / rank++;
  const double scale =
      mbps * static_cast<double>(options.feeds) / std::reduce(rates.begin(), rates.end());
  for (double& rate : rates) rate *= scale;
  return rates;
}

World make_world(const Options& options, const std::string& encoder, std::span<const double> rates,
                 int edges) {
  const double all_mbps = std::reduce(rates.begin(), rates.end());
  std::vector<std::string> overrides{
      fmt::format("seconds={}", options.seconds),
      fmt::format("feed.mbps={}", rates.front()),
      fmt::format("feed.paced={}", encoder == "paced"),
      fmt::format("source.uplink_mbps={}",
                  25 * std::max(1., all_mbps / 8) * static_cast<double>(options.relays)),
      fmt::format("region.1.edges={}", edges),
      fmt::format("path.1.loss={}", options.loss)};
  overrides.push_back(fmt::format("region.1.relays={}", options.relays));
  if (options.kill_at) {
    overrides.push_back(
        fmt::format("fault=[{{at_s={}, do='kill', node='eu-relay-0'}}]", *options.kill_at));
  }
  overrides.insert(overrides.end(), options.assignments.begin(), options.assignments.end());
  Scenario scenario = load_scenario(COST_SCENARIO, overrides);
  for (size_t feed = 1; feed < rates.size(); ++feed) {
    scenario.extra_feeds.push_back({scenario.feed, fmt::format("feed-{}", feed), {"eu"}});
    scenario.extra_feeds.back().mbps = rates[feed];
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

RoleReport role_in(const Report& report, std::string_view name) {
  return *std::ranges::find(report.roles, name, &RoleReport::role);
}

void print_row(const Outcome& outcome, const std::string& system, const std::string& encoder,
               double mbps, int edges) {
  const Report& report = outcome.report;
  const auto role = std::bind_front(role_in, std::cref(report));
  const auto cpu = [&](std::string_view name) {
    return fmt::format("{:.2f}", 100 * role(name).mean_cpu.value_or(NAN));
  };
  const auto memory = [&](std::string_view name) {
    return fmt::format("{:.1f}", role(name).peak_memory_mb.value_or(NAN));
  };
  fmt::print(kRow, system, encoder, mbps, edges, cpu("source"), cpu("relay"), cpu("edge"),
             memory("source"), memory("relay"), memory("edge"),
             fmt::format("{:.0f}", role("relay").mbps_sent), outcome.crowd.whole,
             report.missed_at_worst_edge, fmt::format("{:.1f}", report.skew_max_ms),
             report.extras.at("machine_stalls_over_8ms"), verdict(report, system == "lockstep"));
}

/// A child that missed a frame earns the relay nothing, whoever was at fault.
void print_crowd(const Outcome& outcome, const std::string& segmenter, int edges) {
  const CrowdReport& crowd = outcome.crowd;
  const RoleReport relays = role_in(outcome.report, "relay");
  const size_t served = crowd.whole + (outcome.report.missed == 0 ? edges : 0);
  const double each = relays.mean_cpu.value_or(NAN) * static_cast<double>(relays.nodes) /
                      static_cast<double>(served);
  fmt::print(
      "  stand-ins: {} failed and {} in doubt, at most {} frames; the benchmark held up {}; "
      "wire {:.3f}\n",
      crowd.failed, crowd.in_doubt, crowd.most_missed, crowd.held_up, crowd.wire);
  fmt::print(
      "  the {} segments: {:.0f} us a second for each whole child, and at the floor {:.0f} "
      "({:.0f} children a core); {:.2f} times the floor\n",
      segmenter, 1e6 * each, 1e6 * outcome.floor, 1 / outcome.floor, each / outcome.floor);
}

/// Returns whether the promises were kept.
bool run_case(const Options& options, const std::string& system, const std::string& encoder,
              double mbps, int edges) {
  const std::vector<double> rates = rates_of_feeds(options, mbps);
  if (system == "srt") {
    std::vector<World> worlds;
    worlds.reserve(rates.size());
    for (const double& rate : rates)
      worlds.push_back(make_world(options, encoder, {&rate, 1}, edges));
    print_row(try_srt(worlds, options.rig), system, encoder, mbps, edges);
    return true;
  }
  const World world = make_world(options, encoder, rates, edges);
  if (options.stand_ins == 0) {
    const Outcome outcome = try_lockstep(world, options.rig);
    print_row(outcome, system, encoder, mbps, edges);
    return outcome.report.promises_kept();
  }
  bool kept = true;
  for (const std::string& segmenter : options.segmenters) {
    const Outcome outcome = try_crowd(
        world, options.rig, segmenter == "device" ? Segmenter::kDevice : Segmenter::kKernel,
        options.stand_ins, options.loss);
    print_row(outcome, system, encoder, mbps, edges);
    print_crowd(outcome, segmenter, edges);
    kept = kept && outcome.report.promises_kept();
  }
  return kept;
}

bool run_all(const Options& options) {
  fmt::print("{:26} | {:^22} | {:^19} | {:5} | {}\n", "", "CPU, % of a core", "memory, MB", "Mbps",
             "stand-ins; missed | worst skew, ms; stalls of over 8 ms");
  fmt::print(kRow, "system", "input", "Mbps", "edges", "source", "relay", "edge", "source", "relay",
             "edge", "edges", "whole", "edge", "skew", "stalls", "promises");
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
  app.add_option("--relays", options.relays,
                 "Each has a core of its own if there are stand-ins. Not for SRT")
      ->check(CLI::PositiveNumber);
  app.add_option("--kill-at", options.kill_at, "Kills the first relay at this second");
  app.add_option("--seconds", options.seconds, "Measured, after 11 s of warm-up");
  app.add_option("--program", options.rig.program, "Another build of lockstep")
      ->check(CLI::ExistingFile);
  app.add_option("--set", options.assignments,
                 "Changes the scenario, as in feed.keyframe_weight=1");
  app.add_option("--keep", options.rig.keep, "Keeps the last run's log in this folder");
  app.add_option("--loss", options.loss, "Of packets between the relay and its edges, each way")
      ->check(CLI::Range(0.0, 1.0));
  auto* feeds =
      app.add_option("--feeds", options.feeds,
                     "Every edge plays them all. SRT has processes for each, which are added up")
          ->check(CLI::PositiveNumber);
  app.add_flag("--uneven", options.uneven,
               "The feeds' rates fall as 1, 1/2, 1/3 and so on, and --mbps is their mean");
  app.add_option("--stand-ins", options.stand_ins,
                 "Light edges, besides the others. They need root. Not for SRT")
      ->excludes(feeds);
  app.add_option("--segmenter", options.segmenters, "Who cuts up the sends to stand-ins")
      ->check(CLI::IsMember({"device", "kernel"}));
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    return lockstep::lab::run_all(options) ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
