#include "core/account/owed.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

constexpr UtcTime kZero{1'800'000'000s};

Span span(Duration from, Duration to) { return {kZero + from, kZero + to}; }

class OwedTest : public testing::Test {
 protected:
  void on_air(Duration from, Duration to) {
    feed_.add_from_source(
        {.kind = std::string(kOnAirEntry), .from = kZero + from, .to = kZero + to, .dating = {1}});
  }
  void terms(Duration at, std::uint64_t index, std::vector<Span> periods,
             std::string_view kind = kTermsEntry, Duration age_of_table = 0s) {
    feed_.add_from_source({.kind = std::string(kind),
                           .from = kZero + at,
                           .to = kZero + at,
                           .subject = "box",
                           .message = "oslo",
                           .spoiled = age_of_table,
                           .dating = {1},
                           .untold = 1200ms,
                           .periods = std::move(periods),
                           .decided = {.index = index}});
  }
  void edge_says(std::string_view kind, Duration at, std::string_view subject = {}) {
    host_.add({.entry = {.kind = std::string(kind),
                         .from = kZero + at,
                         .to = kZero + at,
                         .subject = std::string(subject),
                         .dating = {1}}});
  }
  /// No source runs from 20 s until 60 s.
  void outage(bool has_right_before, bool has_right_after, Duration changed_at = 60s) {
    terms(0s, 1, std::vector(has_right_before ? 1 : 0, span(0s, 100s)));
    on_air(0s, 20s);
    terms(60s, 3, std::vector(has_right_after ? 1 : 0, span(0s, 100s)), kTermsEntry,
          60s - changed_at);
    on_air(60s, 100s);
  }
  [[nodiscard]] Spans owed() const {
    const Axis axis(feed_);
    return kAllTime - entitlement(feed_, axis, Air(feed_, axis, {}), "oslo", "box", host_).excused;
  }

  FeedRecord feed_;
  HostRecord host_;
};

TEST_F(OwedTest, RightsBeginAndEndByTheirDatesThoughNoSourceIsLeft) {
  terms(0s, 1, {span(100s, 200s), span(300s, 400s)});
  on_air(0s, 10s);
  EXPECT_EQ(owed(), Spans(span(100s, 200s)) | span(300s, 400s));
}

TEST_F(OwedTest, ASiteIsNotOwedAnOutageFromBeforeItWasPlanned) {
  on_air(0s, 20s);
  on_air(30s, 100s);
  feed_.add_from_source(
      {.kind = std::string(kRollCallEntry), .from = kZero + 30s, .to = kZero + 30s, .dating = {1}});
  terms(50s, 2, {span(0s, 80s)});
  EXPECT_EQ(owed(), Spans(span(50s, 80s)));
}

TEST_F(OwedTest, AGrantGivesNothingThatWasCapturedBeforeItCame) {
  terms(0s, 1, {});
  terms(50s, 2, {span(20s, 80s)});
  on_air(0s, 100s);
  EXPECT_EQ(owed(), Spans(span(50s, 80s)));
}

TEST_F(OwedTest, AWithdrawalTakesTheFramesThatWereStillToPlayAndTheEndOfAMatchDoesNot) {
  terms(0s, 1, {span(0s, 90s)});
  terms(30100ms, 2, {span(0s, 30s), span(40s, 90s)});
  terms(60s, 3, {});
  on_air(0s, 100s);
  EXPECT_EQ(owed(), Spans(span(0s, 30s)) | span(40s, 58s));
}

TEST_F(OwedTest, ASourceThatLedInACutWithAnOlderLogOwesNothingByIt) {
  terms(0s, 2, {});
  terms(20s, 1, {span(0s, 90s)});
  terms(40s, 2, {});
  on_air(0s, 100s);
  EXPECT_TRUE(owed().empty());
}

TEST_F(OwedTest, ALogThatHasGoneBackForGoodIsWhatIsInForce) {
  terms(0s, 2, {});
  terms(20s, 1, {span(0s, 90s)});
  on_air(0s, 100s);
  EXPECT_EQ(owed(), Spans(span(20s, 90s)));
}

TEST_F(OwedTest, AWithdrawalInAnOutageCountsFromWhenTheEdgeHeardOfIt) {
  outage(true, false);
  edge_says(kOutputClosedEntry, 25s);
  EXPECT_EQ(owed(), Spans(span(0s, 25s)));
}

TEST_F(OwedTest, AWithdrawalThatNobodyHeardInTimeCountsFromItsDateInTheLog) {
  outage(true, false, 25s);
  EXPECT_EQ(owed(), Spans(span(0s, 23800ms)));
  edge_says(kOutputClosedEntry, 50s);
  EXPECT_EQ(owed(), Spans(span(0s, 23800ms)));
}

TEST_F(OwedTest, AnEdgeThatHeardInTimeDatesAWithdrawalBetterThanTheLog) {
  outage(true, false, 23s);
  edge_says(kOutputClosedEntry, 25s);
  EXPECT_EQ(owed(), Spans(span(0s, 25s)));
}

TEST_F(OwedTest, ADateInTheLogFromBeforeTheOutageExcusesNothing) {
  outage(true, false, 10s);
  EXPECT_EQ(owed(), Spans(span(0s, 58s)));
}

TEST_F(OwedTest, AChangeInAnOutageThatLeavesTheRightExcusesNothing) {
  outage(true, true, 25s);
  EXPECT_EQ(owed(), Spans(span(0s, 100s)));
}

TEST_F(OwedTest, AGrantInAnOutageCountsFromWhenTheEdgeHeardOfIt) {
  outage(false, true);
  edge_says(kFeedOpenedEntry, 45s);
  EXPECT_EQ(owed(), Spans(span(45s, 100s)));
  const Axis axis(feed_, {});
  EXPECT_EQ(entitlement(feed_, axis, Air(feed_, axis, {}), "oslo", "box", host_).starts,
            std::vector{kZero + 60s})
      << "there was nothing to join before";
}

TEST_F(OwedTest, ARightMayEndAndBeginAgainWithinOneOutage) {
  outage(true, true);
  edge_says(kOutputClosedEntry, 25s);
  edge_says(kFeedOpenedEntry, 45s);
  EXPECT_EQ(owed(), Spans(span(0s, 25s)) | span(45s, 100s));
}

TEST_F(OwedTest, AnEdgeThatWasDownCannotDateAGrant) {
  outage(false, true);
  edge_says(kFeedOpenedEntry, 45s, kWithProcess);
  EXPECT_EQ(owed(), Spans(span(20s, 100s)));
}

TEST_F(OwedTest, ADatedRightInAnOutageLeavesTheFormerOneUntilItWasChanged) {
  outage(true, false, 35s);
  terms(60s, 3, {span(50s, 100s)}, kTermsEntry, 25s);
  EXPECT_EQ(owed(), Spans(span(0s, 33800ms)) | span(50s, 100s));
}

TEST_F(OwedTest, AGrantThatNobodyHeardCountsFromItsDateInTheLog) {
  outage(false, true, 45s);
  EXPECT_EQ(owed(), Spans(span(45s, 100s)));
  edge_says(kFeedOpenedEntry, 50s, kWithProcess);
  EXPECT_EQ(owed(), Spans(span(45s, 100s)));
}

TEST_F(OwedTest, ALaterChangeDoesNotExcuseExtraTime) {
  terms(0s, 1, {span(0s, 30s)});
  on_air(0s, 20s);
  terms(60s, 3, {span(0s, 100s)}, kTermsEntry, 10s);
  on_air(60s, 100s);
  EXPECT_EQ(owed(), Spans(span(0s, 100s)));
}

TEST_F(OwedTest, ALaterChangeDoesNotMoveAGrantThatTheEdgeHeard) {
  outage(false, true, 50s);
  edge_says(kFeedOpenedEntry, 30s);
  EXPECT_EQ(owed(), Spans(span(30s, 100s)));
}

TEST_F(OwedTest, ADateInTheLogFromBeforeTheOutageDatesNoGrant) {
  outage(false, true, 10s);
  EXPECT_EQ(owed(), Spans(span(20s, 100s)));
}

TEST_F(OwedTest, AnEdgeThatMissedTheReturnOfItsRightIsNotExcused) {
  outage(true, true);
  edge_says(kOutputClosedEntry, 25s);
  EXPECT_EQ(owed(), Spans(span(0s, 100s)));
  edge_says(kFeedOpenedEntry, 45s, kWithProcess);
  EXPECT_EQ(owed(), Spans(span(0s, 100s)));
}

TEST_F(OwedTest, AnEdgesWordOnItsRightCountsForNothingWhileASourceWatches) {
  outage(true, true);
  edge_says(kOutputClosedEntry, 5s);
  edge_says(kFeedOpenedEntry, 15s);
  EXPECT_EQ(owed(), Spans(span(0s, 100s)));
}

TEST_F(OwedTest, AWithdrawalThatACutOffSourceHearsLateCountsFromWhenTheEdgeHeard) {
  terms(0s, 1, {span(0s, 100s)});
  terms(60s, 3, {}, kTermsEntry, 35s);
  on_air(0s, 100s);
  edge_says(kOutputClosedEntry, 5s);
  EXPECT_EQ(owed(), Spans(span(0s, 58s))) << "the log does not bear that out";
  edge_says(kOutputClosedEntry, 24s);
  EXPECT_EQ(owed(), Spans(span(0s, 24s)));
}

TEST_F(OwedTest, AGrantThatACutOffSourceHearsLateCountsFromWhenTheEdgeHeard) {
  terms(0s, 1, {});
  terms(60s, 3, {span(0s, 40s), span(50s, 100s)}, kTermsEntry, 35s);
  on_air(0s, 100s);
  EXPECT_EQ(owed(), Spans(span(60s, 100s)));
  edge_says(kFeedOpenedEntry, 24s);
  EXPECT_EQ(owed(), Spans(span(24s, 40s)) | span(50s, 100s));
}

TEST_F(OwedTest, TermsGoOnFromTheClaimsOfAnEarlierRelease) {
  terms(0s, 0, {}, kOwedEntry);
  terms(20s, 1, {span(-1h, 90s)});
  on_air(0s, 100s);
  EXPECT_EQ(owed(), Spans(span(0s, 90s)));
}

}  // namespace
}  // namespace lockstep
