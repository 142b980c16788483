#include "core/telemetry/own_entries.h"

#include <gtest/gtest.h>

#include "core/account/account.h"
#include "core/base/message.h"
#include "core/control/test_history.h"
#include "core/marks/marks.h"
#include "core/telemetry/catch_up.h"

namespace lockstep {
namespace {

constexpr UtcTime kKickOff{1'800'000'000s};
constexpr Duration kSpan = 20ms;
constexpr Duration kLatency = 1200ms;

/// An edge at 50 frames a second, with a keyframe each second.
class OwnEntriesTest : public testing::Test {
 protected:
  void pass(Duration span) {
    for (const Duration end = elapsed_ + span; elapsed_ < end;) {
      if (elapsed_ % 100ms == 0s) {
        status_.date = kKickOff + kLatency + elapsed_ + date_step_;
        own_entries_.tick(LocalTime{elapsed_}, status_, roll_, outputs_);
        catch_up();
        for (OutputDeliveries& output : outputs_) output.frames.clear();
      }
      elapsed_ += kSpan;
    }
  }
  /// As the collector does, with an empty record.
  void catch_up() {
    const Viewpoint here{.date = status_.date.value_or(UtcTime{}),
                         .dating = dating_of(status_),
                         .roll = roll_,
                         .absence = own_entries_.take_absence()};
    if (!here.absence) return;
    CatchUp catch_up;
    MatchLog matches;
    catch_up.begin_turn({}, here);
    catch_up.recall(here, {});
    catch_up.record(here, {}, matches, taken_);
  }
  void play(int frames) {
    for (; frames > 0; --frames, ++next_) {
      const Frame frame{.epoch = 7,
                        .number = next_,
                        .capture = FeedTime{elapsed_},
                        .capture_utc = kKickOff + elapsed_ + date_step_,
                        .traits = {.keyframe = next_ % 50 == 0, .span = span_},
                        .marks = marks_};
      own_entries_.observe_frame(frame);
      for (OutputDeliveries& one : outputs_) {
        const bool takes = one.output == "good" || one.output == kStandingBy;
        if (!one.is_closing) one.frames.push_back({label_of(frame), takes});
      }
      pass(span_);
    }
  }
  void miss(FrameNumber frames, const std::string& cause) {
    pass(span_ * frames);
    report_gap(frames, cause);
    next_ += frames;
  }
  void report_gap(FrameNumber frames, const std::string& cause) {
    own_entries_.observe({.severity = Severity::kWarning,
                          .name = "gap",
                          .fields = {{"epoch", Epoch{7}},
                                     {"first", next_},
                                     {"last", next_ + frames - 1},
                                     {"cause", cause}}});
  }
  void stall(const std::string& cause, Severity severity = Severity::kError) {
    own_entries_.observe({.severity = severity, .name = "stall", .fields = {{"cause", cause}}});
  }

  /// All gaps as one.
  Entry whole_gap(std::string_view kind = kGapEntry) {
    std::vector<Entry> pieces = entries(kind);
    std::ranges::sort(pieces, {},
                      [](const Entry& piece) { return std::tie(piece.from, piece.to); });
    Entry gap = pieces.at(0);
    for (const Entry& piece : std::span(pieces).subspan(1)) {
      EXPECT_EQ(piece.from, std::exchange(gap.to, piece.to));
      gap.frames += piece.frames;
    }
    return gap;
  }

  std::vector<Entry> entries(std::string_view kind, std::string_view output = "") {
    if (!is_closed_) own_entries_.tick(LocalTime{elapsed_}, status_, roll_, outputs_);
    catch_up();
    if (!std::exchange(is_closed_, true)) own_entries_.close();
    std::ranges::move(own_entries_.take(), std::back_inserter(taken_));
    std::vector<Entry> found = taken_;
    std::erase_if(found,
                  [&](const Entry& entry) { return entry.kind != kind || entry.output != output; });
    return found;
  }

  HostReport report(const Span& dates = kAllTime) {
    entries(kPlayedEntry);
    HostRecord host;
    FeedRecord feed = feed_;
    for (const Entry& entry : taken_) {
      host.add({.site = "lima", .entry = entry});
      feed.add_from_edge(entry, true);
    }
    return Accountant(feed).site("lima", {{"lima", &host}}, dates).hosts.at(0);
  }
  /// The gaps that the account makes of the entries, but for those of no frames.
  Runs losses(const Span& dates = kAllTime) {
    Runs gaps = report(dates).account.gaps;
    std::erase_if(gaps, [](const lockstep::Run& gap) { return gap.frames == 0; });
    return gaps;
  }
  std::uint64_t missed() { return report().account.frames_missed; }
  void tell_on_air(Duration from, Duration to) {
    feed_.add_from_source({.kind = std::string(kOnAirEntry),
                           .from = kKickOff + from,
                           .to = kKickOff + to,
                           .dating = {.offset = kKickOff.time_since_epoch()}});
  }

  OwnEntries own_entries_;
  Roll roll_;
  NodeStatus status_{
      .state = NodeState::kLive, .date_offset = kKickOff.time_since_epoch(), .latency = kLatency};
  Duration elapsed_{};
  Duration span_ = kSpan;
  Duration date_step_{};
  /// What a source says of the same time.
  FeedRecord feed_;
  Bytes marks_;
  std::vector<OutputDeliveries> outputs_;
  bool is_closed_ = false;
  FrameNumber next_ = 0;
  std::vector<Entry> taken_;
};

TEST_F(OwnEntriesTest, CutsSteadyPlayAtEachTenSecondsOfUtc) {
  status_.clock.estimated_error = 2ms;
  play(1250);
  const auto played = entries(kPlayedEntry);
  ASSERT_EQ(played.size(), 3U);
  EXPECT_EQ(played[1].from, kKickOff + 10s);
  EXPECT_EQ(played[1].to, kKickOff + 20s);
  EXPECT_EQ(played[1].frames, 500U);
  EXPECT_EQ(played[1].clock_error, 2ms);
  EXPECT_EQ(played[2].frames, 250U);
}

TEST_F(OwnEntriesTest, NoGapEndsBeforeItBeginsWhenTheDateGoesBack) {
  play(100);
  miss(2, "cut off");
  play(1);
  date_step_ = -48h;
  play(2);
  miss(3, "cut off");
  play(100);
  std::uint64_t frames = 0;
  for (const Entry& gap : entries(kGapEntry)) {
    EXPECT_EQ(gap.to - gap.from, kSpan * gap.frames);
    frames += gap.frames;
  }
  EXPECT_EQ(frames, 5U);
}

TEST_F(OwnEntriesTest, SpoilsThePictureFromAGapToTheNextKeyframeOnce) {
  play(110);
  miss(2, "late");
  play(8);
  miss(1, "late");
  play(100);
  const auto gaps = entries(kGapEntry);
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_EQ(gaps[0].frames, 3U);
  EXPECT_EQ(gaps[0].from, kKickOff + 110 * kSpan);
  Duration spoiled = gaps[0].spoiled;
  for (const Entry& played : entries(kPlayedEntry)) spoiled += played.spoiled;
  EXPECT_EQ(spoiled, 40 * kSpan);
}

TEST_F(OwnEntriesTest, PlacesALongGapAndOneAfterAPauseInTheInput) {
  play(100);
  miss(3000, "stalled");
  play(50);
  stall("no input at the source");
  pass(600s);
  miss(1, "late");
  play(1);
  const Runs gaps = losses();
  ASSERT_EQ(gaps.size(), 2U);
  EXPECT_EQ(gaps[0].span.from, kKickOff + 2s);
  EXPECT_NEAR(to_seconds(gaps[0].span.to - kKickOff), 62, 0.11);
  EXPECT_NEAR(to_seconds(gaps[1].span.from - kKickOff), 663, 0.11);
}

TEST_F(OwnEntriesTest, PlacesAFreezeThatIsReportedAfterTheFrameThatEndsIt) {
  play(100);
  elapsed_ += 420 * kSpan;
  own_entries_.observe_frame({.epoch = 7,
                              .number = 520,
                              .capture = FeedTime{elapsed_},
                              .capture_utc = kKickOff + elapsed_,
                              .traits = {.span = kSpan}});
  report_gap(420, "frozen");
  next_ = 521;
  elapsed_ += kSpan;
  play(100);
  const Runs gaps = losses();
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_EQ(gaps[0].span.from, kKickOff + 100 * kSpan);
  EXPECT_EQ(gaps[0].span.to, kKickOff + 520 * kSpan);
  EXPECT_EQ(entries(kPlayedEntry).at(1).spoiled, 30 * kSpan);
}

TEST_F(OwnEntriesTest, CountsAndDatesAFrozenSourceByTimeWhenItsNumbersFallShort) {
  play(400);
  stall("no word from the source");
  pass(14s);
  report_gap(300, "no word from the source");
  next_ += 300;
  stall("no input at the source");
  pass(1s);
  play(100);
  const Runs gaps = losses();
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_EQ(gaps[0].frames, 750U);
  EXPECT_EQ(gaps[0].span.from, kKickOff + 8s);
  EXPECT_EQ(gaps[0].span.to, kKickOff + 23s);
}

TEST_F(OwnEntriesTest, NumbersThatComeAfterACutOffAreNotCountedAgain) {
  play(400);
  stall("cut off from the feed");
  miss(3001, "cut off from the feed");
  play(100);
  EXPECT_EQ(missed(), 3001U);
}

TEST_F(OwnEntriesTest, NumbersThatComeInTwoLotsAreNotCountedAgain) {
  play(100);
  stall("cut off from the feed");
  pass(16s);
  report_gap(500, "cut off from the feed");
  next_ += 500;
  stall("no word from the source");
  pass(10s);
  report_gap(800, "no word from the source");
  next_ += 800;
  play(100);
  EXPECT_NEAR(static_cast<double>(missed()), 1300, 5);
}

TEST_F(OwnEntriesTest, NoInputSpoilsItsTimeAndOffAirDoesNot) {
  play(100);
  stall("no input at the source");
  pass(5s);
  play(100);
  stall("no input at the source");
  pass(400ms);
  stall("off air", Severity::kInfo);
  pass(60s);
  play(100);
  EXPECT_EQ(missed(), 0U);
  EXPECT_EQ(report().account.without_input, 5s);
  EXPECT_EQ(report().account.spoiled, 5s);
}

TEST_F(OwnEntriesTest, ASourceThatIsDownWhileTheFeedIsOffAirSpoilsNothing) {
  roll_.is_off_air = true;
  play(100);
  stall("no word from the source");
  pass(30s);
  report_gap(1500, "the source restarted or changed");
  next_ += 1500;
  play(100);
  stall("off air", Severity::kInfo);
  pass(10s);
  stall("cut off from the feed");
  pass(30s);
  roll_.is_off_air = false;
  pass(10s);
  EXPECT_NEAR(to_seconds(report().account.unknown), 8.8, 0.1) << "no source's record is at hand";
  tell_on_air(0s, 2s);
  const Runs gaps = report().account.gaps;
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_EQ(gaps[0].cause, "cut off from the feed");
  EXPECT_NEAR(to_seconds(gaps[0].span.length()), 8.8, 0.1) << "but for the time on air";
}

TEST_F(OwnEntriesTest, ASourceThatStaysDownMissesEachMatchAndNoBreak) {
  roll_.is_off_air = true;
  play(100);
  stall("no word from the source");
  for (const bool is_off_air : {true, false, true, false}) {
    roll_.is_off_air = is_off_air;
    pass(10s);
  }
  report_gap(2000, "the source restarted or changed");
  next_ += 2000;
  play(100);
  const Runs gaps = losses();
  ASSERT_EQ(gaps.size(), 2U);
  // What plays as the second match begins was captured a latency before it.
  EXPECT_NEAR(static_cast<double>(gaps[0].frames), 500, 10);
  EXPECT_NEAR(static_cast<double>(gaps[1].frames), 500 - 60, 10);
  EXPECT_NEAR(to_seconds(gaps[1].span.from - gaps[0].span.to), 10, 0.2);
}

TEST_F(OwnEntriesTest, TheWaitForANewSourcesKeyframeIsMissedThoughTheLastOneHadNoInput) {
  play(100);
  stall("no input at the source");
  pass(10s);
  stall("the source restarted or changed");
  pass(kLatency + 2s);
  report_gap(100, "the source restarted or changed");
  next_ += 100;
  play(100);
  EXPECT_NEAR(static_cast<double>(missed()), 100, 10);
}

TEST_F(OwnEntriesTest, NumbersThatComeAfterMissedMatchesAreDatedInThoseMatches) {
  roll_.is_off_air = true;
  play(100);
  stall("no word from the source");
  for (const bool is_off_air : {true, false, true, false, true, true}) {
    roll_.is_off_air = is_off_air;
    pass(10s);
  }
  report_gap(1100, "not received in time");
  pass(10s);
  const UtcTime in_break = kKickOff + 28s;
  const Runs later = losses({in_break, kAllTime.to});
  const Runs gaps{losses({kAllTime.from, in_break}).at(0), later.at(0), later.at(1)};
  EXPECT_NEAR(to_seconds(gaps[0].span.from - kKickOff), 13.2, 0.2);
  EXPECT_NEAR(static_cast<double>(gaps[0].frames), 500, 10);
  EXPECT_NEAR(to_seconds(gaps[1].span.from - kKickOff), 33.2, 0.2);
  // The numbers that the two matches cannot hold come last in the stall, which ends at 72 s.
  EXPECT_NEAR(to_seconds(gaps[2].span.from - kKickOff), 70, 0.2);
  EXPECT_EQ(gaps[1].first, gaps[0].last + 1);
  EXPECT_EQ(gaps[2].first, gaps[1].last + 1);
  EXPECT_EQ(gaps[0].frames + gaps[1].frames + gaps[2].frames, 1100U);
}

TEST_F(OwnEntriesTest, AnOutageIsCountedAtTheRateOfItsOwnTime) {
  std::uint64_t expected = 0;
  for (const int before_the_cut : {250, 10, 0}) {
    span_ = kSpan;
    play(5000);
    span_ = 2 * kSpan;
    play(before_the_cut);
    stall("cut off from the feed");
    miss(300, "cut off from the feed");
    play(10);
    expected += 300;
  }
  EXPECT_EQ(missed(), expected);
}

TEST_F(OwnEntriesTest, OnlyTheLastEntryOfAnEdgeThatStopsSaysThatNothingFollowed) {
  play(600);
  const auto played = entries(kPlayedEntry);
  EXPECT_GE(played.at(0).untold, 10s);
  EXPECT_EQ(played.at(1).untold, 0s);
}

TEST_F(OwnEntriesTest, FramesThatTheEncoderHeldBackDuringAStallAreNotMissed) {
  play(100);
  stall("cut off from the feed");
  pass(4s);
  report_gap(20, "cut off from the feed");
  next_ += 20;
  play(100);
  EXPECT_EQ(missed(), 20U);
  tell_on_air(0s, elapsed_);
  EXPECT_EQ(missed(), 20U);
}

TEST_F(OwnEntriesTest, NumbersThatANewSourcePassesOverCountOnlyAsFarAsFramesWereMade) {
  play(100);
  pass(10 * kSpan);
  report_gap(30, "the source restarted or changed");
  next_ += 30;
  play(100);
  stall("no input at the source");
  pass(200ms);
  stall("no word from the source");
  pass(4s);
  report_gap(210, "the source restarted or changed");
  next_ += 210;
  play(100);
  EXPECT_EQ(missed(), 10U);
  EXPECT_EQ(entries(kStalledEntry).back().to, kKickOff + 210 * kSpan + 4200ms);
}

TEST_F(OwnEntriesTest, PicturesThatWereLostInATimeWithNoInputAreMissed) {
  play(100);
  stall("no input at the source");
  pass(4s);
  report_gap(200, "damaged before the source");
  next_ += 200;
  pass(200ms);
  play(100);
  EXPECT_EQ(missed(), 200U);
  EXPECT_EQ(whole_gap(kStalledEntry).to, kKickOff + 6200ms);
}

TEST_F(OwnEntriesTest, SoAreThoseThatANewSourceThenPassedOverForAKeyframe) {
  play(100);
  stall("no input at the source");
  pass(4s);
  report_gap(20, "the source restarted or changed");
  next_ += 20;
  report_gap(180, "damaged before the source");
  next_ += 180;
  play(100);
  EXPECT_EQ(missed(), 200U);
}

TEST_F(OwnEntriesTest, APictureThatAPauseCutShortDoesNotDateThoseThatWereLostAtItsEnd) {
  play(100);
  stall("no input at the source");
  report_gap(1, "damaged before the source");
  ++next_;
  pass(20s);
  report_gap(200, "damaged before the source");
  next_ += 200;
  play(100);
  EXPECT_EQ(report({kAllTime.from, kKickOff + 17s}).account.frames_missed, 1U);
  EXPECT_EQ(report({kKickOff + 17s, kAllTime.to}).account.frames_missed, 200U);
}

TEST_F(OwnEntriesTest, PicturesThatAPipeSkippedAreMissedThoughThereWasNoPause) {
  play(100);
  report_gap(200, "damaged before the source");
  own_entries_.observe_frame(
      {.epoch = 7,
       .number = 300,
       .capture = FeedTime{elapsed_},
       .capture_utc = kKickOff + elapsed_,
       .traits = {.discontinuity = true, .span = kSpan, .lost_before = 200}});
  EXPECT_EQ(missed(), 200U);
}

TEST_F(OwnEntriesTest, FramesThatAShorterLatencySkipsFillTheirTime) {
  play(100);
  report_gap(150, "the latency was shortened");
  own_entries_.observe_frame({.epoch = 7,
                              .number = 250,
                              .capture = FeedTime{5s},
                              .capture_utc = kKickOff + 5s,
                              .traits = {.span = kSpan}});
  const Runs gaps = losses();
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_EQ(gaps[0].span.from, kKickOff + 2s);
  EXPECT_EQ(gaps[0].span.to, kKickOff + 5s);
}

TEST_F(OwnEntriesTest, NumbersThatComeEarlyInAStallAreNotCountedAgainByTime) {
  play(100);
  stall("this host woke too late");
  pass(500ms);
  report_gap(200, "this host woke too late");
  next_ += 200;
  pass(4500ms);
  report_gap(50, "not received in time");
  next_ += 50;
  play(100);
  EXPECT_EQ(missed(), 250U);
}

TEST_F(OwnEntriesTest, ASourceThatComesBackWithoutInputLostOnlyWhatWasMadeWhileItWasAway) {
  play(100);
  stall("no word from the source");
  pass(10s - kLatency);
  stall("no input at the source");
  pass(60s);
  play(100);
  EXPECT_NEAR(to_seconds(report().account.unknown), 10, 0.1) << "no source's record is at hand";
  tell_on_air(0s, 2s);
  const Runs gaps = losses();
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_NEAR(static_cast<double>(gaps[0].frames), 500, 5);
  EXPECT_EQ(gaps[0].cause, "no word from the source");
}

TEST_F(OwnEntriesTest, AnEdgeThatHearsTheSourceGuessesNoFramesPastTheInputsEnd) {
  play(100);
  stall("not received in time");
  miss(60, "not received in time");
  stall("no input at the source");
  pass(10s);
  EXPECT_EQ(missed(), 60U);
}

TEST_F(OwnEntriesTest, DatesAFrameThatTheInputsEndDamagedAtThatEnd) {
  play(100);
  miss(1, "damaged before the source");
  stall("no input at the source");
  pass(15s);
  play(100);
  EXPECT_EQ(losses().at(0).span.from, kKickOff + 2s);
}

TEST_F(OwnEntriesTest, TellsTheEndOfALongGapSoonAfterItHasStoppedGrowing) {
  play(100);
  for (int piece = 0; piece < 4; ++piece) miss(25, "not received in time");
  pass(2s);
  std::uint64_t told = 0;
  for (const Entry& entry : own_entries_.take()) told += entry.kind == kGapEntry ? entry.frames : 0;
  EXPECT_EQ(told, 100U);
}

TEST_F(OwnEntriesTest, AFrameIsPlayedOnlyIfAnOutputTookIt) {
  outputs_ = {{"bad"}};
  play(100);
  EXPECT_TRUE(own_entries_.delivers_nothing());
  outputs_.push_back({"good"});
  play(50);
  pass(200ms);
  EXPECT_FALSE(own_entries_.delivers_nothing());
  EXPECT_EQ(whole_gap().frames, 100U);
  EXPECT_EQ(entries(kPlayedEntry).front().first, 100U);
  EXPECT_EQ(entries(kPlayedEntry).back().last, 149U);
  EXPECT_EQ(entries(kPlayedEntry, "good").at(0).frames, 50U);
  EXPECT_TRUE(entries(kPlayedEntry, "bad").empty());
}

TEST_F(OwnEntriesTest, AFrameThatAReceiverStillHoldsIsNotYetPlayedAndIsNoFault) {
  outputs_ = {{.output = "srt", .is_closing = true}};
  own_entries_.set_needs_output(true);
  for (int frame = 0; frame < 500; ++frame) {
    outputs_[0].handed_over = next_;
    play(1);
    EXPECT_FALSE(own_entries_.delivers_nothing());
  }
  play(60);
  EXPECT_TRUE(own_entries_.delivers_nothing());
  EXPECT_EQ(report().account.owed, 0s);
}

TEST_F(OwnEntriesTest, AFrameThatNoOutputAnswersForHoldsUpNoLaterOne) {
  own_entries_.set_needs_output(true);
  outputs_ = {{.output = "good", .is_closing = true, .handed_over = 1000}};
  play(5);
  outputs_[0].is_closing = false;
  play(1500);
  pass(200ms);
  EXPECT_FALSE(own_entries_.awaits_outputs());
  ASSERT_FALSE(entries(kPlayedEntry).empty());
  EXPECT_EQ(entries(kPlayedEntry).front().first, 5U);
  EXPECT_TRUE(entries(kGapEntry).empty());
}

TEST_F(OwnEntriesTest, AFeedIsTakenByNameByAnyKindOfOutputUntilThatIsRemoved) {
  own_entries_.set_needs_output(true);
  outputs_ = {{.output = "good", .late_frame = LateFrame::kIsKept}};
  play(100);
  outputs_[0].is_closing = true;
  play(10);
  outputs_.clear();
  play(100);
  EXPECT_EQ(entries(kPlayedEntry).at(0).message, kByName);
  EXPECT_EQ(whole_gap().frames, 110U);
  for (const Entry& gap : entries(kGapEntry)) EXPECT_EQ(gap.message, "");
}

TEST_F(OwnEntriesTest, FramesThatNobodyWatchesDoNotHideADeadDecoder) {
  outputs_ = {{.output = "good", .is_unwatched = true}};
  play(100);
  outputs_.push_back({"bad"});
  play(100);
  EXPECT_TRUE(own_entries_.delivers_nothing());
  outputs_[0].is_unwatched = false;
  play(5);
  outputs_[0].is_unwatched = true;
  play(95);
  EXPECT_FALSE(own_entries_.delivers_nothing());
  EXPECT_NEAR(static_cast<double>(whole_gap().frames), 100, 5);
  EXPECT_EQ(entries(kPlayedEntry, "good").at(0).frames, 300U);
}

TEST_F(OwnEntriesTest, NorDoTheyHideOneAtTheSitesOtherHost) {
  outputs_ = {{.output = "good", .is_unwatched = true}};
  play(100);
  outputs_[0].is_unwatched = false;
  play(100);
  EXPECT_EQ(report().account.frames_played, 200U);
  HostRecord origin;
  for (const Entry& entry : taken_) origin.add({.site = "lima", .entry = entry});
  Entry gap = gap_of({.epoch = 7, .capture_utc = kKickOff}, kNoOutputTookIt);
  std::tie(gap.to, gap.last, gap.frames) = std::tuple(kKickOff + 4s, 199U, 200U);
  gap.dating = entries(kPlayedEntry).front().dating;
  HostRecord twin;
  twin.add({.site = "lima", .entry = gap});
  const SiteReport site = Accountant(feed_).site("lima", {{"a", &origin}, {"b", &twin}}, kAllTime);
  EXPECT_NEAR(static_cast<double>(site.account.frames_missed), 100, 5);
  EXPECT_EQ(site.account.frames_played + site.account.frames_missed, 200U);
}

TEST_F(OwnEntriesTest, FramesThatWaitForTheChannelAreNeitherPlayedNorMissed) {
  own_entries_.set_needs_output(true);
  outputs_ = {{std::string(kStandingBy)}};
  play(150);
  pass(kSpan);
  EXPECT_FALSE(own_entries_.delivers_nothing());
  outputs_ = {{"good"}};
  play(100);
  const HostReport host = report();
  EXPECT_EQ(host.account.frames_played, 100U);
  EXPECT_EQ(host.account.frames_missed, 0U);
  EXPECT_EQ(host.account.standby, 151 * kSpan);
  EXPECT_EQ(host.outputs.size(), 1U);
}

TEST_F(OwnEntriesTest, AnOutputIsOwedFromItsFirstFrameToItsLast) {
  own_entries_.set_needs_output(true);
  outputs_ = {{"bad"}};
  play(100);
  // It leaves early, so its first frame is later than the one that is due.
  outputs_.push_back({.output = "good", .is_closing = true});
  play(125);
  outputs_.back().is_closing = false;
  play(100);
  outputs_.back().is_closing = true;
  play(10);
  outputs_.pop_back();
  miss(100, "not received in time");
  play(100);
  const Account account = report().outputs.at("good");
  EXPECT_EQ(account.frames_played, 100U);
  EXPECT_EQ(account.owed, account.played);
}

TEST_F(OwnEntriesTest, AnOutputLacksWhatFallsDueWhileItsEdgeHasNothingToPlay) {
  own_entries_.set_needs_output(true);
  outputs_ = {{"bad"}};
  play(100);
  stall("cut off from the feed");
  pass(4s);
  outputs_.push_back({"good"});
  pass(6s);
  report_gap(500, "cut off from the feed");
  next_ += 500;
  play(100);
  EXPECT_EQ(report().outputs.at("good").frames_missed, 300U);
}

TEST_F(OwnEntriesTest, CountsEveryFrameOfAFloodOfGapsInFewEntries) {
  for (int pair = 0; pair < 500; ++pair) {
    play(1);
    miss(1, "late");
  }
  std::uint64_t missed = 0;
  for (const Entry& gap : entries(kGapEntry)) missed += gap.frames;
  EXPECT_EQ(missed, 500U);
  EXPECT_LT(taken_.size(), 70U);
}

TEST_F(OwnEntriesTest, KeepsAFewOfAFloodOfWarningsAndNoChatter) {
  pass(1s);
  own_entries_.observe({.name = "chatter"});
  for (int count = 0; count < 1000; ++count)
    own_entries_.observe({Severity::kWarning, "trouble", "bad"});
  EXPECT_EQ(entries("trouble").size(), 12U);
  EXPECT_TRUE(entries("chatter").empty());
}

TEST_F(OwnEntriesTest, ASourceThatTakesTheLeadOffAirSaysHowLongNobodyLed) {
  status_.input.emplace();
  status_.date_offset = kKickOff.time_since_epoch();
  for (const auto& [is_off_air, timeline] : {std::pair{false, 0}, {true, 1}, {true, 0}}) {
    roll_.is_off_air = is_off_air;
    status_.led_until = {FeedTime{-1h}, static_cast<TimelineId>(timeline)};
    for (const bool leads : {false, true}) {
      status_.leads = leads;
      pass(1s);
    }
  }
  const std::vector<Entry> rests = entries(kRestedEntry);
  ASSERT_EQ(rests.size(), 1U);
  EXPECT_EQ(rests[0].from, kKickOff - 1h);
  EXPECT_EQ(rests[0].to, kKickOff + kLatency + 5s);
}

TEST_F(OwnEntriesTest, AnEdgeThatHasYetToPlaySaysHowLongThereWasNoInput) {
  status_.state = NodeState::kNoInput;
  pass(25s);
  status_.state = NodeState::kLive;
  play(10);
  status_.state = NodeState::kNoInput;
  pass(5s);
  const Entry waited = whole_gap(kWaitingEntry);
  EXPECT_EQ(waited.to - waited.from, 24900ms);
}

TEST_F(OwnEntriesTest, AStallBeforeTheFirstFrameCostsWhatTheSourcePublished) {
  feed_.add_from_source({.kind = std::string(kOnAirEntry),
                         .from = kKickOff,
                         .to = kKickOff + 30s,
                         .frames = 1500,
                         .dating = {.offset = kKickOff.time_since_epoch()}});
  stall("gave way to other feeds");
  pass(25s);
  play(250);
  const Account account = report().account;
  EXPECT_EQ(account.frames_missed, 1250U);
  EXPECT_EQ(account.gaps.at(0).cause, "gave way to other feeds");
  EXPECT_EQ(account.unrecorded, 0s);
}

TEST_F(OwnEntriesTest, NoPauseIsRecordedBeforeTheNumbersThatWereLostUpToIt) {
  for (int round = 1; round < 15; ++round) {
    play(50);
    stall("not received in time");
    for (int gap = 0; gap < round + 2; ++gap) {
      if (gap == round) stall("no input at the source");
      miss(25, "not received in time");
    }
    pass(8s);
    FrameNumber told = 0;
    for (const Entry& entry : own_entries_.take()) {
      if (entry.kind == kGapEntry) told = entry.last + 1;
      if (entry.is_pause && entry.to > kKickOff + elapsed_ - 8s) {
        EXPECT_EQ(told, next_) << round;
      }
    }
  }
}

TEST_F(OwnEntriesTest, FramesThatOutputsWroteLateAreNeitherPlayedNorMissed) {
  outputs_ = {{.output = "good"}, {.output = "other"}};
  play(60);
  for (OutputDeliveries& output : outputs_) {
    for (int index = 0; index < 3; ++index) {
      const Duration at = elapsed_ + (index * kSpan);
      output.frames.push_back(
          {{7, next_ + index, FeedTime{at}, kKickOff + at, kSpan}, false, true});
    }
  }
  miss(3, "this host woke too late");
  play(37);
  const HostReport host = report();
  for (const Account& account : {host.account, host.outputs.at("good")}) {
    EXPECT_EQ(account.frames_played, 97U);
    EXPECT_EQ(account.frames_late, 3U);
    EXPECT_EQ(account.frames_missed, 0U);
    EXPECT_EQ(account.late, 3 * kSpan);
    EXPECT_EQ(account.spoiled, 0s);
  }
}

TEST_F(OwnEntriesTest, AFreezeWhoseLateFramesBreakUpItsStallIsCountedOnce) {
  outputs_ = {{.output = "good", .late_frame = LateFrame::kIsStamped}};
  tell_on_air(0s, 20s);
  play(500);
  // The host thaws after 4 s. It has the first second's frames, and some of the next second's.
  for (FrameNumber index = 0; index < 100; ++index) {
    if (index >= 50 && index % 5 < 2) continue;
    const Duration at = elapsed_ + (kSpan * static_cast<int>(index));
    const Frame frame{.epoch = 7,
                      .number = next_ + index,
                      .capture = FeedTime{at},
                      .capture_utc = kKickOff + at,
                      .traits = {.span = kSpan}};
    own_entries_.observe_late_frame(frame);
    outputs_[0].frames.push_back({label_of(frame), false});
  }
  elapsed_ += 4s;
  stall("this host woke too late");
  pass(100ms);
  report_gap(205, "this host woke too late");
  next_ += 205;
  // It stops before any receiver has taken another frame.
  outputs_[0].output = "bad";
  play(5);
  EXPECT_EQ(missed(), 210U);
  const Runs gaps = losses();
  for (size_t index = 1; index < gaps.size(); ++index)
    EXPECT_GE(gaps[index].span.from, gaps[index - 1].span.to);
}

TEST_F(OwnEntriesTest, TheSkippedNumbersOfANewTimelineAreDatedOnTheOldOne) {
  status_.timeline = TimelineId{1};
  play(100);
  stall("cut off from the feed");
  pass(10s);
  // The new timeline is 2 s behind.
  status_.timeline = TimelineId{2};
  status_.epoch = 8;
  status_.date_offset += 2s;
  pass(100ms);
  own_entries_.observe_frame({.epoch = 8,
                              .number = 605,
                              .capture = FeedTime{elapsed_ - 2s},
                              .capture_utc = kKickOff + elapsed_,
                              .traits = {.span = kSpan}});
  own_entries_.observe({.severity = Severity::kWarning,
                        .name = "gap",
                        .fields = {{"epoch", Epoch{8}},
                                   {"first", FrameNumber{100}},
                                   {"last", FrameNumber{604}},
                                   {"cause", std::string("the source restarted or changed")}}});
  const Entry gap = entries(kGapEntry).at(0);
  EXPECT_EQ(gap.dating.timeline, 1U);
  EXPECT_NEAR(to_seconds(gap.to - kKickOff), 12.1, 0.15);
}

TEST_F(OwnEntriesTest, ThePauseBeforeASlateIsNoPartOfTheMatch) {
  play(400);
  pass(300ms);
  marks_ = encode_body(Marks{.is_slate = true});
  play(100);
  const Account account = report().account;
  EXPECT_EQ(account.played - account.slate, 8s);
  EXPECT_EQ(account.owed, 10300ms);
}

TEST_F(OwnEntriesTest, AnEdgesOwnRecordOwesTheTimeOfARestartButNotOneWithoutARight) {
  outputs_ = {{"good"}};
  status_.timeline = TimelineId{0x100000001};
  for (const bool has_restarted : {true, false, true}) {
    std::destroy_at(&own_entries_);
    std::construct_at(&own_entries_);
    own_entries_.set_needs_output(true);
    if (has_restarted) own_entries_.note_opened_with_process();
    is_closed_ = false;
    play(100);
    entries(kPlayedEntry);
    elapsed_ += 2s;
    next_ += 100;
  }
  EXPECT_NEAR(to_seconds(report().account.unrecorded), 2, 0.001);
}

TEST_F(OwnEntriesTest, WhatAFeedLacksOnASilentChannelIsMissedOnlyInItsTurn) {
  outputs_ = {{.output = std::string(kStandingBy), .turns = {{kKickOff + 7s, UtcTime::max()}}}};
  tell_on_air(0s, 12s);
  play(100);
  miss(400, "not received in time");
  play(100);
  const Account account = report().account;
  EXPECT_NEAR(to_seconds(account.unknown), 5, 0.11);
  EXPECT_NEAR(account.frames_missed, 150, 6);
}

TEST_F(OwnEntriesTest, FramesThatComeInLumpsHaveTheirTruePace) {
  for (int frame = 0; frame < 700; ++frame) {
    span_ = frame % 7 == 0 ? 7 * kSpan : 0s;
    play(1);
  }
  stall("the source is silent");
  pass(5s);
  const Entry stalled = whole_gap(kStalledEntry);
  EXPECT_NEAR(to_ms(stalled.frame_time), to_ms(kSpan), 0.3);
  EXPECT_NEAR(to_ms(stalled.unevenness), to_ms(6 * kSpan), 5);
}

class LumpsTest : public OwnEntriesTest, public testing::WithParamInterface<int> {};

// The edge's few seconds end just after a lump, or just before one.
TEST_P(LumpsTest, ACountByTimeHasOnlySureFramesAndTheRestIsUnknown) {
  for (int frame = 0; frame < GetParam(); ++frame) {
    span_ = frame % 20 == 19 ? 20 * kSpan : 0s;
    play(1);
  }
  stall("no word from the source");
  pass(60s);
  tell_on_air(0s, 100s);
  const Account account = report({kKickOff, kKickOff + elapsed_ - 1s}).account;
  const auto made = static_cast<std::uint64_t>((elapsed_ - 1s) / kSpan) - account.frames_played;
  EXPECT_LE(account.frames_missed, made);
  EXPECT_GE(account.frames_missed + (account.unknown / kSpan), made - 20);
  EXPECT_GT(account.frames_missed, made * 3 / 4);
}

INSTANTIATE_TEST_SUITE_P(Frames, LumpsTest, testing::Values(259, 260, 499, 519, 530));

TEST_F(OwnEntriesTest, AHoleThatTakesNoTimeIsInTheAccountOfItsSpan) {
  outputs_ = {{"good"}};
  play(100);
  for (int flood = 0; flood < 10; ++flood) {
    play(1);
    own_entries_.observe({.name = "hole", .fields = {{"number", next_ - 1}}});
  }
  play(100);
  const HostReport host = report();
  EXPECT_EQ(host.account.holes, std::vector{kKickOff + 2s});
  EXPECT_EQ(host.outputs.at("good").holes, host.account.holes);
  EXPECT_EQ(host.account.frames_played, 210U);
  EXPECT_TRUE(report({kKickOff, kKickOff + 2s}).account.holes.empty());
}

TEST_F(OwnEntriesTest, AnEdgeWithNoOutputPlaysNothing) {
  own_entries_.set_needs_output(true);
  play(100);
  EXPECT_TRUE(own_entries_.delivers_nothing());
  EXPECT_TRUE(entries(kPlayedEntry).empty());
  EXPECT_EQ(whole_gap().frames, 100U);
}

TEST_F(OwnEntriesTest, AFreezeJustAfterAFrameIsDatedFromThatFrame) {
  play(103);
  elapsed_ += 10s;
  report_gap(500, "this host woke too late");
  next_ += 500;
  play(10);
  EXPECT_EQ(missed(), 500U);
  EXPECT_EQ(losses().at(0).span, (Span{kKickOff + 103 * kSpan, kKickOff + 603 * kSpan}));
}

std::shared_ptr<Decisions> decisions_of(const Rights& plan, std::optional<UtcTime> on_air = {}) {
  FactMap facts = facts_of(plan);
  if (on_air) {
    facts.set(fact::control(kEvery, RecordKind::kOffAir),
              ControlFact{.in_force = false, .period = {*on_air}});
  }
  return std::make_shared<Decisions>(Position{}, std::move(facts));
}

TEST_F(OwnEntriesTest, ASourceThatIsFrozenOffAirSaysThatAMatchWasDueMeanwhile) {
  const UtcTime begins = kKickOff + 20s;
  roll_.decisions = decisions_of(Rights{.matches = {{"final", {""}, {begins}}}});
  for (const std::uint64_t frames : {1, 2, 3}) {
    status_.input = InputStatus{.frames = frames};
    pass(100ms);
  }
  status_.state = NodeState::kOffAir;
  pass(5s);
  elapsed_ += 30s;
  status_.state = NodeState::kLive;
  status_.input->frames = 50;
  pass(100ms);
  EXPECT_EQ(whole_gap(kOffAirEntry).to, begins);
  EXPECT_EQ(whole_gap(kDueEntry).from, begins);
  EXPECT_EQ(whole_gap(kDueEntry).to, status_.date);
}

TEST_F(OwnEntriesTest, ASourceThatIsFrozenOnAirIsOwedOnlyUntilTheMatchEnds) {
  const UtcTime ends = kKickOff + 10s;
  const UtcTime next = kKickOff + 20s;
  roll_.decisions =
      decisions_of(Rights{.matches = {{"semi", {""}, {kKickOff, ends}}, {"final", {""}, {next}}}});
  for (const std::uint64_t frames : {1, 2, 3, 50}) {
    if (frames == 50) elapsed_ += 30s;
    status_.input = InputStatus{.frames = frames};
    pass(100ms);
  }
  FeedRecord feed;
  for (const std::string_view kind : {kOnAirEntry, kOffAirEntry}) {
    for (const Entry& entry : entries(kind)) feed.add_from_source(entry);
  }
  const Accountant accountant(feed);
  EXPECT_LT(accountant.air().published.begin()->to, kKickOff + 2s) << "it saw no more";
  EXPECT_EQ(accountant.air().owed.begin()->to, ends);
  EXPECT_EQ(whole_gap(kOffAirEntry).to, next);
  EXPECT_EQ(whole_gap(kDueEntry).from, next);
}

TEST_F(OwnEntriesTest, ASourceThatTakesTheLeadSaysWhichMatchesBeganWithoutOne) {
  const Period missed{kKickOff - 30min, kKickOff - 10min};
  roll_.decisions =
      decisions_of(Rights{.matches = {{"earlier", {""}, {kKickOff - 2h, kKickOff - 50min}},
                                      {"missed", {""}, missed},
                                      {"other", {"other"}, missed}}});
  status_.input.emplace();
  status_.date_offset = kKickOff.time_since_epoch();
  status_.led_until = {FeedTime{-1h}, TimelineId{}};
  pass(1s);
  status_.leads = true;
  const Entry due = whole_gap(kDueEntry);
  EXPECT_EQ((Period{due.from, due.to}), missed);
}

TEST_F(OwnEntriesTest, ASourceThatTakesTheLeadSaysWhichBreaksBeganWithoutOne) {
  roll_.decisions =
      decisions_of(Rights{.matches = {{"first", {""}, {kKickOff - 2h, kKickOff - 50min}},
                                      {"next", {""}, {kKickOff - 9min, kKickOff - 1min}}}},
                   kKickOff - 1min + 1ns);
  status_.input.emplace();
  status_.date_offset = kKickOff.time_since_epoch();
  status_.led_until = {FeedTime{-1h}, TimelineId{}};
  pass(1s);
  status_.leads = true;
  const std::vector<Entry> breaks = entries(kOffAirEntry);
  ASSERT_EQ(breaks.size(), 2U);
  EXPECT_EQ(breaks[1].span().length(), 1ns) << "the operator keeps it on air after the last match";
  EXPECT_EQ((Period{breaks[0].from, breaks[0].to}), (Period{kKickOff - 50min, kKickOff - 9min}));
}

/// The source fell silent an hour ago, in a match that was to end half an hour ago.
struct PlanInOutage {
  const char* name;
  Period planned_anew;
  Duration plans_age;
  Duration breaks_age;
  Duration former_ends_age;
};

class PlanInOutageTest : public OwnEntriesTest, public testing::WithParamInterface<PlanInOutage> {};

TEST_P(PlanInOutageTest, TakesAwayNoPartOfAMatchThatHadBegun) {
  test::Past past;
  const auto plan = [&](Period match, UtcTime date) {
    past.add(date, facts_of(Rights{.matches = {{"semi", {""}, match}}}));
    std::tie(roll_.decisions, roll_.history) = std::pair(past.decisions, past.history);
    pass(1s);
  };
  status_.input.emplace();
  status_.recalled_until = kKickOff - 1h;
  plan({kKickOff - 2h, kKickOff - 30min}, kKickOff - 3h);
  plan(GetParam().planned_anew, kKickOff - GetParam().plans_age);
  status_.leads = true;
  EXPECT_EQ(whole_gap(kOffAirEntry).from, kKickOff - GetParam().breaks_age);
  std::vector<Entry> former = entries(kMatchEntry);
  for (const Entry& one : former) {
    EXPECT_EQ(one.subject, "semi");
    if (one.from == GetParam().planned_anew.from) continue;
    EXPECT_LE(one.issued, kKickOff - GetParam().plans_age) << "the new times must be the last word";
  }
  std::erase_if(former, [](const Entry& one) { return one.from != kKickOff - 2h; });
  ASSERT_FALSE(former.empty());
  EXPECT_EQ(former.back().to, kKickOff - GetParam().former_ends_age);
}

INSTANTIATE_TEST_SUITE_P(
    Plans, PlanInOutageTest,
    testing::Values(
        PlanInOutage{"Postponed", {kKickOff + 1h, kKickOff + 2h}, 45min, 45min, 45min},
        PlanInOutage{"ReplacedAfterItsEnd", {kKickOff + 1h, kKickOff + 2h}, 5min, 30min, 30min},
        PlanInOutage{"Restarted", {kKickOff - 40min, kKickOff + 1h}, 45min, 45min, 45min},
        PlanInOutage{"Corrected", {kKickOff - 50min, kKickOff - 20min}, 45min, 20min, 30min},
        PlanInOutage{"EndedEarly", {kKickOff - 2h, kKickOff - 50min}, 50min, 50min, 50min},
        PlanInOutage{"EndedInRetrospect", {kKickOff - 2h, kKickOff - 50min}, 5min, 30min, 50min}),
    [](const auto& row) { return row.param.name; });

TEST_F(OwnEntriesTest, ASourceThatTakesTheLeadSaysWhenTheFeedWasTakenOffAirWithoutOne) {
  FactMap facts;
  facts.set(fact::control(kEvery, RecordKind::kOffAir), ControlFact{.period = {kKickOff - 59min}});
  roll_.decisions = std::make_shared<Decisions>(Position{}, std::move(facts));
  status_.input.emplace();
  status_.recalled_until = kKickOff - 1h;
  status_.leads = true;
  pass(1s);
  EXPECT_EQ(whole_gap(kOffAirEntry).from, kKickOff - 59min);
}

TEST_F(OwnEntriesTest, ASourceThatFindsNobodyRunningGoesByItsDiskForTheMatchesThatItMissed) {
  const Period missed{kKickOff - 30min, kKickOff - 10min};
  roll_.decisions = decisions_of(Rights{.matches = {{"missed", {""}, missed}}});
  status_.input.emplace();
  status_.recalled_until = kKickOff - 1h;
  status_.leads = true;
  pass(1s);
  const Entry due = whole_gap(kDueEntry);
  EXPECT_EQ((Period{due.from, due.to}), missed);
  EXPECT_TRUE(entries(kRestedEntry).empty());
}

TEST_F(OwnEntriesTest, ASourceGivesTheTruePaceThoughItsFirstFramesWereHeldUp) {
  for (const std::uint64_t frames : {5, 5, 5, 20, 25, 30, 35, 40}) {
    status_.input = InputStatus{.frames = frames};
    pass(100ms);
  }
  const Entry on_air = whole_gap(kOnAirEntry);
  EXPECT_GT(on_air.frames, 0U);
  EXPECT_EQ(on_air.to - on_air.from, kSpan * on_air.frames);
}

TEST_F(OwnEntriesTest, ASourceTellsOfLumpsSoThatAnEdgeThatNeverPlayedIsBilledOnlySureFrames) {
  for (std::uint64_t tick = 0; tick < 80; ++tick) {
    status_.input = InputStatus{.frames = 20 * (1 + (tick / 4))};
    pass(100ms);
  }
  for (const Entry& entry : entries(kOnAirEntry)) feed_.add_from_source(entry);
  const Spell sample = feed_.published_before(kAllTime.to);
  EXPECT_EQ(sample.unevenness, 300ms);
  HostRecord host;
  host.add({.site = "lima",
            .entry = {.kind = std::string(kWaitingEntry),
                      .from = sample.span.from,
                      .to = sample.span.to,
                      .subject = std::string(to_string(Cause::kCutOff)),
                      .dating = sample.dating}});
  const Account account = Accountant(feed_).site("lima", {{"lima", &host}}, kAllTime).account;
  EXPECT_EQ(account.unknown, 1200ms);
  EXPECT_EQ(account.missed + account.unknown, sample.span.length());
}

TEST_F(OwnEntriesTest, ASourceStoresAtOnceThatItsTimeOnAirIsNotToGoOn) {
  status_.input.emplace();
  for (int tick = 0; tick < 120; ++tick) {
    roll_.is_off_air = tick >= 115;
    status_.input->frames += 5;
    pass(100ms);
  }
  const std::vector<Entry> stored = own_entries_.take();
  ASSERT_EQ(stored.size(), 3U);
  EXPECT_GT(stored[0].untold, 0s);
  EXPECT_GT(stored[1].untold, 0s);
  EXPECT_EQ(stored[2].untold, 0s);
  EXPECT_EQ(own_entries_.growing().value().from, stored[2].to);
}

TEST_F(OwnEntriesTest, ASourceStoresAtOnceThatItsTimeOnAirIsToGoOn) {
  status_.input.emplace();
  const auto goes_on_after = [this](bool is_off_air, bool has_frames, int ticks) {
    roll_.is_off_air = is_off_air;
    status_.state = has_frames ? NodeState::kLive : NodeState::kOffAir;
    for (; ticks > 0; --ticks) {
      status_.input->frames += has_frames ? 5 : 0;
      pass(100ms);
    }
    std::ranges::move(own_entries_.take(), std::back_inserter(taken_));
    return !taken_.empty() && taken_.back().untold > 0s;
  };
  EXPECT_TRUE(goes_on_after(false, true, 4)) << "from its first frames";
  EXPECT_FALSE(goes_on_after(true, true, 4));
  EXPECT_TRUE(goes_on_after(false, true, 4)) << "after a break with a slate";
  EXPECT_FALSE(goes_on_after(true, false, 20));
  EXPECT_TRUE(goes_on_after(false, true, 4)) << "after a break with no input";
  const size_t stored = taken_.size();
  EXPECT_TRUE(goes_on_after(false, true, 30));
  EXPECT_EQ(taken_.size(), stored);
}

TEST_F(OwnEntriesTest, AnEdgeSaysWhichFramesWereASlateAndNeedsNoSourcesRecordForIt) {
  outputs_ = {{.output = "good"}};
  play(400);
  marks_ = encode_body(Marks{.is_slate = true});
  play(850);
  marks_ = {};
  play(250);
  const HostReport host = report();
  EXPECT_EQ(host.account.played, 30s);
  EXPECT_EQ(host.account.slate, 17s);
  EXPECT_EQ(host.outputs.at("good").slate, 17s);
  EXPECT_EQ(report({kKickOff + 8s, kKickOff + 25s}).account.slate, 17s);
}

TEST_F(OwnEntriesTest, ASourceSaysWhenItsSlateWasUpSoThatAGapThenIsNoPartOfTheMatch) {
  status_.input = InputStatus{};
  for (int tick = 0; tick < 300; ++tick) {
    status_.input->frames += 5;
    status_.input->legs = {{}, {.name = tick / 100 == 1 ? std::string(kSlateLeg) : "backup"}};
    pass(100ms);
  }
  for (const Entry& entry : entries(kOnAirEntry)) feed_.add_from_source(entry);
  HostRecord host;
  Entry gap = gap_of({.capture = FeedTime{18s}, .capture_utc = kKickOff + 18s}, "cut off");
  gap.to += 5s;
  host.add({.site = "lima", .entry = gap});
  const Account account = Accountant(feed_).site("lima", {{"lima", &host}}, kAllTime).account;
  EXPECT_EQ(account.missed, 5s);
  EXPECT_NEAR(to_seconds(account.missed_slate), to_seconds(2s + kLatency), 0.21);
}

TEST_F(OwnEntriesTest, ThePauseBeforeASlateIsMissedTimeOfTheMatch) {
  feed_.add_from_source({std::string(kOnAirEntry), kKickOff, kKickOff + 2s});
  feed_.add_from_source(
      {std::string(kOnAirEntry), kKickOff + 2s, kKickOff + 5s, {}, std::string(kSlate)});
  play(100);
  stall("no input at the source");
  pass(1s);
  marks_ = encode_body(Marks{.is_slate = true});
  play(100);
  const Account account = report().account;
  EXPECT_EQ(account.missed, 1s);
  EXPECT_EQ(account.missed_slate, 0s);
}

TEST_F(OwnEntriesTest, ASourceIsOnAirOnlyWhileFramesCome) {
  status_.input = InputStatus{};
  roll_.encoder_delay = 1s;
  for (int tick = 0; tick < 50; ++tick) {
    status_.input->frames += tick < 30 ? 5 : 0;
    pass(100ms);
  }
  ASSERT_EQ(entries(kOnAirEntry).size(), 2U);
  const Entry on_air = whole_gap(kOnAirEntry);
  EXPECT_EQ(on_air.to - on_air.from, 2800ms);
  EXPECT_EQ(on_air.from, kKickOff + kLatency - 1s);
}

}  // namespace
}  // namespace lockstep
