#include "core/account/account.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{1'800'000'000s};
constexpr Duration kFrame = 20ms;

struct Record {
  void add(const std::string& node, const std::string& site, Entry entry, std::uint32_t boot = 0) {
    if (site.empty()) return feed.add_from_source(entry);
    feed.add_from_edge(entry, node == "a");
    hosts[node].add({.node = node, .site = site, .boot = boot, .entry = std::move(entry)});
  }
  [[nodiscard]] SiteReport report(const Span& dates = kAllTime) const {
    std::vector<const HostRecord*> all;
    Accountant::Hosts named;
    for (const auto& [name, host] : hosts) named[name] = all.emplace_back(&host);
    return Accountant(feed, all).site("oslo", named, dates);
  }

  FeedRecord feed;
  std::map<std::string, HostRecord> hosts;
};

Entry entry_of(std::string_view kind, Duration from, Duration to, std::string_view subject = {}) {
  const auto first = static_cast<FrameNumber>(from / kFrame);
  const auto frames = static_cast<std::uint64_t>((to - from) / kFrame);
  return {.kind = std::string(kind),
          .from = kStart + from,
          .to = kStart + to,
          .subject = std::string(subject),
          .epoch = 1,
          .first = first,
          .last = first + frames - 1,
          .frames = frames,
          .spoiled = kind == kGapEntry ? to - from : 0s,
          .dating = {1, kStart.time_since_epoch()},
          .frame_time = kFrame};
}

using Words = std::vector<std::string_view>;

/// They agree with nothing, not even with each other, as those of a faulty node might not.
std::vector<Entry> random_entries(Random& random, const Words& kinds, const Words& subjects) {
  const auto pick = [&](const Words& words) { return words.at(random.below(words.size())); };
  std::vector<Entry> entries;
  Duration step{};
  std::uint32_t timeline = 1;
  for (Duration at = 1s; at < 2min;) {
    const Duration from = at + (random.chance(0.3) ? from_seconds(random.between(-1, 8)) : 0s);
    at = from + from_seconds(random.between(0, random.chance(0.5) ? 1 : 10));
    if (random.chance(0.03)) step = from_seconds(random.between(-100, 100));
    if (random.chance(0.02)) ++timeline;
    Entry& entry = entries.emplace_back(entry_of(pick(kinds), from, at, pick(subjects)));
    entry.shift(step);
    entry.dating = {timeline, entry.dating.offset + step};
    entry.epoch = timeline;
    entry.timed = random.chance(0.1);
    entry.is_pause = random.chance(0.3);
    if (random.chance(0.5)) entry.untold = kEntryPeriod;
    if (entry.kind == kOwedEntry) entry.message = pick({"oslo", "oslo", "oslo", "rome"});
    if (entry.counts_frames() && random.chance(0.2)) entry.output = "decoder";
  }
  return entries;
}

Record random_record(Random& random) {
  const auto format = static_cast<std::uint8_t>(3 + random.below(2));
  Record record;
  const auto tell = [&](const std::string& node, const Words& kinds, const Words& subjects) {
    std::uint32_t boot = 0;
    for (Entry& entry : random_entries(random, kinds, subjects)) {
      entry.format = format;
      if (random.chance(0.1)) ++boot;
      const char* site = random.chance(0.95) ? "oslo" : "rome";
      record.add(node, node == "main" ? "" : site, entry, boot);
    }
  };
  tell("main", {kOnAirEntry, kOnAirEntry, kNoInputEntry, kOffAirEntry, kDueEntry}, {""});
  tell("main", {kOwedEntry, kOwedEntry, kOwedEntry, kExcludedEntry}, {"a", "b"});
  for (const char* host : {"a", "b"}) {
    tell(host, {kPlayedEntry, kPlayedEntry, kGapEntry, kStalledEntry},
         {to_string(Cause::kCutOff), to_string(Cause::kNoInput), to_string(Cause::kDamaged),
          to_string(Cause::kSourceChanged), kSlate, kStandingBy});
  }
  return record;
}

void expect_sum(const Account& first, const Account& second, const Account& whole) {
  EXPECT_EQ(first.frames_played + second.frames_played, whole.frames_played);
  EXPECT_EQ(first.frames_missed + second.frames_missed, whole.frames_missed);
  EXPECT_EQ(first.holes.size() + second.holes.size(), whole.holes.size());
  EXPECT_EQ(first.frames_without_input + second.frames_without_input, whole.frames_without_input);
  for (const auto time : {&Account::owed, &Account::played, &Account::missed, &Account::unrecorded,
                          &Account::joining, &Account::down_by_dates, &Account::standby,
                          &Account::unknown, &Account::slate, &Account::without_input}) {
    EXPECT_EQ(first.*time + second.*time, whole.*time);
  }
  EXPECT_NEAR(to_seconds(first.spoiled + second.spoiled), to_seconds(whole.spoiled), 1e-6);
}

TEST(Account, OwesTheTimeBetweenTwoSourcesDatesForFramesInARow) {
  for (const int leap : {0, 8}) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, 20s));
    Entry later = entry_of(kPlayedEntry, 10s + (leap * kFrame), 19840ms + (leap * kFrame));
    later.shift(160ms - (leap * kFrame));
    later.epoch = 2;
    record.add("a", "oslo", entry_of(kPlayedEntry, 0s, 10s));
    record.add("a", "oslo", later);
    if (leap > 0) record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 15s));
    const Account account = record.report().account;
    EXPECT_EQ(account.owed, 20s);
    EXPECT_EQ(account.played, 20s);
  }
}

TEST(Account, AnAbsenceOfAFewFramesAtTheEndIsUnrecorded) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 20s));
  record.add("a", "oslo", entry_of(kPlayedEntry, 0s, 19900ms));
  EXPECT_EQ(record.report().account.unrecorded, 100ms);
}

TEST(Account, AFeedThatWaitsForTheChannelIsPlayedOnlyWhereAHostGaveItOut) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 20s));
  for (const auto& [host, cut] : {std::pair("a", 15s), std::pair("b", 12s)}) {
    record.add(host, "oslo", entry_of(kPlayedEntry, 0s, cut, kStandingBy));
    record.add(host, "oslo", entry_of(kPlayedEntry, cut, 20s));
  }
  const SiteReport site = record.report();
  EXPECT_EQ(site.hosts.front().account.frames_played, 5s / kFrame);
  EXPECT_EQ(site.account.frames_played, 8s / kFrame);
  EXPECT_EQ(site.account.played, 8s);
  EXPECT_EQ(site.account.standby, 12s);
  EXPECT_EQ(site.account.owed, 20s);
}

/// Adds all that can make a time unknown.
void add_doubts(Record& record, Random& random) {
  record.feed.is_cut_short = true;
  for (const Entry& entry : random_entries(random, {kUndecidedEntry, kDueEntry}, {kAfterAll})) {
    if (random.chance(0.2)) record.add("main", "", entry);
  }
  for (const Entry& entry : random_entries(random, {kGapEntry, kPlayedEntry, kMaybeUnneededEntry},
                                           {kFateUnknown, kUnwatched})) {
    record.add("c", "oslo", entry);
  }
  for (const Entry& entry : random_entries(random, {kHoleEntry}, {""}))
    record.add("c", "oslo", entry);
}

TEST(Account, AnyTwoAdjoiningSpansOfAnyRecordAddUpToTheWhole) {
  for (std::uint64_t seed = 1; seed <= 700 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Record record = random_record(random);
    if (seed > 500) add_doubts(record, random);
    for (int cut = 0; cut < 4; ++cut) {
      std::array<UtcTime, 3> at;
      for (UtcTime& time : at) time = kStart + from_seconds(random.between(-20, 140));
      std::ranges::sort(at);
      SiteReport first = record.report({at[0], at[1]});
      SiteReport second = record.report({at[1], at[2]});
      SiteReport whole = record.report({at[0], at[2]});
      expect_sum(first.account, second.account, whole.account);
      for (size_t host = 0; host < whole.hosts.size(); ++host) {
        expect_sum(first.hosts[host].account, second.hosts[host].account,
                   whole.hosts[host].account);
        expect_sum(first.hosts[host].outputs["decoder"], second.hosts[host].outputs["decoder"],
                   whole.hosts[host].outputs["decoder"]);
      }
    }
  }
}

TEST(Account, NumbersThatAnEdgeSkippedAreDatedWhereTheSourceHadInput) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 15s));
  record.add("main", "", entry_of(kNoInputEntry, 15s, 35s));
  record.add("main", "", entry_of(kOnAirEntry, 35s, 50s));
  Entry skipped = entry_of(kGapEntry, 10s, 20s, to_string(Cause::kCutOff));
  skipped.to += 20s;
  for (const Entry& entry : {entry_of(kPlayedEntry, 0s, 10s), skipped,
                             entry_of(kStalledEntry, 10s, 40s, to_string(Cause::kCutOff)),
                             entry_of(kPlayedEntry, 40s, 50s)}) {
    record.add("b", "oslo", entry);
  }
  EXPECT_EQ(record.report({kStart, kStart + 15s}).account.frames_missed, 250U);
  EXPECT_EQ(record.report({kStart + 15s, kStart + 35s}).account.frames_missed, 0U);
  EXPECT_EQ(record.report().account.frames_missed, 500U);
}

TEST(Account, AnEdgeThatNeverComesBackMissedAllThatWasPublishedWhileItRan) {
  for (const Cause cause : {Cause::kCutOff, Cause::kTooLate, Cause::kNotReceived}) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, 15s));
    record.add("main", "", entry_of(kNoInputEntry, 15s, 20s));
    record.add("main", "", entry_of(kOnAirEntry, 20s, 50s));
    record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 10s));
    record.add("b", "oslo", entry_of(kStalledEntry, 10s, 40s, to_string(cause)));
    const Account account = record.report().account;
    EXPECT_EQ(account.frames_missed, 1250U);
    EXPECT_EQ(account.unrecorded, 10s);
  }
}

TEST(Account, AnEdgeThatIsCutOffInAPauseDoesNotAccountForWhatFollowsIt) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 10s));
  record.add("main", "", entry_of(kNoInputEntry, 10s, 20s));
  record.add("main", "", entry_of(kOnAirEntry, 20s, 40s));
  Entry pause = entry_of(kStalledEntry, 10s, 40s, to_string(Cause::kNoInput));
  pause.is_pause = true;
  for (const Entry& entry : {entry_of(kPlayedEntry, 0s, 10s), pause,
                             entry_of(kGapEntry, 10s, 10s + kFrame, to_string(Cause::kDamaged))}) {
    record.add("b", "oslo", entry);
  }
  EXPECT_EQ(record.report().account.unrecorded, 20s);
}

TEST(Account, AStallForALongerLatencyCostsNoFrame) {
  Record record;
  record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 20s));
  record.add("b", "oslo", entry_of(kStalledEntry, 10s, 13s, to_string(Cause::kSourceSilent)));
  EXPECT_TRUE(record.report().account.gaps.empty());
}

TEST(Account, TheTimeBetweenTwoTimelinesIsOnlyByTheDates) {
  Record record;
  Entry last = entry_of(kOnAirEntry, 0s, 10s);
  last.untold = kEntryPeriod;
  record.add("main", "", last);
  record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 10s));
  Entry next = entry_of(kOnAirEntry, 1h, 1h + 5s);
  next.dating.timeline = 2;
  record.add("main", "", next);
  const Account account = record.report().account;
  EXPECT_EQ(account.down_by_dates, 1h - 10s);
  EXPECT_EQ(account.unrecorded, 5s);
}

TEST(Account, TheRestOfAMatchIsOwedIfItsSourceDiesForGood) {
  for (const bool was_called_off : {false, true}) {
    Record record;
    Entry last = entry_of(kOnAirEntry, 0s, 10s);
    last.untold = was_called_off ? 0s : kEntryPeriod;
    record.add("main", "", last);
    record.add("main", "", entry_of(kMatchEntry, 0s, 90s, "semi"));
    record.add("main", "", entry_of(kMatchEntry, 1h, 2h, "final"));
    record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 10s));
    EXPECT_EQ(record.report().account.unrecorded, was_called_off ? 0s : 80s);
  }
}

TEST(Account, AFeedThatGoesOnAirWithNoInputIsMissedFromThenThoughTheEdgeHearsOfItLater) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 10s));
  record.add("main", "", entry_of(kOffAirEntry, 10s, 20s));
  record.add("main", "", entry_of(kNoInputEntry, 20s, 28s));
  record.add("main", "", entry_of(kOnAirEntry, 28s, 40s));
  for (Entry entry : {entry_of(kPlayedEntry, 0s, 10s),
                      entry_of(kStalledEntry, 10s, 20400ms, to_string(Cause::kOffAir)),
                      entry_of(kStalledEntry, 20400ms, 28s, to_string(Cause::kNoInput)),
                      entry_of(kPlayedEntry, 28s, 40s)}) {
    entry.is_pause = entry.kind == kStalledEntry;
    record.add("b", "oslo", entry);
  }
  EXPECT_EQ(record.report().account.unrecorded, 0s);
  EXPECT_EQ(record.report().account.without_input, 8s);
  EXPECT_EQ(record.report({kStart + 22s, kStart + 24s}).account.frames_without_input, 100U);
}

TEST(Account, AStallAfterOneFrameOfNoLengthIsCountedByItsNumbers) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 10s));
  Entry opening = entry_of(kPlayedEntry, 0s, kFrame);
  opening.from = opening.to - 1us;
  Entry stall = entry_of(kStalledEntry, kFrame, 10s, to_string(Cause::kNotReceived));
  stall.frame_time = 1us;
  for (const Entry& entry : {opening, stall, entry_of(kGapEntry, kFrame, 10s, stall.subject)})
    record.add("b", "oslo", entry);
  EXPECT_EQ(record.report().account.frames_missed, 499U);
}

TEST(Account, AnEdgeThatLoggedNumbersAllThroughAStallIsNotCountedByItsGuessOfThePace) {
  for (const Cause cause : {Cause::kGaveWay, Cause::kNotReceived}) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, 80s));
    Entry stall = entry_of(kStalledEntry, 60ms, 80s, to_string(cause));
    stall.frame_time = 17ms;
    for (const Entry& entry :
         {entry_of(kPlayedEntry, 0s, 60ms), stall, entry_of(kGapEntry, 60ms, 80s, stall.subject)}) {
      record.add("b", "oslo", entry);
    }
    EXPECT_EQ(record.report().account.frames_missed, 3997U);
  }
}

TEST(Account, AStallThatEndsInWordOfNoInputIsCountedByItsNumbers) {
  // On a full line the edge hears late that the input has stopped.
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 80s));
  Entry stall = entry_of(kStalledEntry, 8s, 10500ms, to_string(Cause::kNotReceived));
  Entry pause = entry_of(kStalledEntry, 10500ms, 80s, to_string(Cause::kNoInput));
  stall.frame_time = pause.frame_time = 20ms;
  pause.is_pause = true;
  for (const Entry& entry :
       {entry_of(kPlayedEntry, 0s, 8s), stall, entry_of(kGapEntry, 8s, 9s, stall.subject), pause}) {
    record.add("b", "oslo", entry);
  }
  EXPECT_EQ(record.report().account.frames_missed, 50U);
}

TEST(Account, AnEdgeThatHearsLateOfNoInputAfterAFreezeOrACutCountsAsTheSourceDoes) {
  for (const auto& [has_source, cause] :
       {std::pair(true, Cause::kTooLate), std::pair(false, Cause::kTooLate),
        std::pair(true, Cause::kCutOff), std::pair(false, Cause::kCutOff)}) {
    Record record;
    if (has_source) {
      record.add("main", "", entry_of(kOnAirEntry, 0s, 9s));
      record.add("main", "", entry_of(kNoInputEntry, 9s, 20s));
    }
    Entry stall = entry_of(kStalledEntry, 8s, 10900ms, to_string(cause));
    Entry pause = entry_of(kStalledEntry, 10900ms, 20s, to_string(Cause::kNoInput));
    pause.is_pause = true;
    for (const Entry& entry : {entry_of(kPlayedEntry, 0s, 8s), stall,
                               entry_of(kGapEntry, 8s, 9s, stall.subject), pause}) {
      record.add("a", "oslo", entry);
    }
    EXPECT_EQ(record.report().account.frames_missed, 50U) << has_source << stall.subject;
  }
}

TEST(Account, AFreezeThatEndsInWordOfNoInputIsCountedByItsNumbersUnlessTheSourceShowsMore) {
  for (const auto& [on_air_until, missed] : {std::pair(9140ms, 50U), std::pair(10000ms, 100U)}) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, on_air_until));
    record.add("main", "", entry_of(kNoInputEntry, on_air_until, 20s));
    Entry stall = entry_of(kStalledEntry, 8s, 10900ms, to_string(Cause::kTooLate));
    Entry pause = entry_of(kStalledEntry, 10900ms, 20s, to_string(Cause::kNoInput));
    pause.is_pause = true;
    for (const Entry& entry : {entry_of(kPlayedEntry, 0s, 8s), stall,
                               entry_of(kGapEntry, 8s, 9s, stall.subject), pause}) {
      record.add("b", "oslo", entry);
    }
    EXPECT_EQ(record.report().account.frames_missed, missed);
  }
}

TEST(Account, AFreezeInAPauseCostsFramesOnlyIfTheSourceHadInputAgain) {
  for (const bool input_came_back : {false, true}) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, 8s));
    record.add("main", "", entry_of(kNoInputEntry, 8s, 10s));
    if (input_came_back) record.add("main", "", entry_of(kOnAirEntry, 12s, 14s));
    Entry pause = entry_of(kStalledEntry, 8s, 12s, to_string(Cause::kNoInput));
    pause.is_pause = true;
    for (const Entry& entry : {entry_of(kPlayedEntry, 0s, 8s), pause,
                               entry_of(kStalledEntry, 12s, 14s, to_string(Cause::kTooLate))}) {
      record.add("b", "oslo", entry);
    }
    EXPECT_EQ(record.report().account.frames_missed, input_came_back ? 100U : 0U);
  }
}

TEST(Account, AnEdgeThatBrieflyHeardNoSourceCountsByItsNumbersToo) {
  Record record;
  Entry stall = entry_of(kStalledEntry, 8s, 10900ms, to_string(Cause::kSourceSilent));
  Entry pause = entry_of(kStalledEntry, 10900ms, 20s, to_string(Cause::kNoInput));
  pause.is_pause = true;
  for (const Entry& entry :
       {entry_of(kPlayedEntry, 0s, 8s), stall, entry_of(kGapEntry, 8s, 9s, stall.subject), pause}) {
    record.add("a", "oslo", entry);
  }
  EXPECT_EQ(record.report().account.frames_missed, 50U) << "the late word is counted as frames";
  EXPECT_EQ(record.report().account.unknown, 1900ms);
  record.add("a", "oslo", entry_of(kPlayedEntry, 20s, 30s));
  EXPECT_EQ(record.report().account.frames_missed, 50U) << "nor when the input is back";
  record.add("main", "", entry_of(kOnAirEntry, 0s, 10900ms));
  EXPECT_EQ(record.report().account.unknown, 0s) << "a source's record says what was made";
}

TEST(Account, ANewSourcesNumbersStandWhateverPaceLumpsGaveTheEdge) {
  // 0.4.0 left the frames within a lump out of its mean, and did not say that there were any.
  for (const auto& [pace, unevenness] :
       {std::pair(65000us, 0ms), std::pair(20500us, 300ms), std::pair(19500us, 300ms)}) {
    Record record;
    Entry last = entry_of(kOnAirEntry, 0s, 10s);
    last.untold = kEntryPeriod;
    record.add("main", "", last);
    record.add("main", "", entry_of(kOnAirEntry, 30s, 40s));
    Entry stall = entry_of(kStalledEntry, 10s, 30s, to_string(Cause::kSourceSilent));
    std::tie(stall.frame_time, stall.unevenness) = std::pair(pace, unevenness);
    Entry gap = entry_of(kGapEntry, 10s, 30s, to_string(Cause::kSourceChanged));
    gap.last += 11;
    gap.frames += 11;
    Entry next = entry_of(kPlayedEntry, 30s, 40s);
    gap.epoch = next.epoch = 2;
    next.first += 11;
    next.last += 11;
    for (const Entry& entry : {entry_of(kPlayedEntry, 0s, 10s), stall, gap, next})
      record.add("b", "oslo", entry);
    EXPECT_EQ(record.report().account.frames_missed, 1011U) << pace.count();
  }
}

TEST(Account, AFrameOfUnknownFateIsTheSitesLossOnlyIfNoHostMayHavePlayedIt) {
  for (const bool is_first : {true, false}) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, 20s));
    const char* unsure = is_first ? "a" : "b";
    const char* other = is_first ? "b" : "a";
    record.add(unsure, "oslo", entry_of(kGapEntry, 0s, 15s, kFateUnknown));
    record.add(unsure, "oslo", entry_of(kGapEntry, 15s, 20s, kNoOutputTookIt));
    record.add(other, "oslo", entry_of(kPlayedEntry, 0s, 8s));
    record.add(other, "oslo", entry_of(kGapEntry, 8s, 20s, kNoOutputTookIt));
    const Account account = record.report().account;
    EXPECT_EQ(account.played, 8s);
    EXPECT_EQ(account.unknown, 7s);
    EXPECT_EQ(account.missed, 5s);
    EXPECT_EQ(account.frames_missed, 250U);
  }
}

TEST(Account, WhatNobodyWatchedIsUnknownWhileTheHostWithTheDecoderIsDown) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 30s));
  record.add("a", "oslo", entry_of(kPlayedEntry, 0s, 30s, kUnwatched));
  EXPECT_EQ(record.report().account.played, 30s) << "it has only viewers";
  record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 10s));
  record.add("b", "oslo", entry_of(kPlayedEntry, 25s, 30s), 1);
  const Account account = record.report().account;
  EXPECT_EQ(account.frames_played, 750U);
  EXPECT_EQ(account.unknown, 15s);
}

TEST(Account, ASilenceThatOutlastsWhatWasReadIsUnknown) {
  Record record;
  Entry silence = entry_of(kNoInputEntry, 10s, 20s);
  silence.untold = kEntryPeriod;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 10s));
  record.add("main", "", silence);
  record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 10s));
  EXPECT_EQ(record.report({kStart, kStart + 1h}).account.owed, 10s) << "the match was over";
  record.feed.is_cut_short = true;
  EXPECT_EQ(record.report({kStart, kStart + 1h}).account.unknown, 1h - 10s);
}

TEST(Account, ThePartOfAMatchWhoseEntriesMayStillComeIsUnknown) {
  FeedRecord feed;
  feed.add_from_source(entry_of(kOnAirEntry, 0s, 40s));
  feed.owed_throughout = {kStart, kStart + 30s};
  const HostRecord silent;
  const Account account = Accountant(feed, {}, {kStart + 18s, kStart + 62s})
                              .site("oslo", {{"b", &silent}}, feed.owed_throughout)
                              .account;
  EXPECT_EQ(account.unrecorded, 18s);
  EXPECT_EQ(account.unknown, 12s);
}

/// One second's entry, whose first frame is longer by `pause`, and then another second's.
Record with_long_frame(Duration pause, std::uint16_t first_hole, std::uint16_t holes,
                       bool tells_gap) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 2s + pause));
  Entry played = entry_of(kPlayedEntry, 0s, 1s);
  played.to += pause;
  played.frames -= holes;
  for (std::uint16_t hole = 0; hole < holes; ++hole) played.holes.push_back(first_hole + hole);
  Entry gap = entry_of(kGapEntry, first_hole * kFrame, (first_hole + holes) * kFrame,
                       to_string(Cause::kTooLate));
  Entry rest = entry_of(kPlayedEntry, 1s, 2s);
  for (Entry* later : {&gap, &rest})
    std::tie(later->from, later->to) = std::pair(later->from + pause, later->to + pause);
  record.add("a", "oslo", played);
  if (tells_gap) record.add("a", "oslo", gap);
  record.add("a", "oslo", rest);
  return record;
}

TEST(Account, ALongFrameBesideAGapLeavesNothingUnrecordedIfEveryNumberIsTold) {
  Random random(1);
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const Duration pause = from_seconds(random.between(0, to_seconds(kLongestUsualPause)));
    const auto first = static_cast<std::uint16_t>(1 + random.below(20));
    const auto holes = static_cast<std::uint16_t>(1 + random.below(20));
    const Account told = with_long_frame(pause, first, holes, true).report().account;
    EXPECT_EQ(told.unrecorded, 0s);
    EXPECT_EQ(told.frames_missed, holes);
    EXPECT_EQ(told.frames_played, 100U - holes);
    EXPECT_GE(with_long_frame(pause, first, holes, false).report().account.unrecorded,
              (holes * kFrame) - 1us);
  }
}

TEST(Account, ASlateIsPlayedAndIsToldApart) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 8s));
  record.add("b", "oslo", entry_of(kPlayedEntry, 0s, 8s));
  record.add("b", "oslo", entry_of(kPlayedEntry, 8s, 25s, kSlate));
  const Account account = record.report().account;
  EXPECT_EQ(account.played, 25s);
  EXPECT_EQ(account.slate, 17s);
}

TEST(Account, ASiteHasPlayedTheMatchIfOneOfItsHostsDidWhileTheOtherHadASlate) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 20s));
  record.add("a", "oslo", entry_of(kPlayedEntry, 0s, 20s, kSlate));
  Entry match = entry_of(kPlayedEntry, 0s, 15s);
  match.epoch = 2;
  record.add("b", "oslo", match);
  const SiteReport site = record.report();
  EXPECT_EQ(site.hosts.at(0).account.slate, 20s);
  EXPECT_EQ(site.hosts.at(1).account.slate, 0s);
  EXPECT_EQ(site.account.slate, 5s);
}

TEST(Account, AnEdgeThatComesLateHadItsDecoderFromTheStart) {
  const auto missed = [](const std::string& host, Duration comes, bool stood_by = false) {
    Record record;
    record.add("main", "", entry_of(kOnAirEntry, 0s, 30s));
    record.add("a", "oslo", entry_of(kPlayedEntry, 0s, 30s, kStandingBy));
    Entry terms = entry_of(kTermsEntry, -10s, -10s, host);
    std::tie(terms.message, terms.periods) =
        std::pair("oslo", std::vector{Span{kStart, kStart + 30s}});
    record.add("main", "", terms);
    if (stood_by) record.add(host, "oslo", entry_of(kPlayedEntry, 0s, 2s, kStandingBy));
    Entry played = entry_of(kPlayedEntry, comes, 30s);
    played.message = kByName;
    record.add(host, "oslo", played);
    return record.report().account.missed;
  };
  EXPECT_EQ(missed("b", 12s), 12s);
  EXPECT_EQ(missed("b", 1s), 0s) << "it was joining";
  EXPECT_EQ(missed("b", 12s, true), 0s) << "it came back with a new output";
  EXPECT_EQ(missed("oslo@b", 12s), 0s) << "a receiver may call when it likes";
}

TEST(Account, AnOutputThatARestartedHostNoLongerHasIsOwedUntilThatStart) {
  Record record;
  record.add("main", "", entry_of(kOnAirEntry, 0s, 60s));
  const auto run = [&](std::uint32_t boot, Duration from, Duration to, const char* output) {
    record.add("b", "oslo", entry_of(kFeedOpenedEntry, from, from), boot);
    record.add("b", "oslo", entry_of(kPlayedEntry, from, to), boot);
    for (Entry entry :
         {entry_of(kOutputOpenedEntry, from, from), entry_of(kPlayedEntry, from, to)}) {
      entry.output = output;
      record.add("b", "oslo", entry, boot);
    }
  };
  run(1, 5s, 20s, "old");
  run(2, 30s, 50s, "new");
  const auto outputs = record.report().hosts.at(0).outputs;
  EXPECT_EQ(outputs.at("old").unrecorded, 15s);
  EXPECT_EQ(outputs.at("new").unrecorded, 10s);
}

}  // namespace
}  // namespace lockstep
