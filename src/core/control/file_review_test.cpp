#include "core/control/file_review.h"

#include <gtest/gtest.h>

#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

using Kind = FileStanding::Kind;
using TableEdit = std::function<void(Rights&)>;

const Rights kPlanned{.sites = {{"rome", {"rome", "van"}}},
                      .grants = {{"a", {"north"}}},
                      .trusted_clocks = {{"oslo", "eu"}},
                      .feeds = {"a", "b"},
                      .hosts = {{"oslo", Role::kEdge, "eu", "oslo"},
                                {"rome", Role::kEdge, "eu", "rome"},
                                {"van", Role::kEdge, "eu", "rome"}},
                      .matches = {{"final", {"a"}, {kTestDate, kTestDate + 2h}}},
                      .planned_at = kTestDate,
                      .groups = {{"north", {"oslo"}}, {"spare", {}}}};

/// None of these gives or takes a right today.
const std::vector<TableEdit> kCommands{
    [](Rights& table) { table.sites = {{"rome", {"rome"}}}; },
    [](Rights& table) { table.sites = {{"lima", {"van"}}}; },
    [](Rights& table) { table.trusted_clocks.clear(); },
    [](Rights& table) { table.trusted_clocks.push_back({"rome", "eu"}); },
    [](Rights& table) { table.grants = {{"a", {"oslo"}}}; },
    [](Rights& table) { table.grants.push_back({"b", {"spare"}}); },
    [](Rights& table) { table.groups.back().members = {"rome"}; }};
const std::vector<TableEdit> kPlans{
    [](Rights& table) { table.matches.push_back({"derby", {"b"}, {kTestDate}}); },
    [](Rights& table) { table.matches.clear(); },
    [](Rights& table) { table.matches.front().period.until += 1h; },
    [](Rights& table) { table.feeds.emplace_back("c"); },
    [](Rights& table) { table.slates = {"a"}; },
    [](Rights& table) { table.hosts.back().region = "as"; },
    [](Rights& table) { table.hosts.back().lag = 1s; }};

/// That of the owner's next file, once someone else has made `running` of her first.
Kind standing_of(Rights next, const Rights& running) {
  const auto first = RightsFile::sign(kPlanned, test_authority(), kTestDate).as_previous();
  FactMap facts;
  facts.apply(edits_for_table(facts, facts_of(running), {kTestDate + 1s}));
  next.planned_at = kTestDate + 2s;
  const RightsFile file = RightsFile::sign(next, test_authority(), next.planned_at, first);
  return standing_of_proposal(file.read().value(), facts).kind;
}

TEST(FileReview, AFileUndoesNoCommandButMayAddAHostOnceItSaysTheSame) {
  for (size_t index = 0; index < kCommands.size(); ++index) {
    Rights running = kPlanned;
    kCommands[index](running);
    EXPECT_NE(describe_rights_changes(running, kPlanned), "") << index;
    EXPECT_EQ(standing_of(kPlanned, running), Kind::kUnforeseen) << index;
    Rights copied = running;
    copied.hosts.push_back({"oslo-b", Role::kEdge, "eu", "bergen"});
    copied.sites.push_back({"bergen", {"oslo-b"}});
    EXPECT_EQ(standing_of(copied, running), Kind::kSuccessor) << index;
  }
}

TEST(FileReview, AFileUndoesNothingOfAPlanThatItDoesNotKnow) {
  for (size_t index = 0; index < kPlans.size(); ++index) {
    Rights running = kPlanned;
    kPlans[index](running);
    const Rights copied = running;
    running.applied_at = kTestDate + 1s;
    EXPECT_EQ(standing_of(kPlanned, running), Kind::kUnforeseen) << index;
    EXPECT_EQ(standing_of(copied, running), Kind::kSuccessor) << index;
  }
}

}  // namespace
}  // namespace lockstep::test
