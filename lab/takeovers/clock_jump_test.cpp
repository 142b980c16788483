// A source's oscillator jumps, or stands still while its machine is paused.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr Duration kLatency = 1200ms;
constexpr int kEnd = kTrouble + 400;

enum class Sources : std::uint8_t { kOne, kTwo };

/// Has enough nodes to outvote two oscillators, and judges frames by the true time.
class JumpSite : public Site {
 public:
  explicit JumpSite(Sources sources = Sources::kTwo, Duration distance = 20ms) {
    source.input = standby.input = long_input();
    if (sources == Sources::kOne) isolate(standby);
    for (Machine* machine : {&second_relay_, &third_relay_, &second_edge_})
      machine->join({source.address, standby.address, relay.address});
    network.one_way = 20ms;
    source_distance = distance;
    run_until(kTrouble, -1ms);
  }

  /// With `keeps_backlog`, what is sent to it meanwhile is there when it goes on.
  void pause(Machine& machine, Duration span, bool keeps_backlog) {
    const auto first = static_cast<int>((network.now - started_at) / kFrameTime) + 1;
    const auto is_in_pause = [=](int frame) {
      return frame >= first && frame < first + (span / kFrameTime);
    };
    machine.arrivals = keeps_backlog ? stuttering(first, span - 1ms) : losing(is_in_pause);
    machine.frozen_until = network.now + span + 1ns;
    if (!keeps_backlog) isolate(machine);
    watch(span);
    if (!keeps_backlog) cuts.pop_back();
    machine.jump_clock(-span);
  }

  void watch(Duration span) {
    for (const LocalTime end = network.now + span; network.now < end;) {
      const size_t before = edge.played.size();
      network.run_for(1ms);
      for (const FramePtr& frame : std::span(edge.played).subspan(before)) judge(*frame);
    }
  }

  /// Runs to the end, and returns how many pictures were not played.
  int count_missed() {
    watch(started_at + (kEnd * kFrameTime) + kLatency - network.now);
    return static_cast<int>(std::count(played_.begin() + kTrouble - 50, played_.end() - 10, false));
  }

  /// The frames that left outside their window.
  int off = 0;

 private:
  static std::vector<Bytes> long_input() {
    return ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50,
                           .picture_bytes = 1500,
                           .keyframe_bytes = 4000})
        .frames(kEnd);
  }

  void judge(const Frame& frame) {
    const auto place = std::ranges::find(source.input, frame.bytes) - source.input.begin();
    played_.at(place) = true;
    const LocalTime due = started_at + (place * kFrameTime) + kLatency;
    if (std::chrono::abs(network.now - due) > kOutputWindow) ++off;
  }

  Machine second_relay_{network, "second relay", Role::kRelay};
  Machine third_relay_{network, "third relay", Role::kRelay};
  Machine second_edge_{network, "second edge", Role::kEdge};
  std::vector<bool> played_ = std::vector<bool>(kEnd);
};

/// In milliseconds.
class ClockJump : public testing::TestWithParam<int> {
 protected:
  const Duration length = GetParam() * 1ms;
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, ClockJump, testing::Values(300, 1000, 3000));

TEST_P(ClockJump, ForwardAtALoneSourceCostsNothing) {
  JumpSite site(Sources::kOne);
  site.source.jump_clock(length);
  EXPECT_EQ(site.count_missed(), 0);
  EXPECT_EQ(site.off, 0);
}

TEST_P(ClockJump, NorDoesItAtALeaderOrAtBothSources) {
  for (const bool both : {false, true}) {
    JumpSite site;
    site.source.jump_clock(length);
    if (both) site.standby.jump_clock(length);
    EXPECT_EQ(site.count_missed(), 0) << both;
    EXPECT_EQ(site.off, 0) << both;
  }
}

TEST_P(ClockJump, NorDoesAStandstillOfOneOfTwoSources) {
  for (const bool of_leader : {true, false}) {
    JumpSite site;
    site.pause(of_leader ? site.source : site.standby, length, /*keeps_backlog=*/true);
    EXPECT_EQ(site.count_missed(), 0) << of_leader;
    EXPECT_EQ(site.off, 0) << of_leader;
  }
}

TEST_P(ClockJump, ALoneSourceThatStoodStillSendsWhatThereIsTimeFor) {
  JumpSite site(Sources::kOne);
  site.pause(site.source, length, /*keeps_backlog=*/true);
  const int missed = site.count_missed();
  EXPECT_LE(missed, std::max<Duration>(length - (kLatency / 2), 0ms) / kFrameTime);
  EXPECT_EQ(logged_gaps(site.edge), missed);
  EXPECT_EQ(site.off, 0);
}

TEST_P(ClockJump, WhatALoneSourceLostWhileItStoodStillIsLogged) {
  JumpSite site(Sources::kOne);
  site.pause(site.source, length, /*keeps_backlog=*/false);
  const int missed = site.count_missed();
  EXPECT_LE(missed, (length / kFrameTime) + 1);
  EXPECT_EQ(logged_gaps(site.edge), missed);
  EXPECT_EQ(site.off, 0);
}

/// In milliseconds. The network takes 0.4 s to show it.
class ShortJump : public ClockJump {
 protected:
  static constexpr Duration kFar = 200ms;
  /// Until solutions have shown how uneven each path is.
  static constexpr Duration kCalibrating = 3s;
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, ShortJump,
                         testing::Values(10, 15, 20, 30, 45, 60, 80, 100, 120));

TEST_P(ShortJump, AStandstillOfTheLeaderPutsNoFrameOff) {
  for (const Sources sources : {Sources::kOne, Sources::kTwo}) {
    JumpSite site(sources, kFar);
    site.watch(kCalibrating);
    site.pause(site.source, length, /*keeps_backlog=*/true);
    const int missed = site.count_missed();
    // Two round trips and the way to the edge leave a lone source little of the latency.
    EXPECT_LE(missed, sources == Sources::kOne ? kFar / kFrameTime : 0);
    EXPECT_EQ(logged_gaps(site.edge), missed);
    EXPECT_EQ(site.off, 0) << (sources == Sources::kTwo);
  }
}

TEST_P(ShortJump, AJumpForwardCostsNothing) {
  for (const Sources sources : {Sources::kOne, Sources::kTwo}) {
    JumpSite site(sources, kFar);
    site.watch(kCalibrating);
    site.source.jump_clock(length);
    EXPECT_EQ(site.count_missed(), 0) << (sources == Sources::kTwo);
    EXPECT_EQ(site.off, 0) << (sources == Sources::kTwo);
  }
}

TEST(Migration, ALoneSourceThatJumpsWhileItIsCutOffPlaysNothingLate) {
  for (const Duration cut : {1s, 3s, 6s}) {
    JumpSite site(Sources::kOne);
    site.isolate(site.source);
    site.source.jump_clock(5s);
    site.watch(cut);
    site.cuts.pop_back();
    const int missed = site.count_missed();
    EXPECT_LE(missed, (cut + (kLatency / 2)) / kFrameTime) << to_seconds(cut);
    EXPECT_EQ(logged_gaps(site.edge), missed) << to_seconds(cut);
    EXPECT_LE(site.off, 400ms / kFrameTime) << to_seconds(cut);
  }
}

}  // namespace
}  // namespace lockstep::test::races
