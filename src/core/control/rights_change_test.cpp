#include "core/control/rights_change.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/rights_file.h"
#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

const std::vector<std::string> kEdges{"oslo", "oslo-b", "rome", "lima"};
const std::vector<std::string> kFeeds{"a", "b", "c"};

Rights random_table(Random& random) {
  const std::vector<std::string> holders{"oslo", "oslo-b", "rome", "europe", "group", "*"};
  const std::vector<std::string> feeds{"a", "b", "*"};
  Rights table;
  if (random.chance(0.5)) table.sites.push_back({"oslo", {"oslo-b"}});
  table.sites.push_back({"europe", {kEdges[random.below(2)], "rome"}});
  table.groups.push_back({"group", {"lima", kEdges[random.below(3)]}});
  table.matches.push_back(
      {"final", {"b", "c"}, {kTestDate + (1h * random.below(2)), kTestDate + 3h}});
  table.match_grants.push_back({"final", {holders[random.below(holders.size())]}});
  for (auto left = random.below(4); left > 0; --left) {
    const UtcTime from = kTestDate + (1h * random.below(3));
    table.grant(feeds[random.below(feeds.size())], holders[random.below(holders.size())],
                random.chance(0.5) ? Period{} : Period{from, from + 2h});
  }
  return table;
}

TEST(RightsChange, NamesEveryDifferenceThatAServerWouldActOn) {
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    const Rights from = random_table(random);
    const Rights to = random_table(random);
    ASSERT_THAT(changes_between(to, to), testing::IsEmpty());
    const std::vector<RightChange> changes = changes_between(from, to);
    const UtcTime date = kTestDate + (1h * random.below(5));
    for (const std::string& edge : kEdges) {
      for (const std::string& feed : kFeeds) {
        const bool has = RightsIndex(to).allows(node_id(edge), feed, date);
        if (has == RightsIndex(from).allows(node_id(edge), feed, date)) continue;
        const auto names_it = [&](const RightChange& change) {
          return change.is_gain == has && change.period.contains(date) &&
                 (std::ranges::count(change.edges, edge) > 0 ||
                  std::ranges::count(change.edges, kEvery) > 0) &&
                 (change.feed == feed || change.feed == kEvery);
        };
        ASSERT_TRUE(std::ranges::any_of(changes, names_it)) << from.listing() << to.listing();
      }
    }
  }
}

TEST(RightsChange, SaysWhatStaysOfARightThatIsNarrowed) {
  const Rights narrow{.grants = {{"final", {"*"}}, {"studio", {"oslo"}}}};
  EXPECT_EQ(describe_changes(Rights::open_to_all(), narrow),
            "  every feed, but for what stays, is withdrawn from every edge\n"
            "  final stays with every edge\n"
            "  studio stays with oslo\n");
  EXPECT_EQ(describe_changes({.grants = {{"a", {"oslo", "rome"}}}},
                             {.grants = {{"a", {"oslo"}, {kTestDate, kTestDate + 1h}}}}),
            fmt::format("  a{} stays with oslo\n"
                        "  a is withdrawn from rome\n"
                        "  a, but for what stays, is withdrawn from oslo\n",
                        period_text({kTestDate, kTestDate + 1h})));
}

FiledTable filed(const Rights& table, UtcTime date, const std::vector<FiledTable>& previous = {}) {
  return RightsFile::sign(table, test_authority(), date, previous).read().value();
}

FileStanding standing_of(const FiledTable& file, const FiledTable& running) {
  FactMap facts;
  facts.apply(edits_for_table({}, running.facts(), running.stamp, running.made_from));
  return FileStanding::of(file, facts);
}

TEST(RightsChange, OnlyATableThatWasNotMadeFromTheRunningOneIsUnforeseen) {
  const Rights first{.grants = {{"a", {"oslo"}}}};
  const auto running = filed(first, kTestDate);
  const auto next = filed({}, kTestDate - 1h, {running});
  EXPECT_GT(next.stamp.serial, running.stamp.serial);
  const auto changes = [&](const FiledTable& file) { return standing_of(file, running).changes; };
  EXPECT_EQ(changes(filed(Rights::open_to_all(), kTestDate + 1h, {next})), "");
  EXPECT_EQ(changes(filed(first, kTestDate + 1h)), "");
  EXPECT_EQ(changes(filed(Rights::open_to_all(), kTestDate + 1h)),
            "  every feed is granted to every edge\n");
  EXPECT_EQ(changes(filed({}, kTestDate + 1h)), "  a is withdrawn from oslo\n");
}

TEST(RightsChange, APlanIsUnforeseenAlsoAfterAGrantWithAFastDate) {
  const auto first = filed({}, kTestDate);
  const auto running = filed({.grants = {{"a", {"oslo"}}}}, kTestDate + 1h, {first});
  EXPECT_EQ(standing_of(filed({}, kTestDate + 1s, {first}), running).changes,
            "  a is withdrawn from oslo\n");
  EXPECT_EQ(standing_of(first, running).kind, FileStanding::Kind::kNothingNew);
}

TEST(RightsChange, AWithdrawalLeavesTheOtherFeedsUntilTheEndThatIsInForce) {
  const Rights planned{.matches = {{"final", {"a", "b"}, {kTestDate, kTestDate + 2h}}},
                       .match_grants = {{"final", {"oslo"}}}};
  for (const UtcTime end : {kTestDate + 1h, kTestDate + 3h}) {
    FactMap facts = facts_of(planned);
    facts.set(fact::key(fact::kEnd, "final"), end);
    Rights table = planned;
    edit_by_present_times(facts, table, [](Rights& rights) {
      rights.withdraw("a", "oslo");
      return "";
    });
    const RightsIndex index(table);
    EXPECT_FALSE(index.allows_some(node_id("oslo"), "a"));
    EXPECT_TRUE(index.allows(node_id("oslo"), "b", end - 1min));
    EXPECT_FALSE(index.allows(node_id("oslo"), "b", end + 1min));
    EXPECT_EQ(table.matches, planned.matches);
  }
}

TEST(RightsChange, NamesWhatChangesNoRightToday) {
  const Rights planned{.grants = {{"a", {"oslo"}, {.until = kTestDate + 2h}}},
                       .matches = {{"final", {"a"}, {kTestDate, kTestDate + 2h}}}};
  Rights running = planned;
  running.match_grants.push_back({"final", {"oslo"}});
  running.groups.push_back({"south", {"rome"}});
  EXPECT_EQ(describe_changes(running, planned), "");
  EXPECT_THAT(
      describe_hidden_changes(running, planned),
      testing::EndsWith("is withdrawn from oslo\n  rome is no longer in the group south\n"));
  EXPECT_THAT(describe_hidden_changes(planned, running), testing::HasSubstr("granted to oslo"));
  Rights emptied = running;
  emptied.groups.front().members.clear();
  EXPECT_EQ(describe_hidden_changes(emptied, running), "  rome joins the group south\n");
}

}  // namespace
}  // namespace lockstep::test
