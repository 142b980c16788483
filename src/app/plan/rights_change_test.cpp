#include "app/plan/rights_change.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

const std::vector<std::string> kEdges{"oslo", "oslo-b", "rome", "lima"};
const std::vector<std::string> kFeeds{"a", "b", "c"};

Rights random_table(Random& random) {
  const std::vector<std::string> holders{"oslo", "oslo-b", "rome", "europe", "*"};
  const std::vector<std::string> feeds{"a", "b", "*"};
  Rights table;
  if (random.chance(0.5)) table.sites.push_back({"oslo", {"oslo-b"}});
  table.sites.push_back({"europe", {kEdges[random.below(2)], "rome"}});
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
                 (change.edge == edge || change.edge == kEvery) &&
                 (change.feed == feed || change.feed == kEvery);
        };
        ASSERT_TRUE(std::ranges::any_of(changes, names_it)) << from.listing() << to.listing();
      }
    }
  }
}

TEST(RightsChange, OnlyATableThatWasNotMadeFromTheRunningOneIsUnforeseen) {
  const Rights first{.grants = {{"a", {"oslo"}}}};
  const auto running = first.sign(test_authority(), kTestDate);
  const auto next = Rights{}.sign_after(running, test_authority(), kTestDate - 1h);
  const auto last = Rights::open_to_all().sign_after(next, test_authority(), kTestDate + 1h);
  EXPECT_GT(next[0].version, running[0].version);
  const auto changes = [&](const std::vector<ControlRecord>& file) {
    return FiledRights::of(running, file).changes;
  };
  EXPECT_EQ(changes(last), "");
  EXPECT_EQ(changes(first.sign(test_authority(), kTestDate + 1h)), "");
  EXPECT_EQ(changes(Rights::open_to_all().sign(test_authority(), kTestDate + 1h)),
            "  every feed is granted to every edge\n");
  EXPECT_EQ(changes(Rights{}.sign(test_authority(), kTestDate + 1h)),
            "  a is withdrawn from oslo\n");
}

TEST(RightsChange, APlanIsUnforeseenAlsoAfterAGrantWithAFastDate) {
  const auto first = Rights{}.sign_after({}, test_authority(), kTestDate);
  const auto running =
      Rights{.grants = {{"a", {"oslo"}}}}.sign_after(first, test_authority(), kTestDate + 1h);
  EXPECT_EQ(FiledRights::of(running, Rights{}.sign_after(first, test_authority(), kTestDate + 1s))
                .changes,
            "  a is withdrawn from oslo\n");
  EXPECT_EQ(FiledRights::of(running, first).kind, FiledRights::Kind::kNothingNew);
}

}  // namespace
}  // namespace lockstep::test
