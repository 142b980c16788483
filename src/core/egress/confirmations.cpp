#include "core/egress/confirmations.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// A long round trip, and a few lost answers.
constexpr Duration kTimeToAnswer = 600ms;
/// The as-run record waits a little longer than this for an output's word.
constexpr Duration kLongestWait = 5s;
/// By default SRT and RIST give up on a silent receiver after 5 s.
constexpr Duration kTimesOutWithin = 7s;

}  // namespace

bool Confirmations::add(LocalTime now, const FrameLabel& frame, Duration holds_for,
                        LocalTime played_at) {
  if (sent_.size() == kMaxUnreadDeliveries) return false;
  // A receiver that calls later is not sent this one.
  sent_.push_back({frame, now, now + std::clamp(holds_for, kTimeToAnswer, kLongestWait), played_at,
                   heard_at_ ? State::kAwaited : State::kLost,
                   std::exchange(is_next_given_up_, false), !tells_of_loss_});
  // A pause of the feed, or a stall of this host, is no silence of the receiver's.
  const bool follows_pause = now > std::exchange(last_sent_at_, now) + (kTimeToAnswer / 2);
  if (heard_at_ && (!first_unanswered_ || follows_pause)) first_unanswered_ = sent_.back();
  // A group need not answer.
  if (heard_at_ == kNever) note_answer(now);
  return true;
}

// After a silence that has outlasted its buffer, a RIST receiver may not ask even for the packets
// that could still be in time. So the answer that ends one speaks for no frame.
void Confirmations::note_answer(LocalTime heard_at) {
  if (!first_unanswered_ || heard_at < first_unanswered_->at) return;
  auto sent = sent_.end();
  while (sent != sent_.begin() && std::prev(sent)->state == State::kAwaited) --sent;
  for (; sent != sent_.end() && sent->at <= heard_at; ++sent) {
    const bool is_in_time = heard_at <= std::min(sent->answer_by, first_unanswered_->answer_by);
    sent->state = is_in_time ? State::kAnswered : State::kInDoubt;
    if (is_in_time) newest_answered_ = sent->frame.number;
  }
  first_unanswered_ = sent != sent_.end() ? std::optional(*sent) : std::nullopt;
}

// A connection that ends just after an answer was hung up. One that ends in silence has timed out,
// and its receiver may have had every frame, and may play them all.
void Confirmations::note_end(LocalTime now, bool can_hang_up) {
  const std::optional<LocalTime> heard_at = std::exchange(heard_at_, {});
  if (!heard_at) return;
  const bool is_hang_up = can_hang_up && *heard_at > now - kTimeToAnswer;
  for (Sent& sent : sent_) {
    if (sent.state == State::kLost) continue;
    if (sent.played_at > (is_hang_up ? now : *heard_at))
      sent.state = is_hang_up ? State::kLost : State::kInDoubt;
    if (sent.state == State::kAwaited) sent.state = State::kInDoubt;
  }
  first_unanswered_.reset();
}

void Confirmations::note_receiver(LocalTime now, std::optional<LocalTime> heard_at) {
  if (!heard_at) return note_end(now);
  note_answer(*heard_at == kNever ? now : *heard_at);
  heard_at_ = heard_at;
}

// A receiver that is killed says nothing, and only the end of its connection shows that.
bool Confirmations::may_have_died_before(LocalTime now, LocalTime played_at) const {
  return first_unanswered_ && heard_at_ && *heard_at_ < played_at &&
         now < *heard_at_ + kTimesOutWithin;
}

void Confirmations::note_given_up(LocalTime sent_at) {
  if (sent_at <= settled_until_) return;
  const auto sent = std::ranges::lower_bound(sent_, sent_at, {}, &Sent::at);
  (sent != sent_.end() ? sent->is_given_up : is_next_given_up_) = true;
}

void Confirmations::doubt_due_between(LocalTime from, LocalTime to) {
  for (Sent& sent : sent_) sent.is_given_up |= from < sent.played_at && sent.played_at <= to;
}

void Confirmations::stop_listening() {
  if (heard_at_ && *heard_at_ != kNever) note_answer(*heard_at_ + kTimeToAnswer);
}

void Confirmations::settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates) {
  if (has_ended) stop_listening();
  for (; !sent_.empty(); sent_.pop_front()) {
    const Sent& sent = sent_.front();
    const bool is_answered = sent.state == State::kAnswered;
    const bool is_open = is_answered
                             ? now < sent.played_at || may_have_died_before(now, sent.played_at)
                             : sent.state == State::kAwaited && now < sent.answer_by;
    if (is_open && !has_ended) return;
    settled_until_ = sent.at;
    // An output that ends hangs up.
    const bool is_lost =
        sent.state == State::kLost || (has_ended && is_open && now < sent.played_at);
    const bool is_taken = !is_lost && is_answered && !sent.is_given_up;
    fates.push_back({.frame = sent.frame,
                     .taken = is_taken,
                     .is_unknown = !is_lost && (!is_taken || sent.is_unwitnessed)});
  }
}

}  // namespace lockstep
