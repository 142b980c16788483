// A source that may be one side of a split takes no leg that would move its times.

#include <gmock/gmock.h>

#include "core/input/legs.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

struct PartedSink : InputSink {
  [[nodiscard]] Company company() const override { return given; }
  void handle_bytes(LocalTime /*now*/, LocalTime /*arrived*/, ByteView more,
                    Duration /*doubt*/) override {
    bytes += more.size();
  }
  void handle_loss(LocalTime /*now*/, size_t /*most_bytes*/) override {}
  void handle_restart(LocalTime /*now*/, InputSender /*sender*/) override {}
  void handle_legs(std::vector<LegStatus> /*legs*/) override {}

  Company given = Company::kInTouch;
  size_t bytes = 0;
};

TEST(SplitLegs, ALegBeyondTheSlackTakesOverOnlyWithMostRelays) {
  using enum InputSink::Company;
  const std::vector<Bytes> frames =
      ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50}).frames(400);
  for (const InputSink::Company company : {kParted, kInSplit}) {
    ts::EventCollector events;
    Legs legs({"fast", "slow"}, events);
    legs.set_slack(800ms);
    PartedSink sink;
    for (size_t tick = 0; tick < 600; ++tick) {
      const LocalTime now{1h + (tick * 20ms)};
      const auto bring = [&](Legs::Id leg, size_t place) {
        const Join join = place == 0 ? Join::kNewSender : Join::kFollows;
        legs.add(now, leg, {.arrived = now, .bytes = frames[place], .join = join});
      };
      if (tick == 250) sink.given = company;
      if (tick < 300) bring(0, tick);
      if (tick >= 100 && tick < 500) bring(1, tick - 100);
      legs.advance(now, sink);
    }
    const std::vector<Bytes> due(frames.begin(), frames.begin() + (company == kParted ? 400 : 300));
    EXPECT_EQ(sink.bytes, ts::joined(due).size());
  }
}

}  // namespace
}  // namespace lockstep::io
