#include "core/control/switches.h"

#include <gtest/gtest.h>

#include "core/control/schedule.h"
#include "core/log/log.h"

namespace lockstep {
namespace {

constexpr UtcTime kNoon{1'800'000'000s};

FactMap tournament() {
  Rights table{.feeds = {"a", "b", "studio"}};
  table.hosts = {{.name = "bergen"}, {.name = "oslo"}, {.name = "rome"}};
  table.groups = {{"nordic", {"bergen", "oslo"}}};
  table.matches = {{"first", {"a"}, {kNoon + 1h, kNoon + 2h}},
                   {"second", {"b"}, {kNoon + 2h, kNoon + 3h}}};
  table.match_grants = {{"first", {"oslo"}}, {"second", {"oslo", "rome"}}};
  table.grant("studio", "nordic", {});
  return facts_of(table);
}

std::vector<Turn> turns_of(const FactMap& facts, std::string_view edge) {
  const std::vector<std::string> feeds{"a", "b", "studio"};
  return schedule_of(Decisions({}, facts), edge, feeds, "");
}

TEST(Switches, AChannelFollowsItsOwnMatchesAndWaitsForExtraTime) {
  FactMap facts = tournament();
  facts.set(fact::key(fact::kEnd, "first"), kNoon + 130min);
  EXPECT_EQ(turns_of(facts, "oslo"), (std::vector<Turn>{{kNoon + 1h, "a", kNoon + 130min},
                                                        {kNoon + 130min, "b", kNoon + 3h}}));
  EXPECT_EQ(turns_of(facts, "rome"), (std::vector<Turn>{{kNoon + 2h, "b", kNoon + 3h}}));
}

TEST(Switches, ACommandReachesItsGroupAloneAndCanBeTakenBack) {
  FactMap facts = tournament();
  facts.apply(change_of_switch(facts, {"studio", {"nordic"}}, kNoon).edits);
  EXPECT_EQ(turns_of(facts, "bergen"), (std::vector<Turn>{{kNoon + 5s, "studio"}}));
  EXPECT_EQ(turns_of(facts, "oslo").size(), 3U);
  EXPECT_EQ(turns_of(facts, "rome").size(), 1U);
  EXPECT_TRUE(listing_of_switches(facts).starts_with("a switch of bergen, oslo to studio at"));
  const SwitchOrder cancel{.feed = "studio", .holders = {"*"}, .cancels = true};
  EXPECT_THROW(change_of_switch(facts, cancel, kNoon + 3s), RefusedChange);
  facts.apply(change_of_switch(facts, cancel, kNoon + 1s).edits);
  EXPECT_TRUE(turns_of(facts, "bergen").empty());
}

TEST(Switches, ARegionNeedsNoRightsOfItsOwn) {
  Rights table = table_in(tournament()).value();
  table.hosts[0].region = table.hosts[1].region = "north";
  FactMap facts = facts_of(table);
  facts.apply(change_of_switch(facts, {"studio", {"north"}}, kNoon).edits);
  EXPECT_TRUE(listing_of_switches(facts).starts_with("a switch of bergen, oslo to studio at"));
}

TEST(Switches, OneThatCouldNotBeKeptIsRefused) {
  for (const SwitchOrder& order :
       {SwitchOrder{"studio", {"rome"}}, SwitchOrder{"studio", {"olso"}},
        SwitchOrder{"c", {"oslo"}}, SwitchOrder{"studio", {"oslo"}, kNoon + 1s},
        SwitchOrder{"studio", {"oslo"}, kNoon + (45 * 365 * 24h)}}) {
    EXPECT_THROW(change_of_switch(tournament(), order, kNoon), RefusedChange);
  }
}

}  // namespace
}  // namespace lockstep
