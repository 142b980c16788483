#include "core/fanout/frame_gate.h"

namespace lockstep {
namespace {

/// Repairs take this much.
constexpr double kThin = 1.1;
/// With less time left than this, groups are too short for the parity that a narrow link has.
constexpr Duration kTooClose = 100ms;
/// Once the picture is spoiled, little is lost by leaving more out, so a link aims further off.
constexpr Duration kSpoiledFor = 2s;
/// A link that has not gained half of this time after it is not pulling clear.
constexpr Duration kTimeToJudge = 120ms;
/// Leaving frames out gains nothing unless newer ones are waiting.
constexpr Duration kBacklog = 250ms;
/// Leaves an edge that was cut off 1.2 s to reach its supplier, of the 2 s in which it must play.
constexpr Duration kWellClear = 800ms;
/// A feed with keyframes further apart than this cannot wait for them.
constexpr Duration kLongestGroup = 10s;

}  // namespace

bool FrameGate::admits(const Stream& stream, Seq seq, const Service& service,
                       const SendTurn& turn) {
  const Stream::Slot& slot = *stream.find(seq);
  if (std::exchange(frame_start_, seq - slot.index) == seq - slot.index) return open_;
  const FeedTime now = turn.feed_now;
  const Duration time_left = slot.deadline() - service.terms.last_lead - now;
  const Duration time_when_fresh = slot.latency - service.terms.last_lead - turn.age;
  const bool has_backlog = stream.newest_capture() > slot.capture + kBacklog;
  const bool is_clear = !has_backlog || time_left >= std::min(kWellClear, time_when_fresh * 2 / 3);
  if (slot.deadline() < now + service.terms.useless_lead) spoiled_at_ = now;
  const Duration aim =
      kTooClose +
      (now < spoiled_at_ + kSpoiledFor ? std::min(service.round(), time_when_fresh / 3) : 0ms);
  const bool is_too_close = has_backlog && time_left < aim;
  close_ = is_too_close ? std::optional(close_.value_or(Mark{now, time_left})) : std::nullopt;
  const bool is_stuck =
      close_ && now >= close_->at + kTimeToJudge &&
      time_left - std::max(close_->time_left, Duration{}) < (now - close_->at) / 2;
  const Duration group = slot.capture - keyframe_at_;
  if (slot.keyframe) keyframe_at_ = slot.capture;

  if (service.headroom >= kThin) {
    open_ = open_ ? !is_stuck : is_clear;
  } else if (slot.keyframe) {
    // The last group's length stands for this one's.
    const double lost_seconds =
        to_seconds(std::min(group, kLongestGroup)) * ((kThin / service.headroom) - 1);
    open_ = is_clear || time_left > from_seconds(lost_seconds) + service.round() + kTooClose;
  } else if (open_) {
    open_ = !has_backlog || time_left >= kTooClose;
  } else {
    open_ = is_clear && group > kLongestGroup;
  }
  return open_;
}

}  // namespace lockstep
