#include "core/control/past.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/control/decisions.h"
#include "core/control/switches.h"

namespace lockstep {
namespace {

constexpr UtcTime kNoon{1'800'000'000s};

Rights two_matches() {
  return {.feeds = {"a"},
          .hosts = {{.name = "oslo", .feeds = {"a"}}},
          .matches = {{"semi", {"a"}, {kNoon, kNoon + 2h}}, {"final", {"a"}, {kNoon + 24h}}},
          .match_grants = {{"semi", {"oslo"}}}};
}

TEST(Past, AChangeToWhatIsStillToComeStoresNothingMore) {
  Rights table = two_matches();
  const FactMap facts = facts_of(table);
  table.match_grants.push_back({"final", {"oslo"}});
  const std::vector<Edit> plain = edits_for_table(facts, facts_of(table), {});
  std::vector<Edit> edits = plain;
  keep_past(facts, edits, kNoon + 1h);
  EXPECT_EQ(edits, plain);
}

TEST(Past, AnOnAirThatAMatchHasEndedStaysEnded) {
  Rights table = two_matches();
  FactMap facts = facts_of(table);
  facts.apply(edits_for_control(facts, {.kind = RecordKind::kOffAir, .in_force = false}, kEvery,
                                {kNoon + 1h}, "desk"));
  table.matches.erase(table.matches.begin());
  table.match_grants.clear();
  std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
  keep_past(facts, edits, kNoon + 3h);
  facts.apply(edits);
  EXPECT_TRUE(Decisions({}, facts).is_off_air("a", kNoon + 4h));
}

/// Half of the matches are over. Each site has bought its own choice of them, or else its group's.
Rights season(size_t sites, bool is_by_groups) {
  Rights table{.feeds = {"a", "b"}, .groups = {{"odd"}, {"even"}}};
  Random random(1);
  for (size_t site = 0; site < sites; ++site) {
    table.hosts.push_back({.name = fmt::format("site-{}", site), .feeds = table.feeds});
    table.groups[site % 2].members.push_back(table.hosts.back().name);
  }
  for (int number = 0; number < 200; ++number) {
    const UtcTime from = kNoon + (3h * (number - 100));
    table.matches.push_back({fmt::format("match-{}", number), table.feeds, {from, from + 2h}});
    Rights::MatchGrant& sold = table.match_grants.emplace_back(table.matches.back().name);
    if (is_by_groups) sold.holders = {"odd", "even"};
    for (const Rights::Host& host : table.hosts) {
      if (!is_by_groups && random.chance(0.5)) sold.holders.push_back(host.name);
    }
  }
  return table;
}

size_t work_of(Rights table, UtcTime date, const std::function<void(Rights&)>& change) {
  const FactMap facts = facts_of(table);
  change(table);
  std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
  return keep_past(facts, edits, date);
}

TEST(Past, SitesThatAreAlikeAreWorkedOutOnce) {
  const auto drop_first = [](Rights& table) {
    table.match_grants.erase(table.match_grants.begin());
  };
  EXPECT_EQ(work_of(season(500, true), kNoon + 1h, drop_first),
            work_of(season(2, true), kNoon + 1h, drop_first));
}

TEST(Past, BetweenMatchesASaleCostsOnlyItsBuyersOffersAndAMovedKickOffNone) {
  const Rights table = season(300, false);
  EXPECT_LE(work_of(table, kNoon - 30min, [](Rights& sold) { sold.grant("a", "site-7", {}); }),
            400);
  EXPECT_EQ(
      work_of(table, kNoon - 30min, [](Rights& moved) { moved.matches.back().period.from += 1h; }),
      0);
}

/// Random changes to a small tournament, whose times lie on a grid so that they often coincide.
class RandomSeason {
 public:
  explicit RandomSeason(std::uint64_t seed) : random_(seed) {
    Rights table{.feeds = {"a", "b", "c"}, .groups = {{"group", {"e0", "e1", "e2"}}}};
    for (size_t edge = 0; edge < 6; ++edge) table.hosts.push_back(host(edge));
    for (size_t step = 0; step < 25; ++step) edit(table);
    facts_ = facts_of(table);
  }

  /// Returns the edits of one change, with those that keep the past.
  std::vector<Edit> change() {
    const auto longest = random_.chance(0.5) ? 6U : 30U;
    date_ += 1s * random_.below(longest);
    if (random_.chance(0.05)) date_ -= 20s;
    std::vector<Edit> edits = draft();
    keep_past(facts_, edits, date_, Schedule::Waiting::kIsBarred);
    facts_.apply(edits);
    return edits;
  }

 private:
  std::string any(std::string_view prefix, size_t count) {
    return fmt::format("{}{}", prefix, random_.below(count));
  }
  std::string any_feed() { return {static_cast<char>('a' + random_.below(3))}; }
  std::string any_holder() {
    if (random_.chance(0.6)) return any("e", 8);
    return random_.chance(0.8) ? "group" : "*";
  }
  Period any_period() {
    const UtcTime from = date_ - 60s + (5s * random_.below(30));
    return random_.chance(0.2) ? Period{from} : Period{from, from + (5s * (1 + random_.below(16)))};
  }
  Rights::Host host(size_t number) {
    return {.name = fmt::format("e{}", number),
            .site = fmt::format("site{}", number % 5),
            .feeds = random_.chance(0.7) ? std::vector<std::string>{"a", "b", "c"}
                                         : std::vector{any_feed()}};
  }

  void edit(Rights& table) {
    const std::string match = any("m", 10);
    const std::string feed = any_feed();
    const std::string holder = any_holder();
    const std::uint64_t kind = random_.below(12);
    if (kind < 4) {
      std::erase_if(table.matches, [&](const auto& one) { return one.name == match; });
      if (kind > 0) table.matches.push_back({match, {feed, any_feed()}, any_period()});
    } else if (kind < 8) {
      table.match_grants.push_back({match, {holder}});
    } else if (kind == 8) {
      table.withdraw_match(match, holder);
    } else if (kind == 9) {
      table.grants.push_back({feed, {holder}, random_.chance(0.2) ? Period{} : any_period()});
    } else if (kind == 10) {
      for (Rights::Grant& grant : table.grants) std::erase(grant.holders, holder);
    } else {
      const Rights::Host added = host(random_.below(8));
      std::erase_if(table.hosts, [&](const auto& one) { return one.name == added.name; });
      if (random_.chance(0.7)) table.hosts.push_back(added);
    }
  }

  std::vector<Edit> draft() {
    if (random_.chance(0.1)) {
      const std::string edge = any("e", 8);
      std::vector<Turn> switches = switches_of(facts_, edge);
      if (switches.empty() || switches.back().at < date_)
        switches.push_back({date_ + 5s, any_feed()});
      return {{fact::key(fact::kForHost, edge, "switches"), pack(switches)}};
    }
    if (random_.chance(0.3)) {
      const std::string match = any("m", 10);
      const UtcTime end = date_ + (5s * random_.below(8));
      std::vector<Edit> edits{{fact::key(fact::kEnd, match), pack(end)}};
      if (random_.chance(0.3)) {
        edits.push_back({fact::breaks(any_feed(), match),
                         pack(std::vector<Period>{{date_ - 10s, date_ + 5s}})});
      }
      return edits;
    }
    Rights table = table_in(facts_).value();
    edit(table);
    return facts_.edits_towards(facts_of(table), fact::kTable);
  }

  Random random_;
  UtcTime date_ = kNoon;
  FactMap facts_;
};

// Servers work a rights file's past out as they read the log, so another result would make stored
// entries mean something else. The digest is what release 0.5.0 gives.
TEST(Past, RandomChangesStoreTheBytesThatTheyAlwaysHave) {
  Digest all{};
  size_t pasts = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomSeason season(seed);
    for (size_t step = 0; step < 60; ++step) {
      const std::vector<Edit> edits = season.change();
      pasts += std::ranges::count_if(edits, [](const Edit& e) { return e.key.ends_with("/past"); });
      all = keyed_digest(all, pack(edits));
    }
  }
  EXPECT_GT(pasts, 1000);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(all, "")),
            "a8fc799873c009613ef6fed62b231d826014b56203096b05e092c33ef7415aa2");
}

}  // namespace
}  // namespace lockstep
