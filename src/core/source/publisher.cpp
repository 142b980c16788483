#include "core/source/publisher.h"

#include "core/base/ensure.h"
#include "core/base/invariant.h"
#include "core/ts/capture_clock.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

constexpr Duration kBeaconEvery = 100ms;
/// Sources speak to each other five times a second.
constexpr Duration kInTouch = 250ms;
/// By then a follower that hears nothing of us has taken the lead.
constexpr Duration kLongestStandIn = 3s;
/// A frame waits for the encoder's next tables only if that takes at most a quarter of the latency.
constexpr Duration kLeastLatencyToWait = 480ms;
/// A parted leader waits so long for its input's next sound, if the latency has that to spare.
constexpr Duration kLongestWaitForSound = 300ms;
constexpr Duration kLeastLatencyForSound = 1s;
/// Until the input has shown its rate.
constexpr float kAssumedBps = 10e6;
constexpr Duration kMostSmoothing = ts::CaptureClock::kMostSmoothing;
/// Sites may be so far apart.
constexpr Duration kMostOffLine = 8ms;

}  // namespace

Publisher::Publisher(const SourceSettings& settings, TreeContext& context, Intake& intake,
                     Placement& placement, Numberer& numberer, const Framer& framer,
                     const SlateSwitch& slate, LineOfTime& line, Gate& gate)
    : settings_(settings),
      context_(context),
      intake_(intake),
      placement_(placement),
      numberer_(numberer),
      framer_(framer),
      slate_(slate),
      line_(line),
      gate_(gate) {}

FeedTime Publisher::input_zero(LocalTime now) const {
  return context_.clock.to_feed(now) - now.time_since_epoch() - settings_.encoder_delay;
}

Duration Publisher::utc_offset(LocalTime now) const {
  return date(now).time_since_epoch() - context_.clock.to_feed(now).time_since_epoch();
}

FeedTime Publisher::feeds_zero(LocalTime now) const {
  if (context_.leading && !is_waiting_) return input_zero(now) + line_.offset();
  if (!placement_.is_placed()) return input_zero(now);
  return line_.input_zero(now).value_or(*placement_.feeds_zero());
}

bool Publisher::is_parted(LocalTime now) const {
  return other_source_heard_at_ < now - kInTouch && !is_last_leader_gone_;
}

void Publisher::number_input(LocalTime now, const Splicer& splicer,
                             LocalTime other_source_heard_at) {
  other_source_heard_at_ = other_source_heard_at;
  input_may_hide_loss_ = splicer.may_hide_loss();
  held_up_at_ = splicer.held_up_at();
  if (splicer.new_sender_at() != kNever) new_sender_at_ = splicer.new_sender_at();
  if (other_source_heard_at < now - kInTouch) out_of_touch_at_ = now;
  if (other_source_heard_at > now - kLongestStandIn) numberer_.marker().note_follower();
  const bool awaits_sound =
      context_.leading && input_may_hide_loss_ && is_parted(now) && now < gate_.overlap_ends(now);
  const Duration wait = budget() >= kLeastLatencyForSound
                            ? kLongestWaitForSound + std::min<Duration>(line_.offset(), 0ms)
                            : 0ms;
  numberer_.catch_up({.input_zero = feeds_zero(now),
                      .utc_offset = utc_offset(now),
                      .bits_per_second = context_.feed.beacon().full_bps(),
                      .is_leading = context_.leading && !is_waiting_ && !gate_.is_shut(),
                      .input_may_hide_loss = splicer.may_hide_loss(),
                      .alone_at = placement_.has_another_encoder() && now >= gate_.overlap_ends(now)
                                      ? kLongAgo
                                      : std::max(out_of_touch_at_, splicer.gave_up_at()),
                      .awaits_sound_after = awaits_sound ? now - wait : kNever});
}

Duration Publisher::latency() const {
  return to_millis16(
      std::clamp(context_.policy.latency.value_or(settings_.latency), kMinLatency, kMaxLatency));
}

void Publisher::wait_at(const Reached& reached) {
  next_ = {.first_number = reached.next_number};
  newest_ = reached.newest;
  is_waiting_ = true;
  counts_on_ = false;
  unseen_since_ = reached.had_input ? std::optional(reached.until) : std::nullopt;
}

void Publisher::go_on(const Start& start, Epoch epoch) {
  next_ = start;
  newest_ = start.previous;
  is_waiting_ = false;
  unseen_since_.reset();
  counts_on_ = start.counts_on;
  has_departed_ = has_lost_ = has_hole_ = false;
  // The frame before may have been a spare of ours.
  if (counts_on_ && placement_.feed().find(start.first_number - 1) == nullptr) {
    placement_.admit({.epoch = epoch,
                      .number = start.first_number - 1,
                      .capture = newest_.capture,
                      .run = newest_.run},
                     start.first_serial - 1);
  }
  // What our input lagged by before a cut says nothing of the sender that it has now.
  if (start.is_cut && line_.offset() < 0ms) line_.move_to(0ms);
  run_ = newest_.run;
  unlike_.reset();
  if (!start.is_cut && run_ != RunId{}) return;
  if (placement_.match().is_told_apart) unlike_ = run_;
  run_ = static_cast<RunId>(epoch);
}

void Publisher::set_slate(SlateState state, bool is_due) {
  if (std::exchange(slate_state_, state) != state) next_beacon_ = kLongAgo;
  is_slate_due_ = is_due;
}

void Publisher::open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, FrameNumber floor) {
  next_.first_number = std::max(next_.first_number, floor);
  const Credentials& credentials = context_.links.credentials();
  key_ = credentials.signing_key();
  placement_.forget_from(next_.first_number);
  open_.reset();
  recent_.clear();
  opened_at_ = now;
  beacon_ = {.epoch = epoch,
             .time = context_.clock.to_feed(now),
             .oldest_frame = next_.first_number,
             .oldest_seq = kFirstCount,
             .next_frame = next_.first_number,
             .next_seq = kFirstCount,
             .input = input_status(now).receiving ? InputState::kReceiving : InputState::kNoInput,
             .bits_per_second = kAssumedBps};
  if (context_.feed.has_epoch()) {
    const Beacon& last = context_.feed.beacon();
    beacon_.bits_per_second = last.bits_per_second;
    beacon_.past_bps = last.past_bps;
    beacon_.frames_per_second = last.frames_per_second;
    beacon_.stamp_at_zero = last.stamp_at_zero;
    beacon_.samples = last.samples;
    beacon_.last_counts = last.last_counts;
    beacon_.unlike = last.unlike;
    beacon_.lacks_keyframes = last.lacks_keyframes;
    beacon_.slate_until = std::min(last.slate_until, std::optional(newest_.capture));
  }
  if (is_up(slate_state_)) beacon_.slate_until = newest_.capture;
  beacon_.note_newest(newest_);
  refresh_beacon(now);
  gate_.call_for_votes(now, beacon_);

  const EpochStart epoch_start{epoch,
                               timeline,
                               next_.first_number,
                               static_cast<std::uint16_t>(symbol_bytes_for(settings_.packet_bytes)),
                               credentials.certificate,
                               std::nullopt,
                               counts_on_ ? beacon_.landmark : std::nullopt};
  context_.feed.open(
      now, {Signed<EpochStart>::by(*key_, epoch_start), Signed<Beacon>::by(*key_, beacon_)});
  // Nodes that saw only this beacon, from before the backlog, would find our numbers behind.
  next_beacon_ = now;
}

bool Publisher::advance(LocalTime now) {
  // A shorter latency may leave no time to make up for our input's lag.
  if (!is_waiting_ && line_.offset() < -most_lag_in(budget())) line_.move_to(0ms);
  const size_t payload_bytes = stream().symbol_bytes() - SymbolHeader::kBytes;
  while (true) {
    if (!open_ && !find_usable_frame(now)) break;
    Intake::Piece& piece = intake_[next_.first_serial];
    if (!open_) open_frame(now, piece);
    if (open_->bytes_sent == 0) open_->start.keyframe = piece.traits.keyframe;

    // A frame's bytes go out as they come in; only a last, partial symbol waits for the seal.
    open_->packer.add(ByteView(piece.bytes).subspan(open_->packer.taken()));
    const ByteView unsent = open_->packer.packed().subspan(open_->bytes_sent);
    const size_t size = unsent.size() - (unsent.size() % payload_bytes);
    stream().append(open_->frame, open_->start, unsent.first(size), /*is_end=*/false);
    open_->bytes_sent += size;
    // A frame may turn out to be flawed, and the lease may end while it comes in.
    if (!piece.ended || ask_gate(now) == Gate::Verdict::kWait ||
        !numberer_.is_committed(next_.first_serial))
      break;
    if (may_clash_with_spares()) return false;
    close_frame(piece);
    gate_.note_signed(now);
  }
  if (now >= next_beacon_ || gate_.has_news(now, beacon_)) sign_beacon(now);
  return true;
}

// Within an epoch a name has one picture and one set of numbers. A follower whose input had what
// ours lacks may have signed the next names already, unless it was in touch and could lend it.
bool Publisher::may_clash_with_spares() const {
  const Intake::Piece& piece = intake_[next_.first_serial];
  const bool is_within_slate =
      piece.is_slate && is_slate(newest_) && newest_.epoch == beacon_.epoch;
  // The cut to the feed's slate has opened an epoch if it needed one.
  if (!numberer_.is_alone() || is_within_slate || piece.is_cut ||
      slate_.has_made(next_.first_serial))
    return false;
  if (context_.feed.spares() != nullptr) return piece.may_differ();
  // A follower's spares may be unheard of, and only a hidden loss would shift their names.
  return input_may_hide_loss_ && piece.skipped > 0 && !piece.traits.discontinuity &&
         other_source_heard_at_ > opened_at_ - kLongestStandIn && !next_.counts_skip;
}

std::optional<Duration> Publisher::lateness(LocalTime now, const Intake::Piece& piece) const {
  const std::optional<ts::Ticks> stamp = ts::stamped(piece).stamp;
  if (!stamp || !beacon_.stamp_at_zero) return std::nullopt;
  const Duration late = ts::to_duration(ts::ticks_between(
      stamp_at_zero(*stamp, own_capture(now, piece)), *beacon_.stamp_at_zero % ts::kTickWrap));
  return std::chrono::abs(late) < Ledger::kMemory ? std::optional(late) : std::nullopt;
}

Gate::Verdict Publisher::ask_gate(LocalTime now) {
  const Intake::Piece& piece = intake_[next_.first_serial];
  const LocalTime arrival = piece.capture + line_.offset();
  // A spare would not be signed beside a break, where the other source may have other bytes.
  const Intake::Serial after = next_.first_serial + 1;
  if (piece.may_differ() || (piece.ended && (!intake_.holds(after) || intake_[after].may_differ())))
    gate_.stand_in_until(kLongAgo);
  // The frames of an encoder at a constant rate never keep to their stamps, but do so alike at both
  // sources. Only a break or an unusual pause can be this input's alone.
  const bool is_upset = has_departed_ || piece.follows_loss || piece.moves_line ||
                        has_new_sender(now, piece) || held_up_at_ + kSameMoment >= piece.capture;
  const bool begins_slate = piece.is_slate && !is_slate(newest_);
  // The RTP count may move by a margin there. On the smaller side of a split, edges would stay
  // above the holder's count.
  has_lost_ |= piece.follows_loss || piece.traits.damaged;
  const bool moves_count = has_lost_ || newest_.traits.damaged;
  if (open_ || !(is_upset || begins_slate || moves_count))
    return gate_.judge(now, arrival, std::nullopt);
  const std::optional<Duration> late = lateness(now, piece);
  has_departed_ = !late || std::chrono::abs(*late) > kMostOffLine || begins_slate || moves_count;
  const LocalTime was_due_at = arrival - std::max<Duration>(late.value_or(0s), 0s);
  const Gate::Verdict verdict =
      gate_.judge(now, arrival, has_departed_ ? std::optional(was_due_at) : std::nullopt);
  const bool is_off_line = late && std::chrono::abs(*late) > kMostOffLine;
  if (!(is_off_line || moves_count) || !gate_.has_standby_in_touch(now)) return verdict;
  return std::max(verdict, ask_standby(now, moves_count));
}

// One answer does for all the frames of a burst.
Gate::Verdict Publisher::ask_standby(LocalTime now, bool moves_count) {
  const Intake::Piece& piece = intake_[next_.first_serial];
  if (!beacon_.departure || std::min(piece.capture, now) > departure_told_at_) {
    beacon_.departure = {next_.first_number, own_capture(now, piece), moves_count};
    next_beacon_ = departure_told_at_ = now;
  }
  return gate_.judge_departure(next_.first_number, departure_told_at_);
}

bool Publisher::find_usable_frame(LocalTime now) {
  if (is_waiting_ || is_slate_due_) return false;
  // Skipped frames keep their numbers, so edges account for them and a standby stays in step.
  for (; next_.first_serial < intake_.end_serial(); ++next_.first_serial, ++next_.first_number) {
    if (next_.first_serial < intake_.begin_serial()) continue;
    Intake::Piece& piece = intake_[next_.first_serial];
    if (piece.bytes.empty()) continue;
    const Gate::Verdict verdict = ask_gate(now);
    if (verdict == Gate::Verdict::kWait) break;
    if (placement_.has_aired(next_.first_serial)) {
      // It has had a number, and is no gap.
      --next_.first_number;
      next_.is_cut = next_.discontinuity = true;
      continue;
    }
    if (!count_hidden_loss(now)) break;
    // Nodes keep frames for the latency, and believe none from the future.
    const LocalTime capture = piece.capture - settings_.encoder_delay + line_.offset();
    if (capture > now + kLevelWithin) break;
    const bool is_overdue = capture + latency() < now;
    if (!is_overdue && verdict == Gate::Verdict::kSign &&
        (piece.traits.may_cut_in() || !next_.is_cut)) {
      const std::uint16_t leap =
          std::min<int>(std::exchange(next_.leap, 0), UINT16_MAX - piece.traits.lost_before);
      next_.first_number += leap;
      piece.traits.lost_before += leap;
      return true;
    }
    // An open frame may yet turn out to be a keyframe.
    if (!piece.ended) break;
    note_skipped(piece, verdict);
  }
  return false;
}

void Publisher::note_skipped(const Intake::Piece& piece, Gate::Verdict verdict) {
  next_.counts_skip = false;
  if (verdict == Gate::Verdict::kSkip && (piece.traits.discontinuity || piece.is_slate))
    next_.is_cut = next_.discontinuity = true;
  // A slate's picture is none of the encoder's, so a gap must not count it.
  if (piece.is_slate) --next_.first_number;
  has_hole_ |= piece.is_slate || piece.traits.follows_hole;
}

bool Publisher::count_hidden_loss(LocalTime now) {
  Intake::Piece& piece = intake_[next_.first_serial];
  if (std::exchange(piece.skip_is_loss, false) && piece.traits.lost_before == 0 &&
      !next_.counts_skip) {
    next_.first_number += piece.traits.lost_before = piece.skipped;
  }
  if (piece.skipped == 0 || piece.traits.discontinuity || piece.traits.lost_before > 0 ||
      next_.counts_skip)
    return true;
  if (!may_clash_with_spares() && (!input_may_hide_loss_ || latency() < kLeastLatencyToWait))
    return true;
  const std::optional<bool> is_loss = intake_.shows_loss_from(next_.first_serial, now);
  if (is_loss == true) next_.first_number += piece.traits.lost_before = piece.skipped;
  return is_loss.has_value();
}

FeedTime Publisher::own_capture(LocalTime now, const Intake::Piece& piece) const {
  return input_zero(now) + piece.capture.time_since_epoch() + line_.offset();
}

std::optional<Landmark> Publisher::landmark() const {
  std::optional<Landmark> landmark = placement_.landmark_before(next_.first_number);
  if (!landmark) return std::nullopt;
  landmark->base = line_.base();
  const Intake::Serial next = next_.first_serial;
  const bool leads_to_break = intake_.holds(next) && intake_[next].may_differ();
  if (counts_on_ && landmark->number + 1 == next_.first_number && intake_.holds(next - 1) &&
      !leads_to_break)
    landmark->numbers_hash = hash_of_numbers(intake_[next - 1]);
  return landmark;
}

// The sender's first frames may have been passed over.
bool Publisher::has_new_sender(LocalTime now, const Intake::Piece& piece) const {
  const Duration since_last = own_capture(now, piece) - newest_.capture;
  return new_sender_at_ >= piece.capture - std::max(since_last, kMostSmoothing) &&
         new_sender_at_ <= piece.capture + kMostSmoothing;
}

void Publisher::move_line(LocalTime now, const Intake::Piece& piece) {
  if (!has_new_sender(now, piece)) {
    line_.keep(without_ended_lag(line_.offset(), placement_, intake_, next_.first_serial,
                                 next_.first_number, input_zero(now)));
    return;
  }
  // A new sender may come by another way, so its own times count, as far as the feed's still rise.
  const Duration pause = own_capture(now, piece) - beacon_.newest_capture -
                         std::min(newest_.traits.span, kMostSmoothing);
  line_.move_to(std::max<Duration>(line_.offset() - std::max<Duration>(pause, 0ms), 0ms));
}

void Publisher::open_frame(LocalTime now, const Intake::Piece& piece) {
  move_line(now, piece);
  const FeedTime capture = std::max(own_capture(now, piece), beacon_.newest_capture + 1us);

  open_ = {.frame = {.epoch = beacon_.epoch,
                     .number = next_.first_number,
                     .capture = capture,
                     .latency = latency(),
                     .capture_utc = UtcTime{capture.time_since_epoch() + beacon_.utc_offset},
                     .bound_by = context_.policy.notices.binding(context_.clock.to_local(capture))},
           .start{stream().end_seq()}};
  if (beacon_.input == InputState::kNoInput) next_beacon_ = std::min(next_beacon_, now);
}

void Publisher::close_frame(Intake::Piece& piece) {
  ensure(numberer_.is_committed(next_.first_serial), "a leader signs only committed numbers");
  Frame& frame = open_->frame;
  ENSURE_IN_TESTS(context_.leading && !is_waiting_ && !gate_.is_shut(),
                  "only a leader signs, and only through the open gate");
  ENSURE_IN_TESTS(frame.epoch == beacon_.epoch && frame.number == next_.first_number,
                  "a frame ends under the name that it began with");
  ENSURE_IN_TESTS(frame.capture > beacon_.newest_capture, "capture times rise within an epoch");
  ENSURE_IN_TESTS(
      frame.epoch != newest_.epoch || static_cast<std::int64_t>(frame.number - newest_.number) > 0,
      "numbers rise within an epoch");
  frame.traits = piece.traits;
  frame.traits.discontinuity |= std::exchange(next_.discontinuity, false);
  frame.traits.follows_hole |= std::exchange(has_hole_, false);
  frame.digest = intake_.digest(next_.first_serial);
  frame.previous = intake_.previous_of(next_.first_serial);
  frame.bytes = std::move(piece.bytes);
  frame.first_datagram = piece.numbered.first_datagram;
  frame.first_packet = piece.numbered.first_packet;
  frame.stamp = piece.numbered.stamp;
  frame.marks = piece.numbered.marks;
  frame.opening = piece.numbered.opening;
  frame.run = run_;

  const ByteView packed = open_->packer.packed();
  Bytes tail(packed.begin() + static_cast<std::ptrdiff_t>(open_->bytes_sent), packed.end());
  Writer(tail).raw(seal_frame(frame, packed, open_->start,
                              context_.links.credentials().certificate.feed, *key_));
  stream().append(frame, open_->start, tail, /*is_end=*/true);

  const size_t headers = (stream().end_seq() - open_->start.seq) * SymbolHeader::kBytes;
  recent_.add({frame.first_lost(), open_->start.seq, frame.capture, frame.deadline(),
               open_->bytes_sent + tail.size() + headers, open_->packer.padding()});
  if (frame.run != beacon_.newest_run) beacon_.unlike = unlike_;
  beacon_.note_newest(frame);
  beacon_.lacks_keyframes = frame.traits.lacks_keyframes;
  if (slate_.has_made(next_.first_serial)) {
    beacon_.slate_until = frame.capture;
  } else if (const std::optional<ts::Ticks> stamp = stamp_of(frame.bytes, frame.traits)) {
    beacon_.stamp_at_zero = stamp_at_zero(*stamp, frame.capture);
  }
  piece.bytes = std::exchange(frame.bytes, {});
  newest_ = frame;
  placement_.add_own(frame, next_.first_serial);
  next_.is_cut = next_.counts_skip = false;
  counts_on_ = true;
  has_departed_ = has_lost_ = false;
  ++next_.first_serial;
  ++next_.first_number;
  open_.reset();
}

void Publisher::refresh_beacon(LocalTime now) {
  beacon_.utc_offset = utc_offset(now);
  beacon_.loan = context_.clock.loan_to_sign();
  beacon_.latency = to_millis16(latency());
  beacon_.numbers = numberer_.marker().news();
  beacon_.landmark = landmark();
  beacon_.unseen_since = unseen_since_;
  beacon_.slate = slate_state_;
  // A source that has yet to obey `slate on` must not seem to know of a later `slate off`.
  beacon_.slate_by.reset();
  if (slate_state_ != SlateState::kNoClip &&
      context_.policy.slate == (slate_state_ == SlateState::kHeld))
    beacon_.slate_by = context_.policy.notices.binding(kNever);
}

void Publisher::sign_beacon(LocalTime now) {
  next_beacon_ = now + kBeaconEvery;
  const InputStatus input = input_status(now);
  beacon_.time = std::max(context_.clock.to_feed(now), beacon_.time + 1ns);
  // After a break that the operator has announced, the encoder need not be running.
  if (context_.policy.off_air) unseen_since_.reset();
  refresh_beacon(now);
  beacon_.next_frame = next_.first_number;
  beacon_.next_seq = stream().end_seq();
  if (beacon_.landmark && beacon_.landmark->numbers_hash)
    line_.note(intake_[next_.first_serial - 1].capture, *beacon_.landmark);
  if (counts_on_) beacon_.samples = placement_.samples();
  beacon_.age = to_millis16(input.budget_eaten + settings_.encoder_delay);
  beacon_.input = input.receiving           ? InputState::kReceiving
                  : context_.policy.off_air ? InputState::kOffAir
                                            : InputState::kNoInput;
  if (input.receiving) {
    beacon_.last_counts.clear();
  } else if (counts_on_ && beacon_.last_counts.empty()) {
    beacon_.last_counts = framer_.counters().some();
  }
  beacon_.lacks_pictures = input.lacks_pictures();
  if (!has_departed_ && now > departure_told_at_ + latency()) beacon_.departure.reset();
  // The numbers of lost pictures go with the frame after them, which tells edges their cause.
  const bool has_next =
      open_ || (has_departed_ && !is_waiting_ && intake_.holds(next_.first_serial));
  beacon_.oldest_frame = has_next
                             ? intake_[next_.first_serial].traits.first_lost(next_.first_number)
                             : next_.first_number;
  beacon_.oldest_seq = open_ ? open_->start.seq : beacon_.next_seq;
  recent_.describe(beacon_);
  gate_.call_for_votes(now, beacon_);
  context_.feed.offer(now, Signed<Beacon>::by(*key_, beacon_));
}

}  // namespace lockstep
