#include "lab/world/passing_troubles.h"

#include "lab/world/host_names.h"
#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

/// The run goes on for so long after the last trouble, to show whether it has left a mark.
constexpr double kAftermath = 5;

class PassingTroubleWriter : ScenarioText {
 public:
  PassingTroubleWriter(const Scenario& world, std::string_view dice)
      : ScenarioText(Random(mix(world.seed) + stable_hash(dice))),
        world_(world),
        last_end_(to_seconds(world.length) - kAftermath) {}

  std::string write_slow_spells() {
    double at = between(0, 15);
    for (auto left = 1 + below(3); left > 0 && at + 1 < last_end_; --left) {
      const double length = std::min(span(1, 12), last_end_ - at);
      fault(at, "throttle", one_of(chance(0.6) ? edge_names(world_) : server_names(world_)),
            length);
      const double mbps = world_.feed.mbps * span(0.03, 1);
      line("mbps = {:.3f}\nqueue_ms = {:.0f}", mbps, span(20, 500));
      line("policer = {}", chance(0.3));
      at += length + between(3, 12);
    }
    return text();
  }

  std::string write_one_way_faults() {
    for (double at = between(0, 20); at + 1 < last_end_; at += between(6, 30)) {
      const double length = std::min(span(0.3, 10), last_end_ - at);
      const std::string source = one_of(source_names(world_));
      fault(at, chance(0.7) ? "deafen" : "mute", source, length);
      at += length;
    }
    return text();
  }

 private:
  const Scenario& world_;
  double last_end_;
};

}  // namespace

std::string draw_slow_spells(const Scenario& world) {
  return PassingTroubleWriter(world, "slow spells").write_slow_spells();
}

std::string draw_one_way_faults(const Scenario& world) {
  return PassingTroubleWriter(world, "one-way faults").write_one_way_faults();
}

}  // namespace lockstep::lab
