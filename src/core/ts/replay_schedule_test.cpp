#include "core/ts/replay_schedule.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

/// When each byte offset that starts a slice is due, in ms.
std::map<size_t, double> schedule_of(ByteView stream) {
  std::map<size_t, double> times;
  Bytes played;
  ReplaySchedule schedule([&](Duration at, ByteView packets) {
    times[played.size()] = to_ms(at);
    played.insert(played.end(), packets.begin(), packets.end());
  });
  schedule.add_all(stream);
  schedule.flush();
  EXPECT_TRUE(std::ranges::equal(played, stream));
  return times;
}

TEST(ReplaySchedule, PlaysAConstantRateStreamAtThatRate) {
  const Bytes stream = joined(TestStream({.mux_bps = 8e6}).frames(120));
  for (const auto& [offset, ms] : schedule_of(stream)) {
    if (offset + 50'000 > stream.size()) break;
    ASSERT_NEAR(ms, static_cast<double>(offset) / 1000, 0.01);
  }
}

TEST(ReplaySchedule, KeepsTheFrameRateAcrossTheWrapAndALoop) {
  const std::vector<Bytes> frames = TestStream({.first_dts = kTickWrap}).frames(60);
  const Bytes file = joined(frames);
  const std::map<size_t, double> times = schedule_of(joined({file, file}));
  size_t offset = 0;
  for (size_t i = 0; i < 120; offset += frames[i++ % 60].size()) {
    ASSERT_NEAR(times.at(offset), static_cast<double>(i) * 1000 / 60, 0.01) << i;
  }
}

TEST(ReplaySchedule, FollowsTheClockToAnotherPid) {
  const std::vector<Bytes> second =
      TestStream({.video_pid = 0x200, .pcr_pid = 0x200, .first_dts = 0, .seed = 2}).frames(200);
  const Bytes first = joined(TestStream().frames(60));
  const std::map<size_t, double> times = schedule_of(joined({first, joined(second)}));
  size_t offset = first.size();
  for (size_t i = 0; i < second.size(); offset += second[i++].size()) {
    ASSERT_NEAR(times.at(offset), static_cast<double>(60 + i) * 1000 / 60, 0.01) << i;
  }
}

TEST(ReplaySchedule, KeepsTheRateThroughPaddingWithoutStamps) {
  Bytes stream = joined(TestStream({.mux_bps = 24e6}).frames(60));
  const std::array<std::uint8_t, kPacketBytes> null{kSyncByte, 0x1f, 0xff, 0x10};
  while (stream.size() < 15'000'000) stream.insert(stream.end(), null.begin(), null.end());
  EXPECT_NEAR(schedule_of(stream).rbegin()->second, 5000, 10);
}

}  // namespace
}  // namespace lockstep::ts
