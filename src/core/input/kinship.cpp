#include "core/input/kinship.h"

#include <algorithm>
#include <utility>

namespace lockstep::io {
namespace {

/// More than a copy can lack in a row without leaving a hole, at 120 pictures a second.
constexpr size_t kDifferingToPart = 32;

}  // namespace

void Kinship::compare(LocalTime now, size_t leg, const LegPicture& picture) {
  Leg& own = legs_[leg];
  const Brought last = std::exchange(own.last, {now, picture});
  const Duration step = time_between(last.picture, picture);
  if (step < -kLeastHole) own.went_back_at = now;
  if (step < -kLeastHole ||
      (step != 0s && std::chrono::abs(step - (now - last.arrived)) > kMostLump)) {
    own.broke_at = now;
    if (std::chrono::abs(step) > kLeastHole) own.leapt_at = now;
  }
  own.brought.push_back({now, picture});
  const auto is_same = [&](const Brought& one) { return one.picture.hash == picture.hash; };
  const auto lies_between = [&](const Brought& one, const Brought& next) {
    return time_between(one.picture, picture) >= 0s && time_between(picture, next.picture) > 0s &&
           time_between(one.picture, next.picture) < kLeastHole && one.picture.stamp;
  };
  for (size_t other = 0; other < legs_.size(); ++other) {
    std::deque<Brought>& theirs = legs_[other].brought;
    while (!theirs.empty() && (theirs.front().arrived < now - ts::RepeatGuard::kMemory ||
                               theirs.size() > ts::RepeatGuard::kMostRemembered))
      theirs.pop_front();
    if (other == leg) continue;
    Pair& pair = pairs_[index_of(leg, other)];
    // Copies come to a restart one by one, and until they have forgotten the run before, one's new
    // pictures may bear the stamps of the other's old ones.
    const bool may_mix_runs =
        pair.relation == Relation::kKin &&
        now <= std::max(own.broke_at, legs_[other].broke_at) + ts::RepeatGuard::kMemory;
    if (may_mix_runs || std::ranges::any_of(theirs, is_same)) {
      pair.differing = 0;
    } else if (std::ranges::adjacent_find(theirs, lies_between) != theirs.end() &&
               ++pair.differing == kDifferingToPart) {
      pair = {.relation = Relation::kStrangers};
    }
  }
}

size_t Kinship::stream_of(size_t leg) const {
  size_t first = 0;
  while (!are_kin(first, leg)) ++first;
  return first;
}

void Kinship::note_shared(size_t one, size_t other, const LegPicture& shared) {
  Pair& pair = pairs_[index_of(one, other)];
  // Encoders of one make open alike, whatever they show, so it takes a second picture.
  if (!pair.first_shared) pair.first_shared = shared.hash;
  if (pair.first_shared != shared.hash) pair.relation = Relation::kKin;
}

}  // namespace lockstep::io
