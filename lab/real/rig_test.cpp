#include "lab/real/rig.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "lab/excuses/gap_judge.h"

namespace lockstep::lab {
namespace {

constexpr std::string_view kChain = R"(
  seconds = 4
  seed = 1
  latency_ms = 1200
  feed = { mbps = 1, fps = 30, keyframe_every = 15, keyframe_weight = 6, size_spread = 0.3 }
  clocks = { offset_ms = [-2000, 2000], drift_ppm = [-50, 50] }
  source = { region = "a" }
  region = [{ name = "a", relays = 1, edges = 1 }]
  path = [{ between = ["a", "a"], rtt_ms = 100, loss = 0.05, jitter_ms = 2 }]
)";

/// The longest run of an edge's output without a gap, from a keyframe on. A test machine may freeze
/// the edge past a deadline, and a decoder rightly complains of the gap that follows.
class UnbrokenRun {
 public:
  void add(ByteView datagram) { stream_.insert(stream_.end(), datagram.begin(), datagram.end()); }

  [[nodiscard]] ByteView find() const {
    constexpr size_t kPacket = 188;
    constexpr unsigned kVideoPid = 0x100;
    ByteView longest;
    std::optional<size_t> start;
    unsigned counter = 0;
    for (size_t at = 0; at < stream_.size(); at += kPacket) {
      const ByteView packet = ByteView(stream_).subspan(at, kPacket);
      if ((((packet[1] & 0x1fU) << 8U) | packet[2]) != kVideoPid) continue;
      if (((std::exchange(counter, packet[3]) + 1) & 0xfU) != (packet[3] & 0xfU)) start.reset();
      const bool keyframe = (packet[3] & 0x20U) != 0 && packet[4] > 0 && (packet[5] & 0x40U) != 0;
      if (!keyframe) continue;
      if (!start) start = at;
      if (at - *start > longest.size()) longest = ByteView(stream_).subspan(*start, at - *start);
    }
    return longest;
  }

 private:
  Bytes stream_;
};

/// Runs `world`, and demands every promise and every frame. The one excuse is for a frame at whose
/// deadline the test machine was seen to stand still.
Report run_and_demand_every_frame(const World& world, RigOptions options) {
  std::vector<std::string> logs(world.size());
  options.on_log = [&](NodeIndex node, std::string_view line) { (logs[node] += line) += '\n'; };
  GapJudge judge;
  Report report = Rig(world, options).run();

  std::uint64_t excused = 0;
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    const MissedFrames missed = judge.judge(logs[edge], from_seconds(1 / world.scenario().feed.fps),
                                            world.clock(edge, 0).date_offset);
    EXPECT_THAT(missed.unexcused, testing::IsEmpty());
    excused += missed.excused;
  }
  EXPECT_LE(report.missed, excused) << to_text(report);
  for (const Breach& breach : report.breaches) {
    // A stall between an edge's last look at its clock and its write makes that one frame late.
    const bool stalled = breach.kind == "late" && breach.count <= judge.stalls_of(8ms);
    EXPECT_TRUE(breach.kind == "missed" || stalled) << to_text(report);
  }
  return report;
}

TEST(RigTest, FfmpegDecodesWhatFfmpegEncodedAcrossTwoLossyHops) {
  const World world(parse_scenario(kChain, "chain"));
  UnbrokenRun output;
  RigOptions options{.encoder_command = test_picture_encoder(world.scenario().feed, "320x180")};
  options.on_output = [&](NodeIndex, ByteView bytes) { output.add(bytes); };
  EXPECT_GE(run_and_demand_every_frame(world, options).due, 100);

  const WorkFolder folder;
  const std::string file = folder.path() / "edge.ts";
  std::ofstream(file) << text_of(output.find());
  int frames = 0;
  LinePipe decoded([&](std::string_view line) { frames += line.starts_with("0,") ? 1 : 0; });
  LinePipe errors([](std::string_view line) { ADD_FAILURE() << "ffmpeg: " << line; });
  ChildProcess decoder(
      {.words = {"ffmpeg", "-v", "error", "-xerror", "-i", file, "-an", "-f", "framecrc", "-"},
       .output = decoded.write_end(),
       .errors = errors.write_end()});
  EXPECT_EQ(decoder.wait(), 0);
  decoded.drain();
  errors.drain();
  EXPECT_GE(frames, 60);
}

TEST(RigTest, ASiteOfTwoHostsOnTwoLinesPlaysTwoFeedsThroughTheLossOfEach) {
  const World world(parse_scenario(
      kChain, "site",
      {"region.a.twins=true", "region.a.edge_lines=2", "extra_feed=[{name='b', regions=['a']}]",
       "fault=[{at_s=1, do='kill', node='a-edge-0'},"
       "{at_s=2, do='line_down', node='a-twin-0', line=0}]"}));
  const Report report = run_and_demand_every_frame(world, {});
  EXPECT_EQ(report.due, 2 * 4 * 30);
  EXPECT_GT(report.edges.at(0).excused, 0);
}

TEST(RigTest, ANodeThatCannotStartIsNamedWithItsLastWords) {
  const World world(parse_scenario(kChain, "chain"));
  RigOptions options;
  options.stand_in = [](const std::vector<Placement>&, NodeIndex) {
    return Command{.words = {"sh", "-c", "echo no luck >&2; exit 3"}};
  };
  EXPECT_THAT([&] { Rig(world, options).run(); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::StrEq("source did not start: exit code 3, after: no luck")));
}

}  // namespace
}  // namespace lockstep::lab
