#include "core/input/trail.h"

#include <algorithm>

#include "core/ts/repeat_guard.h"

namespace lockstep::io {
namespace {

constexpr Duration kMemory = ts::RepeatGuard::kMemory;
/// B-frames without a DTS make shorter steps by habit.
constexpr Duration kLeastHole = 250ms;

/// 0 unless both have stamps.
Duration time_between(const Trail::Picture& from, const Trail::Picture& to) {
  return from.stamp && to.stamp ? ts::to_duration(ts::ticks_between(*from.stamp, *to.stamp)) : 0s;
}

}  // namespace

void Trail::extend(LocalTime now, size_t leg, const Picture& picture) {
  steps_.push_back({now, picture, leg, room_before(picture)});
  legs_[leg].reached = places_[picture.hash] = ++count_;
  for (size_t other = 0; other < legs_.size(); ++other) {
    if (other != leg && !shares_stream(other) &&
        std::ranges::count(legs_[other].unknown, picture.hash) > 0)
      relate(leg, other, picture);
  }
}

Duration Trail::room_before(const Picture& picture) const {
  if (steps_.empty()) return kMemory;
  const Duration step = time_between(steps_.back().picture, picture);
  const Duration usual =
      steps_.size() > 1 ? time_between(steps_.end()[-2].picture, steps_.back().picture) : 0s;
  return step > std::max(kLeastHole, usual * 3 / 2) && step <= kMemory ? step : 0s;
}

bool Trail::follow(LocalTime now, size_t leg, const Picture& picture) {
  Leg& own = legs_[leg];
  const auto place = places_.find(picture.hash);
  if (place == places_.end()) {
    own.unknown.push_back(picture.hash);
    if (own.unknown.size() > ts::RepeatGuard::kMostRemembered) own.unknown.pop_front();
    return has_room_ahead(now, own, picture);
  }
  if (place->second <= own.reached) return false;
  own.reached = place->second;
  relate(leg, steps_[steps_.size() - 1 - (count_ - place->second)].leg, picture);
  return true;
}

bool Trail::has_room_ahead(LocalTime now, const Leg& leg, const Picture& picture) const {
  const auto ahead = static_cast<std::ptrdiff_t>(std::min(count_ - leg.reached, steps_.size()));
  return std::any_of(steps_.end() - ahead, steps_.end(), [&](const Step& step) {
    const Duration before = time_between(picture, step.picture);
    const Duration lag = before + (now - step.passed);
    return before > 0s && before < step.room && lag < kMemory;
  });
}

void Trail::relate(size_t one, size_t other, const Picture& shared) {
  // Encoders of one make open alike, whatever they show, so it takes a second picture.
  const auto [low, high] = std::minmax(one, other);
  if (legs_[low].first_shared.try_emplace(high, shared.hash).first->second == shared.hash) return;
  legs_[one].kin.insert(other);
  legs_[other].kin.insert(one);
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
