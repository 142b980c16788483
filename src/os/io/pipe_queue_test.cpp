#include "os/io/pipe_queue.h"

#include <gmock/gmock.h>

namespace lockstep::io {
namespace {

constexpr Duration kStep = 20ms;

struct Played {
  size_t losses = 0;
  size_t pieces = 0;
  /// How long the last piece waited after it could have been read.
  Duration last_wait{};
};

/// Runs for two minutes. `written` says how much of the stream the writer has ready by then.
Played play(const std::function<Duration(Duration)>& written) {
  const LocalTime start{1h};
  PipeQueue queue;
  Played played;
  Duration read{};
  for (Duration time{}; time < 2min; time += 1ms) {
    while (queue.has_room() && read + kStep <= written(time)) {
      read += kStep;
      queue.add({.arrived = start + time, .lost = static_cast<size_t>(read / kStep)}, read);
    }
    queue.advance(start + time, [&](const Chunk& chunk) {
      played.losses += chunk.join == Join::kAfterLoss ? 1 : 0;
      ++played.pieces;
      played.last_wait = written(time) - (chunk.lost * kStep);
    });
  }
  return played;
}

TEST(PipeQueue, ALiveWriterThatOpensWithABacklogIsSoonOnTime) {
  for (const Duration backlog : {0s, 1s, 5s, 20s}) {
    const Played played = play([backlog](Duration time) { return time + backlog; });
    EXPECT_LT(played.last_wait, kStep);
    EXPECT_EQ(played.losses, backlog > 2s ? 1 : 0);
  }
}

TEST(PipeQueue, AWriterThatIsNotLiveLosesNothingAndIsHeldToItsStamps) {
  const std::vector<std::function<Duration(Duration)>> writers{
      [](Duration) { return Duration{24h}; }, [](Duration time) { return time * 6 / 5; },
      [](Duration time) { return ((time / 6s) + 2) * Duration{6s}; }};
  for (const auto& writer : writers) {
    const Played played = play(writer);
    EXPECT_EQ(played.losses, 0);
    EXPECT_NEAR(played.pieces, 122s / kStep, 10);
  }
}

}  // namespace
}  // namespace lockstep::io
