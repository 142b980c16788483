#include "core/source/handover.h"

namespace lockstep {
namespace {

/// A frame nearer its deadline than this would only hold up the ones after it.
constexpr Duration kLeastTimeLeft = 350ms;
/// Making up for an input that is further behind the leader's would eat too much of the latency.
constexpr Duration kMostLag = 200ms;

/// One encoder's frames stray from its time stamps by less, on their way to either source.
constexpr Duration kMostStray = 1s;

using Place = Shadow::Entries::const_iterator;

FeedTime capture_of(const Intake::Piece& piece, FeedTime input_zero) {
  return input_zero + piece.capture.time_since_epoch();
}

/// Whether both have twins, as many frames apart as their numbers are.
bool is_in_step(const Shadow::Entries::value_type& one, const Shadow::Entries::value_type& other) {
  return one.second.twin && other.second.twin &&
         *one.second.twin - one.first == *other.second.twin - other.first;
}

Place newest_twin(const Shadow& shadow) {
  const Shadow::Entries& entries = shadow.entries();
  for (auto place = entries.end(); place != entries.begin();) {
    if ((--place)->second.twin) return place;
    // Our own frames are twins too, but are no place to go on from if another encoder's followed.
    if (!shadow.shares_encoder()) break;
  }
  return entries.end();
}

/// The twin to carry on from: the last one before anything that edges may lack and could still use.
Place find_anchor(const Shadow& shadow, Epoch epoch, FeedTime due_after) {
  const Shadow::Entries& entries = shadow.entries();
  auto anchor = shadow.before_loss(epoch, due_after);
  if (anchor == entries.end()) anchor = newest_twin(shadow);
  if (anchor == entries.end()) return anchor;

  bool has_hole = false;
  for (auto place = anchor; place != entries.begin();) {
    const auto& later = *place--;
    has_hole |= later.first != place->first + 1 && later.second.frame->deadline() > due_after;
    if (!place->second.twin) continue;
    if (!is_in_step(*place, *anchor)) break;
    if (std::exchange(has_hole, false)) anchor = place;
  }
  return anchor;
}

/// How many frames lie between two whose capture times are `span` apart.
FrameNumber frames_between(Duration span, float frames_per_second) {
  return std::max(std::llround(to_seconds(span) * frames_per_second) - 1, 0LL);
}

/// Whether frames are missing from our input after `serial`, which the last source may have had.
bool has_hole_after(const Intake& intake, Intake::Serial serial, float frames_per_second) {
  for (; serial + 1 < intake.end_serial(); ++serial) {
    const Duration step = intake[serial + 1].capture - intake[serial].capture;
    // A short pause may be the encoder's. A long one cannot be told from a loss that left no trace.
    const FrameTraits& after = intake[serial + 1].traits;
    const bool is_broken = intake[serial].traits.damaged || after.damaged || after.discontinuity;
    if ((is_broken || step > 250ms) && to_seconds(step) * frames_per_second > 1.5) return true;
  }
  return false;
}

/// The median of the twins' differences, since either input may have come in a burst.
Duration capture_offset(const Intake& intake, const Shadow& shadow, FeedTime input_zero) {
  std::vector<Duration> offsets;
  for (const auto& [number, entry] : shadow.entries()) {
    if (!entry.twin || !intake.holds(*entry.twin)) continue;
    offsets.push_back(entry.frame->capture - capture_of(intake[*entry.twin], input_zero));
  }
  std::ranges::sort(offsets);
  const Duration median = offsets.at(offsets.size() / 2);
  return median < -kMostLag ? 0ms : median;
}

std::optional<Handover> continue_same_input(const Intake& intake, const Shadow& shadow,
                                            const Beacon& last, FeedTime now, FeedTime input_zero) {
  const auto anchor = find_anchor(shadow, last.epoch, worth_going_back_after(now, last));
  if (anchor == shadow.entries().end()) return std::nullopt;
  const auto& [frame, twin] = anchor->second;
  // Another encoder's epoch has passed over the next numbers, and edges have logged them as a gap.
  if (frame->epoch != last.epoch && !shadow.shares_encoder() &&
      last.oldest_frame > frame->number + 1)
    return std::nullopt;
  // Counting on across a hole would give later pictures the numbers that edges have already played.
  if (!intake.holds(*twin) || has_hole_after(intake, *twin, last.frames_per_second))
    return std::nullopt;

  Handover handover{
      .first_serial = *twin + 1,
      .first_number = frame->number + 1,
      .first_datagram = frame->first_datagram + datagrams_for(intake[*twin].bytes.size()),
      .capture_offset = capture_offset(intake, shadow, input_zero),
      .previous = *frame};
  for (auto later = std::next(anchor); later != shadow.entries().end(); ++later) {
    // Where our input lags the leader's, the twin is yet to come. After a loss, numbers mislead.
    const auto& [later_frame, later_twin] = later->second;
    if (later_frame->traits.damaged || (later_twin && !is_in_step(*later, *anchor))) break;
    const bool is_awaited = *twin + (later->first - anchor->first) + 1 >= intake.end_serial();
    if (later_twin || is_awaited) handover.captures[later->first] = later_frame->capture;
  }
  return handover;
}

Handover start_after_gap(const Intake& intake, const Shadow& shadow, const Beacon& last,
                         FeedTime now, FeedTime input_zero) {
  Handover handover{.first_serial = intake.begin_serial(),
                    .needs_keyframe = is_another_encoders(intake, shadow, input_zero),
                    .discontinuity = true,
                    .previous = last.newest_frame()};
  FrameNumber next_number = last.next_frame;
  // Just after a takeover, a source's newest frame is well behind its beacon.
  FeedTime numbered_until =
      last.newest_capture > last.time - last.latency ? last.newest_capture : last.time;
  if (const auto newest = shadow.entries().rbegin();
      newest != shadow.entries().rend() && newest->first >= next_number) {
    handover.previous = *newest->second.frame;
    next_number = newest->first + 1;
    numbered_until = handover.previous->capture;
  }

  // The last source may have gone on beyond what we heard. Edges then drop the second copy.
  const FeedTime earliest =
      std::max(numbered_until + kSameMoment, now - last.latency + kLeastTimeLeft);
  Intake::Serial& first = handover.first_serial;
  while (intake.holds(first) && capture_of(intake[first], input_zero) < earliest) ++first;

  // Numbers are left for the frames that nobody carried, so that edges account for them as a gap.
  const FeedTime start =
      intake.holds(first) ? capture_of(intake[first], input_zero) : std::max(now, earliest);
  const float rate = last.input == InputState::kReceiving ? last.frames_per_second : 0;
  handover.first_number = next_number + frames_between(start - numbered_until, rate);
  // Another encoder's frames fall between the old ones, and every edge is to log the change.
  if (handover.needs_keyframe) ++handover.first_number;
  handover.first_datagram = datagram_beyond(last, handover.first_number);
  return handover;
}

}  // namespace

bool is_another_encoders(const Intake& intake, const Shadow& shadow, FeedTime input_zero) {
  const Shadow::Entries& entries = shadow.entries();
  if (shadow.shares_encoder()) return false;
  auto unmatched = entries.end();
  while (unmatched != entries.begin() && !std::prev(unmatched)->second.twin) --unmatched;
  if (unmatched == entries.end()) return false;
  if (shadow.has_another_encoder()) return true;

  for (Intake::Serial serial = intake.begin_serial(); intake.holds(serial); ++serial) {
    const FeedTime capture = capture_of(intake[serial], input_zero);
    if (capture > entries.rbegin()->second.frame->capture) break;
    const bool is_whole = intake[serial].ended && !intake[serial].traits.damaged;
    if (is_whole && capture >= unmatched->second.frame->capture) return true;
  }
  return false;
}

bool lacks_keyframe(const Intake& intake, const Shadow& shadow, FeedTime input_zero) {
  if (!is_another_encoders(intake, shadow, input_zero)) return false;
  const FeedTime newest = shadow.entries().rbegin()->second.frame->capture;
  for (Intake::Serial serial = intake.end_serial() - 1;
       intake.holds(serial) && capture_of(intake[serial], input_zero) >= newest + kSameMoment;
       --serial) {
    if (intake[serial].traits.keyframe) return false;
  }
  return true;
}

std::optional<ts::Ticks> stamp_at_zero(ByteView frame, FeedTime capture) {
  if (frame.size() < ts::kPacketBytes) return std::nullopt;
  const std::optional<ts::PesStart> start = ts::pes_start(ts::Packet(frame));
  if (!start || !start->is_video() || !start->dts) return std::nullopt;
  return *start->dts - ((capture.time_since_epoch() / 1us) * (ts::kTicksPerSecond / 1'000'000));
}

bool has_other_stamps(const Intake& intake, const Beacon& last, FeedTime input_zero) {
  for (Intake::Serial serial = intake.end_serial() - 1; last.stamp_at_zero && intake.holds(serial);
       --serial) {
    const auto ours = stamp_at_zero(intake[serial].bytes, capture_of(intake[serial], input_zero));
    if (!ours) continue;
    const ts::Ticks apart = ts::ticks_between(*last.stamp_at_zero % ts::kTickWrap, *ours);
    return std::chrono::abs(ts::to_duration(apart)) > kMostStray;
  }
  return false;
}

Handover plan_handover(const Intake& intake, const Shadow& shadow, const Beacon& last, FeedTime now,
                       FeedTime input_zero) {
  std::optional<Handover> same = continue_same_input(intake, shadow, last, now, input_zero);
  return same ? *std::move(same) : start_after_gap(intake, shadow, last, now, input_zero);
}

}  // namespace lockstep
