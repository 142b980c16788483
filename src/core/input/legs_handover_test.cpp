#include <gtest/gtest.h>

#include "core/input/legs.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

struct Collected final : InputSink {
  void handle_bytes(LocalTime /*now*/, LocalTime /*arrived*/, ByteView more,
                    Duration /*doubt*/) override {
    bytes.insert(bytes.end(), more.begin(), more.end());
  }
  void handle_loss(LocalTime /*now*/, size_t /*most_bytes*/) override {}
  void handle_restart(LocalTime /*now*/, InputSender /*sender*/) override {}
  void handle_legs(std::vector<LegStatus> /*legs*/) override {}

  Bytes bytes;
};

TEST(LegsHistory, KeepsItsOrderThoughSomeOfItsTimesAreInDoubt) {
  const std::vector<Bytes> frames = ts::TestStream().frames(10);
  std::vector<std::pair<Legs::Id, Chunk>> history;
  history.reserve(frames.size());
  for (LocalTime came{1s}; const Bytes& frame : frames)
    history.emplace_back(0, Chunk{.arrived = came += 20ms, .bytes = frame});
  history[6].second.arrived += history[6].second.doubt = 50ms;

  ts::EventCollector events;
  Collected sink;
  Legs({"input"}, events).take_over(LocalTime{1300ms}, {}, history, sink);
  EXPECT_TRUE(sink.bytes == ts::joined(frames));
}

}  // namespace
}  // namespace lockstep::io
