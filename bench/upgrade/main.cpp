// Upgrades every node of a scenario on air, role by role, and counts what each role's turn costs.
// The upgrades replace the scenario's own faults. The lab's checker judges the output.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "lab/check/log_line.h"
#include "lab/check/scenario_options.h"
#include "lab/real/rig.h"

namespace lockstep::lab {
namespace {

constexpr Duration kQuiet = 8s;
constexpr Duration kServersApart = 3s;
constexpr Duration kEdgesApart = 500ms;
/// After a role's last upgrade, so that what it costs is not put down to the next role.
constexpr Duration kSettling = 3s;

struct Options {
  ScenarioOptions scenario;
  RigOptions rig;
  std::filesystem::path successor;
  std::optional<size_t> feeds;
};

/// A span of the times at which frames were captured.
struct Phase {
  std::string name;
  TrueTime end{};
  std::vector<std::string> nodes;
  /// Of the run up to `end`.
  Report so_far;
};

std::vector<Phase> phases_of(const World& world) {
  Phase relays{.name = "relays"};
  Phase standby{.name = "standby"};
  Phase leader{.name = "leader"};
  Phase edges{.name = "edges"};
  for (const NodeSpec& node : world.nodes()) {
    Phase& source = leader.nodes.empty() ? leader : standby;
    Phase& server = node.role == Role::kSource ? source : relays;
    (node.role == Role::kEdge ? edges : server).nodes.push_back(node.name);
  }
  std::vector phases{relays, standby, leader, edges};
  std::erase_if(phases, [](const Phase& phase) { return phase.nodes.empty(); });
  phases.insert(phases.begin(), {.name = "before"});
  phases.push_back({.name = "after"});
  phases.push_back({.name = "later"});
  return phases;
}

/// Gives each phase its end, and the scenario its faults and its length.
void schedule(std::vector<Phase>& phases, const std::string& successor, Scenario& scenario) {
  scenario.faults.clear();
  TrueTime time = kMeasuredStart;
  for (Phase& phase : phases) {
    // A frame is on its way for a latency, so an upgrade can cost those from before it.
    time += phase.nodes.empty() ? kQuiet : scenario.latency;
    for (const std::string& node : phase.nodes) {
      scenario.faults.push_back(
          {.kind = FaultKind::kUpgrade, .begin = time, .node = node, .program = successor});
      const Duration apart = phase.name == "edges" ? kEdgesApart : kServersApart;
      time += node == phase.nodes.back() ? kSettling : apart;
    }
    phase.end = time;
  }
  scenario.length = time - kMeasuredStart;
}

std::int64_t count_of(const Report& report, std::initializer_list<std::string_view> kinds) {
  std::uint64_t count = 0;
  for (const Breach& breach : report.breaches) {
    if (std::ranges::count(kinds, breach.kind) > 0) count += breach.count;
  }
  return static_cast<std::int64_t>(count);
}

std::int64_t wrong_in(const Report& report) {
  return count_of(report, {"corrupt", "partial", "repeated", "out_of_order", "name_reused"});
}

std::int64_t mistimed_in(const Report& report) { return count_of(report, {"early", "late"}); }

void print_phases(const std::vector<Phase>& phases, const std::set<std::string>& upgraded) {
  constexpr const char* kRow = "{:7} {:>8} {:>6} {:>6} {:>5} {:>8}\n";
  fmt::print(kRow, "phase", "upgraded", "owed", "missed", "wrong", "mistimed");
  Report earlier;
  for (const Phase& phase : phases) {
    const Report& now = phase.so_far;
    const auto done = std::ranges::count_if(
        phase.nodes, [&](const std::string& node) { return upgraded.contains(node); });
    fmt::print(kRow, phase.name, fmt::format("{}/{}", done, phase.nodes.size()),
               now.due - earlier.due, static_cast<std::int64_t>(now.missed - earlier.missed),
               wrong_in(now) - wrong_in(earlier), mistimed_in(now) - mistimed_in(earlier));
    earlier = now;
  }
}

void print_outcome(const Report& report) {
  std::map<std::string, std::uint64_t> breaches;
  for (const Breach& breach : report.breaches) {
    if (!breaches.contains(breach.kind) && breach.kind != "missed") {
      fmt::print(stderr, "{} at {:.1f} s, {} {}: {}\n", breach.kind, second_of(breach.when),
                 breach.node, breach.feed, breach.detail);
    }
    breaches[breach.kind] += breach.count;
  }
  fmt::print("{:.0f} Mbps; skew {:.1f} ms; {:.0f} stalls of over 8 ms{}; breaches {}\n",
             report.feed_mbps, report.skew_max_ms, report.extras.at("machine_stalls_over_8ms"),
             report.lab_fell_behind.empty() ? "" : "; the lab fell behind", breaches);
}

/// Returns whether every node was upgraded, with no frame missed and no promise broken.
bool run(Options options) {
  Scenario scenario = options.scenario.load();
  if (options.feeds && *options.feeds <= scenario.extra_feeds.size())
    scenario.extra_feeds.resize(*options.feeds - 1);
  std::vector<Phase> phases = phases_of(World(scenario));
  schedule(phases, options.successor.empty() ? "lockstep" : absolute(options.successor), scenario);
  const World world(scenario);

  std::set<std::string> upgraded;
  if (!options.rig.program.empty()) options.rig.program = absolute(options.rig.program);
  options.rig.on_log = [&](NodeIndex node, std::string_view text) {
    const std::string& name = world.nodes()[node].name;
    const LogLine line = LogLine::parse(text).value_or(LogLine{});
    if (line.event == "upgraded") upgraded.insert(name);
    if (line.event == "upgrade_failed") fmt::print(stderr, "{}: {}\n", name, line.message);
  };
  Rig rig(world, options.rig);
  for (Phase& phase : std::span(phases).first(phases.size() - 1)) {
    const TrueTime played_out = phase.end + (world.run_end() - world.measured_end());
    rig.agenda().at(played_out, [&rig, &phase, played_out] {
      rig.checker().tell([&phase, played_out](const Checker& checker) {
        phase.so_far = checker.report(played_out);
      });
    });
  }
  const Report& report = phases.back().so_far = rig.run();
  print_phases(phases, upgraded);
  print_outcome(report);
  options.scenario.save(to_json(report));
  return report.promises_kept() && report.missed == 0 && upgraded.size() == world.size();
}

}  // namespace
}  // namespace lockstep::lab

int main(int argc, char** argv) {
  lockstep::lab::Options options;
  CLI::App app{"Counts the frames that an upgrade of each role costs, on real processes"};
  options.scenario.add_to(app);
  app.add_option("--from", options.rig.program, "The build that runs first, if not this one")
      ->check(CLI::ExistingFile);
  app.add_option("--to", options.successor, "The build that takes over, if not this one")
      ->check(CLI::ExistingFile);
  app.add_option("--feeds", options.feeds, "Plays only so many of the scenario's first feeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--keep", options.rig.keep, "Keeps run.log and usage.csv in this folder");
  CLI11_PARSE(app, argc, argv);
  try {
    return lockstep::lab::run(options) ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
