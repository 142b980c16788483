#include "core/control/old_records.h"

#include <gmock/gmock.h>

#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

/// A table in one page, in the layout of the last release before the log.
ControlRecord old_table(const Rights& table, UtcTime version,
                        const std::vector<UtcTime>& replaces = {}) {
  const std::vector<std::string> none;
  const Bytes whole =
      encode(table.sites, table.grants, table.trusted_clocks, false, replaces, table.feeds, none,
             none, UtcTime{}, table.matches, UtcTime{}, UtcTime{});
  const Bytes page = encode(std::uint16_t{0}, std::uint16_t{1}, std::string(text_of(whole)));
  return {.kind = RecordKind::kRights,
          .subject = "0",
          .version = version,
          .argument = std::string(text_of(page))};
}

/// Each list is one server's.
FactMap adopted(const std::vector<std::vector<ControlRecord>>& disks) {
  FactMap facts;
  for (const auto& disk : disks) facts.apply(edits_to_adopt(disk, facts));
  for (const auto& disk : disks) EXPECT_THAT(edits_to_adopt(disk, facts), testing::IsEmpty());
  return facts;
}

bool allows(const FactMap& facts, const char* edge, const char* feed) {
  return RightsIndex(table_in(facts).value()).allows(node_id(edge), feed, kTestDate);
}

TEST(OldRecords, AGrantThatWasCutDownKeepsItsExceptions) {
  const Rights table{.sites = {{"paris", {"paris-1"}}, {"nordic", {"oslo", "bergen"}}},
                     .grants = {{"cup", {"* but paris and lima"}},
                                {"* but cup and clips", {"lima via *"}},
                                {"clips", {"nordic but oslo"}}}};
  const FactMap facts = adopted({{old_table(table, kTestDate)}});
  EXPECT_TRUE(allows(facts, "stranger", "cup") && allows(facts, "lima", "studio") &&
              allows(facts, "bergen", "clips"));
  EXPECT_FALSE(allows(facts, "paris-1", "cup") || allows(facts, "lima~2", "cup") ||
               allows(facts, "lima", "clips") || allows(facts, "oslo", "clips"));
}

TEST(OldRecords, ARightToAllOfAMatchFollowsThatMatchFromNowOn) {
  const Rights::Match match{"final", {"cup", "clips"}, {kTestDate, kTestDate + 2h}};
  const Rights table{
      .grants = {{"cup", {"oslo", "rome"}, match.right()}, {"clips", {"oslo"}, match.right()}},
      .matches = {match}};
  const Rights read = table_in(adopted({{old_table(table, kTestDate)}})).value();
  EXPECT_THAT(read.match_grants, testing::ElementsAre(Rights::MatchGrant{"final", {"oslo"}}));
  EXPECT_THAT(read.grants, testing::ElementsAre(Rights::Grant{"cup", {"rome"}, match.right()}));
}

TEST(OldRecords, ALaterTableReplacesItsAncestorAndCrossedOnesGrantWhatBothDo) {
  const ControlRecord first = old_table({.grants = {{"cup", {"oslo"}}}}, kTestDate);
  const ControlRecord one =
      old_table({.grants = {{"cup", {"oslo", "rome"}}}}, kTestDate + 1s, {kTestDate});
  const ControlRecord other =
      old_table({.grants = {{"cup", {"oslo", "lima"}}}}, kTestDate + 2s, {kTestDate});
  EXPECT_TRUE(allows(adopted({{first}, {one}}), "rome", "cup"));
  EXPECT_TRUE(allows(adopted({{one}, {first}}), "rome", "cup"));
  for (const FactMap& facts :
       {adopted({{one, other}}), adopted({{one}, {other}}), adopted({{other}, {one}})}) {
    EXPECT_TRUE(allows(facts, "oslo", "cup"));
    EXPECT_FALSE(allows(facts, "rome", "cup") || allows(facts, "lima", "cup"));
  }
}

TEST(OldRecords, AServerThatMissedAnUndoingRevivesNothing) {
  const ControlRecord given{.kind = RecordKind::kLatency, .version = kTestDate, .latency = 2s};
  const ControlRecord undone{
      .kind = RecordKind::kLatency, .version = kTestDate + 1s, .in_force = false};
  for (const FactMap& facts : {adopted({{given}, {undone}}), adopted({{undone}, {given}})})
    EXPECT_FALSE(facts.get<ControlFact>(fact::control(kEvery, RecordKind::kLatency))->in_force);
}

}  // namespace
}  // namespace lockstep::test
