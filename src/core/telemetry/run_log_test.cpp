#include "core/telemetry/run_log.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

/// What an edge records of 25 s of frames that come in lumps of ten, one lump in each `period`.
std::vector<Entry> record_lumps(Duration period) {
  std::vector<Entry> entries;
  RunLog ledger(entries);
  for (FrameNumber number = 0; period * (number / 10) < 25s; ++number) {
    const Duration at = (period * (number / 10)) + (100us * (number % 10));
    ledger.advance(LocalTime{at});
    ledger.add_played(LocalTime{at},
                      {.epoch = 7,
                       .number = number,
                       .capture = FeedTime{at},
                       .capture_utc = UtcTime{1'800'000'000s + at},
                       .span = 100us},
                      0s);
  }
  ledger.advance(kNever);
  return entries;
}

TEST(RunLog, TheUsualPausesOfAFeedLeaveNoHoleInItsRecord) {
  const std::vector<Entry> entries = record_lumps(360ms);
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[0].to, entries[1].from);
  EXPECT_EQ(entries[1].to, entries[2].from);
}

TEST(RunLog, ALongerPauseIsNotRecordedAsPlayed) {
  for (const Entry& entry : record_lumps(600ms)) EXPECT_EQ(entry.to - entry.from, 1ms);
}

}  // namespace
}  // namespace lockstep
