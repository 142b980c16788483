#include "app/console/orders.h"

#include <gmock/gmock.h>

#include "core/base/taker_name.h"
#include "core/control/hubs.h"
#include "core/control/overlay.h"
#include "core/control/switches.h"
#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The owner and a thief give the commands' own orders to a set in virtual time.
class Orders : public testing::Test, public MemberSet, public ServerDesk, public OrderChannel {
 public:
  DeskAnswer ask(DeskRequest request) override {
    return MemberSet::ask(*visited, std::move(request));
  }
  std::string ask_beside(Verb /*verb*/, const DeskRequest& /*request*/) override { return {}; }
  std::string check_latency(const DeskRequest& order) override {
    return disobedience_seen_at(*this, client, order);
  }
  DeskAnswer decide(const DeskRequest& /*request*/, const Drafter& draft) override {
    DeskAnswer answer = client.decide(signer, [&] { return draft(client, name_of(signer)); });
    require_done(answer);
    return answer;
  }

 protected:
  Orders() {
    wait_for_effect_ = 0s;
    add("north", Role::kRelay);
    add("south", Role::kRelay);
    network.run_for(3s);
    edit(owner, grant_rights, {"cup,studio", {"oslo"}});
    edit(owner, withdraw_rights, {"*", {"*"}});
    since = client.log().position().index + 1;
  }

  void edit(const Signer& by, RightsEditor editor, RightsOrder order) {
    order.is_forced = true;
    signer = by;
    decide({}, [&](const LogClient& log, const std::string& author) {
      Rights rights;
      return change_of_rights(log, author, editor, order, {}, rights);
    });
  }
  void book(const Signer& by, const SwitchOrder& order) {
    signer = by;
    decide({}, [&](const LogClient& log, const std::string& /*author*/) {
      return change_of_switch(log.log().facts(), order, log.date());
    });
  }
  void undo_theft() {
    signer = owner;
    undo(source.links.credentials(), "@anna", since);
  }
  [[nodiscard]] std::vector<std::string> keys_under(std::string_view prefix) const {
    std::vector<std::string> keys;
    for (const auto& [key, value] : client.log().facts().under(prefix)) {
      if (!key.ends_with('/')) keys.push_back(key.substr(prefix.size()));
    }
    return keys;
  }

  Member& source = add("source", Role::kSource);
  Member* visited = &source;
  LogClient client{*this, source.links.credentials()};
  const Signer owner = test_authority();
  const Signer thief = test_credentials("@anna", Role::kEdge);
  Signer signer = owner;
  std::uint64_t since = 0;
};

using Undoing = Orders;

TEST_F(Undoing, KeepsASiteAsTheOwnerLastStatedIt) {
  edit(owner, define_site, {"rome", {"twin", "rome"}});
  edit(thief, define_site, {"oslo", {"oslo", "lima", "twin"}});
  edit(owner, define_site, {"oslo", {"oslo", "twin"}});
  undo_theft();
  EXPECT_THAT(keys_under(fact::kSite), ElementsAre("oslo/oslo", "oslo/twin", "rome/rome"));
}

TEST_F(Undoing, KeepsWhatTheOwnerStatesAgainAndNoMore) {
  edit(owner, trust_clocks, {"europe", {"north"}});
  edit(thief, grant_rights, {"cup,studio", {"rome"}});
  edit(thief, define_group, {"fans", {"rome", "lima"}});
  edit(thief, trust_clocks, {"europe", {"south"}});
  edit(owner, grant_rights, {"cup", {"rome"}});
  edit(owner, define_group, {"fans", {"rome"}});
  edit(owner, trust_clocks, {"europe", {"south"}});
  undo_theft();
  EXPECT_TRUE(source.allows("rome", "cup"));
  EXPECT_FALSE(source.allows("rome", "studio"));
  EXPECT_THAT(keys_under(fact::kGroup), ElementsAre("fans/rome"));
  EXPECT_THAT(keys_under(fact::kClock), ElementsAre("south"));
}

TEST_F(Undoing, TakesBackEachOfTheThiefsSwitchesAndCancellings) {
  book(owner, {"studio", {"oslo"}, kTestDate + 1h});
  book(thief, {"studio", {"oslo"}, kTestDate + 1h, true});
  book(thief, {"studio", {"oslo"}, kTestDate + 2h});
  book(thief, {"cup", {"oslo"}, kTestDate + 3h});
  book(owner, {"cup", {"oslo"}, kTestDate + 3h});
  undo_theft();
  std::vector<Duration> times;
  for (const auto& [turn, edges] : switches_in(client.log().facts()))
    times.push_back(turn.first - kTestDate);
  EXPECT_THAT(times, ElementsAre(1h, 3h));
}

TEST_F(Undoing, BringsBackNoControlThatTheOwnerHasEndedToo) {
  const auto ban = [&](const Signer& by, bool in_force, const std::string& feed) {
    signer = by;
    give_control({.records = {{.kind = RecordKind::kBan, .subject = "north", .in_force = in_force}},
                  .name = feed});
  };
  ban(owner, true, "cup");
  ban(thief, false, "cup");
  ban(owner, false, "");
  undo_theft();
  EXPECT_THAT(keys_under(fact::kControl), IsEmpty());
}

using ExtraTime = Orders;

TEST_F(ExtraTime, ToAStatedEndIsSafeToRepeat) {
  run(source, editing([](Rights& table) {
        table.matches = {{"final", {"cup"}, {kTestDate, kTestDate + 1h}}};
      }));
  for (int times = 0; times < 2; ++times) {
    require_done(ask(request_to_move_end("final", {}, kTestDate + 2h)));
    move_end("final", {}, kTestDate + 2h);
  }
  EXPECT_THROW(move_end("final", {}, kTestDate + 90min), RefusedChange);
  EXPECT_EQ(matches_in_force(client.log().facts()).front().period.until, kTestDate + 2h);
}

/// Oslo has the semi-final and Rome the final, which follows it on one feed. Lima has both.
class MatchesOnOneFeed : public Orders {
 protected:
  MatchesOnOneFeed() {
    run(source, editing([this](Rights& table) { table = plan; }));
  }

  static auto refuses(const std::string& pattern) {
    return testing::ThrowsMessage<RefusedChange>(testing::ContainsRegex(pattern));
  }
  void grant(const std::string& match, const std::string& site) {
    decide({}, [&](const LogClient& log, const std::string& author) {
      Rights rights;
      return change_of_rights(log, author, grant_rights, {match, {site}}, {}, rights);
    });
  }

  Rights plan{.matches = {{"final", {"cup"}, {kTestDate + 2h, kTestDate + 3h}},
                          {"quiz", {"studio"}, {kTestDate + 1h, kTestDate + 3h}},
                          {"semi", {"cup"}, {kTestDate, kTestDate + 1h}}},
              .match_grants = {{"final", {"lima", "rome"}}, {"semi", {"lima", "oslo"}}}};
};

TEST_F(MatchesOnOneFeed, ExtraTimeRunsIntoTheNextOnlyIfItIsForced) {
  move_end("semi", 1h, {});
  const std::string both = "  oslo would get part of final.*  rome would get part of semi.*--force";
  EXPECT_THAT([&] { move_end("semi", 1s, {}); }, refuses(both));
  EXPECT_THAT([&] { move_end("semi", {}, kTestDate + 4h); }, refuses(both));
  EXPECT_THAT(ask(request_to_move_end("semi", 1s, {})).outcome.reason,
              testing::ContainsRegex(both));
  require_done(ask(request_to_move_end("semi", 10min, {}, true)));
  move_end("semi", {}, kTestDate + 130min);
  EXPECT_THAT([&] { move_end("semi", 1s, {}); }, refuses(both));
  move_end("semi", {}, {});
}

TEST_F(MatchesOnOneFeed, TheyMayOverlapWhileEachSiteHasBoth) {
  grant("final", "oslo");
  grant("semi", "rome");
  move_end("semi", 90min, {});
  EXPECT_THAT([&] { grant("final", "quito"); }, refuses("  quito would get part of semi"));
  grant("final,semi", "quito");
}

TEST_F(MatchesOnOneFeed, NoFileMovesTheNextIntoExtraTimeUnawares) {
  move_end("semi", 1h, {});
  plan.matches.front().period.from -= 30min;
  const FactMap& facts = client.log().facts();
  const std::array previous{FiledTable{*facts.get<TableStamp>(fact::kStamp)}};
  const RightsFile file = RightsFile::sign(plan, test_authority(), kTestDate + 1s, previous);
  EXPECT_THAT(source.control.file(network.now, file),
              testing::HasSubstr("rome would get part of semi"));
}

/// Each is tried as an operator signs it, and as the source does.
class PlannedNames : public Orders {
 protected:
  PlannedNames() {
    run(source, editing([](Rights& table) {
          table.feeds = {"cup", "studio"};
          table.hosts = {{"north", Role::kRelay},
                         {"oslo", Role::kEdge},
                         {"source", Role::kSource},
                         {"south", Role::kRelay}};
          table.matches = {{"final", {"cup"}, {kTestDate - 2h, kTestDate - 1h}}};
        }));
  }

  static DeskRequest order(const ControlRecord& control, const std::string& feed = {}) {
    return {.kind = DeskRequest::Kind::kControl, .records = {control}, .name = feed};
  }
  void expect_refusal(const DeskRequest& request, const std::string& why) {
    EXPECT_THAT([&] { give_control(request); },
                testing::ThrowsMessage<RefusedChange>(HasSubstr(why)));
    EXPECT_NE(ask(request).outcome.kind, Outcome::Kind::kDone) << why;
    EXPECT_THAT(keys_under(fact::kControl), IsEmpty());
  }
};

TEST_F(PlannedNames, NoControlIsDoneForAFeedThatThePlanLacks) {
  using enum RecordKind;
  for (const RecordKind kind : {kSlateOn, kOffAir, kLatency}) {
    for (const bool in_force : {true, false}) {
      const ControlRecord control{.kind = kind, .in_force = in_force, .latency = 2s};
      expect_refusal(order(control, "Cup"), "the plan has no feed named Cup");
      expect_refusal(order(control, "final"), "that match is on cup");
    }
  }
  EXPECT_THAT(give_control(order({.kind = kOffAir}, "studio")).answer.summary, HasSubstr("studio"));
}

TEST_F(PlannedNames, NorForSuchAHostUnlessItIsForced) {
  using enum RecordKind;
  expect_refusal(order({.kind = kBan, .subject = "oslo"}), "no relay named oslo");
  expect_refusal(order({.kind = kPin, .subject = "Oslo", .argument = "north"}), "no edge named");
  expect_refusal(order({.kind = kPin, .subject = "oslo", .argument = "west"}), "no relay named");
  DeskRequest forced = order({.kind = kBan, .subject = "north2"});
  expect_refusal(forced, "no relay named north2");
  forced.is_forced = true;
  give_control(forced);
  EXPECT_THROW(give_control(order({.kind = kBan, .subject = "north3", .in_force = false})),
               RefusedChange);
  EXPECT_THAT(keys_under(fact::kControl), testing::SizeIs(1));
  give_control(order({.kind = kBan, .subject = "north2", .in_force = false}));
  EXPECT_THAT(keys_under(fact::kControl), IsEmpty());
}

TEST_F(PlannedNames, AGrantThatHasEndedSaysSo) {
  Rights table;
  const RightsOrder late{
      .name = "cup", .members = {"oslo"}, .period = {.until = kTestDate - 1s}, .date = kTestDate};
  EXPECT_THAT([&] { grant_rights(late, table); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("that end has passed")));
  std::string notes;
  edit(owner, grant_rights,
       {.name = "final", .members = {"oslo"}, .note = [&](const auto& lines) { notes += lines; }});
  EXPECT_THAT(notes, HasSubstr("final has ended"));
}

using RemoteLatency = Orders;

TEST_F(RemoteLatency, IsNotDoneWhileNoFeedRunsThatCouldObject) {
  EXPECT_THROW(give_control({.records = {latency_record("600ms")}}), Disobeyed);
}

TEST_F(RemoteLatency, GoesByTheSourcesLastWordAtARelayWithNoFeed) {
  source.least_latencies = {{"cup", 720ms}, {"studio", 20ms}};
  network.run_for(1s);
  visited = &members[1];
  cut_off = {source.address};
  network.run_for(15s);
  const DeskRequest order{.records = {latency_record("600ms")}};
  EXPECT_THROW(give_control(order), RefusedChange);
  EXPECT_NO_THROW(give_control({.records = order.records, .name = "studio"}));
  EXPECT_THROW(give_control({.records = order.records, .name = "other"}), Disobeyed);
  EXPECT_NO_THROW(give_control({.records = {latency_record("720ms")}, .name = "cup"}));
}

TEST_F(RemoteLatency, IsNotObeyedOnceTheSourceHasOverruledIt) {
  source.least_latencies = {{"cup", 20ms}};
  const DeskRequest order{.records = {latency_record("600ms")}};
  run(source, for_all_feeds(order.records.front()));
  EXPECT_THAT(check_latency(order), IsEmpty());
  source.control.amend(network.now, latency_record("default"), "cup");
  network.run_for(1s);
  EXPECT_THAT(check_latency(order), testing::StartsWith("The feed cup has not taken it"));
}

/// Rome has the final by the plan, and Oslo nothing.
class OverThePlan : public Orders {
 protected:
  OverThePlan() {
    propose(plan);
    since = client.log().position().index + 1;
  }

  void propose(const Rights& table) {
    signer = owner;
    plan.applied_at = std::max(kTestDate, plan.applied_at + 1s);
    file = RightsFile::sign(plan, owner, plan.applied_at, file.as_previous());
    decide({}, [&](const LogClient& log, const std::string& /*author*/) {
      return Change{.edits = edits_for_plan(log.log().facts(), file.read().value(), table)};
    });
  }
  [[nodiscard]] Overlay overlay() const { return lay_over(plan, client.log(), {}).value(); }
  /// Returns what lies over the plan.
  std::string apply() {
    const Overlay laid = overlay();
    EXPECT_EQ(laid.undone, "");
    propose(laid.table);
    return laid.kept;
  }
  [[nodiscard]] bool has(const std::string& edge, const std::string& feed = "cup",
                         UtcTime at = kKickOff) const {
    return RightsIndex(table_in(client.log().facts()).value()).allows(node_id(edge), feed, at);
  }

  static constexpr UtcTime kKickOff = kTestDate + 24h;
  Rights plan{
      .is_complete = true,
      .feeds = {"cup", "studio"},
      .hosts = {{"oslo", Role::kEdge, "north", "oslo"}, {"rome", Role::kEdge, "south", "rome"}},
      .matches = {{"final", {"cup", "studio"}, {kKickOff, kKickOff + 2h}}},
      .match_grants = {{"final", {"rome"}}}};
  RightsFile file;
};

TEST_F(OverThePlan, AGrantAndAWithdrawalOutlastEachPlanAndARenewal) {
  edit(owner, grant_rights, {"final", {"oslo"}});
  edit(owner, withdraw_rights, {"final", {"rome"}});
  const std::string both = "  final is granted to oslo\n  final is withdrawn from rome\n";
  EXPECT_EQ(apply(), both);
  require_done(client.renew(test_authority(), [] { return Change{}; }));
  plan.matches.front().period.from -= 1h;
  EXPECT_EQ(apply(), both);
  EXPECT_TRUE(has("oslo", "cup", kKickOff - 1h));
  EXPECT_FALSE(has("rome"));
}

TEST_F(OverThePlan, APlanThatWasNotNotedIsFoundInTheLogOrElseInTheFolder) {
  for (const bool comes_as_file : {true, false}) {
    const UtcTime serial = plan.applied_at + (comes_as_file ? 1h : 2h);
    (comes_as_file ? plan.planned_at : plan.applied_at) = serial;
    file = RightsFile::sign(plan, owner, serial, file.as_previous());
    decide({}, [&](const LogClient& log, const std::string& /*author*/) {
      if (comes_as_file) return change_of_file(log.log(), file, true);
      return Change{.edits = edits_for_table(log.log().facts(), facts_of(plan), {serial})};
    });
    edit(owner, withdraw_rights, {"final", {"rome"}});
    EXPECT_EQ(overlay().kept, "  final is withdrawn from rome\n");
  }
  require_done(client.renew(test_authority(), [] { return Change{}; }));
  EXPECT_FALSE(lay_over(plan, client.log(), {}));
  EXPECT_EQ(lay_over(plan, client.log(), file).value().kept, "  final is withdrawn from rome\n");
}

TEST_F(OverThePlan, APlanThatSaysTheSameTakesTheRightOver) {
  edit(owner, grant_rights, {"final", {"oslo"}});
  edit(owner, withdraw_rights, {"final", {"rome"}});
  plan.match_grants = {{"final", {"oslo"}}};
  EXPECT_EQ(apply(), "");
  plan.match_grants = {{"final", {"rome"}}};
  EXPECT_EQ(apply(), "");
  EXPECT_TRUE(has("rome") && !has("oslo"));
}

TEST_F(OverThePlan, ANameThatReturnsToThePlanInheritsNothing) {
  const Rights whole = plan;
  edit(owner, grant_rights, {"final,cup", {"oslo"}});
  edit(owner, grant_rights, {"studio", {"rome"}});
  edit(owner, grant_rights, {"final", {"south"}});
  plan.hosts.erase(plan.hosts.begin());
  plan.feeds = {"cup"};
  plan.matches.clear();
  plan.match_grants.clear();
  EXPECT_EQ(apply(), "");
  plan.hosts = whole.hosts;
  plan.feeds = whole.feeds;
  plan.matches = whole.matches;
  apply();
  EXPECT_FALSE(has("oslo") || has("rome") || has("rome", "studio"));
}

TEST_F(OverThePlan, AGrantToARegionFollowsThePlansHosts) {
  edit(owner, grant_rights, {"final", {"north"}});
  plan.hosts.front().region = "west";
  plan.hosts.push_back({"bergen", Role::kEdge, "north", "bergen"});
  EXPECT_EQ(apply(), "  final is granted to north\n");
  EXPECT_TRUE(has("bergen") && !has("oslo"));
}

TEST_F(OverThePlan, WhatIsLeftOfAMatchMovesAndGoesWithIt) {
  edit(owner, withdraw_rights, {"studio", {"rome"}});
  plan.matches.front().period = {kKickOff + 24h, kKickOff + 26h};
  apply();
  EXPECT_TRUE(has("rome", "cup", kKickOff + 24h));
  EXPECT_FALSE(has("rome") || has("rome", "studio", kKickOff + 24h));
  plan.match_grants.clear();
  EXPECT_EQ(apply(), "");
  EXPECT_FALSE(has("rome", "cup", kKickOff + 24h));
}

TEST_F(OverThePlan, AWithdrawnRightUnderAnotherNameIsNoticed) {
  edit(owner, withdraw_rights, {"final", {"rome"}});
  const Rights last = plan;
  for (const auto& reword : std::vector<std::function<void()>>{
           [&] { plan.match_grants = {{"final", {"*"}}}; },
           [&] { plan.grant("cup", "rome", {kKickOff + 1h}); },
           [&] {
             plan.matches.front().name = plan.match_grants.front().match = "last";
             plan.matches.front().period.from += 1min;
           },
           [&] {
             plan.sites = {plan.region_as_site("south")};
             plan.match_grants = {{"final", {"south"}}};
           }}) {
    reword();
    EXPECT_THAT(overlay().undone, HasSubstr("final is given again"));
    plan = last;
  }
  plan.grant("cup", "rome", {kKickOff + 2h});
  plan.match_grants.push_back({"final", {"oslo"}});
  EXPECT_EQ(apply(), "  final is withdrawn from rome\n");
}

TEST_F(OverThePlan, SoIsAWithdrawnMatchThatMovesIntoAnotherRight) {
  plan.matches.front().feeds = {"cup"};
  plan.grant("studio", "rome", {});
  plan.grant("cup", "rome", {kKickOff + 24h});
  apply();
  edit(owner, withdraw_rights, {"final", {"rome"}});
  plan.matches.front().feeds = {"studio"};
  EXPECT_THAT(overlay().undone, HasSubstr("final is moved by the plan"));
  plan.matches.front() = {"final", {"cup"}, {kKickOff + 23h, kKickOff + 25h}};
  EXPECT_THAT(overlay().undone, HasSubstr("final is moved by the plan"));
  plan.matches.front() = {"final", {"cup"}, {kKickOff + 22h, kKickOff + 24h}};
  EXPECT_EQ(apply(), "  final is withdrawn from rome\n");
}

TEST_F(OverThePlan, SoIsTheCopyOfAGrantThatWasWithdrawnSince) {
  edit(owner, grant_rights, {"final", {"oslo"}});
  plan.match_grants.push_back({"final", {"oslo"}});
  edit(owner, withdraw_rights, {"final", {"oslo"}});
  EXPECT_THAT(overlay().undone, HasSubstr("withdrawn from oslo"));
  edit(owner, grant_rights, {"final", {"oslo"}});
  EXPECT_EQ(apply(), "");
}

TEST_F(OverThePlan, ARenamedMatchKeepsItsGrantsItsWithdrawalsAndItsEnd) {
  edit(owner, grant_rights, {"final", {"oslo"}});
  edit(owner, withdraw_rights, {"final", {"rome"}});
  move_end("final", 30min, {});
  plan.matches.front().name = plan.match_grants.front().match = "last";
  EXPECT_EQ(apply(), "  last is granted to oslo\n  last is withdrawn from rome\n");
  EXPECT_TRUE(has("oslo") && !has("rome"));
  EXPECT_EQ(matches_in_force(client.log().facts()).at(0).period.until, kKickOff + 150min);
}

TEST_F(OverThePlan, AMatchThatIsRenamedAndMovedAtOnceDoesNotLoseItsEndUnseen) {
  move_end("final", 30min, {});
  plan.matches.front().name = plan.match_grants.front().match = "last";
  plan.matches.front().period.from += 1min;
  EXPECT_THAT(overlay().undone, HasSubstr("last takes the place of final"));
}

TEST_F(OverThePlan, AGrantOfAMatchsVeryTimesStaysWhenThatMoves) {
  edit(owner, grant_rights, {"cup", {"oslo"}, plan.matches.front().right()});
  plan.matches.front().period = {kKickOff + 24h, kKickOff + 26h};
  apply();
  EXPECT_TRUE(has("oslo"));
  EXPECT_FALSE(has("oslo", "cup", kKickOff + 24h));
}

TEST_F(OverThePlan, AMatchThatIsGrantedAgainLeavesNoRestToOutlastIt) {
  edit(owner, withdraw_rights, {"studio", {"rome"}});
  edit(owner, grant_rights, {"final", {"rome"}});
  EXPECT_EQ(apply(), "");
}

TEST_F(OverThePlan, AMemberThatWasTakenOutDoesNotReturnWithAGroupsNewName) {
  plan.groups = {{"buyers", {"oslo", "rome"}}};
  plan.match_grants = {{"final", {"buyers"}}};
  apply();
  edit(owner, define_group, {.name = "buyers", .members = {"oslo"}, .removes = true});
  plan.groups.front().name = plan.match_grants.front().holders.front() = "partners";
  EXPECT_THAT(overlay().undone, HasSubstr("withdrawn from oslo"));
}

TEST_F(OverThePlan, ASlotThatWasWithdrawnDoesNotReturnAtAnotherTime) {
  plan.grant("studio", "oslo", {kKickOff, kKickOff + 1h});
  apply();
  edit(owner, withdraw_rights, {"studio", {"oslo"}});
  plan.grants.front().period = {kKickOff + 5h, kKickOff + 6h};
  EXPECT_THAT(overlay().undone, HasSubstr("withdrawn from oslo"));
}

TEST_F(OverThePlan, AGrantedFeedStaysInItsEdgesFile) {
  plan.hosts.front().feeds = plan.feeds;
  apply();
  edit(owner, grant_rights, {"studio", {"oslo"}});
  plan.hosts.front().feeds = {"cup"};
  EXPECT_THAT(overlay().undone, HasSubstr("oslo would no longer take studio"));
}

/// Oslo is a hub for tv2 and rai.
class AtAHub : public OverThePlan {
 protected:
  AtAHub() {
    for (const char* site : {"rai", "tv2"}) {
      const std::string host = taker_name(site, "oslo");
      plan.hosts.push_back({.name = host, .site = site, .is_hub_taker = true});
      plan.sites.push_back({site, {host}});
    }
    apply();
  }
};

TEST_F(AtAHub, ItHasARightForAsLongAsOneOfItsTakersHas) {
  edit(owner, grant_rights, {"final", {"tv2", "rai"}});
  EXPECT_THROW(edit(owner, withdraw_rights, {"final", {"oslo"}}), std::runtime_error);
  edit(owner, withdraw_rights, {"final", {"tv2", "oslo"}});
  EXPECT_TRUE(has("oslo") && has("rai@oslo") && !has("tv2@oslo"));
  edit(owner, withdraw_rights, {"final", {"rai"}});
  EXPECT_FALSE(has("oslo"));
}

TEST_F(AtAHub, APlanThatSellsATakerWhatWasWithdrawnFromItIsNoticed) {
  plan.grant("studio", "oslo", {});
  apply();
  edit(owner, withdraw_rights, {"studio", {"oslo"}});
  plan.grant("studio", "tv2", {});
  EXPECT_THAT(overlay().undone, HasSubstr("withdrawn from oslo"));
}

TEST_F(AtAHub, ItLosesWhatItHadForAThiefsTaker) {
  edit(thief, grant_rights, {"final", {"tv2", "rai"}});
  edit(owner, grant_rights, {"final", {"rai"}});
  undo_theft();
  EXPECT_TRUE(has("oslo") && has("rai@oslo") && !has("tv2@oslo"));
}

TEST_F(AtAHub, ATakerThatJoinsAGroupGetsOnlyItsLanguage) {
  plan.groups = {{"english", {"rai"}}};
  plan.selections["english"] = {{"cup", 0, {"eng"}}};
  apply();
  edit(owner, define_group, {"english", {"tv2"}});
  EXPECT_THAT(selection_of(selections_by_taker(client.log().facts()), "tv2@oslo", "cup").audio,
              ElementsAre("eng"));
  edit(owner, define_group, {.name = "english", .members = {"tv2"}, .removes = true});
  EXPECT_THAT(selection_of(selections_by_taker(client.log().facts()), "tv2@oslo", "cup").audio,
              ElementsAre("eng"));
}

TEST_F(OverThePlan, AChangeOfMembersMustBeInThePlan) {
  plan.groups = {{"buyers", {"rome"}}};
  apply();
  edit(owner, define_group, {"buyers", {"oslo"}});
  edit(owner, define_site, {"rome", {"rome", "van"}});
  edit(owner, trust_clocks, {"north", {"oslo"}});
  EXPECT_EQ(std::ranges::count(overlay().undone, '\n'), 3);
  plan.groups = {{"buyers", {"oslo"}}};
  plan.sites = {{"rome", {"rome", "van"}}};
  plan.trusted_clocks = {{"oslo", "north"}};
  EXPECT_EQ(apply(), "");
  edit(owner, define_site, {"rome", {"rome"}});
  EXPECT_THAT(overlay().undone, HasSubstr("van is a host of rome by the plan"));
}

TEST_F(OverThePlan, TheNextFileOfThePlanDoesNotReplaceThem) {
  edit(owner, withdraw_rights, {"final", {"rome"}});
  apply();
  plan.planned_at = plan.applied_at + 1h;
  const RightsFile next = RightsFile::sign(plan, owner, plan.planned_at, file.as_previous());
  EXPECT_THROW(change_of_file(client.log(), next, false), RefusedChange);
}

TEST_F(OverThePlan, AThiefsAreStillUndone) {
  plan.grant("studio", "rome", {});
  apply();
  edit(thief, grant_rights, {"final", {"oslo"}});
  edit(thief, withdraw_rights, {"*", {"rome"}});
  plan.grants.clear();
  apply();
  undo_theft();
  EXPECT_TRUE(has("rome"));
  EXPECT_FALSE(has("oslo") || has("rome", "studio", kKickOff + 5h));
  EXPECT_EQ(apply(), "");
}

class OwnersRightsReversed : public OverThePlan {
 protected:
  OwnersRightsReversed() {
    edit(owner, grant_rights, {"final", {"north"}});
    edit(owner, withdraw_rights, {"final", {"rome"}});
    edit(thief, withdraw_rights, {"final", {"north"}});
    edit(thief, grant_rights, {"final", {"rome"}});
  }
};

TEST_F(OwnersRightsReversed, ReturnThoughPlansWereAppliedSince) {
  EXPECT_EQ(apply(), "");
  EXPECT_EQ(apply(), "");
  undo_theft();
  EXPECT_TRUE(has("oslo") && !has("rome"));
  EXPECT_EQ(apply(), "  final is granted to north\n  final is withdrawn from rome\n");
}

TEST_F(OwnersRightsReversed, DoNotReturnToAMatchThatHasLeftThePlanSince) {
  const Rights whole = plan;
  plan.matches.clear();
  plan.match_grants.clear();
  apply();
  plan.matches = whole.matches;
  plan.match_grants = whole.match_grants;
  apply();
  undo_theft();
  EXPECT_TRUE(has("rome") && !has("oslo"));
}

TEST_F(OwnersRightsReversed, DoNotReturnAfterAPlanThatWasForced) {
  edit(thief, grant_rights, {"studio", {"rome"}});
  propose(plan);
  undo_theft();
  EXPECT_TRUE(has("rome") && !has("oslo"));
}

TEST_F(OwnersRightsReversed, DoNotReturnAfterAForcedPlanThatChangedNothing) {
  plan.applied_at += 1s;
  file = RightsFile::sign(plan, owner, plan.applied_at, file.as_previous());
  signer = owner;
  decide({}, [&](const LogClient& log, const std::string& /*author*/) {
    return Change{.edits = edits_for_plan(log.log().facts(), file.read().value(), plan),
                  .stated = {{std::string(kDropsOverlay)}}};
  });
  undo_theft();
  EXPECT_TRUE(has("rome") && !has("oslo"));
}

TEST_F(OverThePlan, AThiefsGrantIsUndoneThoughItHasMovedWithAMatch) {
  edit(thief, grant_rights, {"final", {"oslo"}});
  edit(thief, withdraw_rights, {"studio", {"oslo"}});
  plan.matches.front().period = {kKickOff + 24h, kKickOff + 26h};
  apply();
  ASSERT_TRUE(has("oslo", "cup", kKickOff + 24h));
  undo_theft();
  EXPECT_FALSE(has("oslo", "cup", kKickOff + 24h));
}

}  // namespace
}  // namespace lockstep::test
