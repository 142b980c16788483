#include "core/egress/switcher.h"

#include <algorithm>
#include <span>
#include <utility>

#include "core/base/invariant.h"
#include "core/marks/marks.h"
#include "core/ts/packet.h"

namespace lockstep {
namespace {

/// Two sources' dates may differ by so much, though each is taken to be right.
constexpr Duration kSameDate = 5s;
/// Longer than a frame is cued ahead, or a feed pauses between two.
constexpr Duration kWhile = 1s;

/// That of the keyframe which opened the frame's segment.
std::optional<UtcTime> segment_date(const Frame& frame, const Marks& marks) {
  if (marks.start != Marks::Start::kKnown) return std::nullopt;
  return UtcTime{date_of(frame) - Milliseconds{marks.date_offset_ms}};
}

/// A segment begins with a keyframe, so any frame of it shows that one has passed. But where groups
/// are very long, segments are also opened by time.
bool follows_keyframe_since(const Frame& frame, UtcTime since) {
  const Marks marks = marks_of(frame).value_or(Marks{});
  if (marks.target_seconds >= kLongestGroup.count())
    return frame.capture_utc > since + kLongestWaitForKeyframe;
  return segment_date(frame, marks) >= since;
}

/// Whether its marks show no keyframe since then. One of a short group may lie within the segment.
bool shows_no_keyframe_since(const Frame& frame, UtcTime since) {
  const Marks marks = marks_of(frame).value_or(Marks{});
  const std::optional<UtcTime> opened = segment_date(frame, marks);
  return marks.target_seconds < kLongestGroup.count() && opened && *opened < since;
}

/// Whether a withheld frame surely only waits, and whether it may. A channel that `is_starting`
/// waits for the same keyframe as every other site's, unless one has passed since the `turn`.
std::pair<bool, bool> judge_wait(bool is_out_of_turn, bool is_starting, const Frame& frame,
                                 UtcTime turn) {
  const bool waits = is_out_of_turn || (is_starting && shows_no_keyframe_since(frame, turn));
  return {waits, waits || (is_starting && !follows_keyframe_since(frame, turn))};
}

/// Only a flag can show a scrambled keyframe. Until a feed has had one, none is worth waiting for.
bool may_cut_in(const Frame& frame) {
  if (frame.traits.damaged) return false;
  if (frame.traits.may_cut_in()) return true;
  if (frame.bytes.size() < ts::kPacketBytes || !ts::Packet(frame.bytes).scrambled()) return false;
  const std::optional<Marks> marks = marks_of(frame);
  return marks && !marks->in_segment() && marks->target_seconds == 0;
}

}  // namespace

Switcher::Seen Switcher::seen_of(const Frame& frame) {
  return {frame.epoch,   frame.number,   frame.capture_utc,  frame.traits.span,
          frame.latency, frame.timeline, frame.first_lost(), may_cut_in(frame)};
}

void Switcher::set_schedule(const std::vector<Turn>& turns) {
  const Slots old = std::exchange(slots_, {});
  for (const Turn& turn : turns) {
    const auto kept = std::ranges::find_if(old, [&](const Slot& one) { return one.turn.is(turn); });
    slots_.emplace_back(kept != old.end() ? *kept : Slot{}).turn = turn;
  }
}

const Turn* Switcher::next_turn() const {
  const auto next =
      std::ranges::upper_bound(slots_, on_.at, {}, [](const Slot& one) { return one.turn.at; });
  return next != slots_.end() && !on_.feed.empty() ? &next->turn : nullptr;
}

bool Switcher::may_cut_by(const Frame& frame) const {
  const Turn* next = next_turn();
  return next != nullptr && next->at <= due_date(frame) + kSameMoment;
}

void Switcher::set_date_lead(const Turn& turn, Duration lead) {
  for (Slot& slot : slots_) {
    if (slot.turn.is(turn)) slot.date_lead = lead;
  }
}

void Switcher::foresee(const std::string& feed, const Frame& frame) {
  const Seen seen = seen_of(frame);
  auto& ahead = ahead_[feed];
  if (const auto newest = newest_.find(feed); newest != newest_.end()) {
    const bool is_behind = seen.name() <= newest->second.name();
    // A source that has replaced another may count from anywhere.
    if (seen.timeline != newest->second.timeline ||
        (is_behind && seen.capture > newest->second.capture + kSameDate)) {
      newest_.erase(newest);
      ahead.clear();
    } else if (is_behind) {
      return mind_late_keyframe(feed, seen);
    }
  }
  ahead[seen.name()] = seen;
  const Seen& oldest = ahead.begin()->second;
  catch_up(feed, abs(seen.capture - oldest.capture) > kWhile ? oldest.name() : Seen{}.name());
}

bool Switcher::needs_more_of(const std::string& feed) const {
  const auto on = newest_.find(on_.feed);
  const auto its = newest_.find(feed);
  if (feed == on_.feed || on == newest_.end() || its == newest_.end()) return false;
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.turn.feed == feed && slot.turn.at > on_.at && !slot.first && !slot.has_hole &&
           std::max(slot.turn.at, its->second.capture) + its->second.latency <
               slot.gone_at(on->second);
  });
}

void Switcher::catch_up(const std::string& feed, std::pair<Epoch, FrameNumber> due) {
  for (auto& ahead = ahead_[feed]; !ahead.empty(); ahead.erase(ahead.begin())) {
    const Seen& next = ahead.begin()->second;
    if (next.name() > due && newest_.contains(feed) && next.first_lost > newest_[feed].number + 1)
      return;
    watch(feed, next);
  }
}

void Switcher::watch(const std::string& feed, const Seen& frame) {
  const auto [newest, is_first] = newest_.try_emplace(feed);
  const Seen before = std::exchange(newest->second, frame);
  ENSURE_IN_TESTS(is_first || frame.name() > before.name(),
                  "a feed's frames are watched in order, each once");
  for (Slot& slot : slots_) {
    if (slot.turn.at > frame.capture) break;
    if (slot.first || slot.has_hole || slot.turn.feed != feed) continue;
    const bool has_watched = before.capture < slot.turn.at || slot.not_before != UtcTime{};
    // Pictures that never reached the source are missing at every site.
    slot.has_hole = is_first || !has_watched || frame.first_lost > before.number + 1;
    if (slot.has_hole) continue;
    ENSURE_IN_TESTS(frame.capture >= slot.turn.at,
                    "a turn begins with no frame from before its time");
    if (frame.may_cut_in) slot.first = frame;
    slot.not_before = frame.capture + frame.latency + (slot.first ? 0s : frame.span);
  }
}

void Switcher::mind_late_keyframe(const std::string& feed, const Seen& frame) {
  if (!frame.may_cut_in) return;
  for (Slot& slot : slots_) {
    const UtcTime due = frame.capture + frame.latency;
    if (slot.turn.feed != feed || slot.turn.at <= on_.at || slot.has_hole ||
        frame.capture < slot.turn.at || due + kSameMoment >= slot.not_before)
      continue;
    slot.first = frame;
    slot.not_before = due;
  }
}

// The channel never goes back to an earlier turn, unless it came to this one by a wrong date.
void Switcher::mind_corrected_date(const std::string& feed, const Frame& frame) {
  if (due_date(frame) + kSameDate >= on_.at) return;
  if (frame.capture_utc < set_back_.try_emplace(feed, frame.capture_utc).first->second + kWhile)
    return;
  for (Slot& slot : slots_) slot = {slot.turn};
  passed_over_[feed] = frame.capture_utc;
  on_ = {};
}

Switcher::Verdict Switcher::judge_start(const Slot& slot, const Frame& frame) const {
  const bool has_begun = slot.turn.is(on_) || slot.has_begun_by(seen_of(frame));
  if (!has_begun && !slot.has_hole && slot.not_before != UtcTime{}) return Verdict::kNotItsTurn;
  // An edge that heard of a change too late has passed over frames that the decoder would need.
  const auto passed_over = passed_over_.find(slot.turn.feed);
  const bool is_behind = passed_over != passed_over_.end() &&
                         passed_over->second >= (slot.first ? slot.first->capture : slot.turn.at);
  const bool may_start =
      may_cut_in(frame) || (is_behind ? follows_keyframe_since(frame, passed_over->second + 1ns)
                                      : has_begun || follows_keyframe_since(frame, slot.turn.at));
  return may_start ? Verdict::kGoesOn : Verdict::kUnsure;
}

Switcher::Verdict Switcher::judge_end(Slots::const_iterator slot, const Seen& frame) const {
  if (frame.capture >= slot->turn.until) return Verdict::kNotItsTurn;
  const bool has_left = std::any_of(std::next(slot), slots_.end(),
                                    [&](const Slot& later) { return later.silences(frame); });
  Verdict verdict = has_left ? Verdict::kUnsure : Verdict::kGoesOn;
  for (auto next = std::next(slot); next != slots_.end(); ++next) {
    const UtcTime gone = next->gone_at(frame);
    if (next->turn.at >= gone) break;
    const bool is_same_feed = next->turn.feed == slot->turn.feed;
    if (is_same_feed || next->turn.until <= next->turn.at) {
      if ((is_same_feed && next->has_begun_by(frame)) || frame.capture >= next->turn.until)
        return Verdict::kNotItsTurn;
      continue;
    }
    const auto its = newest_.find(next->turn.feed);
    const Seen newest = its != newest_.end() ? its->second : Seen{.latency = frame.latency};
    const UtcTime capture_due = gone - newest.latency;
    // A turn that is over has ended those before it, even if it never had a keyframe.
    if (capture_due > next->turn.until) return Verdict::kNotItsTurn;
    if (gone <= next->not_before) continue;
    if (next->first) return Verdict::kNotItsTurn;
    const bool is_to_come =
        newest.capture < next->turn.at && capture_due <= newest.capture + newest.span;
    if (capture_due > next->turn.at && !is_to_come) verdict = Verdict::kUnsure;
  }
  return verdict;
}

bool Switcher::lacks_next_feed(Slots::const_iterator slot, const Seen& frame) const {
  return std::any_of(std::next(slot), slots_.end(), [&](const Slot& later) {
    const auto its = newest_.find(later.turn.feed);
    return later.turn.at < later.gone_at(frame) &&
           (its == newest_.end() || its->second.capture < later.turn.at ||
            its->second.capture + its->second.latency + kWhile < later.gone_at(frame));
  });
}

bool Switcher::has_given_last_of(Slots::const_iterator slot) const {
  Seen next = given_;
  next.capture += given_.span;
  ++next.number;
  return judge_end(slot, given_) != Verdict::kNotItsTurn &&
         judge_end(slot, next) == Verdict::kNotItsTurn;
}

bool Switcher::never_began(Slots::const_iterator slot) const {
  if (slot->turn.until <= slot->turn.at) return true;
  if (!newest_.contains(slot->turn.feed)) return false;
  const Duration latency = newest_.at(slot->turn.feed).latency;
  const Seen earliest{.capture = std::max(slot->turn.at, slot->not_before - latency),
                      .latency = latency};
  return judge_end(slot, slot->first.value_or(earliest)) == Verdict::kNotItsTurn;
}

Switcher::Choice Switcher::enter(Slots::const_iterator on, Slots::const_iterator slot,
                                 const Frame& frame) const {
  const bool is_same_feed = slot->turn.feed == on_.feed;
  ENSURE_IN_TESTS(on == slots_.end() || on < slot, "a channel enters only a later turn");
  auto earliest = slot;
  const auto follows_break = [&] {
    return earliest == slots_.begin() ||
           std::prev(earliest)->turn.breaks_off_before(earliest->turn);
  };
  while (!follows_break() && std::prev(earliest) != on && never_began(std::prev(earliest)))
    --earliest;
  const bool follows_pause = follows_break();
  const bool is_first = slot->first && slot->first->number == frame.number;
  if (on != slots_.end() && std::next(on) == slot && is_same_feed &&
      on->turn.until >= slot->turn.at)
    return {Verdict::kRenews, false, follows_pause, !is_first};
  if (!is_first) return {Verdict::kJoins, false, follows_pause};
  const bool follows_last =
      on != slots_.end() && std::next(on) == earliest && has_given_last_of(on);
  return {Verdict::kCutsIn, follows_last, follows_pause};
}

Switcher::Choice Switcher::choose(const std::string& feed, const Frame& frame) {
  mind_corrected_date(feed, frame);
  foresee(feed, frame);
  catch_up(feed, {frame.epoch, frame.number});
  const auto on = std::ranges::find_if(slots_, [&](const Slot& one) { return one.turn.is(on_); });
  // A turn that is dated anew, as when `channel.feed` changes, is no reason to cut its feed.
  const bool runs_on = on == slots_.end() && feed == on_.feed && !passed_over_.contains(feed);
  Verdict refusal = Verdict::kNotItsTurn;
  bool only_waits = true;
  bool may_only_wait = true;
  // Until the keyframe of the feed's latest turn, the frame may belong to an earlier one.
  for (auto slot = slots_.end(); slot != (on != slots_.end() ? on : slots_.begin());) {
    // A turn that has begun holds when another source takes over, whose date is a little behind.
    const Duration leeway = --slot == on ? kSameDate : 0s;
    if (slot->turn.at > frame.capture_utc + leeway || slot->turn.feed != feed) continue;
    Verdict verdict = judge_end(slot, seen_of(frame));
    if (verdict == Verdict::kUnsure) {
      for (Slot& later : std::span(std::next(slot), slots_.end()))
        later.has_silenced |= later.turn.at < later.gone_at(seen_of(frame));
    }
    if (verdict != Verdict::kNotItsTurn && !runs_on)
      verdict = std::min(verdict, judge_start(*slot, frame));
    if (verdict != Verdict::kGoesOn) {
      refusal = std::max(refusal, verdict);
      const auto [waits, may_wait] =
          judge_wait(verdict == Verdict::kNotItsTurn || lacks_next_feed(slot, seen_of(frame)),
                     on_.feed.empty() && slot->has_hole, frame, slot->turn.at);
      only_waits &= waits;
      may_only_wait &= may_wait;
      continue;
    }
    const Choice choice = slot == on || runs_on ? Choice{verdict} : enter(on, slot, frame);
    on_ = slot->turn;
    given_ = seen_of(frame);
    passed_over_.erase(feed);
    set_back_.clear();
    return choice;
  }
  if (refusal == Verdict::kNotItsTurn) passed_over_[feed] = frame.capture_utc;
  return {.verdict = refusal, .only_waits = only_waits, .may_only_wait = may_only_wait};
}

}  // namespace lockstep
