#include "core/account/account.h"

#include "core/account/by_name.h"
#include "core/account/output_times.h"
#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// Two hosts may date a frame inside an entry this differently.
constexpr Duration kDoubt = 200ms;
/// Longer than an edge takes to find a supplier and lock its clock.
constexpr Duration kTimeToJoin = 10s;
/// Where a match, a right or the input turns, no date errs towards owing, as some did up to
/// format 3. So an absence there counts, unless it is too short to be sure of a frame.
constexpr Duration kShortestAbsence = 50ms;
/// Two long frames. Between numbers that are further apart, an edge tells of a stall.
constexpr Duration kLongestSeam = 2 * kLongestUsualPause;
constexpr double kMostFramesPerSecond = 1000;

void append(Runs& runs, const Runs& more) { runs.insert(runs.end(), more.begin(), more.end()); }

Spans time_as(const Runs& played, std::string_view cause) {
  std::vector<Span> spans;
  for (const Run& run : played) {
    if (run.cause == cause) spans.push_back(run.span);
  }
  return Spans(std::move(spans));
}

/// Of the gaps whose frames a source had. The pause before a slate has none of the slate's.
Spans time_of_sent(const Runs& gaps) {
  std::vector<Span> spans;
  for (const Run& gap : gaps) {
    if (gap.frames > 0 && !gap.has_cause(Cause::kNoInput) && !gap.has_cause(Cause::kDamaged))
      spans.push_back(gap.span);
  }
  return Spans(std::move(spans));
}

Boots without_late(Boots boots) {
  for (auto& [id, boot] : boots)
    std::erase_if(boot.frames.played, [](const Run& run) { return run.cause == kWrittenLate; });
  return boots;
}

/// In a split one host of a site may play a slate while another plays the match.
Spans slate_in(const Runs& played) {
  return time_as(played, kSlate) - time_as(played, "") - time_as(played, kUnwatched);
}

/// When a host that has a decoder gave it nothing. One with only viewers is at times unwatched.
Spans decoder_lacks(const Coverage& host, const Spans& owed) {
  if (host.played.empty() || !time_as(host.played, kUnwatched).empty()) return {};
  return (owed - host.time()).longer_than(kSliver) | spans_of(host.gaps);
}

/// What one host offers to nobody must not hide that the decoder at another gets nothing. That is a
/// loss if the other host had the frames. Returns the rest, in which the offer may have sufficed.
Spans drop_unwatched(std::vector<Coverage>& hosts, const Spans& lacked) {
  Spans dark;
  Spans unwatched;
  for (const Coverage& host : hosts) {
    dark = dark | time_as(host.gaps, kNoOutputTookIt);
    unwatched = unwatched | time_as(host.played, kUnwatched);
  }
  if (unwatched.empty()) return {};
  const Spans dropped = dark | lacked;
  for (Coverage& host : hosts) {
    for (const Run& run : std::exchange(host.played, {}))
      append(host.played, run.cause == kUnwatched ? outside({run}, dropped) : Runs{run});
  }
  return (unwatched & lacked) - dark;
}

/// The times between two frames with none lacking between them, as at a change of source or of leg.
Spans pauses_in(const Runs& played, const Spans& played_by_any) {
  std::vector<Span> pauses;
  for (size_t index = 1; index < played.size(); ++index) {
    const Span pause{played[index - 1].span.to, played[index].span.from};
    if (pause.length() <= kLongestUsualPause &&
        (played[index].first == played[index - 1].last + 1 || (pause - played_by_any).empty())) {
      pauses.push_back(pause);
    }
  }
  return Spans(std::move(pauses));
}

/// The times between two runs that leave no number untold between them. Frames are taken to be
/// evenly spaced within an entry, so one that has both holes and a long frame opens such a seam.
Spans seams_in(const Coverage& coverage) {
  if (coverage.gaps.empty()) return {};
  std::vector<const Run*> runs;
  for (const Runs* kind : {&coverage.played, &coverage.gaps}) {
    for (const Run& run : *kind) {
      if (run.is_numbered()) runs.push_back(&run);
    }
  }
  std::ranges::sort(runs, {}, [](const Run* run) { return std::pair(run->epoch, run->first); });
  std::vector<Span> seams;
  for (size_t index = 1; index < runs.size(); ++index) {
    const Run& before = *runs[index - 1];
    const Run& after = *runs[index];
    const Span seam{before.span.to, after.span.from};
    if ((before.is_missed || after.is_missed) && after.epoch == before.epoch &&
        after.first == before.last + 1 && seam.from < seam.to && seam.length() <= kLongestSeam) {
      seams.push_back(seam);
    }
  }
  return Spans(std::move(seams));
}

/// Whether a gap has the frame that follows `run`, however it is dated.
bool is_followed_by_gap(const Run& run, const Runs& gaps) {
  return std::ranges::any_of(gaps, [&](const Run& gap) {
    return gap.is_numbered() && gap.epoch == run.epoch && gap.first == run.last + 1;
  });
}

/// The slivers in which numbers show that frames are lacking, with no gap to tell of them.
Spans skips_in(const Coverage& coverage) {
  const Spans gaps = spans_of(coverage.gaps);
  std::vector<Span> skips;
  for (size_t index = 1; index < coverage.played.size(); ++index) {
    const Run& before = coverage.played[index - 1];
    const Run& after = coverage.played[index];
    const Span sliver{before.span.to, after.span.from};
    if (before.is_numbered() && after.is_numbered() && after.epoch == before.epoch &&
        after.first > before.last + 1 && sliver.length() <= kSliver &&
        !gaps.meets({sliver.from - kSliver, sliver.to + kSliver}) &&
        !is_followed_by_gap(before, coverage.gaps)) {
      skips.push_back(sliver);
    }
  }
  return Spans(std::move(skips));
}

/// Adds the stalls that no frame and no gap accounts for, as gaps.
void add_stalls(Coverage& frames, Runs stalls, const Spans& joining) {
  if (stalls.empty()) return;
  const Spans counted = frames.time();
  sort_by_time(stalls);
  UtcTime reached{};
  for (const Run& stall : stalls) {
    if (stall.span.to <= reached) continue;
    const Runs rest = outside({cut(stall, {reached, stall.span.to})}, counted);
    append(frames.gaps, stall.frames > 0 ? outside(rest, joining) : rest);
    reached = stall.span.to;
  }
  sort_by_time(frames.gaps);
}

/// The moments of `runs`, which are in order, whose frames bore these dates.
Spans moments_in(const Runs& runs, const Span& dates) {
  std::vector<Span> spans;
  UtcTime reached{};
  for (const Run& run : runs) {
    const Span asked = dates.moved(-run.to_date);
    spans.push_back(
        {std::max({run.span.from, asked.from, reached}), std::min(run.span.to, asked.to)});
    reached = std::max(reached, run.span.to);
  }
  return Spans(std::move(spans));
}

bool is_rest_of(const Run& gap, const Run& piece) {
  if (piece.cause != gap.cause) return false;
  // A pause between the two is listed by itself.
  if (gap.is_numbered() && piece.is_numbered()) {
    return piece.epoch == gap.epoch && piece.first == gap.last + 1 &&
           piece.span.from <= gap.span.to + kLongestUsualPause;
  }
  return gap.is_estimate && piece.is_estimate &&
         std::chrono::abs(piece.span.from - gap.span.to) < 1ms;
}

void count_played(Account& account, const Runs& played, const Span& dates) {
  for (const Run& whole : played) {
    if (whole.cause == kStandingBy) continue;
    const Run run = cut(whole, dates.moved(-whole.to_date));
    (run.cause == kWrittenLate ? account.frames_late : account.frames_played) += run.frames;
    account.spoiled += run.spoiled;
    if (run.frames > 0)
      account.worst_clock_error = std::max(account.worst_clock_error, run.clock_error);
  }
}

void count_without_input(Account& account, const Coverage& frames, const Span& dates) {
  double seconds = 0;
  double played = 0;
  for (const Run& run : frames.played) {
    seconds += to_seconds(run.span.length());
    played += static_cast<double>(run.frames);
  }
  const double pace = seconds > 0 ? std::min(played / seconds, kMostFramesPerSecond) : 0;
  for (const Run& gap : frames.gaps) {
    if (!gap.has_cause(Cause::kNoInput)) continue;
    const auto unmade =
        static_cast<std::uint64_t>(std::llround(pace * to_seconds(gap.span.length())));
    const Run piece =
        cut({.span = gap.span, .frames = unmade, .is_estimate = true}, dates.moved(-gap.to_date));
    account.without_input += piece.span.length();
    account.frames_without_input += piece.frames;
  }
}

/// A long gap is recorded in pieces, and listed as one.
void count_missed(Account& account, const Runs& gaps, const Span& dates) {
  for (const Run& whole : gaps) {
    Run piece = cut(whole, dates.moved(-whole.to_date));
    account.frames_missed += piece.frames;
    account.spoiled += piece.spoiled;
    if (piece.frames == 0 && (whole.frames > 0 || piece.span.length() == 0s)) continue;
    if (account.gaps.empty() || !is_rest_of(account.gaps.back(), piece)) {
      account.gaps.push_back(std::move(piece));
      continue;
    }
    Run& gap = account.gaps.back();
    gap.last = piece.last;
    gap.span.to = piece.span.to;
    gap.frames += piece.frames;
    gap.spoiled += piece.spoiled;
  }
  for (Run& gap : account.gaps) gap.span = gap.span.moved(std::exchange(gap.to_date, {}));
}

}  // namespace

SiteReport Accountant::site(const std::string& name, const Hosts& hosts, const Span& dates) const {
  SiteReport site{.site = name};
  const Spans on_air = on_air_for(hosts);
  std::vector<Coverage> parts;
  Playback whole;
  Runs played_by_any;
  Debt site_debt;
  Spans unheard;
  Spans lacked;
  Spans wanted_by_site;
  UtcTime slowest = kAllTime.to;
  UtcTime furthest{};
  for (const auto& [host_name, host] : hosts) {
    Entitlement terms = entitlement(feed_, axis_, air_, name, host_name, *host);
    const Spans wanted = wanted_by_name(host_name, *host, axis_, terms);
    const Spans unneeded = axis_.place(host->unneeded).closed(kShortestAbsence) - wanted;
    terms.excused = terms.excused | unneeded;
    terms.withheld = terms.withheld | unneeded;
    Playback playback = playback_of(host->boots, feed_, axis_, air_, terms);
    miss_standby(playback.frames, wanted);
    playback.doubtful =
        playback.doubtful | (axis_.place(host->maybe_unneeded).closed(kShortestAbsence) - wanted);
    playback.holes = axis_.place(host->holes);
    whole.holes = whole.holes | playback.holes;
    const Debt debt = debt_of(*host, playback, terms, on_air);
    site.hosts.push_back(
        {host_name, settle(playback, slate_in(playback.frames.played), debt, dates)});
    add_outputs(site.hosts.back(), *host, playback, terms, debt, dates);
    if (hosts.size() == 1) {
      site.account = site.hosts.back().account;
      return site;
    }
    site_debt = {site_debt.owed | debt.owed, site_debt.joining | debt.joining,
                 site_debt.maybe | debt.maybe};
    const Spans recorded = (playback.frames.time() | spans_of(playback.stalls)).closed(kSliver);
    unheard = unheard | (may_have_played(*host, recorded) - terms.away);
    wanted_by_site = wanted_by_site | wanted;
    lacked = lacked | decoder_lacks(playback.frames, debt.owed);
    whole.doubtful =
        whole.doubtful | playback.doubtful | time_as(playback.frames.gaps, kFateUnknown);
    append(whole.stalls, playback.stalls);
    parts.push_back(std::move(playback.frames));
    slowest = std::min(slowest, host->told_until);
    furthest = std::max(furthest, host->told_until);
  }
  // What one host lacks is the site's loss only once the others have had their say.
  const Span untold{slowest < furthest ? slowest - kDoubt : slowest, kAllTime.to};
  unheard = unheard.longer_than(kSliver) | untold;
  for (Coverage& part : parts) {
    miss_standby(part, wanted_by_site);
    append(played_by_any, part.played);
  }
  whole.doubtful = whole.doubtful | drop_unwatched(parts, lacked);
  whole.frames = overlay(std::move(parts));
  whole.frames.gaps = outside(whole.frames.gaps, unheard);
  whole.stalls = outside(whole.stalls, unheard);
  whole.played_by_any = spans_of(played_by_any);
  site.account =
      settle(std::move(whole), slate_in(played_by_any),
             {site_debt.owed - untold, site_debt.joining - site_debt.owed, site_debt.maybe}, dates);
  return site;
}

bool Accountant::has_entries_at(const std::string& site, const std::string& name,
                                const HostRecord& host) const {
  const auto labelled = host.sites.find(site);
  return labelled != host.sites.end() &&
         !(axis_.place(labelled->second) - entitlement(feed_, axis_, air_, site, name, host).away)
              .empty();
}

bool Accountant::was_owed(const std::string& site, const std::string& name, UtcTime date) const {
  return entitlement(feed_, axis_, air_, site, name, {}).first_owed <
         axis_.when({kAllTime.from, date}).hull().to;
}

// A source that is back with an old disk has a hole in its record, and so in each site's. The
// site's own numbers show whether the feed ran on meanwhile, and that can harm no other site.
Spans Accountant::on_air_for(const Hosts& hosts) const {
  if (air_.untold.empty()) return air_.owed;
  Runs runs;
  for (const auto& [name, host] : hosts) {
    for (const auto& [id, boot] : host->boots) append(runs, axis_.place(boot.frames.played));
  }
  return (air_.owed | (air_.between_runs(std::move(runs)) & air_.untold)).closed(kSliver);
}

Accountant::Debt Accountant::debt_of(const HostRecord& host, const Playback& playback,
                                     const Entitlement& entitlement, const Spans& on_air) const {
  const Spans unowed = entitlement.excused | entitlement.away | air_.off_air;
  const Spans due = (on_air | playback.unheard).closed(kSliver) - unowed;
  const Spans untold(Span{host.told_until, kAllTime.to});
  const Spans played = spans_of(playback.frames.played);
  std::vector<Span> waits;
  for (const UtcTime start : entitlement.starts) {
    const auto run = played.after(start);
    waits.push_back(
        {start, std::min(run != played.end() ? run->from : kAllTime.to, start + kTimeToJoin)});
  }
  // In a match with no source there is nothing to join.
  const Spans joining = Spans(std::move(waits)) - air_.due;
  // An edge that opens the feed again has told nothing yet, but its earlier waits stay what they
  // were.
  const Spans still_waiting =
      played.empty() ? untold : untold & Span{played.hull().to, kAllTime.to};
  return {due - joining - untold, (due & joining) - still_waiting,
          (air_.may_be_owed | air_.undecided) - unowed - untold};
}

// A host with no entries was down, unless it had no time to make them or the sources have lost
// theirs too. Then it may have played what its twin missed.
Spans Accountant::may_have_played(const HostRecord& host, const Spans& recorded) const {
  std::vector<Span> spans;
  std::vector<Span> runs;
  for (const auto& [id, boot] : host.boots) {
    if (boot.untold) spans.push_back(axis_.place(boot.untold->span, boot.untold->dating));
    for (const Run& run : boot.frames.played) runs.push_back(axis_.place(run.span, run.dating));
  }
  // A gap is told at once, and the frames that follow it only later. So that proves no end.
  const Spans played(std::move(runs));
  for (Span& span : spans) {
    const auto next = played.after(span.from + kSliver);
    if (next != played.end()) span.to = std::min(span.to, next->from);
  }
  return (Spans(std::move(spans)) | air_.lost) - recorded;
}

void Accountant::add_outputs(HostReport& report, const HostRecord& host, const Playback& playback,
                             const Entitlement& entitlement, const Debt& debt,
                             const Span& dates) const {
  if (host.outputs.empty()) return;
  const Spans slate = slate_in(playback.frames.played);
  // A frame that one output took late is still a gap at the others.
  const Runs gaps =
      time_as(playback.frames.played, kWrittenLate).empty()
          ? playback.frames.gaps
          : playback_of(without_late(host.boots), feed_, axis_, air_, entitlement).frames.gaps;
  for (const auto& [name, boots] : host.outputs) {
    const Spans absent = times_without(host, name, axis_);
    // What the edge never had, its output lacks too.
    Playback its{overlay({playback_of(boots, feed_, axis_, air_, entitlement).frames,
                          {.gaps = outside(gaps, absent)}}),
                 outside(playback.stalls, absent)};
    its.doubtful = playback.doubtful;
    its.holes = playback.holes;
    Account account =
        settle(std::move(its), slate,
               {debt.owed - absent, debt.joining - absent, debt.maybe - absent}, dates);
    if (account.owed + account.spoiled > 0s || account.frames_played + account.frames_missed > 0)
      report.outputs[name] = std::move(account);
  }
}

Account Accountant::settle(Playback playback, const Spans& slate, const Debt& debt,
                           const Span& dates) const {
  Coverage& frames = playback.frames;
  sort_by_time(frames.gaps);
  add_stalls(frames, std::move(playback.stalls), debt.joining);

  const Spans of_frames = spans_of(frames.played);
  const Spans lacked = spans_of(frames.gaps) - of_frames;
  const Spans pauses = pauses_in(frames.played, playback.played_by_any) - of_frames - lacked;
  const Spans played = of_frames | pauses;
  const Spans late = time_as(frames.played, kWrittenLate);
  // The pause that a source waits out before it turns to a slate is no part of the match.
  const auto with_pauses = [&](const Spans& time) {
    return time | pauses.where([&](const Span& pause) {
      return time.meets({pause.from - 1ns, pause.to + 1ns});
    });
  };
  const Spans standby = with_pauses(time_as(frames.played, kStandingBy)) - late;
  const Spans output = played - standby;
  const Spans recorded = played | lacked;
  const Spans seamless = (recorded | seams_in(frames)).closed(kSliver);
  const Duration shortest = air_.is_of_earlier_format ? kSliver : kShortestAbsence;
  const Spans absent =
      (debt.owed - seamless).longer_than(shortest) | ((debt.owed & skips_in(frames)) - recorded);
  const Spans joining = (debt.joining - seamless).longer_than(shortest);
  const Spans slivers = (debt.owed | debt.joining) - recorded - absent - joining;
  const Spans surely_owed = (debt.owed | debt.joining | recorded) - slivers;
  const Spans in_doubt = playback.doubtful | air_.undecided;
  const Spans unknown = ((lacked | absent) & (in_doubt | time_as(frames.gaps, kFateUnknown))) |
                        (debt.maybe - seamless - surely_owed).longer_than(kSliver);
  const Spans owed = surely_owed | unknown;
  const Spans missed = lacked - unknown;
  const Spans down = absent - unknown;

  // A frame belongs to the span that holds its own date.
  const Spans asked = moments_in(frames.played, dates) | (moments_in(frames.gaps, dates) - played) |
                      (axis_.when(dates) - of_frames - lacked);
  const Spans unrecorded = (down - axis_.between_timelines()) & asked;
  Account account{.owed = (owed & asked).total(),
                  .played = (output & asked).total(),
                  .missed = (missed & asked).total(),
                  .unrecorded = unrecorded.total(),
                  .joining = (joining & asked).total(),
                  .down_by_dates = (down & axis_.between_timelines() & asked).total(),
                  .standby = (standby & asked).total(),
                  .unknown = (unknown & asked).total(),
                  .slate = ((output & with_pauses(slate) & asked) - late).total(),
                  .late = (late & asked).total(),
                  .apart = (output & air_.apart & asked).total(),
                  .missed_slate = (missed & air_.slate & time_of_sent(frames.gaps) & asked).total(),
                  .unrecorded_spans = axis_.dates_of(unrecorded),
                  .unknown_spans = axis_.dates_of(unknown & asked),
                  .joining_spans = axis_.dates_of(joining & asked),
                  .down_by_dates_spans = axis_.dates_of(down & axis_.between_timelines() & asked),
                  .owed_spans = axis_.dates_of(owed & asked),
                  .played_spans = axis_.dates_of(output & asked),
                  .lacked_spans = axis_.dates_of((owed - played) & asked)};
  account.down_in_standby = axis_.dates_of(unrecorded & absent.where([&](const Span& span) {
    return standby.meets({span.from - kSliver, span.from}) &&
           standby.meets({span.to, span.to + kSliver});
  }));
  for (const Span& hole : (playback.holes & (owed - standby)).closed(kDoubt)) {
    const Span moment{hole.from, hole.from + 1ns};
    if (asked.meets(moment)) account.holes.push_back(axis_.dates_of(moment).hull().from);
  }
  const size_t unseen =
      std::erase_if(frames.gaps, [](const Run& gap) { return gap.cause == kFateUnknown; });
  frames.gaps = outside(frames.gaps, in_doubt);
  if (unseen > 0 || !in_doubt.empty()) mend_pictures(frames);
  count_played(account, frames.played, dates);
  count_missed(account, frames.gaps, dates);
  count_without_input(account, frames, dates);
  ensure(
      account.played + account.missed + account.unrecorded + account.joining +
              account.down_by_dates + account.standby + account.unknown ==
          account.owed,
      "each moment that was owed is played, missed, unrecorded or unknown, and only one of those");
  return account;
}

}  // namespace lockstep
