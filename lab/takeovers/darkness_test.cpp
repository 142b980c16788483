// Restarts, takeovers and commands after which an edge must soon play again.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

Duration longest_pause(const Machine& edge) {
  Duration longest{};
  for (size_t index = 1; index < edge.played.size(); ++index)
    longest =
        std::max(longest, edge.played[index]->deadline() - edge.played[index - 1]->deadline());
  return longest;
}

void take_stamp_from(Bytes& frame) {
  frame[ts::kPacketBytes - ts::Packet(frame).payload().size() + 7] = 0;
}

/// As a muxer opens its stream.
void put_tables_first(Bytes& frame) {
  Bytes tables;
  Bytes rest;
  ts::for_each_packet(frame, [&](const ts::Packet& packet) {
    const bool is_table = packet.pid() == ts::kPatPid || packet.pid() == ts::TestStream::kPmtPid;
    Writer(is_table ? tables : rest).raw(packet.bytes());
  });
  frame = ts::joined({tables, rest});
}

class Darkness : public testing::TestWithParam<int> {
 protected:
  int draw(int bound) { return static_cast<int>(random_.below(bound)); }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  Site site_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Darkness, testing::Range(0, 12));

TEST_P(Darkness, EndsSoonAfterARestartOfTheOnlySource) {
  constexpr int kBegins = 300;
  std::vector<Bytes> frames = encode_frames(1, 10s, 600);
  const int stamp_every = std::array{1, 2, 5}.at(GetParam() % 3);
  for (int frame = 0; frame < std::ssize(frames); ++frame) {
    if (frame % stamp_every != 0) take_stamp_from(frames[frame]);
  }
  put_tables_first(frames[0]);
  const int dies = GetParam() % 2 == 0 ? 10 + draw(40) : 200 + draw(40);
  const int returns = dies + (draw(2) == 0 ? 5 : 100);
  site_.isolate(site_.source);
  site_.isolate(site_.standby);
  auto source = std::make_unique<Machine>(site_.network, "only", Role::kSource);
  source->join({site_.relay.address});
  source->input = frames;
  source->arrivals = [](int frame) { return on_time(kBegins + frame); };
  site_.run_until(kBegins + dies);
  source->frozen_until = site_.network.now + 1h;
  site_.run_until(kBegins + returns);
  source = restart(std::move(source), "only");
  source->join({site_.relay.address});
  source->input = {frames.begin() + returns, frames.end()};
  site_.run_until(kBegins + 600, 2s);
  EXPECT_TRUE(site_.edge.played.back()->bytes == frames.back());
  EXPECT_LT(longest_pause(site_.edge), ((returns - dies) * kFrameTime) + 2s);
}

TEST_P(Darkness, EndsAtTheNextKeyframeWhenAnotherEncoderTakesOverEarly) {
  site_.standby.input = encode_frames(2, 2h);
  put_tables_first(site_.source.input[0]);
  put_tables_first(site_.standby.input[0]);
  const int later = draw(50);
  site_.source.arrivals = [](int frame) { return on_time(kTrouble + frame); };
  site_.standby.arrivals = [=](int frame) { return on_time(kTrouble + later + frame); };
  site_.run_until(kTrouble + 60 + draw(200));
  site_.isolate(site_.source);
  site_.run_until(kTrouble + later + kFrames, 2s);
  EXPECT_TRUE(site_.edge.played.back()->bytes == site_.standby.input.back());
  EXPECT_LT(longest_pause(site_.edge), 2s);
}

TEST_P(Darkness, IsOnePauseAtMostWhenTheLatencyNoLongerCoversALag) {
  const Duration lag = (400 + draw(380)) * 1ms;
  site_.standby.input = site_.source.input = encode_frames(1, 10s, 900);
  site_.standby.arrivals = [=](int frame) { return (frame * kFrameTime) + lag; };
  site_.run_until(kTrouble);
  site_.isolate(site_.source);
  site_.run_until(kTrouble + 150);
  const Duration latency = (200 + draw(200)) * 1ms;
  site_.standby.node.control().issue(site_.network.now,
                                     {.kind = RecordKind::kLatency, .latency = latency});
  site_.run_until(900, 3s);
  const auto shortened = std::ranges::count(site_.edge.played, latency, &Frame::latency);
  EXPECT_GT(shortened, 200);
  EXPECT_LT(longest_pause(site_.edge), lag);
}

}  // namespace
}  // namespace lockstep::test::races
