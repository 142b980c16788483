#include "core/control/signed_rights.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using Records = std::vector<ControlRecord>;

Records edited(const Records& present, UtcTime date, const std::function<void(Rights&)>& edit,
               Rights::Others others = Rights::Others::kMerged) {
  Rights rights = Rights::from_pages(present).value_or(Rights::open_to_all());
  edit(rights);
  return rights.sign_after(present, test_authority(), date, others);
}

auto granting(const std::string& holder) {
  return [holder](Rights& rights) { rights.grant("cup", holder, {}); };
}
auto withdrawing(const std::string& holder) {
  return [holder](Rights& rights) { rights.withdraw("cup", holder); };
}

/// What a node lists that is given them in this order, and in the opposite one.
std::string outcome_of(std::vector<Records> tables) {
  std::array<std::string, 2> listings;
  for (std::string& listing : listings) {
    RecordSet set;
    for (const Records& table : tables) {
      for (const ControlRecord& record : table) {
        if (set.is_news(record)) set.add(record);
      }
    }
    listing = Rights::from_pages(set.table_pages()).value().listing();
    std::ranges::reverse(tables);
  }
  EXPECT_EQ(listings[0], listings[1]);
  return listings[0];
}

Records all_of(const std::vector<Records>& tables) {
  Records all;
  for (const Records& table : tables) all.insert(all.end(), table.begin(), table.end());
  return all;
}

const Rights kFirst{.grants = {{"cup", {"oslo", "rome"}}}};

TEST(CrossedTables, AGrantFromAStaleOrEmptyDiskAddsOnlyWhatItNames) {
  const Records first = kFirst.sign(test_authority(), kTestDate);
  const Records withdrawal = edited(first, kTestDate + 1h, withdrawing("rome"));
  for (const Records& known : {first, Records{}}) {
    for (const UtcTime date : {kTestDate + 1min, kTestDate + 2h}) {
      EXPECT_EQ(outcome_of({first, withdrawal, edited(known, date, granting("paris"))}),
                "the feed cup is granted to oslo, paris\n");
    }
  }
}

TEST(CrossedTables, AGrantThatWasRepeatedElsewhereAndWithdrawnDoesNotComeBack) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  const Records cut_off = edited(first, kTestDate + 1h, granting("paris"));
  const Records withdrawn = edited(edited(first, kTestDate + 2h, granting("paris")), kTestDate + 3h,
                                   withdrawing("paris"));
  EXPECT_EQ(outcome_of({cut_off, withdrawn}), "the feed cup is granted to oslo, rome\n");
  EXPECT_EQ(outcome_of({cut_off, edited(withdrawn, kTestDate + 4h, granting("paris"))}),
            "the feed cup is granted to oslo, paris, rome\n");
}

TEST(CrossedTables, APlanThatReachesAStaleNodeUndoesAWithdrawalOnlyIfItIsForced) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  const Records withdrawal = edited(first, kTestDate + 1h, withdrawing("rome"));
  const Records plan =
      edited(first, kTestDate + 2h, granting("paris"), Rights::Others::kMayBeOverruled);
  EXPECT_EQ(outcome_of({withdrawal, without_overruling(plan)}),
            "the feed cup is granted to oslo, paris\n");
  EXPECT_EQ(outcome_of({withdrawal, plan}), "the feed cup is granted to oslo, rome, paris\n");
}

TEST(CrossedTables, WhatWasOverruledComesBackNeitherFromAnOldDiskNorInAnEditOfIt) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  const Records by_hand = edited(first, kTestDate + 1h, granting("lima"));
  const Records forced =
      edited(first, kTestDate + 2h, withdrawing("rome"), Rights::Others::kMayBeOverruled);
  const Records next = edited(without_overruling(forced), kTestDate + 3h, granting("paris"));
  EXPECT_EQ(outcome_of({forced, next, by_hand, edited(by_hand, kTestDate + 4h, granting("quito"))}),
            "the feed cup is granted to oslo, paris, quito\n");
}

TEST(CrossedTables, ATableStaysReplacedWhenTheListOfPredecessorsHasForgottenIt) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  Records last = edited(first, kTestDate, withdrawing("rome"));
  for (int edit = 0; edit < 250; ++edit) last = edited(last, kTestDate, granting("paris"));
  EXPECT_EQ(outcome_of({first, last, edited({}, kTestDate + 1h, granting("lima"))}),
            "the feed cup is granted to lima, oslo, paris\n");
}

/// As `lockstep grant` or `withdraw` signs it.
Records commanded(const Records& present, Duration date, const Rights::Named& named) {
  Rights rights = Rights::from_pages(present).value();
  for (const auto& [feed, holders, period] : named.granted) rights.grant(feed, holders[0], period);
  for (const auto& [feed, holders, period] : named.withdrawn) rights.withdraw(feed, holders[0]);
  return rights.sign_after(present, test_authority(), kTestDate + date, Rights::Others::kMerged,
                           named);
}

Records failed(const Records& present, Duration date, const Rights::Named& named) {
  return sign_as_unconfirmed(present, commanded(present, date, named), test_authority());
}

bool has_cup(const std::string& edge, std::vector<Records> tables, UtcTime date = kTestDate) {
  Records all;
  for (Records& table : tables) std::ranges::move(table, std::back_inserter(all));
  return RightsIndex(Rights::from_pages(all).value()).allows(node_id(edge), "cup", date);
}

TEST(CrossedTables, AWithdrawalOfAMatchLeavesTheNextButOneOfTheFeedDoesNot) {
  const Rights::Match early{"early", {"cup"}, {kTestDate, kTestDate + 2h}};
  const Rights::Match late{"late", {"cup"}, {kTestDate + 2h, kTestDate + 4h}};
  Rights table{.grants = {{"cup", {"paris"}, late.right()}}, .matches = {early, late}};
  const Records first = table.sign_after({}, test_authority(), kTestDate);
  const Records grant = commanded(first, 1s, {.granted = {{"cup", {"paris"}, early.right()}}});
  const Records of_match =
      commanded(first, 2s, {.withdrawn = {{"cup", {"paris"}, late.own_time()}}});
  table.grants.clear();
  const Records by_plan = table.sign_after(first, test_authority(), kTestDate + 2s);
  for (const Records& withdrawal : {of_match, by_plan}) {
    EXPECT_TRUE(has_cup("paris", {grant, withdrawal}));
    EXPECT_FALSE(has_cup("paris", {grant, withdrawal}, kTestDate + 3h));
    EXPECT_FALSE(has_cup("paris",
                         {commanded(first, 1s, {.granted = {{"cup", {"paris"}}}}), withdrawal},
                         kTestDate + 3h));
  }
  for (const char* feed : {"cup", "*"}) {
    EXPECT_FALSE(
        has_cup("paris", {grant, commanded(first, 2s, {.withdrawn = {{feed, {"paris"}}}})}));
  }
}

TEST(CrossedTables, OfAGrantAndAWithdrawalTheGrantWinsOnlyIfItAloneWasConfirmed) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  const Rights::Named grant{.granted = {{"cup", {"rome"}}}};
  const Rights::Named withdrawal{.withdrawn = {{"cup", {"rome"}}}};
  for (const Duration date : {1h, 3h}) {
    const Records regrant = commanded(first, date, grant);
    EXPECT_FALSE(has_cup("rome", {first, failed(first, 2h, withdrawal)}));
    EXPECT_TRUE(has_cup("rome", {regrant, failed(first, 2h, withdrawal)}));
    EXPECT_TRUE(has_cup("rome", {failed(regrant, 4h, grant), failed(first, 2h, withdrawal)}));
    EXPECT_FALSE(has_cup("rome", {failed(first, date, grant), failed(first, 2h, withdrawal)}));
    EXPECT_FALSE(has_cup("rome", {failed(first, date, grant), commanded(first, 2h, withdrawal)}));
    EXPECT_FALSE(has_cup("rome", {regrant, commanded(first, 2h, withdrawal)}));
  }
}

TEST(CrossedTables, AFailedGrantUndoesAWithdrawalByNoOtherName) {
  Rights table = kFirst;
  table.sites = {{"italy", {"rome", "milan"}}};
  const Records first = table.sign_after({}, test_authority(), kTestDate);
  const Records withdrawal = commanded(first, 2h, {.withdrawn = {{"cup", {"rome"}}}});
  for (const Rights::Grant& wider :
       std::vector<Rights::Grant>{{"*", {"rome"}}, {"cup", {"*"}}, {"cup", {"italy"}}}) {
    EXPECT_FALSE(has_cup("rome", {withdrawal, failed(first, 1h, {.granted = {wider}})}));
  }
  EXPECT_TRUE(has_cup("milan", {withdrawal, failed(first, 1h, {.granted = {{"cup", {"milan"}}}})}));
}

TEST(CrossedTables, AWithdrawalThatTheListHasForgottenStillBeatsAFailedGrantAndNoOther) {
  Rights table = kFirst;
  for (int guest = 0; guest < 300; ++guest) table.grant("clips", fmt::format("g{}", guest), {});
  const Records first = table.sign_after({}, test_authority(), kTestDate);
  const Records withdrawal = commanded(first, 2h, {.withdrawn = {{"cup", {"rome"}}}});
  const Records last =
      edited(withdrawal, kTestDate + 3h, [](Rights& rights) { rights.grants.pop_back(); });
  EXPECT_FALSE(has_cup("rome", {last, failed(first, 1h, {.granted = {{"cup", {"rome"}}}})}));
  EXPECT_TRUE(has_cup("lima", {last, commanded(first, 1h, {.granted = {{"cup", {"lima"}}}})}));
  EXPECT_TRUE(has_cup("rome", {last, commanded(last, 4h, {.granted = {{"cup", {"rome"}}}})}));
}

TEST(CrossedTables, AFailedGrantUndoesNoWithdrawalFromASiteThatItsTableLacks) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  const Records granted = edited(first, kTestDate + 2h, [](Rights& rights) {
    rights.sites = {{"europe", {"paris"}}};
    rights.grant("cup", "europe", {});
  });
  EXPECT_FALSE(has_cup("paris", {commanded(granted, 3h, {.withdrawn = {{"cup", {"europe"}}}}),
                                 failed(first, 1h, {.granted = {{"cup", {"paris"}}}})}));
}

TEST(CrossedTables, APlanThatMovesAMatchUndoesNoWithdrawalOfIt) {
  const auto plan_at = [](const Records& previous, UtcTime from) {
    const Rights::Match match{"semi", {"cup"}, {from, from + 2h}};
    return Rights{.grants = {{"cup", {"oslo", "paris"}, match.right()}}, .matches = {match}}
        .sign_after(previous, test_authority(), kTestDate);
  };
  const Records first = plan_at({}, kTestDate);
  const Rights::Named semi{
      .withdrawn = {{"cup", {"paris"}, Rights::from_pages(first).value().matches[0].own_time()}}};
  for (const UtcTime from : {kTestDate + 30min, kTestDate + 24h}) {
    for (const Records& withdrawal : {commanded(first, 1h, semi), failed(first, 1h, semi)}) {
      EXPECT_FALSE(has_cup("paris", {withdrawal, plan_at(first, from)}, from));
      EXPECT_TRUE(has_cup("oslo", {withdrawal, plan_at(first, from)}, from));
    }
  }
}

TEST(CrossedTables, ASiteIsWhatTheConfirmedCommandSaysAndNotTheFailedOne) {
  const auto site_of = [](const Records& previous, std::vector<std::string> hosts, Duration date) {
    const Rights table{.sites = {{"oslo", std::move(hosts)}}, .grants = {{"cup", {"oslo"}}}};
    return table.sign_after(previous, test_authority(), kTestDate + date, Rights::Others::kMerged,
                            {.sites = table.sites});
  };
  const Records first = site_of({}, {"one", "two"}, 0h);
  const Records cut_off =
      sign_as_unconfirmed(first, site_of(first, {"one", "spare"}, 1h), test_authority());
  EXPECT_EQ(outcome_of({cut_off, site_of(first, {"one", "two"}, 2h)}),
            "the site oslo is one, two\nthe feed cup is granted to oslo\n");
}

TEST(CrossedTables, APlanThatLengthensARightWithdrawsNothing) {
  const Rights table{.grants = {{"cup", {"rome"}, {.until = kTestDate + 1h}}}};
  const Records first = table.sign_after({}, test_authority(), kTestDate);
  const Records plan = Rights{.grants = {{"cup", {"rome"}, {.until = kTestDate + 2h}}}}.sign_after(
      first, test_authority(), kTestDate + 1s);
  EXPECT_TRUE(has_cup("rome", {plan, commanded(first, 2s, {.granted = {{"cup", {"rome"}}}})},
                      kTestDate + 3h));
}

/// A plan gives the cup to paris by name, and someone withdraws that.
class CrossedNames : public testing::Test {
 protected:
  [[nodiscard]] Records planning(const std::function<void(Rights&)>& edit) const {
    return edited(first, kTestDate + 2h, edit);
  }
  static std::string holders_of(const std::string& feed, const std::vector<Records>& tables,
                                UtcTime date = kTestDate) {
    const RightsIndex index(Rights::from_pages(all_of(tables)).value());
    std::string holders;
    for (const std::string edge : {"lima", "paris", "rome"}) {
      if (index.allows(node_id(edge), feed, date)) holders += edge + ' ';
    }
    return holders;
  }

  const Rights::Match semi{"semi", {"cup"}, {kTestDate + 10h, kTestDate + 12h}};
  const Records first = Rights{
      .sites = {{"europe", {"paris", "rome"}}, {"peru", {"lima"}}},
      .grants = {{"cup", {"paris", "peru"}}},
      .feeds = {"cup", "clips"},
      .hosts = {{"lima"}, {"paris"}, {"rome"}},
      .matches = {semi}}.sign_after({}, test_authority(), kTestDate);
  const Records withdrawal = commanded(first, 1h, {.withdrawn = {{"cup", {"paris"}}}});
};

TEST_F(CrossedNames, AWiderGrantHoldsForAllButWhatAWithdrawalDenies) {
  for (const std::string feed : {"cup", "*"}) {
    for (const std::string holder : {"europe", "*"}) {
      for (const Records& wider : {planning([&](Rights& plan) { plan.grant(feed, holder, {}); }),
                                   commanded(first, 2h, {.granted = {{feed, {holder}}}})}) {
        EXPECT_EQ(holders_of("cup", {withdrawal, wider}), "lima rome ");
        EXPECT_EQ(holders_of("clips", {withdrawal, wider}), holders_of("clips", {wider}));
      }
    }
  }
}

TEST_F(CrossedNames, ARightThatAPlanGivesAgainDoesNotFallWithTheOneThatItWithdrew) {
  const Records by_hand = commanded(first, 1h, {.granted = {{"cup", {"rome"}}}});
  const Records without = edited(planning(granting("rome")), kTestDate + 3h, withdrawing("rome"));
  const Records again = edited(without, kTestDate + 4h, granting("rome"));
  const Rights::Named other{.granted = {{"clips", {"lima"}}}};
  EXPECT_EQ(holders_of("cup", {commanded(all_of({by_hand, again}), 5h, other),
                               commanded(all_of({by_hand, without}), 6h, other)}),
            "lima paris rome ");
}

TEST_F(CrossedNames, AGrantToEveryoneHoldsForThoseThatNoPlanLists) {
  const Records unplanned =
      Rights{.grants = {{"cup", {"paris"}}}}.sign_after({}, test_authority(), kTestDate);
  const Records bare = Rights{}.sign_after({}, test_authority(), kTestDate);
  const Rights::Named of_paris{.withdrawn = {{"cup", {"paris"}}}};
  // After `bare`, no table that stands has the name that was withdrawn.
  for (const Records& known : {unplanned, bare}) {
    const Records without =
        commanded(edited(known, kTestDate + 1s, granting("paris")), 1h, of_paris);
    for (const std::string feed : {"cup", "*"}) {
      const Records wider = commanded(known, 2h, {.granted = {{feed, {"*"}}}});
      EXPECT_EQ(holders_of("cup", {without, wider}), "lima rome ");
      const Records next = commanded(all_of({without, wider}), 3h, {.granted = {{"x", {"y"}}}});
      EXPECT_EQ(holders_of("cup", {next}), "lima rome ");
      EXPECT_EQ(holders_of("cup", {commanded(next, 4h, {.withdrawn = {{feed, {"*"}}}})}), "");
      const Records of_rome = commanded(edited(without, kTestDate + 4h, granting("rome")), 5h,
                                        {.withdrawn = {{"cup", {"rome"}}}});
      EXPECT_EQ(holders_of("cup", {next, of_rome}), "lima ");
    }
  }
  const std::vector tables{commanded(unplanned, 1h, of_paris),
                           commanded(unplanned, 2h, {.granted = {{"*", {"*"}}}})};
  EXPECT_EQ(holders_of("clips", tables), "lima paris rome ");
  EXPECT_EQ(outcome_of(tables),
            "the feed * is granted to * but paris\nthe feed * but cup is granted to paris via *\n");
  const RightsIndex index(Rights::from_pages(all_of(tables)).value());
  EXPECT_FALSE(index.allows(node_id("paris~2"), "cup", kTestDate));
}

TEST_F(CrossedNames, AnEdgeThatBearsItsSitesNameKeepsWhatItsTwinIsDenied) {
  const Records twinned = planning([](Rights& plan) {
    plan.sites.push_back({"rome", {"rome", "paris"}});
    plan.grant("*", "rome", {});
  });
  EXPECT_EQ(holders_of("cup", {withdrawal, twinned}), "lima rome ");
  EXPECT_EQ(holders_of("clips", {withdrawal, twinned}), "paris rome ");
}

TEST_F(CrossedNames, AnEdgeThatJoinsASiteRegainsNothing) {
  const Records joined = planning([](Rights& plan) { plan.sites[1].nodes.emplace_back("paris"); });
  EXPECT_EQ(holders_of("cup", {withdrawal, joined}), "lima ");
}

TEST_F(CrossedNames, AWithdrawalFromASiteOrFromEveryoneHoldsAgainstOtherNames) {
  const Records of_peru = commanded(first, 1h, {.withdrawn = {{"cup", {"peru"}}}});
  EXPECT_EQ(holders_of("cup", {of_peru, planning(granting("lima"))}), "paris ");
  const Records open = edited(first, kTestDate + 1h, granting("*"));
  const Records closed = commanded(open, 2h, {.withdrawn = {{"cup", {"*"}}}});
  const Records wider = commanded(open, 3h, {.granted = {{"*", {"*"}}}});
  EXPECT_EQ(holders_of("cup", {closed, wider}), "lima paris ");
  EXPECT_EQ(holders_of("clips", {closed, wider}), "lima paris rome ");
}

TEST_F(CrossedNames, AWithdrawalOfAMatchTakesOnlyItsTime) {
  const Records of_semi =
      commanded(first, 1h, {.withdrawn = {{"cup", {"paris"}, semi.own_time()}}});
  const std::vector tables{of_semi, planning(granting("europe"))};
  for (const UtcTime date : {semi.period.from, semi.period.until - 1ns})
    EXPECT_EQ(holders_of("cup", tables, date), "lima rome ");
  for (const UtcTime date : {semi.period.from - 1h, semi.period.until})
    EXPECT_EQ(holders_of("cup", tables, date), "lima paris rome ");
}

TEST_F(CrossedNames, NeitherARewordingNorAFailedWithdrawalCutsDownACommand) {
  const Records grant = commanded(first, 3h, {.granted = {{"cup", {"europe"}}}});
  const Records reworded = planning([](Rights& plan) { plan.grants = {{"cup", {"*"}}}; });
  for (const Records& other : {reworded, failed(first, 1h, {.withdrawn = {{"cup", {"paris"}}}})})
    EXPECT_THAT(outcome_of({grant, other}), testing::ContainsRegex("granted to .*europe[,\n]"));
}

TEST_F(CrossedNames, WhatIsLeftOutlastsLaterEditsOfEitherSideUntilItIsWithdrawn) {
  const Records plan = planning(granting("europe"));
  const Rights::Named other{.granted = {{"clips", {"lima"}}}};
  const Records both = all_of({withdrawal, plan});
  for (const Records& next : {commanded(both, 3h, other), failed(both, 3h, other)}) {
    for (const Records& side : {withdrawal, plan})
      EXPECT_EQ(holders_of("cup", {next, commanded(side, 4h, other)}), "lima rome ");
    EXPECT_EQ(holders_of("cup", {next, commanded(plan, 4h, {.withdrawn = {{"cup", {"europe"}}}})}),
              "lima ");
    EXPECT_EQ(holders_of("cup", {plan, commanded(next, 4h, {.granted = {{"cup", {"europe"}}}})}),
              "lima paris rome ");
  }
}

TEST(CrossedTables, ACommandThatAnotherHasOverruledHasNotTakenEffect) {
  const Records first = kFirst.sign_after({}, test_authority(), kTestDate);
  const auto has_effect_beside = [&](const Rights::Named& named, const Rights::Named& other) {
    const Records pages = commanded(first, 1h, named);
    Records both = commanded(first, 2h, other);
    both.insert(both.end(), pages.begin(), pages.end());
    return has_taken_effect(pages, named, Rights::from_pages(both).value());
  };
  const Rights::Named grant{.granted = {{"cup", {"rome"}}}};
  const Rights::Named withdrawal{.withdrawn = {{"cup", {"rome"}}}};
  EXPECT_FALSE(has_effect_beside(grant, withdrawal));
  EXPECT_TRUE(has_effect_beside(withdrawal, grant));
  EXPECT_TRUE(has_effect_beside(withdrawal, {.granted = {{"cup", {"*"}}}}));
  EXPECT_FALSE(has_effect_beside({.granted = {{"cup", {"*"}}}}, withdrawal));
  EXPECT_TRUE(has_effect_beside(grant, {.withdrawn = {{"cup", {"oslo"}}}}));
}

/// Hosts that are split, killed and given old or empty disks, while operators with any date give
/// commands beside any of them.
class RandomCommands : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr size_t kServers = 5;
  /// The others are edges, which keep their disks. What one of them has is confirmed.
  static constexpr size_t kHosts = 8;

  RandomCommands() {
    network.loss = 0.05;
    for (size_t index = 0; index < kHosts; ++index) addresses.push_back(network.new_address());
    for (size_t index = 0; index < kHosts; ++index) start(index, {});
    network.tamper = [this](const Datagram& datagram) {
      return cut_off.contains(datagram.from) == cut_off.contains(datagram.to);
    };
  }

  void start(size_t index, const Bytes& disk) {
    const Role role = index < 2 ? Role::kSource : index < kServers ? Role::kRelay : Role::kEdge;
    Member& host = hosts.at(index).emplace(
        network, test_credentials(fmt::format("host-{}", index), role), addresses[index]);
    host.control.restore(network.now, disk);
    host.dialling.assign(addresses.begin(),
                         addresses.begin() + std::ptrdiff_t(std::min(index, kServers)));
  }

  /// Returns whether it is confirmed.
  bool command(Member& host, const std::function<void(Rights&)>& edit) {
    const UtcTime date = kTestDate + network.now.time_since_epoch() +
                         (random.chance(0.3) ? 24h * (random.chance(0.5) ? 400 : -400) : 0h);
    const Records pages = edited(host.control.rights_pages(), date, edit);
    for (const ControlRecord& page : pages) host.issue(page);
    network.run_for(500ms);
    return std::ranges::any_of(std::span(hosts).subspan(kServers),
                               [&](const auto& edge) { return edge->control.holds(pages[0]); });
  }

  void disturb() {
    if (random.chance(0.4)) {
      cut_off.clear();
      for (const Address& address : addresses) {
        if (random.chance(0.3)) cut_off.insert(address);
      }
    }
    const size_t index = random.below(kServers);
    std::vector<Bytes>& own = disks.at(index);
    if (std::optional<Bytes> saved = hosts.at(index)->control.take_unsaved()) own.push_back(*saved);
    if (random.chance(0.4)) {
      const size_t copy = random.below(own.size() + 1);
      start(index, copy < own.size() ? own[copy] : Bytes{});
    }
    network.run_for(100ms * random.below(10));
  }

  void heal() {
    cut_off.clear();
    network.run_for(40s);
  }

  TestNetwork network{GetParam()};
  Random random{GetParam()};
  std::vector<Address> addresses;
  std::array<std::optional<Member>, kHosts> hosts;
  std::array<std::vector<Bytes>, kServers> disks;
  std::set<Address> cut_off;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCommands, testing::Range<std::uint64_t>(1, 41));

TEST_P(RandomCommands, NoConfirmedCommandIsUndoneAndNobodyGainsWhatNoneNamed) {
  network.run_for(2s);
  command(*hosts[0], [](Rights& rights) { rights.withdraw("*", "*"); });
  heal();
  // Nothing for a site whose last command was not confirmed.
  std::map<std::string, std::optional<bool>> has_right{{"stranger", false}};
  std::set<std::string> withdrawn;
  for (int step = 0; step < 40; ++step) {
    disturb();
    Member& host = *hosts.at(random.below(kHosts));
    std::string site = fmt::format("site-{}", random.below(step + 1));
    const bool withdraws = host.control.table() && has_right.contains(site) &&
                           Rights(*host.control.table()).withdraw("cup", site);
    // A grant that this host has missed is given again, unless a withdrawal would overrule it.
    if (!withdraws && withdrawn.contains(site)) site = fmt::format("site-{}", step);
    if (withdraws) withdrawn.insert(site);
    const bool is_confirmed =
        withdraws ? command(host, withdrawing(site)) : command(host, granting(site));
    has_right[site] = is_confirmed ? std::optional(!withdraws) : std::nullopt;
    EXPECT_FALSE(allows(*hosts.back(), "stranger"));
  }
  heal();
  for (const std::optional<Member>& host : hosts) {
    EXPECT_EQ(host->control.listing(), hosts[0]->control.listing());
    for (const auto& [site, expected] : has_right) {
      EXPECT_EQ(allows(*host, site), expected.value_or(allows(*host, site))) << site;
    }
  }
}

TEST(CutDownGrant, LeavesOutTheHostsThatJoinALeftOutSiteLater) {
  const Rights rights{.sites = {{"paris", {"paris-1", "paris-2"}}, {"rome", {"rome", "rome-b"}}},
                      .grants = {{"cup", {"* but paris and paris-1 and rome"}}}};
  const RightsIndex index(rights);
  EXPECT_FALSE(index.allows(node_id("paris-2"), "cup", kTestDate));
  EXPECT_FALSE(index.allows(node_id("rome"), "cup", kTestDate));
  EXPECT_TRUE(index.allows(node_id("rome-b"), "cup", kTestDate)) << "only its twin was named";
}

TEST(CutDownGrant, LeavesOutSuchAHostWhoseOutputLags) {
  const Rights rights{.sites = {{"paris", {"paris-1", "paris-2"}}},
                      .grants = {{"cup", {"* but paris and paris-1"}}},
                      .hosts = {{.name = "paris-2", .lag = 2s}}};
  EXPECT_FALSE(RightsIndex(rights).allows(node_id("paris-2"), "cup", kTestDate));
}

/// Paris has lost "cup" for `period`, and that has crossed with a grant of `feed` to everyone.
std::vector<Records> crossing_everyone(const std::string& feed, Period period) {
  const Rights first{.grants = {{"cup", {"paris"}, period}}};
  const Records known = first.sign_after({}, test_authority(), kTestDate);
  return {commanded(known, 1h, {.withdrawn = {{"cup", {"paris"}, period}}}),
          commanded(known, 2h, {.granted = {{feed, {"*"}}}})};
}

TEST(CutDownGrant, ToEveryoneIsWithdrawnWholeAlsoByACommandThatCrosses) {
  const Period evening{kTestDate + 5h, kTestDate + 7h};
  for (const auto& [feed, period] :
       {std::pair<std::string, Period>{"*", {}}, {"*", evening}, {"cup", evening}}) {
    const std::vector<Records> tables = crossing_everyone(feed, period);
    EXPECT_EQ(has_cup("paris", tables), period == evening);
    EXPECT_FALSE(has_cup("paris", tables, kTestDate + 6h));
    const Records next = commanded(all_of(tables), 3h, {.granted = {{"x", {"y"}}}});
    for (const Records& known : {next, all_of(tables), tables[1]}) {
      EXPECT_EQ(outcome_of({next, commanded(known, 4h, {.withdrawn = {{feed, {"*"}}}})}),
                "the feed x is granted to y\n");
    }
  }
}

TEST(CutDownGrant, ToEveryoneIsWithdrawnWholeButFromOneWhoHoldsTheRestByName) {
  const Rights first{.grants = {{"clips", {"paris", "lima"}}}};
  Records tables = first.sign_after({}, test_authority(), kTestDate);
  for (const auto& [edge, holder] : {std::pair{"lima", "lima"}, {"paris", "*"}}) {
    tables = all_of({commanded(tables, 1h, {.withdrawn = {{"clips", {edge}}}}),
                     commanded(tables, 2h, {.granted = {{"*", {holder}}}})});
  }
  EXPECT_TRUE(has_cup("paris", {tables}));
  EXPECT_EQ(outcome_of({commanded(tables, 5h, {.withdrawn = {{"*", {"*"}}}})}),
            "the feed * but clips is granted to lima\n");
}

TEST(CutDownGrant, ToEveryoneLosesJustWhatTwoWithdrawalsDenyInEitherOrder) {
  const Period evening{kTestDate + 5h, kTestDate + 7h};
  for (const auto& [clips, studio] :
       {std::pair<Period, Period>{}, {evening, {}}, {{}, evening}, {evening, evening}}) {
    std::vector<Rights::Grant> gone{{"clips", {"paris"}, clips}, {"studio", {"*"}, studio}};
    for (int order = 0; order < 2; ++order, std::swap(gone[0], gone[1])) {
      const Records known = Rights{.grants = gone}.sign(test_authority(), kTestDate);
      const Records one = commanded(known, 1h, {.withdrawn = {gone[0]}});
      const RightsIndex index(
          Rights::from_pages(all_of({commanded(one, 2h, {.withdrawn = {gone[1]}}),
                                     commanded(known, 3h, {.granted = {{"*", {"*"}}}})}))
              .value());
      for (const UtcTime date : {kTestDate, kTestDate + 6h, kTestDate + 8h}) {
        for (const std::string edge : {"paris", "rome"}) {
          EXPECT_TRUE(index.allows(node_id(edge), "cup", date)) << edge;
          EXPECT_EQ(index.allows(node_id(edge), "studio", date), !studio.contains(date)) << edge;
          EXPECT_EQ(index.allows(node_id(edge), "clips", date),
                    edge == "rome" || !clips.contains(date));
        }
      }
    }
  }
}

TEST(CutDownGrant, ToEveryoneTakesNothingAlongThatWasGrantedByName) {
  const Records known = Rights{.grants = {{"cup", {"paris"}}}}.sign(test_authority(), kTestDate);
  const Records wide = commanded(commanded(known, 1h, {.granted = {{"*", {"paris"}}}}), 2h,
                                 {.granted = {{"*", {"*"}}}});
  const Records crossed = all_of({wide, commanded(known, 3h, {.withdrawn = {{"cup", {"paris"}}}})});
  EXPECT_EQ(outcome_of({commanded(crossed, 4h, {.withdrawn = {{"*", {"*"}}}})}),
            "the feed * but cup is granted to paris\n");
}

}  // namespace
}  // namespace lockstep::test
