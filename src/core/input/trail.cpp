#include "core/input/trail.h"

#include <algorithm>
#include <ranges>

#include "core/ts/repeat_guard.h"

namespace lockstep::io {
namespace {

constexpr Duration kMemory = ts::RepeatGuard::kMemory;

}  // namespace

void Trail::extend(LocalTime now, size_t leg, const Picture& picture) {
  steps_.push_back(step_to(now, leg, picture));
  legs_[leg].reached = places_[picture.hash] = ++count_;
  legs_[leg].reached_at = now;
  if (steps_.back().seam) legs_[leg].seam_place = count_;
  close_stall(now, leg, picture);
  for (size_t other = 0; other < legs_.size(); ++other) {
    if (!shares_stream(other) && std::ranges::count(legs_[other].unknown, picture.hash) > 0)
      kinship_.note_shared(leg, other, picture);
  }
}

// A restart would have cost that time for good.
void Trail::close_stall(LocalTime now, size_t leg, const Picture& picture) {
  const std::uint64_t age = count_ - legs_[leg].seam_place;
  if (age >= steps_.size()) return;
  Step& step = steps_[steps_.size() - 1 - age];
  if (!step.seam || !step.seam->stall || kinship_.leapt_at(leg) > step.passed) return;
  const Duration elapsed = *step.seam->stall + (now - step.passed);
  if (elapsed - time_between(step.seam->last, picture) < Kinship::kLeastHole) step.seam.reset();
}

// A hole lies between two pictures of one stream, whatever else has been on air between them.
Trail::Step Trail::step_to(LocalTime now, size_t leg, const Picture& picture) const {
  const auto is_of_stream = [&](const Step& step) { return kinship_.are_kin(leg, step.leg); };
  const auto backwards = std::views::reverse(steps_);
  const auto last = std::ranges::find_if(backwards, is_of_stream);
  Step next{.passed = now, .picture = picture, .leg = leg};
  if (last == backwards.end()) return next;
  const auto earlier = std::find_if(last + 1, backwards.end(), is_of_stream);
  const Duration step = time_between(last->picture, picture);
  // A new run may have overtaken the old one's stamps before it comes on air.
  const bool went_back = step < -Kinship::kLeastHole || kinship_.went_back_at(leg) > last->passed;
  // A slower leg may have been on air since this one left the trail.
  const LocalTime since = std::min(last->passed, legs_[leg].reached_at);
  if (went_back || kinship_.broke_at(leg) > since) {
    next.seam = {.last = last->picture, .silence = now - std::max(since, now - kMemory)};
    if (!went_back && kinship_.leapt_at(leg) <= since)
      next.seam->stall = now - std::max(legs_[leg].reached_at, now - kMemory);
  }
  const Duration usual =
      earlier == backwards.end() ? 0s : time_between(earlier->picture, last->picture);
  next.room = step > Kinship::kLeastHole && step <= kMemory && !went_back ? step : 0s;
  next.is_usual = step <= usual * 3 / 2;
  return next;
}

bool Trail::follow(LocalTime now, size_t leg, const Picture& picture) {
  kinship_.compare(now, leg, picture);
  Leg& own = legs_[leg];
  own.last = picture;
  // If it goes back while it is on air, the framer's guard drops the repeats, and sees where it
  // turned.
  if (picture.goes_back && change_to(leg)) own.reached = 0;
  const Step* ahead = step_ahead(now, leg, picture);
  if (ahead != nullptr) own.trailed = ahead->leg;
  if (const auto place = places_.find(picture.hash); place == places_.end()) {
    own.unknown.push_back(picture.hash);
    if (own.unknown.size() > ts::RepeatGuard::kMostRemembered) own.unknown.pop_front();
  } else if (ahead != nullptr) {
    own.reached = place->second;
    own.reached_at = now;
    kinship_.note_shared(leg, ahead->leg, picture);
  }
  return ahead != nullptr;
}

const Trail::Step* Trail::step_ahead(LocalTime now, size_t leg, const Picture& picture) const {
  if (const auto place = places_.find(picture.hash); place != places_.end()) {
    return place->second > legs_[leg].reached
               ? &steps_[steps_.size() - 1 - (count_ - place->second)]
               : nullptr;
  }
  const auto found = std::find_if(first_ahead_of(leg), steps_.end(), [&](const Step& step) {
    return lies_before(now, leg, picture, step);
  });
  return found == steps_.end() ? nullptr : &*found;
}

bool Trail::lies_before(LocalTime now, size_t leg, const Picture& picture, const Step& step) const {
  if (kinship_.are_strangers(leg, step.leg)) return false;
  // Any leg may have lower stamps than a clip that starts again, so only a known copy is behind.
  const bool is_copy = leg != step.leg && kinship_.are_kin(leg, step.leg);
  Duration room = step.is_usual && !is_copy ? 0s : step.room;
  if (is_copy && step.seam) {
    // A new run that hides in a stall is no older than the stall.
    room = step.seam->stall ? std::max(room, *step.seam->stall + Kinship::kMostLump) : kMemory;
    // One whose own stamps have run on since it was last on the trail is still in the old run.
    const Duration after = time_between(step.seam->last, picture);
    if (kinship_.leapt_at(leg) <= legs_[leg].reached_at && after > 0s && after < step.seam->silence)
      return true;
  }
  const Duration before = time_between(picture, step.picture);
  return before > 0s && before < room && before + (now - step.passed) < kMemory;
}

std::deque<Trail::Step>::const_iterator Trail::first_ahead_of(size_t leg) const {
  const std::uint64_t ahead = std::min(count_ - legs_[leg].reached, steps_.size());
  return steps_.end() - static_cast<std::ptrdiff_t>(ahead);
}

// A picture that has not passed is not enough, since the faster leg may have lost that one.
bool Trail::has_caught_up_beside(size_t leg, size_t other) const {
  const Leg& own = legs_[leg];
  if (!own.trailed || kinship_.are_kin(*own.trailed, other) || kinship_.are_kin(leg, other))
    return false;
  return std::all_of(first_ahead_of(leg), steps_.end(), [&](const Step& step) {
    return !kinship_.are_kin(*own.trailed, step.leg) || time_between(step.picture, own.last) > 0s;
  });
}

std::optional<LegChange> Trail::change_to(size_t leg) const {
  if (steps_.empty() || steps_.back().leg == leg) return std::nullopt;
  return LegChange{kinship_.stream_of(steps_.back().leg), kinship_.stream_of(leg)};
}

void Trail::forget(LocalTime now) {
  while (!steps_.empty() && (steps_.front().passed < now - kMemory ||
                             steps_.size() > ts::RepeatGuard::kMostRemembered)) {
    const auto place = places_.find(steps_.front().picture.hash);
    if (place->second + steps_.size() == count_ + 1) places_.erase(place);
    steps_.pop_front();
  }
}

}  // namespace lockstep::io
