#include "core/source/start.h"

#include <algorithm>
#include <functional>

#include "core/ts/lead_in.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// A frame nearer its deadline than this would only hold up the ones after it.
constexpr Duration kLeastTimeLeft = 350ms;
/// A transport that connects again brings no more. If a source's own stamps are further back after
/// its restart, the encoder has restarted too.
constexpr Duration kLongestBacklog = 3s;
/// A frame can say that so many pictures were lost before it, at the highest rate.
constexpr Duration kLongestDropout = 9min;
/// Encoders repeat their tables every 100 ms.
constexpr Duration kCountersWithin = 120ms;
/// An input that was flowing when a source started is heard by then.
constexpr Duration kFlowingWithin = 300ms;

using Place = Placement::Frames::const_iterator;

FrameNumber frames_by_time(Duration span, float frames_per_second) {
  return std::max(std::llround(to_seconds(span) * frames_per_second) - 1, 0LL);
}

Reached reached_at(const Placement::Entry& entry, bool had_input) {
  const Frame& frame = *entry.frame;
  return {frame.number + 1, frame.capture, frame, entry.stamp, had_input};
}

bool has_begun(const Reached& reached) {
  return reached.had_input || reached.newest.run != RunId{};
}

class Finder {
 public:
  Finder(const Intake& intake, const Placement& placement, const PreviousEpoch& previous,
         FeedTime now, FeedTime input_zero, bool is_level)
      : intake_(intake),
        placement_(placement),
        frames_(placement.frames()),
        previous_(previous),
        last_(previous.beacon),
        now_(now),
        input_zero_(input_zero),
        is_level_(is_level),
        reached_(reached_by(placement, last_)) {}

  /// Counts on from the last equal picture before anything that edges may lack and could still use.
  [[nodiscard]] std::optional<Start> count_on() const {
    const auto anchor = find_anchor();
    const Match::Pair& pair = placement_.match().pair.value();
    Start start{.first_serial = pair.copy + 1, .first_number = pair.feed + 1};
    if (anchor != frames_.end()) {
      const size_t bytes = anchor->second.bytes;
      start = {.first_serial = intake_.last_piece_of(*anchor->second.twin, bytes) + 1,
               .first_number = anchor->first + 1,
               .previous = *anchor->second.frame};
    } else if (const Ledger::Entry* entry = placement_.feed().find(pair.feed)) {
      start.previous = {.capture = placement_.capture_of(*entry), .run = reached_.newest.run};
    }
    start.counts_on = true;
    if (!intake_.holds(start.first_serial - 1)) return std::nullopt;
    // Counting on across a hole would give later pictures the numbers that edges have played.
    // Starting afresh helps only if it starts beyond the hole.
    const std::optional<Intake::Serial> hole = find_hole(start.first_serial - 1);
    if (hole && *hole <= first_to_send(0)) return std::nullopt;
    return start;
  }

  [[nodiscard]] std::optional<Start> go_past_tip() const {
    const bool follows_slate = placement_.ends_in_slate();
    const bool is_cut = follows_slate || (has_begun(reached_) && !previous_.is_own &&
                                          (!is_level_ || has_left_feed()));
    // A source that has restarted may itself have signed more than its side of a split has heard.
    const LocalTime horizon = is_cut || !is_level_ ? previous_.not_before : kLongAgo;
    const Duration backlog = previous_.has_legs ? Ledger::kMemory : kLongestBacklog;
    const bool needs_no_ledger =
        placement_.has_another_encoder() || placement_.feed().entries().empty() ||
        (previous_.is_own && !placement_.match().pair &&
         lead_of_stamps(intake_, last_, input_zero_).value_or(-kForever) < -backlog);
    const std::optional<Intake::Serial> unaired =
        needs_no_ledger ? 0 : placement_.first_unaired(horizon);
    if (!unaired) return std::nullopt;

    const bool is_next =
        is_level_ && !is_cut && placement_.has_next_picture() && intake_.holds(*unaired);
    const LocalTime safe_from = is_cut ? std::max(horizon, previous_.repeats_until) : kLongAgo;
    const Intake::Serial first = is_next ? *unaired : first_to_send(*unaired, safe_from);
    if (!intake_.holds(first) || intake_[first].bytes.empty()) return std::nullopt;
    Start start{.first_serial = first,
                .first_number = reached_.next_number,
                .is_cut = is_cut,
                .discontinuity = !is_next,
                .previous = reached_.newest};
    if (!start.discontinuity) return start;
    if (awaits_counters()) return std::nullopt;
    return after_gap(start);
  }

 private:
  /// Whether our input has gone over to another stream, as by a cut to a backup leg, while the feed
  /// went on. Its last equal picture may be recent, but that stream's first keyframe has passed.
  [[nodiscard]] bool has_left_feed() const {
    const std::optional<Match::Pair>& pair = placement_.match().pair;
    const std::optional<Intake::Serial> unaired = placement_.first_unaired();
    const Ledger& own = placement_.input();
    return pair && unaired &&
           std::any_of(own.from(pair->copy + 1), own.from(*unaired),
                       std::mem_fn(&Ledger::Entry::is_seam));
  }

  /// Numbers are left for the pictures that nobody carried, so that edges account for them. If the
  /// last source had no input, the encoder may have paused, so only what we have seen counts.
  [[nodiscard]] Start after_gap(Start start) const {
    const Intake::Serial first = start.first_serial;
    const bool is_cut = start.is_cut;
    start.counts_skip = true;
    const auto frames_until = [&](FeedTime zero) {
      const FeedTime capture = zero + intake_[first].capture.time_since_epoch();
      return frames_by_time(capture - reached_.until, last_.frames_per_second);
    };
    // An equal picture shows how far apart the two inputs are, so time counts as well as stamps do.
    // But a burst takes no time.
    const std::optional<FeedTime> feeds_zero =
        placement_.ends_in_slate() ? std::nullopt : placement_.feeds_zero();
    std::optional<FrameNumber> counted = frames_by_stamps(first);
    if (!counted && feeds_zero)
      counted =
          std::max(reached_.had_input ? frames_until(*feeds_zero) : 0, frames_passed_over(first));
    const FrameNumber by_time = reached_.had_input ? frames_until(input_zero_)
                                : is_cut           ? 0
                                                   : frames_passed_over(first);
    if ((is_cut || follows_dropout()) && counted > by_time)
      start.leap = std::min<FrameNumber>(*counted - by_time, UINT16_MAX);
    start.first_number += counted.value_or(by_time) - start.leap;
    // Another encoder's frames fall between the old ones, and every edge is to log the cut.
    if (is_cut && !counted && (reached_.had_input || intake_.holds(first - 1)))
      ++start.first_number;
    return start;
  }

  [[nodiscard]] FeedTime capture_of(Intake::Serial serial) const {
    return input_zero_ + intake_[serial].capture.time_since_epoch();
  }

  [[nodiscard]] Place find_anchor() const {
    const FeedTime due_after = worth_going_back_after(now_, last_);
    auto anchor = placement_.before_loss(last_.epoch, due_after);
    for (auto place = frames_.end(); anchor == frames_.end() && place != frames_.begin();) {
      const Frame& frame = *(--place)->second.frame;
      if (frame.run != reached_.newest.run) break;
      if (place->second.twin && !frame.traits.damaged) anchor = place;
    }
    if (anchor == frames_.end()) return anchor;

    bool has_hole = false;
    for (auto place = anchor; place != frames_.begin();) {
      const auto& later = *place--;
      has_hole |= later.first != place->first + 1 && later.second.frame->deadline() > due_after;
      if (!place->second.twin) continue;
      if (*place->second.twin - place->first != *anchor->second.twin - anchor->first) break;
      if (std::exchange(has_hole, false)) anchor = place;
    }
    return anchor;
  }

  /// The first frame after `serial` that follows a hole whose pictures the intake could not count.
  /// The last source may have had them. A pause with no sign of loss is the encoder's.
  [[nodiscard]] std::optional<Intake::Serial> find_hole(Intake::Serial serial) const {
    for (; intake_.holds(serial + 1); ++serial) {
      const Intake::Piece& after = intake_[serial + 1];
      const Duration step = after.capture - intake_[serial].capture;
      const bool is_broken =
          after.follows_loss || after.traits.damaged || after.traits.discontinuity;
      if (is_broken && to_seconds(step) * last_.frames_per_second > 1.5) return serial + 1;
    }
    return std::nullopt;
  }

  /// From `first` on, a frame that is later than the last source's and that there is time to send.
  /// One that has come since the takeover is sent however little time it has.
  [[nodiscard]] Intake::Serial first_to_send(Intake::Serial first,
                                             LocalTime horizon = kLongAgo) const {
    const FeedTime earliest = now_ - last_.latency + kLeastTimeLeft;
    // The ledger vouches that a level input's frame is new, whatever its time.
    const bool is_new = is_level_ && first > 0;
    // A source that had no input has given no numbers to the time since its last frame.
    const FeedTime until = reached_.had_input ? reached_.until : reached_.newest.capture;
    for (first = std::max(first, intake_.begin_serial()); intake_.holds(first); ++first) {
      if ((intake_[first].bytes.empty() && intake_[first].ended) ||
          intake_[first].capture < horizon)
        continue;
      if (capture_of(first) >= (is_new ? reached_.newest.capture : until + kSameMoment) &&
          (capture_of(first) >= earliest || intake_[first].capture >= previous_.taken_at))
        break;
    }
    return first;
  }

  /// Whether the last source went on for a while without input.
  [[nodiscard]] bool follows_silence() const {
    return !reached_.had_input && last_.input == InputState::kNoInput &&
           reached_.until != reached_.newest.capture &&
           now_ < reached_.newest.capture + kLongestDropout;
  }

  /// Whether we hold our input's first packets, and a source was listening just before them.
  /// Otherwise the encoder may have ended a pause unheard.
  [[nodiscard]] bool can_compare_counters() const {
    return !last_.last_counts.empty() && intake_.holds(0) &&
           (intake_[0].capture - kFlowingWithin > previous_.listens_since ||
            (previous_.has_times && capture_of(0) < last_.time));
  }

  [[nodiscard]] bool have_counters_jumped() const {
    if (!can_compare_counters()) return false;
    const ts::PacketCounters last = ts::PacketCounters::from(last_.last_counts);
    ts::PacketCounters seen;
    bool has_jumped = false;
    for (Intake::Serial serial = 0; intake_.holds(serial) && !has_jumped; ++serial) {
      ts::for_each_packet(intake_[serial].bytes, [&](const ts::Packet& packet) {
        has_jumped |= !seen.knows(packet.pid()) && !last.is_followed_by(packet);
        seen.note(packet);
      });
    }
    return has_jumped && !has_muxer_begun();
  }

  /// Whether our input opens as a muxer does. A restarted one may take its stamps from the date.
  [[nodiscard]] bool has_muxer_begun() const {
    ts::LeadIn lead_in(/*under_way=*/true);
    for (Intake::Serial serial = 0; serial < 2 && intake_.holds(serial); ++serial)
      ts::for_each_packet(intake_[serial].bytes, [&](const ts::Packet& any) { lead_in.add(any); });
    return !lead_in.is_mid_stream();
  }

  /// Whether packets were lost in that silence, so that stamps which have kept time count pictures.
  /// An older release tells no counters, and its upgrade goes by the stamps alone.
  [[nodiscard]] bool follows_dropout() const {
    return follows_silence() &&
           (can_compare_counters() ? have_counters_jumped() : previous_.is_handed_over);
  }

  /// The first frame may have no stamp. And the video's counter misses one loss in 16, which those
  /// of the tables then show.
  [[nodiscard]] bool awaits_counters() const {
    return follows_silence() && can_compare_counters() && 4 * kCountersWithin <= last_.latency &&
           now_ < capture_of(0) + kCountersWithin;
  }

  /// How many frames lie between the last numbered one and our frame `first`, if stamps can tell.
  [[nodiscard]] std::optional<FrameNumber> frames_by_stamps(Intake::Serial first) const {
    std::optional<ts::Ticks> period = intake_.picture_period();
    if (!period && last_.frames_per_second > 1)
      period = std::llround(ts::kTicksPerSecond / last_.frames_per_second);
    const FeedTime since = reached_.newest.capture;
    const Match& match = placement_.match();
    if (!period || !reached_.stamp || (reached_.until != since && !follows_dropout()) ||
        match.is_told_apart || (match.pair && !match.pair->has_same_stamp) ||
        placement_.ends_in_slate())
      return std::nullopt;
    for (Intake::Serial serial = intake_.begin_serial(); intake_.holds(serial); ++serial) {
      if (intake_[serial].traits.discontinuity && capture_of(serial) >= since) break;
      const std::optional<ts::Ticks> stamp = ts::picture_stamp(intake_[serial].bytes);
      if (serial < first || !stamp) continue;
      const ts::Ticks step = ts::ticks_between(*reached_.stamp, *stamp);
      const Duration ahead = ts::to_duration(step) - (capture_of(serial) - since);
      const std::int64_t frames =
          ts::pictures_between(step, *period) - static_cast<std::int64_t>(serial - first);
      // Stamps that lag may be a restarted encoder's, and must not leave too few numbers.
      const bool is_known_to_lag = match.pair || last_.unseen_since == reached_.until;
      if (frames < 0 || ahead > Ledger::kMemory ||
          -ahead > (is_known_to_lag ? Ledger::kMemory : 1s))
        break;
      return frames;
    }
    return std::nullopt;
  }

  /// How many pictures our own input has had after the last numbered one, and before `first`.
  [[nodiscard]] FrameNumber frames_passed_over(Intake::Serial first) const {
    if (const std::optional<Match::Pair>& pair = placement_.match().pair) {
      const FrameNumber number = pair->feed + (first - pair->copy);
      return number - std::min(number, reached_.next_number);
    }
    FrameNumber count = 0;
    for (Intake::Serial serial = intake_.begin_serial(); serial < first; ++serial) {
      const std::optional<ts::Ticks> stamp = ts::stamped(intake_[serial]).stamp;
      if (capture_of(serial) >= reached_.newest.capture && stamp && reached_.stamp &&
          ts::ticks_between(*reached_.stamp, *stamp) > 0)
        ++count;
    }
    return count;
  }

  const Intake& intake_;
  const Placement& placement_;
  const Placement::Frames& frames_;
  const PreviousEpoch& previous_;
  const Beacon& last_;
  FeedTime now_;
  FeedTime input_zero_;
  bool is_level_;
  Reached reached_;
};

}  // namespace

Reached reached_by(const Placement& placement, const Beacon& last) {
  const bool had_input = last.input == InputState::kReceiving || last.unseen_since;
  const auto newest = placement.frames().rbegin();
  if (newest != placement.frames().rend() && newest->first >= last.next_frame)
    return reached_at(newest->second, had_input);
  // Just after a takeover, a source's newest frame is well behind its beacon.
  const FeedTime until =
      last.newest_capture > last.time - last.latency ? last.newest_capture : last.time;
  return {last.next_frame, last.unseen_since.value_or(until), last.newest_frame(),
          newest_stamp(last), had_input};
}

void leave_numbers_until(FeedTime now, const Placement& placement, Beacon& last) {
  const Reached reached = reached_by(placement, last);
  last.time = now;
  if (!reached.had_input) return;
  last.next_frame =
      reached.next_number + frames_by_time(now - reached.until, last.frames_per_second);
  last.note_newest(reached.newest);
  last.unseen_since = now;
}

std::optional<Start> find_start(const Intake& intake, const Placement& placement,
                                const PreviousEpoch& previous, FeedTime now, FeedTime input_zero,
                                Way way) {
  const Finder finder(intake, placement, previous, now, input_zero, way != Way::kCold);
  std::optional<Start> start;
  if (way == Way::kBack && !placement.has_slate_after(placement.match().pair.value().feed))
    start = finder.count_on();
  return start ? start : finder.go_past_tip();
}

FeedTime time_for_slate(const Placement& placement, const PreviousEpoch& previous, FeedTime now,
                        Duration encoder_delay) {
  const Frame newest = reached_by(placement, previous.beacon).newest;
  const Duration usual = from_seconds(1 / std::max(previous.beacon.frames_per_second, 5.0F));
  const FeedTime next = newest.capture + (newest.traits.span > 0s ? newest.traits.span : usual);
  const bool goes_on =
      previous.has_times && is_up(previous.beacon.slate) &&
      next + previous.beacon.latency > worth_going_back_after(now, previous.beacon);
  return goes_on ? next : now - encoder_delay;
}

Start start_with_slate(const Intake& intake, const Placement& placement,
                       const PreviousEpoch& previous, FeedTime capture) {
  const Reached reached = reached_by(placement, previous.beacon);
  const FrameNumber missed =
      reached.had_input ? frames_by_time(capture - reached.until, previous.beacon.frames_per_second)
                        : 0;
  return {.first_serial = intake.begin_serial(),
          .first_number = reached.next_number + missed,
          .is_cut = has_begun(reached) && !previous.is_own,
          .counts_skip = true,
          .previous = reached.newest};
}

}  // namespace lockstep
