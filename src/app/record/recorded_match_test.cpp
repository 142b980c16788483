#include "app/record/recorded_match.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr UtcTime kNoon = std::chrono::sys_days(std::chrono::year(2027) / 6 / 14) + 12h;

Period times(Duration from, Duration until) { return {kNoon + from, kNoon + until}; }

NodeEntry told(const char* feed, Period period, Duration at, std::uint64_t decided = 1) {
  NodeEntry named;
  named.feed = feed;
  named.role = Role::kSource;
  named.entry = {.kind = std::string(kMatchEntry),
                 .from = period.from,
                 .to = period.until,
                 .subject = "final",
                 .issued = kNoon + at,
                 .decided = {0, decided}};
  return named;
}

StoredMatches plan(const char* feed, Period period, std::uint64_t decided = 2) {
  return {{{.name = "final", .feeds = {feed}, .period = period}}, {0, decided}};
}

std::map<std::string, KnownMatch> proven(const StoredMatches& planned,
                                         const std::vector<NodeEntry>& recorded) {
  auto known = known_matches(planned, recorded);
  for (auto& [title, match] : known) {
    for (const NodeEntry& named : recorded) match.prove_by(named);
    EXPECT_TRUE(match.is_period_proven);
  }
  return known;
}

TEST(KnownMatches, AFeedCountsUntilTheMatchLeftIt) {
  NodeEntry left = told("a", times(0h, 1h), 1h, 2);
  left.entry.message = "it goes on without this feed";
  const std::vector of_dead_source{told("a", times(0h, 2h), 0h), told("b", times(0h, 2h), 1h, 2)};
  const std::vector all{of_dead_source[0], of_dead_source[1], left};
  const StoredMatches moved = plan("b", times(0h, 2h));
  for (const auto& known : {proven(moved, all), proven({}, all),
                            proven(plan("b", times(1s, 2h)), all), proven(moved, of_dead_source)}) {
    EXPECT_THAT(known.at("final").feeds, ElementsAre(Key("a"), Key("b")));
    EXPECT_EQ(known.at("final").end_on("a"), kNoon + 1h);
    EXPECT_EQ(known.at("final").end_on("b"), kNoon + 2h);
  }
}

TEST(KnownMatches, AKickOffThatWasMistypedCountsOnlyWhileItWasInForce) {
  const auto known = proven(plan("a", times(5h, 6h)),
                            {told("a", times(0h, 6h), 3h), told("a", times(0h, 4h), 4h)});
  EXPECT_EQ(known.at("final@2027-06-14T12:00:00.000Z").counts_from, kNoon + 3h);
}

TEST(KnownMatches, AMatchThatHadNoSourceAtAllStaysWhenItIsReplayed) {
  NodeEntry outage = told("a", {}, 0h);
  outage.entry = {std::string(kDueEntry), kNoon, kNoon + 2h};
  const NodeEntry late = told("a", times(0h, 2h), 3h);
  const auto known = proven(plan("a", times(5h, 6h)), {outage, late});
  ASSERT_THAT(known, ElementsAre(Key("final"), Key("final@2027-06-14T12:00:00.000Z")));
  EXPECT_LE(known.rbegin()->second.counts_from, kNoon);
  EXPECT_EQ(proven(plan("a", times(5h, 6h)), {late}).size(), 1) << "its date was mistyped";
}

TEST(KnownMatches, ANewNameForAllOfAMatchReplacesTheOldOne) {
  // The old name is dropped after 100 minutes.
  const auto is_renamed = [](const char* feed, Period period, Duration named_at) {
    NodeEntry placeholder = told("a", times(0h, 2h), 0h);
    NodeEntry ended = told("a", times(0h, 100min), 100min, 2);
    placeholder.entry.subject = ended.entry.subject = "match-1";
    const auto known =
        proven(plan(feed, period),
               {placeholder, ended, told(feed, period, named_at, named_at > 0h ? 2 : 1)});
    EXPECT_FALSE(known.at("final").is_renamed);
    return known.at("match-1").is_renamed;
  };
  EXPECT_TRUE(is_renamed("a", times(0h, 2h), 100min));
  EXPECT_TRUE(is_renamed("a", times(0h, 3h), 100min));
  EXPECT_FALSE(is_renamed("a", times(0h, 90min), 100min)) << "its last part would be in no report";
  EXPECT_FALSE(is_renamed("b", times(0h, 2h), 100min));
  EXPECT_FALSE(is_renamed("a", times(0h, 2h), 0h)) << "the first plan had both";
  EXPECT_FALSE(is_renamed("a", times(0h, 3h), 1h)) << "a later plan had both";
}

TEST(KnownMatches, SoItDoesIfOneSourceHearsOfItLate) {
  std::vector recorded{told("a", times(0h, 2h), 0h), told("a", times(0h, 1h), 1h, 2),
                       told("a", times(0h, 61min), 61min, 2)};
  for (NodeEntry& named : recorded) named.entry.subject = "match-1";
  recorded.push_back(told("a", times(0h, 2h), 1h, 2));
  EXPECT_TRUE(proven(plan("a", times(0h, 2h)), recorded).at("match-1").is_renamed);
}

TEST(KnownMatches, AnOutageAtTheKickOffStaysInAFormerPart) {
  const auto counts_from = [](const char* feed, Period without_source) {
    NodeEntry outage = told(feed, {}, 0h);
    outage.entry = {std::string(kDueEntry), without_source.from, without_source.until};
    const auto known = proven(plan("a", times(5h, 6h)), {outage, told("a", times(0h, 2h), 1h)});
    EXPECT_EQ(known.size(), 2);
    return known.at("final@2027-06-14T12:00:00.000Z").counts_from;
  };
  EXPECT_LE(counts_from("a", times(0h, 1h)), kNoon);
  // None of these explains why the match went on record late.
  EXPECT_EQ(counts_from("b", times(0h, 1h)), kNoon + 1h);
  EXPECT_EQ(counts_from("a", times(0h, 10min)), kNoon + 1h);
  EXPECT_EQ(counts_from("a", times(50min, 1h)), kNoon + 1h);
}

TEST(KnownMatches, AFeedThatIsDroppedAfterTheMatchCountsForAllOfIt) {
  const auto known = proven(plan("b", times(0h, 2h)),
                            {told("a", times(0h, 2h), 0h), told("b", times(0h, 2h), 50ms)});
  EXPECT_EQ(known.at("final").end_on("a"), kNoon + 2h);
}

TEST(KnownMatches, AFeedOfAnUntrustedFileIsLeftOut) {
  const auto known = known_matches(plan("b", times(0h, 2h)), {told("a", times(0h, 2h), 0h)});
  EXPECT_THAT(known.at("final").feeds, ElementsAre(Key("b")));
}

TEST(KnownMatches, AFeedWhoseSourceMissedAChangeOfTimesStaysInIt) {
  for (const Period later : {times(0h, 3h), times(0h, 1h), times(10min, 2h)}) {
    const auto known = proven({}, {told("a", times(0h, 2h), 0h), told("b", later, 1h)});
    ASSERT_THAT(known, ElementsAre(Key("final")));
    EXPECT_THAT(known.at("final").feeds, ElementsAre(Key("a"), Key("b")));
    EXPECT_EQ(known.at("final").period, later);
  }
}

TEST(KnownMatches, APartThatHasBeenPlayedOutlastsNewTimes) {
  const auto known = proven(plan("a", times(5h, 6h)),
                            {told("a", times(0h, 2h), 0h), told("a", times(0h, 1h), 1h)});
  const std::string first = "final@2027-06-14T12:00:00.000Z";
  ASSERT_THAT(known, ElementsAre(Key("final"), Key(first)));
  EXPECT_EQ(known.at(first).period, times(0h, 1h));
  EXPECT_EQ(known.at("final").period, times(5h, 6h));
}

TEST(KnownMatches, ADateThatWasMistypedIntoThePastIsNoPart) {
  EXPECT_THAT(proven(plan("a", times(5h, 6h)), {told("a", times(-24h, -22h), 0h)}),
              ElementsAre(Key("final")));
}

TEST(KnownMatches, TheLaterOfPlanAndRecordGivesTheTimes) {
  const std::vector extended{told("a", times(0h, 3h), 1h, 5)};
  EXPECT_EQ(proven(plan("a", times(0h, 2h), 4), extended).at("final").period, times(0h, 3h));
  EXPECT_EQ(proven(plan("a", times(0h, 2h), 6), extended).at("final").period, times(0h, 2h));
}

}  // namespace
}  // namespace lockstep
