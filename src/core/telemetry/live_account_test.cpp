#include "core/telemetry/live_account.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{1'800'000'000s};
constexpr Duration kFrame = 20ms;

/// The site "oslo", with the hosts "a" and "b".
struct Twins {
  Twins() {
    live.advance(kStart, {1}, 100);
    for (const char* host : {"a", "b"}) live.expect("oslo", host, std::nullopt);
  }
  void add(const std::string& host, std::string_view kind, Epoch epoch, FrameNumber first,
           FrameNumber end, Span span) {
    const Entry entry{.kind = std::string(kind),
                      .from = span.from,
                      .to = span.to,
                      .epoch = epoch,
                      .first = first,
                      .last = end - 1,
                      .frames = end - first,
                      .dating = {1}};
    live.add({.node = host, .site = "oslo", .entry = entry}, false);
    whole[host].add({.site = "oslo", .entry = entry});
  }
  FrameTally tally() {
    live.add_up();
    return live.of_site("oslo");
  }

  LiveAccount live;
  std::map<std::string, HostRecord> whole;
};

TEST(LiveAccount, TwinsThatChangeSourceAtDifferentFramesCountEachOnce) {
  for (const Duration lag : std::vector<Duration>{0s, 15ms, -15ms, 300ms, -300ms}) {
    for (const bool first_host_is_early : {true, false}) {
      SCOPED_TRACE(testing::Message() << lag / 1ms << " ms, " << first_host_is_early);
      Twins site;
      const auto date = [&](Epoch epoch, FrameNumber number) {
        return kStart + kFrame * static_cast<int>(number) + (epoch == 8 ? lag : 0s);
      };
      const auto add = [&](bool is_early, std::string_view kind, Epoch epoch, FrameNumber first,
                           FrameNumber end) {
        site.add(is_early == first_host_is_early ? "a" : "b", kind, epoch, first, end,
                 {date(epoch, first), date(epoch, end)});
      };
      add(true, kPlayedEntry, 7, 0, 200);
      add(true, kPlayedEntry, 8, 200, 210);
      add(true, kGapEntry, 8, 210, 220);
      add(true, kPlayedEntry, 8, 220, 500);
      add(false, kPlayedEntry, 7, 0, 250);
      site.tally();
      add(false, kPlayedEntry, 8, 250, 500);
      EXPECT_EQ(site.tally().frames_played, 500U);
      EXPECT_EQ(site.tally().frames_missed, 0U);
    }
  }
}

NodeEntry told(std::string_view kind, int from_s, int to_s, std::string_view subject = "") {
  const auto [first, end] = std::pair<FrameNumber, FrameNumber>(from_s * 50, to_s * 50);
  return {.node = "a",
          .site = "oslo",
          .role = kind == kOnAirEntry ? Role::kSource : Role::kEdge,
          .entry = {.kind = std::string(kind),
                    .from = kStart + (from_s * 1s),
                    .to = kStart + (to_s * 1s),
                    .subject = std::string(subject),
                    .first = first,
                    .last = end - 1,
                    .frames = end - first,
                    .dating = {1}}};
}

TEST(LiveAccount, ARestartedSourceCountsTheWholeMatchButItsMetricsDoNot) {
  Twins site;
  site.live.advance(kStart + 1000s, {1}, 100);
  site.live.set_match_start(kStart);
  std::vector<NodeEntry> stored;
  for (int at = 0; at < 1000; at += 10) {
    stored.push_back(told(kGapEntry, at, at + 1));
    stored.push_back(told(kPlayedEntry, at + 1, at + 10));
    stored.push_back(told(kOnAirEntry, at - 5, at + 5));
  }
  site.live.recall(stored);
  EXPECT_EQ(site.tally().in_match.frames_played, 45'000U);
  EXPECT_EQ(site.tally().in_match.frames_missed, 5000U);
  EXPECT_EQ(site.tally().unrecorded, 0s);
  EXPECT_EQ(site.tally().most_missed, 0U);
}

TEST(LiveAccount, ARestartWhileTheFeedOnlyWaitsIsNoAlarm) {
  for (const std::string_view after : {kStandingBy, std::string_view()}) {
    Twins site;
    site.live.advance(kStart + 20s, {1}, 100);
    for (const NodeEntry& named : {told(kOnAirEntry, 0, 20), told(kPlayedEntry, 0, 8, kStandingBy),
                                   told(kPlayedEntry, 10, 20, after)})
      site.live.add(named, false);
    EXPECT_EQ(site.tally().unrecorded, 2s);
    EXPECT_EQ(site.tally().frames_of_standby, after.empty() ? 400U : 900U);
    EXPECT_EQ(site.tally().recently_unrecorded, after.empty() ? 100U : 0U);
  }
}

TEST(LiveAccount, ListsASiteWhenTheDateIsTheFirstSecondOf1970) {
  Twins site;
  site.live.advance(UtcTime{-1s}, {1}, 100);
  site.tally();
  EXPECT_EQ(site.live.of_host("oslo", "a").frames_played, 0U);
}

TEST(LiveAccount, CountsNothingThatAHostPlayedForItsFormerSite) {
  Twins site;
  const auto tell = [&](std::string_view kind, Span span, const std::string& where) {
    site.live.add({.role = Role::kSource,
                   .entry = {.kind = std::string(kind),
                             .from = span.from,
                             .to = span.to,
                             .subject = "a",
                             .message = where,
                             .dating = {1},
                             .untold = 1s}},
                  true);
  };
  tell(kOwedEntry, {kStart, kStart}, "rome");
  tell(kOnAirEntry, {kStart, kStart + 10s}, "");
  tell(kOwedEntry, {kStart + 9s, kStart + 9s}, "oslo");
  site.add("a", kPlayedEntry, 1, 0, 500, {kStart, kStart + 10s});
  EXPECT_EQ(site.tally().frames_played, 100U);
}

TEST(LiveAccount, ALossKeepsItsFigureForAMinuteAndIsNoPartOfTheNextMatch) {
  Twins site;
  site.live.forget("oslo", "b");
  site.add("a", kGapEntry, 1, 0, 500, {kStart, kStart + 10s});
  site.add("a", kPlayedEntry, 1, 500, 4000, {kStart + 10s, kStart + 80s});
  site.live.set_match_start(kStart + 30s);
  for (const Duration at : {20s, 69s, 71s}) {
    site.live.advance(kStart + at, {1}, 100);
    EXPECT_EQ(site.tally().recently_missed, at < 70s ? 500U : 0U);
  }
  EXPECT_EQ(site.tally().frames_missed, 500U);
  EXPECT_EQ(site.tally().in_match.frames_missed, 0U);
  EXPECT_EQ(site.tally().in_match.frames_played, 2500U);
}

TEST(LiveAccount, GivesTheReportsFiguresHoweverOftenItFolds) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Random random(seed);
    constexpr FrameNumber kFrames = 20'000;
    std::vector<UtcTime> captures;
    for (FrameNumber number = 0; number <= kFrames; ++number) {
      captures.push_back(kStart + kFrame * static_cast<int>(number) +
                         from_ms(random.between(0, 15)));
    }
    Twins site;
    std::array<FrameNumber, 2> reached{};
    std::vector<bool> is_played(kFrames);
    while (std::min(reached[0], reached[1]) < kFrames) {
      const size_t host = reached[0] <= reached[1] ? 0 : 1;
      const bool plays = random.chance(0.6);
      const FrameNumber first = reached[host];
      const auto length = static_cast<FrameNumber>(random.between(1, plays ? 300 : 40));
      const FrameNumber end = reached[host] = std::min(first + length, kFrames);
      for (FrameNumber number = first; plays && number < end; ++number) is_played[number] = true;
      site.live.advance(captures[end], {1}, 100);
      site.add(host == 0 ? "a" : "b", plays ? kPlayedEntry : kGapEntry, 1, first, end,
               {captures[first], captures[end]});
    }
    const FeedRecord feed;
    const SiteReport report =
        Accountant(feed).site("oslo", {{"a", &site.whole["a"]}, {"b", &site.whole["b"]}}, kAllTime);
    EXPECT_EQ(report.account.frames_played, std::ranges::count(is_played, true));
    EXPECT_EQ(site.tally().frames_played, report.account.frames_played) << seed;
    EXPECT_EQ(site.tally().frames_missed, report.account.frames_missed) << seed;
    EXPECT_EQ(site.live.of_host("oslo", "b").frames_missed, report.hosts[1].account.frames_missed);
  }
}

}  // namespace
}  // namespace lockstep
