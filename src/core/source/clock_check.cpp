#include "core/source/clock_check.h"

#include "core/base/freeze_watch.h"
#include "core/feed/symbol.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// The capture times of any encoder keep coming back to within this of its line.
constexpr Duration kOnLine = 50ms;
/// An encoder that drains its buffer gains on the line too, but seldom by so much at once.
constexpr Duration kLeap = 100ms;
/// A steady encoder's stay within this, and frames that are off by no more keep their window.
constexpr Duration kSteady = 6ms;
/// How far an encoder has strayed is forgotten at 1 ms a second.
constexpr int kSwayDecay = 1000;
/// Capture times take so long to settle on a new line.
constexpr Duration kSettling = 4s;
/// What has been gained is forgotten at 200 ms a second.
constexpr int kGainDecay = 5;
/// The line follows pictures that come later by 10 ms a second.
constexpr int kLineRise = 100;
/// A smaller step leaves the kept times good enough.
constexpr Duration kLeastJump = kSameMoment / 2;
/// A shorter jump that went unseen would put frames off for no longer than at an edge.
constexpr Duration kLongFreeze = 300ms;
/// After a long jump every link has to be opened again.
constexpr Duration kLongestWaitForPeers = 2s;
/// In heavy jitter a clock takes so long to lock. After that, perhaps no node knows the time.
constexpr Duration kLongestWaitForLock = 10s;

}  // namespace

ClockCheck::Outcome ClockCheck::advance(LocalTime now, const Reading& clock) {
  if (trusted_ && trusted_->timeline != clock.timeline) {
    trusted_.reset();
    doubt_.reset();
  }
  Doubt sign{now, next_, line_, leeway()};
  if (sign.line) sign.line->capture += gained_;
  const Duration stray = read_input();
  // Peers can only answer a clock that is sure, so for any other it takes a leap to wait.
  const bool has_strayed = stray > (clock.is_sure ? sign.leeway : kLeap);
  const bool has_thawed = std::exchange(thawed_at_, clock.thawed_at) != clock.thawed_at;
  const bool is_refuted = std::exchange(era_, clock.era) != clock.era;
  const bool slept_long = now - std::exchange(advanced_at_, now) > kLongFreeze;

  // A host that keeps stalling would never hear an answer to its latest question.
  const bool has_sign =
      trusted_ && (is_refuted || slept_long || (!doubt_ && (has_thawed || has_strayed)));
  if (has_sign && !doubt_) doubt_ = sign;
  if (has_sign) doubt_->since = now;
  if (doubt_) {
    doubt_->stray = std::max(doubt_->stray, stray);
    doubt_->is_slight &= !is_refuted && !slept_long && !has_thawed && stray <= kLeap;
  }
  may_step_ |= has_sign;

  const bool is_proven = !has_sign && clock.is_sure && clock.is_borne_out;
  if (doubt_ && !is_proven) {
    const bool has_moved = std::chrono::abs(clock.zero - trusted_->zero) > kLeastJump;
    if (has_moved || !is_borne_out_by_encoder(*doubt_)) {
      Outcome outcome =
          now < doubt_->since + longest_wait(*doubt_, clock) ? Outcome{} : go_on(now, clock, sign);
      outcome.asks_peers = has_sign;
      return outcome;
    }
  }
  return go_on(now, clock, sign);
}

Duration ClockCheck::longest_wait(const Doubt& doubt, const Reading& clock) {
  const Duration longest = clock.is_sure ? kLongestWaitForPeers : kLongestWaitForLock;
  return doubt.is_slight ? std::min(longest, clock.slack) : longest;
}

ClockCheck::Outcome ClockCheck::go_on(LocalTime now, const Reading& clock, const Doubt& sign) {
  Outcome outcome;
  const std::optional<Doubt> doubt = std::exchange(doubt_, std::nullopt);
  if (doubt) gained_ = 0ms;
  // Unless the clock has jumped, that was the encoder's own doing, and it may do so again.
  if (doubt && doubt->stray > doubt->leeway && !is_borne_out_by_encoder(*doubt))
    sway_ = std::min(sway_ + doubt->stray, kLeap);
  if (trusted_ && may_step_ && std::chrono::abs(clock.zero - trusted_->zero) > kLeastJump) {
    retime(now, doubt.value_or(sign), clock.zero - trusted_->zero);
    outcome.has_jumped = true;
    trusted_ = clock;
    line_.reset();
  }
  if (clock.is_sure) {
    trusted_ = clock;
    may_step_ = false;
  } else if (doubt && now >= doubt->since + kLongestWaitForLock) {
    trusted_.reset();
  }
  return outcome;
}

Duration ClockCheck::lateness(const Picture& picture, const Picture& line) {
  return picture.capture - line.capture -
         ts::to_duration(ts::ticks_between(line.stamp, picture.stamp));
}

std::optional<ClockCheck::Picture> ClockCheck::picture_at(Intake::Serial serial) const {
  const std::optional<ts::Ticks> stamp = ts::picture_stamp(intake_[serial].bytes);
  return stamp ? std::optional(Picture{intake_[serial].capture, *stamp}) : std::nullopt;
}

Duration ClockCheck::leeway() const {
  const bool has_settled = line_ && line_->capture > line_since_ + kSettling;
  return has_settled ? std::min(kSteady + sway_, kLeap) : kLeap;
}

Duration ClockCheck::read_input() {
  Duration stray{};
  for (next_ = std::max(next_, intake_.begin_serial()); intake_.holds(next_); ++next_) {
    if (const std::optional<Picture> picture = picture_at(next_))
      stray = std::max(stray, follow(*picture));
  }
  return stray;
}

Duration ClockCheck::follow(const Picture& picture) {
  const Picture before = std::exchange(newest_, picture).value_or(picture);
  const Duration late = line_ ? lateness(picture, *line_) : kForever;
  // Such stamps are a restarted encoder's. If the host has stood still for so long instead, no site
  // has time to play what it signs.
  const bool is_new_line = std::chrono::abs(late) > kMaxLatency ||
                           (late > kOnLine && picture.capture > on_line_at_ + kLongestHoldUp);
  if (is_new_line || late <= kOnLine) on_line_at_ = picture.capture;
  if (is_new_line) {
    line_ = picture;
    line_since_ = picture.capture;
    gained_ = sway_ = 0ms;
    return 0ms;
  }
  // A jump forward is no time in which anything could have drifted.
  const Duration elapsed = std::min(picture.capture - before.capture, kLeap);
  const Duration rise = std::min(late, elapsed / kLineRise);
  line_ = {picture.capture - late + rise, picture.stamp};
  gained_ =
      std::max<Duration>(gained_ - (elapsed / kGainDecay) - std::min<Duration>(late, 0ms), 0ms);
  // What the line rises by, the encoder may gain again.
  sway_ = std::clamp<Duration>(sway_ + std::max<Duration>(rise, 0ms) - (elapsed / kSwayDecay), 0ms,
                               kLeap);
  // A longer jump forward would have shown as a freeze.
  return std::max<Duration>(gained_, late <= FreezeWatch::kLongestRest ? late : 0ms);
}

bool ClockCheck::is_borne_out_by_encoder(const Doubt& doubt) const {
  return doubt.line && newest_ && newest_->capture >= std::max(doubt.since, thawed_at_) - kOnLine &&
         std::chrono::abs(lateness(*newest_, *doubt.line)) <= std::min(doubt.leeway, kOnLine);
}

// A piece was timed before the jump, after it, or on waking from a standstill. Its stamp tells
// which, and how long it had waited.
void ClockCheck::retime(LocalTime now, const Doubt& doubt, Duration step) {
  const auto [least, most] = std::minmax({-step, Duration{}});
  Duration shift{};
  LocalTime next = now + 1us;
  for (Intake::Serial serial = intake_.end_serial() - 1; intake_.holds(serial); --serial) {
    if (serial < doubt.first) {
      shift = -step;
    } else if (const std::optional<Picture> picture = picture_at(serial); picture && doubt.line) {
      const Duration by_stamp = -step - lateness(*picture, *doubt.line);
      // Beyond that, the encoder has restarted meanwhile.
      const bool fits = by_stamp > least - kLeap && by_stamp < most + kLeap;
      // With no time passing, the framer has taken such a skip for a restart of the encoder.
      intake_[serial].skip_is_loss = fits && step > kLeap && intake_[serial].traits.discontinuity;
      shift = fits ? std::clamp(by_stamp, least, most) : Duration{};
    }
    Intake::Piece& piece = intake_[serial];
    piece.capture = std::min(piece.capture + shift, next - 1us);
    if (piece.traits.span > next - piece.capture + kOnLine)
      piece.traits.span = next - piece.capture;
    next = piece.capture;
  }
}

}  // namespace lockstep
