#include "core/source/publisher.h"

#include "core/base/ensure.h"
#include "core/source/landmark.h"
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
/// Until the input has shown its rate.
constexpr float kAssumedBps = 10e6;
/// A predecessor's capture times give way to our own by 1 ms a second.
constexpr int kOffsetDecay = 1000;

}  // namespace

Publisher::Publisher(const SourceSettings& settings, TreeContext& context, Intake& intake,
                     Shadow& shadow, Numberer& numberer, const Framer& framer,
                     CaptureOffset& offset)
    : settings_(settings),
      context_(context),
      intake_(intake),
      shadow_(shadow),
      numberer_(numberer),
      framer_(framer),
      offset_(offset) {}

FeedTime Publisher::input_zero(LocalTime now) const {
  return context_.clock.to_feed(now) - now.time_since_epoch() - settings_.encoder_delay;
}

Duration Publisher::utc_offset(LocalTime now) const {
  return date(now).time_since_epoch() - context_.clock.to_feed(now).time_since_epoch();
}

Duration Publisher::far_lag(LocalTime now) const {
  if (context_.leading && !next_.is_behind) return next_.sheds_offset ? -next_.capture_offset : 0ms;
  const Duration lag = shadow_.lag(input_zero(now)).value_or(0ms);
  return std::chrono::abs(lag) > kFarBehind ? lag : 0ms;
}

void Publisher::number_input(LocalTime now, const Splicer& splicer,
                             LocalTime other_source_heard_at) {
  other_source_heard_at_ = other_source_heard_at;
  input_may_hide_loss_ = splicer.may_hide_loss();
  if (other_source_heard_at < now - kInTouch) out_of_touch_at_ = now;
  if (context_.leading && next_.is_behind) catch_up(now);
  numberer_.catch_up({.input_zero = input_zero(now) - far_lag(now),
                      .utc_offset = utc_offset(now),
                      .bits_per_second = context_.feed.beacon().full_bps(),
                      .is_leading = context_.leading && !next_.is_behind,
                      .input_may_hide_loss = splicer.may_hide_loss(),
                      .alone_at = shadow_.has_another_encoder()
                                      ? kLongAgo
                                      : std::max(out_of_touch_at_, splicer.gave_up_at())});
}

Duration Publisher::latency() const {
  return to_millis16(
      std::clamp(context_.policy.latency.value_or(settings_.latency), kMinLatency, kMaxLatency));
}

EncoderId Publisher::name_encoder(Epoch epoch) const {
  if (!next_.previous) return EncoderId::kFirst;
  const EncoderId last = next_.previous->encoder;
  // Keeping our name spares a wait at the edges that never left this encoder.
  const EncoderId own = shadow_.shares_encoder() ? last : encoder_.value_or(last);
  return next_.needs_keyframe && own == last ? static_cast<EncoderId>(epoch) : own;
}

void Publisher::open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, Handover handover,
                           const Beacon* rates) {
  const Credentials& credentials = context_.links.credentials();
  key_ = credentials.signing_key();
  next_ = std::move(handover);
  encoder_ = name_encoder(epoch);
  shadow_.forget_from(next_.first_number);
  has_others_times_ = next_.published || next_.is_behind;
  open_.reset();
  recent_.clear();
  newest_ = next_.previous.value_or(Frame{});
  opened_at_ = now;
  beacon_ = {.epoch = epoch,
             .time = context_.clock.to_feed(now),
             .utc_offset = utc_offset(now),
             .oldest_frame = next_.first_number,
             .oldest_seq = kFirstCount,
             .next_frame = next_.first_number,
             .next_seq = kFirstCount,
             .latency = to_millis16(latency()),
             .input = framer_.status(now).receiving ? InputState::kReceiving : InputState::kNoInput,
             .bits_per_second = rates != nullptr ? rates->bits_per_second : kAssumedBps,
             .past_bps = rates != nullptr ? rates->past_bps : 0,
             .frames_per_second = rates != nullptr ? rates->frames_per_second : 0,
             .stamp_at_zero = rates != nullptr ? rates->stamp_at_zero : std::nullopt};
  if (next_.previous) beacon_.note_newest(*next_.previous);
  beacon_.unseen_since = next_.unseen_since;
  beacon_.numbers = numberer_.news();
  beacon_.landmark = landmark(now);

  const EpochStart epoch_start{epoch,
                               timeline,
                               next_.first_number,
                               static_cast<std::uint16_t>(symbol_bytes_for(settings_.packet_bytes)),
                               credentials.certificate,
                               std::nullopt,
                               beacon_.landmark};
  context_.feed.open(
      now, {Signed<EpochStart>::by(*key_, epoch_start), Signed<Beacon>::by(*key_, beacon_)});
  // Nodes that saw only this beacon, from before the backlog, would find our numbers behind.
  next_beacon_ = now;
}

Handover Publisher::position() const {
  Handover position = next_;
  position.previous = newest_;
  return position;
}

bool Publisher::advance(LocalTime now) {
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
    if (!piece.ended) break;
    if (may_clash_with_spares()) return false;
    close_frame(piece);
  }
  if (now >= next_beacon_) sign_beacon(now);
  return true;
}

// Within an epoch a name has one picture and one set of numbers. A follower whose input had what
// ours lacks may have signed the next names already, unless it was in touch and could lend it.
bool Publisher::may_clash_with_spares() const {
  const Intake::Piece& piece = intake_[next_.first_serial];
  if (!numberer_.is_alone()) return false;
  if (context_.feed.spares() != nullptr) return piece.may_differ();
  // A follower's spares may be unheard of, and only a hidden loss would shift their names.
  return piece.skipped > 0 && !piece.traits.discontinuity &&
         other_source_heard_at_ > opened_at_ - kLongestStandIn && !is_skip_counted();
}

bool Publisher::is_skip_counted() const {
  return next_.counts_skip &&
         next_.first_number == context_.feed.signed_epoch().epoch_start.body.first_frame;
}

void Publisher::catch_up(LocalTime now) {
  shadow_.catch_up();
  for (next_.first_serial = std::max(next_.first_serial, intake_.begin_serial());
       intake_.holds(next_.first_serial); ++next_.first_serial) {
    const Intake::Piece& piece = intake_[next_.first_serial];
    if (piece.bytes.empty() || is_published(next_, shadow_, piece, input_zero(now))) continue;
    return join_on(piece, next_.catches_up_by || shadow_.is_far_behind(input_zero(now)) ||
                              (next_.landmark && holds_landmark(intake_, *next_.landmark)));
  }
}

void Publisher::join_on(const Intake::Piece& piece, bool has_same_encoder) {
  next_.is_behind = false;
  if (has_same_encoder) {
    next_.needs_keyframe = next_.discontinuity = false;
    encoder_ = newest_.encoder;
  }
  numberer_.publish_from(next_.first_serial, next_.needs_keyframe);
  // Only the time that has passed can count what another encoder has made meanwhile.
  if (next_.needs_keyframe) return;
  next_.unseen_since.reset();
  next_.catches_up_by.reset();
  const std::optional<PictureTime> published = std::exchange(next_.published, std::nullopt);
  const std::optional<ts::Ticks> stamp = ts::stamped(piece).stamp;
  const std::optional<ts::Ticks> period = intake_.picture_period();
  const ts::Ticks step = stamp && published ? ts::ticks_between(published->stamp, *stamp) : 0;
  const bool may_be_pause = has_same_encoder && piece.follows_pause && !piece.follows_loss;
  // A longer step is a jump of the stamps, unless the intake has counted the pictures in it.
  const bool holds_pictures =
      ts::to_duration(step) < kLongestHoldUp || piece.traits.lost_before > 0;
  if (period && step > 0 && holds_pictures && !may_be_pause)
    next_.first_number += std::max<std::int64_t>(ts::pictures_between(step, *period), 0);
}

bool Publisher::find_usable_frame(LocalTime now) {
  if (next_.is_behind) return false;
  // Skipped frames keep their numbers, so edges account for them and a standby stays in step.
  for (; next_.first_serial < intake_.end_serial(); ++next_.first_serial, ++next_.first_number) {
    if (next_.first_serial < intake_.begin_serial()) continue;
    const Intake::Piece& piece = intake_[next_.first_serial];
    if (is_published(next_, shadow_, piece, input_zero(now))) {
      // The last source gave this picture a number, so it must not use up another.
      --next_.first_number;
      continue;
    }
    if (piece.bytes.empty()) continue;
    count_unseen(now, piece);
    if (!count_hidden_loss(now)) break;
    // Nodes keep frames for the latency, and believe none from the future.
    const LocalTime capture = piece.capture - settings_.encoder_delay + delay_of_input();
    if (capture > now + kMostLag) break;
    const bool is_overdue = capture + latency() < now;
    if (!is_overdue && (piece.traits.may_cut_in() || !next_.needs_keyframe)) return true;
    // An open frame may yet turn out to be a keyframe.
    if (!piece.ended) break;
  }
  return false;
}

void Publisher::count_unseen(LocalTime now, const Intake::Piece& piece) {
  if (const std::optional<FeedTime> since = std::exchange(next_.unseen_since, std::nullopt))
    next_.first_number +=
        frames_by_time(own_capture(now, piece) - *since, beacon_.frames_per_second);
}

bool Publisher::count_hidden_loss(LocalTime now) {
  Intake::Piece& piece = intake_[next_.first_serial];
  if (std::exchange(piece.skip_is_loss, false) && piece.traits.lost_before == 0 &&
      !is_skip_counted()) {
    next_.first_number += piece.traits.lost_before = piece.skipped;
  }
  // A frame that may clash with spares has its loss counted as it gets an epoch of its own.
  if (piece.skipped == 0 || piece.traits.discontinuity || piece.traits.lost_before > 0 ||
      !input_may_hide_loss_ || may_clash_with_spares() || is_skip_counted() ||
      latency() < kLeastLatencyToWait) {
    return true;
  }
  const std::optional<bool> is_loss = intake_.shows_loss_from(next_.first_serial, now);
  if (is_loss == true) next_.first_number += piece.traits.lost_before = piece.skipped;
  return is_loss.has_value();
}

FeedTime Publisher::own_capture(LocalTime now, const Intake::Piece& piece) const {
  return input_zero(now) + piece.capture.time_since_epoch() + next_.capture_offset;
}

std::optional<Landmark> Publisher::landmark(LocalTime now) const {
  if (!intake_.holds(next_.first_serial - 1) || next_.first_number == 0 || has_others_times_)
    return std::nullopt;
  const Intake::Piece& piece = intake_[next_.first_serial - 1];
  const bool leads_to_break =
      intake_.holds(next_.first_serial) && intake_[next_.first_serial].may_differ();
  if (!piece.ended || piece.traits.is_flawed() || leads_to_break || !can_be_landmark(piece))
    return std::nullopt;
  Landmark landmark = landmark_of(piece, next_.first_number - 1, own_capture(now, piece));
  landmark.base = offset_.base();
  landmark.base.to_shed = next_.sheds_offset ? next_.capture_offset : 0ms;
  return landmark;
}

void Publisher::shed_offset(LocalTime now, const Intake::Piece& piece) {
  // An offset that makes up for our input's lag ends with that lag. The feed's times then stay as
  // they were, so there is no move to tell.
  if (next_.capture_offset < 0ms) {
    const FeedTime capture = own_capture(now, piece);
    const FeedTime earliest =
        shadow_.past()
            .earliest_for(
                {.number = next_.first_number, .capture = capture, .traits = piece.traits},
                piece.bytes, intake_.picture_period())
            .value_or(capture);
    next_.capture_offset += std::clamp<Duration>(earliest - capture, 0ms, -next_.capture_offset);
  }
  const Duration decay =
      std::clamp<Duration>(own_capture(now, piece) - beacon_.newest_capture, 0s, 1s) /
      (next_.sheds_offset ? kFastOffsetDecay : kOffsetDecay);
  // Two sources that are parted must not move apart, unless they are too far apart to stay
  // together.
  const bool is_parted = numberer_.is_alone() && other_source_heard_at_ < now - kInTouch;
  if (!is_parted || next_.sheds_offset) {
    const Duration step = -std::clamp(next_.capture_offset, -decay, decay);
    next_.capture_offset += step;
    offset_.move(step);
  }
}

void Publisher::open_frame(LocalTime now, const Intake::Piece& piece) {
  // A frame that needs an epoch of its own is opened again in that one.
  if (std::exchange(shed_for_, next_.first_serial) != next_.first_serial) shed_offset(now, piece);
  const FeedTime capture = std::max(own_capture(now, piece), beacon_.newest_capture + 1us);

  open_ = {.frame = {.epoch = beacon_.epoch,
                     .number = next_.first_number,
                     .capture = capture,
                     .latency = latency(),
                     .capture_utc = UtcTime{capture.time_since_epoch() + beacon_.utc_offset}},
           .start{stream().end_seq()}};
  if (beacon_.input == InputState::kNoInput) next_beacon_ = std::min(next_beacon_, now);
}

void Publisher::close_frame(Intake::Piece& piece) {
  ensure(numberer_.is_committed(next_.first_serial), "a leader signs only committed numbers");
  Frame& frame = open_->frame;
  frame.traits = piece.traits;
  frame.traits.discontinuity |= std::exchange(next_.discontinuity, false);
  frame.bytes = std::move(piece.bytes);
  frame.first_datagram = piece.numbered.first_datagram;
  frame.first_packet = piece.numbered.first_packet;
  frame.stamp = piece.numbered.stamp;
  frame.marks = piece.numbered.marks;
  frame.opening = piece.numbered.opening;
  frame.encoder = *encoder_;

  const ByteView packed = open_->packer.packed();
  Bytes tail(packed.begin() + static_cast<std::ptrdiff_t>(open_->bytes_sent), packed.end());
  Writer(tail).raw(seal_frame(frame, packed, open_->start,
                              context_.links.credentials().certificate.feed, *key_));
  stream().append(frame, open_->start, tail, /*is_end=*/true);

  const size_t headers = (stream().end_seq() - open_->start.seq) * SymbolHeader::kBytes;
  recent_.add({frame.first_lost(), open_->start.seq, frame.capture, frame.deadline(),
               open_->bytes_sent + tail.size() + headers, open_->packer.padding()});
  beacon_.note_newest(frame);
  if (const auto stamp = stamp_at_zero(ts::stamped(frame), frame.capture))
    beacon_.stamp_at_zero = stamp;
  piece.bytes = std::exchange(frame.bytes, {});
  newest_ = frame;
  shadow_.add_own(frame, next_.first_serial);
  next_.needs_keyframe = has_others_times_ = false;
  // Our input has passed the last source's, so stamps that fall back are the encoder's doing.
  if (ts::stamped(piece).stamp) next_.published.reset();
  ++next_.first_serial;
  ++next_.first_number;
  open_.reset();
}

void Publisher::sign_beacon(LocalTime now) {
  next_beacon_ = now + kBeaconEvery;
  const InputStatus input = framer_.status(now);
  beacon_.time = std::max(context_.clock.to_feed(now), beacon_.time + 1ns);
  beacon_.utc_offset = utc_offset(now);
  beacon_.next_frame = next_.first_number;
  beacon_.next_seq = stream().end_seq();
  beacon_.numbers = numberer_.news();
  beacon_.landmark = landmark(now);
  if (beacon_.landmark) offset_.note(intake_[next_.first_serial - 1].capture, *beacon_.landmark);
  beacon_.latency = to_millis16(latency());
  beacon_.age = to_millis16(input.budget_eaten + settings_.encoder_delay);
  beacon_.input = input.receiving           ? InputState::kReceiving
                  : context_.policy.off_air ? InputState::kOffAir
                                            : InputState::kNoInput;
  beacon_.lacks_pictures = input.lacks_pictures();
  // After a break that the operator has announced, the encoder need not be running.
  if (context_.policy.off_air) next_.unseen_since.reset();
  beacon_.unseen_since = next_.unseen_since;
  // The numbers of lost pictures go with the frame after them, which tells edges their cause.
  beacon_.oldest_frame = open_ ? intake_[next_.first_serial].traits.first_lost(next_.first_number)
                               : next_.first_number;
  beacon_.oldest_seq = open_ ? open_->start.seq : beacon_.next_seq;
  recent_.describe(beacon_);
  context_.feed.offer(now, Signed<Beacon>::by(*key_, beacon_));
}

}  // namespace lockstep
