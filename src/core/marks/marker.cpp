#include "core/marks/marker.h"

#include <algorithm>
#include <array>
#include <limits>

#include "core/base/codec.h"
#include "core/base/random.h"
#include "core/ts/tables.h"

namespace lockstep {
namespace {

// Under a second, so that a one-second group of pictures is one segment in spite of jitter.
constexpr StreamTime kShortestSegment = 900ms;
constexpr std::chrono::seconds kShortestTarget = 2s;
/// A longer silence of every track counts as a discontinuity.
constexpr StreamTime kLongestStep = 1500ms;
/// Whole frames at 25, 30, 50 and 60 fps; at 29.97 and 59.94; at 24 and 48; and at 23.976.
constexpr std::array kPartLengths{kUsualPartLength, StreamTime{18'018}, StreamTime{18'750},
                                  StreamTime{18'769}};
/// More segments than a leader makes in a day.
constexpr std::uint64_t kOutOfReach = 100'000;
/// Epochs rise by about a billion, and some players keep a sequence number in 31 bits.
constexpr std::uint64_t kEpochsInNumber = 1000;
constexpr ts::Ticks kTicksInDts = ts::kTicksPerSecond / StreamTime::period::den;

template <class Number>
Number saturated(std::int64_t value) {
  return static_cast<Number>(std::clamp<std::int64_t>(value, std::numeric_limits<Number>::min(),
                                                      std::numeric_limits<Number>::max()));
}

StreamTime to_step(Duration span) {
  return std::chrono::round<StreamTime>(std::clamp<Duration>(span, -1h, 1h));
}

/// As the tables in the frame's opening give it.
ts::Program program_of(const Frame& frame) {
  ts::Tables tables;
  ts::for_each_packet(frame.opening, [&](const ts::Packet& packet) { tables.add(packet); });
  const ts::Program* program = tables.main_program();
  return program != nullptr ? *program : ts::Program{};
}

/// Of the picture with which the frame starts, if it does.
std::optional<std::uint32_t> dts_of(const Frame& frame) {
  if (frame.bytes.size() < ts::kPacketBytes) return std::nullopt;
  const ts::Packet first(frame.bytes);
  const auto start = ts::pes_start(first);
  if (!start || !start->dts) return std::nullopt;
  // Only the tables tell AV1's PES packets from AC-3's.
  if (!start->is_video() && program_of(frame).video().value_or(ts::Stream{}).pid != first.pid()) {
    return std::nullopt;
  }
  return static_cast<std::uint32_t>(*start->dts / kTicksInDts);
}

std::optional<ts::Ticks> first_pcr_of(const Frame& frame) {
  std::optional<ts::Ticks> pcr;
  ts::for_each_packet(frame.bytes, [&](const ts::Packet& packet) {
    if (!pcr) pcr = packet.pcr();
  });
  return pcr;
}

bool starts_any_pes(const Frame& frame) {
  bool found = false;
  ts::for_each_packet(frame.bytes, [&](const ts::Packet& packet) {
    found = found || ts::pes_start(packet).has_value();
  });
  return found;
}

std::uint16_t tracks_of(const Frame& frame) {
  const std::vector<ts::Stream> streams = program_of(frame).streams;
  if (streams.empty()) return 0;
  // A sum, since their order in the table means nothing.
  std::uint64_t sum = 0;
  for (const ts::Stream& stream : streams) sum += mix((stream.pid << 8U) | stream.type);
  return std::max<std::uint16_t>(sum, 1);
}

/// The first packet holds the time stamps.
SegmentTag tag_of_segment_at(const Frame& frame) {
  const std::string_view first_packet = text_of(frame.bytes).substr(0, ts::kPacketBytes);
  return static_cast<SegmentTag>(mix(stable_hash(text_of(frame.opening))) ^
                                 stable_hash(first_packet));
}

StreamTime part_length_for(StreamTime step) {
  return std::ranges::min(kPartLengths, {}, [step](StreamTime length) {
    return std::min(length % step, step - (length % step));
  });
}

}  // namespace

void Marker::mark(Frame& frame) {
  if (can_carry_on_with(frame)) {
    carry_on(frame);
  } else {
    take_fresh_numbers(frame.epoch);
  }
  if (!marks_.in_segment() && (frame.traits.keyframe || marks_.position >= kLongestGroup)) {
    open_segment(frame);
  }
  if (const auto dts = dts_of(frame); dts && !marks_.first_dts) {
    marks_.first_dts = *dts - marks_.position.count();
  }
  marks_.date_offset_ms = saturated<std::int16_t>((date_of(frame) - segment_date_).count());
  frame.marks = encode(marks_);

  // Where every frame is a keyframe, as in audio, one opening in each segment is enough.
  const bool begins_group = frame.traits.keyframe && !(last_ && last_->traits.keyframe);
  if (!marks_.opens_segment() && !begins_group) frame.opening.clear();
  remember(frame);
}

void Marker::resume(const Frame& newest) {
  const std::optional<Marks> marks = marks_of(newest);
  if (!marks) return;
  marks_ = *marks;
  segment_date_ = date_of(newest) - Milliseconds{marks_.date_offset_ms};
  remember(newest);
}

void Marker::remember(const Frame& frame) {
  last_ = {frame.epoch, frame.number, frame.capture, frame.traits, first_pcr_of(frame)};
}

bool Marker::can_carry_on_with(const Frame& frame) const {
  return last_ && (frame.epoch == last_->epoch ||
                   (frame.number == last_->number + 1 && !frame.traits.discontinuity));
}

// Players count in the stream's own time, while capture times follow the encoder's uneven output.
StreamTime Marker::step_to(const Frame& frame) const {
  if (const auto dts = dts_of(frame); dts && marks_.first_dts) {
    const StreamTime step{
        static_cast<std::int32_t>(*dts - *marks_.first_dts - marks_.position.count())};
    return std::clamp<StreamTime>(step, -1h, 1h);
  }
  if (const auto pcr = first_pcr_of(frame); pcr && last_->pcr) {
    return to_step(ts::to_duration(ts::ticks_between(*last_->pcr, *pcr)));
  }
  // The tables that a muxer sends ahead of a picture, after a silence, take no time.
  if (marks_.first_dts && !starts_any_pes(frame)) return {};
  return to_step(frame.capture - last_->capture);
}

void Marker::take_fresh_numbers(Epoch epoch) {
  const std::uint64_t unreached = last_ ? marks_.segment + kOutOfReach : 0;
  marks_ = {.segment = std::max(epoch / kEpochsInNumber, unreached),
            .discontinuities = last_ ? marks_.discontinuities + 1 : 0,
            .target_seconds = marks_.target_seconds,
            // Edges list it as a gap, which gives the discontinuity something to follow.
            .previous = {.length = 1ms, .ends_at_discontinuity = last_.has_value()}};
}

void Marker::carry_on(const Frame& frame) {
  const StreamTime step = step_to(frame);
  const std::uint16_t tracks = frame.traits.keyframe ? tracks_of(frame) : 0;
  const bool tracks_changed = tracks != 0 && marks_.tracks != 0 && tracks != marks_.tracks;
  if (frame.traits.discontinuity || tracks_changed || step < -kLongestStep) {
    break_off();
  } else if (step > kLongestStep) {
    // A pause that lost nothing, as between two slides, needs no keyframe after it.
    const bool lost_nothing = marks_.in_segment() && !last_->traits.damaged &&
                              !frame.traits.damaged && frame.number == last_->number + 1;
    break_off();
    if (lost_nothing) open_segment(frame);
  } else if (marks_.in_segment()) {
    extend_segment(frame, std::max(step, StreamTime{}));
  } else {
    marks_.position = std::clamp<StreamTime>(marks_.position + step, 0s, kLongestGroup);
    marks_.frame_in_part = saturated<std::uint8_t>(marks_.frame_in_part + 1);
  }
}

void Marker::extend_segment(const Frame& frame, StreamTime step) {
  const size_t part = marks_.part();
  if (step > 0s) last_step_ = step;
  if (step > 0s && marks_.position == 0s) marks_.part_length = part_length_for(step);
  // Time stamps that stand still must not make a part without end.
  const bool part_is_full = marks_.frame_in_part + 1 == std::numeric_limits<std::uint8_t>::max();
  marks_.position += part_is_full ? std::max(step, marks_.part_length) : step;
  // A loss may have taken the head of the next part too, which another leader would have whole.
  const int lost_ahead = last_->traits.damaged || frame.number != last_->number + 1 ? 1 : 0;
  marks_.frame_in_part = marks_.part() == part ? marks_.frame_in_part + 1 : lost_ahead;

  const bool at_keyframe = frame.traits.keyframe && (marks_.position >= kShortestSegment ||
                                                     marks_.start != Marks::Start::kAtKeyframe);
  if (at_keyframe || marks_.position + step > longest_segment()) {
    choose_target();
    if (marks_.first_dts) *marks_.first_dts += marks_.position.count();
    end_segment(/*at_discontinuity=*/false);
    open_segment(frame);
  }
}

void Marker::break_off() {
  if (marks_.in_segment()) {
    // Nothing says how long the last frame before a break lasted, so it counts as the one before.
    marks_.position += last_step_;
    // One break says nothing of the groups' length, but a looped clip may never finish a group.
    if (marks_.discontinuities > 0) choose_target();
    end_segment(/*at_discontinuity=*/true);
    ++marks_.discontinuities;
  }
  marks_.start = Marks::Start::kAwaited;
  marks_.position = {};
  marks_.frame_in_part = 0;
  marks_.first_dts.reset();
  marks_.tracks = 0;
}

// A playlist may never change its target, so none is served until this is known.
void Marker::choose_target() {
  if (marks_.target_seconds != 0) return;
  const auto needed = std::chrono::ceil<std::chrono::seconds>(marks_.position - (kOverTarget / 2));
  marks_.target_seconds =
      static_cast<std::uint8_t>(std::clamp(needed, kShortestTarget, kLongestGroup).count());
}

void Marker::end_segment(bool at_discontinuity) {
  marks_.previous = {marks_.tag, std::min(marks_.position, longest_segment()), at_discontinuity};
  ++marks_.segment;
}

void Marker::open_segment(const Frame& frame) {
  const std::optional<std::uint32_t> dts = dts_of(frame);
  if (dts || !marks_.in_segment()) marks_.first_dts = dts;
  marks_.tag = tag_of_segment_at(frame);
  marks_.start = frame.traits.keyframe ? Marks::Start::kAtKeyframe : Marks::Start::kElsewhere;
  marks_.position = {};
  marks_.frame_in_part = 0;
  if (frame.traits.keyframe) marks_.tracks = tracks_of(frame);
  segment_date_ = date_of(frame);
}

StreamTime Marker::longest_segment() const {
  const std::chrono::seconds target{marks_.target_seconds};
  return (target == 0s ? kLongestGroup : target) + kOverTarget;
}

}  // namespace lockstep
