#include "core/control/control.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "core/base/host_name.h"
#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using ::testing::ElementsAreArray;

ControlRecord revocation_of(const std::string& name) {
  return ControlRecord::revocation(test_authority(), name, kTestDate);
}

ControlRecord latency_of(Duration latency) {
  return {.kind = RecordKind::kLatency, .latency = latency};
}

/// Gives "cup" to `holder` and to enough others to fill about that many pages.
std::vector<ControlRecord> table_for(const std::string& holder, size_t pages, UtcTime version) {
  Rights rights{.grants = {{"cup", {holder}}}};
  for (size_t other = 0; other < (pages - 1) * 71; ++other) {
    rights.grants[0].holders.push_back(fmt::format("edge-{:07}", other));
  }
  return rights.sign(test_authority(), version);
}

class ControlTest : public ::testing::Test {
 protected:
  ControlTest() {
    relay->dialling = {source.address, standby.address};
    edge.dialling = {relay->address};
    network.run_for(1s);
  }

  void restart_relay() {
    const Address address = relay->address;
    relay.emplace(network, test_credentials("relay", Role::kRelay), address);
  }

  TestNetwork network;
  Member source{network, "source", Role::kSource};
  Member standby{network, "standby", Role::kSource};
  std::optional<Member> relay{std::in_place, network, "relay"};
  Member edge{network, "edge", Role::kEdge};
};

TEST_F(ControlTest, ControlsReachTheEdgeAreLoggedAndCanBeUndone) {
  source.issue({.kind = RecordKind::kPin, .subject = "edge", .argument = "north"});
  source.issue({.kind = RecordKind::kBan, .subject = "south"});
  source.issue(latency_of(1500ms));
  source.issue({.kind = RecordKind::kOffAir});
  network.run_for(100ms);
  EXPECT_EQ(edge.policy.pinned_to, node_id("north"));
  EXPECT_EQ(relay->policy.pinned_to, std::nullopt);
  EXPECT_THAT(edge.policy.banned, ElementsAreArray(ids_with_key_of("south")));
  EXPECT_EQ(standby.policy.latency, 1500ms);
  EXPECT_TRUE(edge.policy.off_air);
  EXPECT_EQ(edge.count_events("control"), 4);

  // From the other source, whose date is a year behind.
  standby.issue({.kind = RecordKind::kOffAir, .in_force = false}, kTestDate - (24h * 365));
  network.run_for(100ms);
  EXPECT_FALSE(edge.policy.off_air);
  EXPECT_FALSE(source.policy.off_air);
}

TEST_F(ControlTest, AFilesTableIsNotPassedOnUntilTheNodeHasCaughtUp) {
  for (const ControlRecord& page : table_for("granted", 3, kTestDate)) source.issue(page);
  network.run_for(1s);
  restart_relay();
  std::optional<bool> knew_of_grant;
  ASSERT_TRUE(
      relay->control.presume(network.now, table_for("filed", 1, kTestDate + 1h), [&](LocalTime) {
        knew_of_grant = relay->control.rights_pages().front().version == kTestDate;
      }));
  EXPECT_TRUE(allows(*relay, "filed"));
  EXPECT_FALSE(allows(*relay, "granted"));
  relay->dialling = {source.address};
  network.run_for(5s);
  EXPECT_EQ(knew_of_grant, true);
  for (const Member* member : {&source, &*relay, &edge}) {
    EXPECT_TRUE(allows(*member, "granted"));
    EXPECT_FALSE(allows(*member, "filed"));
  }
}

TEST_F(ControlTest, AFilesTableReachesASetThatHasNone) {
  restart_relay();
  const std::vector<ControlRecord> filed = table_for("filed", 1, kTestDate);
  ASSERT_TRUE(
      relay->control.presume(network.now, filed, [&](LocalTime) { relay->issue(filed.front()); }));
  relay->dialling = {source.address};
  network.run_for(3s);
  EXPECT_TRUE(allows(source, "filed"));
  EXPECT_FALSE(allows(source, "other"));
}

TEST_F(ControlTest, IsSilentWhileAllAgree) {
  network.run_for(10s);
  EXPECT_EQ(relay->control_messages, 2) << "each source asks once, as it starts";
  source.issue(latency_of(1s));
  network.run_for(2s);
  EXPECT_EQ(source.control.peers_behind(), 0);
  relay->control_messages = 0;
  network.run_for(60s);
  EXPECT_EQ(relay->control_messages, 0);
}

TEST_F(ControlTest, OnlyASourceControls) {
  EXPECT_THROW(relay->issue(latency_of(1s)), std::runtime_error);
  ControlRecord forged = latency_of(1s);
  forged.sign_as(edge.links.credentials());
  edge.links.send(network.now, relay->id(), encode_message(std::uint8_t{0x53}, forged));
  network.run_for(1s);
  EXPECT_EQ(relay->count_events("control_refused"), 1);
  EXPECT_EQ(relay->policy.latency, std::nullopt);
  EXPECT_THROW(source.issue(ControlRecord::revocation({"cup", seed_of("x")}, "edge", kTestDate)),
               std::runtime_error);
}

TEST_F(ControlTest, AnOldControlCannotBeReplayed) {
  source.issue(latency_of(1s));
  const Bytes old = source.control.take_unsaved().value();
  source.issue(latency_of(2s));
  network.run_for(1s);
  const ControlRecord replayed = decode<std::vector<ControlRecord>>(old).value().at(0);
  edge.links.send(network.now, relay->id(), encode_message(std::uint8_t{0x53}, replayed));
  network.run_for(1s);
  EXPECT_EQ(relay->policy.latency, 2s);
}

TEST_F(ControlTest, RevocationSurvivesARestartWithOrWithoutTheDisk) {
  source.issue(revocation_of("edge"));
  network.run_for(100ms);
  EXPECT_EQ(relay->links.find(edge.id()), nullptr);

  const Bytes saved = relay->control.take_unsaved().value();
  restart_relay();
  relay->control.restore(network.now, saved);
  network.run_for(10s);
  EXPECT_EQ(relay->ups, 0);
  EXPECT_GT(relay->links.counters().handshakes_refused, 0);

  restart_relay();
  relay->dialling = {source.address};
  network.run_for(1s);
  EXPECT_TRUE(relay->links.is_revoked(edge.links.credentials().certificate));
  EXPECT_EQ(relay->links.find(edge.id()), nullptr);
}

TEST_F(ControlTest, ControlsFallWithAStolenKeyButOutliveARenewedOne) {
  standby.issue(latency_of(20ms), UtcTime{kForever});
  source.issue({.kind = RecordKind::kBan, .subject = "south"});
  source.links.replace_credentials(network.now,
                                   test_credentials("source", Role::kSource, kTestDate + 1h));
  network.run_for(2s);
  edge.issue(revocation_of("standby"));
  edge.issue(revocation_of("source"));
  network.run_for(2s);
  for (const Member* member : {&source, &*relay, &edge}) {
    EXPECT_EQ(member->policy.latency, std::nullopt);
    EXPECT_THAT(member->policy.banned, ElementsAreArray(ids_with_key_of("south")));
  }
}

TEST_F(ControlTest, ControlsOutliveAKeyThatIsReplacedAndRevokedInOneStep) {
  for (int other = 0; other < 40; ++other) {
    source.issue({.kind = RecordKind::kBan, .subject = fmt::format("relay-{}", other)});
  }
  source.issue(latency_of(1500ms));
  source.links.replace_credentials(network.now,
                                   test_credentials("source", Role::kSource, kTestDate + 1h));
  source.issue(revocation_of("source"));
  EXPECT_EQ(source.policy.latency, 1500ms);
  network.run_for(10s);
  EXPECT_EQ(source.policy.latency, 1500ms);
  EXPECT_EQ(edge.policy.latency, 1500ms);
}

TEST_F(ControlTest, AnUndoneControlStaysUndoneWhenTheKeyThatUndidItIsRevoked) {
  source.issue(latency_of(2500ms));
  const Bytes old_disk = source.control.take_unsaved().value();
  network.run_for(1s);
  standby.issue({.kind = RecordKind::kLatency, .in_force = false}, kTestDate + 1s);
  network.run_for(1s);
  source.issue(revocation_of("standby"));
  network.run_for(1s);
  Member spare(network, "spare", Role::kEdge);
  spare.control.restore(network.now, old_disk);
  spare.dialling = {relay->address};
  network.run_for(5s);
  for (const Member* member : {&source, &edge, &spare})
    EXPECT_EQ(member->policy.latency, std::nullopt);
}

TEST_F(ControlTest, AControlForAllFeedsStaysUndoneWhenTheSourceThatUndidItIsRevoked) {
  for (ControlRecord control : {latency_of(3s), ControlRecord{.kind = RecordKind::kOffAir},
                                ControlRecord{.kind = RecordKind::kBan, .subject = "south"}}) {
    control.version = kTestDate - 1h;
    control.sign_as(test_authority());
    standby.issue(control);
    standby.issue({.kind = control.kind, .subject = control.subject, .in_force = false});
  }
  network.run_for(1s);
  source.issue(revocation_of("standby"));
  EXPECT_EQ(source.policy.latency, std::nullopt) << "even a moment of it would move every site";
  EXPECT_FALSE(source.policy.off_air);
  network.run_for(1s);
  for (const Member* member : {&source, &edge}) {
    EXPECT_EQ(member->policy.latency, std::nullopt);
    EXPECT_FALSE(member->policy.off_air);
    EXPECT_TRUE(member->policy.banned.empty());
  }
}

TEST_F(ControlTest, AControlForAllFeedsHoldsAgainWhenOneThatStoodInItsPlaceFalls) {
  ControlRecord for_all = latency_of(3s);
  for_all.version = kTestDate - 1h;
  for_all.sign_as(test_authority());
  standby.issue(for_all);
  standby.issue(latency_of(20ms));
  network.run_for(1s);
  source.issue(revocation_of("standby"));
  network.run_for(1s);
  EXPECT_EQ(edge.policy.latency, 3s);
}

/// A latency for all feeds has been undone by a source that no other has heard.
class UndoneControl : public ::testing::Test {
 protected:
  UndoneControl() {
    relay->dialling = {venue.address};
    network.run_for(1s);
    ControlRecord for_all = latency_of(3s);
    for_all.version = kTestDate - 1h;
    for_all.sign_as(test_authority());
    venue.issue(for_all);
    venue.issue({.kind = RecordKind::kLatency, .in_force = false}, kTestDate - 1min);
    network.run_for(1s);
  }

  void revoke_venue() {
    relay->issue(revocation_of("venue"));
    network.run_for(1s);
  }
  /// It fails if that would lead by any other latency than its file's.
  void expect_undone_at(Member& source) {
    source.dialling = {relay->address};
    for (int step = 0; step < 3000; ++step) {
      network.run_for(1ms);
      ASSERT_FALSE(source.control.may_lead() && source.policy.latency) << step;
    }
    EXPECT_EQ(relay->policy.latency, std::nullopt);
  }

  TestNetwork network;
  Member venue{network, "venue", Role::kSource};
  std::optional<Member> relay{std::in_place, network, "relay"};
};

TEST_F(UndoneControl, StaysUndoneAtASourceThatComesAfterTheRevocation) {
  revoke_venue();
  Member next(network, "next", Role::kSource);
  expect_undone_at(next);
}

TEST_F(UndoneControl, AlsoIfTheRelayHasRestartedAndTheSourceHasTheRevocationInItsFile) {
  revoke_venue();
  const Bytes saved = relay->control.take_unsaved().value();
  relay.emplace(network, "relay");
  relay->control.restore(network.now, saved);
  Member next(network, "next", Role::kSource);
  next.issue(revocation_of("venue"));
  network.run_for(1min);
  expect_undone_at(next);
}

TEST_F(UndoneControl, AlsoIfTheSourceIsRestartedBeforeItHearsAPeer) {
  revoke_venue();
  std::optional<Member> next{std::in_place, network, "next", Role::kSource};
  next->issue(revocation_of("venue"));
  Bytes saved;
  for (const char* other : {"one", "two"}) {
    next->issue(revocation_of(other));
    network.run_for(1min);
    saved = next->control.take_unsaved().value();
    next.emplace(network, "next", Role::kSource);
    next->control.restore(network.now, saved);
  }
  expect_undone_at(*next);
}

TEST_F(UndoneControl, AlsoIfTheSourceFirstReachesOnlyANewRelayWhichIsNotHeededForLonger) {
  revoke_venue();
  Member next(network, "next", Role::kSource);
  Member spare(network, "spare");
  const Rights plan{.hosts = {{"relay", Role::kRelay}, {"spare", Role::kRelay}}};
  next.issue(plan.sign(test_authority(), kTestDate).at(0));
  next.issue(revocation_of("venue"));
  next.issue({.kind = RecordKind::kOffAir}, kTestDate - 1h);
  next.dialling = {spare.address};
  network.run_for(1min);

  ControlRecord forged{.kind = RecordKind::kOffAir, .version = kTestDate - 1s, .in_force = false};
  forged.sign_as(venue.links.credentials());
  ASSERT_TRUE(spare.links.send(network.now, next.id(), encode_message(Undoings::kMessage, forged)));
  network.run_for(1s);
  EXPECT_TRUE(next.policy.off_air);
  expect_undone_at(next);
}

TEST_F(UndoneControl, AlsoIfTheSourceHearsOnlyARelayThatHasCaughtUpFromAnEdge) {
  std::optional<Member> edge{std::in_place, network, "edge", Role::kEdge};
  edge->dialling = {relay->address};
  network.run_for(1s);
  revoke_venue();
  relay.emplace(network, test_credentials("relay", Role::kRelay), edge->dialling[0]);
  relay->issue(revocation_of("venue"));
  ASSERT_TRUE(network.run_until([&] { return relay->policy.latency.has_value(); }, 1min));
  edge.reset();
  const Bytes saved = relay->control.take_unsaved().value();
  relay.emplace(network, "relay");
  relay->control.restore(network.now, saved);
  Member next(network, "next", Role::kSource);
  expect_undone_at(next);
}

TEST_F(UndoneControl, AlsoIfTheSourceHasLongHeardOnlyANewRelayAndNoPlanNamesTheOld) {
  revoke_venue();
  Member next(network, "next", Role::kSource);
  Member spare(network, "spare");
  next.issue(revocation_of("venue"));
  next.dialling = {spare.address};
  network.run_for(1min);
  spare.dialling = {relay->address};
  EXPECT_FALSE(network.run_until([&] { return next.policy.latency.has_value(); }, 10s));
  EXPECT_EQ(next.control.peers_behind(), 0);
  EXPECT_EQ(relay->policy.latency, std::nullopt);
}

TEST_F(UndoneControl, AlsoIfPacketsAreLostOnTheWayToSuchARelay) {
  revoke_venue();
  const Bytes saved = relay->control.take_unsaved().value();
  for (const double loss : {0.05, 0.1, 0.3}) {
    int returned = 0;
    for (std::uint64_t seed = 1; seed <= 50; ++seed) {
      TestNetwork lossy(seed);
      Member old(lossy, "relay");
      Member next(lossy, "next", Role::kSource);
      Member spare(lossy, "spare");
      old.control.restore(lossy.now, saved);
      next.issue(revocation_of("venue"));
      next.dialling = {spare.address};
      lossy.run_for(15s);
      lossy.loss = loss;
      spare.dialling = {old.address};
      returned += lossy.run_until([&] { return next.policy.latency.has_value(); }, 20s) ? 1 : 0;
      EXPECT_EQ(old.policy.latency, std::nullopt) << loss << ' ' << seed;
      EXPECT_EQ(spare.control.peers_behind(), 0) << loss << ' ' << seed;
    }
    EXPECT_EQ(returned, 0) << loss;
  }
}

TEST_F(UndoneControl, APeerThatTakesNoEscortStillComesToAgree) {
  revoke_venue();
  Member older(network, "older");
  older.ignored_type = Undoings::kEscortMessage;
  older.dialling = {relay->address};
  EXPECT_TRUE(network.run_until([&] { return older.policy.latency.has_value(); }, 1500ms));
}

TEST_F(UndoneControl, AlsoIfTheSourceHearsOnlyARelayThatWasDownForTheUndoing) {
  revoke_venue();
  const Address informed = relay->address;
  Member returned(network, "returned");
  ControlRecord for_all = latency_of(3s);
  for_all.version = kTestDate - 1h;
  for_all.sign_as(test_authority());
  returned.issue(for_all);
  returned.issue(revocation_of("venue"));
  returned.dialling = {informed};
  network.run_for(1min);
  Member next(network, "next", Role::kSource);
  next.dialling = {returned.address};
  EXPECT_FALSE(network.run_until([&] { return next.policy.latency.has_value(); }, 10s));
  EXPECT_EQ(relay->policy.latency, std::nullopt);
}

TEST_F(UndoneControl, AlsoIfTheSourcesDateIsSlow) {
  revoke_venue();
  Member next(network, "next", Role::kSource);
  next.links.set_date(network.now, kTestDate - 2h);
  next.issue(revocation_of("venue"));
  expect_undone_at(next);
}

TEST(UndoneInManyFeeds, TheControlComesWithEveryUndoing) {
  std::vector<std::string> feeds;
  feeds.reserve(64);
  for (int feed = 0; feed < 64; ++feed)
    feeds.push_back(fmt::format("{:a>{}}", feed, kMaxNameBytes));
  const std::string name(kMaxNameBytes, 'v');
  const Credentials venue =
      test_authority().admit_source(name, feeds, seed_of(name), kTestDate, kTestDate + 24h);
  ControlRecord pin{
      .kind = RecordKind::kPin, .subject = name, .version = kTestDate - 1h, .argument = name};
  pin.sign_as(test_credentials('@' + name.substr(1), Role::kEdge));
  std::vector<ControlRecord> disk{pin, revocation_of(name)};
  for (const std::string& feed : feeds) {
    disk.push_back({.kind = pin.kind, .subject = name, .version = kTestDate, .in_force = false});
    disk.back().sign_as(venue.for_feed(feed).value());
  }
  TestNetwork network;
  Member relay(network, "relay");
  Member emptied(network, "emptied");
  relay.control.restore(network.now, encode(disk));
  emptied.issue(revocation_of(name));
  emptied.dialling = {relay.address};
  ASSERT_TRUE(network.run_until([&] { return emptied.control.holds(pin); }, 10s));
  const auto stored = decode<std::vector<ControlRecord>>(emptied.control.take_unsaved().value());
  EXPECT_EQ(std::ranges::count(stored.value(), false, &ControlRecord::in_force), 64);
}

TEST_F(ControlTest, ARevocationThatIsDatedAheadLetsItsKeyUndoNoNewControl) {
  source.links.set_date(network.now, kTestDate);
  source.issue(ControlRecord::revocation(test_authority(), "standby", kTestDate + 24h));
  network.run_for(11s);
  Undoings::Escort escort{
      latency_of(2s),
      {.kind = RecordKind::kLatency, .version = kTestDate + 11s, .in_force = false},
      1};
  escort.control.version = kTestDate + 10s;
  escort.control.sign_as(test_authority());
  escort.undoing.sign_as(standby.links.credentials());
  ASSERT_TRUE(relay->links.send(network.now, source.id(),
                                encode_message(Undoings::kEscortMessage, escort)));
  network.run_for(1s);
  EXPECT_EQ(source.policy.latency, 2s);
}

TEST_F(ControlTest, ARevokedKeyUndoesNothingHeldOrOrderedSinceByComingWithAControl) {
  const auto signed_by = [](const auto& key, ControlRecord record, UtcTime date) {
    record.version = date;
    record.sign_as(key);
    return record;
  };
  const auto forge = [&](const ControlRecord& control, UtcTime date) {
    const ControlRecord undoing =
        signed_by(standby.links.credentials(), {.kind = control.kind, .in_force = false}, date);
    const Bytes message =
        encode_message(Undoings::kEscortMessage, Undoings::Escort{control, undoing, 1});
    ASSERT_TRUE(relay->links.send(network.now, source.id(), message));
    ASSERT_TRUE(edge.links.send(network.now, relay->id(), message));
    network.run_for(1s);
  };
  const ControlRecord held = signed_by(test_authority(), latency_of(2s), kTestDate - 1h);
  source.issue(held);
  source.issue(revocation_of("standby"));
  network.run_for(11s);
  forge(held, kTestDate - 1s);
  forge(signed_by(standby.links.credentials(), latency_of(1s), kTestDate - 2s), kTestDate - 1s);
  forge(signed_by(source.links.credentials(), latency_of(1s), kTestDate - 2h), kTestDate - 1s);
  ControlRecord unsigned_control = held;
  unsigned_control.version += 1s;
  forge(unsigned_control, kTestDate - 1s);
  forge(signed_by(test_authority(), {.kind = RecordKind::kOffAir}, kTestDate + 1s), kTestDate + 2s);
  Member next(network, "next", Role::kSource);
  next.dialling = {relay->address};
  network.run_for(2s);
  for (const Member* member : {&source, &next}) {
    EXPECT_EQ(member->policy.latency, 2s);
    EXPECT_TRUE(member->policy.off_air);
  }
}

TEST_F(UndoneControl, AlsoIfTheRevokedSourceHadGivenAnotherSince) {
  Member standby(network, "standby", Role::kSource);
  expect_undone_at(standby);
  venue.issue(latency_of(2s), kTestDate - 1s);
  network.run_for(1s);
  standby.issue(revocation_of("venue"));
  expect_undone_at(standby);
}

TEST_F(UndoneControl, AlsoIfTheAdmittingKeyUndidItAndARevokedOperatorHadGivenAnotherSince) {
  venue.issue(latency_of(2s), kTestDate - 3s);
  ControlRecord undoing{.kind = RecordKind::kLatency, .version = kTestDate - 2s, .in_force = false};
  undoing.sign_as(test_authority());
  venue.issue(undoing);
  ControlRecord hers = latency_of(4s);
  hers.version = kTestDate - 1s;
  hers.sign_as(test_credentials("@alice", Role::kEdge));
  venue.issue(hers);
  venue.issue(revocation_of("@alice"));
  expect_undone_at(venue);
}

TEST_F(UndoneControl, MayBeGivenAgainAtARelayWhoseDateIsSlow) {
  revoke_venue();
  ControlRecord again = latency_of(2s);
  again.version = relay->control.version_for(again, kTestDate - 2min);
  again.sign_as(test_authority());
  relay->issue(again);
  Member next(network, "next", Role::kSource);
  next.dialling = {relay->address};
  network.run_for(3s);
  EXPECT_EQ(next.policy.latency, 2s);
}

TEST_F(UndoneControl, MayBeGivenAgain) {
  revoke_venue();
  ControlRecord again = latency_of(2s);
  again.version = kTestDate + 1s;
  again.sign_as(test_authority());
  relay->issue(again);
  Member next(network, "next", Role::kSource);
  next.dialling = {relay->address};
  network.run_for(3s);
  EXPECT_EQ(next.policy.latency, 2s);
}

TEST_F(ControlTest, ARevokedKeyUndoesNothingAfterwardsWhateverDateItSigns) {
  source.issue(latency_of(2s), kTestDate - 1h);
  source.issue(revocation_of("standby"));
  const auto forge = [&](Member& to, UtcTime date) {
    ControlRecord undoing{.kind = RecordKind::kLatency, .version = date, .in_force = false};
    undoing.sign_as(standby.links.credentials());
    ASSERT_TRUE(
        relay->links.send(network.now, to.id(), encode_message(Undoings::kMessage, undoing)));
    network.run_for(1s);
    EXPECT_EQ(to.policy.latency, 2s);
  };
  forge(source, kTestDate + 1s);
  std::ignore = source.control.take_unsaved();
  network.run_for(10s);
  forge(source, kTestDate - 1s);

  Member restarted(network, "restarted", Role::kSource);
  restarted.control.restore(network.now, source.control.take_unsaved().value());
  restarted.dialling = {relay->address};
  network.run_for(1s);
  forge(restarted, kTestDate - 1s);
}

TEST_F(ControlTest, AControlForAllFeedsReplacesEachFeedsOwnOrIsRefused) {
  source.issue(latency_of(2500ms), kTestDate + 2min);
  network.run_for(1s);
  ControlRecord for_all = latency_of(800ms);
  for_all.version = kTestDate;
  for_all.sign_as(test_authority());
  EXPECT_THROW(relay->issue(for_all), std::runtime_error);
  for_all.version = relay->control.version_for(for_all, kTestDate);
  for_all.sign_as(test_authority());
  relay->issue(for_all);
  network.run_for(1s);
  EXPECT_EQ(edge.policy.latency, 800ms);
  EXPECT_EQ(edge.control.listing(), "the latency is 800 ms\n");
  EXPECT_TRUE(relay->control.holds(for_all));

  source.issue({.kind = RecordKind::kLatency, .in_force = false});
  network.run_for(1s);
  EXPECT_EQ(edge.control.listing(), "the latency is 800 ms in all feeds but cup\n");
  EXPECT_FALSE(relay->control.holds(for_all));
}

TEST_F(ControlTest, TwoFullSetsComeToHoldEachOthersRevocations) {
  Member apart(network, "apart");
  for (size_t i = 0; i < RecordSet::kCapacity; ++i) source.issue(revocation_of(std::to_string(i)));
  apart.issue(revocation_of("thief"));
  apart.dialling = {source.address};
  network.run_for(30s);
  EXPECT_EQ(apart.control.listing(), source.control.listing());
  EXPECT_TRUE(edge.links.is_revoked(test_credentials("thief", Role::kEdge).certificate));
}

TEST_F(ControlTest, AFullSetIsRelearnedAndOneMoreIsRefused) {
  for (size_t i = 0; i < RecordSet::kCapacity; ++i) source.issue(revocation_of(std::to_string(i)));
  EXPECT_THROW(source.issue(revocation_of("one-more")), std::runtime_error);
  network.run_for(30s);
  EXPECT_EQ(edge.control.listing(), source.control.listing());
}

TEST_F(ControlTest, PartOfTheFirstTableAllowsNothingAnywhere) {
  const std::vector<ControlRecord> pages = table_for("edge", 5, kTestDate);
  for (const ControlRecord& page : std::span(pages).subspan(1)) source.issue(page);
  restart_relay();
  relay->dialling = {source.address};
  network.run_for(2s);
  EXPECT_FALSE(allows(source, "stranger") || allows(*relay, "stranger"));
  EXPECT_THROW(std::ignore = relay->control.rights_pages(), std::runtime_error);
  source.issue(pages[0]);
  network.run_for(1s);
  EXPECT_TRUE(allows(*relay, "edge"));
  EXPECT_FALSE(allows(*relay, "stranger"));
}

TEST(HalfSpreadTables, TheLatestWholeOneStandsInAnyOrderAndAfterARestart) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    std::vector<ControlRecord> records{revocation_of("thief")};
    std::optional<int> latest_whole;
    for (int table = 0; table < 4; ++table) {
      auto pages =
          table_for(fmt::format("h{}", table), 2 + random.below(5), kTestDate + table * 1s);
      if (random.below(2) == 0) {
        pages.erase(pages.begin() + static_cast<std::ptrdiff_t>(random.below(pages.size())));
      } else {
        latest_whole = table;
      }
      records.insert(records.end(), pages.begin(), pages.end());
    }
    for (size_t left = records.size(); left > 1; --left) {
      std::swap(records[left - 1], records[random.below(left)]);
    }
    TestNetwork network;
    Member north(network, "north");
    Member south(network, "south");
    Member newcomer(network, "newcomer");
    Member restarted(network, "restarted");
    south.dialling = newcomer.dialling = {north.address};
    for (const ControlRecord& record : records)
      (random.below(2) == 0 ? north : south).issue(record);
    network.run_for(3s);
    restarted.control.restore(network.now, south.control.take_unsaved().value());
    EXPECT_EQ(north.control.peers_behind(), 0) << seed;
    for (const Member* server : {&north, &south, &newcomer, &restarted}) {
      for (int table = 0; table < 4; ++table) {
        EXPECT_EQ(allows(*server, fmt::format("h{}", table)), table == latest_whole) << seed;
      }
      EXPECT_TRUE(server->links.is_revoked(test_credentials("thief", Role::kEdge).certificate));
    }
  }
}

std::vector<ControlRecord> part_for(const Member& host, const std::string& text, UtcTime version,
                                    const Signer& signer = test_authority()) {
  return seal_part(bytes_of(text), host.links.credentials().certificate, seed_of(text), signer,
                   version);
}

std::string part_at(const Member& host) {
  const std::optional<SealedPart> part = host.control.own_part();
  return part ? std::string(text_of(part->open(host.links.credentials()).value())) : "";
}

TEST_F(ControlTest, APartOpensOnlyAtItsHostAndOnlyWithItsTable) {
  std::string last_applied;
  for (const size_t size : {3000, 10, 2000}) {
    const UtcTime version = kTestDate + network.now.time_since_epoch();
    const std::string text(size, 'x');
    for (const Member* host : {&edge, &standby}) {
      for (const ControlRecord& page : part_for(*host, text, version)) source.issue(page);
    }
    network.run_for(1s);
    EXPECT_EQ(part_at(edge), std::exchange(last_applied, text));
    source.issue(table_for("edge", 1, version + 1ms).at(0));
    network.run_for(1s);
    EXPECT_EQ(part_at(edge), "") << "a grant completes no plan that was handed in only partly";
    source.issue(Rights{.applied_at = version}.sign(test_authority(), version + 2ms).at(0));
    network.run_for(1s);
    EXPECT_EQ(part_at(edge), text);
    EXPECT_EQ(standby.control.own_part().value().open(relay->links.credentials()), std::nullopt);
  }
  EXPECT_EQ(text_of(edge.control.take_unsaved().value()).find("standby/"), std::string::npos);
  relay->control_messages = 0;
  network.run_for(60s);
  EXPECT_EQ(relay->control_messages, 0);
}

TEST_F(ControlTest, PlansThatWereCutShortLeaveTheLastWholeOneForAHostWithAnEmptyDisk) {
  const std::string good(2000, 'g');
  for (const ControlRecord& page : part_for(edge, good, kTestDate)) source.issue(page);
  source.issue(Rights{.applied_at = kTestDate}.sign(test_authority(), kTestDate).at(0));
  size_t stored = 0;
  for (const Duration later : {1s, 2s, 3s}) {
    for (const ControlRecord& page : part_for(edge, "aborted", kTestDate + later))
      source.issue(page);
    const size_t bytes = source.control.take_unsaved().value().size();
    EXPECT_EQ(bytes, stored = stored == 0 ? bytes : stored) << "they do not pile up";
  }
  network.run_for(1s);
  restart_relay();
  relay->dialling = {source.address};
  network.run_for(2s);
  Member emptied(network, "spare", Role::kEdge);
  emptied.dialling = {relay->address};
  for (const ControlRecord& page : part_for(emptied, good, kTestDate)) standby.issue(page);
  for (const ControlRecord& page : part_for(emptied, "aborted", kTestDate + 3s)) source.issue(page);
  relay->dialling = {source.address, standby.address};
  network.run_for(3s);
  EXPECT_EQ(part_at(edge), good);
  EXPECT_EQ(part_at(emptied), good);
  EXPECT_EQ(relay->control.peers_behind(), 0);
}

TEST_F(ControlTest, TheOwnersLastWholePlanOutlastsThatOfAnOperatorWhoIsRevoked) {
  const Credentials alice = test_credentials("@alice", Role::kEdge);
  Member late(network, "late", Role::kEdge);
  const auto sign_next = [&](const Signer& signer, UtcTime applied_at) {
    source.issue(Rights{.applied_at = applied_at}
                     .sign_after(source.control.rights_pages(), signer, applied_at)
                     .at(0));
  };
  source.issue(part_for(late, "owner's", kTestDate).at(0));
  sign_next(test_authority(), kTestDate);
  source.issue(part_for(late, "aborted", kTestDate + 1s).at(0));
  source.issue(part_for(late, "alice's", kTestDate + 2s, alice).at(0));
  sign_next(alice, kTestDate + 2s);
  late.dialling = {relay->address};
  network.run_for(2s);
  EXPECT_EQ(part_at(late), "alice's");
  sign_next(test_authority(), kTestDate + 2s);
  source.issue(revocation_of("@alice"));
  network.run_for(1s);
  EXPECT_EQ(part_at(late), "owner's");
}

TEST_F(ControlTest, ASourceThatWasAwayLearnsOfItsRevocationFromWhoeverRefusesIt) {
  for (const bool it_calls : {true, false}) {
    const std::string name = it_calls ? "caller" : "called";
    source.issue(revocation_of(name));
    network.run_for(1s);
    Member away(network, name, Role::kSource);
    Member emptied(network, "emptied", Role::kEdge);
    emptied.dialling = {away.address};
    (it_calls ? away : *relay).dialling.push_back(it_calls ? relay->address : away.address);
    network.run_for(2s);
    EXPECT_FALSE(away.control.may_lead());
    EXPECT_TRUE(emptied.links.is_revoked(away.links.credentials().certificate));
  }
}

TEST_F(ControlTest, AHostWhoseKeyHasExpiredIsSentTheOwnersLastWholePartAndNoLink) {
  Member old(network, test_credentials("old", Role::kEdge, kTestDate - (24h * 400)));
  const std::string renewal(2000, 'r');
  for (const ControlRecord& page : part_for(old, renewal, kTestDate)) source.issue(page);
  source.issue(Rights{.applied_at = kTestDate}.sign(test_authority(), kTestDate).at(0));
  source.issue(part_for(old, "aborted", kTestDate + 1s).at(0));
  relay->links.set_date(network.now, kTestDate);
  network.run_for(1s);
  old.dialling = {relay->address};
  network.run_for(2s);
  EXPECT_EQ(relay->links.find(old.id()), nullptr);
  EXPECT_EQ(part_at(old), renewal);
}

TEST_F(ControlTest, ANoticeBringsNothingButWhatTheAdmittingKeySaysOfThisNode) {
  ControlRecord forged = revocation_of("edge");
  forged.version += 1s;
  for (const ControlRecord& record :
       {forged, revocation_of("relay"),
        part_for(edge, "hers", kTestDate, test_credentials("@alice", Role::kEdge)).at(0)}) {
    edge.control.handle_notice(network.now, encode(record));
  }
  edge.control.handle_notice(network.now, Bytes(40, 0xff));
  EXPECT_EQ(edge.control.take_unsaved(), std::nullopt);
}

TEST_F(ControlTest, IsUpToDateOnlyWithEverySourceAndRelayOfThePlan) {
  Rights table{
      .hosts = {{"source", Role::kSource}, {"standby", Role::kSource}, {"relay", Role::kRelay}}};
  source.issue(table.sign(test_authority(), kTestDate).at(0));
  network.run_for(1s);
  EXPECT_TRUE(relay->control.is_up_to_date(network.now));
  EXPECT_FALSE(standby.control.is_up_to_date(network.now)) << "it has no link to the source";
  Rights larger = table;
  larger.hosts.push_back({"cut-off", Role::kRelay});
  source.issue(larger.sign(test_authority(), kTestDate + 1s).at(0));
  network.run_for(1s);
  EXPECT_FALSE(relay->control.is_up_to_date(network.now));

  Member lone(network, "source", Role::kSource);
  table.hosts.erase(table.hosts.begin() + 1);
  lone.issue(table.sign(test_authority(), kTestDate).at(0));
  EXPECT_FALSE(lone.control.is_up_to_date(network.now));
}

TEST_F(ControlTest, WaitsForNoRelayWhoseKeyWasRevokedAfterThePlanWasMade) {
  Rights table{.hosts = {{"source", Role::kSource}, {"gone", Role::kRelay}}};
  table.planned_at = kTestDate + 1h;
  source.issue(table.sign(test_authority(), kTestDate).at(0));
  source.issue(revocation_of("gone"));
  network.run_for(1s);
  EXPECT_FALSE(relay->control.is_up_to_date(network.now)) << "the plan gave it a newer key";
  source.issue(ControlRecord::revocation(test_authority(), "gone", kTestDate + 2h));
  network.run_for(1s);
  EXPECT_TRUE(relay->control.is_up_to_date(network.now));
}

TEST_F(ControlTest, NorForOneThatALaterPlanLeftWithThatKey) {
  Rights table{.hosts = {{"source", Role::kSource}, {"gone", Role::kRelay}}};
  source.issue(revocation_of("gone"));
  for (const UtcTime issued : {kTestDate, kTestDate + 1s}) {
    table.applied_at = issued + 1h;
    table.server_keys = {{"gone", issued}};
    source.issue(table.sign(test_authority(), table.applied_at).at(0));
    network.run_for(1s);
    EXPECT_EQ(relay->control.is_up_to_date(network.now), issued == kTestDate);
  }
}

TEST_F(ControlTest, IsHeardByASourceOnlyOnceOneAnswersAfterItHasDoubted) {
  for (const bool is_cut : {false, true}) {
    // Only one way, so the relay goes on hearing the sources.
    network.tamper = [&](const Datagram& sent) { return !is_cut || sent.from != relay->address; };
    relay->control.doubt_peers(network.now);
    EXPECT_FALSE(relay->control.is_heard_by_source(network.now, true));
    network.run_for(500ms);
    EXPECT_TRUE(relay->control.agrees_with_source(true));
    EXPECT_EQ(relay->control.is_heard_by_source(network.now, true), !is_cut);
  }
}

TEST(LoneSource, GetsItsPartBackFromAnEdge) {
  TestNetwork network;
  std::optional<Member> source{std::in_place, network, "source", Role::kSource};
  Member edge(network, "edge", Role::kEdge);
  edge.dialling = {source->address};
  network.run_for(1s);
  for (const Member* host : {&*source, &edge})
    source->issue(part_for(*host, "new", kTestDate).at(0));
  source->issue(Rights{.applied_at = kTestDate}.sign(test_authority(), kTestDate).at(0));
  network.run_for(1s);
  source.emplace(network, test_credentials("source", Role::kSource), edge.dialling[0]);
  network.run_for(10s);
  EXPECT_EQ(part_at(*source), "new");
  source->control_messages = 0;
  network.run_for(60s);
  EXPECT_EQ(source->control_messages, 0);
}

TEST_F(ControlTest, AnOperatorSignsRightsUntilExpiredOrRevokedAndNothingOpensThen) {
  const Credentials alice = test_credentials("@alice", Role::kEdge);
  const Rights rights{.grants = {{"cup", {"edge"}}}};
  ControlRecord revocation = revocation_of("edge");
  revocation.sign_as(alice);
  for (const ControlRecord& forbidden :
       {revocation, rights.sign(alice, alice.certificate.expires + 1s).at(0)}) {
    EXPECT_THROW(source.issue(forbidden), std::runtime_error);
  }
  EXPECT_FALSE(rights.sign(edge.links.credentials(), kTestDate).at(0).is_genuine(alice));
  EXPECT_FALSE(rights.sign(source.links.credentials(), kTestDate).at(0).is_genuine(alice));

  source.issue(rights.sign(alice, alice.certificate.expires).at(0));
  source.issue(revocation_of("@alice"));
  restart_relay();
  relay->dialling = {source.address};
  network.run_for(1s);
  EXPECT_TRUE(allows(source, "edge"));
  EXPECT_FALSE(allows(source, "stranger") || allows(*relay, "stranger"));
  source.issue(table_for("other", 1, kTestDate).at(0));
  network.run_for(1s);
  EXPECT_TRUE(allows(source, "other") && allows(*relay, "other"));
}

TEST_F(ControlTest, AChangeThatOverrulesOneThatItCrossedWithNamesTheLoser) {
  const auto first = table_for("edge", 1, kTestDate);
  source.issue(first.at(0));
  network.run_for(1s);
  network.loss = 1;
  const Credentials alice = test_credentials("@alice", Role::kEdge);
  standby.issue(Rights{.grants = {{"cup", {"a"}}}}.sign_after(first, alice, kTestDate + 1s).at(0));
  source.issue(Rights{.grants = {{"cup", {"b"}}}}
                   .sign_after(first, test_authority(), kTestDate + 2s, Rights::Others::kOverruled)
                   .at(0));
  network.run_for(1s);
  network.tamper = [&](Datagram& datagram) {
    if (datagram.from == standby.address) datagram.delay += 500ms;
    return true;
  };
  network.loss = 0;
  network.run_for(5s);
  EXPECT_TRUE(allows(standby, "b") && !allows(standby, "a") && allows(*relay, "b"));
  EXPECT_THAT(standby.control.lost_change(network.now).value_or(""),
              testing::StartsWith("the change by @alice"));
  EXPECT_EQ(source.control.lost_change(network.now), std::nullopt);
}

TEST_F(ControlTest, AFeedIsOffAirBetweenItsMatchesUnlessAnOperatorHasSinceSaidOtherwise) {
  const Rights table{.matches = {{"first", {"cup"}, {kTestDate + 1h, kTestDate + 3h}},
                                 {"second", {"cup"}, {kTestDate + 5h, kTestDate + 7h}}}};
  source.issue(table.sign(test_authority(), kTestDate).at(0));
  const auto day = [&](const std::string& feed, int from_hour) {
    std::string hours;
    for (int hour = from_hour; hour < 8; ++hour) {
      hours += source.control.policy_for(feed, kTestDate + (hour * 1h) + 30min).off_air ? '.' : '#';
    }
    return hours;
  };
  EXPECT_EQ(day("cup", 0), ".##..##.");
  EXPECT_EQ(day("studio", 0), "########");
  source.issue({.kind = RecordKind::kOffAir}, kTestDate + 2h);
  EXPECT_EQ(day("cup", 2), "...##.");
  for (const Duration hour : {2h, 5h}) {
    const std::string lines = source.control.listing([&](const auto&) { return kTestDate + hour; });
    EXPECT_EQ(lines.starts_with("the feed is off air"), hour == 2h);
  }
  source.issue({.kind = RecordKind::kOffAir, .in_force = false}, kTestDate + 4h);
  EXPECT_EQ(day("cup", 4), "###.");
}

TEST_F(ControlTest, WhatPlaysOnAfterAMatchMayBeExtraTimeIfAnOperatorPutThatOneOnAir) {
  const Rights table{.matches = {{"first", {"cup"}, {kTestDate + 1h, kTestDate + 3h}},
                                 {"second", {"cup"}, {kTestDate + 5h, kTestDate + 7h}}}};
  source.issue(table.sign(test_authority(), kTestDate).at(0));
  const auto rests = [&](Duration at) {
    return source.control.is_between_matches("cup", kTestDate + at);
  };
  EXPECT_TRUE(rests(30min));
  EXPECT_FALSE(rests(2h));
  source.issue({.kind = RecordKind::kOffAir, .in_force = false}, kTestDate + 50min);
  EXPECT_TRUE(rests(4h));
  source.issue({.kind = RecordKind::kOffAir, .in_force = false}, kTestDate + 170min);
  EXPECT_FALSE(rests(4h));
  EXPECT_TRUE(rests(8h));
  source.issue({.kind = RecordKind::kOffAir}, kTestDate + 210min);
  EXPECT_TRUE(rests(4h));
}

TEST_F(ControlTest, OnlyARightThatRunsOutWithItsMatchLeavesViewersTheEnd) {
  const Rights::Match match{"final", {"cup"}, {kTestDate + 1h, kTestDate + 3h}};
  const auto sees_it_out = [&](Period right, UtcTime date) {
    const Rights table{.grants = {{"cup", {"edge"}, right}}, .matches = {match}};
    edge.issue(table.sign_after(edge.control.rights_pages(), test_authority(), kTestDate).at(0));
    edge.control.note_latency("cup", 1200ms);
    return edge.control.has_seen_match_out("cup", date);
  };
  EXPECT_TRUE(sees_it_out(match.right(), match.period.until + 1400ms));
  EXPECT_FALSE(sees_it_out({.until = kTestDate + 2h}, kTestDate + 2h));
  EXPECT_FALSE(sees_it_out({.until = kTestDate}, match.period.until + 1400ms));
}

TEST_F(ControlTest, OneHostsFastDateDatesNoControl) {
  Member fast(network, "fast");
  const UtcTime wrong = kTestDate + 24h;
  EXPECT_THROW(std::ignore = fast.control.date_for_controls(network.now, {}, wrong),
               std::runtime_error);
  edge.links.set_host_date(network.now, kTestDate);
  fast.dialling = {edge.address};
  network.run_for(1s);
  EXPECT_LT(fast.control.date_for_controls(network.now, {}, wrong), kTestDate + 2s);
}

class PlanAtScale : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(Relays, PlanAtScale, testing::Values(2, 49));

TEST_P(PlanAtScale, EachOfAThousandHostsHasItsPartWithinSeconds) {
  const size_t relays = GetParam();
  TestNetwork network;
  network.one_way = 100ms;
  network.loss = 0.05;
  std::deque<Member> members;
  members.emplace_back(network, "source", Role::kSource);
  Rights rights = Rights::open_to_all();
  rights.applied_at = kTestDate;
  for (size_t i = 1; i < 1000; ++i) {
    const bool is_relay = i <= relays;
    const std::string name = fmt::format("host-number-{}", i);
    Member& host = members.emplace_back(network, name, is_relay ? Role::kRelay : Role::kEdge);
    rights.hosts.push_back({name});
    if (is_relay) host.dialling = {members[0].address};
    for (size_t other = 1; other <= std::min<size_t>(6, is_relay ? i - 1 : relays); ++other) {
      host.dialling.push_back(members[is_relay ? i - other : 1 + ((i + other) % relays)].address);
    }
  }
  network.run_for(5s);
  // At the pace of `lockstep apply`.
  const LocalTime start = network.now;
  const std::string text(900, 'x');
  for (size_t i = 0; i < members.size(); ++i) {
    for (const ControlRecord& page : part_for(members[i], text, kTestDate)) members[1].issue(page);
    if (i % 50 == 0) network.run_for(20ms);
  }
  network.run_for(200ms);
  for (const ControlRecord& page : rights.sign(test_authority(), kTestDate)) members[1].issue(page);
  const auto has_it = [](const Member& host) { return host.control.own_part().has_value(); };
  while (network.now < start + 60s && !std::ranges::all_of(members, has_it)) network.run_for(100ms);
  RecordProperty("seconds", fmt::to_string(to_seconds(network.now - start)));
  EXPECT_LE(network.now - start, 5s);
}

TEST(ControlAtScale, ALargeTableReachesAThousandEdgesBelowTwoRelaysWithinSeconds) {
  TestNetwork network;
  network.one_way = 50ms;
  network.loss = 0.03;
  std::deque<Member> members;
  members.emplace_back(network, "source", Role::kSource);
  for (const char* name : {"north", "south"}) {
    members.emplace_back(network, name).dialling = {members[0].address};
  }
  for (size_t i = 0; i < 1000; ++i) {
    members.emplace_back(network, fmt::format("n{}", i), Role::kEdge).dialling = {
        members[1].address, members[2].address};
  }
  network.run_for(5s);
  const std::vector<ControlRecord> pages = table_for("n1", 79, kTestDate);
  ASSERT_EQ(pages.size(), 79);
  for (const ControlRecord& page : pages) members[0].issue(page);
  Duration taken{};
  const auto has_it = [](const Member& member) { return member.control.table() != nullptr; };
  for (; taken < 200s && !std::ranges::all_of(members, has_it); taken += 100ms) {
    network.run_for(100ms);
  }
  RecordProperty("seconds", fmt::to_string(to_seconds(taken)));
  EXPECT_LE(taken, 5s);
}

TEST(ControlAtScale, ReachesAThousandNodesWithinSecondsOverBadPaths) {
  TestNetwork network;
  network.one_way = 190ms;
  network.loss = 0.1;
  std::deque<Member> members;
  members.emplace_back(network, "source", Role::kSource);
  for (size_t i = 1; i < 1000; ++i) {
    const bool is_relay = i <= 20;
    members.emplace_back(network, fmt::format("n{}", i), is_relay ? Role::kRelay : Role::kEdge)
        .dialling = {members[is_relay ? (i - 1) / 4 : 1 + (i % 20)].address};
  }
  network.run_for(2s);
  members[0].issue(revocation_of("thief"));
  const Certificate thief = test_credentials("thief", Role::kEdge).certificate;
  network.run_for(4s);
  EXPECT_TRUE(std::ranges::all_of(
      members, [&](const Member& member) { return member.links.is_revoked(thief); }));
}

}  // namespace
}  // namespace lockstep::test
