#include "lab/world/clock_troubles.h"

#include "lab/world/host_names.h"
#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

class ClockTroubleWriter : ScenarioText {
 public:
  ClockTroubleWriter(const Scenario& world, std::string_view dice)
      : ScenarioText(Random(mix(world.seed) + stable_hash(dice))),
        seconds_(to_seconds(world.length)),
        servers_(server_names(world)),
        edges_(edge_names(world)) {}

  std::string write_steps() {
    constexpr double kStepEvery = 15;
    for (const std::string& edge : some_edges(2)) {
      const bool evenly = chance(0.5);
      for (double at = between(-11, kStepEvery - 11); at < seconds_; at += kStepEvery) {
        const double outward_ms = between(0, 20);
        fault(at, "reroute", edge, kStepEvery);
        line("peer = \"*\"\nadd_ms = {:.1f}", outward_ms);
        fault(at, "reroute", "*", kStepEvery);
        line("peer = \"{}\"\nadd_ms = {:.1f}", edge, evenly ? outward_ms : between(0, 20));
      }
    }
    return text();
  }

  std::string write_new_routes() {
    for (auto left = 1 + below(4); left > 0; --left) {
      const std::string host = one_of(chance(0.6) ? servers_ : edges_);
      const double at = between(0, seconds_ - 4);
      const double length = chance(0.5) ? span(0.5, 15) : 0;
      const bool evenly = chance(0.5);
      const bool outward = chance(0.5);
      const double add_ms = span(2, evenly ? 60 : 12);
      if (evenly || outward) {
        fault(at, "reroute", host, length);
        line("peer = \"*\"\nadd_ms = {:.1f}", add_ms);
      }
      if (evenly || !outward) {
        fault(at, "reroute", "*", length);
        line("peer = \"{}\"\nadd_ms = {:.1f}", host, add_ms);
      }
    }
    return text();
  }

  std::string write_late_wakings() {
    // Not a multiple of any frame time, so that the stalls meet deadlines at every phase.
    constexpr double kStallEvery = 0.1013;
    for (const std::string& edge : some_edges(4)) {
      fault(between(0, kStallEvery), "stall", edge, 0);
      line("for_s = [0.004, 0.0075]\ntimes = {:.0f}\nevery_s = {}", (seconds_ - 1) / kStallEvery,
           kStallEvery);
    }
    return text();
  }

 private:
  std::vector<std::string> some_edges(size_t most) {
    const size_t count = 1 + below(most);
    while (edges_.size() > count) edges_.erase(edges_.begin() + below(edges_.size()));
    return edges_;
  }

  double seconds_;
  std::vector<std::string> servers_;
  std::vector<std::string> edges_;
};

}  // namespace

std::string draw_stepping_delays(const Scenario& world) {
  return ClockTroubleWriter(world, "steps").write_steps();
}

std::string draw_new_routes(const Scenario& world) {
  return ClockTroubleWriter(world, "new routes").write_new_routes();
}

std::string draw_late_wakings(const Scenario& world) {
  return ClockTroubleWriter(world, "late wakings").write_late_wakings();
}

}  // namespace lockstep::lab
