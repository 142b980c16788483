#include <gtest/gtest.h>

#include "core/control/channel_facts.h"
#include "core/control/past.h"
#include "core/control/schedule.h"

namespace lockstep::lab {
namespace {

TEST(WrongDate, AGrantThatWasDatedAheadHoldsOnceTheDateIsCorrected) {
  constexpr UtcTime kNoon{1'800'000'000s};
  Rights table{.feeds = {"a"},
               .hosts = {{.name = "oslo", .feeds = {"a"}}},
               .matches = {{"semi", {"a"}, {kNoon, kNoon + 2h}}}};
  FactMap facts = facts_of(table);
  table.match_grants = {{"semi", {"oslo"}}};
  std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
  keep_past(facts, edits, kNoon + 1h);
  facts.apply(edits);
  const auto decisions = std::make_shared<const Decisions>(Position{}, facts);
  ChannelFacts channel;
  const auto start_by = [&](UtcTime date) {
    const auto followed = channel.follow(decisions, "oslo", date);
    return followed ? schedule_of(*followed, "oslo", table.feeds, "").at(0).at : UtcTime{};
  };
  EXPECT_EQ(start_by(kNoon + 1h), kNoon + 1h + 5s);
  EXPECT_EQ(start_by(kNoon + 1min), kNoon);
  for (UtcTime date = kNoon + 1min; date < kNoon + 2h; date += 1s)
    ASSERT_EQ(channel.follow(decisions, "oslo", date), nullptr);
}

}  // namespace
}  // namespace lockstep::lab
