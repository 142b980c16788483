#include "lab/sim/trace.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <array>
#include <sstream>

namespace lockstep::lab {
namespace {

constexpr std::array<std::string_view, 7> kStateNames{"starting", "live",    "standby", "no-input",
                                                      "off-air",  "stalled", "draining"};

std::vector<bool> nodes_matching(const World& world, const std::string& patterns) {
  std::vector<bool> chosen(world.size());
  std::istringstream list(patterns);
  for (std::string pattern; std::getline(list, pattern, ',');) {
    bool any = false;
    for (NodeIndex node = 0; node < world.size(); ++node) {
      if (fnmatch(pattern.c_str(), world.nodes()[node].name.c_str(), 0) == 0) {
        chosen[node] = any = true;
      }
    }
    if (!any) throw ScenarioError(fmt::format("no node is named like `{}`", pattern));
  }
  return chosen;
}

std::string describe(const Event& event) {
  std::string text = fmt::format("{}{}", event.severity == Severity::kInfo ? "" : "! ", event.name);
  for (const auto& [key, value] : event.fields) {
    text += fmt::format(" {}={}", key,
                        std::visit([](const auto& held) { return fmt::to_string(held); }, value));
  }
  return text + ": " + event.message;
}

std::string describe(const std::optional<PathStatus>& path) {
  if (!path) return "-";
  return fmt::format("{}({:.0f}ms,{:.1f}%)", path->name, to_ms(path->round_trip), path->loss * 100);
}

std::string in_ms(std::optional<Duration> span) {
  return span ? fmt::format("{:.2f}ms", to_ms(*span)) : "-";
}

std::string describe(const NodeStatus& status, std::optional<Duration> delay) {
  const ClockStatus& clock = status.clock;
  std::string text = fmt::format(
      "{} parent={} standby={}{} children={} out={} missed={} spare={} lowest={} delay={} "
      "symbols={} "
      "repairs={} clock={}{}{} links={} error={}/{}/{} rate={:.1f}ppm",
      kStateNames.at(static_cast<size_t>(status.state)), describe(status.parent),
      describe(status.backup), status.survives_parent_death ? "+" : "", status.children.size(),
      status.frames_output, status.frames_missed, in_ms(status.time_to_spare),
      in_ms(status.lowest_latency), in_ms(delay), status.symbols_sent, status.repairs_sent,
      clock.locked ? "locked" : "unlocked", clock.holdover ? ",holdover" : "",
      clock.using_trusted_clock ? ",trusted" : "", clock.links, in_ms(clock.measurable_error),
      in_ms(clock.estimated_error), in_ms(clock.guaranteed_error), clock.rate_ppm);
  for (const std::string& trouble : status.troubles) text += " [" + trouble + "]";
  return text;
}

}  // namespace

SimulationOptions tracing(const World& world, const TraceOptions& trace) {
  const auto print = [from = at_second(trace.from_s)](TrueTime when, std::string_view who,
                                                      const std::string& what) {
    if (when >= from) fmt::print("{:10.4f} {:<12} {}\n", second_of(when), who, what);
  };
  SimulationOptions options{.status_every = from_seconds(trace.status_every_s)};
  if (!trace.log.empty()) {
    options.on_event = [&world, print, chosen = nodes_matching(world, trace.log)](
                           TrueTime when, NodeIndex node, const Event& event) {
      if (chosen[node]) print(when, world.nodes()[node].name, describe(event));
    };
  }
  if (!trace.status.empty()) {
    options.on_status = [&world, print, chosen = nodes_matching(world, trace.status)](
                            TrueTime when, NodeIndex node, const NodeStatus& status,
                            std::optional<Duration> delay) {
      if (chosen[node]) print(when, world.nodes()[node].name, describe(status, delay));
    };
  }
  if (options.on_event || options.on_status) {
    options.on_fault = [print](TrueTime when, const Fault& fault, bool begins) {
      print(when, begins ? "FAULT" : "FAULT OVER",
            fmt::format("{} {} {}", to_string(fault.kind), fault.node, fault.peer));
    };
  }
  return options;
}

}  // namespace lockstep::lab
