#include "core/source/source.h"

#include <fmt/core.h>

#include "core/base/invariant.h"
#include "core/source/predecessor.h"
#include "core/ts/capture_clock.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// A source whose own input has lost something more lately is no better than the leader.
constexpr Duration kCleanFor = 1s;
/// Allows for the error of two clocks.
constexpr Duration kMostAhead = 200ms;
/// A source that has just started does not yet smooth its capture times as the leader does, so its
/// spares would leave early or late.
constexpr Duration kTimeToSettle = 2s;
/// Of the feed's rate. More than this comes from a leader that is only busy with a large keyframe.
constexpr double kLeastShare = 0.75;
constexpr Duration kTellNumbersEvery = 100ms;
constexpr Duration kLeaderHearsWithin = 2 * kTellNumbersEvery;
/// Long enough for one message of several to get through.
constexpr Duration kTellPartingFor = 700ms;
/// Just short of where microseconds wrap on the wire, so that every run crosses it.
constexpr FeedTime kFirstReading{std::chrono::microseconds(std::int64_t{1} << 32U) - 5s};

/// The newest spare, or beacon of spares, is never so old while a follower goes on signing.
constexpr Duration kSparesStopped = 650ms;
/// An input that lags by more goes on for long after the encoder has paused, so what it brings
/// until it has caught up does not show that the leader has failed.
constexpr Duration kFarBehind = 500ms;
/// Sites that played two sources' copies of a frame further apart would break the skew gate.
constexpr Duration kOnTheLine = 2 * kSameMoment;

/// Whether as many numbers lie between two epochs of one run as their positions have room for. One
/// is then ahead only because the other's input lags.
bool count_alike(const Beacon& one, const Beacon& other, const Intake& intake) {
  const std::optional<ts::Ticks> sound = intake.sound_period();
  const std::optional<ts::Ticks> period = sound ? sound : intake.picture_period();
  if (one.newest_run != other.newest_run || !one.landmark || !other.landmark) return false;
  const auto numbers = static_cast<std::int64_t>(other.landmark->number - one.landmark->number);
  if (!period || !one.landmark->stamp || !other.landmark->stamp) {
    // On one line of time, capture times are positions too.
    const double room =
        to_seconds(other.landmark->capture - one.landmark->capture) * other.frames_per_second;
    return one.landmark->base.set_in == other.landmark->base.set_in &&
           std::llround(room) == numbers;
  }
  const ts::Ticks step = ts::ticks_between(*one.landmark->stamp, *other.landmark->stamp);
  return 2 * std::abs(step - (numbers * *period)) < *period;
}

Marker::Counted counted(const Placement::Entry& entry) { return {*entry.frame, entry.bytes}; }

}  // namespace

Source::Source(SourceSettings settings, TreeContext& context, FeedClock& clock,
               const FreezeWatch& freezes, Lease& lease, LocalTime now)
    : settings_(settings),
      context_(context),
      clock_(clock),
      freezes_(freezes),
      framer_(slate_, *this),
      splicer_(framer_),
      loans_(context.links, splicer_),
      gate_(lease, context.events),
      publisher_(settings_, context, intake_, placement_, numberer_, framer_, slate_, line_, gate_),
      spare_signer_(context, intake_, placement_, inflow_, line_, splicer_, loans_),
      watch_(now, settings.standby),
      awake_since_(now) {}

Following& Source::following() {
  Resuming* resuming = std::get_if<Resuming>(&state_);
  return resuming != nullptr ? *resuming : std::get<Following>(state_);
}

Leading& Source::leading() {
  Claiming* claiming = std::get_if<Claiming>(&state_);
  return claiming != nullptr ? *claiming : std::get<Leading>(state_);
}

void Source::handle_frame(LocalTime now, const FramePtr& frame) {
  if (!clock_check_.is_in_doubt()) spare_signer_.handle_frame(now, *frame);
  if (frame->epoch == epoch_start().epoch || frame->number < epoch_start().first_frame)
    placement_.add(frame);
}

void Source::handle_message(LocalTime now, const Peer& from, ByteView message) {
  if (from.role() != Role::kSource) return;
  other_.heard_at = now;
  loans_.handle_message(now, from.id, message);
  // A standby that does not lend may still go on with frames that our input has lost.
  if (context_.leading && now < gate_.overlap_ends(now) && !loans_.shares_stream_with(from.id))
    publisher_.note_out_of_touch(now);
  const auto type = static_cast<SourceMessage>(message[0]);
  if (type == SourceMessage::kHasPictures) other_.picture_at = now;
  if (type == SourceMessage::kUpgrades)
    upgrade_.told_at = decode_body<bool>(message.subspan(1)) == true ? now : kLongAgo;
  if (type != SourceMessage::kNumbers) return;
  if (const auto numbers = decode_body<Bytes>(message.subspan(1))) {
    numberer_.marker().hear(*numbers, /*is_another_source=*/true);
    // It goes on numbering our encoder's frames, but its input is too far from ours to lend.
    if (std::exchange(other_.numbers, *numbers) != *numbers && !loans_.shares_stream_with(from.id))
      publisher_.note_out_of_touch(now);
  }
}

void Source::share_numbers(LocalTime now) {
  if (context_.feed.has_epoch() && !context_.leading) hear_numbers(context_.feed.signed_epoch());
  if (now < next_telling_) return;
  next_telling_ = now + kTellNumbersEvery;
  const bool may_have_missed_slate =
      feeds_slate() != SlateState::kNoClip && now > context_.feed.beacon_rose_at() + kLongestAnswer;
  for (const Peer* peer : context_.links.peers()) {
    if (peer->role() != Role::kSource) continue;
    tell_of_pictures(now, peer->id);
    const auto tell = [&](const Bytes& numbers) {
      context_.links.send(now, peer->id, encode_message(SourceMessage::kNumbers, numbers));
    };
    if (now < parted_at_ + kTellPartingFor) tell(parting_numbers_);
    // A follower's numbers mean nothing if it is cold, or for its slate.
    if (intake_.is_on_slate() || may_have_missed_slate ||
        (!context_.leading && stays_cold(standing(now))))
      continue;
    if (placement_.has_same_bytes() || loans_.shares_stream_with(peer->id))
      tell(numberer_.marker().news());
  }
}

InputStatus Source::input_status(LocalTime now) const {
  InputStatus status = framer_.status(now);
  status.receiving &= !loans_.has_lost_input();
  return slate_.describe(std::move(status));
}

bool Source::has_hidden_input_loss(LocalTime now) const {
  const LocalTime lost_at =
      std::max(splicer_.mended_at(), context_.leading ? kLongAgo : intake_.damaged_at());
  return now < lost_at + kLossyFor;
}

Duration Source::lag(LocalTime now) const {
  const std::optional<FeedTime> zero = placement_.feeds_zero();
  return zero && clock_.has_mapping() ? publisher_.input_zero(now) - *zero : 0ms;
}

Standing Source::standing(LocalTime now) const {
  using enum Standing;
  const Match& match = placement_.match();
  if (intake_.end_serial() == 0 || intake_.is_on_slate()) return kNoInput;
  if (placement_.has_another_encoder()) return kOtherEncoder;
  if (!intake_.has_stamped_video()) return kNoStamps;
  if (match.has_another_muxer() || (match.pair && !match.pair->has_same_stamp)) return kOtherMuxer;
  if (!placement_.is_placed() || !clock_.has_mapping()) return kUnmatched;
  const Duration offset = offset_of_line(now);
  if (std::chrono::abs(offset) > most_lag()) return offset < 0ms ? kTooFarBehind : kTooFarAhead;
  if (placement_.feed().entries().back().time >
      match.pair->aired_at + most_lag() + kLongestUsualPause)
    return now > intake_.newest_at() + kLongestUsualPause ? kNoInput : kUnmatched;
  const bool is_off = std::chrono::abs(offset + lag(now)) > kOnTheLine || spare_signer_.is_left();
  return is_off ? kOffTheLine : kHot;
}

void Source::report(Event event) {
  if (event.name == "input_damaged" && !context_.leading) {
    // The history begins in mid-frame, and the last program has told of any other damage in it.
    if (std::holds_alternative<Resuming>(state_)) return;
    event.message = "the input is damaged, at a time when this source is not leading";
  }
  context_.events.report(std::move(event));
}

void Source::hear(LocalTime now, const PeerNews& news) {
  // A claim from the future would otherwise hide all real progress until then.
  const FeedTime claimed = std::max(news.frontier.capture, news.frontier.beacon);
  if (clock_.has_mapping() && claimed > clock_.to_feed(now) + kMostAhead) return;
  if (std::holds_alternative<Claiming>(state_) &&
      news.frontier.epoch == context_.feed.frontier().epoch)
    state_ = Leading(leading());
  watch_.hear(now, news);
}

void Source::yield(LocalTime now) {
  // A source that led while it was cut off, from the encoder too, has nothing to offer.
  const Feed& feed = context_.feed;
  const bool is_outranking =
      std::is_gt(rank_beside(now, feed.beacon())) && !cannot_be_unseated(feed.beacon());
  const bool alone_has_input =
      feed.beacon().input != InputState::kReceiving && input_status(now).receiving;
  if (context_.leading && !gate_.is_stalled() && feed.streams().size() > 1 &&
      (alone_has_input || is_outranking) &&
      !is_former_source(context_.links.credentials().certificate, context_.links)) {
    leading().must_move_above = true;
    if (alone_has_input) return;
    leave_numbers_of(feed.beacon());
    hear_numbers(feed.signed_epoch());
    return;
  }
  follow(now, "there is a newer record from " + epoch_start().source.name);
}

void Source::review_claim(LocalTime now) {
  const Claiming* claim = std::get_if<Claiming>(&state_);
  if (claim == nullptr || now <= claim->since + kLongestAnswer) return;
  epoch_floor_ = std::max(epoch_floor_, epoch_start().epoch);
  context_.feed.open(now, claim->before);
  follow(now, "no node has followed this source");
  changed_epoch_ = true;
}

void Source::follow(LocalTime now, std::string_view reason) {
  // An epoch that carries on from the last leaves its frames standing, but no other timeline's.
  if (context_.feed.streams().size() > 1) {
    placement_.forget_from(epoch_start().first_frame);
  } else {
    placement_.forget();
    line_.forget();
  }
  spare_signer_.stop();
  alone_has_pictures_since_ = kNever;
  if (context_.leading || !is_own_epoch()) gate_.resign();
  watch_.follow(now, context_.feed.frontier(), context_.leading);
  if (!std::exchange(context_.leading, false)) return;
  // A successor that counts on from our frames knows that we have its stream.
  state_ = Following{.same_bytes_since = epoch_start().landmark ? kLongAgo : kNever};
  parting_numbers_ = numberer_.marker().last_word();
  parted_at_ = now;
  slate_.drop();
  clock_.set_leading(now, false);
  context_.events.report(
      {Severity::kWarning, "standby", fmt::format("no longer leading: {}", reason)});
}

void Source::hear_numbers(const SignedEpoch& other) {
  const bool is_another_source = other.epoch_start.body.source.id() != context_.self;
  const Beacon& beacon = other.beacon.body;
  Marker& marker = numberer_.marker();
  if (!context_.leading) return marker.hear(beacon.numbers, is_another_source);
  marker.hear_last_word(beacon.numbers, is_another_source);
  if (is_another_source && (slate_.is_up() || is_up(beacon.slate))) marker.move_above_heard();
}

void Source::hear_predecessor(const SignedEpoch& other) {
  const Beacon& beacon = other.beacon.body;
  const bool is_further = !predecessor_ || beacon.next_frame > predecessor_->beacon.body.next_frame;
  if (!context_.feed.has_epoch() && is_further && !other.is_of_spares() &&
      is_within_reason(beacon) && other.is_of_former_source(context_.links)) {
    predecessor_ = other;
  }
}

void Source::leave_numbers_of(const Beacon& dropped) {
  const FrameNumber unreached = dropped.next_frame + frames_in(1s, dropped.frames_per_second);
  number_floor_ = std::max(number_floor_, unreached);
}

void Source::handle_conflict(LocalTime now, const SignedEpoch& other) {
  const SignedEpoch own = context_.feed.signed_epoch();
  // Edges that have played further wait for our input, as at any takeover, and lose nothing.
  if (own.timeline() == other.timeline() && own.epoch() > other.epoch() &&
      count_alike(own.beacon.body, other.beacon.body, intake_)) {
    return;
  }
  epoch_floor_ = std::max({epoch_floor_, other.epoch(), own.epoch()});
  // Feed time may only rise at any edge, so the timeline that has run longest is the one to keep.
  // Each source sees the other's reading late, so of two that are level, chance picks one for both.
  const Duration ahead = other.beacon.body.time - own.beacon.body.time;
  const bool is_level = context_.leading && std::chrono::abs(ahead) < kLongestAnswer;
  const bool gives_way = other.timeline() != own.timeline() &&
                         (is_level ? other.timeline() > own.timeline() : ahead > 0ns);
  leave_numbers_of((gives_way ? own : other).beacon.body);
  hear_numbers(other);
  if (gives_way) {
    context_.feed.open(now, other);
    yield(now);
    changed_epoch_ = true;
  } else {
    if (context_.leading) leading().must_move_above = true;
    is_rival_better_ = other.timeline() == own.timeline() && other.epoch() < own.epoch() &&
                       other.beacon.body.input == InputState::kReceiving;
    if (std::is_lt(rank_beside(now, other.beacon.body)) && deferred_to_.first != other.epoch())
      deferred_to_ = {other.epoch(), now};
  }
}

void Source::advance_loans(LocalTime now) {
  if (context_.feed.has_epoch())
    loans_.set_uplink(context_.uplink_bps, context_.feed.beacon().full_bps());
  loans_.set_cold(!context_.leading &&
                  (stays_cold(standing(now)) || placement_.match().has_differed));
  loans_.advance(now, publisher_.latency(), context_.leading);
}

bool Source::advance(LocalTime now, bool may_lead) {
  ENSURE_IN_TESTS(context_.leading == (std::holds_alternative<Claiming>(state_) ||
                                       std::holds_alternative<Leading>(state_)),
                  "the node's other parts know whether this source leads");
  ENSURE_IN_TESTS(context_.leading ? !spare_signer_.is_ready() : !slate_.is_up(),
                  "only a follower stands in, and only a leader shows the slate");
  ENSURE_IN_TESTS(!context_.leading || is_own_epoch() || leading().must_move_above,
                  "a leader in another's epoch is about to open its own");
  advance_slate(now);
  advance_loans(now);
  framer_.set_slack(input_slack());
  // The framer would take a wait for a loan for the input's silence.
  if (!splicer_.has_own()) framer_.advance(now);
  placement_.take_input();
  if (!check_clock(now)) return std::exchange(changed_epoch_, false);
  if (clock_.locked(now)) first_locked_at_ = std::min(first_locked_at_, now);
  share_numbers(now);
  review_claim(now);
  std::vector<Placement::Sighting> sightings;
  if (!context_.leading) {
    if (clock_.has_mapping()) sightings = compare(now, /*at_once=*/is_resuming(now));
    follow_slate();
    gate_.set_level(may_overlap(now) && (spare_signer_.is_ready() || is_hot(now)));
    if (const auto reason = reason_to_lead(now); reason && may_lead) take_lead(now, *reason);
  } else {
    review_epoch(now);
  }

  if (context_.leading) review_lease(now);
  if (context_.leading && publisher_.is_waiting()) {
    compare(now);
    try_start(now, epoch_start().epoch, /*is_open=*/true);
  }
  const bool has_timeline = context_.feed.has_epoch() && clock_.has_mapping();
  if (has_timeline) publisher_.number_input(now, splicer_, other_.heard_at);
  if (context_.leading) {
    publish(now);
  } else if (has_timeline) {
    stand_in(now, sightings, may_lead);
  }
  drop_old_input(now);
  return std::exchange(changed_epoch_, false);
}

void Source::review_epoch(LocalTime now) {
  const bool may_move = now > deferred_to_.second + kLongestAnswer &&
                        (!is_rival_better_ || (input_status(now).receiving && !gate_.is_stalled()));
  // In a rival's epoch it cannot wait, since it would publish there.
  if (leading().must_move_above && (may_move || !is_own_epoch())) {
    open_epoch(now, next_epoch(), epoch_start().timeline, "a node holds a newer record");
  } else if (epoch_start().source.signature != context_.links.credentials().certificate.signature) {
    open_epoch(now, next_epoch(), epoch_start().timeline, "this source has a new key");
  }
}

void Source::stand_in(LocalTime now, std::span<const Placement::Sighting> sightings,
                      bool may_lead) {
  LocalTime& same_bytes_since = following().same_bytes_since;
  if (stays_cold(standing(now))) {
    same_bytes_since = kNever;
  } else if (placement_.has_same_bytes()) {
    same_bytes_since = std::min(same_bytes_since, now);
  }
  for (const Placement::Sighting& sighting : sightings) {
    // A leader that has yet to hear that we have its stream neither borrows at a loss nor leaves
    // room for our spares. And a source that has restarted must not stand in for itself.
    if (sighting.capture - lag(now) - kLeaderHearsWithin >= same_bytes_since && !is_own_epoch())
      spare_signer_.take_place(sighting);
    if (!spare_signer_.is_contradicted()) line_.note(sighting.capture, sighting.landmark);
  }
  spare_signer_.heed_departures(now);
  // A leader that contradicts the spares is the one that has left the line.
  const bool is_level = is_hot(now) || spare_signer_.is_contradicted();
  spare_signer_.advance(now, publisher_.input_zero(now),
                        is_level && may_overlap(now) && may_lead && !is_slate_held() &&
                            first_locked_at_ <= now - kTimeToSettle);
}

bool Source::check_clock(LocalTime now) {
  if (!clock_.has_mapping()) return true;
  const OwnClock& own = clock_.own();
  const auto [asks_peers, has_jumped] = clock_check_.advance(
      now, {.timeline = own.timeline,
            .era = own.era,
            .zero = publisher_.input_zero(now),
            .is_sure = own.is_sure(),
            // It takes a walk over every peer, and only ends a doubt.
            .is_borne_out = clock_check_.is_in_doubt() && clock_.is_borne_out(),
            .thawed_at = freezes_.last(now).ended,
            .slack = input_slack()});
  if (asks_peers) clock_.question(now);
  if (has_jumped) {
    framer_.forget_arrivals();
    line_.forget();
    spare_signer_.start_over();
    first_locked_at_ = kNever;
  }
  // It went on because nobody answered. Within an epoch times only rise.
  if (has_jumped && context_.leading &&
      context_.feed.beacon().time > clock_.to_feed(now) + kMostAhead) {
    publisher_.retime_from(clock_.to_feed(now) - publisher_.latency());
    open_epoch(now, next_epoch(), epoch_start().timeline, "this source's clock was ahead");
  }
  return !clock_check_.is_in_doubt();
}

std::vector<Placement::Sighting> Source::compare(LocalTime now, bool at_once) {
  if (!context_.leading && context_.feed.has_epoch()) {
    const Beacon& beacon = context_.feed.beacon();
    placement_.add(context_.feed.signed_epoch());
    if (beacon.landmark) line_.follow(beacon.landmark->base);
    if (beacon.lacks_keyframes) intake_.expect_no_keyframes();
  }
  return placement_.compare(now, publisher_.input_zero(now), at_once);
}

bool Source::is_catching_up(LocalTime now) const {
  if (intake_.is_on_slate() || placement_.has_another_encoder() || placement_.first_unaired())
    return false;
  return placement_.match().pair ? lag(now) > kFarBehind
                                 : !is_own_epoch() && !placement_.feed().entries().empty();
}

bool Source::is_ahead_of_leader(LocalTime now) const {
  if (lag(now) >= -kFarBehind) return false;
  // A frame is sent when it has ended, which is as the next begins.
  const Ledger& own = placement_.input();
  const std::optional<Intake::Serial> first = placement_.first_unaired();
  const auto next = first ? own.from(*first + 1) : own.entries().end();
  if (next == own.entries().end()) return true;
  // After a pause of the encoder, the leader waits for its pace to show.
  const bool follows_pause = next - own.entries().begin() > 1 &&
                             next[-1].time > next[-2].time + ts::CaptureClock::kMostSmoothing;
  return now < next->time - lag(now) + kSilence +
                   (follows_pause ? ts::CaptureClock::kLongestWaitForPace : 0ms);
}

void Source::drop_old_input(LocalTime now) {
  const LocalTime overdue = now - publisher_.latency() - 500ms;
  if (context_.leading && !publisher_.is_waiting())
    return intake_.drop_before(overdue - publisher_.delay_of_input(),
                               publisher_.next().first_serial);
  // An input that is ahead is overdue that much later.
  const LocalTime by_feed = overdue - most_lag();
  intake_.drop_before(
      by_feed, placement_.is_placed() ? placement_.match().pair->copy : intake_.end_serial());
  intake_.drop_before(by_feed - kLongestHoldUp, intake_.end_serial());
}

std::optional<std::string_view> Source::watch_leader(LocalTime now) {
  if (context_.feed.has_epoch()) inflow_.note(now, context_.feed.streams().back());
  // An input that keeps the feed's times has none to lose once the leader has fallen silent.
  const bool is_behind = is_catching_up(now);
  const bool is_in_time = is_hot(now);
  const bool offers_slate = could_lead_with_slate(now);
  if (offers_slate) slate_offered_at_ = now;
  watch_.note_input(std::max(intake_.newest_at(), slate_offered_at_),
                    is_behind && !is_in_time && !offers_slate);
  const bool is_slow = inflow_.is_under(kLeastShare, kSilence);
  watch_.note_freeze(freezes_.last(now));
  watch_.observe(now, context_.feed.frontier(), /*is_flowing=*/!is_slow);
  const bool has_only_pictures = alone_has_pictures(now);

  if (would_take_lead_back(now, offers_slate)) return std::nullopt;
  // Frames that were stamped now would be played early or late at every site.
  if (clock_.is_behind_queue(now) && !time_by_encoder(now)) return std::nullopt;

  const Feed& feed = context_.feed;
  return watch_.reason_to_lead(
      now,
      {.remembers_feed = recalled_.has_value(),
       .is_own_epoch = is_own_epoch(),
       .hears_other_source = now < other_.heard_at + kSilence,
       .is_locked = clock_.locked(now),
       .has_time = clock_.has_mapping(),
       .has_encoders_time = time_by_encoder(now).has_value(),
       .leader_has_input = feed.has_epoch() && feed.beacon().input == InputState::kReceiving &&
                           !is_leader_upgrading_without_frames(now),
       .leader_is_behind = feed.has_epoch() && feed.beacon().unseen_since,
       .has_nothing_new =
           (is_behind || is_ahead_of_leader(now)) && now < feed.beacon_rose_at() + kSilence,
       // At a kick-off there is nothing to cut from, and the first frames cannot wait.
       // A leader that is back from its upgrade with no frames has had its time already.
       .is_cold = !placement_.feed().entries().empty() && !offers_slate && !is_own_epoch() &&
                  !is_in_time && !is_leader_long_gone(now) &&
                  !is_leader_upgrading_without_frames(now),
       .signs_spares = spare_signer_.is_ready(),
       .is_contradicted = spare_signer_.is_contradicted(),
       .has_others_spares = has_others_spares(now),
       .is_falling_behind = spare_signer_.is_ready() ? spare_signer_.is_busy()
                                                     : feed.frontier().holes >= kSilence && is_slow,
       .room = context_.room_to_lead,
       .alone_has_pictures =
           has_only_pictures ||
           (offers_slate && feeds_slate() == SlateState::kNoClip && feed.beacon().lacks_pictures),
       .could_mend_loss = could_mend_leaders_loss(now),
       .alone_holds_slate = is_slate_held() && offers_slate && feed.beacon().slate_by &&
                            std::is_gt(rank_beside(now, feed.beacon()))});
}

bool Source::would_take_lead_back(LocalTime now, bool offers_slate) const {
  const Feed& feed = context_.feed;
  if (!feed.has_epoch() || is_own_epoch() || now >= feed.beacon_rose_at() + kSilence) return false;
  const Beacon& leader = feed.beacon();
  const bool outranks =
      std::is_lt(rank_beside(now, leader)) && (!offers_slate || rank_of(leader) > Rank::kOnSlate);
  return cannot_be_unseated(leader) || (outranks && is_signing(leader.leave));
}

bool Source::alone_has_pictures(LocalTime now) {
  const Feed& feed = context_.feed;
  if (!feed.has_epoch() || !feed.beacon().lacks_pictures || own_rank(now) != Rank::kOnInput ||
      !(placement_.has_another_encoder() || intake_.has_stamped_video())) {
    alone_has_pictures_since_ = kNever;
    return false;
  }
  alone_has_pictures_since_ = std::min(alone_has_pictures_since_, now);
  // One encoder's pictures stop and come back at both sources, but not at one moment. Only pictures
  // can show whether the encoders differ, and a source that has just started has seen none air.
  const Duration lag = placement_.has_another_encoder() ? 0s
                       : placement_.match().pair        ? Ledger::kMemory
                                                        : 2 * kLongestAnswer;
  return now >= alone_has_pictures_since_ + lag;
}

bool Source::has_others_spares(LocalTime now) const {
  const Stream* spares = context_.feed.spares();
  if (spares == nullptr || !clock_.has_mapping()) return false;
  const auto& [start, beacon] = spares->signed_epoch();
  return start.body.source.id() != context_.self && beacon.body.oldest_seq < beacon.body.next_seq &&
         clock_.to_feed(now) <
             std::max(beacon.body.time, spares->newest_capture()) + kSparesStopped;
}

std::optional<FeedTime> Source::time_by_encoder(LocalTime now) const {
  if (!is_own_epoch() || !clock_.has_mapping() || clock_.locked(now)) return std::nullopt;
  const auto lead = lead_of_stamps(intake_, context_.feed.beacon(), publisher_.input_zero(now));
  const FeedTime reading = clock_.to_feed(now) + lead.value_or(0ms);
  return lead && clock_.allows(now, reading) ? std::optional(reading) : std::nullopt;
}

bool Source::has_match_beside_slate(LocalTime now) const {
  if (context_.policy.slate) return false;
  const std::optional<Intake::Serial> unaired = placement_.first_unaired();
  const auto newest = placement_.frames().rbegin();
  if (intake_.is_on_slate() || !unaired || now > intake_.newest_at() + kSilence ||
      newest == placement_.frames().rend() || !is_slate(*newest->second.frame) ||
      newest->second.frame->epoch != context_.feed.beacon().epoch)
    return false;
  // Its own input has the match too, and has come or is coming to a keyframe.
  if (feeds_slate() != SlateState::kFallback &&
      (is_up(feeds_slate()) || newest->second.frame->capture <= context_.feed.beacon().slate_until))
    return false;
  // A leader whose beacons do not say why its slate is up may be waiting for a keyframe.
  if (feeds_slate() == SlateState::kNoClip && now < slate_commanded_at_ + Ledger::kMemory)
    return false;
  // If the encoder has stopped or has come back, the leader's input does the same within its lag.
  const Ledger::Entries& own = placement_.input().entries();
  auto first = own.rbegin();
  while (first->number > *unaired && first + 1 != own.rend() &&
         first[1].time > first->time - kSilence)
    ++first;
  const bool runs_on = placement_.match().pair && first->number == *unaired &&
                       first->time - lag(now) < placement_.feed().entries().back().time + kSilence;
  return own.back().time - first->time > (runs_on ? kSilence : Ledger::kMemory);
}

bool Source::could_mend_leaders_loss(LocalTime now) const {
  if (!context_.feed.has_epoch() || !clock_.has_mapping()) return false;
  const bool is_clean = now >= intake_.damaged_at() + kCleanFor;
  const NodeId leader = epoch_start().source.id();
  if (is_clean && (loans_.has_lost_its_input(leader) || has_match_beside_slate(now))) return true;
  const Beacon& beacon = context_.feed.beacon();
  // An input that is far behind never goes back.
  if (standing(now) != Standing::kHot || lag(now) > kFarBehind) return false;
  const FeedTime due_after = worth_going_back_after(clock_.to_feed(now), beacon);
  const auto before = placement_.before_loss(beacon.epoch, due_after);
  // No edge would log a loss that the leader has not noticed, so that is mended in any case.
  return before != placement_.frames().end() && (is_clean || placement_.hides_loss_after(before));
}

FeedTime Source::first_reading(LocalTime now) const {
  // A day on is beyond anything that an edge can have seen of the lost timeline.
  if (context_.feed.has_epoch()) return context_.feed.beacon().time + 24h;
  if (predecessor_) {
    const FeedTime input_zero{-now.time_since_epoch() - settings_.encoder_delay};
    return time_after(predecessor_->beacon.body, intake_, publisher_.date(now), input_zero);
  }
  if (!recalled_) return kFirstReading;
  // The timeline that is further on wins, so ours starts a little behind where the date puts the
  // old one, in case that still runs somewhere.
  const Beacon& last = recalled_->beacon.body;
  const FeedTime by_date{publisher_.date(now).time_since_epoch() - last.utc_offset};
  return std::max(last.time, by_date - (2 * kLongestAnswer));
}

void Source::choose_past() {
  if (recalled_ && !is_source_of_feed(recalled_->epoch_start.body.source, context_.links))
    hear_predecessor(*std::exchange(recalled_, std::nullopt));
  if (context_.feed.has_epoch() ||
      (recalled_ && predecessor_ && !predecessor_->numbers_ahead_of(*recalled_)))
    predecessor_.reset();
  if (recalled_) epoch_floor_ = std::max(epoch_floor_, recalled_->epoch());
  if (predecessor_) recalled_ = predecessor_;
  if (!recalled_) return;
  epoch_floor_ = std::max(epoch_floor_, recalled_->epoch());
  if (!context_.feed.has_epoch()) numberer_.marker().recall(recalled_->beacon.body.numbers);
}

void Source::inherit(const SignedEpoch& past, bool keeps_timeline) {
  const Certificate& source = past.epoch_start.body.source;
  PreviousEpoch& previous = leading().previous;
  previous.beacon = past.beacon.body;
  previous.is_own = source.id() == context_.self && past.has_numbered();
  previous.is_handed_over = previous.is_own && handed_epoch_ == past.epoch();
  previous.has_times = keeps_timeline;
  if (source.id() != context_.self) last_leader_ = source;
  if (previous.beacon.lacks_keyframes) intake_.expect_no_keyframes();
}

void Source::take_lead(LocalTime now, std::string_view reason) {
  ENSURE_IN_TESTS(!context_.leading, "only a follower takes the lead");
  choose_past();
  const SignedEpoch* signed_epoch =
      context_.feed.has_epoch() ? &context_.feed.signed_epoch() : nullptr;
  const bool keeps_timeline = signed_epoch != nullptr && clock_.has_mapping();
  const auto timeline =
      keeps_timeline ? signed_epoch->timeline() : TimelineId{context_.random.next()};
  if (!keeps_timeline) {
    placement_.forget();
    line_.forget();
    clock_.found(now, timeline, first_reading(now));
  }
  if (signed_epoch == nullptr && recalled_) signed_epoch = &*recalled_;
  if (const std::optional<FeedTime> reading = time_by_encoder(now)) clock_.guess(now, *reading);
  clock_.set_leading(now, true);
  const bool resumes = is_resuming(now);
  context_.leading = true;
  state_ = Leading{.previous = {.taken_at = now, .listens_since = awake_since_}};

  PreviousEpoch& previous = leading().previous;
  if (signed_epoch != nullptr) inherit(*signed_epoch, keeps_timeline);
  for (const auto& [landmark, serial, capture] : compare(now, /*at_once=*/true))
    line_.note(capture, landmark);
  // If the other source has taken over after all, it stays.
  const Epoch epoch = resumes ? context_.feed.unused_epoch_above(
                                    std::max(epoch_floor_, previous.beacon.epoch), context_.random)
                              : next_epoch();
  if (intake_.begin_serial() == intake_.end_serial())
    leave_numbers_until(clock_.to_feed(now) - settings_.encoder_delay, placement_, previous.beacon);
  publisher_.wait_at(reached_by(placement_, previous.beacon));
  publisher_.set_slate(own_slate(now), is_slate_due(now));
  if (is_slate_due(now)) {
    start_on_slate(now, epoch);
  } else if (signed_epoch == nullptr) {
    go_on({.first_serial = intake_.begin_serial()}, epoch, std::nullopt);
  } else if (spare_signer_.is_ready() && keeps_timeline && !spare_signer_.has_overtaken_spares() &&
             (spare_signer_.is_contradicted() || !could_mend_leaders_loss(now))) {
    go_on(*spare_signer_.position(), epoch, offset_of_line(now));
    if (spare_signer_.is_in_step()) gate_.stand_in_until(may_overlap_until());
  } else {
    try_start(now, epoch, /*is_open=*/false);
  }
  spare_signer_.stop();
  if (keeps_timeline && (publisher_.next().is_cut || (publisher_.is_waiting() && !previous.is_own &&
                                                      stays_cold(standing(now)))))
    state_ = Claiming{leading(), *signed_epoch, now};
  open_epoch(now, epoch, timeline, reason);
}

Duration Source::offset_of_line(LocalTime now) const {
  const std::optional<FeedTime> zero = line_.input_zero(now);
  return zero ? *zero - publisher_.input_zero(now) : -lag(now);
}

std::optional<Duration> Source::recalled_offset(LocalTime now) {
  const PreviousEpoch& previous = leading().previous;
  const Beacon& last = previous.beacon;
  if (!previous.is_own || !previous.has_times || !last.landmark) return std::nullopt;
  const Duration added = last.landmark->base.offset;
  const std::optional<Duration> lead = lead_of_stamps(intake_, last, publisher_.input_zero(now));
  // The input may have come back by another way.
  const bool is_borne_out =
      lead && std::chrono::abs(*lead - added) <= std::min(std::chrono::abs(*lead), kLevelWithin);
  return is_borne_out && std::chrono::abs(added) <= most_lag() ? std::optional(added)
                                                               : std::nullopt;
}

LocalTime Source::end_of_repeats(LocalTime now, LocalTime horizon) const {
  const Ledger& feed = placement_.feed();
  if (feed.entries().empty() || placement_.is_lag_known() || intake_.is_on_slate()) return horizon;
  // Nothing tells us how far the legs are apart, and the one on air may be the slower.
  const bool has_far_leg = std::ranges::any_of(framer_.status(now).legs, [](const LegStatus& leg) {
    return !leg.is_slate && (leg.is_fallback || leg.is_down);
  });
  // Nor how much slower another muxer of the same pictures is, unless the operator has.
  const bool may_be_slower =
      placement_.match().pair ||
      (!settings_.is_delay_stated && placement_.may_be_restamped(publisher_.latency() / 2));
  if (!has_far_leg && !may_be_slower && !may_hide_lag(feed, placement_.input(), placement_.match()))
    return horizon;
  return std::max(horizon, feed.entries().back().time) + Ledger::kMostLag;
}

void Source::try_start(LocalTime now, Epoch epoch, bool is_open) {
  PreviousEpoch& previous = leading().previous;
  // After a break that the operator has announced, the encoder need not be running.
  if (is_open && context_.policy.off_air) {
    previous.beacon.input = InputState::kOffAir;
    previous.beacon.unseen_since.reset();
  }
  if (is_slate_due(now)) return start_on_slate(now, epoch);
  const std::optional<LocalTime> horizon = gate_.horizon(now);
  if (!horizon && !gate_.succeeds_level()) return;
  previous.not_before = horizon.value_or(kLongAgo);
  previous.repeats_until = end_of_repeats(now, previous.not_before);
  previous.has_legs = std::ranges::count(framer_.status(now).legs, false, &LegStatus::is_slate) > 1;
  if (intake_.is_on_slate()) placement_.forget_for_slate();
  // After an upgrade this source goes on from its own frames, whatever its stream is like.
  const bool is_level = previous.is_own
                            ? placement_.is_placed() && offset_of_line(now) >= -most_lag()
                            : standing(now) == Standing::kHot;
  const std::optional<Duration> offset = is_level ? offset_of_line(now) : recalled_offset(now);
  const Way way = !is_level ? Way::kCold : is_open ? Way::kOnward : Way::kBack;
  std::optional<Start> start = find_start(intake_, placement_, previous, clock_.to_feed(now),
                                          publisher_.input_zero(now) + offset.value_or(0ms), way);
  if (!start) return;
  if (!horizon && !start->counts_on && (start->is_cut || !gate_.is_elected(now))) return;
  if (is_open) {
    // The epoch may have moved above another source's numbers while it waited.
    const FrameNumber first = publisher_.next().first_number;
    const FrameNumber moved =
        first - std::min(first, reached_by(placement_, previous.beacon).next_number);
    start->first_number = std::max(start->first_number + moved, first);
  }
  go_on(*start, epoch, offset);
}

void Source::go_on(const Start& start, Epoch epoch, std::optional<Duration> offset) {
  ENSURE_IN_TESTS(publisher_.is_waiting(), "a leader looks for its start only while it has none");
  ENSURE_IN_TESTS(start.first_serial <= intake_.end_serial(),
                  "a leader passes over no input that has yet to come");
  offset ? line_.keep(*offset) : line_.start_afresh(epoch);
  publisher_.go_on(start, epoch);
  numberer_.publish_from(start.first_serial, start.is_cut);
  // Our counts may have been worked back from the last source's later ones, which can be short.
  const Placement::Entry* last = placement_.whole_before(start.first_number);
  numberer_.marker().go_on_from(last != nullptr ? std::optional(counted(*last)) : std::nullopt);
  for (const auto& [number, entry] : placement_.frames()) {
    if (entry.twin >= start.first_serial)
      numberer_.marker().sign_again(*entry.twin, counted(entry));
    if (number >= start.first_number && is_slate(*entry.frame))
      numberer_.marker().sign_instead_of(counted(entry));
  }
}

void Source::publish(LocalTime now) {
  publisher_.note_last_leader_gone(last_leader_ && is_former_source(*last_leader_, context_.links));
  const bool is_due = is_slate_due(now);
  publisher_.set_slate(own_slate(now), is_due);
  publish_frames(now);
  if (!is_due || !slate_.has_clip() || publisher_.has_open_frame()) return;
  cut_to_slate(now);
  publisher_.number_input(now, splicer_, other_.heard_at);
  publish_frames(now);
}

void Source::publish_frames(LocalTime now) {
  while (!publisher_.advance(now)) {
    const Start& next = publisher_.next();
    // An epoch that starts after a mere pause has the right numbers already.
    const bool is_first = !next.counts_skip && intake_[next.first_serial].skipped > 0 &&
                          next.first_number == epoch_start().first_frame;
    publisher_.note_skip_counted();
    if (is_first) continue;
    move_just_above(now, "the input broke, and the other source did not fill the break",
                    Severity::kWarning);
  }
}

void Source::move_just_above(LocalTime now, std::string_view reason, Severity severity) {
  const Epoch epoch = context_.feed.unused_epoch_above(epoch_start().epoch, context_.random);
  open_epoch(now, epoch, epoch_start().timeline, reason, severity);
}

Epoch Source::next_epoch() {
  return epoch_after(std::max(epoch_floor_, context_.feed.frontier().epoch), context_.random);
}

void Source::open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, std::string_view reason,
                        Severity severity) {
  if (!context_.feed.has_epoch()) severity = Severity::kInfo;
  publisher_.open_epoch(now, epoch, timeline, number_floor_);
  const FrameNumber first = publisher_.next().first_number;
  leading().must_move_above = false;
  changed_epoch_ = true;
  context_.events.report({severity,
                          "epoch",
                          fmt::format("leading from frame {}: {}", first, reason),
                          {{"epoch", epoch}, {"first", first}}});
}

}  // namespace lockstep
