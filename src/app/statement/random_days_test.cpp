// Statements against what a site really got, and whose fault each outage really was.
// LOCKSTEP_SEEDS=FIRST-LAST tries other days.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "app/record/as_run_line.h"
#include "app/statement/statement.h"
#include "app/statement/test_day.h"

namespace lockstep {
namespace {

using Day = TestDay;

/// Two records may date a gap's end so many frames apart.
constexpr int kDoubt = 1 + (kSliver / Day::kFrame);

Report report_at(Day& day, int now) {
  day.run_until(now);
  const Span match{Day::date_of(Day::kKickOff), Day::date_of(Day::kFullTime)};
  AsRun as_run(match.from, match.to);
  as_run.expect_match("world");
  for (const NodeEntry& named : day.record())
    as_run.add(parse_as_run_line(as_run_line(named)).value(), named.role == Role::kSource);
  return {.sites = as_run.sites(Day::date_of(now)),
          .match_length = match.length(),
          .span = match,
          .is_over = Day::date_of(now) >= match.to + kOverAfter};
}

const BlamedGap* gap_at(const std::vector<BlamedGap>& gaps, int frame) {
  const UtcTime middle = Day::date_of(frame) + (Day::kFrame / 2);
  const auto gap = std::ranges::find_if(
      gaps, [&](const BlamedGap& one) { return one.span.from <= middle && middle < one.span.to; });
  return gap != gaps.end() ? &*gap : nullptr;
}

std::string text_of(const std::vector<BlamedGap>& gaps) {
  std::string text;
  for (const BlamedGap& gap : gaps) {
    text += fmt::format("{} to {}, {}: {}; ", (gap.span.from - Day::date_of(0)) / Day::kFrame,
                        (gap.span.to - Day::date_of(0)) / Day::kFrame, gap.cause,
                        kBlameNames.at(static_cast<size_t>(gap.blame)));
  }
  return text;
}

bool is_near(const Day& day, int frame, const auto& test) {
  return std::ranges::any_of(std::views::iota(frame - kDoubt, frame + kDoubt + 1),
                             [&](int near) { return std::invoke(test, day.truth(near)); });
}

/// Of the frames that were lacked through one side's fault.
struct Tally {
  double all = 0;
  double unknown = 0;
};

/// What is false in the statement's word on one frame, if anything.
std::string_view falsehood(const Day& day, int frame, const std::vector<BlamedGap>& gaps) {
  const BlamedGap* gap = gap_at(gaps, frame);
  const auto is_lacked = [](const Day::Truth& one) { return !one.is_got; };
  const auto is_no_gap = [](const Day::Truth& one) { return one.is_got || one.is_unwanted; };
  if (gap == nullptr) {
    const bool is_seam =
        gap_at(gaps, frame - kDoubt) != nullptr && gap_at(gaps, frame + kDoubt) != nullptr;
    return is_seam || is_near(day, frame, is_no_gap) ? "" : "a lacked frame is in no gap";
  }
  if ((gap->frames || gap->blame != Blame::kUnknown) && !is_near(day, frame, is_lacked))
    return "a frame that was got is missed";
  if (gap->blame == Blame::kOurs && !is_near(day, frame, &Day::Truth::is_ours))
    return "we are blamed falsely";
  if (gap->blame == Blame::kTheirs && !is_near(day, frame, &Day::Truth::is_theirs))
    return "they are blamed falsely";
  return "";
}

void expect_true(const Day& day, const SiteReport& site, Tally& tally) {
  const std::vector<BlamedGap> gaps = blame_gaps(site);
  std::uint64_t got = 0;
  for (int frame = Day::kKickOff; frame < Day::kFullTime; ++frame) {
    const Day::Truth& truth = day.truth(frame);
    const BlamedGap* gap = gap_at(gaps, frame);
    ASSERT_EQ(falsehood(day, frame, gaps), "")
        << "frame " << frame << ", with the gaps " << text_of(gaps);
    got += truth.is_got ? 1 : 0;
    if (gap == nullptr || truth.is_got || !(truth.is_ours || truth.is_theirs)) continue;
    ++tally.all;
    tally.unknown += gap->blame == Blame::kUnknown ? 1 : 0;
  }
  const Account& account = site.account;
  EXPECT_LE(account.frames_played, got);
  Duration listed{};
  std::uint64_t missed = 0;
  for (const BlamedGap& gap : gaps) {
    listed += gap.span.length();
    missed += gap.frames.value_or(0);
  }
  EXPECT_EQ(missed, account.frames_missed);
  EXPECT_NEAR(to_seconds(listed + account.played + account.standby), to_seconds(account.owed), 0.1)
      << text_of(gaps);
}

TEST(RandomDays, AStatementMaySayUnknownButNeverTheWrongThing) {
  int first = 1;
  int last = 300;
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const char* seeds = std::getenv("LOCKSTEP_SEEDS")) {
    char dash = 0;
    std::istringstream(seeds) >> first >> dash >> last;
  }
  Tally tally;
  int finals = 0;
  for (int seed = first; seed <= last; ++seed) {
    Day day(seed);
    const Json early = statement_json({}, {report_at(day, Day::kFullTime + (20 * Day::kSecond))});
    const Report report = report_at(day, Day::kFullTime + (80 * Day::kSecond));
    const Json late = statement_json({}, {report});
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, day.story()));
    expect_true(day, report.sites.at(0), tally);
    EXPECT_EQ(late["final"], true);
    if (early["final"] == false) continue;
    ++finals;
    EXPECT_EQ(Json::diff(early["matches"], late["matches"]), Json::array()) << "final has changed";
  }
  fmt::print("{:.1f}% of {:.0f} s that were one side's fault are unknown; {} were final at once\n",
             100 * tally.unknown / tally.all, tally.all / Day::kSecond, finals);
  EXPECT_LT(tally.unknown, 0.2 * tally.all);
  EXPECT_GT(finals, 0.7 * (last - first));
}

}  // namespace
}  // namespace lockstep
