// What a server does about the log away from the feeds' turn. The work takes virtual time here.

#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;

Command::Draft granting_to(const std::string& site) {
  return editing([site](Rights& table) { table.grant("cup", site, {}); });
}

class WorkAside : public testing::Test, public MemberSet {
 protected:
  WorkAside() {
    network.run_for(3s);
    run(source, granting_to("oslo"));
    network.run_for(1s);
  }

  /// A successor of the rights in force.
  RightsFile file_that_grants_to(const std::string& site) {
    const FactMap& facts = source.control.log()->facts();
    Rights table = table_in(facts).value();
    table.grant("cup", site, {});
    const std::array previous{FiledTable{facts.get<TableStamp>(fact::kStamp).value()}};
    return RightsFile::sign(table, test_authority(), kTestDate + 1h, previous);
  }

  Member& source = add("source", Role::kSource);
  Member& north = add("north", Role::kRelay);
  Member& south = add("south", Role::kRelay);
  Member& oslo = add("oslo", Role::kEdge);
};

TEST_F(WorkAside, NoEntryIsCheckedOrTakenInATurn) {
  std::vector<std::function<void()>> held;
  south.control.work_aside([&](std::function<void()> work) { held.push_back(std::move(work)); });
  ASSERT_EQ(run(source, granting_to("rome")).kind, kDone);
  network.run_for(5s);
  EXPECT_FALSE(south.allows("rome"));
  while (!held.empty()) {
    std::exchange(held, {}).front()();
    south.control.finish_work(network.now);
  }
  EXPECT_TRUE(south.allows("rome"));
}

TEST_F(WorkAside, TheNewsOfALongChangeCostsNoWorkUntilThatHasCome) {
  Member& west = add("west", Role::kRelay);
  network.one_way = 50ms;
  network.run_for(5s);
  std::vector<std::function<void()>> held;
  west.control.work_aside([&](std::function<void()> work) { held.push_back(std::move(work)); });
  run(source, [](const FactMap&) { return Change{.edits = {{"large", Bytes(100'000)}}}; });
  network.run_for(5s);
  ASSERT_EQ(held.size(), 1);
  std::exchange(held.front(), nullptr)();
  west.control.finish_work(network.now);
  EXPECT_EQ(west.control.log()->position(), source.control.log()->position());
}

TEST_F(WorkAside, AFileThatTakesSecondsAtEachStepComesIntoForce) {
  for (Member& member : members) member.work_slowly(4s, 4s);
  std::optional<std::string> refusal;
  source.control.file(network.now, file_that_grants_to("rome"),
                      [&](const std::string& why) { refusal = why; });
  EXPECT_FALSE(refusal);
  EXPECT_TRUE(
      network.run_until([&] { return north.allows("rome") && south.allows("rome"); }, 1min));
  EXPECT_EQ(refusal, "");
}

TEST_F(WorkAside, AnEmptiedSourceLeadsOnlyOnceItHasCheckedTheLog) {
  source.work_slowly(10s, 10s);
  source.restart({});
  ASSERT_TRUE(network.run_until([&] { return source.control.is_revising(); }, 2s));
  ASSERT_TRUE(network.run_until([&] { return source.control.may_lead(); }, 11s));
  EXPECT_FALSE(source.allows("stranger"));
}

TEST_F(WorkAside, ADiskThatAnswersLateIsNotOverwrittenWhileItIsRead) {
  const Control::Stored disk = south.disk;
  cut_off = {south.address};
  south.restart({});
  south.work_slowly(1s, 1s);
  south.control.note_unread(Unread::kLog);
  south.control.note_unread(Unread::kNothing);
  south.control.restore(network.now, south.disk = disk);
  south.control.issue(network.now, ControlRecord::revocation(test_authority(), "thief", kTestDate));
  network.run_for(900ms);
  EXPECT_EQ(south.disk, disk);
  network.run_for(1s);
  EXPECT_TRUE(south.allows("oslo"));
  EXPECT_EQ(south.disk[1], disk[1]);
}

TEST(EndWarnings, AreWorkedOutOnlyWhenTheyMayHaveChanged) {
  const UtcTime end = kTestDate + 10min;
  const auto decisions = std::make_shared<const Decisions>(
      Position{}, facts_of({.grants = {{"cup", {"oslo"}, {kTestDate, end}}}}));
  Aside aside;
  size_t runs = 0;
  aside.set_runner([&](const std::function<void()>& work) {
    ++runs;
    work();
  });
  EndWarnings warnings(aside);
  size_t warned = 0;
  for (UtcTime date = kTestDate; date < end + 10min; date += 1s) {
    warned += warnings.of(decisions, "cup", date) ? 1 : 0;
    aside.finish({});
  }
  EXPECT_EQ(warned, 300);
  EXPECT_EQ(runs, 3);
}

TEST_F(WorkAside, AStartWorksOutNoStoredEntryAgain) {
  ASSERT_EQ(ask(source, {.kind = DeskRequest::Kind::kFile, .file = file_that_grants_to("rome")})
                .outcome.kind,
            kDone);
  const DecisionLog& whole = *source.control.log();
  static size_t effects = 0;
  LogRules counting = rules_of_decisions();
  counting.effect_of = [](const Change& change, const LogRules::Context& context) {
    ++effects;
    return rules_of_decisions().effect_of(change, context);
  };
  const auto effects_to_read = [&](const StoredLog& stored) {
    effects = 0;
    DecisionLog log(source.links.credentials(), counting);
    stored.merge_into(log);
    EXPECT_EQ(log.position(), whole.position());
    EXPECT_THAT(log.facts().edits_towards(whole.facts()), testing::IsEmpty());
    EXPECT_EQ(log.traces().back()->undoing, whole.traces().back()->undoing);
    return effects;
  };
  StoredLog stored = StoredLog::read(source.disk[1]);
  EXPECT_EQ(effects_to_read(stored), 0);
  StoredLog anothers = stored;
  anothers.authority = {};
  EXPECT_EQ(effects_to_read(anothers), whole.entries().size());
  stored.implied.clear();
  EXPECT_EQ(effects_to_read(stored), whole.entries().size()) << "as 0.5.0 stores it";
}

}  // namespace
}  // namespace lockstep::test
