#include "lab/world/input_troubles.h"

#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

class InputTroubleWriter : ScenarioText {
 public:
  InputTroubleWriter(const Scenario& world, std::string_view dice)
      : ScenarioText(Random(mix(world.seed) + stable_hash(dice))), world_(world) {}

  std::string write_dropouts() {
    write_dropouts_at("source");
    if (world_.source.standby) write_dropouts_at("standby");
    return text();
  }

  std::vector<std::string> transport() {
    return {fmt::format("source.input.rtp={}", chance(2.0 / 3))};
  }

  std::vector<std::string> lag() {
    // Nothing tells a source that another encoder shows the same moments later.
    if (!world_.source.standby || world_.source.second_encoder) return {};
    const double lag_ms = chance(0.5) ? span(10, 3000) : between(0, 3000);
    return {fmt::format("source.input.lag_ms={:.0f}", chance(0.5) ? lag_ms : -lag_ms)};
  }

  std::vector<std::string> content() {
    const std::uint64_t kinds = 1 + below(7);
    return {fmt::format("feed.still={}", (kinds & 1U) != 0),
            fmt::format("feed.tone={}", (kinds & 2U) != 0),
            fmt::format("feed.nulls={}", (kinds & 4U) != 0)};
  }

 private:
  void write_dropouts_at(std::string_view source) {
    const double mean_gap = span(0.7, 10);
    for (double at = exponential(mean_gap); at < to_seconds(world_.length);
         at += exponential(mean_gap)) {
      const double length = span(0.005, 0.4);
      fault(at, "cut_input", source, length);
      at += length;
    }
  }

  const Scenario& world_;
};

}  // namespace

std::string draw_input_dropouts(const Scenario& world) {
  return InputTroubleWriter(world, "input dropouts").write_dropouts();
}

std::vector<std::string> draw_input_transport(const Scenario& world) {
  return InputTroubleWriter(world, "input transport").transport();
}

std::vector<std::string> draw_input_lag(const Scenario& world) {
  return InputTroubleWriter(world, "input lag").lag();
}

std::vector<std::string> draw_recurring_content(const Scenario& world) {
  return InputTroubleWriter(world, "recurring content").content();
}

}  // namespace lockstep::lab
