#include "core/egress/switcher.h"

#include <algorithm>
#include <utility>

#include "core/marks/marks.h"

namespace lockstep {
namespace {

/// After so long without a frame, a decoder has to start afresh anyway.
constexpr Duration kLongPause = 30s;

/// A segment begins with a keyframe, so any frame of it shows that one has passed.
bool follows_keyframe_since(const Frame& frame, UtcTime since) {
  const Marks marks = marks_of(frame).value_or(Marks{});
  return marks.start == Marks::Start::kKnown &&
         UtcTime{date_of(frame) - Milliseconds{marks.date_offset_ms}} >= since;
}

}  // namespace

Switcher::Seen Switcher::seen_of(const Frame& frame) {
  return {frame.epoch, frame.number, frame.capture_utc, frame.traits.span, frame.latency};
}

void Switcher::set_schedule(const std::vector<Turn>& turns) {
  const Slots old = std::exchange(slots_, {});
  for (const Turn& turn : turns) {
    const auto kept = std::ranges::find_if(old, [&](const Slot& one) { return one.turn.is(turn); });
    slots_.emplace_back(kept != old.end() ? *kept : Slot{}).turn = turn;
  }
}

Switcher::Slots::iterator Switcher::slot_of(const std::string& feed, UtcTime capture) {
  auto slot =
      std::ranges::upper_bound(slots_, capture, {}, [](const Slot& one) { return one.turn.at; });
  while (slot != slots_.begin()) {
    if ((--slot)->turn.feed == feed) return slot;
  }
  return slots_.end();
}

void Switcher::foresee(const std::string& feed, const Frame& frame) {
  const auto [newest, is_first] = newest_.try_emplace(feed);
  const Seen before = newest->second;
  if (!is_first && std::pair(frame.epoch, frame.number) <= std::pair(before.epoch, before.number))
    return;
  newest->second = seen_of(frame);
  const auto slot = slot_of(feed, frame.capture_utc);
  if (slot == slots_.end() || slot->first || slot->has_hole) return;
  const bool has_watched = before.capture < slot->turn.at || slot->not_before != UtcTime{};
  // Pictures that never reached the source are missing at every site.
  slot->has_hole = is_first || !has_watched || frame.first_lost() > before.number + 1;
  if (slot->has_hole) return;
  if (frame.traits.may_cut_in()) slot->first = frame.number;
  slot->not_before = due_date(frame) + (slot->first ? 0s : frame.traits.span);
}

Switcher::Verdict Switcher::judge_end(Slots::const_iterator slot, const Seen& frame) const {
  if (frame.capture >= slot->turn.until) return Verdict::kNotItsTurn;
  // Two feeds' clocks differ a little, so frames that are nearer could leave in either order.
  const UtcTime gone = frame.capture + frame.latency + kSameMoment;
  Verdict verdict = Verdict::kGoesOn;
  for (auto next = std::next(slot); next != slots_.end() && next->turn.at < gone; ++next) {
    if (next->turn.feed == slot->turn.feed || gone <= next->not_before) continue;
    if (next->first) return Verdict::kNotItsTurn;
    const auto its = newest_.find(next->turn.feed);
    const Duration latency = its != newest_.end() ? its->second.latency : frame.latency;
    if (gone > next->turn.at + latency) verdict = Verdict::kUnsure;
  }
  return verdict;
}

bool Switcher::has_given_last_of(Slots::const_iterator slot) const {
  Seen next = given_;
  next.capture += given_.span;
  return judge_end(slot, next) == Verdict::kNotItsTurn;
}

Switcher::Choice Switcher::choose(const std::string& feed, const Frame& frame) {
  foresee(feed, frame);
  const auto slot = slot_of(feed, frame.capture_utc);
  const auto on = std::ranges::find_if(slots_, [&](const Slot& one) { return one.turn.is(on_); });
  if (slot == slots_.end() || (on != slots_.end() && slot < on)) return {};
  Choice choice{judge_end(slot, seen_of(frame))};
  if (!choice.passes()) return choice;

  // A change to the past of the schedule is no reason to cut the feed that is on.
  const bool goes_on = slot == on || (on == slots_.end() && feed == on_.feed);
  const bool is_next = on != slots_.end() && std::next(on) == slot;
  if (is_next && feed == on_.feed && on->turn.until >= slot->turn.at) {
    choice = {Verdict::kRenews};
  } else if (!goes_on && slot->first == frame.number) {
    choice = {Verdict::kCutsIn, is_next && has_given_last_of(on)};
  } else if (!goes_on) {
    if (!frame.traits.may_cut_in() && !follows_keyframe_since(frame, slot->turn.at))
      return {slot->has_hole ? Verdict::kUnsure : Verdict::kNotItsTurn};
    choice = {Verdict::kJoins};
  }
  choice.follows_pause =
      slot == slots_.begin() || std::prev(slot)->turn.until < slot->turn.at - kLongPause;
  on_ = slot->turn;
  given_ = seen_of(frame);
  return choice;
}

}  // namespace lockstep
