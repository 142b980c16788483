// When a source cuts to the feed's slate. The leader alone does, and says so in its beacons. A
// follower keeps to its own input, and neither stands in nor counts on across a slate. If it takes
// the lead in one, it raises its own, so that the input comes back as it does after any slate.

#include "core/source/source.h"

namespace lockstep {
namespace {

constexpr Duration kSlateAfter = 1s;
/// For a loan, for FEC or for a second leg.
constexpr Duration kLongestWaitAtBreak = 300ms;
/// A follower tells of a picture twice.
constexpr Duration kTellOfPictureFor = 200ms;
/// Long enough for one message of several to get through.
constexpr Duration kBelieveOtherFor = 600ms;

}  // namespace

void Source::set_slate(std::shared_ptr<const io::SlateClip> clip, bool is_awaited) {
  slate_.set_clip(std::move(clip));
  is_clip_awaited_ = is_awaited;
}

bool Source::is_slate_held() const {
  return context_.policy.slate && (slate_.has_clip() || is_clip_awaited_);
}

SlateState Source::feeds_slate() const {
  return context_.feed.has_epoch() ? context_.feed.beacon().slate : SlateState::kNoClip;
}

SlateState Source::own_slate(LocalTime now) const {
  // It lasts until a frame of the input has been signed.
  const bool is_on_air = publisher_.is_waiting()
                             ? slate_.is_up()
                             : slate_.has_made(publisher_.next().first_serial - 1);
  if (!is_on_air) return slate_.has_clip() ? SlateState::kDown : SlateState::kNoClip;
  if (is_slate_held()) return SlateState::kHeld;
  return slate_.has_pictures(now, kSlateAfter) ? SlateState::kEnding : SlateState::kFallback;
}

bool Source::has_input_failed(LocalTime now) const {
  // An input that is ahead has pictures to give after its last has come.
  const Duration ahead = context_.leading && !publisher_.is_waiting()
                             ? publisher_.delay_of_input()
                             : std::max<Duration>(-lag(now), 0s);
  // After a start or a freeze of this host, what came meanwhile has yet to be read.
  if (now < awake_since_ + kSlateAfter || slate_.has_pictures(now, kSlateAfter + ahead))
    return false;
  if (now > slate_.picture_at() + Ledger::kMemory) return true;
  // A slower leg, or the other source's slower input, may yet go on from the last picture.
  return now >= other_.picture_at + kBelieveOtherFor &&
         std::ranges::none_of(framer_.status(now).legs, [](const LegStatus& leg) {
           return leg.receiving && !leg.lacks_pictures;
         });
}

bool Source::is_slate_due(LocalTime now) {
  if (slate_.is_up()) return false;
  const bool takes_over_in_slate =
      publisher_.is_waiting() && (is_up(leading().previous.beacon.slate) ||
                                  (placement_.ends_in_slate() && !intake_.is_on_slate()));
  return is_slate_held() || (slate_.has_clip() && (takes_over_in_slate || has_input_failed(now)));
}

bool Source::could_lead_with_slate(LocalTime now) const {
  if (!slate_.has_clip() || !context_.feed.has_epoch()) return false;
  if (is_slate_held() || is_up(feeds_slate())) return true;
  // A leader that speaks, and has a clip, knows best when to show it.
  const bool leader_cannot = now > context_.feed.beacon_rose_at() + kSilence ||
                             (feeds_slate() == SlateState::kNoClip &&
                              rank_of(context_.feed.beacon()) == Rank::kNoPictures);
  return leader_cannot && has_input_failed(now);
}

Rank Source::own_rank(LocalTime now) const {
  if (is_slate_held() && slate_.has_clip()) return Rank::kHoldsSlate;
  if (is_up(own_slate(now))) return slate_.has_clip() ? Rank::kOnSlate : Rank::kNoPictures;
  const InputStatus input = input_status(now);
  const bool has_pictures =
      input.receiving && !input.lacks_pictures() && slate_.has_pictures(now, kSlateAfter);
  return has_pictures ? Rank::kOnInput : Rank::kNoPictures;
}

std::strong_ordering Source::rank_beside(LocalTime now, const Beacon& other) const {
  const Beacon own{.slate = own_rank(now) == Rank::kHoldsSlate ? SlateState::kHeld : own_slate(now),
                   .slate_by = context_.policy.notices.binding(kNever)};
  const bool is_stale = own.slate_beside(other) != own.slate;
  const bool is_other_stale = !context_.policy.slate && other.slate_beside(own) != other.slate;
  return (is_stale ? Rank::kOnSlate : own_rank(now)) <=>
         (is_other_stale ? Rank::kOnSlate : rank_of(other));
}

void Source::advance_slate(LocalTime now) {
  if (const auto [began, ended] = freezes_.last(now); ended > began + kLongestUsualPause)
    awake_since_ = ended;
  if (context_.policy.slate) slate_commanded_at_ = now;
  slate_.hold(is_slate_held());
  slate_.advance(now, most_lag(), std::min(publisher_.latency() / 4, kLongestWaitAtBreak));
  if (!slate_.is_up()) numberer_.marker().ignore_followers_from(std::nullopt);
}

void Source::follow_slate() {
  const std::optional<FeedTime> until = placement_.slate_until();
  if (std::exchange(slate_followed_until_, until) == until || intake_.is_on_slate()) return;
  spare_signer_.stop();
  numberer_.marker().doubt_all();
}

void Source::tell_of_pictures(LocalTime now, NodeId source) {
  if (!context_.leading && feeds_slate() == SlateState::kDown && clock_.locked(now) &&
      !intake_.is_on_slate() && slate_.has_pictures(now, kTellOfPictureFor))
    context_.links.send(now, source, encode_message(SourceMessage::kHasPictures, true));
}

void Source::raise_slate(LocalTime now, FeedTime capture, LocalTime horizon) {
  // An input that lags must not come back with pictures that the feed had before the slate.
  const Ledger::Entries& had = placement_.feed().entries();
  const LocalTime passed_at =
      had.empty() ? kLongAgo : std::max(had.back().time, horizon) + lag(now);
  // The input may come back by another way, so it does on its own times.
  line_.move_to(0ms);
  const LocalTime start{capture - publisher_.input_zero(now)};
  slate_.raise(now, start, passed_at);
  numberer_.marker().ignore_followers_from(capture - kSameMoment);
  publisher_.set_slate(own_slate(now), /*is_due=*/false);
}

void Source::start_on_slate(LocalTime now, Epoch epoch) {
  const std::optional<LocalTime> horizon = slate_.has_clip() ? gate_.horizon(now) : std::nullopt;
  if (!horizon) return;
  intake_.note_slate(true);
  const PreviousEpoch& previous = leading().previous;
  const FeedTime capture =
      time_for_slate(placement_, previous, clock_.to_feed(now), settings_.encoder_delay);
  raise_slate(now, capture, is_up(previous.beacon.slate) ? kLongAgo : *horizon);
  Start start = start_with_slate(intake_, placement_, previous, capture);
  start.first_number = std::max(start.first_number, publisher_.next().first_number);
  go_on(start, epoch, std::nullopt);
}

void Source::cut_to_slate(LocalTime now) {
  // It follows the last picture at once, unless the input has paused since.
  const Frame& last = publisher_.newest();
  const FeedTime present = clock_.to_feed(now) - settings_.encoder_delay;
  const FeedTime next =
      last.capture + std::clamp(last.traits.span, kSameMoment, kLongestUsualPause);
  const bool runs_on = slate_.has_pictures(now, kSilence) && next > present - most_lag();
  numberer_.marker().forget_from(publisher_.next().first_serial);
  raise_slate(now, runs_on ? next : std::max(present, last.capture + kSameMoment));
  publisher_.go_on_at(intake_.begin_serial());

  // A follower may sign the input's next pictures as spares, under the numbers that the slate
  // takes. Edges play no frame of an epoch once they have one of the next.
  const Stream* spares = context_.feed.spares();
  if (spares != nullptr)
    number_floor_ = std::max(number_floor_, spares->signed_epoch().beacon.body.next_frame);
  const bool is_alone = spares == nullptr && other_.heard_at == kLongAgo;
  const bool has_encoder_stopped =
      !is_slate_held() && !publisher_.is_parted(now) && now >= other_.picture_at + kBelieveOtherFor;
  if ((is_alone || has_encoder_stopped) && number_floor_ <= publisher_.next().first_number) return;
  move_just_above(now, "it cuts to the slate", Severity::kInfo);
}

}  // namespace lockstep
