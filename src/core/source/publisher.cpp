#include "core/source/publisher.h"

#include "core/marks/rtp_phase.h"

namespace lockstep {
namespace {

constexpr Duration kBeaconEvery = 100ms;
/// Until the input has shown its rate.
constexpr float kAssumedBps = 10e6;
/// A predecessor's capture times give way to our own by 1 ms a second.
constexpr int kOffsetDecay = 1000;

}  // namespace

Publisher::Publisher(const SourceSettings& settings, TreeContext& context, Intake& intake,
                     Shadow& shadow, const Framer& framer)
    : settings_(settings), context_(context), intake_(intake), shadow_(shadow), framer_(framer) {}

FeedTime Publisher::input_zero(LocalTime now) const {
  return context_.clock.to_feed(now) - now.time_since_epoch() - settings_.encoder_delay;
}

Duration Publisher::utc_offset(LocalTime now) const {
  return date(now).time_since_epoch() - context_.clock.to_feed(now).time_since_epoch();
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
  open_.reset();
  recent_.clear();
  marker_ = {};
  newest_ = next_.previous.value_or(Frame{});
  opened_at_ = now;
  beacon_ = {.epoch = epoch,
             .time = context_.clock.to_feed(now),
             .utc_offset = utc_offset(now),
             .oldest_frame = next_.first_number,
             .oldest_seq = kFirstCount,
             .next_frame = next_.first_number,
             .next_seq = kFirstCount,
             .next_datagram = next_.first_datagram,
             .latency = to_millis16(latency()),
             .input = framer_.status(now).receiving ? InputState::kReceiving : InputState::kNoInput,
             .bits_per_second = rates != nullptr ? rates->bits_per_second : kAssumedBps,
             .frames_per_second = rates != nullptr ? rates->frames_per_second : 0,
             .stamp_at_zero = rates != nullptr ? rates->stamp_at_zero : std::nullopt};
  if (next_.previous) {
    marker_.resume(*next_.previous);
    beacon_.note_newest(*next_.previous);
  }

  const EpochStart epoch_start{epoch, timeline, next_.first_number,
                               static_cast<std::uint16_t>(symbol_bytes_for(settings_.packet_bytes)),
                               credentials.certificate};
  context_.feed.open(
      now, {Signed<EpochStart>::by(*key_, epoch_start), Signed<Beacon>::by(*key_, beacon_)});
  // Nodes that saw only this beacon, from before the backlog, would find our numbers behind.
  next_beacon_ = now;
}

Handover Publisher::position() const {
  Handover position = next_;
  if (open_) position.captures[next_.first_number] = open_->frame.capture;
  position.previous = newest_;
  return position;
}

void Publisher::advance(LocalTime now) {
  const size_t payload_bytes = stream().symbol_bytes() - SymbolHeader::kBytes;
  while (true) {
    if (!open_ && !find_usable_frame(now)) break;
    Intake::Piece& piece = intake_[next_.first_serial];
    if (!open_) open_frame(now, piece);
    if (open_->bytes_sent == 0) open_->start.keyframe = piece.traits.keyframe;

    // A frame's bytes go out as they come in; only a last, partial symbol waits for the seal.
    for (; piece.bytes.size() - open_->bytes_sent >= payload_bytes;
         open_->bytes_sent += payload_bytes) {
      publish_symbol(ByteView(piece.bytes).subspan(open_->bytes_sent, payload_bytes), false);
    }
    if (!piece.ended) break;
    close_frame(piece);
  }
  if (now >= next_beacon_) sign_beacon(now);
}

bool Publisher::find_usable_frame(LocalTime now) {
  // A scrambled stream may never show a keyframe.
  if (now > opened_at_ + kLongestWaitForKeyframe) next_.needs_keyframe = false;
  // Skipped frames keep their numbers, so edges account for them and a standby stays in step.
  for (; next_.first_serial < intake_.end_serial(); ++next_.first_serial, ++next_.first_number) {
    if (next_.first_serial < intake_.begin_serial()) continue;
    const Intake::Piece& piece = intake_[next_.first_serial];
    if (piece.bytes.empty()) continue;
    const bool is_overdue = piece.capture - settings_.encoder_delay + latency() < now;
    if (!is_overdue && (piece.traits.keyframe || !next_.needs_keyframe)) return true;
    // An open frame may yet turn out to be a keyframe.
    if (!piece.ended) break;
    if (!next_.discontinuity) mark_unsent(now, piece);
    next_.first_datagram += datagrams_for(piece.bytes.size());
  }
  return false;
}

// Viewers' cuts then go on as a leader that did send the frame has made them.
void Publisher::mark_unsent(LocalTime now, const Intake::Piece& piece) {
  const FeedTime capture = own_capture(now, piece);
  Frame frame{.epoch = beacon_.epoch,
              .number = next_.first_number,
              .capture = capture,
              .capture_utc = UtcTime{capture.time_since_epoch() + beacon_.utc_offset},
              .traits = piece.traits,
              .opening = piece.opening,
              .bytes = piece.bytes};
  marker_.mark(frame);
}

FeedTime Publisher::own_capture(LocalTime now, const Intake::Piece& piece) const {
  return input_zero(now) + piece.capture.time_since_epoch() + next_.capture_offset;
}

void Publisher::open_frame(LocalTime now, const Intake::Piece& piece) {
  FeedTime capture = own_capture(now, piece);
  if (auto given = next_.captures.extract(next_.first_number)) capture = given.mapped();
  // Edges take a new epoch's first frame for a copy of the last, unless it is clearly later.
  const std::optional<Frame> previous = std::exchange(next_.previous, std::nullopt);
  const Duration step = previous ? std::min(previous->traits.span, kSameMoment) : 0ms;
  capture = std::max(capture, beacon_.newest_capture + std::max<Duration>(step, 1us));
  const Duration decay = std::min<Duration>(capture - beacon_.newest_capture, 1s) / kOffsetDecay;
  next_.capture_offset -= std::clamp(next_.capture_offset, -decay, decay);

  open_ = {.frame = {.epoch = beacon_.epoch,
                     .number = next_.first_number,
                     .first_datagram = next_.first_datagram,
                     .capture = capture,
                     .latency = latency(),
                     .capture_utc = UtcTime{capture.time_since_epoch() + beacon_.utc_offset}},
           .start{stream().end_seq()}};
  if (beacon_.input == InputState::kNoInput) next_beacon_ = std::min(next_beacon_, now);
}

void Publisher::publish_symbol(ByteView payload, bool last) {
  symbol_.clear();
  Writer writer(symbol_);
  SymbolHeader{.payload_bytes = static_cast<std::uint16_t>(payload.size()),
               .last = last,
               .keyframe = open_->start.keyframe,
               .index = static_cast<std::uint16_t>(stream().end_seq() - open_->start.seq),
               .capture = open_->frame.capture,
               .latency = to_millis16(open_->frame.latency)}
      .write(writer);
  writer.raw(payload);
  stream().append(symbol_);
}

void Publisher::close_frame(Intake::Piece& piece) {
  Frame& frame = open_->frame;
  frame.traits = piece.traits;
  frame.traits.discontinuity |= std::exchange(next_.discontinuity, false);
  frame.bytes = std::move(piece.bytes);
  frame.opening = piece.opening;
  marker_.mark(frame);
  frame.encoder = *encoder_;
  frame.rtp_phase = next_rtp_phase(newest_.rtp_phase, frame);

  Bytes tail(frame.bytes.begin() + static_cast<std::ptrdiff_t>(open_->bytes_sent),
             frame.bytes.end());
  Writer(tail).raw(
      seal_frame(frame, open_->start, context_.links.credentials().certificate.feed, *key_));
  for (ByteView rest = tail; !rest.empty();) {
    const size_t size = std::min(rest.size(), stream().symbol_bytes() - SymbolHeader::kBytes);
    publish_symbol(rest.first(size), size == rest.size());
    rest = rest.subspan(size);
  }

  const size_t headers = (stream().end_seq() - open_->start.seq) * SymbolHeader::kBytes;
  recent_.add({frame.first_lost(), open_->start.seq, frame.capture, frame.deadline(),
               open_->bytes_sent + tail.size() + headers});
  beacon_.note_newest(frame);
  if (const auto stamp = stamp_at_zero(frame.bytes, frame.capture)) beacon_.stamp_at_zero = stamp;
  piece.bytes = std::exchange(frame.bytes, {});
  newest_ = frame;
  shadow_.add_own(frame, next_.first_serial);
  next_.needs_keyframe = false;
  ++next_.first_serial;
  ++next_.first_number;
  next_.first_datagram += datagrams_for(piece.bytes.size());
  open_.reset();
}

void Publisher::sign_beacon(LocalTime now) {
  next_beacon_ = now + kBeaconEvery;
  const InputStatus input = framer_.status(now);
  beacon_.time = std::max(context_.clock.to_feed(now), beacon_.time + 1ns);
  beacon_.utc_offset = utc_offset(now);
  beacon_.next_frame = next_.first_number;
  beacon_.next_seq = stream().end_seq();
  beacon_.next_datagram = next_.first_datagram;
  beacon_.latency = to_millis16(latency());
  beacon_.age = to_millis16(input.budget_eaten + settings_.encoder_delay);
  beacon_.input = input.receiving           ? InputState::kReceiving
                  : context_.policy.off_air ? InputState::kOffAir
                                            : InputState::kNoInput;
  // The numbers of lost pictures go with the frame after them, which tells edges their cause.
  beacon_.oldest_frame = open_ ? intake_[next_.first_serial].traits.first_lost(next_.first_number)
                               : next_.first_number;
  beacon_.oldest_seq = open_ ? open_->start.seq : beacon_.next_seq;
  recent_.describe(beacon_);
  context_.feed.offer(now, Signed<Beacon>::by(*key_, beacon_));
}

}  // namespace lockstep
