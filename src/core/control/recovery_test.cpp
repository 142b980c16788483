// What a set gets back after losing disks, and what it keeps through old files and renewals.

#include <gmock/gmock.h>

#include "core/control/known_operators.h"
#include "core/control/test_member.h"
#include "core/crypto/sources_secret.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;
using Asked = DeskRequest::Kind;

Command::Draft granting(const std::string& site) {
  return editing([site](Rights& table) { table.grant("cup", site, {}); });
}

class Recovery : public testing::Test, public MemberSet {
 protected:
  void renew() {
    const DeskAnswer survey = ask(source, {.kind = Asked::kSurvey});
    const SignedEntry first = source.control.log()->draft_generation(
        1, {.candidacies = survey.candidacies}, test_authority(), survey.keepers);
    ASSERT_EQ(ask(source, {.kind = Asked::kPropose, .entry = first}).outcome.kind, kDone);
    network.run_for(3s);
  }
  Outcome add_bytes(size_t count) {
    return run(source,
               [count](const FactMap&) { return Change{.edits = {{"long", Bytes(count)}}}; });
  }

  Member& source = add("source", Role::kSource);
};

TEST_F(Recovery, AnOnlyServerGetsALongLogBackAndAChangeSendsLittleOfIt) {
  Member& oslo = add("oslo", Role::kEdge);
  const Member& rome = add("rome", Role::kEdge);
  for (int count = 0; count < 4; ++count) ASSERT_EQ(add_bytes(1'000'000).kind, kDone);
  network.run_for(2s);
  oslo.control_bytes = 0;
  cut_off = {rome.address};
  ASSERT_EQ(run(source, granting("lima")).kind, kDone);
  EXPECT_LT(oslo.control_bytes, 20'000);
  // The edge with the older copy has the first turn.
  cut_off = {oslo.address};
  source.restart({});
  ASSERT_TRUE(network.run_until([&] { return source.control_bytes > 10'000; }, 20s));
  cut_off.clear();
  network.run_for(20s);
  ASSERT_EQ(run(source, granting("rome")).kind, kDone);
  EXPECT_TRUE(source.allows("lima"));
}

TEST_F(Recovery, ACopyThatNeverArrivesConfirmsNothing) {
  const Member& oslo = add("oslo", Role::kEdge);
  ASSERT_EQ(add_bytes(10'000).kind, kDone);
  network.tamper = [&](const Datagram& datagram) {
    return datagram.to != oslo.address || datagram.bytes.size() < Courier::kSliceBytes;
  };
  EXPECT_EQ(add_bytes(1).kind, kUnknown);
  const DeskRequest again{.kind = Asked::kPropose, .entry = source.control.log()->entries().back()};
  EXPECT_EQ(ask(source, again).outcome.kind, kUnknown);
  network.tamper = [](const Datagram&) { return true; };
  EXPECT_EQ(ask(source, again).outcome.kind, kDone);
}

TEST_F(Recovery, ACommandBringsTheSecretThatAReleasedKeyLacks) {
  Credentials key = source.links.credentials();
  key.sources_secret.reset();
  source.links.replace_credentials(network.now, key);
  add("oslo", Role::kEdge);
  ASSERT_EQ(run(source, granting("lima")).kind, kDone);
  ask(source, {.sources_secret = sources_secret_of(test_authority())});
  network.run_for(1s);
  source.restart(source.disk);
  network.run_for(5s);
  source.links.replace_credentials(
      network.now, test_authority().admit("source", Role::kSource, seed_of("new machine"),
                                          kTestDate + 1s, kTestDate + 24h));
  source.restart({});
  ASSERT_EQ(run(source, granting("rome")).kind, kDone);
  EXPECT_TRUE(source.allows("lima"));
}

TEST_F(Recovery, AnOnlyServerNamesAllThatItWaitsFor) {
  add("oslo", Role::kEdge);
  const Member& rome = add("rome", Role::kEdge);
  run(source, granting("oslo"));
  EXPECT_THAT(ask(source, {}).awaited, testing::IsEmpty());
  cut_off = {rome.address};
  source.restart(source.disk);
  EXPECT_EQ(names_of(ask(source, {}).awaited), "oslo, rome");
  EXPECT_EQ(run(source, granting("lima")).kind, kRefused);
  EXPECT_EQ(names_of(ask(source, {}).awaited), "rome");
}

TEST_F(Recovery, AnEdgeThatIsAheadVouchesForNoOldDisk) {
  ask(source, {.admitted = {{Role::kSource, "source"}}});
  ASSERT_EQ(run(source, granting("oslo")).kind, kDone);
  const Control::Stored old = source.disk;
  const Member& oslo = add("oslo", Role::kEdge);
  network.run_for(2s);
  ASSERT_EQ(run(source, granting("lima")).kind, kDone);
  source.restart(old);
  // Its word comes, and its copy and proof do not.
  network.tamper = [&](const Datagram& datagram) {
    return source.links.find(oslo.id()) == nullptr || datagram.bytes.size() < 400;
  };
  network.run_for(15s);
  ASSERT_GT(source.control_bytes, 0);
  EXPECT_EQ(run(source, granting("rome")).kind, kRefused);
}

TEST_F(Recovery, AnOnlyServerConfirmsNothingThatAnOldDiskWouldNotLearnOf) {
  const Member& oslo = add("oslo", Role::kEdge);
  run(source, granting("oslo"));
  cut_off = {oslo.address};
  add("rome", Role::kEdge);
  network.run_for(10s);
  const Outcome unseen = run(source, granting("lima"));
  EXPECT_EQ(unseen.kind, kUnknown);
  EXPECT_THAT(unseen.reason, testing::ContainsRegex("oslo.*keepers --renew"));
  renew();
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
}

TEST_F(Recovery, AnEdgeThatWasOnlyProposedConfirmsNothingAfterARestore) {
  const Member& oslo = add("oslo", Role::kEdge);
  ASSERT_EQ(add_bytes(10'000).kind, kDone);
  const Control::Stored old = source.disk;
  cut_off = {oslo.address};
  const Member& rome = add("rome", Role::kEdge);
  network.run_for(10s);
  ASSERT_EQ(run(source, granting("lima")).kind, kUnknown);
  source.restart(old);
  network.run_for(10s);
  ASSERT_TRUE(source.allows("lima")) << "rome has given its copy back";
  // Oslo is heard, but gets no copy, so it cannot lead the old disk to rome.
  const auto by_sides = network.tamper;
  network.tamper = [&](const Datagram& datagram) {
    return datagram.to != oslo.address || datagram.bytes.size() < Courier::kSliceBytes;
  };
  network.run_for(20s);
  const Outcome unseen = run(source, granting("quito"));
  EXPECT_EQ(unseen.kind, kUnknown);
  EXPECT_THAT(unseen.reason, testing::ContainsRegex("oslo.*keepers --renew"));

  network.tamper = by_sides;
  cut_off.clear();
  ASSERT_EQ(run(source, granting("cairo")).kind, kDone);
  cut_off = {rome.address};
  source.restart(old);
  network.run_for(20s);
  EXPECT_TRUE(source.allows("cairo"));
}

/// An only server has an old disk, and hears only an edge that was away at the last change. The
/// disk is from after a first command, or before any.
class OldDiskAndOldEdge : public Recovery, public testing::WithParamInterface<bool> {
 protected:
  OldDiskAndOldEdge() {
    const Member& oslo = add("oslo", Role::kEdge);
    network.run_for(3s);
    if (GetParam()) run(source, granting("oslo"));
    const Control::Stored old = source.disk;
    const Member& rome = add("rome", Role::kEdge);
    network.run_for(3s);
    cut_off = {oslo.address};
    network.run_for(10s);
    EXPECT_EQ(run(source, granting("lima")).kind, kDone);
    mark = source.control.mark().value();
    cut_off = {rome.address};
    source.restart(old);
    network.run_for(20s);
  }

  void expect_it_to_wait_for_rome() {
    const Outcome refused = run(source, granting("rome"));
    EXPECT_EQ(refused.kind, kRefused);
    EXPECT_THAT(refused.reason, testing::HasSubstr("keepers --renew"));
    cut_off.clear();
    network.run_for(30s);
    EXPECT_EQ(run(source, granting("rome")).kind, kDone);
    EXPECT_TRUE(source.allows("lima"));
  }

  LogMark mark;
};

TEST_P(OldDiskAndOldEdge, AMarkMakesItWaitForTheOtherEdge) {
  source.control.note_mark(mark);
  expect_it_to_wait_for_rome();
}

TEST_P(OldDiskAndOldEdge, ItConfirmsNothingWithoutAMarkEither) { expect_it_to_wait_for_rome(); }

INSTANTIATE_TEST_SUITE_P(Commanded, OldDiskAndOldEdge, testing::Bool());

/// The set has no plan, or one that is not its first.
class NewMachineAndSpare : public Recovery, public testing::WithParamInterface<bool> {};

TEST_P(NewMachineAndSpare, BeginNoSecondLog) {
  const Member& relay = add("relay", Role::kRelay);
  ASSERT_EQ(run(source, granting("oslo")).kind, kDone);
  cut_off = {relay.address};
  source.restart({});
  add("spare", Role::kRelay);
  if (GetParam()) {
    Rights plan{.hosts = {{"source", Role::kSource}, {"relay", Role::kRelay}}};
    const RightsFile first = RightsFile::sign(plan, test_authority(), kTestDate);
    plan.hosts.push_back({"spare", Role::kRelay});
    source.control.file(
        network.now, RightsFile::sign(plan, test_authority(), kTestDate + 1s, first.as_previous()));
  }
  network.run_for(5s);
  ask(source, {.admitted = {{Role::kSource, "source", kTestDate},
                            {Role::kRelay, "relay", kTestDate + 1s},
                            {Role::kRelay, "spare", kTestDate + 2s}}});
  const Outcome first = run(source, granting("rome"));
  EXPECT_EQ(first.kind, kRefused);
  EXPECT_THAT(first.reason, testing::ContainsRegex("from relay.*keepers --renew"));
}

INSTANTIATE_TEST_SUITE_P(Planned, NewMachineAndSpare, testing::Bool());

TEST_F(Recovery, ACopyFromBeforeARenewalReplacesNoLogThatHasBegunAgain) {
  Member& oslo = add("oslo", Role::kEdge);
  for (const char* site : {"oslo", "lima", "quito"}) run(source, granting(site));
  const std::optional<SealedLog> old = StoredLog::read(oslo.disk[1]).copy;
  renew();
  StoredLog stored = StoredLog::read(oslo.disk[1]);
  stored.copy = old;
  stored.copy_of = "an earlier source";
  cut_off = {oslo.address};
  oslo.restart({Bytes{}, pack(stored)});
  source.restart({});
  add("rome", Role::kEdge);
  ASSERT_EQ(run(source, granting("rome")).kind, kDone);
  cut_off.clear();
  network.run_for(30s);
  EXPECT_TRUE(source.allows("rome"));
  EXPECT_FALSE(oslo.allows("oslo"));
}

TEST_F(Recovery, AnEdgeKeepsUpWithARunOfCommandsBesideARelayThatIsBehind) {
  const Member& relay = add("relay", Role::kRelay);
  add("standby", Role::kSource);
  const Member& oslo = add("oslo", Role::kEdge);
  run(source, granting("oslo"));
  network.run_for(3s);
  network.tamper = [&](const Datagram& datagram) {
    const std::set ends{datagram.from, datagram.to};
    return !ends.contains(relay.address) || ends.contains(oslo.address);
  };
  for (int count = 0; count < 8; ++count) {
    const std::uint64_t entry = run(source, granting("rome")).index;
    network.run_for(1s);
    EXPECT_GE(oslo.control.decisions()->position().index + (count < 2 ? 2 : 0), entry);
  }
}

TEST_F(Recovery, AFarEdgeCatchesUpDuringARunOfCommands) {
  network.one_way = 190ms;
  Member& oslo = add("oslo", Role::kEdge);
  run(source, granting("oslo"));
  const LocalTime start = network.now;
  for (int count = 0; count < 2 || !oslo.control.has_caught_up(network.now); ++count) {
    ASSERT_LT(network.now, start + 2s);
    source.control.issue(network.now, {.kind = RecordKind::kOffAir});
    if (count == 0) oslo.restart(oslo.disk);
    network.run_for(100ms);
  }
}

TEST_F(Recovery, AFirstCommandWaitsForNoRevokedRelay) {
  source.control.note_admitted({{Role::kRelay, "north"}, {Role::kRelay, "south"}});
  add("north", Role::kRelay);
  EXPECT_EQ(run(source, granting("oslo")).kind, kRefused);
  source.control.issue(network.now,
                       ControlRecord::revocation(test_authority(), "south", kTestDate));
  EXPECT_EQ(run(source, granting("oslo")).kind, kDone);
}

/// By hand, or by a plan that is reloaded.
class RelayRotatedWhileAway : public Recovery, public testing::WithParamInterface<bool> {};

TEST_P(RelayRotatedWhileAway, IsStillAwaitedSinceItWouldVouchForAnEmptyDisk) {
  Member& relay = add("relay", Role::kRelay);
  ASSERT_EQ(run(source, granting("oslo")).kind, kDone);
  cut_off = {relay.address};
  const Credentials key = test_credentials("relay", Role::kRelay, kTestDate + 1s);
  relay.links.replace_credentials(network.now, key);
  ControlRecord revocation = ControlRecord::rotation(test_authority(), key.certificate);
  if (GetParam()) {
    revocation = ControlRecord::revocation(test_authority(), "relay", kTestDate);
    source.control.note_admitted({}, {&revocation, 1});
    const Rights plan{.hosts = {{"source", Role::kSource}, {"relay", Role::kRelay}}};
    source.control.file(network.now, RightsFile::sign(plan, test_authority(), kTestDate + 1s));
  }
  source.control.issue(network.now, revocation);
  EXPECT_EQ(run(source, granting("lima")).kind, kUnknown);
  source.control.issue(network.now,
                       ControlRecord::revocation(test_authority(), "relay", kTestDate + 2s));
  EXPECT_EQ(run(source, granting("lima")).kind, kDone);
}

INSTANTIATE_TEST_SUITE_P(Planned, RelayRotatedWhileAway, testing::Bool());

/// Each of two sources that are apart gets a new key, and learns only of the other's revocation.
class RotatedApart : public Recovery {
 protected:
  RotatedApart() {
    run(source, granting("oslo"));
    cut_off = {standby.address};
    for (Member* server : {&source, &standby}) {
      server->links.replace_credentials(
          network.now, test_credentials(server->name(), Role::kSource, kTestDate + 1s));
      for (const char* name : {"source", "standby"})
        server->control.issue(network.now,
                              ControlRecord::revocation(test_authority(), name, kTestDate));
    }
    network.run_for(5s);
  }

  Member& standby = add("standby", Role::kSource);
};

TEST_F(RotatedApart, OnlyOneOfThemConfirms) {
  ASSERT_EQ(run(standby, granting("lima")).kind, kDone);
  EXPECT_NE(run(source, granting("rome")).kind, kDone);
  cut_off.clear();
  network.run_for(25s);
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
  EXPECT_TRUE(source.allows("lima"));
}

TEST_F(RotatedApart, TheAdmittingKeySaysOnceThatTheOtherIsGone) {
  add("oslo", Role::kEdge);
  ask(source, {.admitted = {{Role::kSource, "source", kTestDate + 1s}}});
  network.run_for(1s);
  source.restart(source.disk);
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
}

class ThreeServers : public Recovery {
 protected:
  ThreeServers() { network.run_for(3s); }

  [[nodiscard]] bool has_pass() {
    network.run_for(5s);
    return rome.control.decisions()->facts().contains(fact::key(fact::kPass, "cup"));
  }

  Member& north = add("north", Role::kRelay);
  Member& south = add("south", Role::kRelay);
  Member& rome = add("rome", Role::kEdge);
};

TEST_F(ThreeServers, OneThatIsCutOffSaysThatItsReadsMayBeOld) {
  for (const bool has_keepers : {false, true}) {
    if (has_keepers) run(source, granting("oslo"));
    cut_off = {south.address};
    network.run_for(4s);
    EXPECT_EQ(ask(north, {}).is_current, true);
    EXPECT_EQ(ask(south, {}).is_current, false);
    cut_off.clear();
    network.run_for(15s);
    EXPECT_EQ(ask(south, {}).is_current, true);
  }
}

TEST_F(ThreeServers, ASourceKnowsWhatLatencyAnotherVenueNeeds) {
  Member& venue = add("venue", Role::kSource);
  venue.dialling = {north.address};
  venue.least_latencies = {{"studio", 720ms}};
  network.run_for(3s);
  ASSERT_EQ(run(source, granting("oslo")).kind, kDone);
  network.run_for(3s);
  ASSERT_EQ(source.links.find(venue.id()), nullptr);
  EXPECT_EQ(ask(source, {}).least_latencies, venue.least_latencies);
}

TEST_F(ThreeServers, AnOperatorWhomALaterListLacksChangesNothing) {
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  const Credentials bert = test_credentials("@bert", Role::kEdge);
  run(source, [&](const FactMap& facts) {
    return Change{.edits = edits_for_operators(facts, {&bert.certificate, 1}, kTestDate + 1s)};
  });
  EXPECT_EQ(run(north, granting("oslo"), anna).kind, kRefused);
  EXPECT_EQ(run(north, granting("oslo"), bert).kind, kDone);
  const Credentials later = test_credentials("@carl", Role::kEdge, kTestDate + 2s);
  EXPECT_EQ(run(north, granting("lima"), later).kind, kDone);
}

TEST_F(ThreeServers, AnEdgeThatWasAwayLeavesAGenerationThatAllKeepersHaveLost) {
  run(source, granting("oslo"));
  renew();
  cut_off = {rome.address};
  for (Member* server : {&source, &north, &south}) server->restart({});
  ASSERT_EQ(run(source, granting("rome")).kind, kDone);
  rome.restart(rome.disk);
  cut_off.clear();
  network.run_for(15s);
  EXPECT_TRUE(rome.allows("rome"));
}

TEST_F(ThreeServers, ButNotOneThatAKeeperMayStillHave) {
  run(source, granting("rome"));
  network.run_for(1s);
  const std::array old{source.disk, north.disk};
  renew();
  run(source, editing([](Rights& table) { table.withdraw("cup", "rome"); }));
  network.run_for(3s);
  cut_off = {south.address};
  source.restart(old[0]);
  north.restart(old[1]);
  network.run_for(30s);
  EXPECT_FALSE(rome.allows("rome"));
}

TEST_F(ThreeServers, ACommandsMarkShowsThatAllTheirDisksAreOld) {
  run(source, granting("oslo"));
  network.run_for(1s);
  const std::array old{source.disk, north.disk, south.disk};
  cut_off = {rome.address};
  ASSERT_EQ(run(source, granting("lima")).kind, kDone);
  const std::optional<LogMark> mark = ask(source, {}).mark;
  for (size_t index = 0; index < old.size(); ++index) members[index].restart(old.at(index));
  ask(north, {.mark = mark});
  EXPECT_THAT(run(north, granting("rome")).reason, testing::HasSubstr(".begun"));
  renew();
  EXPECT_EQ(run(north, granting("rome")).kind, kDone);
}

TEST_F(ThreeServers, AMarkAlsoShowsThatTheyAreFromBeforeARenewal) {
  run(source, granting("oslo"));
  network.run_for(1s);
  const std::array old{source.disk, north.disk, south.disk};
  renew();
  const std::optional<LogMark> mark = ask(source, {}).mark;
  for (size_t index = 0; index < old.size(); ++index) members[index].restart(old.at(index));
  EXPECT_EQ(ask(north, {.mark = mark}).mark.value().generation, 1U);
  EXPECT_THAT(run(north, granting("rome")).reason, testing::HasSubstr(".begun"));
}

TEST_F(ThreeServers, ALogThatIsReadLateOutranksALoneKeepersLongerBranch) {
  ASSERT_EQ(run(source, granting("oslo")).kind, kDone);
  MemberSet apart;
  Member& stray = apart.add("source", Role::kSource);
  apart.add("rome", Role::kEdge);
  for (const char* site : {"lima", "quito"}) apart.run(stray, granting(site));
  Member late(apart.network, test_credentials("north", Role::kRelay), {}, {Bytes{}, stray.disk[1]});
  ASSERT_TRUE(late.allows("quito"));
  late.control.restore(apart.network.now, {Bytes{}, source.disk[1]});
  EXPECT_TRUE(late.allows("oslo"));
}

TEST_F(ThreeServers, AFileAddsToAPlanThatItDoesNotKnowButPutsNothingBack) {
  Rights table{.feeds = {"cup"}, .matches = {{"semi", {"cup"}, {kTestDate + 1h, kTestDate + 2h}}}};
  const RightsFile first = RightsFile::sign(table, test_authority(), kTestDate);
  source.control.file(network.now, first);
  run(source, editing([](Rights& applied) {
        applied.matches.clear();
        applied.applied_at = kTestDate + 1s;
      }));
  const auto reload = [&] {
    return source.control.file(network.now, RightsFile::sign(table, test_authority(),
                                                             kTestDate + 2s, first.as_previous()));
  };
  table.matches.push_back({"final", {"cup"}, {kTestDate + 3h, kTestDate + 4h}});
  table.feeds.emplace_back("studio");
  EXPECT_THAT(reload(), testing::HasSubstr("semi"));
  table.matches.erase(table.matches.begin());
  EXPECT_EQ(reload(), "");
}

TEST_F(ThreeServers, AnUndoingRefusesAnEntryThatARenewalHasRemoved) {
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  const auto undo_since = [&](std::uint64_t entry) {
    return change_to_undo(*source.control.log(), anna, "@anna", entry, kTestDate);
  };
  const std::uint64_t first = run(source, granting("oslo"), anna).index;
  EXPECT_THROW(undo_since(first + 10), RefusedChange);
  renew();
  run(source, granting("lima"));
  const std::uint64_t later = run(source, granting("rome"), anna).index;
  EXPECT_THROW(undo_since(1), RefusedChange);
  EXPECT_THROW(undo_since(first), RefusedChange);
  run(source, [&](const FactMap&) { return undo_since(later); });
  EXPECT_FALSE(source.allows("rome"));
}

TEST_F(ThreeServers, DISABLED_AnUndoingReachesBackBeforeARenewal) {
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  const std::uint64_t entry = run(source, granting("oslo"), anna).index;
  renew();
  EXPECT_NO_THROW(change_to_undo(*source.control.log(), anna, "@anna", entry, kTestDate))
      << "the thief's grant stays";
}

TEST_F(ThreeServers, DISABLED_ASourceThatIsCutOffKeepsNoPartThatHasBeenReplaced) {
  run(source, granting("rome"));
  network.run_for(1s);
  cut_off = {source.address, rome.address};
  const auto pages = seal_part(Bytes(10), source.links.credentials().certificate, seed_of("part"),
                               test_authority(), kTestDate);
  const Outcome applied =
      run(north, [&](const FactMap&) { return Change{.edits = edits_for_part("source", pages)}; });
  network.run_for(10s);
  EXPECT_FALSE(applied.kind == kDone && source.control.may_lead() && !source.control.own_part())
      << "it leads with its old inputs";
}

TEST_F(ThreeServers, DISABLED_ASiteThatHearsLateOfAWithdrawalHasNoRightMeanwhile) {
  run(source, granting("rome"));
  network.run_for(1s);
  cut_off = {source.address, rome.address};
  const Outcome withdrawn =
      run(north, editing([](Rights& table) { table.withdraw("cup", "rome"); }));
  network.run_for(10s);
  EXPECT_FALSE(withdrawn.kind == kDone && source.allows("rome") && rome.allows("rome"))
      << "rome plays on";
}

TEST_F(ThreeServers, DISABLED_AnEmptyEdgeTakesNothingFromARevokedSource) {
  run(source, granting("rome"));
  cut_off = {source.address};
  north.control.issue(network.now,
                      ControlRecord::revocation(test_authority(), "source", kTestDate));
  network.run_for(3s);
  ASSERT_EQ(rome.links.find(source.id()), nullptr);
  cut_off.insert(rome.address);
  rome.restart({});
  network.run_for(10s);
  EXPECT_FALSE(rome.links.find(source.id()) != nullptr && rome.allows("rome"))
      << "it trusts the revoked source";
}

TEST(HalvesThatNeverMet, DoNotBothBeginALog) {
  for (const bool names_admitting_key : {false, true}) {
    MemberSet set;
    std::vector<KnownServer> folder;
    std::vector<AdmittedServer> admitted;
    // Each source's key file lists only the servers that were admitted before it.
    for (const char* name : {"north", "main", "south", "standby"}) {
      const Role role = admitted.size() % 2 == 0 ? Role::kRelay : Role::kSource;
      const UtcTime issued = kTestDate + (1s * admitted.size());
      Member& server = set.add(name, role);
      server.links.replace_credentials(set.network.now, test_credentials(name, role, issued));
      admitted.push_back({role, name});
      folder.push_back({role, name, issued});
      if (role == Role::kSource) server.control.note_admitted(admitted);
    }
    set.cut_off = {set.members[0].address, set.members[1].address};
    set.network.run_for(3s);
    const auto first_command = [&](Member& source) {
      if (names_admitting_key) set.ask(source, {.admitted = folder});
      return set.run(source, granting("oslo")).kind;
    };
    // The admitting key's folder names the other half too.
    EXPECT_EQ(first_command(set.members[1]), names_admitting_key ? kRefused : kDone);
    EXPECT_EQ(first_command(set.members[3]), kRefused);
  }
}

/// With keepers, or before there are any.
class SealedFeeds : public ThreeServers, public testing::WithParamInterface<bool> {};

TEST_P(SealedFeeds, TheSecretComesWithARefusedFileAndOutlastsOneThatHasNone) {
  Rights table{.grants = {{"cup", {"rome"}}}, .feeds = {"cup"}};
  const RightsFile first = RightsFile::sign(table, test_authority(), kTestDate);
  source.control.file(network.now, first);
  if (GetParam()) run(source, [](const FactMap&) { return Change{}; });
  ASSERT_FALSE(has_pass());
  const RightsFile planned = RightsFile::sign({.feeds = {"cup"}, .seal = seed_of("seal")},
                                              test_authority(), kTestDate + 1s);
  for (Member* server : {&north, &south}) EXPECT_NE(server->control.file(network.now, planned), "");
  EXPECT_TRUE(has_pass());
  table.grant("cup", "lima", {});
  source.control.file(
      network.now, RightsFile::sign(table, test_authority(), kTestDate + 2s, first.as_previous()));
  EXPECT_TRUE(has_pass());
  EXPECT_TRUE(north.allows("lima"));
}

INSTANTIATE_TEST_SUITE_P(Keepers, SealedFeeds, testing::Bool());

TEST(SealedPart, OpensWholeAtAnyLength) {
  const Credentials host = test_credentials("oslo", Role::kEdge);
  for (const size_t length : {0, 40'000, 70'000, 300'000}) {
    const Bytes content(length, 7);
    const auto pages =
        seal_part(content, host.certificate, seed_of("part"), test_authority(), kTestDate);
    EXPECT_EQ(SealedPart::from_pages(pages).value().open(host), content);
    EXPECT_FALSE(SealedPart::from_pages(std::span(pages).subspan(1)));
  }
}

}  // namespace
}  // namespace lockstep::test
