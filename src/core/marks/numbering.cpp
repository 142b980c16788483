#include "core/marks/numbering.h"

#include <algorithm>
#include <array>
#include <utility>

#include "core/base/random.h"

namespace lockstep {
namespace {

using Start = Marks::Start;
using std::chrono::abs;

// Under a second, so that a one-second group of pictures is one segment in spite of jitter.
constexpr StreamTime kShortestSlot = 900ms;
constexpr std::chrono::seconds kShortestTarget = 2s;
/// A duration must round to no more than the playlist's target, and this leaves half of that room.
constexpr StreamTime kOverTarget = 245ms;
/// A longer silence of every track counts as a discontinuity.
constexpr StreamTime kLongestStep = 1500ms;
/// After such a silence no player is left to mind a change of the target duration.
constexpr StreamTime kPlayersGoneAfter = 1min;
/// Whole frames at 25, 30, 50 and 60 fps; at 29.97 and 59.94; at 24 and 48; and at 23.976.
constexpr std::array kPartLengths{kUsualPartLength, StreamTime{18'018}, StreamTime{18'750},
                                  StreamTime{18'769}};
/// More segments than a source makes in a day.
constexpr std::uint32_t kOutOfReach = 100'000;
/// Once in so many segments, slots that are twice too long are shortened.
constexpr std::uint32_t kReviewEvery = 8;
/// Only so that the count cannot overflow.
constexpr Duration kLongestFilled = 1000h;
/// What full datagrams save in the few frames that it takes to find that the rate varies.
constexpr std::uint64_t kMostGuessedPackets = 32 * kRtpPackets;

StreamTime to_step(Duration span) {
  return std::chrono::round<StreamTime>(std::clamp<Duration>(span, -2h, 2h));
}

StreamTime part_length_for(StreamTime step) {
  return std::ranges::min(kPartLengths, {}, [step](StreamTime length) {
    return step > 0s ? std::min(length % step, step - (length % step)) : length;
  });
}

/// A whole number of groups, so that regular keyframes fall on the slots' starts.
StreamTime slot_for(StreamTime group) {
  if (group <= 0s || group >= kLongestGroup) return kShortestSlot;
  return group * (((kShortestSlot - StreamTime{1}) / group) + 1);
}

std::uint8_t target_for(StreamTime length) {
  const auto needed = std::chrono::ceil<std::chrono::seconds>(length - kOverTarget);
  return static_cast<std::uint8_t>(std::clamp(needed, kShortestTarget, kLongestSegment).count());
}

/// Edges fill the pause before a frame, and the whole time of one that they skip as damaged.
std::uint64_t room_for(const FrameFacts& frame, const Marks::Pace& pace, FeedTime last_ended) {
  const auto packets_in = [&pace](Duration time) -> std::uint64_t {
    if (pace.packet_time == 0) return 0;
    // Whole datagrams, and no fewer than an edge sends whose clock runs fast.
    const double packets = 1.0005 * to_seconds(std::clamp<Duration>(time, 0s, kLongestFilled)) *
                           Marks::Pace::kUnitsInTick * ts::kTicksPerSecond / pace.packet_time;
    return (static_cast<std::uint64_t>(packets / kRtpPackets) + 1) * kRtpPackets;
  };
  const Duration pause = frame.capture - last_ended;
  const std::uint64_t room = pause > Marks::Pace::kFillerLag ? packets_in(pause) : 0;
  if (!frame.traits.damaged) return room;
  const std::uint64_t filled = packets_in(frame.traits.span);
  const std::uint64_t counted = frame.bytes / kRtpPayloadBytes * kRtpPackets;
  return room + filled - std::min(filled, counted);
}

}  // namespace

Numbering Numbering::starting_at(const FrameFacts& frame) {
  Numbering numbering;
  numbering.clock.stamp = frame.capture.time_since_epoch() / 1us * 9 / 100;
  numbering.is_guess = true;
  numbering.move_clock(frame, {});
  numbering.finish(frame);
  return numbering;
}

bool Numbering::advance(const FrameFacts& frame) {
  is_signed = false;
  counts.datagrams += datagrams_for(bytes);
  counts.packets += bytes / ts::kPacketBytes;
  if (!shortfall && (frame.may_be_short || pending == Break::kLoss)) shortfall = {last_step};
  pending = std::max(pending, frame.follows);

  bool has_lost = false;
  const std::optional<Step> step = step_to(frame);
  // Every source sees an encoder restart, but a sender that changes within a run is ours alone.
  if (!shortfall && pending == Break::kSeam && step &&
      (is_next_picture(step->length, last_step) ||
       (frame.traits.follows_hole && runs_on(frame, *step))))
    shortfall = {last_step};
  if (!step) {
    marks.step_by({});
  } else if (!runs_on(frame, *step)) {
    start_afresh(frame, *step);
  } else if (pending == Break::kNothing || is_next_picture(step->length, last_step)) {
    const StreamTime length = std::max(step->length, StreamTime{});
    if (length > 0s) last_step = length;
    if (grid.slot == 0s && marks.position == 0s) marks.part_length = part_length_for(length);
    move_clock(frame, length);
    marks.step_by(length);
    grid.group += length;
  } else {
    has_lost = true;
    const StreamTime lost =
        pending == Break::kOtherSource ? step->length : std::max(step->length, StreamTime{});
    // Going back leaves the counts too high, so they must be able to come down.
    is_guess |= lost <= 0s;
    move_clock(frame, lost);
    note_lost(lost);
    skip_loss(frame, lost);
  }
  if (step) pending = Break::kNothing;
  finish(frame);
  return has_lost;
}

Numbering Numbering::leap_to(const FrameFacts& frame) const {
  Numbering next = *this;
  next.pending = Break::kOtherSource;
  next.shortfall = {shortfall.value_or(Shortfall{}).time, /*is_known=*/true};
  const bool is_next = !next.advance(frame) && !next.is_guess && frame.has_time();
  if (is_next && !frame.traits.is_flawed()) next.shortfall = shortfall;
  return next;
}

void Numbering::note_lost(StreamTime time) {
  if (shortfall) shortfall->time = std::clamp<StreamTime>(shortfall->time + time, 0s, 1h);
}

// Players count in the stream's own time, while capture times follow the encoder's uneven output.
std::optional<Numbering::Step> Numbering::step_to(const FrameFacts& frame) const {
  const auto by = [this](std::uint32_t stamp, std::uint32_t lead) {
    return Step{std::clamp<StreamTime>(stamps_apart(clock.stamp + lead, stamp), -3h, 3h), true};
  };
  if (frame.dts && clock.dts_lead) return by(*frame.dts, *clock.dts_lead);
  if (frame.pcr && clock.pcr_lead && frame.pcr->pid == clock.pcr_pid) {
    return by(frame.pcr->stamp(), *clock.pcr_lead);
  }
  // Other frames take no time, so long as the stream has stamps that will tell it. That includes
  // the tables that a muxer sends ahead of a picture after a silence, and the rest of a picture
  // whose head was lost.
  const StreamTime elapsed = to_step(frame.capture - clock.capture);
  const bool can_wait = frame.starts_pes && !frame.traits.damaged
                            ? clock.pcr_lead && !frame.dts && elapsed <= kLongestStep
                            : clock.pcr_lead || (clock.dts_lead && !frame.pcr);
  return can_wait ? std::nullopt : std::optional(Step{elapsed});
}

bool Numbering::runs_on(const FrameFacts& frame, Step step) const {
  const bool tracks_changed = frame.tracks != 0 && tracks != 0 && frame.tracks != tracks;
  if (tracks_changed) return false;
  const bool is_short = abs(step.length) <= kLongestStep;
  if (pending == Break::kNothing || (is_short && pending < Break::kSeam)) return is_short;
  // Without a grid, nothing tells how many segments a long loss has taken.
  const bool has_grid = std::max(grid.slot, grid.last_slot) > 0s;
  const bool can_count = step.by_stamps && (is_short || (has_grid && abs(step.length) < 1h));
  const StreamTime stray = abs(step.length - to_step(frame.capture - clock.capture));
  if (step.length > 0s) return can_count && stray <= kLongestHoldUp;
  // Our input may be a little behind another source's.
  return pending == Break::kOtherSource && can_count && stray <= kMostLag;
}

void Numbering::start_afresh(const FrameFacts& frame, Step step) {
  // A pause that lost nothing, as between two slides, needs no keyframe after it.
  const bool is_pause = marks.in_segment() && pending == Break::kNothing && !frame.traits.damaged &&
                        step.length > kLongestStep;
  const StreamTime elapsed = to_step(frame.capture - clock.capture);
  if (pending == Break::kOtherSource) {
    leave_behind(*this);
  } else {
    end_run();
  }
  if (elapsed > kPlayersGoneAfter) marks.target_seconds = 0;
  note_lost(elapsed);
  // Sources agree on time stamps that run on, but not on the time that has passed.
  const bool keeps_time = step.length > 0s && abs(step.length - elapsed) <= kLongestHoldUp;
  clock = {.stamp = clock.stamp};
  rate = {};
  move_clock(frame, keeps_time ? step.length : std::max(elapsed, StreamTime{1}));
  if (is_pause) open_segment(frame);
}

void Numbering::move_clock(const FrameFacts& frame, StreamTime step) {
  clock.stamp += step.count();
  clock.capture = frame.capture;
  if (frame.dts && !clock.dts_lead) clock.dts_lead = *frame.dts - clock.stamp;
  if (frame.pcr && !clock.pcr_lead) clock.pcr_pid = frame.pcr->pid;
  // The DTS is ahead of the PCR by what the decoder has buffered, which varies.
  if (frame.pcr && frame.pcr->pid == clock.pcr_pid && (frame.dts || !clock.pcr_lead)) {
    clock.pcr_lead = frame.pcr->stamp() - clock.stamp;
  }
}

void Numbering::skip_loss(const FrameFacts& frame, StreamTime step) {
  grid.group_is_whole = false;
  grid.longest_group = kLongestGroup;
  // Frames after a mere skip are served, under a name of their own, if no segment can have begun.
  is_guess |= pending == Break::kSkip;
  if (pending == Break::kSkip && marks.position + step <= grid.slot_end + kStampRounding)
    return marks.step_by(step);
  marks.frame_in_part = Marks::kUncounted;
  if (!marks.in_segment()) return;
  // The first step of a run sets the length of its parts.
  if (grid.slot == 0s && marks.position == 0s) marks.start = Start::kUnknown;
  // A restarted encoder most likely has the groups that it had before.
  if (grid.slot == 0s && grid.last_slot > 0s) grid.slot = grid.slot_end = grid.last_slot;
  marks.position += step;
  if (marks.position >= 0s && marks.position <= grid.slot_end + kStampRounding) return;

  // The loss may have taken this slot's first keyframe, so the slot stands in for its segment.
  const StreamTime slot = std::max(grid.slot, kShortestSlot);
  const StreamTime beyond = marks.position - kStampRounding - grid.slot_end;
  const std::int32_t slots = beyond > 0s ? beyond / slot : -1 - (-beyond / slot);
  marks.position -= grid.slot_end + (slots * slot);
  marks.previous = {marks.tag, slots == 0 ? grid.slot_end : slot};
  marks.segment = std::max<std::int64_t>(std::int64_t{marks.segment} + 1 + slots, 0);
  marks.start = Start::kUnknown;
  grid.slot_end = slot;
  segment_date = frame.date - std::chrono::round<Milliseconds>(marks.position);
}

void Numbering::end_run() {
  is_guess = true;
  if (marks.in_segment()) {
    // Nothing says how long the last frame before a break lasted, so it counts as the one before.
    marks.position += last_step;
    // One short run says nothing of the groups' length, but a looped clip may never finish a group.
    if (marks.discontinuities > 0 || marks.position > kShortestTarget) {
      marks.target_seconds = std::max(marks.target_seconds, target_for(marks.position));
    }
    end_segment(/*at_discontinuity=*/true);
    ++marks.discontinuities;
    // The frame after the break need not open a segment, but must show where the last part ended.
    marks.frame_in_part = 0;
  }
  marks.start = Start::kAwaited;
  marks.position = {};
  grid = {.last_slot = grid.slot > 0s ? grid.slot : grid.last_slot};
  tracks = 0;
}

void Numbering::leave_behind(const Numbering& other) {
  const Marks theirs = other.marks;
  end_run();
  marks.segment = std::max(marks.segment, theirs.segment) + kOutOfReach;
  marks.discontinuities = std::max(marks.discontinuities, theirs.discontinuities + 1);
  // A playlist cannot begin with a discontinuity, so edges list this made-up segment before it.
  marks.previous = {.length = 1ms, .ends_at_discontinuity = true};
}

void Numbering::end_segment(bool at_discontinuity) {
  marks.previous = {marks.tag, std::min<StreamTime>(marks.position, kLongestSegment),
                    at_discontinuity};
  ++marks.segment;
}

/// The segments from here on are counted from `frame`.
void Numbering::open_segment(const FrameFacts& frame) {
  // Sources that give this picture different numbers share no name. And a playlist's parts keep
  // their length only so long as their names keep the tag.
  const std::uint64_t origin = mix(frame.fingerprint + mix(marks.segment));
  marks.tag = static_cast<SegmentTag>(mix(origin + grid.slot.count()) ^
                                      mix(grid.slot > 0s ? marks.part_length.count() : 0));
  grid.slot_end = std::max(grid.slot, kShortestSlot);
  marks.start = Start::kKnown;
  marks.position = {};
  marks.frame_in_part = 0;
  segment_date = frame.date;
}

void Numbering::open_next_slot(const FrameFacts& frame) {
  const StreamTime length = marks.position;
  const StreamTime beyond = std::max(length + kStampRounding - grid.slot_end, StreamTime{});
  const std::int32_t empty_slots = grid.slot > 0s ? beyond / grid.slot : 0;
  end_segment(/*at_discontinuity=*/false);

  const bool is_reviewed = marks.segment % kReviewEvery == 0;
  const StreamTime needed = slot_for(grid.longest_group);
  const bool is_too_long =
      is_reviewed && grid.longest_group < kLongestGroup && 2 * needed <= grid.slot;
  const bool is_too_short = frame.traits.keyframe && grid.group > grid.slot + kStampRounding;
  if (grid.group_is_whole && (grid.slot == 0s || empty_slots > 0 || is_too_short || is_too_long)) {
    grid.slot = is_too_long ? needed : slot_for(grid.group);
    marks.part_length = part_length_for(last_step);
    open_segment(frame);
  } else if (grid.slot == 0s) {
    open_segment(frame);
  } else {
    const SegmentTag tag = marks.tag;
    const StreamTime slot_end = grid.slot_end + ((empty_slots + 1) * grid.slot) - length;
    open_segment(frame);
    marks.tag = tag;
    marks.segment += empty_slots;
    grid.slot_end = slot_end;
  }
  if (is_reviewed) grid.longest_group = {};
  // Players mind a change of the target, so it allows at once for keyframes anywhere in their
  // slots.
  marks.target_seconds =
      std::max({marks.target_seconds, target_for(length), target_for(2 * grid.slot)});
}

void Numbering::finish(const FrameFacts& frame) {
  grid.group = std::min<StreamTime>(grid.group, kLongestGroup);
  if (frame.traits.keyframe) grid.longest_group = std::max(grid.longest_group, grid.group);
  const bool may_open =
      frame.traits.keyframe || grid.group >= kLongestGroup || marks.position >= 2 * kLongestGroup;
  // Segments have been cut by time while this keyframe was awaited, and players can start at none.
  const bool is_overdue =
      frame.traits.keyframe && grid.group >= kLongestGroup && marks.position > kStampRounding;
  if (!marks.in_segment()) {
    marks.position = {};
    if (may_open) open_segment(frame);
  } else if (is_overdue || (may_open && marks.position + kStampRounding >= grid.slot_end)) {
    open_next_slot(frame);
  }
  if (frame.traits.keyframe) {
    grid.group = {};
    grid.group_is_whole = true;
    tracks = frame.tracks;
  }
  marks.date_offset_ms = static_cast<std::int16_t>(
      std::clamp<std::int64_t>((frame.date - segment_date).count(), INT16_MIN, INT16_MAX));
  if (frame.traits.damaged) pending = std::max(pending, Break::kLoss);
  fingerprint = frame.fingerprint;
  bytes = frame.bytes;
  keep_pace(frame);
}

void Numbering::keep_pace(const FrameFacts& frame) {
  const bool runs_on = marks.pace && frame.capture - ends <= Marks::Pace::kPause;
  const Marks::Pace before = marks.pace.value_or(Marks::Pace{});
  const std::uint64_t room = marks.room() + room_for(frame, before, ends);
  marks.pace = rate.advance(frame, clock.stamp);
  marks.set_room(room);
  ends = frame.capture + frame.traits.span;
  if (runs_on && marks.pace) return;
  counts.packets += (kRtpPackets - (counts.packets % kRtpPackets)) % kRtpPackets;
  // After a wrong first guess at the rate, a paced output numbers as an unpaced twin does again.
  const std::uint64_t unpaced = counts.datagrams * kRtpPackets;
  if (!marks.pace && unpaced - counts.packets <= kMostGuessedPackets) counts.packets = unpaced;
}

/// Both sources must choose the same, and no stamp may step back.
bool Numbering::has_better_pace_than(const Numbering& other) const {
  if (rate.is_settled() != other.rate.is_settled()) return rate.is_settled();
  if (!marks.pace || !other.marks.pace) return marks.pace.has_value();
  return stamps_apart(other.marks.pace->stamp, marks.pace->stamp) > 0s;
}

void Numbering::merge(const Numbering& other) {
  // On one grid, whoever saw more is right. Of two grids the higher stands, so no edge steps back.
  const auto knowledge = [](const Numbering& one) {
    return std::tuple(one.marks.start, one.marks.segment, one.grid.group_is_whole,
                      -one.grid.longest_group, -one.marks.frame_in_part);
  };
  const auto height = [](const Numbering& one) {
    return std::tuple(one.marks.segment, one.marks.discontinuities, one.marks.start,
                      one.marks.position, one.marks.tag);
  };
  const bool is_one_grid = marks.in_segment() && other.marks.in_segment() &&
                           marks.tag == other.marks.tag &&
                           marks.discontinuities == other.marks.discontinuities;
  const bool other_wins =
      is_one_grid ? knowledge(other) > knowledge(*this) : height(other) > height(*this);
  const Numbering loser = other_wins ? std::exchange(*this, other) : other;
  is_guess |= loser.is_guess;
  is_signed |= loser.is_signed;
  if (std::pair(loser.counts.datagrams, !loser.shortfall) > std::pair(counts.datagrams, !shortfall))
    shortfall = loser.shortfall;
  counts.raise_to(loser.counts);
  bytes = std::max(bytes, loser.bytes);
  if (stamps_apart(clock.stamp, loser.clock.stamp) > 0s) clock = loser.clock;
  const std::uint64_t room = std::max(marks.room(), loser.marks.room());
  if (loser.has_better_pace_than(*this)) {
    rate = loser.rate;
    marks.pace = loser.marks.pace;
  }
  marks.set_room(room);
  marks.discontinuities = std::max(marks.discontinuities, loser.marks.discontinuities);
  marks.target_seconds = std::max(marks.target_seconds, loser.marks.target_seconds);
}

bool Numbering::is_sound() const {
  const auto is_length = [](StreamTime time) { return time >= 0s && time <= kLongestSegment; };
  const auto is_slot = [](StreamTime time) {
    return time == 0s || (time >= kShortestSlot && time <= kLongestSegment);
  };
  const bool pcr_is_sound =
      !rate.pcr || (rate.pcr->ticks >= 0 && rate.pcr->ticks <= 2 * ts::kTickWrap);
  const bool shortfall_is_sound = !shortfall || (shortfall->time >= 0s && shortfall->time <= 1h);
  return marks.is_sound() && pcr_is_sound && shortfall_is_sound && is_slot(grid.slot) &&
         is_slot(grid.last_slot) &&
         std::ranges::all_of(std::array{grid.slot_end, grid.group, grid.longest_group, last_step},
                             is_length);
}

Duration Numbering::time_since(const Numbering& earlier) const {
  const Duration elapsed = clock.capture - earlier.clock.capture;
  if (!clock.dts_lead || !earlier.clock.dts_lead) return elapsed;
  const auto by_dts = std::chrono::duration_cast<Duration>(
      stamps_apart(earlier.clock.stamp + *earlier.clock.dts_lead, clock.stamp + *clock.dts_lead));
  return abs(by_dts - elapsed) <= kMostInputLag ? by_dts : elapsed;
}

}  // namespace lockstep
