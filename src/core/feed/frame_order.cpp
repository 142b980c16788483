#include "core/feed/frame_order.h"

#include <algorithm>
#include <ranges>

#include "core/marks/numbering.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// Nine minutes at 60 frames a second, in 1 MB.
constexpr size_t kMostPictures = 32'768;
constexpr size_t kMostEpochs = 8;
/// Stamps go back by less where B-frames come without a DTS.
constexpr Duration kLeastFall = 500ms;
/// Two sources' positions for one picture differ by less, even after a guess.
constexpr Duration kMostStray = 1s;
/// Where pictures have no stamps, positions move only with the PCR.
constexpr Duration kLongestPcrStep = 100ms;

bool is_same_picture(const Frame& one, const Frame& other) {
  if (one.digest == other.digest) return ts::has_content(one.bytes);
  return one.traits.keyframe && other.traits.keyframe &&
         ts::is_same_picture(one.bytes, other.bytes);
}

bool is_next(const Frame& from, const Frame& to) { return to.follows(short_digest(from.digest)); }

}  // namespace

// A keyframe is known whichever muxer has packed it. Any other picture may be the same from two
// encoders, if nothing moves in it, so it goes by all its bytes.
std::optional<std::uint64_t> FrameOrder::hash_of(const Frame& frame) const {
  if (frame.traits.damaged || !ts::has_content(frame.bytes) || is_slate(frame)) return std::nullopt;
  if (!frame.traits.keyframe) return short_digest(frame.digest);
  const auto made = keyframes_.find(frame.digest);
  return made != keyframes_.end() ? made->second : ts::content_hash(frame.bytes);
}

FrameOrder::Place FrameOrder::place_by_run(const Frame& frame) const {
  for (const auto& [epoch, place] : std::views::reverse(places_)) {
    if (epoch != frame.epoch && place.run == frame.run)
      return {.run = frame.run, .origin = place.origin, .shift = place.shift};
  }
  return {.run = frame.run, .origin = frame.epoch};
}

FrameOrder::Place FrameOrder::place_of(const Frame& frame) const {
  const auto place = places_.find(frame.epoch);
  return place != places_.end() ? place->second : place_by_run(frame);
}

FrameOrder::Position FrameOrder::position_of(const Frame& frame) const {
  const Position shift = place_of(frame).shift;
  return {frame.stamp + shift.stamp, frame.number + shift.number};
}

std::optional<StreamTime> FrameOrder::distance(const Frame& from, const Frame& to) const {
  const Place place = place_of(to);
  if (place.origin != place_of(from).origin) return std::nullopt;
  const StreamTime apart = stamps_apart(position_of(from).stamp, position_of(to).stamp);
  // A source that has restarted on a timeline of its own can only guess its position. The encoder's
  // own stamps are better then, as long as they keep time.
  const Duration step = ts::to_duration(ts::stamp_step(from.bytes, to.bytes).value_or(0));
  if (!place.first_repeat && step > 0s &&
      std::chrono::abs(step - (to.capture - from.capture)) < kMostStray &&
      std::chrono::abs(step - apart) > kMostStray)
    return std::chrono::round<StreamTime>(std::min<Duration>(step, 1h));
  // Without an equal picture to bear it out, no position may keep an edge dark for longer.
  if (!place.first_repeat && apart < -(kMostInputLag + kMostStray)) return std::nullopt;
  return apart;
}

Step FrameOrder::step(const Frame& from, const Frame& to) const {
  const bool has_one_signer = from.epoch == to.epoch && from.is_spare == to.is_spare;
  if (has_one_signer || is_next(from, to)) return Step::kOnward;
  const std::optional<StreamTime> apart = distance(from, to);
  if (!apart) return Step::kCut;
  // Parted sources each time a loop's seam, so their positions for one picture can differ a little.
  if (std::chrono::abs(*apart) < kSameMoment && (is_same_picture(from, to) || is_next(to, from)))
    return Step::kBack;
  if (*apart != 0s) return *apart > 0s ? Step::kOnward : Step::kBack;
  const bool is_later =
      static_cast<std::int64_t>(position_of(to).number - position_of(from).number) > 0;
  // A stream that idles may have the same bytes twice in a row, but one epoch's numbers tell that.
  const bool is_copy =
      is_same_picture(from, to) || (from.digest == to.digest && from.epoch != to.epoch);
  return is_later && !is_copy ? Step::kOnward : Step::kBack;
}

bool FrameOrder::may_be_replay(const Frame& frame) const { return place_of(frame).may_be_replay; }

bool FrameOrder::is_looping() const {
  return !pictures_.empty() &&
         std::ranges::count(pictures_, pictures_.back().hash, &Picture::hash) > 1;
}

void FrameOrder::place_at(const Frame& frame, Epoch origin, Position position) {
  Place& place = places_[frame.epoch];
  place.run = frame.run;
  place.origin = origin;
  place.shift = {position.stamp - frame.stamp, position.number - frame.number};
}

void FrameOrder::note_arrival(const Frame& frame, const Frames& waiting) {
  places_.try_emplace(frame.epoch, place_of(frame));
  if (places_.size() > kMostEpochs) places_.erase(places_.begin());
  if (frame.traits.discontinuity) restart_ = frame;
  // Those of frames that were never released would pile up.
  if (keyframes_.size() > 2 * waiting.size()) keyframes_.clear();
  if (frame.traits.keyframe) keyframes_[frame.digest] = ts::content_hash(frame.bytes);
  if (!last_ || frame.epoch <= last_->epoch) return;
  const std::optional<std::uint64_t> hash = hash_of(frame);
  if (!hash || is_looping()) return;
  for (const FramePtr& other : waiting | std::views::values) {
    if (other->epoch == last_->epoch && is_same_picture(*other, frame))
      return place_by_repeat(frame, {*hash, position_of(*other), since_restart_});
  }
  const auto picture = std::ranges::find(pictures_, *hash, &Picture::hash);
  // One that has played twice is a loop's, and shows no round.
  if (std::ranges::count(picture, pictures_.end(), *hash, &Picture::hash) == 1)
    place_by_repeat(frame, *picture);
}

// An encoder that restarts with a clip repeats pictures too, but only from its beginning.
void FrameOrder::place_by_repeat(const Frame& frame, const Picture& picture) {
  Place& place = places_.try_emplace(frame.epoch, place_of(frame)).first->second;
  const Epoch origin = place_of(*last_).origin;
  const bool has_same_run = place.origin == origin;
  const bool is_as_signed =
      has_same_run &&
      std::chrono::abs(stamps_apart(picture.position.stamp, position_of(frame).stamp)) < kMostStray;
  if (place.loops) return;
  if (place.first_repeat && place.first_repeat->second == picture.hash &&
      place.first_repeat->first != frame.number) {
    place = place_by_run(frame);
    place.loops = true;
    return;
  }
  // The lead may pass again before a lagging run has come to where this edge is.
  const bool is_run_behind = std::ranges::any_of(places_, [&](const auto& other) {
    return other.first > last_->epoch && other.second.run == frame.run &&
           other.second.first_repeat && !other.second.may_be_replay;
  });
  // An edge that has followed a lagging source is further back than the capture times say.
  const Duration ahead =
      std::max(frame.capture - last_->capture,
               std::chrono::round<Duration>(distance(*last_, frame).value_or(0s)));
  if (!place.first_repeat && !is_as_signed && !is_run_behind &&
      picture.since_restart < ahead + kMostStray) {
    // Just after a restart, an input that lags may be going through that same restart late.
    if (has_same_run || !has_seen_restart_ || since_restart_ >= kMostInputLag) return;
    place.may_be_replay = true;
  }
  if (!place.first_repeat) place.first_repeat = {frame.number, picture.hash};
  place_at(frame, origin, picture.position);
}

void FrameOrder::note_released(const FramePtr& frame, const Frames& waiting) {
  if (last_ && is_next(*last_, *frame) && !distance(*last_, *frame)) {
    const Position last = position_of(*last_);
    place_at(*frame, place_of(*last_).origin,
             {last.stamp + period_.value_or(0s).count(), last.number + 1});
  }
  if (last_ && !distance(*last_, *frame)) {
    pictures_.clear();
    last_stamp_.reset();
    since_restart_ = {};
    has_seen_restart_ = false;
  } else if (last_) {
    since_restart_ += std::chrono::round<Duration>(*distance(*last_, *frame));
  }
  if (const std::optional<ts::Ticks> stamp = ts::stamped(*frame).stamp) {
    const ts::Ticks step = ts::ticks_between(last_stamp_.value_or(*stamp), *stamp);
    last_stamp_ = stamp;
    if (ts::to_duration(step) <= -kLeastFall) {
      since_restart_ = {};
      has_seen_restart_ = true;
    }
  }
  if (frame->traits.discontinuity) {
    period_.reset();
  } else if (last_ && frame->number == last_->number + 1 &&
             ts::stamp_step(last_->bytes, frame->bytes) > 0) {
    const StreamTime step = stamps_apart(last_->stamp, frame->stamp);
    if (step > 0s) period_ = std::min(step, period_.value_or(step));
  }
  last_ = frame;

  const std::optional<std::uint64_t> hash = hash_of(*frame);
  keyframes_.erase(frame->digest);
  if (!hash) return;
  if (pictures_.size() == kMostPictures) pictures_.pop_front();
  pictures_.push_back({*hash, position_of(*frame), since_restart_});
  if (places_.upper_bound(frame->epoch) == places_.end()) return;
  for (const FramePtr& other : waiting | std::views::values) {
    if (other->epoch > frame->epoch && is_same_picture(*other, *frame) && !is_looping())
      place_by_repeat(*other, pictures_.back());
  }
}

FrameOrder::Between FrameOrder::pictures_before(const Frame& frame) const {
  const Frame& last = *last_;
  const bool counts_on =
      period_ && frame.run == last.run && frame.number == last.number + 1 &&
      frame.first_datagram == last.first_datagram + datagrams_for(last.bytes.size());
  if (counts_on || is_next(last, frame)) return {};
  const auto fitting = [](Duration hole, Duration period) -> FrameNumber {
    return hole >= kSameMoment ? (hole + (period / 2)) / std::max<Duration>(period, 1us) : 0;
  };
  const Duration elapsed = frame.capture - last.capture;
  const std::optional<StreamTime> apart = distance(last, frame);
  const Duration along = apart > 0s ? std::chrono::round<Duration>(*apart) : elapsed;

  Between between;
  if (apart >= 0s && period_) {
    // An encoder's bursts crowd the capture times together, and leave the positions as they are.
    const auto period = std::chrono::round<Duration>(*period_);
    between.least = between.most = *apart > 0s ? fitting(along - period, period) : 0;
  } else {
    // A span takes in any pause or loss after its frame, so the shorter is nearer to one picture.
    const Duration span = std::min(last.traits.span, frame.traits.span);
    between.most = fitting(std::clamp(elapsed, along, along + kLongestPcrStep), span) +
                   frame.traits.lost_before;
    if (frame.traits.span > 0ns)
      between.least = fitting(std::min(elapsed, along) - last.traits.span, frame.traits.span);
    // After a cut the input may be a slower one, whose pause holds fewer pictures.
    if (!apart) between.least = std::min<FrameNumber>(between.least, 1);
  }
  // Positions run on through the encoder's own restart or pause, which holds no pictures.
  const std::optional<ts::Ticks> step = ts::stamp_step(last.bytes, frame.bytes);
  if (apart && step && (*step <= 0 || ts::to_duration(*step) >= elapsed + kLongestHoldUp)) {
    const bool is_counted = restart_ && restart_->epoch == frame.epoch &&
                            restart_->number < frame.number && restart_->capture > last.capture;
    between.least = is_counted ? frame.number - restart_->number : 0;
    between.most = std::max(between.most, between.least);
  }
  // A source that has restarted in a split may have guessed its positions, on an input that lags.
  if (apart && period_ && step && !frame.traits.discontinuity &&
      ts::to_duration(*step) < elapsed + kMostInputLag + kMostStray) {
    const auto period = std::chrono::round<Duration>(*period_);
    between.most = std::max(between.most, fitting(ts::to_duration(*step) - period, period));
  }
  return between;
}

}  // namespace lockstep
