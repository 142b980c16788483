#include "core/account/losses.h"

#include <cmath>
#include <functional>
#include <ranges>

namespace lockstep {
namespace {

/// The frame rate is an estimate, and so is the time that a number of frames takes.
constexpr Duration kDoubt = 100ms;
constexpr Duration kShortestFrame = 1ms;

using Stalls = std::span<const Stall>;

Spans time_of(Stalls stalls, const auto& test) {
  std::vector<Span> spans;
  for (const Stall& stall : stalls) {
    if (std::invoke(test, stall)) spans.push_back(stall.run.span);
  }
  // Pauses with any picture between them are apart, as they are for the source.
  return Spans(std::move(spans), kShortestFrame);
}

void append(Runs& runs, Runs more) { std::ranges::move(more, std::back_inserter(runs)); }

/// The first `length` of `time`.
Spans first_of(const Spans& time, Duration length) {
  for (const Span& span : time) {
    if (span.length() >= length) return time & Span{kAllTime.from, span.from + length};
    length -= span.length();
  }
  return time;
}

/// What a stall's frames are counted by, where their numbers do not tell.
struct Pace {
  Duration frame{};
  Duration unevenness{};
  /// The time in which it was measured.
  Duration sample{};
};

/// The end of `time`, whose frames may never have been made though `pace` counts them. Lumps move
/// both ends of that time, and both ends of the sample. Frames that are `numbered` are sure, if
/// they fit.
Spans unsure_end(const Spans& time, const Pace& pace, Duration numbered = {}) {
  if (pace.unevenness <= std::max(pace.frame, kDoubt)) return {};
  const double samples = to_seconds(time.total()) / to_seconds(std::max(pace.sample, kUnseenPause));
  const Duration doubt = from_seconds(2 * to_seconds(pace.unevenness) * (1 + samples));
  return time -
         first_of(time, std::max(time.total() - doubt, numbered <= time.total() ? numbered : 0s));
}

/// The first ten seconds or so of `runs`, as one spell. It is empty if they are too few.
Spell sample_of(const auto& runs) {
  Spell all;
  for (const Run& run : runs) {
    all.span.to += run.span.length();
    all.frames += run.frames;
    if (all.span.length() >= kEntryPeriod) break;
  }
  return all.span.length() >= kUnseenPause ? all : Spell{};
}

/// Only the edge follows a change of rate within seconds, so its pace stands if anything that was
/// counted bears it out. But lumps upset a mean of few seconds, and 0.4.0 left their frames out.
Pace pace_of(const Stall& stall, const Runs& played, Runs::const_iterator next,
             const FeedRecord& feed) {
  const auto agrees = [&](Duration one) { return abs(one - stall.frame_time) <= one / 32; };
  const Spell before = sample_of(std::views::reverse(std::span(played.begin(), next)));
  const Spell after = sample_of(std::span(next, played.end()));
  const Spell both{.span = {before.span.from, before.span.to + after.span.length()},
                   .frames = before.frames + after.frames};
  const Duration sample = std::max(before.span.length(), after.span.length());
  const Pace own{stall.frame_time, stall.unevenness, sample};
  const bool has_both = before.frames > 0 && after.frames > 0;
  if (has_both && own.unevenness > own.frame) return {both.frame_time(), own.unevenness, sample};
  if (agrees(before.frame_time()) || agrees(after.frame_time())) return own;
  const Duration published =
      feed.published_before(stall.run.span.to + stall.run.to_date).frame_time();
  const Duration counted = both.frames > 0 ? both.frame_time() : published;
  if (counted < kShortestFrame || (!has_both && agrees(published))) return own;
  return {counted, std::max<Duration>(own.unevenness, kLongestUsualPause), sample};
}

/// Whether frames may have been `made` in these stalls whose numbers the edge has not logged. Those
/// that it has take `numbered` seconds.
bool may_be_unnumbered(Stalls stalls, const Runs& numbers, double numbered, const Spans& made,
                       const Run* next, const Air& air) {
  const auto has = [&](const auto& test) {
    return std::ranges::any_of(stalls,
                               [&](const Stall& one) { return !one.is_pause && test(one.run); });
  };
  // Without any source's record there is only the edge's word. One that hears the source gets a
  // number for every frame, and learns late that the input has stopped.
  const bool is_alone = air.published.empty();
  if (next == nullptr) {
    // A source that tells of no input tells its last number too, and the edge records the numbers
    // before the pause.
    const bool kept_count = stalls.back().run.has_cause(Cause::kNoInput) ||
                            (made - spans_of(numbers)).total() <= kLongestUsualPause;
    // The input is not taken to be back because this host froze in the pause.
    bool knows_last = false;
    for (const Stall& stall : stalls) {
      if (!stall.run.has_cause(Cause::kTooLate)) knows_last = stall.run.has_cause(Cause::kNoInput);
    }
    // A source that was held up dates the end of its input a little late.
    const bool shows_more =
        !is_alone && to_seconds((made & (air.published | air.expected)).total()) >
                         numbered + to_seconds(kLongestUsualPause);
    return has([&](const Run& run) {
      // One short freeze or cut names the rest of a stall, until the late word of no input.
      if (run.has_cause(Cause::kTooLate) || (run.has_cause(Cause::kCutOff) && !numbers.empty()))
        return !knows_last || shows_more;
      if (run.has_cause(Cause::kNotReceived)) return !kept_count && !is_alone;
      return !kept_count || !run.has_cause(Cause::kGaveWay);
    });
  }
  const Spans sourceless =
      is_alone ? time_of(stalls,
                         [](const Stall& one) { return one.run.has_cause(Cause::kSourceSilent); })
               : made - air.published;
  return has([](const Run& run) { return is_unheard(run.cause); }) &&
         (made & sourceless).total() > kLongestUsualPause;
}

/// A new source that has counted a dropout by its stamps has numbered pictures, and not time. So
/// those that it passed over for a keyframe were lost with the rest.
Runs with_dropout_joined(Runs numbers, Duration frame, Duration stalled) {
  double lost = 0;
  double all = 0;
  for (const Run& gap : numbers) {
    const double seconds = static_cast<double>(gap.frames) * to_seconds(frame);
    all += seconds;
    lost += gap.has_cause(Cause::kDamaged) ? seconds : 0;
  }
  if (lost < 1 || all > to_seconds(stalled + kDoubt + (stalled / 100))) return numbers;
  for (Run& gap : numbers) {
    if (gap.has_cause(Cause::kSourceChanged)) gap.cause = to_string(Cause::kDamaged);
  }
  return numbers;
}

/// The share of `numbers` that the edge logged from the `start` of a stall on, with no break.
double share_logged_at_once(const Runs& numbers, UtcTime start) {
  double at_once = 0;
  double all = 0;
  for (const Run& gap : numbers) {
    all += static_cast<double>(gap.frames);
    if (gap.span.from >= start + kSliver) continue;
    at_once += static_cast<double>(gap.frames);
    start = std::max(start, gap.span.to);
  }
  return all > 0 ? at_once / all : 0;
}

/// Gives `numbers` their times within the `whole` stall. They leave `spare` seconds of the time in
/// which frames were `made`, and are taken to fit it unless they need over `excess` more.
Runs dated(const Runs& numbers, const Spans& whole, const Spans& made, double spare,
           double excess) {
  if (numbers.empty() || whole.total() < kShortestFrame) return numbers;
  if (spare >= -excess && !made.empty()) return spread(numbers, made);
  // A source may find that pictures were lost on their way in a time when it had no input. Numbers
  // that were logged at once came before the pause, and the others after it.
  const Spans silent = whole - made;
  const Duration lacking = from_seconds(std::min(-spare, to_seconds(silent.total())));
  const Duration before =
      from_seconds(to_seconds(lacking) * share_logged_at_once(numbers, whole.hull().from));
  const Spans after = silent - first_of(silent, silent.total() - (lacking - before));
  return spread(numbers, made | first_of(silent, before) | after);
}

/// What one unbroken stall cost. `numbers` are those that the edge skipped in it, and `next` is the
/// run that it played afterwards, if any. A longer latency stalls an edge too, but the frames of
/// that time are then `played` later. Earlier gaps have the frames before `counted_until`: late
/// frames break a stall into pieces, and one gap can reach over them all.
///
/// The numbers are the count if one source numbered every frame and the edge heard of them. They
/// are too few if the edge never came back or no source was there, and a new source's go by the
/// time, even over a night with no input. So in those cases they must fit the time in which frames
/// were made, as closely as the pace is known, or else that time is the count. Where nobody saw
/// that frames were made in it, it is added to `doubtful` instead.
Runs cost_of(Stalls stalls, const Runs& numbers, const Run* next, const Spans& played,
             UtcTime counted_until, const Pace& pace, const Air& air, Spans& doubtful) {
  // The frame that opens a stream may have no length, and gives no pace to count by.
  if (pace.frame < kShortestFrame) return numbers;
  const Run& first = stalls.front().run;
  const Spans whole = (spans_of(numbers) | Span{first.span.from, stalls.back().run.span.to}).hull();
  const Spans heard_pauses = time_of(stalls, &Stall::is_pause);
  const Spans pauses = heard_pauses - air.outlasted(heard_pauses);
  // Numbers for a pause whose end the edge did not hear come only once it plays again.
  const Spans idle = next != nullptr ? pauses - air.disproved(pauses) : pauses;
  const Spans made = whole - idle - air.no_input - air.off_air - air.unknown - played -
                     Span{kAllTime.from, counted_until};
  const double frame = to_seconds(pace.frame);
  double numbered = 0;
  bool has_new_source = next != nullptr && next->epoch != first.epoch;
  bool were_all_seen_lost = true;
  for (const Run& gap : numbers) {
    numbered += frame * static_cast<double>(gap.frames);
    has_new_source =
        has_new_source || gap.epoch != first.epoch || gap.has_cause(Cause::kSourceChanged);
    were_all_seen_lost = were_all_seen_lost && gap.has_cause(Cause::kDamaged);
  }
  const double spare = to_seconds(made.total()) - numbered;
  const double least_doubt = to_seconds(kDoubt + (made.total() / 100));
  // Lumps move both ends of the stall, and those of the seconds in which the pace was measured.
  const double lumps = to_seconds(pace.unevenness) * (2 + (to_seconds(made.total()) / 5));
  const double doubt = numbers.empty() ? frame / 2 : least_doubt + lumps;
  // Numbers that fit the whole stall better than the time with frames have passed over a pause.
  const double unmade = to_seconds(whole.total() - made.total());
  const double excess =
      unmade > least_doubt && !numbers.empty() ? std::clamp(unmade / 2, least_doubt, doubt) : doubt;
  const bool may_lack_numbers =
      has_new_source || may_be_unnumbered(stalls, numbers, numbered, made, next, air);
  const bool has_too_many = has_new_source && !were_all_seen_lost && spare < -excess;
  // A silence that has only just begun may be the end of the match.
  const Spans counted = next == nullptr ? made - pauses - air.unsettled : made - pauses;
  const auto frames = static_cast<std::uint64_t>(std::llround(to_seconds(counted.total()) / frame));
  const bool has_too_few =
      may_lack_numbers && spare > doubt && to_seconds(counted.total()) > numbered;
  // An edge hears late or never that the input has stopped, and no source's record is here to say.
  if (has_too_few && air.published.empty() && air.expected.empty() &&
      (next == nullptr || !pauses.empty())) {
    const Spans with_numbers = first_of(counted, from_seconds(numbered));
    doubtful = doubtful | (counted - with_numbers);
    return with_numbers.empty() ? numbers : spread(numbers, with_numbers);
  }
  if (has_too_many || has_too_few) {
    if (frames == 0) return {};
    Run estimate = std::ranges::min(stalls, {}, &Stall::is_pause).run;
    estimate.frames = frames;
    if (has_new_source && !numbers.empty())
      estimate.cause = std::ranges::max(numbers, {}, &Run::frames).cause;
    doubtful = doubtful | unsure_end(counted, pace, from_seconds(numbered));
    return spread({estimate}, counted);
  }
  return dated(numbers, whole, made, spare, excess);
}

/// The gaps, with those of each stall replaced by its cost. All are in order of time.
Runs with_costs(const Coverage& frames, Stalls stalls, const FeedRecord& feed, const Air& air,
                Spans& doubtful) {
  const Spans played = spans_of(frames.played);
  Runs gaps;
  auto gap = frames.gaps.begin();
  UtcTime counted_until = kAllTime.from;
  while (!stalls.empty()) {
    Span span = stalls.front().run.span;
    size_t count = 1;
    for (; count < stalls.size() && stalls[count].run.span.from < span.to + kShortestFrame; ++count)
      span.to = std::max(span.to, stalls[count].run.span.to);
    Runs numbers;
    for (; gap != frames.gaps.end() && gap->span.from <= span.to; ++gap) {
      const Duration shared = std::min(gap->span.to, span.to) - std::max(gap->span.from, span.from);
      const bool is_inside = shared >= std::min(gap->span.length(), span.length()) / 2;
      if (!is_inside && gap->span.to > span.to) break;
      (is_inside ? numbers : gaps).push_back(*gap);
    }
    const auto next = std::ranges::upper_bound(frames.played, span.from + kShortestFrame, {},
                                               [](const Run& run) { return run.span.to; });
    const Run* next_run = next != frames.played.end() ? &*next : nullptr;
    const Pace pace = pace_of(stalls.front(), frames.played, next, feed);
    numbers = with_dropout_joined(std::move(numbers), pace.frame, span.length());
    append(gaps, cost_of(stalls.first(count), numbers, next_run, played, counted_until, pace, air,
                         doubtful));
    for (const Run& one : numbers) counted_until = std::max(counted_until, one.span.to);
    stalls = stalls.subspan(count);
  }
  gaps.insert(gaps.end(), gap, frames.gaps.end());
  return gaps;
}

/// Up to format 3 an edge counted each stall itself, as it ended. The guess of one that never ended
/// stands in for that.
Runs with_guesses(const Coverage& frames, Stalls stalls, const Air& air) {
  Runs gaps = frames.gaps;
  const Span uncounted{frames.time().hull().to, kAllTime.to};
  for (const Stall& stall : stalls) {
    Run guess = cut(stall.run, uncounted);
    guess.spoiled = guess.span.length();
    if (guess.frames > 0 && !air.unsettled.meets(stall.run.span)) gaps.push_back(std::move(guess));
  }
  return gaps;
}

/// An edge that is frozen or refused skips every number, even those that it had no right to. Frames
/// that no source had are missed only where frames were owed, and were being made.
Runs owed_of(const Runs& gaps, const Air& air, const Entitlement& entitlement) {
  if (gaps.empty()) return {};
  // An encoder's stamps run on through a break, so they show no loss in the wait for its first
  // frame after one. That wait is billed as time with no input.
  const Spans awaited = air.no_input.where(
      [&](const Span& span) { return air.off_air.meets({span.from - kShortestFrame, span.from}); });
  const Spans unowed = entitlement.excused | air.off_air | awaited;
  const Spans unmade = unowed | air.no_input | air.unknown;
  const Spans ungiven = entitlement.withheld | air.unseen_breaks;
  Runs owed;
  for (const Run& gap : gaps) {
    const bool is_guess = gap.is_estimate || gap.has_cause(Cause::kSourceChanged);
    append(owed, outside({gap}, gap.has_cause(Cause::kDamaged) ? unowed
                                : is_guess                     ? unmade
                                                               : ungiven));
  }
  return owed;
}

Spans unheard_in(Stalls stalls, const Air& air) {
  const auto hears_nobody = [](const Stall& stall) { return is_unheard(stall.run.cause); };
  const Spans unheard =
      time_of(stalls, hears_nobody) & (time_of(stalls, &Stall::is_pause) | air.unknown);
  return ((unheard & Span{kAllTime.from, air.owed.hull().to}) - air.no_input).longer_than(kSliver);
}

Runs as_gaps(Stalls stalls, const FeedRecord& feed, const Air& air, const Spans& left_out,
             Spans& doubtful) {
  Runs gaps;
  Runs by_time;
  for (const Stall& stall : stalls) {
    Run gap = stall.run;
    gap.frames = 0;
    gap.spoiled = gap.span.length();
    // An edge learns a moment after the source that a break is over.
    const bool is_break = gap.has_cause(Cause::kOffAir);
    if (is_break) gap.cause = to_string(Cause::kNoInput);
    Runs pieces = outside({gap}, left_out);
    if (is_break) pieces = outside(pieces, gap.span - (gap.span & air.no_input & air.owed));
    if (stall.is_before_first_frame) pieces = outside(pieces, gap.span - air.owed);
    // An edge that has yet to play has neither numbers nor a pace to count by.
    if (stall.is_before_first_frame && !stall.is_pause) {
      pieces = outside(pieces, air.no_input | air.unknown);
      for (Run& piece : pieces) piece.frames = feed.frames_in(piece.span.moved(piece.to_date));
      append(by_time, pieces);
    }
    append(gaps, std::move(pieces));
  }
  if (!by_time.empty()) {
    const Spell sample = feed.published_before(by_time.back().span.to + by_time.back().to_date);
    doubtful = doubtful | unsure_end(spans_of(by_time), {sample.frame_time(), sample.unevenness,
                                                         sample.span.length()});
  }
  return gaps;
}

}  // namespace

Playback playback_of(const Boots& boots, const FeedRecord& feed, const Axis& axis, const Air& air,
                     const Entitlement& entitlement) {
  Playback playback;
  std::vector<Coverage> parts;
  for (const auto& [id, boot] : boots) {
    Coverage frames{axis.place(boot.frames.played), axis.place(boot.frames.gaps)};
    std::vector<Stall> stalls = boot.stalls;
    for (Stall& stall : stalls) stall.run = axis.place(std::move(stall.run));
    std::ranges::stable_sort(stalls, {}, [](const Stall& stall) { return stall.run.span; });
    const Runs gaps = boot.format < kRecordFormat
                          ? with_guesses(frames, stalls, air)
                          : with_costs(frames, stalls, feed, air, playback.doubtful);
    parts.push_back({outside(frames.played, entitlement.away),
                     outside(owed_of(gaps, air, entitlement), entitlement.away)});
    if (stalls.empty()) continue;

    const Spans unheard = unheard_in(stalls, air);
    const Spans unsettled = air.unsettled & Span{frames.time().hull().to, kAllTime.to};
    append(playback.stalls,
           as_gaps(stalls, feed, air,
                   entitlement.excused | entitlement.away | air.off_air | unsettled | unheard |
                       air.disproved(time_of(stalls, &Stall::is_pause)),
                   playback.doubtful));
    playback.unheard = playback.unheard | unheard;
  }
  playback.frames = overlay(std::move(parts));
  return playback;
}

}  // namespace lockstep
