// The as-run report against the decoders' own counts, under random faults, rights, breaks and
// restarts. LOCKSTEP_SEEDS=FIRST-LAST tries other worlds.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ranges>

#include "app/record/as_run.h"
#include "app/record/as_run_line.h"
#include "app/record/recorded_match.h"
#include "app/statement/blame.h"
#include "lab/sim/test_seeds.h"
#include "lab/sim/test_tournament.h"

namespace lockstep::lab {
namespace {

/// A gap's ends, or a right's, are placed to within this.
constexpr double kDoubtOfEachEvent = 0.25;

double frames_in(Duration time) { return time / (1.0 * Tournament::kFrameTime); }

std::vector<SiteReport> report_of(const Tournament& world, std::span<const Role> roles,
                                  std::string_view only = {},
                                  const Tournament::Spell& time = Tournament::whole()) {
  AsRun as_run(world.span(time).from, world.span(time).to);
  for (const Tournament::Machine& machine : world.machines()) {
    if (std::ranges::count(roles, machine.role) == 0 || (!only.empty() && machine.name != only))
      continue;
    for (const NodeEntry& named : machine.disk.as_run.value()) {
      as_run.add(parse_as_run_line(as_run_line(named)).value(), named.node == machine.name);
    }
  }
  return as_run.sites(world.span().to + 1h);
}

void expect_true(const Tournament& world, const std::vector<SiteReport>& reports,
                 std::string_view whose) {
  EXPECT_EQ(reports.size(), Tournament::kSites.size()) << whose;
  for (const SiteReport& report : reports) {
    const Tournament::Count truth = world.count(report.site, Tournament::whole());
    const Account& account = report.account;
    const auto played = static_cast<double>(account.frames_played);
    const auto missed = static_cast<double>(account.frames_missed);
    const double unknown = frames_in(account.unrecorded + account.joining);
    const double doubt = frames_in(1s) * kDoubtOfEachEvent * (1 + world.event_count());
    SCOPED_TRACE(fmt::format(
        "{} by {}: played {}, missed {}, unrecorded {:.0f}, joining {:.0f}; its decoder got {} and "
        "lacks {} that were owed, {} in all, give or take {:.0f}",
        report.site, whose, played, missed, frames_in(account.unrecorded),
        frames_in(account.joining), truth.got, truth.lacks_owed, truth.lacks, doubt));
    EXPECT_LE(played, truth.got + 2) << "overplayed";
    // A stopped host's last entries may be only on its own disk.
    if (!truth.was_killed && (!truth.was_stopped || whose == "all")) {
      EXPECT_GE(played, truth.got - 2) << "lost record";
    }
    EXPECT_LE(missed, truth.lacks + truth.unseen + doubt) << "overcharged";
    EXPECT_LE(truth.lacks_owed, missed + unknown + doubt) << "hidden loss";
    EXPECT_LE(truth.got_owed + truth.lacks_owed, played + missed + unknown + doubt)
        << "hidden time";
    EXPECT_LE(played + missed + unknown, frames_in(world.span().to - world.span().from) + doubt)
        << "overowed";
  }
}

/// A site's frames, by where its row must have them.
struct Truth {
  std::int64_t got = 0;
  std::int64_t lacked = 0;
  /// A slate is owed if a source published it, and a pause that none saw is taken for frames.
  std::int64_t may_be_owed = 0;
  std::int64_t unrecorded_and_not_owed = 0;

  Truth(const Tournament& world, const SiteReport& report) {
    for (const Tournament::Fate& frame : world.fates(report.site)) {
      const UtcTime middle = frame.capture + (Tournament::kFrameTime / 2);
      if (report.account.unrecorded_spans.meets({middle, middle + 1ns})) {
        if (!frame.has_right || !(frame.is_on_air || frame.is_made)) ++unrecorded_and_not_owed;
      } else {
        add_recorded(frame);
      }
    }
  }
  void add_recorded(const Tournament::Fate& frame) {
    if (frame.is_got) ++got;
    if (frame.is_got || !frame.has_right) return;
    if (frame.is_made) ++(frame.is_on_air ? lacked : may_be_owed);
    if (!frame.is_made && frame.is_on_air && frame.is_unseen) ++may_be_owed;
  }
};

/// Outside the times that a row gives as unrecorded, it has the decoder's own counts.
void expect_exact(const Tournament& world) {
  for (const SiteReport& report : report_of(world, {{Role::kSource, Role::kEdge}})) {
    const Account& account = report.account;
    const Truth truth(world, report);
    const std::int64_t lost =
        static_cast<std::int64_t>(account.frames_missed) + std::llround(frames_in(account.joining));
    const std::int64_t off =
        lost - std::clamp(lost, truth.lacked, truth.lacked + truth.may_be_owed);
    // A time holds a whole number of frames only to within one. And a source notes that it is on
    // air at its next tick, 100 ms at most after its first frame has ended.
    const auto times =
        std::ranges::count(account.gaps, true, &Run::is_estimate) + (account.joining > 0s ? 1 : 0);
    const auto absences = std::ranges::distance(account.unrecorded_spans);
    SCOPED_TRACE(report.site);
    EXPECT_EQ(account.frames_played, truth.got);
    EXPECT_LE(off, times) << "overcharged";
    EXPECT_GE(off, -times - (4 * absences)) << "hidden loss";
    EXPECT_LE(truth.unrecorded_and_not_owed, absences) << "overowed";
  }
}

/// Whether a server or the encoder had trouble in this time, or shortly before it.
bool may_be_ours(const Tournament& world, const std::string& site, const Tournament::Spell& time) {
  const Span dates = world.span({time.from - 3s, time.to + 1s});
  const auto is_unmade = [&](const Tournament::Fate& frame) {
    return !frame.is_made && frame.capture >= dates.from && frame.capture < dates.to;
  };
  return std::ranges::any_of(world.fates(site), is_unmade) ||
         std::ranges::any_of(world.machines(), [&](const Tournament::Machine& one) {
           return one.role != Role::kEdge && one.troubles.meets({time.from - 5s, time.to + 2s});
         });
}

/// A statement blames nobody who had no trouble then.
void expect_fair_blame(const Tournament& world) {
  for (const SiteReport& report : report_of(world, {{Role::kSource}})) {
    const std::vector<BlamedGap> gaps = blame_gaps(report);
    EXPECT_TRUE(lists_all(report.account, gaps));
    for (const BlamedGap& gap : gaps) {
      const Tournament::Spell time{gap.span.from - world.span().from,
                                   gap.span.to - world.span().from};
      SCOPED_TRACE(fmt::format("{} from {:.1f} to {:.1f}: {}", report.site, to_seconds(time.from),
                               to_seconds(time.to), gap.cause));
      const auto is_in_order = [&](const Tournament::Machine& one) {
        return one.site == report.site && !one.troubles.meets({time.from - 1s, time.to + 2s});
      };
      EXPECT_TRUE(gap.blame != Blame::kOurs || may_be_ours(world, report.site, time));
      EXPECT_TRUE(gap.blame != Blame::kTheirs ||
                  std::ranges::none_of(world.machines(), is_in_order));
    }
  }
}

void expect_true_colours(const Tournament& world) {
  for (const auto& [at, source, assessment] : world.looks()) {
    SCOPED_TRACE(fmt::format("wall by {} at {:.0f} s: {}; {}", source, to_seconds(at),
                             assessment.headline,
                             assessment.alarms.empty() ? "" : assessment.alarms.front().text));
    for (const std::string_view site : Tournament::kSites) {
      // A source that has just started gives a site ten seconds to appear.
      if (world.is_dark(site, {at - 14s, at + 1s})) {
        EXPECT_EQ(assessment.severity, Severity::kError) << "not red";
      }
    }
    // A loss is shown for a minute.
    if (world.is_calm({at - 70s, at + 1s})) {
      EXPECT_NE(assessment.severity, Severity::kError) << "falsely red";
    }
  }
}

/// Of a source that has run all along.
void expect_counts_of_wall(const Tournament& world, const Tournament::Machine& source) {
  AsRun as_run(kAllTime.from, kAllTime.to);
  for (const NodeEntry& named : source.disk.as_run.value()) as_run.add(named, false);
  const ClusterSnapshot wall = source.program->cluster(*source.program->host().feed());
  for (const SiteReport& report : as_run.sites(world.date())) {
    const auto site = std::ranges::find(wall.sites, report.site, &SiteView::name);
    ASSERT_NE(site, wall.sites.end());
    const FrameTally& tally = site->tally;
    SCOPED_TRACE(
        fmt::format("{} by the wall of {}: missed {}, unrecorded {}; by its report {}, {:.0f}",
                    report.site, source.name, tally.frames_missed, tally.frames_unrecorded,
                    report.account.frames_missed, frames_in(report.account.unrecorded)));
    EXPECT_NEAR(tally.frames_missed, report.account.frames_missed, 2) << "wall misses";
    EXPECT_NEAR(frames_in(tally.unrecorded), frames_in(report.account.unrecorded),
                frames_in(1s) * kDoubtOfEachEvent * world.event_count())
        << "wall unrecorded";
  }
}

void expect_true(int seed) {
  const Tournament world(seed);
  SCOPED_TRACE(fmt::format("seed {}: {}", seed, world.story()));
  expect_true(world, report_of(world, {{Role::kSource, Role::kEdge}}), "all");
  expect_exact(world);
  expect_true_colours(world);
  expect_fair_blame(world);
  for (const Tournament::Machine& source : world.machines()) {
    if (source.role != Role::kSource) continue;
    expect_true(world, report_of(world, {{Role::kSource}}, source.name), source.name);
    if (Tournament::has_run_all_along(source)) expect_counts_of_wall(world, source);
  }
}

/// Each match is billed by itself, and a break not at all.
void expect_true_of_each_match(int seed) {
  const Tournament world(seed, Tournament::Kind::kSourcesAway);
  SCOPED_TRACE(fmt::format("seed {}: {}", seed, world.story()));
  expect_exact(world);
  const auto& breaks = world.breaks();
  const std::array turns{0s + Duration{}, breaks[0].from, breaks[0].to,
                         breaks[1].from,  breaks[1].to,   Tournament::whole().to};
  for (size_t index = 1; index < turns.size(); ++index) {
    // What is captured so near a turn may count on either side of it.
    const Tournament::Spell time{turns.at(index - 1) + 2200ms, turns.at(index) - 2200ms};
    for (const SiteReport& report : report_of(world, {{Role::kSource, Role::kEdge}}, {}, time)) {
      const Tournament::Count truth = world.count(report.site, time);
      const Account& account = report.account;
      const double lost = static_cast<double>(account.frames_missed) +
                          frames_in(account.unrecorded + account.joining);
      SCOPED_TRACE(fmt::format(
          "{} from {:.1f} to {:.1f}: missed {}, unrecorded {:.0f}, joining {:.0f}", report.site,
          to_seconds(time.from), to_seconds(time.to), account.frames_missed,
          frames_in(account.unrecorded), frames_in(account.joining)));
      EXPECT_NEAR(account.frames_played, truth.got, 2);
      EXPECT_NEAR(lost, truth.lacks_owed, frames_in(1s) * kDoubtOfEachEvent * 2);
    }
  }
}

/// However its frames are dated, an outage costs those that the decoder lacks.
void expect_true_of_lumps(int seed) {
  const Tournament world(seed, Tournament::Kind::kLumps);
  SCOPED_TRACE(fmt::format("seed {}: {}", seed, world.story()));
  const Duration kick_off = world.breaks().empty() ? 0s : world.breaks().front().to;
  const Tournament::Spell time{kick_off + 3s, Tournament::whole().to};
  const std::vector<SiteReport> reports =
      report_of(world, {{Role::kSource, Role::kEdge}}, {}, time);
  EXPECT_EQ(reports.size(), Tournament::kSites.size());
  for (const SiteReport& report : reports) {
    const Account& account = report.account;
    const double lost = static_cast<double>(account.frames_missed) +
                        frames_in(account.unrecorded + account.joining);
    // A lump lies on one side of a span's or an outage's end, though its frames' times do not.
    EXPECT_NEAR(lost, world.count(report.site, time).lacks, 15) << report.site;
    EXPECT_EQ(account.unknown, 0s) << report.site;
  }
  for (const SiteReport& report : report_of(world, {{Role::kSource, Role::kEdge}}, {},
                                            {0s, std::max<Duration>(kick_off - 6s, 0s)}))
    EXPECT_EQ(report.account.owed, 0s) << report.site << " is owed a feed that only waits";
}

/// The times in which the plan that was then in force had a match, and passed `test`.
Spans planned(const Tournament& world, const auto& test) {
  Spans time;
  for (const Tournament::Plan& plan : world.plans()) {
    const Span onwards{Tournament::span({plan.from, plan.from}).from, kAllTime.to};
    time =
        (time - onwards) | (test(plan) ? Spans(Tournament::span(plan.match)) & onwards : Spans());
  }
  return time;
}

/// Each moment of a match is in the report of one match, and no other moment is in any.
void expect_each_match_once(const Tournament& world) {
  std::vector<NodeEntry> recorded;
  for (const Tournament::Machine& machine : world.machines())
    std::ranges::copy(machine.disk.as_run.value(), std::back_inserter(recorded));
  Spans billed;
  Duration sum{};
  for (const auto& [title, match] : known_matches({}, recorded)) {
    if (match.is_renamed) continue;
    const Spans time(Span{std::max(match.period.from, match.counts_from), match.period.until});
    billed = billed | time;
    sum += time.total();
  }
  const Spans truth = planned(world, [](const auto&) { return true; });
  EXPECT_LT(to_seconds((truth - billed).total()), 1) << "part of a match is in no report";
  EXPECT_LT(to_seconds((billed - truth).total()), 1) << "a report has a time with no match";
  EXPECT_LT(to_seconds(sum - billed.total()), 1) << "part of a match is in two reports";
}

/// A site is charged for the part of an outage in which it had a right to a match.
void expect_true_of_new_plans(int seed) {
  const Tournament world(seed, Tournament::Kind::kNewPlans);
  SCOPED_TRACE(fmt::format("seed {}: {}", seed, world.story()));
  expect_each_match_once(world);
  const Tournament::Spell time{world.absence().from + 2s, world.absence().to - 3s};
  const std::vector<SiteReport> reports =
      report_of(world, {{Role::kSource, Role::kEdge}}, {}, time);
  // The encoder never stops, and a source that runs is on air until the first plan that it misses.
  const bool has_run_on = world.story().find("cut off") != std::string::npos;
  const Spans aired_in_break =
      Tournament::span({time.from, has_run_on ? world.plans().at(1).from : 0s});
  for (const std::string_view site : Tournament::kSites) {
    const Spans owed = Tournament::span(time) & planned(world, [&](const Tournament::Plan& plan) {
                         return std::ranges::count(plan.holders, site) > 0;
                       });
    const auto row = std::ranges::find(reports, site, &SiteReport::site);
    const Account account = row != reports.end() ? row->account : Account{};
    // The end of a right takes the frames that were still to play.
    const double ends = 1.3 * static_cast<double>(std::ranges::distance(owed));
    EXPECT_LE(to_seconds(account.owed),
              to_seconds((owed | (site == "lima" ? Spans() : aired_in_break)).total()) + 0.5)
        << site << " overcharged";
    EXPECT_GE(to_seconds(account.owed), to_seconds(owed.total()) - 0.5 - ends)
        << site << " hidden loss";
    EXPECT_EQ(account.unknown, 0s) << site;
  }
}

auto seeds(int usual_count) {
  int first = 1;
  int last = seeds_to_run(usual_count);
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const char* seeds = std::getenv("LOCKSTEP_SEEDS")) {
    char dash = 0;
    std::istringstream(seeds) >> first >> dash >> last;
  }
  return std::views::iota(first, last + 1);
}

TEST(Record, EqualsTheDecodersCountsOrShowsTheDifferenceAsUnrecorded) {
  for (const int seed : seeds(24)) expect_true(seed);
}

TEST(Record, BillsEachMatchAndNoBreakWhileTheSourcesAreAway) {
  for (const int seed : seeds(4)) expect_true_of_each_match(seed);
}

TEST(Record, CountsAnOutageRightlyIfPicturesComeInLumpsOrTheFeedWaitsForItsMatch) {
  for (const int seed : seeds(6)) expect_true_of_lumps(seed);
}

TEST(Record, GoesByEachPlanThatTheSourcesMissed) {
  for (const int seed : seeds(10)) expect_true_of_new_plans(seed);
}

TEST(Record, IsTrueInTheWorldsWhereItOnceWasNot) {
  constexpr std::array kSeeds{28, 43, 66, 160, 237, 441, 821, 1256, 1298, 2186};
  for (const int seed : std::span(kSeeds).first(seeds_to_run(kSeeds.size()))) expect_true(seed);
  for (const int seed : {31, 33, 94, 105, 111, 120, 150, 1150}) expect_true_of_each_match(seed);
}

TEST(Record, IsTrueOfLumpsAndMissedPlansWhereItOnceWasNot) {
  expect_true_of_lumps(9);
  for (const int seed : {25, 26}) expect_true_of_new_plans(seed);
}

TEST(Record, DoesNotCountTheFirstWaitAsMissedWhenARightReturns) {
  for (const int seed : {91, 94}) expect_true(seed);
}

TEST(Record, OwesNoneOfABreakThatASourceWasAwayFor) {
  for (const int seed : {1165, 1295}) expect_true_of_each_match(seed);
}

TEST(Record, CountsAMatchThatItsSourceWasFrozenForExactly) { expect_true_of_each_match(3208); }

TEST(Record, CountsAShortLossWhereAMatchARightOrTheInputTurns) {
  for (const int seed : {2267, 2358}) expect_true(seed);
  expect_true_of_each_match(2030);
}

}  // namespace
}  // namespace lockstep::lab
