#include "lab/world/world.h"

#include <gmock/gmock.h>

#include "lab/world/download.h"
#include "lab/world/encoder.h"
#include "lab/world/port.h"
#include "lab/world/random_world.h"

namespace lockstep::lab {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path kScenarios = std::filesystem::path(LOCKSTEP_SOURCE_DIR) / "scenarios";

World world_of(const std::string& name, const std::vector<std::string>& overrides = {}) {
  return World(load_scenario(kScenarios / (name + ".toml"), overrides));
}

void expect_refused(const std::string& assignment, const std::string& words) {
  EXPECT_THAT([&] { world_of("tournament", {assignment}); },
              ThrowsMessage<ScenarioError>(HasSubstr(words)));
}

TEST(Scenario, EveryFileInTheProjectLoads) {
  int files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kScenarios)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(World{load_scenario(entry.path())}) << entry.path();
    ++files;
  }
  EXPECT_GE(files, 9);
}

TEST(Scenario, SaysWhatIsWrong) {
  expect_refused("feed.mpbs=8", "[feed]: `mpbs` is not a key here");
  expect_refused("feed.fps=fast", "`fps` must be a number from 1 to 240");
  expect_refused("feed.fps=nan", "`fps` must be a number");
  expect_refused("seconds=", "`seconds` is missing");
  expect_refused("path.3.loss=[0.2, 0.1]", "[[path]] number 4: `loss` must have its lower");
  expect_refused("region.eu.edges=1.5", "must be a whole number");
  expect_refused("region.mars.edges=1", "names no table");
  expect_refused("source.region=mars", "names no [[region]]");
  expect_refused("path=[]", "is missing between na and na");
  expect_refused("fault.0.do=explode", "must be one of kill, pause");
  expect_refused("fault.0.do=cut", "`peer` is missing");
  expect_refused("fault.0.node=eu-relay-7", "`eu-relay-7`, which is no node");
  expect_refused("fault.0.do=stop_encoder", "must name a source");
  EXPECT_THAT([] { parse_scenario("\nseconds = = 1", "bad"); },
              ThrowsMessage<ScenarioError>(HasSubstr("bad: line 2")));
}

TEST(Scenario, RealMachinesNeedOnlyTheNodes) {
  const char* text =
      "latency_ms = 900\n[source]\nregion = 'a'\n"
      "[[region]]\nname = 'a'\nrelays = 1\nedges = 2\n";
  EXPECT_EQ(World(parse_scenario(text, "few", {}, Needs::kNodesOnly)).size(), 4);
  EXPECT_THROW(parse_scenario(text, "few"), ScenarioError);
}

TEST(World, DrawsPathsWithinTheirRangesAndTheSameBothWays) {
  const World world = world_of("tournament", {"path.*.asymmetry=0.1"});
  const NodeIndex relay = *world.find("na-relay-0");
  const NodeIndex edge = *world.find("eu-edge-3");
  const PathDraw out = world.path({relay}, {edge});
  const PathDraw back = world.path({edge}, {relay});
  const double round_trip = to_ms(out.delay + back.delay);
  EXPECT_GE(round_trip, out.spec->rtt_ms.low);
  EXPECT_LE(round_trip, out.spec->rtt_ms.high);
  EXPECT_NEAR(to_ms(out.delay - back.delay) / round_trip, 0.1, 1e-6);
  EXPECT_EQ(out.loss, back.loss);
  EXPECT_NE(out.loss, world.path({relay}, {edge + 1}).loss);
}

TEST(World, GivesTheSourceATrueClockUntilItReboots) {
  const World world = world_of("tournament");
  EXPECT_EQ(world.clock(0, 0).drift_ppm, 0);
  EXPECT_EQ(world.clock(0, 0).date_offset, 0ns);
  EXPECT_NE(world.clock(0, 1).date_offset, 0ns);
  EXPECT_NE(world.clock(9, 0).drift_ppm, world.clock(9, 1).drift_ppm);
}

TEST(World, AimsAtTheBusiestRelay) {
  const World world = world_of("tournament");
  const NodeIndex busy = *world.find("as-relay-0");
  const Fault fault = world.aim(world.faults()[0], [&](NodeIndex node) { return node == busy; });
  EXPECT_EQ(fault.node, "as-relay-0");
  EXPECT_TRUE(fault.nodes[busy]);
}

TEST(World, GivesEachNodeOfAPatternItsOwnFaultAtItsOwnTime) {
  const World world = world_of("tournament", {"fault=[{at_s=10, do='stall', node='*-edge-[01]', "
                                              "for_s=[1, 2], scatter_s=4, times=2, every_s=20}]"});
  ASSERT_EQ(world.faults().size(), 20);
  std::set<Duration> lengths;
  for (const Fault& fault : world.faults()) {
    EXPECT_EQ(std::ranges::count(fault.nodes, true), 1);
    EXPECT_NEAR(second_of(fault.begin), fault.id < 10 ? 12 : 32, 2);
    EXPECT_NEAR(to_seconds(fault.end - fault.begin), 1.5, 0.5);
    lengths.insert(fault.end - fault.begin);
  }
  EXPECT_EQ(lengths.size(), 20);
  EXPECT_TRUE(std::ranges::is_sorted(world.faults(), {}, &Fault::begin));
}

/// The share of packets that arrive, of one sent each millisecond.
double share_through(Port& port, NodeIndex to, double from_s, double to_s, size_t size = 1000) {
  double sent = 0;
  double arrived = 0;
  for (TrueTime now = at_second(from_s); now < at_second(to_s); now += 1ms, ++sent) {
    arrived += port.send(now, to, size).copies;
  }
  return arrived / sent;
}

TEST(Port, LosesTheSteadyShareAndMoreInBursts) {
  const World steady = world_of("one-path", {"path.*.burst="});
  Port port(steady, 0);
  EXPECT_NEAR(share_through(port, 1, 0, 200), 0.9, 0.003);

  const World bursty = world_of("one-path", {"path.2.burst.every_s=0.5"});
  Port half_in_bursts(bursty, 0);
  EXPECT_NEAR(share_through(half_in_bursts, 1, 0, 400), 0.8, 0.01);
}

TEST(Port, BurstsHitBothDirectionsTogether) {
  const World world = world_of("one-path", {"path.2.loss=0", "path.2.burst.loss=1"});
  Port one(world, 0);
  Port other(world, 1);
  int lost = 0;
  for (TrueTime now{}; now < at_second(200); now += 10ms) {
    const int copies = one.send(now, 1, 100).copies;
    ASSERT_EQ(copies, other.send(now, 0, 100).copies);
    lost += 1 - copies;
  }
  EXPECT_GT(lost, 0);
}

TEST(Port, PathsOnOneCableHaveTheirBurstsTogether) {
  for (const bool one_cable : {false, true}) {
    const World world = world_of("tournament", {"path.*.burst={loss=1, ms=500, every_s=20}",
                                                one_cable ? "path.*.one_cable=true" : "seed=1"});
    const auto blackouts_to = [&](NodeIndex edge) {
      return bursts_on_path(world, {0, 0}, {edge, 0}).front().blackouts_until(at_second(200));
    };
    const auto last = static_cast<NodeIndex>(world.size() - 1);
    EXPECT_EQ(blackouts_to(last) == blackouts_to(last - 1), one_cable);
    EXPECT_NE(blackouts_to(last), blackouts_to(world.first_edge()));
  }
}

TEST(Port, KeepsOrderThroughJitter) {
  const World world = world_of("one-path", {"path.2.loss=0", "path.*.burst="});
  Port port(world, 0);
  TrueTime last{};
  for (TrueTime now{}; now < at_second(1); now += 100us) {
    const TrueTime arrival = port.send(now, 1, 100).arrival;
    ASSERT_GE(arrival, std::max(last, now + 190ms));
    last = arrival;
  }
}

TEST(Port, HoldsASenderToItsUplink) {
  const World world =
      world_of("one-path", {"path.2.loss=0", "path.*.burst=", "source.uplink_mbps=4"});
  Port port(world, 0);
  EXPECT_NEAR(share_through(port, 1, 0, 20, 1000 - 28), 0.5, 0.005);
  EXPECT_EQ(port.counters().measured_bytes_sent, 20'000'000);
}

TEST(Port, FollowsFaultsAsTheyBeginAndEnd) {
  const World world = world_of(
      "one-path", {"path.2.loss=0", "path.*.burst=",
                   "fault=[{at_s=1, for_s=1, do='mute', node='source'},"
                   "{at_s=3, for_s=1, do='mute', node='af-edge-0'},"
                   "{at_s=5, for_s=1, do='cut', node='af', peer='*'},"
                   "{at_s=7, for_s=2, do='drop_large', node='af', peer='na', bytes=900}]"});
  Port port(world, 0);
  for (const Fault& fault : world.faults()) port.add_fault(fault);
  EXPECT_EQ(share_through(port, 1, 0, 1), 1);
  EXPECT_EQ(share_through(port, 1, 1, 2), 0);
  EXPECT_EQ(share_through(port, 1, 2, 5), 1);
  EXPECT_EQ(share_through(port, 1, 5, 6), 0);
  EXPECT_EQ(share_through(port, 1, 7, 8), 0);
  EXPECT_EQ(share_through(port, 1, 8, 9, 500), 1);
}

TEST(Port, LetsADeafNodeSendAndNothingReachIt) {
  const World world = world_of("one-path", {"path.2.loss=0", "path.*.burst=",
                                            "fault=[{at_s=1, for_s=1, do='deafen', node='source'},"
                                            "{at_s=3, for_s=1, do='deafen', node='af-edge-0'}]"});
  Port port(world, 0);
  for (const Fault& fault : world.faults()) port.add_fault(fault);
  EXPECT_EQ(share_through(port, 1, 0, 3), 1);
  EXPECT_EQ(share_through(port, 1, 3, 4), 0);
  EXPECT_EQ(share_through(port, 1, 4, 5), 1);
}

/// Two nodes on a clean path of 40 ms, with `faults` known to both ports.
struct CleanPath {
  explicit CleanPath(const std::string& faults, const std::string& lines = "1")
      : world(world_of("one-path",
                       {"path.2.loss=0", "path.*.burst=", "path.2.rtt_ms=40", "path.2.jitter_ms=0",
                        "region.af.edge_lines=" + lines, "fault=[" + faults + "]"})) {
    for (const Fault& fault : world.faults()) {
      source.add_fault(fault);
      edge.add_fault(fault);
    }
  }

  /// Offers the edge 8 Mbps for a second. Returns the share that passes, and the longest wait.
  std::pair<double, double> offer(double from_s, Faces faces = {}) {
    double passed = 0;
    Duration longest{};
    for (TrueTime now = at_second(from_s); now < at_second(from_s + 1); now += 1ms) {
      const auto through = edge.receive(now, 0, 1000 - 28, faces);
      passed += through ? 0.001 : 0;
      longest = std::max(longest, through.value_or(now) - now);
    }
    return {passed, to_ms(longest)};
  }

  World world;
  Port source{world, 0};
  Port edge{world, 1};
};

TEST(Port, AThrottleQueuesAndAPolicerOnlyDrops) {
  for (const bool policer : {false, true}) {
    CleanPath path(std::string("{at_s=0, do='throttle', node='af-edge-0', mbps=4, queue_ms=300, ") +
                   (policer ? "policer=true}" : "policer=false}"));
    EXPECT_NEAR(path.offer(0).first, 0.65, 0.01);
    const auto [share, wait_ms] = path.offer(1);
    EXPECT_NEAR(share, 0.5, 0.01);
    EXPECT_NEAR(wait_ms, policer ? 0 : 300, 3);
    EXPECT_EQ(path.edge.counters().throttles.at(0).in.bytes, 2'000'000);
  }
}

TEST(Port, ABucketPassesItsSizeAtOnceAndThenItsRate) {
  for (const bool policer : {false, true}) {
    CleanPath path(
        std::string("{at_s=0, do='throttle', node='af-edge-0', mbps=4, bucket_kb=600, ") +
        (policer ? "policer=true}" : "queue_ms=20}"));
    EXPECT_THAT(path.offer(0), testing::Pair(testing::DoubleNear(1, 1e-9), 0));
    EXPECT_NEAR(path.offer(1).first, policer ? 0.6 : 0.61, 0.003);
    const auto [share, wait_ms] = path.offer(2);
    EXPECT_NEAR(share, 0.5, 0.003);
    EXPECT_NEAR(wait_ms, policer ? 0 : 20, 3);
  }
}

/// A line of `mbps` from the start is offered 8 Mbps in each of `seconds`.
Pressure pressure_on(const std::string& mbps, std::initializer_list<int> seconds) {
  CleanPath path("{at_s=0, for_s=20, do='throttle', node='af-edge-0', mbps=" + mbps + "}");
  path.edge.receive(at_second(0), 0, 0);
  for (const int second : seconds) path.offer(second);
  path.offer(30);
  return path.edge.counters().pressure_in[0];
}

TEST(Port, ALineIsFloodedByATenthTooMuchForFiveSeconds) {
  EXPECT_EQ(pressure_on("7.3", {0, 1, 2, 3, 4, 5, 6, 7}).flooded_spells, 0);
  EXPECT_EQ(pressure_on("7.2", {0, 1, 2, 3, 4}).flooded_spells, 1);
  EXPECT_EQ(pressure_on("7.2", {5, 6, 7, 8}).flooded_spells, 0);
  const Pressure in_fits = pressure_on("4", {5, 7, 9});
  EXPECT_NEAR(in_fits.most_offered, 1.2, 1e-6);
  EXPECT_EQ(in_fits.first_flooded, at_second(5));
}

TEST(Port, WhatIsSentBeforeAnyoneCanKnowOfAThrottleIsNoFlood) {
  EXPECT_EQ(pressure_on("0.5", {0, 1}).flooded_spells, 0);
  EXPECT_EQ(pressure_on("0.5", {0, 1, 2}).flooded_spells, 1);
}

TEST(Port, AVaryingRateRoamsItsRange) {
  CleanPath path("{at_s=0, do='throttle', node='af-edge-0', mbps=[2, 8], queue_ms=5}");
  std::set<double> shares;
  for (int second = 0; second < 50; ++second) shares.insert(path.offer(second).first);
  EXPECT_NEAR(*shares.begin(), 0.3, 0.06);
  EXPECT_NEAR(*shares.rbegin(), 0.88, 0.12);
}

TEST(Port, EachLineHasItsOwnPathsAndFaults) {
  CleanPath path("{at_s=1, for_s=1, do='line_down', node='af-edge-0', line=1}", "2");
  EXPECT_NEAR(path.offer(0, {.to_line = 1}).first, 1, 1e-9);
  EXPECT_EQ(path.edge.send(at_second(1), 0, 100, {.from_line = 1}).copies, 0);
  EXPECT_EQ(path.edge.send(at_second(1), 0, 100).copies, 1);
  EXPECT_EQ(path.offer(1, {.to_line = 1}).first, 0);
  const World world = world_of("two-lines");
  EXPECT_NE(world.path({0, 0}, {9, 0}).delay, world.path({0, 1}, {9, 0}).delay);
}

TEST(Download, FillsItsLineAndSawsAtTheQueue) {
  CleanPath path(
      "{at_s=0, do='throttle', node='af-edge-0', mbps=20, queue_ms=100},"
      "{at_s=0, for_s=30, do='download', node='af-edge-0', peer='source'}");
  Download download(path.world.faults()[1]);
  using enum Download::Half;
  std::set<double> waits_ms;
  for (TrueTime look = at_second(10); look < at_second(30);) {
    const bool sends = download.next_time(kSender) < download.next_time(kReceiver);
    const TrueTime now = download.next_time(sends ? kSender : kReceiver);
    download.step(sends ? kSender : kReceiver, now, sends ? path.source : path.edge);
    if (download.next_time(kSender) < look || download.next_time(kReceiver) < look) continue;
    if (const auto through = path.edge.receive(look, 0, 0)) waits_ms.insert(to_ms(*through - look));
    look += 50ms;
  }
  EXPECT_NEAR(static_cast<double>(download.measured_bytes()) * 8 / 30e6, 19, 0.4);
  // A window of 140 ms falls to 0.7 of that, of which the path holds 40.
  EXPECT_NEAR(*waits_ms.begin(), 52, 12);
  EXPECT_NEAR(*waits_ms.rbegin(), 100, 2);
}

TEST(Port, ANatLetsInOnlyAnswers) {
  const World world = world_of(
      "one-path", {"region.af.nat=true", "fault=[{at_s=5, do='new_port', node='af-edge-0'}]"});
  Port edge(world, 1);
  edge.add_fault(world.faults()[0]);
  EXPECT_FALSE(edge.receive(at_second(0), 0, 100));
  edge.send(at_second(1), 0, 100);
  EXPECT_TRUE(edge.receive(at_second(2), 0, 100));
  EXPECT_FALSE(edge.receive(at_second(6), 0, 100));
}

TEST(RandomWorld, HasEveryTroubleOfRealLinesAndLoads) {
  std::string all;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    for (const std::string_view kind : kWorldKinds) {
      const std::string text = random_world(kind, seed, Lines::kReal);
      EXPECT_NO_THROW(World{parse_scenario(text, "random")}) << text;
      all += text;
    }
  }
  for (const char* words : {"upload = true", "policer", "mbps = [", "line = 1", "\"stall\""}) {
    EXPECT_THAT(all, HasSubstr(words));
  }
}

TEST(RandomWorld, RelaysThatLastHaveRoomForEveryCopyOfManyFeeds) {
  std::set<size_t> counts;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const World world(parse_scenario(random_world("feeds", seed), "feeds"));
    counts.insert(world.feeds());
    double spare_mbps = 0;
    for (NodeIndex node = 0; node < world.first_edge(); ++node) {
      if (world.nodes()[node].role != Role::kRelay) continue;
      std::optional<double> bps = world.nodes()[node].uplink_bps;
      for (const Fault& fault : world.faults()) {
        if (fault.nodes[node]) bps = bps ? 0 : fault.limit.mbps.low * 1e6;
      }
      spare_mbps += bps.value() / 1e6;
    }
    for (size_t feed = 0; feed < world.feeds(); ++feed)
      spare_mbps -= 1.49 * world.feed_spec(feed).mbps * static_cast<double>(world.takers(feed) + 1);
    EXPECT_GT(spare_mbps, 0) << seed;
  }
  EXPECT_EQ(*counts.begin(), 4);
  EXPECT_GT(*counts.rbegin(), 48);
}

TEST(Encoder, KeepsToItsRateInWholePackets) {
  for (const char* paced : {"feed.paced=false", "feed.paced=true"}) {
    const World world = world_of("one-path", {paced});
    Encoder encoder(world);
    double bytes = 0;
    for (TrueTime last = kFeedStart; encoder.next_time() < kFeedStart + 60s;) {
      ASSERT_GE(encoder.next_time(), last);
      last = encoder.next_time();
      const ByteView datagram = encoder.take();
      ASSERT_EQ(datagram.size() % 188, 0);
      ASSERT_EQ(datagram[0], 0x47);
      bytes += static_cast<double>(datagram.size());
    }
    EXPECT_NEAR(bytes * 8 / 60, 8e6, 0.15e6);
  }
}

TEST(Encoder, IsSilentWhileStopped) {
  const World world =
      world_of("one-path", {"fault=[{at_s=1, for_s=2, do='stop_encoder', node='source'}]"});
  Encoder encoder(world);
  while (encoder.next_time() < at_second(1)) encoder.take();
  EXPECT_EQ(encoder.next_time(), at_second(3));
}

}  // namespace
}  // namespace lockstep::lab
