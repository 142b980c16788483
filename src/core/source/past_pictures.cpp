#include "core/source/past_pictures.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/marks/numbering.h"

namespace lockstep {
namespace {

constexpr size_t kMostPictures = 2048;
/// Between the stamps of pictures that keep to no period.
constexpr Duration kLongestUnevenStep = 200ms;

size_t hash_of_head(ByteView bytes) { return ts::hash_of(bytes.first(ts::kPacketBytes)); }

/// Whether the stamps of two neighbours tell how far apart the encoder made them. A step that holds
/// more than one picture does only if those were counted as lost, and time has passed for them.
bool keeps_time(const PastPictures::Picture& before, const PastPictures::Picture& after,
                std::optional<ts::Ticks> period) {
  const ts::Ticks step = ts::ticks_between(before.stamp, after.stamp);
  if (!period) return std::chrono::abs(ts::to_duration(step)) <= kLongestUnevenStep;
  if (4 * std::abs(step - *period) < *period) return true;
  const std::int64_t lost = ts::pictures_between(step, *period);
  const Duration passed = after.capture - before.capture;
  return lost > 0 && std::cmp_less(lost, after.number - before.number) &&
         ts::to_duration(step) < passed + std::min(passed, kMostStray);
}

}  // namespace

bool PastPictures::Picture::is_remuxed_as(ByteView bytes) const {
  // A loss of other tracks' packets leaves the first one as it was, and changes the size.
  return hash_of_head(bytes) != head_hash ||
         (bytes.size() == size && ts::hash_of(bytes) != whole_hash);
}

void PastPictures::add(const Frame& frame, ByteView bytes, bool is_own) {
  const std::optional<ts::Ticks> stamp = ts::stamped(bytes, frame.traits.keyframe).stamp;
  if (!stamp) return;
  pictures_.insert(
      std::ranges::upper_bound(pictures_, frame.capture, {}, &Picture::capture),
      {frame.number, frame.capture, frame.encoder, *stamp, hash_of_head(bytes), ts::hash_of(bytes),
       ts::content_hash(bytes), bytes.size(), frame.traits.is_flawed(), is_own});
  while (pictures_.size() > kMostPictures ||
         pictures_.front().capture < pictures_.back().capture - kept_for_) {
    pictures_.pop_front();
  }
}

const PastPictures::Picture* PastPictures::find(const ts::Stamped& frame) const {
  if (!frame.stamp) return nullptr;
  const auto newest_first = std::views::reverse(pictures_);
  const auto found =
      std::ranges::find(newest_first, ts::content_hash(frame.bytes), &Picture::content_hash);
  return found == newest_first.end() ? nullptr : &*found;
}

const PastPictures::Picture* PastPictures::first_of_others() const {
  if (pictures_.empty() || pictures_.back().is_own) return nullptr;
  return &*std::ranges::find_if(pictures_, [&](const Picture& picture) {
    return !picture.is_own && picture.encoder == pictures_.back().encoder;
  });
}

bool PastPictures::has_whole_at(const ts::Stamped& frame, std::optional<ts::Ticks> period) const {
  const std::optional<ts::Ticks> stamp = frame.stamp;
  const Picture* first = first_of_others();
  if (!stamp || first == nullptr || ts::ticks_between(first->stamp, *stamp) < 0 ||
      ts::ticks_between(*stamp, pictures_.back().stamp) < 0) {
    return false;
  }
  // Another encoder's stamps may fall between ours.
  const Duration reach = period ? ts::to_duration(*period) * 2 / 3 : kSameMoment;
  return std::ranges::any_of(pictures_, [&](const Picture& picture) {
    return !picture.is_own && !picture.is_flawed && picture.encoder == first->encoder &&
           std::chrono::abs(ts::to_duration(ts::ticks_between(picture.stamp, *stamp))) < reach;
  });
}

bool PastPictures::was_cut_over_from_own(std::optional<ts::Ticks> period) const {
  const Picture* first = first_of_others();
  const auto newest_first = std::views::reverse(pictures_);
  const auto own = std::ranges::find(newest_first, true, &Picture::is_own);
  if (!period || first == nullptr || own == newest_first.end() || own->encoder == first->encoder)
    return false;
  const auto numbers = static_cast<std::int64_t>(first->number - own->number);
  return ts::to_duration(ts::ticks_between(own->stamp, first->stamp) - (numbers * *period)) >
         kMostStray;
}

bool PastPictures::covers(const ts::Stamped& frame) const {
  const std::optional<ts::Ticks> stamp = frame.stamp;
  const auto lies_between = [&](const Picture& before, const Picture& after) {
    // After a step back, sound that is still to come has its stamps among older ones. Only a hole
    // there could be its place.
    const bool has_hole = after.number != before.number + 1 || before.is_flawed || after.is_flawed;
    if (!has_hole && !ts::picture_stamp(frame.bytes) &&
        ts::ticks_between(pictures_.back().stamp, *stamp) > 0) {
      return false;
    }
    const Duration step = ts::to_duration(ts::ticks_between(before.stamp, after.stamp));
    const Duration into = ts::to_duration(ts::ticks_between(before.stamp, *stamp));
    // Stamps that run ahead of the clock have jumped, and hold no pictures.
    return into > 0s && into < step && step < after.capture - before.capture + kLongestHoldUp;
  };
  return stamp && (std::ranges::find(pictures_, hash_of_head(frame.bytes), &Picture::head_hash) !=
                       pictures_.end() ||
                   std::ranges::adjacent_find(pictures_, lies_between) != pictures_.end());
}

bool PastPictures::may_precede(const ts::Stamped& frame) const {
  const std::optional<ts::Ticks> stamp = frame.stamp;
  const Picture* first = first_of_others();
  if (!stamp || first == nullptr) return false;
  const Duration behind = ts::to_duration(ts::ticks_between(*stamp, pictures_.back().stamp));
  return ts::ticks_between(*stamp, first->stamp) > 0 && behind > 0s && behind < kMostInputLag;
}

bool PastPictures::may_follow(const ts::Stamped& frame) const {
  const std::optional<ts::Ticks> stamp = frame.stamp;
  if (!stamp || pictures_.empty()) return false;
  const Duration ahead = ts::to_duration(ts::ticks_between(pictures_.back().stamp, *stamp));
  return ahead > 0s && ahead < kMostInputLag;
}

std::optional<FeedTime> PastPictures::earliest_for(const Frame& next, ByteView bytes,
                                                   std::optional<ts::Ticks> period) const {
  const std::optional<ts::Ticks> stamp = ts::stamped(bytes, next.traits.keyframe).stamp;
  if (!stamp) return std::nullopt;
  std::optional<FeedTime> earliest;
  Picture after{.number = next.number, .capture = next.capture, .stamp = *stamp};
  for (const Picture& picture : std::views::reverse(pictures_)) {
    // A new epoch may go back for pictures that the last has numbered.
    if (picture.number >= after.number) continue;
    if (!keeps_time(picture, std::exchange(after, picture), period)) break;
    const FeedTime capture =
        picture.capture + ts::to_duration(ts::ticks_between(picture.stamp, *stamp));
    if (std::chrono::abs(capture - next.capture) < kMostStray)
      earliest = std::min(earliest.value_or(capture), capture);
  }
  return earliest;
}

}  // namespace lockstep
