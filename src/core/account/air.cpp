#include "core/account/air.h"

#include <set>

namespace lockstep {
namespace {

Spans due_until_watched(const Spells& matches, const Axis& axis, const Spans& watched) {
  std::vector<Span> spans;
  for (const Spell& match : matches) {
    Span& span = spans.emplace_back(axis.place(match.span, match.dating));
    const auto next = watched.after(span.from + kUnseenPause);
    if (next != watched.end()) span.to = std::min(span.to, next->from);
  }
  return Spans(std::move(spans));
}

/// Missed entries can come in several lots. Time on air that one lot gave holds only as far as no
/// later lot ends it.
Spans due_after_all(const FeedRecord& feed, const Axis& axis) {
  Spans all;
  for (const Spell& due : feed.due_after_all) {
    Spans time = axis.place(due.span, due.dating);
    for (const Spell& off : feed.off_air_by_log) {
      if (off.dating.timeline == due.dating.timeline && off.decided > due.decided)
        time = time - axis.place(off.span, off.dating);
    }
    all = all | time;
  }
  return all;
}

/// From the end of each spell that was to go on, until somebody next tells of the feed, or a source
/// takes the lead.
Spans broken_off(const Spells& spells, const Axis& axis, const Spans& told,
                 const std::set<UtcTime>& leads) {
  std::vector<Span> spans;
  for (const Spell& spell : spells) {
    const UtcTime end = axis.place(spell.span, spell.dating).to;
    const auto next = told.after(end);
    const auto lead = leads.upper_bound(end);
    const UtcTime until = std::min(next != told.end() ? next->from : kAllTime.to,
                                   lead != leads.end() ? *lead : kAllTime.to);
    if (spell.goes_on && until != kAllTime.to) spans.push_back({end, until});
  }
  return Spans(std::move(spans)).longer_than(kUnseenPause);
}

/// If no source is heard of after the last has died on air, the rest of its match was still owed.
Spans rest_of_match(const FeedRecord& feed, const Axis& axis, UtcTime last_word, UtcTime now) {
  const bool died_on_air = std::ranges::any_of(feed.on_air, [&](const Spell& spell) {
    return spell.goes_on && axis.place(spell.span, spell.dating).to == last_word;
  });
  Spans rest;
  for (const auto& [name, match] : feed.matches) {
    const Spans time = axis.when({match.from, std::min(match.to, now)});
    if (died_on_air && time.meets({last_word, last_word + 1ns}))
      rest = rest | (time & Span{last_word, kAllTime.to});
  }
  return rest;
}

/// All time after the `last_word`, if the source expected to go on then.
Spans after_last_word(const FeedRecord& feed, const Axis& axis, UtcTime last_word) {
  const auto broke_off = [&](const Spell& spell) {
    return spell.goes_on && axis.place(spell.span, spell.dating).to == last_word;
  };
  const bool goes_on =
      std::ranges::any_of(feed.on_air, broke_off) || std::ranges::any_of(feed.no_input, broke_off);
  return goes_on ? Span{last_word, kAllTime.to} : Span{};
}

/// The `holes` that a restart explains. A longer one may hold a time without a right.
Spans restarts_in(const Spans& holes, const FeedRecord& feed, const Axis& axis) {
  constexpr Duration kLongestRestart = 30s;
  return holes.where([&](const Span& hole) {
    return hole.length() <= kLongestRestart &&
           std::ranges::any_of(feed.restarts, [&](const Spell& start) {
             const UtcTime at = axis.place(start.span, start.dating).from;
             return hole.from - kSliver < at && at < hole.to + kSliver;
           });
  });
}

}  // namespace

Air::Air(const FeedRecord& feed, const Axis& axis, const Span& unsettled_dates)
    : unsettled(axis.when(unsettled_dates)),
      published(axis.place(feed.on_air).closed(kSliver)),
      apart(axis.place(feed.apart)),
      slate(axis.place(feed.slate) - axis.place(feed.without_slate)),
      watched(axis.place(feed.on_air) | axis.place(feed.no_input)),
      led(watched | axis.place(feed.off_air)),
      rested(axis.place(feed.rested)),
      due(due_until_watched(feed.due, axis, watched)) {
  is_of_earlier_format = std::ranges::count(feed.on_air, kRecordFormat, &Spell::format) == 0;
  const Spans overruled = due_after_all(feed, axis);
  off_air = axis.place(feed.off_air) - overruled;
  no_input = axis.place(feed.no_input);
  const Spans heard = axis.place(feed.heard_no_input);
  const Spans pauses = no_input | (heard - outlasted(heard));
  no_input = pauses - disproved(pauses);
  // Either of two sources that disagree may be the one that was cut off. The edges show which.
  const Spans followed = axis.place(feed.played_by_any).closed(kSliver);
  off_air = off_air - disproved(off_air.where([&](const Span& span) {
              return !(span & followed).longer_than(kUnseenPause).empty();
            }));
  unseen_breaks = axis.place(feed.off_air_by_log) - overruled - followed;
  off_air = off_air | unseen_breaks;

  std::set<UtcTime> leads;
  for (const Spell& lead : feed.led) leads.insert(axis.place(lead.span, lead.dating).to);
  // A silence that the feed never came back from was the end of the match.
  const auto was_resumed = [](const Spans& on_air) {
    return [end = on_air.hull().to](const Span& span) { return span.to < end; };
  };
  const Spans silences = broken_off(feed.no_input, axis, led, leads) - axis.between_timelines();
  expected = due | axis.when(feed.owed_throughout) |
             broken_off(feed.on_air, axis, led | pauses, leads) |
             silences.where(was_resumed(published));

  if (leads.empty() || *leads.rbegin() <= led.hull().to) {
    const UtcTime now = unsettled.empty() ? kAllTime.to : unsettled_dates.from;
    expected = expected | rest_of_match(feed, axis, (led | pauses).hull().to, now);
  }

  const Runs played = axis.place(feed.played.played);
  const Spans known = (published | spans_of(played)).closed(kSliver);
  const Spans on_air = (known | expected).closed(kSliver);
  // An edge that is shut down after the last frame is not absent from anything.
  owed = on_air | pauses.where(was_resumed(on_air));
  // Without a source's record, a time when a site had no right would look like an absence.
  if (!published.empty() || !expected.empty()) {
    owed = owed | between_runs(played);
    lost = known - published;
    const Spans covered = (published | no_input | off_air).closed(kSliver);
    untold = (on_air | covered.hull()) - covered;
    unknown = (untold - known).where([this](const Span& span) {
      return no_input.meets({span.from - kSliver, span.from});
    });
  } else {
    owed = owed | restarts_in(between_runs(played), feed, axis);
  }
  owed = owed.closed(kSliver) - unsettled;
  may_be_owed = unsettled & axis.when(feed.owed_throughout);
  // Only the days that follow can show that the feed never came back from a silence.
  if (feed.is_cut_short)
    may_be_owed = may_be_owed | silences | pauses | after_last_word(feed, axis, led.hull().to);
  undecided = axis.place(feed.undecided) - (published & followed);
}

Spans Air::outlasted(const Spans& pauses) const {
  return (pauses & (published | due)).where([&](const Span& span) {
    const Span before{span.from - kSliver, span.from};
    return span.length() <= kUnseenPause && pauses.after(span.from)->to == span.to &&
           (no_input.meets(before) || off_air.meets(before));
  });
}

Spans Air::between_runs(Runs runs) const {
  std::erase_if(runs, [](const Run& run) { return run.dating.timeline == 0; });
  std::ranges::sort(runs, {},
                    [](const Run& run) { return std::pair(run.dating.timeline, run.span); });
  double seconds = 0;
  double frames = 0;
  for (const Run& run : runs) {
    seconds += to_seconds(run.span.length());
    frames += static_cast<double>(run.frames);
  }
  std::vector<Span> spans;
  const Run* latest = nullptr;
  for (const Run& run : runs) {
    if (latest == nullptr || latest->dating.timeline != run.dating.timeline) latest = &run;
    const UtcTime reached = latest->span.to;
    if (run.span.from > reached && run.first > latest->last) {
      const double numbered = static_cast<double>(run.first - latest->last - 1) * seconds / frames;
      const bool fills_it = numbered >= to_seconds(run.span.from - reached);
      spans.push_back({reached, fills_it ? run.span.from : reached + from_seconds(numbered)});
    }
    if (run.span.to > reached) latest = &run;
  }
  return Spans(std::move(spans)) - rested - unsettled;
}

}  // namespace lockstep
