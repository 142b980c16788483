#include "core/source/spare_signer.h"

#include "core/base/invariant.h"
#include "core/feed/frame_seal.h"
#include "core/feed/shorthand.h"

namespace lockstep {
namespace {

/// A way from the leader that has grown longer is accepted by 50 ms a second.
constexpr int kLagRise = 20;
constexpr int kFramesOfJitter = 64;
constexpr Duration kBeaconEvery = 400ms;
constexpr Duration kLeadersBeaconEvery = 100ms;
constexpr Duration kIdleBeaconEvery = 1s;
/// With the time that a beacon can take on its way.
constexpr Duration kMostClockError = 2s;

/// A leader that waits for its lease may have the frame on time, and sign it yet.
bool may_have_signed(const Beacon& leader, FrameNumber number) {
  return number < leader.next_frame || leader.leave == Leave::kPending ||
         leader.leave == Leave::kAwaited;
}

}  // namespace

void SpareSigner::handle_frame(LocalTime now, const Frame& frame) {
  if (frame.is_spare || !context_.clock.has_mapping()) return;
  const Duration lag = context_.clock.to_feed(now) - frame.capture - frame.traits.span;
  const Duration elapsed = std::min<Duration>(now - std::exchange(lag_seen_at_, now), 2s);
  least_lag_ = std::min(lag, least_lag_ + (elapsed / kLagRise));
  jitter_ += (lag - least_lag_ - jitter_) / kFramesOfJitter;

  const auto spare = std::ranges::find(spares_, frame.number, &Spare::number);
  if (spare == spares_.end() || frame.traits.is_flawed() ||
      frame.epoch != context_.feed.beacon().epoch) {
    return;
  }
  spare->is_needless = lag < slack() * 2 / 3;
  is_contradicted_ |=
      frame.bytes.size() != spare->size || frame.deadline() > spare->deadline + (2 * kSameMoment);
}

void SpareSigner::stop() {
  next_.reset();
  has_found_landmark_ = false;
  spares_.clear();
  share_of_spares_ = 0;
  is_contradicted_ = false;
  departures_.clear();
  last_departure_.reset();
  left_at_ = sighted_ = 0;
  signed_until_ = 0;
  spares_in_a_row_ = 0;
  context_.spare_age.reset();
}

bool SpareSigner::has_overtaken_spares() const {
  if (placement_.frames().empty()) return false;
  const Frame& newest = *placement_.frames().rbegin()->second.frame;
  return std::ranges::any_of(spares_, [&](const Spare& spare) {
    return spare.number > newest.number && spare.latency < newest.latency;
  });
}

Duration SpareSigner::slack() const { return slack_in(context_.feed.beacon().latency); }

Duration SpareSigner::latency() const {
  const Beacon& leader = context_.feed.beacon();
  const auto newest = placement_.frames().rbegin();
  const bool is_newer = newest != placement_.frames().rend() && newest->first >= leader.next_frame;
  return is_newer ? newest->second.frame->latency : Duration(leader.latency);
}

void SpareSigner::advance(LocalTime now, FeedTime input_zero, bool may_sign) {
  const Beacon& leader = context_.feed.beacon();
  // A source that has restarted must not stand in for itself, in the place of a true follower.
  if (context_.feed.signed_epoch().epoch_start.body.source.id() == context_.self) return;
  // Just after a start the clock can be hours out. Nodes read symbols' times by our beacons'.
  const FeedTime feed_now = context_.clock.to_feed(now);
  const FeedTime by_beacon = leader.time + (now - context_.feed.beacon_rose_at());
  if (std::chrono::abs(feed_now - by_beacon) > kMostClockError) return stop();
  const std::optional<FeedTime> leaders_zero = line_.input_zero(now);
  may_sign &= has_found_landmark_ && leaders_zero && !placement_.match().has_differed;
  Stream* stream = may_sign ? own_stream(now) : nullptr;
  if (stream == nullptr) return next_.reset();

  const Duration wait = patience();
  sign_overdue(*stream, input_zero, *leaders_zero - input_zero, feed_now, wait);

  context_.spare_age.reset();
  if (next_ && spares_in_a_row_ > 1) context_.spare_age = leader.age + wait;
  forget_spares(*stream, feed_now);
  if (feed_now >=
      beacon_.time + (beacon_.next_seq == stream->end_seq() ? kIdleBeaconEvery : kBeaconEvery))
    sign_beacon(now, *stream);
}

void SpareSigner::heed_departures(LocalTime now) {
  const std::optional<Departure>& told = context_.feed.beacon().departure;
  if (told && std::exchange(last_departure_, told) != told) departures_.push_back(*told);
  const std::optional<FeedTime> zero = line_.input_zero(now);
  for (; !departures_.empty(); departures_.pop_front()) {
    const auto [number, capture, moves_count] = departures_.front();
    departs_alike_ = false;
    // A landmark has shown the leader's times since, or will have to before the next spare.
    if (number <= sighted_ || capture < departures_.back().capture - Ledger::kMemory) continue;
    if (!next_ || !zero) return;
    const Intake::Serial serial = next_->first_serial + number - next_->first_number;
    // An input that lags has yet to bring that frame.
    if (number >= next_->first_number && serial >= intake_.end_serial()) return;
    departs_alike_ = !moves_count && intake_.holds(serial) &&
                     std::chrono::abs(*zero + intake_[serial].capture.time_since_epoch() -
                                      capture) <= 2 * kSameMoment;
    // Sites may have our spares for those frames or their times, so the leader has to give way.
    const bool is_time_taken =
        !spares_.empty() && spares_.back().deadline - spares_.back().latency >= capture;
    is_contradicted_ |= !departs_alike_ && (number < signed_until_ || is_time_taken);
    if (departs_alike_ || is_contradicted_) continue;
    left_at_ = number;
    next_.reset();
  }
}

FrameNumber SpareSigner::spares_until() const {
  if (is_contradicted()) return std::numeric_limits<FrameNumber>::max();
  return departs_alike_ && context_.feed.beacon().departure == last_departure_ ? 0 : signed_until_;
}

bool SpareSigner::is_next_held_up() const {
  return !is_contradicted_ &&
         splicer_.held_up_at() + kSameMoment >= intake_[next_->first_serial].capture;
}

bool SpareSigner::is_next_belied() const {
  const auto after = placement_.frames().find(next_->first_number + 1);
  if (after == placement_.frames().end() || is_contradicted_) return false;
  const std::uint64_t theirs = after->second.frame->previous;
  return theirs != 0 && theirs != short_digest(intake_.digest(next_->first_serial));
}

// That beacon tells whether the leader has signed the frame, and then our time for it is of no use.
Duration SpareSigner::wait_for_beacon() const {
  return is_next_held_up() ? kLeadersBeaconEvery : 0ms;
}

// A burst after a pause is no sign that our input's lag has ended.
Duration SpareSigner::offset_for_next(Duration offset, FeedTime input_zero) const {
  if (is_next_held_up()) return offset;
  return without_ended_lag(offset, placement_, intake_, next_->first_serial, next_->first_number,
                           input_zero);
}

void SpareSigner::sign_overdue(Stream& stream, FeedTime input_zero, Duration offset,
                               FeedTime feed_now, Duration wait) {
  const Beacon& leader = context_.feed.beacon();
  while (next_ && intake_.holds(next_->first_serial) && intake_[next_->first_serial].ended) {
    const Intake::Piece& piece = intake_[next_->first_serial];
    if (piece.may_differ()) {
      broke_at_ = next_->first_serial;
      next_.reset();
      break;
    }
    Frame& previous = next_->previous;
    const auto theirs = placement_.frames().find(next_->first_number);
    if (theirs != placement_.frames().end() && !is_contradicted_ &&
        !theirs->second.frame->traits.is_flawed()) {
      previous = {
          .capture = theirs->second.frame->capture, .traits = piece.traits, .run = previous.run};
      spares_in_a_row_ = 0;
    } else {
      // If only a silence has ended it, the leader's copy may have more sound or tables.
      const Intake::Serial after = next_->first_serial + 1;
      if (!intake_.holds(after) || intake_[after].follows_loss || intake_[after].follows_pause)
        break;
      const FeedTime own = input_zero + piece.capture.time_since_epoch();
      if (feed_now < own + offset + piece.traits.span + wait) break;
      const FeedTime capture =
          std::max(own + offset_for_next(offset, input_zero), previous.capture + 1us);
      if (feed_now < capture + piece.traits.span + wait + wait_for_beacon()) break;
      const RunId run = previous.run;
      previous = piece.numbered;
      previous.epoch = leader.epoch;
      previous.number = next_->first_number;
      previous.capture = capture;
      previous.latency = latency();
      previous.capture_utc = UtcTime{capture.time_since_epoch() + leader.utc_offset};
      previous.run = run;
      previous.bound_by = context_.policy.notices.binding(context_.clock.to_local(capture));
      const bool may_be_late = is_next_held_up() && may_have_signed(leader, previous.number);
      if (previous.deadline() > feed_now && !may_be_late && !is_next_belied())
        sign_frame(stream, previous);
      ++spares_in_a_row_;
    }
    share_of_spares_ += std::min(to_seconds(piece.traits.span), 0.1) *
                        (std::min(spares_in_a_row_, 1) - share_of_spares_);
    ++next_->first_serial;
    ++next_->first_number;
  }
  if (next_ && next_->first_serial < intake_.begin_serial()) next_.reset();
}

Stream* SpareSigner::own_stream(LocalTime now) {
  Feed& feed = context_.feed;
  const Credentials& credentials = context_.links.credentials();
  const Stream* held = feed.spares();
  const FeedTime feed_now = context_.clock.to_feed(now);
  if (held != nullptr) {
    const Certificate& signer = held->signed_epoch().epoch_start.body.source;
    if (held->epoch() == beacon_.epoch && signer.signature == credentials.certificate.signature)
      return feed.find(held->tag());
    const FeedTime stale_from = held->signed_epoch().beacon.body.time + (3 * kIdleBeaconEvery);
    if (signer.id() != context_.self && feed_now < stale_from) return nullptr;
  }
  key_ = credentials.signing_key();
  EpochStart start = feed.signed_epoch().epoch_start.body;
  start.stands_in_for = start.epoch;
  start.source = credentials.certificate;
  // Above any earlier spares, and below the leader's.
  start.epoch = feed.unused_epoch_above(
      held != nullptr ? held->epoch() : start.epoch - std::min(start.epoch, kGeneration),
      context_.random);
  beacon_ = {.epoch = start.epoch,
             .time = feed_now,
             .oldest_seq = kFirstCount,
             .next_seq = kFirstCount,
             .latency = feed.beacon().latency,
             .bits_per_second = feed.beacon().bits_per_second};
  Stream& opened =
      feed.open_spares({Signed<EpochStart>::by(*key_, start), Signed<Beacon>::by(*key_, beacon_)});
  opened.make_own();
  spares_.clear();
  return &opened;
}

void SpareSigner::take_place(const Placement::Sighting& sighting) {
  const auto& [landmark, serial, capture] = sighting;
  sighted_ = landmark.number;
  if (is_left()) return;
  if (serial < broke_at_ || !intake_.holds(serial)) return;
  const Intake::Piece& piece = intake_[serial];
  const bool is_in_step =
      next_ && next_->first_serial - serial == next_->first_number - landmark.number;
  is_contradicted_ |= next_ && !is_in_step && !spares_.empty();
  if (is_contradicted()) return;
  has_found_landmark_ = true;
  if (!is_in_step) {
    // Once placed, our unbroken input counts truly, even if the leader's loses something.
    if (hash_of_numbers(piece) != landmark.numbers_hash) return next_.reset();
    // A number that we have signed must not go to another picture.
    if (landmark.number + 1 < signed_until_) return next_.reset();
    next_ = {.first_serial = serial + 1,
             .first_number = landmark.number + 1,
             .counts_on = true,
             .previous = Frame{.capture = landmark.capture, .traits = piece.traits}};
  }
  next_->previous.run = context_.feed.beacon().newest_run;
}

// A needless spare costs bytes on every line below, so slack goes into waiting out jitter. A leader
// whose stream flows gets time for repairs too. So does one that waits for its input: it is about
// to sign those frames, perhaps with later times than ours.
Duration SpareSigner::patience() const {
  const Beacon& leader = context_.feed.beacon();
  const Duration margin = Duration(leader.latency) / 16;
  const Duration frame_time = from_seconds(1 / std::max(leader.frames_per_second, 10.0F));
  const bool has_all_but_stopped = inflow_.is_under(0.5, margin + frame_time);
  return least_lag_ + std::min(2 * jitter_, slack() / 4) +
         (has_all_but_stopped && !loans_.is_lending() ? margin : 4 * margin);
}

void SpareSigner::sign_frame(Stream& stream, Frame frame) {
  ensure(frame.number >= signed_until_, "a number is signed for one spare only");
  ENSURE_IN_TESTS(!context_.leading && stream.signed_epoch().is_of_spares(),
                  "only a follower signs spares, and in a stream of their own");
  ENSURE_IN_TESTS(!intake_[next_->first_serial].may_differ(),
                  "no spare is signed where the two inputs may differ");
  frame.bytes = intake_[next_->first_serial].bytes;
  frame.digest = intake_.digest(next_->first_serial);
  frame.previous = intake_.previous_of(next_->first_serial);
  const FrameStart start{stream.end_seq(), frame.traits.keyframe};
  Shorthand packer;
  packer.add(frame.bytes);
  Bytes sealed(packer.packed().begin(), packer.packed().end());
  Writer(sealed).raw(seal_frame(frame, packer.packed(), start,
                                context_.links.credentials().certificate.feed, *key_));
  stream.append(frame, start, sealed, /*is_end=*/true);
  spares_.push_back({frame.number, frame.deadline(), frame.latency, frame.bytes.size(), start.seq,
                     stream.end_seq()});
  signed_until_ = frame.number + 1;
}

void SpareSigner::forget_spares(Stream& stream, FeedTime now) {
  while (!spares_.empty() && spares_.front().deadline < now) spares_.pop_front();
  is_contradicted_ &= !spares_.empty();
  // A node that asks from now on gets the leader's copy alone. Those that have ours keep it.
  for (const Spare& spare : spares_) {
    if (!spare.is_needless) break;
    stream.drop_before(spare.end_seq);
  }
}

void SpareSigner::sign_beacon(LocalTime now, Stream& stream) {
  beacon_.time = context_.clock.to_feed(now);
  beacon_.next_frame = signed_until_;
  beacon_.next_seq = stream.end_seq();
  beacon_.oldest_seq = spares_.empty() ? beacon_.next_seq : spares_.front().first_seq;
  beacon_.latency = context_.feed.beacon().latency;
  beacon_.bits_per_second = context_.feed.beacon().bits_per_second;
  stream.follow(now, Signed<Beacon>::by(*key_, beacon_));
}

}  // namespace lockstep
