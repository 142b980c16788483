#include "core/source/source.h"

#include <fmt/core.h>

#include "core/source/predecessor.h"

namespace lockstep {
namespace {

/// A source whose own input has lost something more lately is no better than the leader.
constexpr Duration kCleanFor = 1s;
/// An input that has lost something is likely to do so again.
constexpr Duration kLossyFor = 10s;
/// Allows for the error of two clocks.
constexpr Duration kMostAhead = 200ms;
/// A source that has just started does not yet smooth its capture times as the leader does, so its
/// spares would leave early or late.
constexpr Duration kTimeToSettle = 2s;
/// Of the feed's rate. More than this comes from a leader that is only busy with a large keyframe.
constexpr double kLeastShare = 0.75;
constexpr Duration kTellNumbersEvery = 100ms;
/// Long enough for one message of several to get through.
constexpr Duration kTellPartingFor = 700ms;
/// Just short of where microseconds wrap on the wire, so that every run crosses it.
constexpr FeedTime kFirstReading{std::chrono::microseconds(std::int64_t{1} << 32U) - 5s};

void tell_what_was_signed(Numberer& numberer, const Shadow& shadow, const Handover& handover) {
  // Our counts may have been worked back from the last source's later ones, which can be short.
  numberer.go_on_from(shadow.whole_before(handover.first_number), shadow.is_remuxed());
  for (const auto& [number, entry] : shadow.entries()) {
    if (entry.twin >= handover.first_serial) numberer.sign_again(*entry.twin, *entry.frame);
  }
}

}  // namespace

Source::Source(SourceSettings settings, TreeContext& context, FeedClock& clock,
               const FreezeWatch& freezes, LocalTime now)
    : settings_(settings),
      context_(context),
      clock_(clock),
      freezes_(freezes),
      framer_(intake_, *this),
      splicer_(framer_),
      loans_(context.links, splicer_),
      shadow_(intake_),
      publisher_(settings_, context, intake_, shadow_, numberer_, framer_, offset_),
      understudy_(context, intake_, shadow_, inflow_, offset_),
      watch_(now, settings.standby) {}

void Source::handle_frame(LocalTime now, const FramePtr& frame) {
  if (!clock_check_.is_in_doubt()) understudy_.handle_frame(now, *frame);
  const EpochStart& epoch_start = context_.feed.signed_epoch().epoch_start.body;
  if (frame->epoch == epoch_start.epoch || frame->number < epoch_start.first_frame)
    shadow_.add(frame);
}

void Source::handle_message(LocalTime now, const Peer& from, ByteView message) {
  if (from.role() != Role::kSource) return;
  other_source_heard_at_ = now;
  loans_.handle_message(now, from.id, message);
  if (static_cast<SourceMessage>(message[0]) != SourceMessage::kNumbers) return;
  if (const auto numbers = decode_body<Bytes>(message.subspan(1))) {
    numberer_.hear(*numbers, /*is_another_source=*/true);
    // It goes on numbering our encoder's frames, but its input is too far from ours to lend.
    if (std::exchange(others_numbers_, *numbers) != *numbers && !loans_.shares_stream_with(from.id))
      publisher_.note_out_of_touch(now);
  }
}

void Source::share_numbers(LocalTime now) {
  if (context_.feed.has_epoch() && !context_.leading) {
    numberer_.hear(context_.feed.beacon().numbers, !is_own_epoch());
  }
  if (now < next_telling_) return;
  next_telling_ = now + kTellNumbersEvery;
  for (const Peer* peer : context_.links.peers()) {
    if (peer->role() != Role::kSource) continue;
    const auto tell = [&](const Bytes& numbers) {
      context_.links.send(now, peer->id, encode_message(SourceMessage::kNumbers, numbers));
    };
    if (now < parted_at_ + kTellPartingFor) tell(parting_numbers_);
    // A follower's numbers for another encoder's frames, or another muxer's, mean nothing.
    if ((shadow_.has_shared_encoder() && !shadow_.is_remuxed()) ||
        loans_.shares_stream_with(peer->id))
      tell(numberer_.news());
  }
}

InputStatus Source::input_status(LocalTime now) const {
  InputStatus status = framer_.status(now);
  status.receiving &= !loans_.has_lost_input();
  return status;
}

bool Source::has_hidden_input_loss(LocalTime now) const {
  const LocalTime lost_at =
      std::max(splicer_.mended_at(), context_.leading ? kLongAgo : intake_.damaged_at());
  return now < lost_at + kLossyFor;
}

void Source::report(Event event) {
  if (event.name == "input_damaged" && !context_.leading) {
    event.message = "the input is damaged, at a time when this source is not leading";
  }
  context_.events.report(std::move(event));
}

void Source::hear(LocalTime now, const PeerNews& news) {
  // A claim from the future would otherwise hide all real progress until then.
  const FeedTime claimed = std::max(news.frontier.capture, news.frontier.beacon);
  if (clock_.has_mapping() && claimed > clock_.to_feed(now) + kMostAhead) return;
  if (news.frontier.epoch == context_.feed.frontier().epoch) claim_.reset();
  watch_.hear(now, news);
}

void Source::yield(LocalTime now) {
  // A source that led while it was cut off, from the encoder too, has nothing to offer.
  const Feed& feed = context_.feed;
  if (context_.leading && feed.streams().size() > 1 &&
      feed.beacon().input != InputState::kReceiving && input_status(now).receiving &&
      !is_former_source(context_.links.credentials().certificate, context_.links)) {
    must_move_above_ = true;
    return;
  }
  follow(now, "there is a newer record from " +
                  context_.feed.signed_epoch().epoch_start.body.source.name);
}

void Source::withdraw_claim(LocalTime now) {
  epoch_floor_ = std::max(epoch_floor_, context_.feed.signed_epoch().epoch());
  context_.feed.open(now, claim_.value().before);
  follow(now, "no node has followed this source");
  changed_epoch_ = true;
}

void Source::follow(LocalTime now, std::string_view reason) {
  claim_.reset();
  // An epoch that carries on from the last leaves its frames standing, but no other timeline's.
  const bool same_timeline = context_.feed.streams().size() > 1;
  if (same_timeline) {
    shadow_.forget_from(context_.feed.signed_epoch().epoch_start.body.first_frame);
  } else {
    shadow_.forget();
    offset_.forget();
  }
  understudy_.stop();
  watch_.follow(now, context_.feed.frontier(), context_.leading);
  if (!std::exchange(context_.leading, false)) return;
  parting_numbers_ = numberer_.news();
  parted_at_ = now;
  clock_.set_leading(now, false);
  context_.events.report(
      {Severity::kWarning, "standby", fmt::format("no longer leading: {}", reason)});
}

void Source::hear_numbers(const SignedEpoch& other) {
  const bool is_another_source = other.epoch_start.body.source.id() != context_.self;
  if (context_.leading) {
    numberer_.hear_last_word(other.beacon.body.numbers, is_another_source);
  } else {
    numberer_.hear(other.beacon.body.numbers, is_another_source);
  }
}

void Source::hear_predecessor(const SignedEpoch& other) {
  const Beacon& beacon = other.beacon.body;
  const bool is_further = !predecessor_ || beacon.next_frame > predecessor_->beacon.body.next_frame;
  if (!context_.feed.has_epoch() && is_further && !other.is_of_spares() &&
      is_within_reason(beacon) && other.is_of_former_source(context_.links)) {
    predecessor_ = other;
  }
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
  // Our next epoch must start above the numbers of the one that is dropped, whose source may still
  // be running and using more.
  const Beacon& dropped = (gives_way ? own : other).beacon.body;
  const FrameNumber unreached = dropped.next_frame + frames_in(1s, dropped.frames_per_second);
  number_floor_ = std::max(number_floor_, unreached);
  hear_numbers(other);
  if (gives_way) {
    context_.feed.open(now, other);
    yield(now);
    changed_epoch_ = true;
  } else {
    must_move_above_ = context_.leading;
    is_rival_better_ = other.timeline() == own.timeline() && other.epoch() < own.epoch() &&
                       other.beacon.body.input == InputState::kReceiving;
    if (!context_.leading || shadow_.is_told_apart()) return;
    const auto lead = lead_of_stamps(intake_, other.beacon.body, publisher_.input_zero(now));
    if (lead && *lead < -kFarBehind) published_by_rival_ = newest_picture(other.beacon.body);
  }
}

bool Source::advance(LocalTime now, bool may_lead) {
  if (context_.feed.has_epoch())
    loans_.set_uplink(context_.rates.uplink_ceiling_bps, context_.feed.beacon().full_bps());
  loans_.advance(now, publisher_.latency(), context_.leading);
  // The framer would take a wait for a loan for the input's silence.
  if (!splicer_.has_own()) framer_.advance(now);
  if (!check_clock(now)) return std::exchange(changed_epoch_, false);
  if (clock_.locked(now)) first_locked_at_ = std::min(first_locked_at_, now);
  share_numbers(now);
  if (claim_ && now > claim_->since + kLongestAnswer) withdraw_claim(now);
  if (!context_.leading) {
    if (const auto reason = watch_leader(now); reason && may_lead) take_lead(now, *reason);
  } else if (const EpochStart& epoch_start = context_.feed.signed_epoch().epoch_start.body;
             must_move_above_ && (!is_rival_better_ || input_status(now).receiving)) {
    open_epoch(now, next_epoch(), epoch_start.timeline, publisher_.position(),
               "a node holds a newer record");
  } else if (epoch_start.source.signature != context_.links.credentials().certificate.signature) {
    open_epoch(now, next_epoch(), epoch_start.timeline, publisher_.position(),
               "this source has a new key");
  }

  if (context_.feed.has_epoch() && clock_.has_mapping())
    publisher_.number_input(now, splicer_, other_source_heard_at_);
  if (context_.leading) {
    publish(now);
  } else if (context_.feed.has_epoch() && clock_.has_mapping()) {
    understudy_.advance(now, publisher_.input_zero(now),
                        may_lead && first_locked_at_ <= now - kTimeToSettle);
  }
  drop_old_input(now);
  return std::exchange(changed_epoch_, false);
}

bool Source::check_clock(LocalTime now) {
  if (!clock_.has_mapping()) return true;
  const OwnClock& own = clock_.own();
  const auto [asks_peers, has_jumped] = clock_check_.advance(
      now, {.timeline = own.timeline,
            .era = own.era,
            .zero = publisher_.input_zero(now),
            .is_sure = own.is_sure(),
            .is_borne_out = clock_.is_borne_out(),
            .thawed_at = freezes_.last(now).ended,
            .slack = slack_in(publisher_.latency() - settings_.encoder_delay)});
  if (asks_peers) clock_.question(now);
  if (has_jumped) {
    framer_.forget_arrivals();
    shadow_.forget_local_times();
    offset_.forget();
    understudy_.start_over();
    first_locked_at_ = kNever;
  }
  // It went on because nobody answered. Within an epoch times only rise.
  if (has_jumped && context_.leading &&
      context_.feed.beacon().time > clock_.to_feed(now) + kMostAhead) {
    Handover position = publisher_.position();
    position.previous->capture = clock_.to_feed(now) - publisher_.latency();
    open_epoch(now, next_epoch(), context_.feed.signed_epoch().timeline(), std::move(position),
               "this source's clock was ahead");
  }
  return !clock_check_.is_in_doubt();
}

void Source::drop_old_input(LocalTime now) {
  const LocalTime overdue = now - publisher_.latency() - 500ms;
  if (context_.leading) {
    intake_.drop_before(overdue - publisher_.delay_of_input(), publisher_.next_serial());
  } else {
    // Until a twin is found, the leader's input may be seconds behind ours.
    const bool may_be_ahead =
        context_.feed.has_epoch() && !is_own_epoch() && !shadow_.shares_encoder();
    // An input that is ahead is overdue that much later, and until then landmarks may name it.
    const Duration lag =
        clock_.has_mapping() ? shadow_.lag(publisher_.input_zero(now)).value_or(0ms) : 0ms;
    if (!may_be_ahead)
      intake_.drop_before(overdue + std::min<Duration>(lag, 0ms), oldest_needed(intake_, shadow_));
    intake_.drop_before(overdue - kLongestHoldUp, intake_.end_serial());
  }
}

std::optional<std::string_view> Source::watch_leader(LocalTime now) {
  shadow_.catch_up();
  if (clock_.has_mapping() && is_another_encoders(intake_, shadow_, publisher_.input_zero(now)))
    shadow_.note_another_encoder();
  if (context_.feed.has_epoch()) inflow_.note(now, context_.feed.streams().back());
  watch_.note_input(intake_.newest_at(),
                    clock_.has_mapping() && shadow_.is_catching_up(publisher_.input_zero(now)));
  const bool is_slow = inflow_.is_under(kLeastShare, kSilence);
  watch_.note_freeze(freezes_.last(now));
  watch_.observe(now, context_.feed.frontier(), /*is_flowing=*/!is_slow);

  if (!is_own_epoch() && shadow_.is_undecided()) return std::nullopt;
  // Frames that were stamped now would be played early or late at every site.
  if (clock_.is_behind_queue(now) && !time_by_encoder(now)) return std::nullopt;

  const Feed& feed = context_.feed;
  return watch_.reason_to_lead(
      now,
      {.remembers_feed = recalled_.has_value(),
       .is_own_epoch = is_own_epoch(),
       .hears_other_source = now < other_source_heard_at_ + kSilence,
       .is_locked = clock_.locked(now),
       .has_time = clock_.has_mapping(),
       .has_encoders_time = time_by_encoder(now).has_value(),
       .leader_has_input = feed.has_epoch() && feed.beacon().input == InputState::kReceiving,
       .leader_is_behind = feed.has_epoch() && feed.beacon().unseen_since,
       .lacks_keyframe =
           clock_.has_mapping() && lacks_keyframe(intake_, shadow_, publisher_.input_zero(now)),
       .signs_spares = understudy_.is_ready(),
       .is_contradicted = understudy_.is_contradicted(),
       .has_understudy = has_understudy(now),
       .is_falling_behind = understudy_.is_ready() ? understudy_.is_busy()
                                                   : feed.frontier().holes >= kSilence && is_slow,
       .alone_has_pictures = alone_has_pictures(now),
       .could_mend_loss = could_mend_leaders_loss(now),
       .lag_of_sound = clock_.has_mapping()
                           ? lag_of_sound(intake_, shadow_, publisher_.input_zero(now))
                           : 0ms});
}

bool Source::is_own_epoch() const {
  return context_.feed.has_epoch() &&
         context_.feed.signed_epoch().epoch_start.body.source.id() == context_.self;
}

bool Source::alone_has_pictures(LocalTime now) const {
  if (!context_.feed.has_epoch() || !context_.feed.beacon().lacks_pictures ||
      !shadow_.has_another_encoder()) {
    return false;
  }
  const InputStatus input = framer_.status(now);
  return input.receiving && !input.lacks_pictures();
}

bool Source::has_understudy(LocalTime now) const {
  const Stream* spares = context_.feed.spares();
  if (spares == nullptr || !clock_.has_mapping()) return false;
  const auto& [start, beacon] = spares->signed_epoch();
  return start.body.source.id() != context_.self && beacon.body.oldest_seq < beacon.body.next_seq &&
         clock_.to_feed(now) < beacon.body.time + kLongestAnswer;
}

std::optional<FeedTime> Source::time_by_encoder(LocalTime now) const {
  if (!is_own_epoch() || !clock_.has_mapping() || clock_.locked(now)) return std::nullopt;
  const auto lead = lead_of_stamps(intake_, context_.feed.beacon(), publisher_.input_zero(now));
  const FeedTime reading = clock_.to_feed(now) + lead.value_or(0ms);
  return lead && clock_.allows(now, reading) ? std::optional(reading) : std::nullopt;
}

bool Source::could_mend_leaders_loss(LocalTime now) const {
  if (!context_.feed.has_epoch() || !clock_.has_mapping() || now < intake_.damaged_at() + kCleanFor)
    return false;
  if (loans_.has_lost_its_input(context_.feed.signed_epoch().epoch_start.body.source.id()))
    return true;
  // An input that is far behind never goes back.
  if (shadow_.is_far_behind(publisher_.input_zero(now))) return false;
  const Beacon& beacon = context_.feed.beacon();
  const FeedTime due_after = worth_going_back_after(clock_.to_feed(now), beacon);
  return shadow_.before_loss(beacon.epoch, due_after) != shadow_.entries().end();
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
  if (recalled_) epoch_floor_ = std::max(epoch_floor_, recalled_->epoch());
  if (recalled_ && !context_.feed.has_epoch())
    numberer_.hear(recalled_->beacon.body.numbers, false);
}

bool Source::may_change_encoder(LocalTime now, const Handover& handover,
                                const SignedEpoch& last) const {
  if (!handover.discontinuity || shadow_.shares_encoder() || is_own_epoch()) return false;
  // Just after a restart there may be no bytes to compare. A mark or the stamps show two encoders,
  // but only bytes show that another source had ours.
  return handover.previous->encoder != EncoderId::kFirst ||
         has_other_stamps(intake_, last.beacon.body, publisher_.input_zero(now)) ||
         (last.epoch_start.body.source.id() != context_.self &&
          !has_shown_same_bytes(intake_, shadow_, last.beacon.body));
}

void Source::take_lead(LocalTime now, std::string_view reason) {
  choose_past();
  const SignedEpoch* signed_epoch =
      context_.feed.has_epoch() ? &context_.feed.signed_epoch() : nullptr;
  const bool keeps_timeline = signed_epoch != nullptr && clock_.has_mapping();
  const auto timeline =
      keeps_timeline ? signed_epoch->timeline() : TimelineId{context_.random.next()};
  if (!keeps_timeline) {
    shadow_.forget();
    offset_.forget();
    clock_.found(now, timeline, first_reading(now));
  }
  if (signed_epoch == nullptr && recalled_) signed_epoch = &*recalled_;
  if (const std::optional<FeedTime> reading = time_by_encoder(now)) clock_.guess(now, *reading);
  clock_.set_leading(now, true);
  context_.leading = true;

  Handover handover{.first_serial = intake_.begin_serial()};
  if (keeps_timeline && understudy_.is_ready() &&
      !shadow_.is_catching_up(publisher_.input_zero(now)) &&
      (understudy_.is_contradicted() || !could_mend_leaders_loss(now))) {
    handover = *understudy_.position();
  } else if (signed_epoch != nullptr) {
    const bool has_made_it =
        signed_epoch->epoch_start.body.source.id() == context_.self && signed_epoch->has_numbered();
    handover = plan_handover(intake_, shadow_, signed_epoch->beacon.body, clock_.to_feed(now),
                             publisher_.input_zero(now), settings_.encoder_delay, has_made_it);
    handover.needs_keyframe |= may_change_encoder(now, handover, *signed_epoch);
  }
  understudy_.stop();
  const Epoch epoch = next_epoch();
  const FeedTime own_zero = publisher_.input_zero(now);
  // Spares have kept up with the last leader's shedding.
  const Intake::Serial last = handover.first_serial - 1;
  offset_.move(intake_.holds(last) ? -offset_.shed_by(intake_[last].capture) : 0ms);
  if (const std::optional<FeedTime> zero = offset_.input_zero(now); zero >= own_zero - kMostLag) {
    handover.capture_offset = *zero - own_zero;
  } else {
    offset_.start_afresh(epoch);
    // The other source may be playing on beyond a split, by the times that we shared.
    if (!zero && keeps_timeline && is_own_epoch() && signed_epoch->has_numbered())
      handover.capture_offset = offset_before_restart(intake_, signed_epoch->beacon.body, own_zero);
    if (const std::optional<Duration> lead = lead_without_landmark(shadow_, own_zero);
        !zero && lead)
      handover.capture_offset = *lead;
  }
  handover.sheds_offset = handover.capture_offset > kMostLag;
  numberer_.publish_from(handover.first_serial, handover.needs_keyframe);
  tell_what_was_signed(numberer_, shadow_, handover);
  if (keeps_timeline && handover.needs_keyframe) claim_ = {*signed_epoch, now};
  open_epoch(now, epoch, timeline, std::move(handover), reason);
}

void Source::publish(LocalTime now) {
  while (!publisher_.advance(now)) {
    Handover position = publisher_.position();
    if (Intake::Piece& piece = intake_[position.first_serial];
        piece.skipped > 0 && !piece.traits.discontinuity) {
      const std::optional<bool> is_loss = intake_.shows_loss_from(position.first_serial, now);
      if (!is_loss) return;
      if (*is_loss) position.first_number += piece.traits.lost_before = piece.skipped;
      const bool is_first =
          position.first_number == context_.feed.signed_epoch().epoch_start.body.first_frame;
      // An epoch that starts after a mere pause has the right numbers already.
      if (!std::exchange(position.counts_skip, true) && is_first && !*is_loss) {
        publisher_.note_skip_counted();
        continue;
      }
    }
    // Only just above, so as not to unseat a source that has taken over meanwhile.
    const SignedEpoch& own = context_.feed.signed_epoch();
    open_epoch(now, context_.feed.unused_epoch_above(own.epoch(), context_.random), own.timeline(),
               std::move(position), "the input broke while the other source was out of touch");
  }
}

Epoch Source::next_epoch() {
  return epoch_after(std::max(epoch_floor_, context_.feed.frontier().epoch), context_.random);
}

void Source::open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, Handover handover,
                        std::string_view reason) {
  if (handover.first_number < number_floor_) {
    handover.first_number = number_floor_;
    if (published_by_rival_) {
      handover.published = std::exchange(published_by_rival_, std::nullopt);
      handover.longest_lag = kMostInputLag;
    }
  }
  const FrameNumber first = handover.first_number;
  const std::optional<Beacon> rates =
      context_.feed.has_epoch() ? std::optional(context_.feed.beacon()) : std::nullopt;
  publisher_.open_epoch(now, epoch, timeline, std::move(handover), rates ? &*rates : nullptr);
  must_move_above_ = false;
  changed_epoch_ = true;
  context_.events.report({rates ? Severity::kWarning : Severity::kInfo,
                          "epoch",
                          fmt::format("leading from frame {}: {}", first, reason),
                          {{"epoch", epoch}, {"first", first}}});
}

}  // namespace lockstep
