#include "os/io/pipe_queue.h"

#include <gmock/gmock.h>

#include "core/ts/picture_stamp.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

constexpr Duration kStep = 20ms;

struct Played {
  size_t losses = 0;
  size_t pieces = 0;
  Duration dropped{};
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
      EXPECT_TRUE(chunk.join == Join::kFollows || chunk.join == Join::kNewSender);
      played.losses += chunk.join == Join::kNewSender ? 1 : 0;
      ++played.pieces;
      played.last_wait = written(time) - (chunk.lost * kStep);
    });
  }
  played.dropped = queue.take_dropped();
  return played;
}

TEST(PipeQueue, ALiveWriterThatOpensWithABacklogIsSoonOnTime) {
  for (const Duration backlog : {0s, 1s, 5s, 20s}) {
    const Played played = play([backlog](Duration time) { return time + backlog; });
    EXPECT_LT(played.last_wait, kStep);
    EXPECT_EQ(played.losses, backlog > 2s ? 1 : 0);
    EXPECT_NEAR(to_seconds(played.dropped), to_seconds(std::max<Duration>(backlog - 2s, 0s)), 0.1);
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

TEST(PipeQueue, CountsThePicturesThatItSkipsOfEveryStream) {
  const LocalTime start{1h};
  PipeQueue queue;
  queue.add_read({.arrived = start, .bytes = ts::joined(ts::TestStream().frames(120 + 200))});
  queue.add_read(
      {.arrived = start,
       .bytes = ts::joined(ts::TestStream({.video_pid = 0x200, .pcr_pid = 0x200}).frames(200))});
  ts::TestStream live({.first_dts = 500 * ts::kTicksPerSecond, .seed = 2});
  size_t passed = 0;
  size_t skipped = 0;
  for (int number = 0; number < 600; ++number) {
    const LocalTime now = start + live.time();
    queue.add_read({.arrived = now, .bytes = live.next_frame()});
    queue.advance(now, [&](const Chunk& chunk) {
      skipped += chunk.skipped_frames;
      ts::for_each_packet(chunk.bytes, [&](const ts::Packet& packet) {
        passed += ts::picture_stamp(packet.bytes()) ? 1 : 0;
      });
    });
  }
  EXPECT_GT(skipped, 300);
  // The picture that comes before the second clip's tables begins no frame.
  EXPECT_EQ(passed + skipped, 320 + 199 + 600);
}

TEST(PipeQueue, CountsTheFramesThatItSkipsOfSoundAlone) {
  const LocalTime start{1h};
  PipeQueue queue;
  ts::TestStream radio(
      {.video_pid = ts::kNullPid, .pcr_pid = 0x30, .frame_ticks = ts::kTicksPerSecond / 25});
  queue.add_read({.arrived = start, .bytes = ts::joined(radio.frames(150))});
  size_t passed = 0;
  size_t skipped = 0;
  for (int number = 0; number < 250; ++number) {
    const LocalTime now = start + (number * 40ms);
    queue.add_read({.arrived = now, .bytes = radio.next_frame()});
    queue.advance(now, [&](const Chunk& chunk) {
      skipped += chunk.skipped_frames;
      ts::for_each_packet(chunk.bytes,
                          [&](const ts::Packet& packet) { passed += packet.pcr() ? 1 : 0; });
    });
  }
  EXPECT_GT(skipped, 90);
  // A cut takes two PCRs, and the count begins with the skip.
  EXPECT_EQ(passed + skipped, 150 + 250 - 1);
}

TEST(PipeQueue, AThinClipThatIsReadAtOnceGoesOnWithNoLongPause) {
  Chunk read{.arrived = LocalTime{1h}};
  ts::TestStream stream({.picture_bytes = 200, .keyframe_bytes = 400});
  while (stream.time() < 8s) std::ranges::copy(stream.next_frame(), std::back_inserter(read.bytes));
  PipeQueue queue;
  queue.add_read(read);
  Bytes delivered;
  LocalTime last = read.arrived;
  queue.advance(read.arrived + 1min, [&](const Chunk& chunk) {
    EXPECT_LT(chunk.arrived - std::exchange(last, chunk.arrived), 200ms);
    std::ranges::copy(chunk.bytes, std::back_inserter(delivered));
  });
  EXPECT_EQ(delivered, read.bytes);
  EXPECT_GT(last, read.arrived + 5500ms);
}

}  // namespace
}  // namespace lockstep::io
