#include "lab/real/demo.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/real/demo_match.h"
#include "lab/real/rig.h"
#include "os/io/slate_file.h"

namespace lockstep::lab {
namespace {

constexpr std::string_view kWorld = R"(
seconds = 1
seed = 1
latency_ms = 1200
feed = { mbps = 8, fps = 60, keyframe_every = 60, keyframe_weight = 6, size_spread = 0.3 }
extra_feed = [{ name = "studio", regions = ["eu"], mbps = 1 }]
clocks = { offset_ms = [-2000, 2000], drift_ppm = [-50, 50] }
source = { region = "na", uplink_mbps = 100, leg = [{ at = "source", slate = true }] }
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
  scenario.faults = RunningOrder(scenario.length).faults();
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
  return fmt::format("http://{}{}/live.ts", edge.listen.to_string(),
                     edge.channel ? "/feeds/channel" : "");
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
      "that are up to 2 s wrong. They play a short match: a slate, kick-off, a relay's death, a\n"
      "switch to the studio in Europe, and extra time. Ctrl-C ends the demo.\n\n"
      "The operator's wall:  http://{}/\n"
      "To watch an edge (VLC opens the same addresses):",
      places.front().feed.to_string());
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    text += fmt::format("\n  {:<11} ffplay -fflags nobuffer {}", world.nodes()[edge].name,
                        stream_url(places[edge]));
  }
  return text;
}

void make_slate(const std::filesystem::path& file) {
  const std::string command =
      "exec ffmpeg -nostdin -loglevel error -f lavfi -i color=0x123a63:size=640x360:rate=60 "
      "-f lavfi -i anullsrc=sample_rate=48000:channel_layout=mono -t 2 "
      "-vf 'drawtext=text=The final begins shortly:fontsize=36:fontcolor=white:x=(w-tw)/2:"
      "y=(h-th)/2' -c:v libx264 -preset ultrafast -g 60 -c:a aac -pes_payload_size 0 \"$0\"";
  if (ChildProcess({.words = {"sh", "-c", command, file}, .errors = STDERR_FILENO}).wait() != 0)
    throw std::runtime_error("ffmpeg could not make the slate");
}

/// A slate's stamps run on from round to round, so each round has frames of its own.
void tell_of_slate(const std::filesystem::path& file, Duration longest, Checker& checker) {
  io::SlatePlayer player(std::make_shared<io::SlateClip>(io::read_slate(file)), {});
  FrameCutter cutter([&checker](const Sighting& frame) {
    frame.headless ? checker.slate_has(frame) : checker.slate_has_picture(frame);
  });
  while (player.next_capture() < LocalTime{longest}) cutter.add({}, player.take().bytes);
}

/// Runs the match as its operator would, and says what happens.
class Commentary {
 public:
  Commentary(const RunningOrder& order, Display& display) : order_(order), display_(display) {}

  void follow(Rig& rig, const std::filesystem::path& source_file) {
    clock_ = &rig.clock();
    rig.agenda().at(order_.kick_off, [this] { say("kick-off"); });
    rig.agenda().at(order_.extended, [this, source_file] {
      const std::string more = fmt::format("{}s", extra_time() / 1s);
      say(fmt::format("extra time: lockstep extend source.toml {} {}", kDemoMatch, more));
      extension_.emplace(Command{
          .words = {beside_this_program("lockstep"), "extend", source_file, kDemoMatch, more},
          .errors = STDERR_FILENO});
    });
  }

  void note_fault(const Fault& fault, bool ended) {
    if (fault.kind == FaultKind::kSwitch) {
      say(fmt::format(
          "Europe's decoders change feed in {} s: lockstep switch KEY source.toml {} eu",
          fault.add / 1s, fault.feed));
    } else if (fault.kind == FaultKind::kKill) {
      say(fault.node + (ended ? " is back, with an empty disk and a new clock"
                              : " is killed; watch its edges move"));
    }
  }

  void note_line(NodeIndex /*node*/, std::string_view line) {
    const std::string event = LogLine::parse(line).value_or(LogLine{}).event;
    if (event == "slate_up" && !slate_since_) {
      slate_since_ = clock_->now();
      say("the stadium sends nothing yet, so the slate is up");
    } else if (event == "slate_down" && slate_since_ && notes_.slate == 0s) {
      notes_.slate = clock_->now() - *slate_since_;
      say("the stadium's pictures have come, and the slate is down");
    }
  }

  MatchNotes notes() {
    if (extension_ && extension_->exit_code() == 0) notes_.extra_time = extra_time();
    return notes_;
  }

 private:
  [[nodiscard]] Duration extra_time() const { return order_.end - order_.planned_end; }
  void say(std::string_view words) {
    display_.say(fmt::format("{:.0f} s: {}", to_seconds(clock_->now() - kNodesStart), words));
  }

  const RunningOrder& order_;
  Display& display_;
  const TrueClock* clock_ = nullptr;
  std::optional<TrueTime> slate_since_;
  std::optional<ChildProcess> extension_;
  MatchNotes notes_;
};

}  // namespace

std::string_view edge_state(const EdgeProgress& progress, Duration quiet_for) {
  if (progress.output == 0) return "starting";
  if (progress.stalled) return "stalled";
  // An edge that is dead or frozen logs no stall, so only its output tells.
  return quiet_for > kDarkAfter ? "dark" : "playing";
}

Report run_demo(const DemoOptions& options) {
  const World world(demo_scenario(options.seconds));
  const RunningOrder order(world.scenario().length);
  const WorkFolder folder;
  const std::filesystem::path slate = folder.path() / "slate.ts";
  make_slate(slate);
  Display display(world);
  Commentary commentary(order, display);
  RigOptions rig_options{.keep = folder.path()};
  rig_options.encoder_of = [&world](size_t feed) {
    return feed == 0 ? test_picture_encoder(world.feed_spec(feed))
                     : test_picture_encoder(world.feed_spec(feed), "640x360", "smptehdbars");
  };
  rig_options.adjust_file = [&](const auto& places, NodeIndex node, NodeFile& file) {
    add_viewing(world, places, node, file);
    if (file.role == Role::kSource) file.slate = slate;
  };
  rig_options.rights = std::bind_front(demo_plan, std::cref(world), order);
  rig_options.on_fault = std::bind_front(&Commentary::note_fault, &commentary);
  rig_options.on_log = std::bind_front(&Commentary::note_line, &commentary);
  Rig rig(world, rig_options);
  rig.checker().tell(std::bind_front(tell_of_slate, slate, order.kick_off + 30s - kNodesStart));
  commentary.follow(rig, folder.path() / "source.toml");
  display.say(introduction(world, rig.places()));
  rig.agenda().every(53ms, kFeedStart, [&] { display.look(rig); });
  rig.agenda().every(display.period(), kFeedStart, [&] { display.draw(rig.clock().now()); });
  Report report = rig.run();
  fmt::print("\n{}\n{}", match_summary(report, commentary.notes()),
             report.promises_kept() ? "Every promise was kept.\n" : to_text(report));
  return report;
}

}  // namespace lockstep::lab
