#include "core/feed/played_pictures.h"

#include <algorithm>
#include <ranges>

#include "core/base/codec.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// Nine minutes at 60 frames a second, in 512 kB.
constexpr size_t kMostPictures = 32'768;
/// Stamps go back by less where B-frames come without a DTS.
constexpr Duration kLeastFall = 500ms;
/// By so much a picture can come sooner than its stamp says.
constexpr Duration kMostStray = 1s;
/// With no equal bytes to show it, stamps that are further back are not taken for the same run's.
constexpr Duration kLongestLagByStamps = 10s;

/// A keyframe is known whichever muxer has packed it, and the stamps then tell of those after it.
/// Any other picture may be the same from two encoders, if nothing moves in it.
std::uint64_t short_digest(const Frame& frame) {
  return frame.traits.keyframe ? ts::content_hash(frame.bytes)
                               : Reader(frame.digest).take<std::uint64_t>();
}

bool is_copy(const Frame& one, const Frame& other) {
  return one.digest == other.digest ||
         (one.traits.keyframe && ts::is_same_picture(one.bytes, other.bytes));
}

}  // namespace

std::optional<PlayedPictures::Place> PlayedPictures::place_of(const Frame& frame) {
  const std::optional<ts::Ticks> stamp = ts::stamped(frame).stamp;
  if (!stamp) return std::nullopt;
  return Place{frame.epoch, frame.number, frame.encoder, frame.capture, *stamp};
}

void PlayedPictures::note_released(const Frame& frame,
                                   const std::map<FrameNumber, FramePtr>& waiting) {
  const std::optional<Place> place = place_of(frame);
  if (!place) return;
  Picture picture{short_digest(frame), 0s};
  if (last_ && last_->encoder == frame.encoder) {
    const Duration step = ts::to_duration(ts::ticks_between(last_->stamp, place->stamp));
    if (step > -kLeastFall) picture.into_run = pictures_.back().into_run + step;
    run_follows_restart_ |= step <= -kLeastFall;
  } else {
    run_follows_restart_ = false;
  }
  if (last_ && last_->encoder != frame.encoder && !has_same_encoder(frame)) pictures_.clear();
  last_ = place;
  if (pictures_.size() == kMostPictures) pictures_.pop_front();
  pictures_.push_back(picture);

  again_.erase(again_.begin(), again_.upper_bound(frame.epoch));
  first_again_.erase(first_again_.begin(), first_again_.upper_bound(frame.epoch));
  for (const FramePtr& other : waiting | std::views::values) {
    if (other->epoch > frame.epoch && is_copy(*other, frame)) note_match(*other, picture);
  }
}

void PlayedPictures::note_waiting(const Frame& frame) {
  if (!last_ || frame.epoch <= last_->epoch) return;
  const auto found = std::ranges::find(pictures_, short_digest(frame), &Picture::digest);
  // A feed that was repeating itself already has every picture again in its next round.
  if (found != pictures_.end() && !repeats_itself()) note_match(frame, *found);
}

void PlayedPictures::note_match(const Frame& frame, const Picture& picture) {
  const std::optional<Place> place = place_of(frame);
  // An input that has been shown to lag goes through the encoder's restarts late too.
  const bool lags = !again_.empty() || has_just_restarted();
  if (!place || (!lags && may_have_restarted(frame, picture.into_run))) return;
  const auto [first, is_first] =
      first_again_.try_emplace(frame.epoch, frame.number, picture.digest);
  if (!is_first && first->second.second == picture.digest && first->second.first != frame.number)
    again_.erase(frame.epoch);
  if (!is_first && !again_.contains(frame.epoch)) return;
  Place& furthest = again_.try_emplace(frame.epoch, *place).first->second;
  if (frame.number > furthest.number) furthest = *place;
}

bool PlayedPictures::may_have_restarted(const Frame& frame, Duration into_run) const {
  return into_run < frame.capture - last_.value().capture + kMostStray;
}

bool PlayedPictures::has_just_restarted() const {
  return run_follows_restart_ && pictures_.back().into_run < kLongestLagByStamps &&
         !repeats_itself();
}

bool PlayedPictures::repeats_itself() const {
  return std::ranges::count(pictures_, pictures_.back().digest, &Picture::digest) > 1;
}

bool PlayedPictures::is_behind(const Frame& frame) const {
  if (!last_ || frame.epoch <= last_->epoch) return false;
  const auto again = again_.find(frame.epoch);
  if (again != again_.end() && frame.number <= again->second.number) return true;

  // Those that this edge missed have only their stamps to tell.
  const std::optional<ts::Ticks> stamp = ts::stamped(frame).stamp;
  if (!stamp || ts::ticks_between(*stamp, last_->stamp) < 0) return false;
  if (again != again_.end()) return ts::ticks_between(again->second.stamp, *stamp) > 0;
  const Duration behind = ts::to_duration(ts::ticks_between(*stamp, last_->stamp));
  return frame.encoder == last_->encoder && behind < kLongestLagByStamps &&
         !may_have_restarted(frame, pictures_.back().into_run - behind);
}

}  // namespace lockstep
