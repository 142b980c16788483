#include "app/status/status_json.h"

#include <gtest/gtest.h>

#include "app/status/test_tournament.h"

namespace lockstep {
namespace {

TEST(StatusJson, SaysWhetherASiteWithNoRightYetStandsBy) {
  const TestTournament set(1, 1, 1);
  Snapshot& feed = *set.feeds.front();
  const auto standing_by = [&] { return feed_summary_json(feed)["sites"][0]["standing_by"]; };
  change(feed, "edge-0").standing = Standing::kNoRight;
  EXPECT_EQ(standing_by(), true);
  set.row("edge-0").heard_at -= 1min;
  EXPECT_EQ(standing_by(), false);
  set.row("edge-0") = {};
  EXPECT_EQ(standing_by(), nullptr);
}

}  // namespace
}  // namespace lockstep
