#include "core/telemetry/catch_up.h"

#include <gmock/gmock.h>

#include "core/account/account.h"
#include "core/control/test_history.h"

namespace lockstep {
namespace {

using enum Absence::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr UtcTime kZero{1'800'000'000s};
constexpr Dating kDating{1, kZero.time_since_epoch()};

Span span(Duration from, Duration to) { return {kZero + from, kZero + to}; }

Rights plan(bool has_right, std::vector<Rights::Match> matches = {}) {
  Rights rights{.hosts = {{"rome", Role::kEdge, "eu", "rome", {"cup"}}},
                .matches = std::move(matches)};
  if (has_right) rights.grants = {{"cup", {"rome"}}};
  return rights;
}

Rights::Match match(const char* name, Duration from, Duration to) {
  return {name, {"cup"}, {kZero + from, kZero + to}};
}

/// A leader gave its terms at 0 s, and was last heard at 100 s. It is now 200 s.
class CatchUpTest : public testing::Test {
 protected:
  void decide(Duration at, const Rights& rights, std::optional<Position> renews = {}) {
    past_.add(kZero + at, facts_of(rights), renews);
  }
  [[nodiscard]] Viewpoint viewpoint(Duration at = 200s) const {
    return {.now = LocalTime{at},
            .date = kZero + at,
            .dating = kDating,
            .latency = 1s,
            .feed = "cup",
            .leader = NodeId{},
            .roll = {.plan = past_.decisions->table(),
                     .decisions = past_.decisions,
                     .history = past_.history}};
  }
  void turn(const Viewpoint& before, const Viewpoint& here) {
    catch_up_.begin_turn(before, here);
    if (catch_up_.is_due(here)) catch_up_.record(here, edges_, matches_, entries_);
  }
  void come_back(Absence::Kind kind = kUnled, UtcTime since = kZero + 100s) {
    Viewpoint here = viewpoint();
    here.absence = {kind, {since, here.date}, kDating};
    turn({}, here);
  }
  void hear(const Viewpoint& before, LocalTime behind_since) {
    Viewpoint here = viewpoint();
    here.roll.behind_since = behind_since;
    turn(before, here);
  }
  [[nodiscard]] std::vector<Span> times(std::string_view kind) const {
    std::vector<Span> found;
    for (const Entry& entry : entries_) {
      if (entry.kind == kind) found.push_back(entry.span());
    }
    return found;
  }
  /// Of a site that was down in all of the outage.
  [[nodiscard]] Account account(bool had_right = true, bool has_right = true) const {
    FeedRecord feed;
    for (const auto& [from, is_owed] : {std::pair(0s, had_right), std::pair(200s, has_right)}) {
      const auto [begins, ends] = span(from, from + 100s);
      feed.add_from_source({.kind = std::string(kOnAirEntry),
                            .from = begins,
                            .to = ends,
                            .dating = kDating,
                            .untold = kEntryPeriod});
      feed.add_from_source({.kind = std::string(kTermsEntry),
                            .from = begins,
                            .to = begins,
                            .subject = "rome",
                            .message = "rome",
                            .dating = kDating,
                            .untold = 1s,
                            .periods = std::vector(is_owed ? 1 : 0, span(-1h, 1h)),
                            .decided = from > 0s ? viewpoint().place_in_log() : LogPlace{}});
    }
    for (const Entry& entry : entries_) feed.add_from_source(entry);
    const HostRecord host;
    return Accountant(feed).site("rome", {{"rome", &host}}, span(100s, 195s)).account;
  }

  test::Past past_;
  CatchUp catch_up_;
  CatchUp::Edges edges_{{"rome", {"rome"}}};
  MatchLog matches_;
  std::vector<Entry> entries_;
};

TEST_F(CatchUpTest, EachChangeOfARightCountsFromItsOwnDate) {
  decide(0s, plan(true));
  decide(111s, plan(false));
  decide(150s, plan(true));
  decide(171s, plan(false));
  come_back();
  EXPECT_EQ(account(true, false).unrecorded_spans, Spans(span(100s, 110s)) | span(150s, 170s));
  EXPECT_EQ(account(true, false).joining, 0s) << "there was nothing to join";
}

TEST_F(CatchUpTest, AnEdgeWhoseTermsStayGetsNone) {
  decide(0s, plan(true));
  decide(150s, plan(true, {match("final", 1h, 2h)}));
  come_back();
  EXPECT_THAT(times(kTermsEntry), IsEmpty());
}

TEST_F(CatchUpTest, AnEdgeIsOwedOnlyWhileThePlanHasIt) {
  Rights without = plan(true);
  without.hosts.front().name = without.hosts.front().site = "oslo";
  decide(0s, without);
  decide(120s, plan(true));
  decide(151s, without);
  come_back();
  EXPECT_EQ(account(false, false).unrecorded_spans, span(120s, 150s));
}

TEST_F(CatchUpTest, AnEdgeIsOwedNothingOnceItIsRevoked) {
  decide(0s, plan(true));
  edges_["rome"].revoked_at = kZero + 131s;
  come_back();
  EXPECT_EQ(account(true, false).unrecorded_spans, span(100s, 130s));
}

TEST_F(CatchUpTest, WithoutAPlanItWaitsForTheRecordToNameTheEdges) {
  decide(0s, {.grants = {{"cup", {"rome"}}}});
  decide(131s, {.grants = {{"cup", {"oslo"}}}});
  come_back();
  EXPECT_THAT(entries_, IsEmpty());
  catch_up_.recall(viewpoint(), {});
  turn(viewpoint(), viewpoint());
  EXPECT_EQ(account(true, false).unrecorded_spans, span(100s, 130s));
}

TEST_F(CatchUpTest, ADateOutsideTheOutageExcusesNothing) {
  for (const Duration label : {Duration{20s}, Duration{1h}}) {
    past_ = {};
    decide(0s, plan(true));
    decide(label, plan(false));
    come_back();
    EXPECT_EQ(account(true, false).unrecorded, 95s);
  }
}

TEST_F(CatchUpTest, AMatchThatBeganAndWasPostponedIsOnRecordUntilThen) {
  decide(0s, plan(true, {match("final", 120s, 1h)}));
  decide(150s, plan(true, {match("final", 2h, 3h)}));
  come_back();
  EXPECT_THAT(times(kMatchEntry), ElementsAre(span(120s, 1h), span(120s, 150s)));
  EXPECT_THAT(times(kDueEntry), testing::Contains(span(120s, 150s)));
  EXPECT_EQ(account().unrecorded_spans, span(120s, 150s));
}

TEST_F(CatchUpTest, AMatchWithNoEndThatIsDroppedEndsThen) {
  Rights::Match open = match("final", -1h, 0s);
  open.period.until = Period{}.until;
  decide(-2h, plan(true, {open}));
  decide(190s, plan(true));
  come_back(kUnled, kZero - 50min);
  EXPECT_EQ(times(kMatchEntry).back(), span(-1h, 190s));
}

TEST_F(CatchUpTest, ANewTimelineBeginsWithTheRecordsLastEntryThoughTheDisksBeaconIsOlder) {
  decide(0s, plan(true, {match("final", 90s, 1h)}));
  come_back(kNewTimeline, kZero + 50s);
  const Entry last{.kind = std::string(kOnAirEntry), .from = kZero + 90s, .to = kZero + 100s};
  catch_up_.recall(viewpoint(), {{.role = Role::kSource, .entry = last}});
  turn(viewpoint(), viewpoint());
  EXPECT_THAT(times(kOffAirEntry), IsEmpty());
  EXPECT_THAT(times(kDueEntry), IsEmpty());
  EXPECT_THAT(times(kMatchEntry), ElementsAre(span(90s, 1h)));
}

TEST_F(CatchUpTest, ASourceWithAnEmptyDiskFindsADroppedMatchInTheLog) {
  decide(0s, plan(true, {match("final", 50s, 1h)}));
  decide(150s, plan(true));
  come_back(kNewTimeline, UtcTime{});
  catch_up_.recall(viewpoint(), {});
  turn(viewpoint(), viewpoint());
  EXPECT_EQ(times(kMatchEntry).back(), span(50s, 150s));
}

TEST_F(CatchUpTest, WhatARenewalWipedOutIsUnknown) {
  decide(0s, plan(true));
  decide(150s, plan(true), Position{.decisions = 5, .index = 5});
  come_back();
  EXPECT_EQ(account().unknown_spans, span(100s, 150s));
  EXPECT_EQ(account().unrecorded_spans, span(150s, 195s));
}

TEST_F(CatchUpTest, ARenewalOfWhatTheSourceHadWipesOutNothing) {
  decide(0s, plan(true));
  decide(131s, plan(false));
  decide(150s, plan(false), past_.decisions->position());
  come_back();
  EXPECT_EQ(account(true, false).unknown, 0s);
  EXPECT_EQ(account(true, false).unrecorded_spans, span(100s, 130s));
}

TEST_F(CatchUpTest, ALeaderGoesByAnOldDateOnlyAsFarAsItWasOutOfTouch) {
  decide(0s, plan(true));
  const Viewpoint before = viewpoint(199s);
  decide(20s, plan(false));
  hear(before, kNever);
  EXPECT_THAT(entries_, IsEmpty());
  hear(before, LocalTime{131s});
  EXPECT_NEAR(to_seconds(account(true, false).unrecorded), 30, 0.01);
}

TEST_F(CatchUpTest, ALeaderTakesBackAKickOffThatWasCalledOffWhileItWasCutOff) {
  decide(0s, plan(true, {match("final", 150s, 1h)}));
  const Viewpoint before = viewpoint(199s);
  matches_.follow(before, entries_);
  decide(120s, plan(true, {match("final", 2h, 3h)}));
  hear(before, LocalTime{100s});
  EXPECT_THAT(times(kMatchEntry), ElementsAre(span(150s, 1h), span(150s, 150s)));
}

TEST_F(CatchUpTest, ExtraTimeIsOwedThoughACutOffLeaderWentOffAir) {
  decide(0s, plan(true, {match("final", 0s, 130s)}));
  const Viewpoint before = viewpoint(199s);
  entries_.push_back({std::string(kOffAirEntry), kZero + 130s, kZero + 200s});
  entries_.back().dating = kDating;
  decide(120s, plan(true, {match("final", 0s, 160s)}));
  hear(before, LocalTime{100s});
  EXPECT_EQ(account().unrecorded_spans, span(100s, 160s));
}

TEST_F(CatchUpTest, ExtraTimeInOneLotOfEntriesEndsWithAnEndInTheNext) {
  decide(0s, plan(true, {match("final", 0s, 130s)}));
  const Viewpoint before = viewpoint(199s);
  entries_.push_back({std::string(kOffAirEntry), kZero + 130s, kZero + 200s});
  entries_.back().dating = kDating;
  decide(120s, plan(true, {match("final", 0s, 1h)}));
  hear(before, LocalTime{100s});
  const Viewpoint between = viewpoint();
  decide(160s, plan(true, {match("final", 0s, 160s)}));
  hear(between, LocalTime{100s});
  EXPECT_EQ(account().unrecorded_spans, span(100s, 160s));
  std::ranges::reverse(entries_);
  EXPECT_EQ(account().unrecorded_spans, span(100s, 160s)) << "a record is read in any order";
}

TEST_F(CatchUpTest, EachBreakInAnOutageEndsWithItsOnAir) {
  decide(0s, plan(true));
  for (const auto& [at, is_off] :
       {std::pair(110s, true), {130s, false}, {160s, true}, {170s, false}}) {
    FactMap facts = facts_of(plan(true));
    facts.set(fact::control(kEvery, RecordKind::kOffAir),
              ControlFact{.in_force = is_off, .period = {kZero + at}});
    past_.add(kZero + at, std::move(facts));
  }
  come_back();
  EXPECT_EQ(account().unrecorded_spans,
            span(100s, 195s) - (Spans(span(110s, 130s)) | span(160s, 170s)));
}

TEST_F(CatchUpTest, AnOutageIsOwedFromWhenATimedBreakRunsOut) {
  for (const Duration begins : {50s, 120s}) {
    past_ = {};
    entries_.clear();
    decide(0s, plan(true));
    FactMap facts = facts_of(plan(true));
    facts.set(fact::control(kEvery, RecordKind::kOffAir),
              ControlFact{.in_force = true, .period = {kZero + begins, kZero + 150s}});
    past_.add(kZero + begins, std::move(facts));
    come_back();
    EXPECT_EQ(account().unrecorded_spans, span(100s, 195s) - Spans(span(begins, 150s)));
  }
}

TEST(Lag, LastsFromTheLastMomentInTouchUntilThereHasBeenTimeToLearn) {
  Lag lag;
  const auto run = [&](Duration from, Duration to, bool is_current) {
    for (Duration at = from; at <= to; at += 1s) lag.tick(LocalTime{at}, is_current);
    return lag.since();
  };
  EXPECT_LT(run(100s, 105s, true), LocalTime{100s}) << "it has only just started";
  EXPECT_EQ(run(106s, 120s, true), kNever);
  EXPECT_EQ(run(121s, 150s, false), LocalTime{117s});
  EXPECT_EQ(run(151s, 155s, true), LocalTime{117s});
  EXPECT_EQ(run(156s, 170s, true), kNever);
  EXPECT_EQ(run(200s, 200s, true), LocalTime{167s}) << "it was frozen";
}

}  // namespace
}  // namespace lockstep
