#include <gmock/gmock.h>

#include "lab/deploy/work_folder.h"
#include "lab/field/frame_series.h"
#include "lab/field/verdict.h"

namespace lockstep::lab {
namespace {

constexpr std::string_view kScenario = R"(
  seconds = 10
  seed = 1
  latency_ms = 1200
  feed = { mbps = 8, fps = 50, keyframe_every = 50, keyframe_weight = 6, size_spread = 0.3 }
  clocks = { offset_ms = 0, drift_ppm = 0 }
  source = { region = "a" }
  region = [{ name = "a", relays = 1, edges = 2 }]
  path = [{ between = ["a", "a"], rtt_ms = 60, loss = 0, jitter_ms = 1 }]
)";

class RecordsTest : public testing::Test {
 protected:
  struct Host {
    /// How far its own idea of true time is off at the start, and how fast that grows.
    Duration error{};
    double drift_ppm = 0;
    Duration delay = 1200ms;
    TrueTime dies = kEndOfTime;
    /// It outputs nothing that is sent in the second from then on.
    TrueTime dark = kEndOfTime;
    /// The frame that is sent then leaves 20 ms late.
    TrueTime slow = kEndOfTime;
    std::uint64_t bytes_received = 0;
  };

  explicit RecordsTest(const std::vector<std::string>& changes = {})
      : world(parse_scenario(kScenario, "test", changes)) {}

  void record(NodeIndex node, const Host& host) {
    const TrueClock clock{LocalTime{node * 1h}, UtcTime{1'000'000h / 2}};
    const auto own = [&](TrueTime time) {
      return time + host.error + from_seconds(second_of(time) * host.drift_ppm * 1e-6);
    };
    files.push_back(folder.path() / world.nodes()[node].name);
    RecordWriter writer(files.back(), {world.nodes()[node].name, clock, kNodesStart});
    std::uint64_t number = 0;
    for (TrueTime now = kFeedStart; now < std::min(host.dies, world.run_end() + 1s); now += 20ms) {
      ++number;
      writer.add(Pulse{.when = now, .bytes_received = host.bytes_received});
      // Most exchanges are slow, and lopsided.
      const Duration queue = number % 10 == 0 ? 0ms : 20ms;
      writer.add(TimeSample{clock.local(own(now)), clock.date(now) + (queue / 2), 400us + queue});
      const TrueTime seen =
          own(node == 0 ? now : now + host.delay + (now == host.slow ? 20ms : 0ms));
      const Sighting frame{.first_byte = seen,
                           .last_byte = seen,
                           .hash = number,
                           .head_hash = number,
                           .picture_hash = number,
                           .size = 1000,
                           .keyframe = true};
      if (node == 0) writer.add(FrameSeries{.stray = SeenFrame{frame}});
      const bool is_dark = now >= host.dark && now - host.dark < 1s;
      if (node >= world.first_edge() && !is_dark)
        writer.add(FrameSeries{.stray = SeenFrame{frame}});
    }
    writer.flush();
  }

  const World world;
  WorkFolder folder;
  std::vector<std::filesystem::path> files;
};

TEST_F(RecordsTest, TheMachinesOwnErrorsAreTakenOutAndTheEdgesSkewIsNot) {
  record(3, {.error = -30ms, .drift_ppm = -200, .delay = 1203ms});
  record(2, {.error = 40ms, .drift_ppm = 300});
  record(1, {});
  record(0, {.error = 25ms, .drift_ppm = 100});
  const Report report = judge_records(world, files);
  EXPECT_EQ(report.missed, 0);
  EXPECT_NEAR(report.least_delay_ms, 1200, 0.02);
  EXPECT_NEAR(report.skew_max_ms, 3, 0.02);
  EXPECT_NEAR(report.extras.at("true_time_worst_error_bound_ms"), 0.2, 0.01);
}

TEST_F(RecordsTest, TrafficIsGivenOnlyIfItWasCounted) {
  for (const NodeIndex node : {0, 1, 2, 3}) record(node, {});
  const Report uncounted = judge_records(world, files);
  EXPECT_THAT(to_text(uncounted), testing::Not(testing::HasSubstr("traffic")));

  std::filesystem::remove(files.back());
  files.pop_back();
  const double feed_bytes = uncounted.feed_mbps * 1e6 / 8 * uncounted.seconds;
  record(3, {.bytes_received = static_cast<std::uint64_t>(1.25 * feed_bytes)});
  EXPECT_THAT(to_text(judge_records(world, files)), testing::HasSubstr("receives at most 1.25"));
}

TEST_F(RecordsTest, ARecordThatBreaksOffIsItsMachinesDeath) {
  for (const NodeIndex node : {0, 2, 3}) record(node, {});
  record(1, {.dies = at_second(4)});
  resize_file(files.back(), file_size(files.back()) - 3);
  const Report report = judge_records(world, files);
  ASSERT_EQ(report.faults.size(), 1);
  EXPECT_THAT(report.faults[0].what, testing::HasSubstr("a-relay-0"));
  EXPECT_NEAR(second_of(report.faults[0].begin), 4, 0.1);
}

TEST_F(RecordsTest, RecordsCopiedMidwayAreJudgedAsFarAsAllGo) {
  record(0, {.dies = at_second(7)});
  record(1, {.dies = at_second(8)});
  record(2, {.dies = at_second(9), .dark = at_second(2)});
  record(3, {.dies = at_second(8)});
  std::ostringstream tables;
  const Report report = judge_records(world, files, {}, &tables);
  EXPECT_NEAR(report.seconds, 4.3, 0.1);
  EXPECT_THAT(report.faults, testing::IsEmpty());
  EXPECT_EQ(report.missed, 50);
  EXPECT_THAT(report.breaches, testing::Contains(testing::Field(&Breach::kind, "unfinished")));
  for (const Breach& breach : report.breaches) {
    // These hosts write no log, so each has an unlogged gap.
    EXPECT_TRUE(breach.node == "a-edge-0" || breach.kind == "unlogged" ||
                breach.kind == "unfinished")
        << to_text(report);
    EXPECT_NE(breach.kind, "corrupt");
  }
  EXPECT_THAT(tables.str(), testing::ContainsRegex("a-edge-0 +21[0-9] +50 "));
}

TEST_F(RecordsTest, ExactFramesTakeTwoBytesAndEveryWrongOneIsKept) {
  std::vector<Sighting> played;
  FeedScript script(world);
  ASSERT_TRUE(script.next().value().headless);
  Random random(1);
  while (played.size() < 1000) {
    Sighting& frame = played.emplace_back(script.next().value());
    frame.first_byte += 1200ms + from_ms(random.between(0, played.size() == 50 ? 15 : 2));
    frame.last_byte = frame.first_byte + (played.size() == 60 ? 14ms : 330us);
  }
  played[100].hash ^= 1U;
  played.erase(played.begin() + 200);
  Sighting repeated = played[290];
  repeated.first_byte = repeated.last_byte = played[300].first_byte;
  played[300] = repeated;

  RecordWriter writer(folder.path() / "edge", {});
  writer.add(TimeSample{});
  FrameRecorder recorder(world, Role::kEdge, writer, kNodesStart);
  for (const Sighting& frame : played) recorder.add(frame);
  recorder.flush();
  writer.flush();
  EXPECT_LT(file_size(folder.path() / "edge"), 2500);

  FieldRecord read = read_record(folder.path() / "edge");
  SeriesReader(world).expand(read, Role::kEdge);
  ASSERT_EQ(read.frames.size(), played.size());
  for (size_t i = 0; i < played.size(); ++i) {
    const Sighting& frame = read.frames[i].frame;
    EXPECT_EQ(frame.hash, played[i].hash);
    EXPECT_LE(std::chrono::abs(frame.first_byte - played[i].first_byte), 25us);
    EXPECT_LE(std::chrono::abs(frame.last_byte - played[i].last_byte), 75us);
  }
}

TEST_F(RecordsTest, AMissingOrForeignRecordIsRefused) {
  for (const NodeIndex node : {0, 1, 2}) record(node, {});
  EXPECT_THAT([&] { judge_records(world, files); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("a-edge-1")));
  std::ofstream(files[0]) << "something else";
  EXPECT_THROW(read_record(files[0]), std::runtime_error);
}

/// Nodes 2 and 4 are one site, and 3 and 5 the other, which is cut off for a second.
class TwinRecordsTest : public RecordsTest {
 protected:
  TwinRecordsTest()
      : RecordsTest(
            {"region.a.twins=true", R"(fault=[{at_s=6,do="cut",node="a-*-1",peer="*",for_s=1}])"}) {
    for (const NodeIndex node : {0, 1}) record(node, {});
  }
};

TEST_F(TwinRecordsTest, ASiteMissesOnlyWhatBothHostsOweAndMiss) {
  record(2, {.dark = at_second(1)});
  record(4, {.dark = at_second(1.9)});
  for (const NodeIndex node : {3, 5}) record(node, {.dark = at_second(6)});
  const Report report = judge_records(world, files);
  EXPECT_EQ(report.missed, 5);
  EXPECT_EQ(report.not_played, 55);
  EXPECT_EQ(report.hosts.value_or(HostFigures{}).missed, 100);
}

TEST_F(TwinRecordsTest, AFrameIsLateAtASiteOnlyIfBothCopiesAre) {
  record(2, {.slow = at_second(1)});
  record(4, {.slow = at_second(2)});
  for (const NodeIndex node : {3, 5}) record(node, {.slow = at_second(3)});
  const Report report = judge_records(world, files);
  EXPECT_EQ(report.extras.at("sites_frames_late"), 1);
  EXPECT_NEAR(report.extras.at("sites_skew_max_ms"), 20, 0.02);
}

TEST(TimeProbeTest, ReadsTheReferenceToWithinHalfTheRoundTrip) {
  const UdpSocket socket(Address::v4(INADDR_LOOPBACK, 0));
  const std::jthread server([&](const std::stop_token& stop) { serve_time(socket, stop); });
  TimeProbe probe(socket.address());
  std::optional<TimeSample> sample;
  for (int tries = 0; tries < 50 && !sample; ++tries) sample = probe.sample(200ms);
  ASSERT_TRUE(sample);
  const TrueClock clock = TrueClock::reading(kMeasuredStart);
  EXPECT_LT(std::chrono::abs(sample->date - clock.date(clock.at(sample->local))),
            (sample->round_trip / 2) + 100ms);
}

}  // namespace
}  // namespace lockstep::lab
