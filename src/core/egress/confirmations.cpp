#include "core/egress/confirmations.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// A long round trip, and a few lost answers.
constexpr Duration kTimeToAnswer = 600ms;
/// The as-run record waits a little longer than this for an output's word.
constexpr Duration kLongestWait = 5s;

}  // namespace

void Confirmations::add(LocalTime now, const FrameLabel& frame, Duration holds_for,
                        LocalTime played_at, bool receiver_had_left) {
  if (sent_.size() == kMaxUnreadDeliveries) return;
  // A receiver that calls later is not sent this one.
  const LocalTime lost_at =
      heard_at_ ? now + std::min(holds_for + kTimeToAnswer, kLongestWait) : kLongAgo;
  sent_.push_back({frame, now, lost_at, played_at, false, std::exchange(is_next_given_up_, false),
                   !tells_of_loss_, receiver_had_left});
  // A group need not answer.
  if (heard_at_ == kNever) mark_answered(now);
}

void Confirmations::mark_answered(LocalTime until) {
  auto sent = sent_.end();
  while (sent != sent_.begin() && !std::prev(sent)->is_answered) --sent;
  for (; sent != sent_.end() && sent->at <= until; ++sent) {
    if (sent->lost_at == kLongAgo) continue;
    sent->is_answered = true;
    newest_answered_ = sent->frame.number;
  }
}

void Confirmations::note_receiver(LocalTime now, std::optional<LocalTime> heard_at) {
  if (heard_at) {
    mark_answered(*heard_at);
  } else if (heard_at_) {
    for (Sent& sent : sent_) {
      if (sent.played_at > now) sent = {sent.frame, sent.at, kLongAgo, kLongAgo};
    }
  }
  heard_at_ = heard_at;
}

void Confirmations::note_given_up(LocalTime sent_at) {
  const auto sent = std::ranges::lower_bound(sent_, sent_at, {}, &Sent::at);
  (sent != sent_.end() ? sent->is_given_up : is_next_given_up_) = true;
}

void Confirmations::stop_listening() {
  if (heard_at_ && *heard_at_ != kNever) mark_answered(*heard_at_ + kTimeToAnswer);
}

void Confirmations::settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates) {
  if (has_ended) stop_listening();
  for (; !sent_.empty(); sent_.pop_front()) {
    const Sent& sent = sent_.front();
    if (!has_ended && now < (sent.is_answered ? sent.played_at : sent.lost_at)) return;
    const bool may_have_played = sent.is_answered && now >= sent.played_at;
    fates.push_back({.frame = sent.frame,
                     .taken = may_have_played && !sent.is_given_up,
                     .is_unknown = may_have_played && (sent.is_given_up || sent.is_unwitnessed),
                     .receiver_had_left = sent.receiver_had_left});
  }
}

}  // namespace lockstep
