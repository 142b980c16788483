#include "core/egress/confirmations.h"

#include <algorithm>

namespace lockstep {
namespace {

/// A long round trip, and a few lost answers.
constexpr Duration kTimeToAnswer = 600ms;
/// The as-run record waits a little longer than this for an output's word.
constexpr Duration kLongestWait = 5s;

}  // namespace

void Confirmations::add(LocalTime now, const FrameLabel& frame, Duration holds_for) {
  if (sent_.size() == kMaxUnreadDeliveries) return;
  // A receiver that calls later is not sent this one.
  const LocalTime lost_at =
      heard_at_ ? now + std::min(holds_for + kTimeToAnswer, kLongestWait) : kLongAgo;
  sent_.push_back({frame, now, lost_at});
}

void Confirmations::settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates) {
  const LocalTime heard_at = heard_at_.value_or(kLongAgo);
  for (; !sent_.empty(); sent_.pop_front()) {
    const Sent& sent = sent_.front();
    const bool is_answered =
        heard_at >= sent.at || (has_ended && heard_at > sent.at - kTimeToAnswer);
    if (!is_answered && !has_ended && now < sent.lost_at) return;
    fates.push_back({sent.frame, is_answered && sent.lost_at != kLongAgo});
  }
}

}  // namespace lockstep
