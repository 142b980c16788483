// How large a set the log serves, and how fast. journal/log.md has the figures that these record.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

std::string site(size_t number) { return fmt::format("site-{:05}", number); }

/// Each of 100 groups has bought a different four fifths of the matches, of 12 feeds each.
Rights tournament(size_t sites) {
  Rights table;
  Random random(1);
  for (size_t feed = 0; feed < 256; ++feed) table.feeds.push_back(fmt::format("feed-{:03}", feed));
  for (size_t group = 0; group < 100; ++group)
    table.groups.push_back({fmt::format("group-{}", group)});
  for (size_t number = 0; number < sites; ++number) {
    table.hosts.push_back({site(number), Role::kEdge, "region", site(number), {"feed-000"}});
    table.groups[number % 100].members.push_back(site(number));
  }
  for (size_t number = 0; number < 1000; ++number) {
    const UtcTime from = kTestDate + (3h * (number / 21));
    const auto first = table.feeds.begin() + static_cast<std::ptrdiff_t>(12 * (number % 21));
    table.matches.push_back(
        {fmt::format("match-{:03}", number), {first, first + 12}, {from, from + 2h}});
    Rights::MatchGrant& grant = table.match_grants.emplace_back(table.matches.back().name);
    for (const Rights::Group& group : table.groups) {
      if (number == 0 || random.chance(0.8)) grant.holders.push_back(group.name);
    }
  }
  return table;
}

TEST(LogAtScale, TenThousandSitesFitAndAChangeSendsOnlyWhatChanged) {
  MemberSet set;
  Member& source = set.add("source", Role::kSource);
  Member& relay = set.add("relay", Role::kRelay);
  set.add("other", Role::kRelay);
  Member& edge = set.add(site(7), Role::kEdge);
  const auto cost_of = [&](const char* name, const Command::Draft& change) {
    relay.control_bytes = edge.control_bytes = 0;
    EXPECT_EQ(set.run(source, change).kind, Outcome::Kind::kDone);
    set.network.run_for(3s);
    EXPECT_EQ(edge.control.decisions()->position(), source.control.log()->position());
    RecordProperty(name, fmt::format("{} bytes to a keeper, {} to an edge", relay.control_bytes,
                                     edge.control_bytes));
    return std::max(relay.control_bytes, edge.control_bytes);
  };
  cost_of("plan", editing([](Rights& table) { table = tournament(10'000); }));
  EXPECT_TRUE(edge.allows(site(7), "feed-000"));
  EXPECT_TRUE(relay.allows(site(9999), "feed-000"));
  EXPECT_FALSE(relay.allows(site(10'000), "feed-000"));
  EXPECT_LT(cost_of("new_site", editing([](Rights& table) {
                      table.groups[7].members.push_back(site(10'000));
                    })),
            8000);
  EXPECT_TRUE(relay.allows(site(10'000), "feed-000"));
  EXPECT_LT(cost_of("extend",
                    [](const FactMap& facts) {
                      return change_of_end(facts, "match-000", 30min, kTestDate);
                    }),
            12'000);
}

class OneKeeperDead : public testing::TestWithParam<int> {};

// Every path is the longest on earth, and loses 5%.
TEST_P(OneKeeperDead, AGrantIsInForceAtEveryNodeWithinFiveSeconds) {
  MemberSet set(GetParam());
  set.network.one_way = 190ms;
  set.network.loss = 0.05;
  set.add("source", Role::kSource);
  for (const char* name : {"north", "south", "east", "west"}) set.add(name, Role::kRelay);
  for (size_t number = 0; number < 60; ++number) {
    // It hears two servers, as an edge may.
    set.add(site(number), Role::kEdge).dialling = {set.members[number % 5].address,
                                                   set.members[(number + 1) % 5].address};
  }
  set.network.run_for(5s);
  ASSERT_EQ(set.run(set.members[0], editing([](Rights&) {})).kind, Outcome::Kind::kDone);
  set.network.run_for(5s);
  const std::vector<Keeper> keepers = set.members[0].control.log()->keepers();
  const auto find = [&](size_t keeper) -> Member& {
    return *std::ranges::find(set.members, keepers.at(keeper % 3).name, &Member::name);
  };
  const Member& dead = find(GetParam());
  set.cut_off = {dead.address};
  const LocalTime given = set.network.now;
  Command::give(given, find(GetParam() + 1).control,
                editing([](Rights& table) { table.grant("cup", "*", {}); }));
  const auto obeys = [&](const Member& one) { return &one == &dead || one.allows(one.name()); };
  EXPECT_TRUE(set.network.run_until([&] { return std::ranges::all_of(set.members, obeys); }, 5s));
  RecordProperty("ms", static_cast<int>(to_ms(set.network.now - given)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OneKeeperDead, testing::Range(0, 6));

/// How long it takes until `holds` is true of every member, up to a minute.
Duration time_until(MemberSet& set, const auto& holds) {
  const LocalTime began = set.network.now;
  while (!std::ranges::all_of(set.members, holds) && set.network.now < began + 60s)
    set.network.run_for(100ms);
  testing::Test::RecordProperty("ms", static_cast<int>(to_ms(set.network.now - began)));
  return set.network.now - began;
}

/// The parameter is the number of relays.
class PlanAtScale : public testing::TestWithParam<size_t> {};

TEST_P(PlanAtScale, EachOfAThousandHostsHasItsPartWithinSeconds) {
  const size_t relays = GetParam();
  MemberSet set;
  set.network.one_way = 100ms;
  set.network.loss = 0.05;
  Member& source = set.add("source", Role::kSource);
  for (size_t number = 1; number < 1000; ++number) {
    const bool is_relay = number <= relays;
    Member& host = set.add(site(number), is_relay ? Role::kRelay : Role::kEdge);
    host.dialling.clear();
    if (is_relay) host.dialling = {source.address};
    for (size_t other = 1; other <= std::min<size_t>(6, is_relay ? number - 1 : relays); ++other) {
      host.dialling.push_back(
          set.members[is_relay ? number - other : 1 + ((number + other) % relays)].address);
    }
  }
  Change plan{.edits = edits_for_table({}, facts_of(Rights::open_to_all()), {kTestDate})};
  for (const Member& host : set.members) {
    const auto pages = seal_part(Bytes(900), host.links.credentials().certificate,
                                 seed_of(host.name()), test_authority(), kTestDate);
    std::ranges::move(edits_for_part(host.name(), pages), std::back_inserter(plan.edits));
  }
  set.network.run_for(5s);
  set.run(source, editing([](Rights&) {}));
  Command::give(set.network.now, set.members[1].control, [&](const FactMap&) { return plan; });
  EXPECT_LE(time_until(set, [](const Member& one) { return one.control.own_part().has_value(); }),
            5s);
}

INSTANTIATE_TEST_SUITE_P(FewRelays, PlanAtScale, testing::Values(2));
INSTANTIATE_TEST_SUITE_P(ManyRelays, PlanAtScale, testing::Values(49));

TEST(LogAtScale, ALargeTableReachesAThousandEdgesBelowTwoRelaysWithinSeconds) {
  MemberSet set;
  set.network.one_way = 50ms;
  set.network.loss = 0.03;
  Member& source = set.add("source", Role::kSource);
  const std::vector relays{set.add("north", Role::kRelay).address,
                           set.add("south", Role::kRelay).address};
  set.members.back().dialling = {source.address};
  for (size_t number = 0; number < 1000; ++number)
    set.add(site(number), Role::kEdge).dialling = relays;
  set.network.run_for(5s);
  set.run(source, editing([](Rights&) {}));
  Command::give(set.network.now, source.control, editing([](Rights& table) {
                  for (size_t number = 0; number < 1000; ++number) {
                    for (size_t feed = 0; feed < 5; ++feed)
                      table.grant(fmt::format("feed-{}", (number + feed) % 64), site(number), {});
                  }
                }));
  const auto has_it = [](const Member& one) {
    const bool is_edge = one.control.log() == nullptr;
    const size_t number = is_edge ? std::stoul(one.name().substr(5)) : 0;
    return one.allows(site(number), fmt::format("feed-{}", number % 64)) &&
           !one.allows(site(number), "cup");
  };
  EXPECT_LE(time_until(set, has_it), 5s);
}

TEST(LogAtScale, ARevocationReachesAThousandNodesWithinSecondsOverBadPaths) {
  MemberSet set;
  set.network.one_way = 190ms;
  set.network.loss = 0.1;
  Member& source = set.add("source", Role::kSource);
  for (size_t number = 1; number < 1000; ++number) {
    const bool is_relay = number <= 20;
    Member& host = set.add(site(number), is_relay ? Role::kRelay : Role::kEdge);
    host.dialling = {set.members[is_relay ? (number - 1) / 4 : 1 + (number % 20)].address};
  }
  set.network.run_for(2s);
  source.control.issue(set.network.now,
                       ControlRecord::revocation(test_authority(), "thief", kTestDate));
  const Certificate thief = test_credentials("thief", Role::kEdge).certificate;
  EXPECT_LE(time_until(set, [&](const Member& one) { return one.links.is_revoked(thief); }), 4s);
}

}  // namespace
}  // namespace lockstep::test
