#include "core/hls/marker.h"

#include <algorithm>
#include <limits>

#include "core/base/codec.h"

namespace lockstep {
namespace {

// Under a second, so that a one-second group of pictures is one segment in spite of jitter.
constexpr Duration kShortestSegment = 900ms;
constexpr std::chrono::seconds kShortestTarget = 2s;
// HLS allows 85% of the part target.
constexpr Duration kShortestPart = 180ms;
// A longer silence between two frames counts as a discontinuity.
constexpr Duration kLongestStep = 1500ms;

template <class Number>
Number saturated(std::int64_t value) {
  return static_cast<Number>(std::clamp<std::int64_t>(value, std::numeric_limits<Number>::min(),
                                                      std::numeric_limits<Number>::max()));
}

std::int64_t whole_ms(Duration span) { return std::chrono::round<Milliseconds>(span).count(); }

}  // namespace

Bytes Marker::mark(const Frame& frame) {
  tables_.add(frame.bytes);
  const Stamps stamps = stamps_of(frame);
  const Duration step = previous_ ? step_between(*previous_, stamps) : 0ns;
  if (earlier_run_) {
    continue_earlier_run(frame);
  } else if (previous_ && (frame.traits.discontinuity || breaks_between(*previous_, stamps) ||
                           (frame.traits.keyframe && tracks_changed()))) {
    start_afresh();
  } else if (previous_) {
    position_ += step;
    last_step_ = step;
    marks_.frame_in_part = saturated<std::uint8_t>(marks_.frame_in_part + 1);
    if (!marks_.lead_in()) extend_segment(frame, step);
  }
  if (marks_.lead_in()) extend_lead_in(frame);
  previous_ = stamps;

  marks_.date_offset_ms = saturated<std::int16_t>((date_of(frame) - segment_date_).count());
  return marks_.opens_segment() ? encode(marks_, tables_.mark()) : encode(marks_);
}

void Marker::resume(const Frame& newest) {
  if (const auto marks = decode<Marks>(newest.marks)) earlier_run_ = {*marks, newest.capture};
}

Marker::Stamps Marker::stamps_of(const Frame& frame) {
  Stamps stamps{frame.epoch, frame.capture};
  if (frame.bytes.size() >= ts::kPacketBytes) {
    const auto start = ts::pes_start(ts::Packet(frame.bytes));
    if (start && start->is_video()) stamps.dts = start->dts;
  }
  return stamps;
}

// Players count in the stream's own time, while capture times follow the encoder's uneven output.
Duration Marker::step_between(const Stamps& earlier, const Stamps& later) {
  if (earlier.dts && later.dts) {
    const Duration step = ts::to_duration(ts::ticks_between(*earlier.dts, *later.dts));
    if (step > 0ns) return step;
  }
  return std::max(later.capture - earlier.capture, 0ns);
}

bool Marker::breaks_between(const Stamps& earlier, const Stamps& later) {
  // A restarted encoder sends tables before its first picture, and they must not make a part.
  const Duration longest = earlier.dts && !later.dts ? kPartTarget : kLongestStep;
  return later.epoch != earlier.epoch || step_between(earlier, later) > longest;
}

bool Marker::tracks_changed() const {
  const std::vector<ts::Stream> tracks = tables_.tracks();
  return !tracks.empty() && !tracks_.empty() && !std::ranges::is_permutation(tracks, tracks_);
}

void Marker::continue_earlier_run(const Frame& frame) {
  const Marks& earlier = earlier_run_->marks;
  // Leave out every number that the earlier run can have reached since that frame.
  const Duration unseen = std::max(frame.capture - earlier_run_->capture, 0ns);
  const auto reached =
      static_cast<std::uint32_t>(earlier.segment + 1 + (unseen / kShortestSegment));
  marks_ = {.segment = std::max(marks_.segment, reached) + 1,
            .discontinuities = std::max(marks_.discontinuities, earlier.discontinuities) + 1,
            .target_seconds = earlier.target_seconds,
            .part = Marks::kLeadIn};
  position_ = {};
  earlier_run_.reset();
}

void Marker::start_afresh() {
  if (!marks_.lead_in()) {
    // Nothing says how long the last frame before a break lasted, so it counts as the one before.
    position_ += last_step_;
    // One break says nothing of the groups' length, but a looped clip may never finish a group.
    if (marks_.discontinuities > 0) choose_target();
    end_segment();
    ++marks_.discontinuities;
    marks_.segments_since_discontinuity = 0;
  }
  tracks_.clear();
  marks_.part = Marks::kLeadIn;
  marks_.frame_in_part = 0;
  position_ = {};
}

void Marker::extend_lead_in(const Frame& frame) {
  if (frame.traits.keyframe || position_ >= kLongestGroup) open_segment(frame);
}

void Marker::extend_segment(const Frame& frame, Duration step) {
  const Duration expected_end = position_ + step;
  const bool at_keyframe =
      frame.traits.keyframe && (position_ >= kShortestSegment || !opened_at_keyframe_);
  if (at_keyframe || expected_end > longest_segment() || marks_.part + 1 == Marks::kLeadIn) {
    choose_target();
    end_segment();
    open_segment(frame);
  } else if ((expected_end - part_start_ > kPartTarget &&
              position_ - part_start_ >= kShortestPart) ||
             marks_.frame_in_part == std::numeric_limits<std::uint8_t>::max()) {
    ++marks_.part;
    marks_.frame_in_part = 0;
    part_start_ = position_;
    marks_.part_start_ms = saturated<std::uint16_t>(whole_ms(position_));
  }
}

// A playlist may never change its target, so none is served until this is known.
void Marker::choose_target() {
  if (marks_.target_seconds != 0) return;
  const auto needed = std::chrono::ceil<std::chrono::seconds>(position_ - (kOverTarget / 2));
  marks_.target_seconds =
      static_cast<std::uint8_t>(std::clamp(needed, kShortestTarget, kLongestGroup).count());
}

void Marker::end_segment() {
  ++marks_.segment;
  marks_.segments_since_discontinuity =
      saturated<std::uint8_t>(marks_.segments_since_discontinuity + 1);
  marks_.previous_segment_parts = marks_.part + 1;
  marks_.previous_segment_ms =
      saturated<std::uint16_t>(whole_ms(std::min(position_, longest_segment())));
}

void Marker::open_segment(const Frame& frame) {
  marks_.part = 0;
  marks_.frame_in_part = 0;
  marks_.part_start_ms = 0;
  position_ = part_start_ = {};
  segment_date_ = date_of(frame);
  opened_at_keyframe_ = frame.traits.keyframe;
  if (opened_at_keyframe_) tracks_ = tables_.tracks();
}

Duration Marker::longest_segment() const {
  const std::chrono::seconds target{marks_.target_seconds};
  return (target == 0s ? kLongestGroup : target) + kOverTarget;
}

}  // namespace lockstep
