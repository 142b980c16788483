#include "core/telemetry/site_tally.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(SiteTally, TwinsThatChangeSourceAtDifferentFramesCountEachOnce) {
  constexpr UtcTime kStart{1'800'000'000s};
  constexpr Duration kFrame = 20ms;
  for (const Duration lag : std::vector<Duration>{0s, 15ms, -15ms, 300ms, -300ms}) {
    for (const bool first_host_is_early : {true, false}) {
      SCOPED_TRACE(testing::Message() << lag / 1ms << " ms, " << first_host_is_early);
      SiteTally tally;
      const auto date = [&](Epoch epoch, FrameNumber number) {
        return kStart + kFrame * static_cast<int>(number) + (epoch == 8 ? lag : 0s);
      };
      const auto add = [&](bool is_early, std::string_view kind, Epoch epoch, FrameNumber first,
                           FrameNumber end) {
        tally.add(NodeId{is_early == first_host_is_early ? 1U : 2U}, 1,
                  {.kind = std::string(kind),
                   .from = date(epoch, first),
                   .to = date(epoch, end),
                   .epoch = epoch,
                   .first = first,
                   .last = end - 1,
                   .frames = end - first});
      };
      add(true, kPlayedEntry, 7, 0, 200);
      add(true, kPlayedEntry, 8, 200, 210);
      add(true, kGapEntry, 8, 210, 220);
      add(true, kPlayedEntry, 8, 220, 500);
      add(false, kPlayedEntry, 7, 0, 250);
      tally.settle(date(7, 250), false);
      add(false, kPlayedEntry, 8, 250, 500);
      tally.settle(date(8, 500), true);
      EXPECT_EQ(tally.played(), 500U);
      EXPECT_EQ(tally.missed(), 0U);
    }
  }
}

}  // namespace
}  // namespace lockstep
