#include <gtest/gtest.h>

#include "core/control/channel_facts.h"
#include "core/control/past.h"
#include "core/control/schedule.h"
#include "core/control/switches.h"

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

TEST(WaitingMatch, ItFollowsOnlyIfTheChannelWasSwitchedBackFromTheStudio) {
  constexpr UtcTime kNoon{1'800'000'000s};
  const std::vector<std::string> feeds{"a", "b", "studio"};
  const std::vector<ChannelOffer> offers{{"early", kNoon, "a", {kNoon, kNoon + 2h}},
                                         {"late", kNoon + 10min, "b", {kNoon + 10min, kNoon + 3h}},
                                         {.feed = "a", .period = {kNoon - 5s, kNoon + 2h}},
                                         {.feed = "studio"}};
  std::vector<Turn> switches{{kNoon + 45min, "studio"}};
  EXPECT_EQ(Schedule(offers, switches, feeds).turns().back().feed, "studio");
  switches.push_back({kNoon + 1h, "a"});
  EXPECT_EQ(Schedule(offers, switches, feeds).turns().back().feed, "b");
}

TEST(WaitingMatch, ItFollowsASwitchBetweenTwoOthersThoughThoseLeaveThePlan) {
  constexpr UtcTime kNoon{1'800'000'000s};
  const std::vector<std::string> feeds{"a", "b", "c"};
  Rights table{.feeds = feeds,
               .hosts = {{"oslo", Role::kEdge, "", "oslo", feeds}},
               .matches = {{"first", {"a"}, {kNoon, kNoon + 2h}},
                           {"second", {"b"}, {kNoon + 1min, kNoon + 1h}},
                           {"third", {"c"}, {kNoon + 2min, kNoon + 5h}}},
               .match_grants = {{"first", {"oslo"}}, {"second", {"oslo"}}, {"third", {"oslo"}}}};
  FactMap facts = facts_of(table);
  facts.apply(change_of_switch(facts, {"b", {"oslo"}, kNoon + 10min}, kNoon).edits);
  const auto last_turn = [&] {
    return schedule_of(Decisions({}, facts), "oslo", feeds, "").back();
  };
  const Turn third{kNoon + 1h, "c", kNoon + 5h};
  EXPECT_EQ(last_turn(), third);
  table.matches = {table.matches.back()};
  std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
  keep_past(facts, edits, kNoon + 3h);
  facts.apply(edits);
  EXPECT_EQ(last_turn(), third);
}

TEST(AddedTwin, ItTakesOnThePastOfItsSite) {
  constexpr UtcTime kNoon{1'800'000'000s};
  Rights table{.feeds = {"a", "b"},
               .hosts = {{.name = "oslo-1", .site = "oslo", .feeds = {"a", "b"}}},
               .matches = {{"first", {"a"}, {kNoon, kNoon + 2h}},
                           {"second", {"b"}, {kNoon + 1min, kNoon + 2h}}},
               .match_grants = {{"second", {"*"}}}};
  FactMap facts = facts_of(table);
  const auto store_at = [&](UtcTime date) {
    std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
    keep_past(facts, edits, date);
    facts.apply(edits);
  };
  table.match_grants.push_back({"first", {"*"}});
  store_at(kNoon + 10min);
  table.hosts.push_back({.name = "oslo-2", .site = "oslo", .feeds = table.feeds});
  store_at(kNoon + 20min);
  const Decisions decisions({}, facts);
  EXPECT_EQ(schedule_of(decisions, "oslo-2", table.feeds, ""),
            schedule_of(decisions, "oslo-1", table.feeds, ""));
}

}  // namespace
}  // namespace lockstep::lab
