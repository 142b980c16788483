#include "lab/real/demo.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/real/rig.h"

namespace lockstep::lab {
namespace {

constexpr std::string_view kWorld = R"(
seconds = 1
seed = 1
latency_ms = 1200
feed = { mbps = 8, fps = 60, keyframe_every = 60, keyframe_weight = 6, size_spread = 0.3 }
clocks = { offset_ms = [-2000, 2000], drift_ppm = [-50, 50] }
source = { region = "na", uplink_mbps = 100 }
region = [
  { name = "na", relays = 1, edges = 1 },
  { name = "eu", relays = 1, edges = 2 },
  { name = "as", relays = 0, edges = 1 },
  { name = "af", relays = 0, edges = 1 },
]
path = [
  { between = ["na", "na"], rtt_ms = 30, loss = 0.01, jitter_ms = 2 },
  { between = ["eu", "eu"], rtt_ms = 20, loss = 0.01, jitter_ms = 2 },
  { between = ["as", "as"], rtt_ms = 50, loss = 0.01, jitter_ms = 2 },
  { between = ["af", "af"], rtt_ms = 50, loss = 0.01, jitter_ms = 2 },
  { between = ["na", "eu"], rtt_ms = 90, loss = [0.03, 0.07], jitter_ms = 2 },
  { between = ["na", "as"], rtt_ms = 220, loss = [0.03, 0.07], jitter_ms = 2 },
  { between = ["na", "af"], rtt_ms = 340, loss = [0.03, 0.07], jitter_ms = 2 },
  { between = ["eu", "as"], rtt_ms = 210, loss = [0.03, 0.07], jitter_ms = 2 },
  { between = ["eu", "af"], rtt_ms = 170, loss = [0.03, 0.07], jitter_ms = 2 },
  { between = ["as", "af"], rtt_ms = 330, loss = [0.03, 0.07], jitter_ms = 2 },
]
)";

constexpr size_t kMonitors = 4;
constexpr Duration kDarkAfter = 500ms;

Scenario demo_scenario(double seconds) {
  Scenario scenario = parse_scenario(kWorld, "demo");
  for (PathSpec& path : scenario.paths) {
    if (path.first_region != path.second_region) path.burst = {0.3, 500ms, 20s};
  }
  const Duration warm_up = kMeasuredStart - kNodesStart;
  scenario.length = std::max<Duration>(from_seconds(seconds) - warm_up - scenario.latency, 2s);
  const TrueTime first = kMeasuredStart + std::min<Duration>(5s, scenario.length / 4);
  for (TrueTime at = first; at < kMeasuredStart + scenario.length; at += 45s) {
    scenario.faults.push_back({.kind = FaultKind::kKill,
                               .begin = at,
                               .end = at + 15s,
                               .node = std::string(kBusiestRelay)});
  }
  return scenario;
}

/// The table of edges, drawn in place on a terminal, and every few seconds otherwise.
class Display {
 public:
  explicit Display(const World& world) : world_(world), edges_(world.size() - world.first_edge()) {}

  [[nodiscard]] Duration period() const { return terminal_ ? 250ms : 3s; }

  void say(const std::string& text) { show(text + "\n", false); }

  void look(Rig& rig) {
    const TrueTime now = rig.clock().now();
    Duration earliest = kForever;
    for (size_t i = 0; i < edges_.size(); ++i) {
      Edge& edge = edges_[i];
      const EdgeProgress progress = rig.progress(world_.first_edge() + i);
      if (progress.output != edge.progress.output) edge.played_at = now;
      edge.progress = progress;
      if (now - edge.played_at > kDarkAfter) edge.progress.delay.reset();
      earliest = std::min(earliest, edge.progress.delay.value_or(kForever));
    }
    for (Edge& edge : edges_) {
      std::ranges::rotate(edge.skews, edge.skews.begin() + 1);
      edge.skews.back() = edge.progress.delay.value_or(earliest) - earliest;
    }
  }

  void draw(TrueTime now) {
    constexpr std::string_view kRow = "  {:<11} {:<12} {:>8} {:>5} {:>11} {:>8}  {}\n";
    const double elapsed = to_seconds(now - kNodesStart);
    std::string table = "\n";
    table += fmt::format(kRow, fmt::format("{:.0f} s", elapsed), "parent", "frames", "gaps",
                         "true delay", "skew", "");
    NodeIndex node = world_.first_edge();
    for (auto [edge, played_at, skews] : edges_) {
      std::ranges::sort(skews);
      const auto in_ms = [known = edge.delay.has_value()](Duration span) {
        return known ? fmt::format("{:.1f} ms", to_ms(span)) : "-";
      };
      table += fmt::format(kRow, world_.nodes()[node++].name, edge.parent, edge.output,
                           edge.skipped, in_ms(edge.delay.value_or(0s)),
                           in_ms(skews[skews.size() / 2]), edge_state(edge, now - played_at));
    }
    show(table, true);
  }

 private:
  struct Edge {
    EdgeProgress progress;
    TrueTime played_at;
    /// Behind the earliest edge. One look may catch two edges on different frames, so the table
    /// shows the median of the last few.
    std::array<Duration, 5> skews{};
  };

  void show(const std::string& text, bool passing) {
    if (lines_to_erase_ > 0) fmt::print("\x1b[{}F\x1b[J", lines_to_erase_);
    fmt::print("{}", text);
    std::fflush(stdout);
    lines_to_erase_ = terminal_ && passing ? std::ranges::count(text, '\n') : 0;
  }

  const World& world_;
  std::vector<Edge> edges_;
  bool terminal_ = isatty(STDOUT_FILENO) != 0;
  std::ptrdiff_t lines_to_erase_ = 0;
};

std::string stream_url(const Placement& edge) {
  return fmt::format("http://{}/live.ts", edge.listen.to_string());
}

void add_viewing(const World& world, const std::vector<Placement>& places, NodeIndex node,
                 NodeFile& file) {
  if (file.role == Role::kEdge) file.viewers_listen = places[node].listen;
  if (file.role != Role::kSource) return;
  for (NodeIndex edge = world.size() - kMonitors; edge < world.size(); ++edge) {
    file.status.monitors.push_back({world.nodes()[edge].name, stream_url(places[edge])});
  }
}

std::string introduction(const World& world, const std::vector<Placement>& places) {
  std::string text = fmt::format(
      "ffmpeg is encoding 1080p60 H.264 and audio at 8 Mbps. A source, two relays and five edges\n"
      "carry it over emulated paths of up to 340 ms, with 3 to 7% loss and bursts of 30%, on "
      "clocks\n"
      "that are up to 2 s wrong. A relay will be killed as you watch. Ctrl-C ends the demo.\n\n"
      "The operator's wall:  http://{}/\n"
      "To watch an edge (VLC opens the same addresses):",
      places.front().feed.to_string());
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    text += fmt::format("\n  {:<11} ffplay -fflags nobuffer {}", world.nodes()[edge].name,
                        stream_url(places[edge]));
  }
  return text;
}

}  // namespace

std::string_view edge_state(const EdgeProgress& progress, Duration quiet_for) {
  if (progress.output == 0) return "starting";
  if (progress.stalled) return "stalled";
  // An edge that is dead or frozen logs no stall, so only its output tells.
  return quiet_for > kDarkAfter ? "dark" : "playing";
}

Report run_demo(const DemoOptions& options) {
  const World world(demo_scenario(options.seconds));
  Display display(world);
  RigOptions rig_options{.video = true};
  rig_options.adjust_file = std::bind_front(add_viewing, std::cref(world));
  rig_options.on_fault = [&](const Fault& fault, bool ended) {
    display.say(fmt::format(
        "{:.0f} s: {} {}", to_seconds((ended ? fault.end : fault.begin) - kNodesStart), fault.node,
        ended ? "is back, with an empty disk and a new clock" : "is killed; watch its edges move"));
  };
  Rig rig(world, rig_options);
  display.say(introduction(world, rig.places()));
  rig.agenda().every(53ms, kFeedStart, [&] { display.look(rig); });
  rig.agenda().every(display.period(), kFeedStart, [&] { display.draw(rig.clock().now()); });
  Report report = rig.run();
  fmt::print("\n");
  return report;
}

}  // namespace lockstep::lab
