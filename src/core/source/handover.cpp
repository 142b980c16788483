#include "core/source/handover.h"

#include "core/marks/numbering.h"
#include "core/source/landmark.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// A frame nearer its deadline than this would only hold up the ones after it.
constexpr Duration kLeastTimeLeft = 350ms;

/// Edges drop the copies, or log the pictures, of two counts that differ by no more.
constexpr Duration kMostMiscount = 100ms;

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

ts::Ticks ticks_at(FeedTime capture) {
  return (capture.time_since_epoch() / 1us) * (ts::kTicksPerSecond / 1'000'000);
}

/// How far the last source is known to have got.
struct Numbered {
  FrameNumber next_number = 0;
  FeedTime until{};
  /// Of the newest picture, which in a pause is from well before `until`.
  std::optional<ts::Ticks> stamp;
  Frame newest;
  /// It stood at that picture, waiting for an input that was behind.
  bool was_waiting = false;
};

Numbered numbered_until(const Frame& frame) {
  return {frame.number + 1, frame.capture, ts::stamped(frame).stamp, frame};
}

/// The frame before the first that the last source has failed to get here, and is still to play.
const Frame* last_before_hole(const Shadow& shadow, const Beacon& last, FeedTime now) {
  const Shadow::Entries& entries = shadow.entries();
  for (const auto& [number, entry] : entries) {
    const auto next = entries.upper_bound(number);
    const bool is_past = next != entries.end() && next->second.frame->deadline() < now;
    if (entry.frame->epoch == last.epoch && !is_past && number + 1 < last.next_frame &&
        !entries.contains(number + 1)) {
      return entry.frame.get();
    }
  }
  return nullptr;
}

Numbered find_numbered(const Shadow& shadow, const Beacon& last) {
  Numbered numbered{last.next_frame, last.time, std::nullopt, last.newest_frame()};
  // Just after a takeover, a source's newest frame is well behind its beacon.
  if (last.newest_capture > last.time - last.latency) numbered.until = last.newest_capture;
  if (last.unseen_since) numbered.until = *last.unseen_since;
  numbered.was_waiting = last.unseen_since == last.newest_capture;
  if (const std::optional<PictureTime> picture = newest_picture(last))
    numbered.stamp = picture->stamp;
  const auto newest = shadow.entries().rbegin();
  if (newest == shadow.entries().rend() || newest->first < last.next_frame) return numbered;
  return numbered_until(*newest->second.frame);
}

/// From this capture time on, the last source is not known to have had a frame, and there is time
/// to send it. That source may have gone on beyond what we heard; edges then drop the second copy.
FeedTime earliest_to_send(const Numbered& numbered, const Beacon& last, FeedTime now) {
  return std::max(numbered.until + kSameMoment, now - last.latency + kLeastTimeLeft);
}

Intake::Serial first_from(const Intake& intake, FeedTime capture, FeedTime input_zero) {
  Intake::Serial first = intake.begin_serial();
  while (intake.holds(first) && capture_of(intake[first], input_zero) < capture) ++first;
  return first;
}

/// How many frames lie between the last numbered one and our frame `first`, if stamps can tell.
std::optional<FrameNumber> frames_by_stamps(const Intake& intake, const Shadow& shadow,
                                            Intake::Serial first, const Numbered& numbered,
                                            FeedTime input_zero) {
  const std::optional<ts::Ticks> period = intake.picture_period();
  if (!period || !numbered.stamp || numbered.until != numbered.newest.capture) return std::nullopt;
  // With no bytes to show that the encoder is the same, only stamps that keep time can show it.
  const Duration most_stray = shadow.shares_encoder() ? kLongestHoldUp : kMostStray;
  // But no bytes can show it either way if the feed never came as far as our input.
  const Duration most_ahead = shadow.may_be_far_ahead() ? kMostInputLag + kMostStray : most_stray;
  const Duration most_behind = numbered.was_waiting ? kMostInputLag + kMostStray : most_stray;
  for (Intake::Serial serial = first_from(intake, numbered.until, input_zero); intake.holds(serial);
       ++serial) {
    if (intake[serial].traits.discontinuity) break;
    const std::optional<ts::Ticks> stamp = ts::stamped(intake[serial]).stamp;
    if (serial < first || !stamp) continue;
    const ts::Ticks step = ts::ticks_between(*numbered.stamp, *stamp);
    const Duration span = capture_of(intake[serial], input_zero) - numbered.until;
    const std::int64_t frames = ts::pictures_between(step, *period) - std::int64_t(serial - first);
    const Duration ahead = ts::to_duration(step) - span;
    if (frames < 0 || ahead < -most_behind || ahead > most_ahead) break;
    return frames;
  }
  return std::nullopt;
}

/// How many pictures our own input has had after the last numbered one, and before `first`.
FrameNumber frames_passed_over(const Intake& intake, Intake::Serial first, const Numbered& numbered,
                               FeedTime input_zero) {
  FrameNumber count = 0;
  for (auto serial = first_from(intake, numbered.newest.capture, input_zero); serial < first;
       ++serial) {
    const std::optional<ts::Ticks> stamp = ts::stamped(intake[serial]).stamp;
    if (stamp && numbered.stamp && ts::ticks_between(*numbered.stamp, *stamp) > 0) ++count;
  }
  return count;
}

/// The first frame after `serial` that follows a hole whose pictures the intake could not count.
/// The last source may have had them. A pause with no sign of loss is the encoder's.
std::optional<Intake::Serial> find_hole(const Intake& intake, Intake::Serial serial,
                                        float frames_per_second) {
  for (; intake.holds(serial + 1); ++serial) {
    const Intake::Piece& before = intake[serial];
    const Intake::Piece& after = intake[serial + 1];
    const Duration step = after.capture - before.capture;
    const bool is_broken = after.follows_loss || after.traits.damaged || after.traits.discontinuity;
    if (is_broken && to_seconds(step) * frames_per_second > 1.5) return serial + 1;
  }
  return std::nullopt;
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
  if (!intake.holds(*twin)) return std::nullopt;
  // Counting on across a hole would give later pictures the numbers that edges have already played.
  // Starting afresh helps only if it starts beyond the hole.
  const std::optional<Intake::Serial> hole = find_hole(intake, *twin, last.frames_per_second);
  const FeedTime earliest = earliest_to_send(find_numbered(shadow, last), last, now);
  if (hole && *hole <= first_from(intake, earliest, input_zero)) return std::nullopt;

  return Handover{.first_serial = *twin + 1, .first_number = frame->number + 1, .previous = *frame};
}

/// Whether by its stamp our input's newest picture is one that the feed had well before, or it has
/// only just come past the last source's end.
bool is_behind_by_stamps(const Intake& intake, const Handover& handover, const Beacon& last,
                         bool was_waiting, FeedTime input_zero) {
  const std::optional<Duration> lead = lead_of_stamps(intake, last, input_zero);
  if (!handover.published || !lead || -*lead <= kFarBehind || -*lead >= handover.longest_lag)
    return false;
  if (last.landmark && holds_landmark(intake, *last.landmark)) return true;
  // A source that waits signs no landmark, and its wait may have ended during a restart.
  const Duration most_past = was_waiting ? kLongestHoldUp : 0ms;
  for (Intake::Serial serial = intake.end_serial() - 1; intake.holds(serial); --serial) {
    if (const std::optional<ts::Ticks> stamp = ts::stamped(intake[serial]).stamp)
      return ts::to_duration(ts::ticks_between(handover.published->stamp, *stamp)) <= most_past;
  }
  return false;
}

Handover start_after_gap(const Intake& intake, const Shadow& shadow, const Beacon& last,
                         FeedTime now, FeedTime input_zero, Duration encoder_delay,
                         bool has_made_last) {
  const bool needs_keyframe = is_another_encoders(intake, shadow, input_zero);
  // What a failing leader has numbered beyond a hole is of no use to decoders.
  const Frame* last_of_use = needs_keyframe ? last_before_hole(shadow, last, now) : nullptr;
  const Numbered numbered =
      last_of_use != nullptr ? numbered_until(*last_of_use) : find_numbered(shadow, last);
  const FeedTime earliest = earliest_to_send(numbered, last, now);
  const Intake::Serial first = first_from(intake, earliest, input_zero);
  Handover handover{.first_serial = first,
                    .needs_keyframe = needs_keyframe,
                    .discontinuity = true,
                    .counts_skip = true,
                    .previous = numbered.newest};
  if (numbered.stamp && !needs_keyframe)
    handover.published = {*numbered.stamp, numbered.newest.capture};
  // Our input is known to keep up with the feed if it has been seen to, or has made it.
  if (!has_made_last && !shadow.lag(input_zero)) handover.longest_lag = kMostInputLag;
  if (is_behind_by_stamps(intake, handover, last, numbered.was_waiting, input_zero)) {
    handover.is_behind = true;
    handover.landmark = last.landmark;
    handover.first_number = numbered.next_number;
    handover.unseen_since = numbered.until;
    return handover;
  }

  // Numbers are left for the frames that nobody carried, so that edges account for them as a gap.
  // If none that is here will do, the next to come is sent, however little time it has.
  const FeedTime start =
      intake.holds(first) ? capture_of(intake[first], input_zero) : now - encoder_delay;
  // If the last source had no input, the encoder may have paused, so only what we have seen counts.
  const FrameNumber seen =
      needs_keyframe ? 0 : frames_passed_over(intake, first, numbered, input_zero);
  const bool encoder_ran_on = last.input == InputState::kReceiving || last.unseen_since;
  if (encoder_ran_on && !intake.holds(intake.begin_serial())) handover.unseen_since = start;
  const FrameNumber guessed =
      encoder_ran_on ? frames_by_time(start - numbered.until, last.frames_per_second) : seen;
  const std::optional<FrameNumber> counted =
      needs_keyframe && !shadow.may_be_far_ahead()
          ? std::nullopt
          : frames_by_stamps(intake, shadow, first, numbered, input_zero);
  handover.first_number = numbered.next_number + counted.value_or(guessed);
  // Another encoder's frames fall between the old ones, and every edge is to log the change.
  if (needs_keyframe && !counted) ++handover.first_number;
  return handover;
}

/// Goes on after the last source's newest picture, once our input has come so far. Edges pause.
Handover wait_for_input(const Intake& intake, const Shadow& shadow, const Beacon& last,
                        FeedTime input_zero) {
  const Numbered numbered = find_numbered(shadow, last);
  const Duration lag = shadow.lag(input_zero).value();
  Handover handover{
      .first_serial = first_from(intake, numbered.newest.capture + lag - kMostStray, input_zero),
      .first_number = numbered.next_number,
      .is_behind = true,
      .catches_up_by = numbered.newest.capture + lag + kLongestHoldUp,
      .previous = numbered.newest};
  if (numbered.stamp) handover.published = {*numbered.stamp, numbered.newest.capture};
  // Whoever takes over meanwhile must leave numbers for all that the encoder has made since.
  if (last.input == InputState::kReceiving || last.unseen_since)
    handover.unseen_since = numbered.until;
  return handover;
}

}  // namespace

FrameNumber frames_by_time(Duration span, float frames_per_second) {
  return std::max(std::llround(to_seconds(span) * frames_per_second) - 1, 0LL);
}

Intake::Serial oldest_needed(const Intake& intake, const Shadow& shadow) {
  const auto twin = newest_twin(shadow);
  return twin == shadow.entries().end() ? intake.end_serial() : *twin->second.twin;
}

bool is_another_encoders(const Intake& intake, const Shadow& shadow, FeedTime input_zero) {
  const Shadow::Entries& entries = shadow.entries();
  if (shadow.shares_encoder() || shadow.is_far_behind(input_zero)) return false;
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

bool has_shown_same_bytes(const Intake& intake, const Shadow& shadow, const Beacon& last) {
  return shadow.has_shared_encoder() || (last.landmark && holds_landmark(intake, *last.landmark));
}

bool lacks_keyframe(const Intake& intake, const Shadow& shadow, FeedTime input_zero) {
  if (!is_another_encoders(intake, shadow, input_zero)) return false;
  const FeedTime newest = shadow.entries().rbegin()->second.frame->capture;
  for (Intake::Serial serial = intake.end_serial() - 1;
       intake.holds(serial) && capture_of(intake[serial], input_zero) >= newest + kSameMoment;
       --serial) {
    if (intake[serial].traits.may_cut_in()) return false;
  }
  return true;
}

Duration lag_of_sound(const Intake& intake, const Shadow& shadow, FeedTime input_zero) {
  if (!intake.sound_period() || !shadow.is_far_behind(input_zero)) return 0ms;
  return shadow.lag(input_zero).value_or(0ms);
}

std::optional<PictureTime> newest_picture(const Beacon& beacon) {
  if (!beacon.stamp_at_zero) return std::nullopt;
  return PictureTime{(*beacon.stamp_at_zero + ticks_at(beacon.newest_capture)) % ts::kTickWrap,
                     beacon.newest_capture};
}

bool count_alike(const Beacon& one, const Beacon& other, const Intake& intake) {
  const std::optional<ts::Ticks> sound = intake.sound_period();
  const std::optional<ts::Ticks> period = sound ? sound : intake.picture_period();
  if (!one.stamp_at_zero || !other.stamp_at_zero || !period) return false;
  const auto stamp_of_last_number = [](const Beacon& beacon) {
    const FeedTime capture = beacon.landmark ? beacon.landmark->capture : beacon.newest_capture;
    return (beacon.stamp_at_zero.value() + ticks_at(capture)) % ts::kTickWrap;
  };
  const ts::Ticks step = ts::ticks_between(stamp_of_last_number(one), stamp_of_last_number(other));
  const auto numbers = static_cast<std::int64_t>(other.next_frame - one.next_frame);
  // Lumps of sound differ a little in length, and one is too much to miscount.
  if (sound) return 2 * std::abs(step - (numbers * *sound)) < *sound;
  return std::abs((step / *period) - numbers) <= kMostMiscount / ts::to_duration(*period);
}

bool is_published(const Handover& handover, const Shadow& shadow, const Intake::Piece& piece,
                  FeedTime input_zero) {
  const std::optional<ts::Ticks> stamp = ts::stamped(piece).stamp;
  const bool is_catching_up = capture_of(piece, input_zero) < handover.catches_up_by;
  // Another muxer's copy is known only by its picture.
  if (is_catching_up && (shadow.past().covers(ts::stamped(piece)) ||
                         shadow.past().find(ts::stamped(piece)) != nullptr)) {
    return true;
  }
  if (!handover.published) return false;
  // A frame without a picture goes with those before it.
  if (!stamp) {
    const Duration waited = capture_of(piece, input_zero) - handover.published->capture;
    return is_catching_up || (handover.is_behind && waited < handover.longest_lag);
  }
  const Duration step = ts::to_duration(ts::ticks_between(handover.published->stamp, *stamp));
  // Its last frames may not have reached us. Any beyond them get the numbers that it gave them.
  if (is_catching_up) return step <= 0s && step > -kLongestHoldUp;
  // A restarted encoder's stamps fall back too, but by all the time that it had run.
  const Duration lag = capture_of(piece, input_zero) - handover.published->capture - step;
  // That source may have gone on beyond what we heard, and edges know a copy only if it is close,
  // or has the number that it had before.
  const bool counts_on = handover.is_behind && shadow.is_far_behind(input_zero);
  const Duration unheard = lag > kFarBehind && !counts_on ? kMostStray : kSameMoment;
  return step < unheard && lag < handover.longest_lag;
}

std::optional<ts::Ticks> stamp_at_zero(const ts::Stamped& frame, FeedTime capture) {
  return frame.stamp ? std::optional(*frame.stamp - ticks_at(capture)) : std::nullopt;
}

std::optional<Duration> lead_of_stamps(const Intake& intake, const Beacon& last,
                                       FeedTime input_zero) {
  for (Intake::Serial serial = intake.end_serial() - 1; last.stamp_at_zero && intake.holds(serial);
       --serial) {
    const auto ours =
        stamp_at_zero(ts::stamped(intake[serial]), capture_of(intake[serial], input_zero));
    if (!ours) continue;
    return ts::to_duration(ts::ticks_between(*last.stamp_at_zero % ts::kTickWrap, *ours));
  }
  return std::nullopt;
}

std::optional<Duration> lead_without_landmark(const Shadow& shadow, FeedTime input_zero) {
  const Duration lead = -shadow.lag(input_zero).value_or(0ms);
  return lead > (shadow.is_remuxed() ? 0ms : kMostLag) ? std::optional(lead) : std::nullopt;
}

Duration offset_before_restart(const Intake& intake, const Beacon& own, FeedTime input_zero) {
  // A beacon has the newest picture's time as it was signed, and its numbers have it as it came.
  const std::optional<Numbering> numbers = decode_body<Numbering>(own.numbers);
  const std::optional<PictureTime> newest = newest_picture(own);
  if (!numbers || !numbers->clock.dts_lead || !newest) return 0ms;
  const auto dts = std::chrono::round<StreamTime>(ts::to_duration(newest->stamp)).count();
  if (static_cast<std::uint32_t>(dts) != numbers->clock.stamp + *numbers->clock.dts_lead)
    return 0ms;
  const Duration offset = newest->capture - numbers->clock.capture;
  const auto misfit = [&](Duration added) {
    return std::chrono::abs(lead_of_stamps(intake, own, input_zero + added).value_or(0ms));
  };
  return std::chrono::abs(offset) <= kMostLag && misfit(offset) < misfit(0ms) ? offset : 0ms;
}

bool has_other_stamps(const Intake& intake, const Beacon& last, FeedTime input_zero) {
  return std::chrono::abs(lead_of_stamps(intake, last, input_zero).value_or(0ms)) > kMostStray;
}

Handover plan_handover(const Intake& intake, const Shadow& shadow, const Beacon& last, FeedTime now,
                       FeedTime input_zero, Duration encoder_delay, bool has_made_last) {
  if (shadow.is_far_behind(input_zero)) return wait_for_input(intake, shadow, last, input_zero);
  std::optional<Handover> same = continue_same_input(intake, shadow, last, now, input_zero);
  return same
             ? *std::move(same)
             : start_after_gap(intake, shadow, last, now, input_zero, encoder_delay, has_made_last);
}

}  // namespace lockstep
