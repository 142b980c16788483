#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;
using Asked = DeskRequest::Kind;
using testing::HasSubstr;

const ControlRecord kSlower{.kind = RecordKind::kLatency, .latency = 2s};

Command::Draft granting(const std::string& site) {
  return editing([site](Rights& table) { table.grant("cup", site, {}); });
}

ControlRecord revocation_of(const std::string& name) {
  return ControlRecord::revocation(test_authority(), name, kTestDate);
}

std::vector<std::string> keepers_at(const Member& server) {
  std::vector<std::string> names;
  for (const Keeper& keeper : server.control.log()->keepers()) names.push_back(keeper.name);
  std::ranges::sort(names);
  return names;
}

class ControlTest : public testing::Test, public MemberSet {
 protected:
  ControlTest() { network.run_for(3s); }

  Outcome give(Member& at, const ControlRecord& control) {
    return ask(at, {.kind = Asked::kControl, .records = {control}}).outcome;
  }

  Member& source = add("source", Role::kSource);
  Member& north = add("north", Role::kRelay);
  Member& south = add("south", Role::kRelay);
  Member& oslo = add("oslo", Role::kEdge);
  Member& rome = add("rome", Role::kEdge);
};

TEST_F(ControlTest, ControlsReachTheEdgeAreLoggedAndCanBeUndone) {
  ASSERT_EQ(give(source, {.kind = RecordKind::kPin, .subject = "oslo", .argument = "north"}).kind,
            kDone);
  give(source, {.kind = RecordKind::kBan, .subject = "south"});
  network.run_for(1s);
  EXPECT_EQ(oslo.policy().pinned_to, north.id());
  EXPECT_TRUE(rome.policy().bans(south.id()));
  EXPECT_EQ(oslo.count_events("control"), 2);
  EXPECT_EQ(rome.count_events("control"), 1) << "another site's pin is none of its business";
  give(source, {.kind = RecordKind::kBan, .subject = "south", .in_force = false});
  network.run_for(1s);
  EXPECT_FALSE(rome.policy().bans(south.id()));
  EXPECT_EQ(rome.events.back().message, "south is no longer banned");
}

TEST_F(ControlTest, IsSilentWhileAllAgree) {
  give(source, kSlower);
  network.run_for(5s);
  for (Member& member : members) member.control_bytes = 0;
  network.run_for(1min);
  for (const Member& member : members) EXPECT_EQ(member.control_bytes, 0) << member.name();
}

TEST_F(ControlTest, AServerSignsOnlyWhatItsKeyAllows) {
  EXPECT_THAT(give(north, kSlower).reason, HasSubstr("only a source"));
  give(source, kSlower);
  const DecisionLog& log = *source.control.log();
  const Change grant = granting("rome")(log.facts());
  const Change others{.edits = edits_for_control({}, kSlower, "clips", {}, ""),
                      .feeds = {source.links.credentials().certificate}};
  for (const Member* server : {&source, &north}) {
    for (const Change& change : {grant, others})
      EXPECT_THROW(std::ignore = log.draft(change, server->links.credentials()), RefusedChange);
  }
}

TEST_F(ControlTest, AFeedsOwnControlAndOneForAllFeedsReplaceEachOther) {
  run(north, for_all_feeds(kSlower));
  give(source, {.kind = RecordKind::kLatency, .in_force = false});
  EXPECT_EQ(source.policy().latency, std::nullopt);
  EXPECT_EQ(source.control.policy_for("clips").latency, 2s);
  EXPECT_THAT(source.control.listing(), HasSubstr("in all feeds but cup"));
  run(source, for_all_feeds({.kind = RecordKind::kLatency, .latency = 3s}));
  EXPECT_EQ(source.policy().latency, 3s);
}

TEST_F(ControlTest, TheMinoritySideChangesNothingAndSaysSo) {
  run(source, granting("oslo"));
  cut_off = {source.address, rome.address};
  EXPECT_EQ(give(source, kSlower).kind, kRefused);
  EXPECT_EQ(run(north, granting("lima")).kind, kDone);
  cut_off.clear();
  network.run_for(5s);
  EXPECT_TRUE(source.allows("lima"));
  EXPECT_EQ(south.policy().latency, std::nullopt);
}

TEST_F(ControlTest, NothingIsDoneUntilMostKeepersHaveItOnDisk) {
  give(source, kSlower);
  north.is_disk_full = true;
  EXPECT_EQ(run(source, granting("oslo")).kind, kDone);
  south.is_disk_full = true;
  EXPECT_NE(run(source, granting("rome")).kind, kDone);
}

TEST_F(ControlTest, KeepersReplaceOneThatLosesItsDiskOrStaysAway) {
  give(source, kSlower);
  Member& west = add("west", Role::kRelay);
  for (Member* keeper : {&source, &north, &south}) {
    keeper->restart({});
    network.run_for(5s);
  }
  EXPECT_EQ(source.policy().latency, 2s);
  cut_off = {south.address};
  network.run_for(40s);
  EXPECT_THAT(keepers_at(west), testing::ElementsAre("north", "source", "west"));
  cut_off.insert(source.address);
  EXPECT_EQ(run(west, granting("oslo")).kind, kDone);
}

TEST_F(ControlTest, AKeeperWhoseDiskIsFullIsReplaced) {
  give(source, kSlower);
  Member& west = add("west", Role::kRelay);
  network.run_for(3s);
  source.is_disk_full = true;
  ASSERT_EQ(run(north, granting("oslo")).kind, kDone);
  network.run_for(35s);
  EXPECT_THAT(keepers_at(west), testing::ElementsAre("north", "south", "west"));
}

TEST_F(ControlTest, AVoteThatIsLeftOpenIsClosedUnasked) {
  give(source, kSlower);
  network.run_for(1s);
  source.control.issue(network.now, {.kind = RecordKind::kBan, .subject = "south"});
  // The promises are on their way back, and the question that follows them is lost.
  network.run_for(15ms);
  cut_off = {source.address};
  network.run_for(35s);
  ASSERT_FALSE(source.policy().bans(south.id()));
  cut_off.clear();
  network.run_for(10s);
  EXPECT_TRUE(north.policy().bans(south.id()));
}

TEST_F(ControlTest, AKeeperWithAnOldDiskVotesOnlyOnceItHasCaughtUp) {
  give(source, kSlower);
  network.run_for(1s);
  const Control::Stored old = north.disk;
  cut_off = {south.address};
  ASSERT_EQ(run(source, granting("oslo")).kind, kDone);
  cut_off = {source.address};
  north.restart(old);
  EXPECT_THAT(run(south, granting("rome")).reason, HasSubstr("north has not heard from source"));
  cut_off.clear();
  network.run_for(5s);
  cut_off = {source.address};
  EXPECT_EQ(run(south, granting("rome")).kind, kDone);
  EXPECT_TRUE(south.allows("oslo"));
}

/// Two keepers have old disks, and the third has none for now.
class ThreeLostDisks : public ControlTest {
 protected:
  void lose_disks() {
    give(source, kSlower);
    network.run_for(1s);
    const std::array old{north.disk, south.disk};
    run(source, editing([](Rights&) {}, "the lost one"));
    network.run_for(1s);
    kept = source.disk;
    north.restart(old[0]);
    south.restart(old[1]);
    source.restart({});
  }

  Control::Stored kept;
};

TEST_F(ThreeLostDisks, NothingIsDecidedOnceAnEdgeHasShownALaterEntry) {
  lose_disks();
  oslo.dialling = rome.dialling = {south.address};
  network.run_for(3s);
  EXPECT_THAT(run(north, granting("oslo")).reason, HasSubstr("an edge has seen entry 3"));
  source.restart(kept);
  EXPECT_EQ(run(north, granting("oslo")).index, 4);
}

TEST_F(ThreeLostDisks, AForkThatNoNodeCouldSeeEndsAndNamesWhatItLost) {
  lose_disks();
  cut_off = {oslo.address, rome.address};
  network.run_for(3s);
  for (const char* site : {"oslo", "rome"}) ASSERT_EQ(run(north, granting(site)).kind, kDone);
  cut_off.clear();
  source.restart(kept);
  network.run_for(15s);
  for (const Member& member : members)
    EXPECT_EQ(member.control.decisions()->position(), north.control.log()->position());
  EXPECT_THAT(source.control.troubles(network.now), testing::Contains(HasSubstr("the lost one")));
  EXPECT_EQ(source.count_events("change_lost"), 1);
  EXPECT_EQ(oslo.count_events("change_lost"), 1);
}

TEST_F(ControlTest, ASourceThatCallsNobodyKnowsFromItsKeyFileThatItIsNoSetOfOne) {
  run(source, granting("oslo"));
  cut_off = {source.address};
  source.restart({});
  source.control.note_admitted({{Role::kRelay, "north"}, {Role::kRelay, "south"}});
  EXPECT_EQ(give(source, kSlower).kind, kRefused);
  source.control.note_admitted({{Role::kRelay, "north"}});
  EXPECT_THAT(give(source, kSlower).reason, HasSubstr("source has not heard from north"));
}

TEST_F(ControlTest, IfMostKeepersAreLostOnlyTheAdmittingKeyGoesOn) {
  run(source, granting("oslo"));
  north.restart({});
  source.restart({});
  network.run_for(10s);
  EXPECT_THAT(run(source, granting("rome")).reason, HasSubstr("lockstep keepers --renew"));
  const DeskAnswer survey = ask(north, {.kind = Asked::kSurvey});
  const SignedEntry first = north.control.log()->draft_generation(
      1, {.candidacies = survey.candidacies}, test_authority(), survey.keepers);
  EXPECT_EQ(ask(north, {.kind = Asked::kPropose, .entry = first}).outcome.kind, kDone);
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
  network.run_for(1s);
  EXPECT_TRUE(oslo.allows("oslo") && rome.allows("rome"));
}

TEST_F(ControlTest, ARevocationStopsLaterChangesAndVoidsNoEarlierOne) {
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  EXPECT_EQ(run(north, granting("oslo"), anna).kind, kDone);
  run(north, granting("lima"));
  run(north, granting("rome"), anna);
  EXPECT_EQ(ask(source, {.kind = Asked::kRevoke, .records = {revocation_of("@anna")}}).outcome.kind,
            kDone);
  EXPECT_THAT(run(south, granting("quito"), anna).reason, HasSubstr("is revoked"));
  south.restart({});
  network.run_for(3s);
  EXPECT_TRUE(south.allows("oslo") && south.allows("rome"));
  run(source, [&](const FactMap&) {
    return change_to_undo(*source.control.log(), anna, "@anna", 3, kTestDate);
  });
  EXPECT_TRUE(source.allows("oslo") && source.allows("lima"));
  EXPECT_FALSE(source.allows("rome"));
}

TEST_F(ControlTest, ALaterGrantToASiteShieldsNoneOfItsOthersFromAnUndoing) {
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  run(north, granting("oslo"));
  run(north, editing([](Rights& table) { table.grants = {{"clips", {"oslo"}}}; }), anna);
  run(north, editing([](Rights& table) { table.grant("studio", "oslo", {}); }));
  network.run_for(1s);
  ASSERT_TRUE(source.allows("oslo", "clips") && !source.allows("oslo"));
  run(source, [&](const FactMap&) {
    return change_to_undo(*source.control.log(), anna, "@anna", 1, kTestDate);
  });
  EXPECT_TRUE(source.allows("oslo") && source.allows("oslo", "studio"));
  EXPECT_FALSE(source.allows("oslo", "clips"));
}

TEST_F(ControlTest, EveryHostLearnsTheSetsLevelAndSaysIfItIsTooOld) {
  for (const std::uint16_t level : {1, 1000}) {
    run(source, [level](const FactMap&) {
      return Change{.edits = {{std::string(fact::kWireLevel), pack(level)}}};
    });
    network.run_for(1s);
    for (const Member& member : members) {
      EXPECT_EQ(member.control.decisions()->wire_level(), level);
      EXPECT_EQ(member.control.troubles(network.now).empty(), level == 1);
    }
  }
}

TEST_F(ControlTest, APeerOfAnOutdatedReleaseIsNamed) {
  // Its sums end before the field that names the release.
  north.links.send(network.now, node_id(source.name()),
                   encode_message(ControlMessage::kSumsInAnswer, std::uint64_t{0}));
  std::vector<std::string> troubles;
  for (int step = 0; step < 500 && troubles.empty(); ++step) {
    network.run_for(1ms);
    troubles = source.control.troubles(network.now);
  }
  EXPECT_THAT(troubles, testing::ElementsAre(HasSubstr("north runs 0.3.0")));
}

TEST_F(ControlTest, AnExpiredOperatorChangesNothing) {
  const Credentials anna = test_credentials("@anna", Role::kEdge, kTestDate - (24h * 400));
  EXPECT_THAT(run(north, granting("oslo"), anna).reason, HasSubstr("expired"));
}

TEST_F(ControlTest, RevocationSurvivesARestartWithOrWithoutTheDisk) {
  source.control.issue(network.now, revocation_of("rome"));
  network.run_for(1s);
  north.restart(north.disk);
  EXPECT_TRUE(north.links.is_revoked(rome.links.credentials().certificate));
  south.restart({});
  network.run_for(2s);
  EXPECT_EQ(south.links.find(rome.id()), nullptr);
  EXPECT_TRUE(south.links.is_revoked(rome.links.credentials().certificate));
}

TEST_F(ControlTest, ANoticeBringsNothingButWhatTheAdmittingKeySaysOfThisNode) {
  ControlRecord forged = revocation_of("oslo");
  forged.version += 1s;
  const ControlRecord of_operator =
      seal_part(bytes_of("hers"), oslo.links.credentials().certificate, seed_of("oslo"),
                test_credentials("@alice", Role::kEdge), kTestDate)
          .at(0);
  const Control::Stored before = oslo.disk;
  for (const ControlRecord& record : {forged, revocation_of("north"), of_operator})
    oslo.control.handle_notice(network.now, encode(record));
  oslo.control.handle_notice(network.now, Bytes(40, 0xff));
  network.run_for(1s);
  EXPECT_EQ(oslo.disk, before);
  EXPECT_TRUE(oslo.control.revocations()->empty());
  EXPECT_FALSE(oslo.control.own_part());
}

TEST_F(ControlTest, AFullSetAndAnotherComeToHoldEachOthersRevocationsWithinHalfAMinute) {
  for (Member& member : members) member.is_disk_full = true;
  cut_off = {north.address};
  for (size_t number = 0; number < RevocationSet::kCapacity; ++number)
    source.control.issue(network.now, revocation_of(std::to_string(number)));
  north.control.issue(network.now, revocation_of("thief"));
  cut_off.clear();
  network.run_for(30s);
  EXPECT_EQ(*north.control.revocations(), *source.control.revocations());
  EXPECT_TRUE(oslo.links.is_revoked(test_credentials("thief", Role::kEdge).certificate));
}

TEST_F(ControlTest, TwoFullSetsComeToHoldEachOthersRevocations) {
  // Writing the whole list after each one would take most of the time.
  for (Member& member : members) member.is_disk_full = true;
  cut_off = {north.address};
  for (size_t number = 0; number < RevocationSet::kCapacity; ++number) {
    source.control.issue(network.now, revocation_of(fmt::format("a{}", number)));
    north.control.issue(network.now, revocation_of(fmt::format("b{}", number)));
  }
  EXPECT_THROW(source.control.issue(network.now, revocation_of("more")), std::runtime_error);
  cut_off.clear();
  network.run_for(90s);
  for (const Member& member : members)
    EXPECT_EQ(member.control.revocations()->size(), 2 * RevocationSet::kCapacity);
}

TEST_F(ControlTest, ASourceThatWasAwayLearnsOfItsRevocationFromWhoeverRefusesIt) {
  north.control.issue(network.now, revocation_of("spare"));
  network.run_for(1s);
  Member& spare = add("spare", Role::kSource);
  network.run_for(3s);
  EXPECT_FALSE(spare.control.may_lead());
}

TEST_F(ControlTest, AFileNeedsNoVoteUntilThereAreKeepersAndNeverUndoesACommand) {
  Rights table{.grants = {{"cup", {"oslo", "rome"}}}};
  const RightsFile first = RightsFile::sign(table, test_authority(), kTestDate);
  table.grant("cup", "lima", {});
  const RightsFile second =
      RightsFile::sign(table, test_authority(), kTestDate - 1h, first.as_previous());
  north.control.file(network.now, second);
  EXPECT_TRUE(north.allows("lima") && !north.allows("quito"));
  south.control.file(network.now, first);
  network.run_for(2s);
  EXPECT_TRUE(south.allows("lima") && oslo.allows("oslo") && !oslo.allows("oslo", "clips"));

  run(source, editing([](Rights& rights) { rights.withdraw("cup", "rome"); }));
  table.grant("cup", "quito", {});
  const RightsFile third =
      RightsFile::sign(table, test_authority(), kTestDate + 1h, second.as_previous());
  EXPECT_THAT(source.control.file(network.now, third), HasSubstr("cup is granted to quito, rome"));
  south.restart({});
  south.control.file(network.now, third);
  network.run_for(5s);
  for (const Member* server : {&source, &south}) EXPECT_FALSE(server->allows("rome"));
  EXPECT_EQ(south.count_events("control_refused"), 1);
  EXPECT_EQ(ask(north, {.kind = Asked::kFile, .file = third, .is_forced = true}).outcome.kind,
            kDone);
  EXPECT_EQ(ask(north, {.kind = Asked::kFile, .file = first, .is_forced = true}).outcome.kind,
            kRefused);

  table.withdraw("cup", "oslo");
  south.control.file(network.now,
                     RightsFile::sign(table, test_authority(), kTestDate, third.as_previous()));
  network.run_for(2s);
  EXPECT_TRUE(source.allows("rome") && !source.allows("oslo"));
}

TEST_F(ControlTest, AFileThatDropsAPlayedMatchReopensNoOther) {
  const UtcTime kick_off = kTestDate - 2h;
  Rights table{.matches = {{"semi", {"cup"}, {kTestDate - 4h}},
                           {"friendly", {"cup"}, {kick_off, kTestDate - 1h}}},
               .match_grants = {{"semi", {"rome"}}}};
  const RightsFile first = RightsFile::sign(table, test_authority(), kTestDate);
  ASSERT_EQ(ask(source, {.kind = Asked::kFile, .file = first}).outcome.kind, kDone);
  table.matches.pop_back();
  north.control.file(network.now,
                     RightsFile::sign(table, test_authority(), kTestDate, first.as_previous()));
  network.run_for(3s);
  EXPECT_EQ(south.control.table()->matches.size(), 1U);
  for (const Member* member : {&source, &south, &rome}) EXPECT_FALSE(member->allows("rome"));
}

TEST_F(ControlTest, AFileDropsAndRestoresNoGrantThatAWiderOneCovers) {
  run(source, editing([](Rights& table) { table.grants = {{"cup", {"*", "oslo"}}}; }));
  const auto file_for = [&](std::vector<std::string> holders) {
    const Rights table{.grants = {{"cup", std::move(holders)}}, .groups = {{"nordic", {"oslo"}}}};
    return source.control.file(network.now,
                               RightsFile::sign(table, test_authority(), kTestDate + 1h));
  };
  EXPECT_THAT(file_for({"*"}), HasSubstr("cup is withdrawn from oslo"));
  EXPECT_THAT(file_for({"*", "oslo", "rome"}), HasSubstr("cup is granted to rome"));
  EXPECT_EQ(file_for({"*", "nordic"}), "");
}

TEST_F(ControlTest, IfEveryServerLosesItsDiskNoEdgeGainsARight) {
  run(source, granting("oslo"));
  network.run_for(1s);
  for (Member* server : {&source, &north, &south}) server->restart({});
  network.run_for(3s);
  EXPECT_FALSE(north.allows("rome"));
  EXPECT_THAT(north.control.troubles(network.now), testing::Contains(HasSubstr("no server has")));
  source.control.file(
      network.now, RightsFile::sign({.grants = {{"cup", {"rome"}}}}, test_authority(), kTestDate));
  network.run_for(15s);
  EXPECT_TRUE(north.allows("rome") && rome.allows("rome"));
}

TEST_F(ControlTest, AServerThatNoEdgeReachesLearnsThatTheRightsAreLost) {
  run(source, granting("oslo"));
  network.run_for(1s);
  oslo.dialling = rome.dialling = {north.address};
  for (Member& member : members)
    member.restart(member.control.log() == nullptr ? member.disk : Control::Stored{});
  network.run_for(3s);
  EXPECT_FALSE(source.allows("rome"));
  EXPECT_TRUE(ask(source, {.kind = Asked::kSurvey}).has_lost_rights);
  EXPECT_EQ(run(source, for_all_feeds(kSlower)).kind, kRefused);
}

TEST_F(ControlTest, AnEdgeHoldsNothingOfAnotherSite) {
  const Period evening{kTestDate - 1h, kTestDate + 1h};
  const Rights table{
      .sites = {{"rival-site", {"rival-host"}}},
      .feeds = {"cup", "rival-feed"},
      .hosts = {{"rival-host", Role::kEdge}},
      .matches = {{"final", {"cup"}, evening},
                  {"rival-match", {"cup", "rival-feed"}, {kTestDate + 1h}}},
      .groups = {{"nordic", {"oslo", "rival-site"}}, {"rival-group", {"rival-site"}}},
      .match_grants = {{"final", {"nordic"}}, {"rival-match", {"rival-group"}}}};
  run(source, editing([&](Rights& rights) { rights = table; }));
  run(source, [](const FactMap& facts) {
    return Change{.edits = edits_for_control(facts, kSlower, "rival-feed", {}, "")};
  });
  give(source, {.kind = RecordKind::kPin, .subject = "rival-host", .argument = "north"});
  network.run_for(1s);
  EXPECT_EQ(oslo.control.decisions()->position(), source.control.decisions()->position());
  EXPECT_TRUE(oslo.allows("oslo"));
  EXPECT_FALSE(rome.allows("rome"));
  for (const Member* edge : {&oslo, &rome}) {
    for (const Bytes& file : edge->disk)
      EXPECT_THAT(std::string(text_of(file)), testing::Not(HasSubstr("rival")));
  }
}

TEST_F(ControlTest, AnEdgeTakesNoViewThatIsAlteredOrAnothers) {
  run(source, granting("oslo"));
  network.run_for(1s);
  const auto opens = [&](const View& view) {
    Control::Stored disk;
    disk[1] = pack(StoredLog{.view = view});
    return Member(network, oslo.links.credentials(), {}, disk).control.table() != nullptr;
  };
  const View own = StoredLog::read(oslo.disk[1]).view;
  EXPECT_TRUE(opens(own));
  EXPECT_FALSE(opens(StoredLog::read(rome.disk[1]).view));
  std::vector<View> lies(4, own);
  lies[0].outline.own.pop_back();
  lies[1].pieces.back().edits.back() ^= 1U;
  lies[2].proof.back().votes.pop_back();
  lies[3].proof.erase(lies[3].proof.begin());
  for (const View& lie : lies) EXPECT_FALSE(opens(lie));
}

TEST_F(ControlTest, ALongChangeReachesEachServerOnceAndComesEvenIfItsSlicesAreFalse) {
  give(source, kSlower);
  Member& west = add("west", Role::kRelay);
  Member& east = add("east", Role::kRelay);
  network.run_for(3s);
  const auto spread = [&](std::uint8_t filling) {
    run(source,
        [&](const FactMap&) { return Change{.edits = {{"long", Bytes(2'000'000, filling)}}}; });
    network.run_for(8s);
    for (const Member& member : members)
      EXPECT_EQ(member.control.decisions()->position(), source.control.log()->position());
  };
  spread(1);
  EXPECT_LT(std::max(west.control_bytes, east.control_bytes), 2'600'000);
  east.falsified = ControlMessage::kSliceOfChange;
  spread(2);
}

TEST_F(ControlTest, AnOperatorsPartEndsWithTheirKeyAndTheOwnersLastHoldsAgain) {
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  const auto apply = [&](const std::string& text, const Signer& signer, UtcTime version) {
    const auto pages = seal_part(bytes_of(text), oslo.links.credentials().certificate,
                                 seed_of(text), signer, version);
    run(
        north, [&](const FactMap&) { return Change{.edits = edits_for_part("oslo", pages)}; },
        signer);
    network.run_for(1s);
  };
  const auto own_text = [&] {
    return std::string(text_of(*oslo.control.own_part()->open(oslo.links.credentials())));
  };
  apply("owner's", test_authority(), kTestDate);
  // A serial number from a wrong date locks no operator out.
  apply(std::string(3000, 'a'), anna, kTestDate + (24h * 999));
  oslo.restart({});
  EXPECT_FALSE(oslo.control.has_caught_up(network.now));
  ASSERT_TRUE(network.run_until([&] { return oslo.control.has_caught_up(network.now); }, 1s));
  EXPECT_EQ(own_text(), std::string(3000, 'a'));
  EXPECT_FALSE(oslo.control.own_part()->open(rome.links.credentials()));
  EXPECT_FALSE(rome.control.own_part());
  source.control.issue(network.now, revocation_of("@anna"));
  network.run_for(1s);
  EXPECT_EQ(own_text(), "owner's");

  Member expired(network, oslo.links.credentials());
  for (const Bytes& notice : north.control.notices_for(oslo.links.credentials().certificate)) {
    expired.control.handle_notice(network.now, notice);
    rome.control.handle_notice(network.now, notice);
  }
  EXPECT_EQ(expired.control.own_part()->version, kTestDate);
  EXPECT_FALSE(rome.control.own_part());
}

TEST_F(ControlTest, AMatchIsExtendedAndEndedWithItsRights) {
  const Rights::Match planned{"final", {"cup"}, {kTestDate - 2h, kTestDate + 1min}};
  run(source, editing([&](Rights& table) {
        table.matches = {planned};
        table.match_grants = {{"final", {"oslo"}}};
      }));
  const auto warning = [&] { return source.control.warning_of_end("cup", kTestDate); };
  const auto may_play_at = [&](UtcTime date) {
    network.run_for(1s);
    return oslo.control.rights().allows(oslo.id(), "cup", date);
  };
  EXPECT_THAT(warning().value_or(""), HasSubstr("final ends"));
  EXPECT_EQ(ask(source, {.kind = Asked::kMoveEnd, .name = "final", .length = 30min}).outcome.kind,
            kDone);
  EXPECT_FALSE(warning());
  run(source, granting("rome"));
  EXPECT_TRUE(may_play_at(kTestDate + 30min));
  EXPECT_FALSE(oslo.control.policy_for("cup", kTestDate + 30min).off_air);
  EXPECT_EQ(ask(source, {.kind = Asked::kMoveEnd, .name = "final"}).outcome.kind, kDone);
  EXPECT_FALSE(may_play_at(kTestDate + 30s));
  EXPECT_THAT(ask(source, {.kind = Asked::kMoveEnd, .name = "semi"}).outcome.reason,
              HasSubstr("no match"));
}

TEST(EndWarning, SaysForWhichDatesItHolds) {
  const UtcTime midnight = kTestDate + 24h;
  const Rights table{.grants = {{"cup", {"oslo", "rome"}, {kTestDate, midnight}},
                                {"cup", {"oslo"}, {midnight, midnight + 24h}}}};
  const Decisions decisions({}, facts_of(table));
  const Decisions::EndWarning before = decisions.warning_of_end("cup", midnight - 1h);
  EXPECT_FALSE(before.text);
  EXPECT_EQ(before.holds.until, midnight - 5min);
  const Decisions::EndWarning during = decisions.warning_of_end("cup", midnight - 5min);
  EXPECT_THAT(during.text.value_or(""), HasSubstr("rome"));
  EXPECT_EQ(during.holds, (Period{midnight - 5min, midnight}));
  EXPECT_EQ(decisions.warning_of_end("cup", midnight).holds,
            (Period{midnight, midnight + 24h - 5min}));
}

TEST_F(ControlTest, OnlyARightThatRunsOutWithItsMatchLeavesViewersTheEnd) {
  run(source, editing([](Rights& table) {
        table = {.grants = {{"cup", {"rome"}, {.until = kTestDate - 1min}}},
                 .matches = {{"final", {"cup"}, {kTestDate - 2h, kTestDate}}},
                 .match_grants = {{"final", {"oslo"}}}};
      }));
  network.run_for(1s);
  EXPECT_TRUE(oslo.control.has_seen_match_out("cup", kTestDate));
  EXPECT_FALSE(oslo.control.has_seen_match_out("cup", kTestDate - 1min));
  EXPECT_FALSE(rome.control.has_seen_match_out("cup", kTestDate - 1min));
}

TEST_F(ControlTest, OneHostsFastDateDatesNoControl) {
  source.control.handle_date(network.now, kTestDate + 3h);
  for (Member* relay : {&north, &south, &oslo, &rome}) {
    relay->restart({});
    relay->links.set_host_date(network.now, kTestDate);
  }
  network.run_for(3s);
  give(source, {.kind = RecordKind::kOffAir});
  EXPECT_LT(source.control.decisions()->control("cup", RecordKind::kOffAir)->period.from,
            kTestDate + 1min);
}

class SmallSet : public testing::Test, public MemberSet {
 protected:
  Member& source = add("source", Role::kSource);
};

TEST_F(SmallSet, ALoneSourceDecidesAloneAndGetsItsLogBackFromAnEdge) {
  add("oslo", Role::kEdge);
  EXPECT_EQ(run(source, granting("oslo")).kind, kDone);
  network.run_for(1s);
  source.restart({});
  network.run_for(2s);
  EXPECT_TRUE(source.allows("oslo"));
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
}

TEST_F(SmallSet, OfTwoServersTheSourceKeepsTheLogAndOfThreeAll) {
  Member& relay = add("relay", Role::kRelay);
  EXPECT_EQ(run(relay, granting("oslo")).kind, kDone);
  source.restart({});
  EXPECT_EQ(run(relay, granting("rome")).kind, kDone);
  cut_off = {relay.address};
  EXPECT_EQ(run(source, granting("lima")).kind, kUnknown) << "it is on one disk";
  EXPECT_TRUE(source.allows("lima"));
  cut_off.clear();
  add("third", Role::kRelay);
  network.run_for(5s);
  cut_off = {source.address};
  EXPECT_EQ(run(relay, granting("quito")).kind, kDone);
  EXPECT_TRUE(relay.allows("oslo") && relay.allows("lima"));
}

TEST_F(SmallSet, ASourceThatIsCutOffWithAnEmptyDiskBeginsNoLogOfItsOwn) {
  Member& standby = add("standby", Role::kSource);
  const Member& oslo = add("oslo", Role::kEdge);
  run(source, for_all_feeds(kSlower));
  network.run_for(1s);
  for (const std::set<Address>& side :
       {std::set{standby.address}, {standby.address, oslo.address}}) {
    cut_off = side;
    standby.restart({});
    EXPECT_EQ(ask(standby, {.kind = Asked::kControl, .records = {kSlower}}).outcome.kind, kRefused);
  }
}

TEST_F(SmallSet, ASourceThatHearsNobodyDecidesOnlyIfTheCommandKnowsOfNoOtherServer) {
  DeskRequest request{.kind = Asked::kControl, .records = {kSlower}};
  EXPECT_THAT(ask(source, request).outcome.reason, HasSubstr("has heard no other node"));
  request.admitted = {{Role::kSource, "source"}, {Role::kRelay, "relay"}};
  EXPECT_THAT(ask(source, request).outcome.reason, HasSubstr("has not heard from relay"));
  request.admitted.pop_back();
  EXPECT_EQ(ask(source, request).outcome.kind, kDone);
}

TEST_F(SmallSet, AServerThatIsAwayAtTheFirstCommandIsSeatedAllTheSame) {
  Member& north = add("north", Role::kRelay);
  const Member& south = add("south", Role::kRelay);
  const Member& oslo = add("oslo", Role::kEdge);
  network.run_for(3s);
  cut_off = {south.address};
  ASSERT_EQ(run(source, granting("rome")).kind, kDone);
  cut_off = {source.address};
  EXPECT_EQ(run(north, granting("oslo")).kind, kDone);
  network.run_for(1s);
  EXPECT_TRUE(south.allows("rome") && oslo.allows("oslo"));
}

TEST_F(SmallSet, ARenewalGivesAServerUpOnlyUntilTheKeeperRestarts) {
  const Member& relay = add("relay", Role::kRelay);
  run(source, granting("oslo"));
  cut_off = {relay.address};
  source.restart(source.disk);
  const DeskAnswer survey = ask(source, {.kind = Asked::kSurvey});
  const SignedEntry first = source.control.log()->draft_generation(
      1, {.candidacies = survey.candidacies}, test_authority(), survey.keepers);
  EXPECT_EQ(ask(source, {.kind = Asked::kPropose, .entry = first}).outcome.kind, kDone);
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
  source.restart(source.disk);
  add("oslo", Role::kEdge);
  EXPECT_THAT(run(source, granting("lima")).reason, HasSubstr("has not heard from relay"));
  source.control.issue(network.now, revocation_of("relay"));
  EXPECT_EQ(run(source, granting("lima")).kind, kDone);
}

TEST_F(SmallSet, ARelayFeedsOnWhileTheFirstEntryReachesItAfterItsEdge) {
  const Member& relay = add("relay", Role::kRelay);
  const Member& oslo = add("oslo", Role::kEdge);
  network.run_for(3s);
  const DeskAnswer survey = ask(source, {.kind = Asked::kSurvey});
  const SignedEntry first = source.control.log()->draft_generation(
      1, {.candidacies = survey.candidacies}, test_authority(), survey.keepers);
  // The source's word on where its log stands is short, and gets through.
  bool loses_entries = true;
  network.tamper = [&](const Datagram& datagram) {
    return !loses_entries || datagram.from != source.address || datagram.to != relay.address ||
           datagram.bytes.size() < 200;
  };
  source.control.serve(network.now, {.kind = Asked::kPropose, .entry = first},
                       [](LocalTime, const DeskAnswer&) {});
  const auto stops_feeding = [&] { return !relay.allows("oslo"); };
  EXPECT_FALSE(network.run_until(stops_feeding, 3s));
  EXPECT_EQ(oslo.control.decisions()->position(), first.position());
  EXPECT_EQ(relay.control.decisions()->position(), Position{});
  loses_entries = false;
  EXPECT_FALSE(network.run_until(stops_feeding, 3s));
  EXPECT_EQ(relay.control.decisions()->position(), first.position());
}

TEST_F(SmallSet, NotEvenTheAdmittingKeyBeginsALogWithoutASpareButNoLaterCommandWaitsForIt) {
  source.control.note_admitted({{Role::kRelay, "relay"}, {Role::kRelay, "spare"}});
  Member& relay = add("relay", Role::kRelay);
  EXPECT_THAT(run(relay, granting("oslo")).reason, HasSubstr("source has not heard from spare"));
  ask(relay,
      {.admitted = {{Role::kSource, "source"}, {Role::kRelay, "relay"}, {Role::kRelay, "spare"}}});
  EXPECT_THAT(run(relay, granting("oslo")).reason, HasSubstr("source has not heard from spare"));
  const DeskAnswer survey = ask(source, {.kind = DeskRequest::Kind::kSurvey});
  const SignedEntry first = source.control.log()->draft_generation(
      1, {.candidacies = survey.candidacies}, test_authority(), survey.keepers);
  ask(source, {.kind = DeskRequest::Kind::kPropose, .entry = first});
  EXPECT_EQ(run(relay, granting("oslo")).kind, kDone);
  network.run_for(20s);
  for (const Control::Stored& disk : {source.disk, {}}) {
    source.restart(disk);
    source.control.note_admitted({{Role::kSource, "studio"}, {Role::kRelay, "spare"}});
    EXPECT_EQ(run(relay, granting("rome")).kind, kDone);
  }
}

TEST_F(SmallSet, AnOnlyServerConfirmsAndCatchesUpByItsEdges) {
  const Member& oslo = add("oslo", Role::kEdge);
  const Member& rome = add("rome", Role::kEdge);
  run(source, granting("oslo"));
  const Control::Stored old = source.disk;
  cut_off = {rome.address};
  ASSERT_EQ(run(source, granting("lima")).kind, kDone);
  cut_off = {oslo.address};
  source.restart(old);
  EXPECT_THAT(run(source, granting("rome")).reason, HasSubstr("has not heard from oslo"));
  cut_off.clear();
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
  EXPECT_TRUE(source.allows("lima"));
  cut_off = {source.address};
  EXPECT_EQ(run(source, granting("quito")).kind, kUnknown) << "it is on one disk";
}

TEST_F(SmallSet, AKeeperThatGivesWayToAShorterBranchGoesOnWithANewKey) {
  Member& relay = add("relay", Role::kRelay);
  run(source, granting("oslo"));
  const Control::Stored old = source.disk;
  run(source, granting("rome"));
  cut_off = {relay.address};
  source.restart(old);
  network.run_for(1s);
  source.control.issue(network.now, revocation_of("relay"));
  for (const char* site : {"lima", "quito", "kyiv"})
    ASSERT_EQ(run(source, granting(site)).kind, kDone);
  relay.links.replace_credentials(network.now,
                                  test_credentials("relay", Role::kRelay, kTestDate + 1s));
  cut_off.clear();
  network.run_for(15s);
  ASSERT_TRUE(source.allows("rome"));
  EXPECT_EQ(run(source, granting("lima")).kind, kDone);
}

TEST_F(SmallSet, ASpareThatStartsAfterAKeepersDeathTakesThatSeat) {
  add("standby", Role::kSource);
  const Member& north = add("north", Role::kRelay);
  run(source, granting("oslo"));
  cut_off = {north.address};
  network.run_for(5s);
  add("south", Role::kRelay);
  network.run_for(35s);
  EXPECT_THAT(keepers_at(source), testing::ElementsAre("source", "south", "standby"));
  EXPECT_EQ(run(source, granting("rome")).kind, kDone);
}

TEST_F(SmallSet, TheSuccessorOfARevokedSourceGoesOnWithItsLog) {
  Member& relay = add("relay", Role::kRelay);
  run(source, granting("oslo"));
  network.run_for(1s);
  relay.control.issue(network.now, revocation_of("source"));
  Member& next = add("next", Role::kSource);
  EXPECT_EQ(run(next, granting("rome")).kind, kDone);
  EXPECT_TRUE(next.allows("oslo"));
}

TEST(Decisions, AFeedIsOffAirBetweenItsMatchesUnlessAnOperatorHasSinceSaidOtherwise) {
  const auto at = [](int minutes) { return kTestDate + (1min * minutes); };
  FactMap facts = facts_of({.matches = {{"first", {"cup"}, {at(0), at(100)}},
                                        {"waits", {"cup"}, {at(200)}},
                                        {"last", {"cup"}, {at(400), at(500)}}}});
  const auto off_after = [&](bool is_off, Period period) {
    facts.apply(edits_for_control(facts, {.kind = RecordKind::kOffAir, .in_force = is_off}, "cup",
                                  period, ""));
    std::vector<int> off;
    for (const Period& one : Decisions({}, facts).off_air_periods("cup")) {
      for (const UtcTime end : {one.from, one.until}) {
        if (end > at(0) && end <= at(500))
          off.push_back(static_cast<int>((end - kTestDate) / 1min));
      }
    }
    return off;
  };
  using testing::ElementsAre;
  EXPECT_THAT(off_after(true, {at(45), at(60)}), ElementsAre(45, 60, 100, 200, 500));
  EXPECT_THAT(off_after(true, {at(45)}), ElementsAre(45, 200, 500));
  EXPECT_THAT(off_after(false, {at(60)}), ElementsAre(100, 200, 500));
  EXPECT_TRUE(Decisions({}, facts).is_between_matches("cup", at(101)));
  EXPECT_THAT(off_after(false, {at(150)}), ElementsAre(100, 150, 500));
  EXPECT_EQ(Decisions({}, facts).table()->find_match("waits")->period.until, at(400));
}

}  // namespace
}  // namespace lockstep::test
