#include "core/input/trail.h"

#include "core/ts/repeat_guard.h"

namespace lockstep::io {

void Trail::extend(LocalTime now, size_t leg, size_t picture) {
  steps_.push_back({now, picture});
  reached_[leg] = places_[picture] = ++count_;
}

bool Trail::follow(size_t leg, size_t picture) {
  const auto place = places_.find(picture);
  if (place == places_.end() || place->second <= reached_[leg]) return false;
  reached_[leg] = place->second;
  return true;
}

void Trail::forget(LocalTime now) {
  while (!steps_.empty() && (steps_.front().passed < now - ts::RepeatGuard::kMemory ||
                             steps_.size() > ts::RepeatGuard::kMostRemembered)) {
    const auto place = places_.find(steps_.front().picture);
    if (place->second + steps_.size() == count_ + 1) places_.erase(place);
    steps_.pop_front();
  }
}

}  // namespace lockstep::io
