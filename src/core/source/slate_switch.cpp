#include "core/source/slate_switch.h"

#include <algorithm>
#include <utility>

#include "core/base/codec.h"
#include "core/base/invariant.h"
#include "core/ts/capture_clock.h"

namespace lockstep {
namespace {

/// While the slate falls behind the input, it pauses for no longer. Another source would take a
/// silence for a failure.
constexpr Duration kLongestRest = 100ms;
/// After a longer stall the clip goes on from where it was, as there is no catching up in time.
constexpr Duration kLongestStall = 500ms;
constexpr Duration kLongestSlide = 3s;

}  // namespace

void SlateSwitch::note_skipped(size_t frames) { skipped_ = std::max(skipped_.value_or(0), frames); }

void SlateSwitch::note_slate(bool is_slate) {
  is_input_a_loop_ = is_slate;
  if (!is_up_) intake_.note_slate(is_slate);
}

void SlateSwitch::note_picture(LocalTime now) {
  const LocalTime before = std::exchange(picture_at_, now);
  if (before == kLongAgo) return;
  steps_ = {now - before, steps_[0]};
  without_keyframe_ += std::min(now - before, kLongestUsualPause);
}

bool SlateSwitch::has_pictures(LocalTime now, Duration within) const {
  const Duration usual = std::min(std::ranges::min(steps_) * 3 / 2, kLongestSlide);
  return now < picture_at_ + std::max(within, usual);
}

void SlateSwitch::begin_frame(LocalTime now, LocalTime capture, bool follows_loss) {
  const std::optional<size_t> skipped = std::exchange(skipped_, std::nullopt);
  if (skipped) {
    note_picture(now);
    lateness_ = now - capture;
  }
  is_passing_ = !is_up_ && (skipped || !follows_slate_);
  if (is_passing_) {
    if (skipped) intake_.note_skipped(follows_slate_ ? 0 : *skipped);
    intake_.begin_frame(now, capture, follows_loss && !follows_slate_);
  } else if (skipped && !is_held_) {
    candidate_ = {.capture = capture};
  }
}

void SlateSwitch::add_bytes(LocalTime now, ByteView bytes, bool keyframe) {
  if (is_passing_) intake_.add_bytes(now, bytes, keyframe);
  if (!candidate_) {
    if (clip_ || is_up_) tables_.add(bytes);
    return;
  }
  // Its first slice, which tells, may lie many packets on.
  Writer(candidate_->bytes).raw(bytes);
  if ((keyframe || without_keyframe_ > kLongestWaitForKeyframe) && !is_held_ &&
      candidate_->capture > std::max(played_until_, stays_until_) + kSameMoment)
    come_down_at(now, *std::exchange(candidate_, std::nullopt), keyframe);
}

void SlateSwitch::end_frame(LocalTime now, const FrameTraits& traits) {
  if (candidate_) tables_.add(std::exchange(candidate_, std::nullopt)->bytes);
  if (traits.keyframe) without_keyframe_ = {};
  span_ = traits.span;
  if (!std::exchange(is_passing_, false)) return;
  FrameTraits own = traits;
  own.discontinuity |= std::exchange(follows_slate_, false);
  intake_.end_frame(now, own);
  ++frames_;
}

void SlateSwitch::come_down_at(LocalTime now, const Candidate& picture, bool keyframe) {
  while (player_ && player_->next_capture() < picture.capture - kSameMoment) play_next(now);
  lower();
  // Decoders still have the slate's tables, and would not know the keyframe without the input's.
  if (const Bytes tables = tables_.packets(); !tables.empty())
    pass_whole(now, picture.capture - 1us, tables, {.span = std::min(span_, kLongestRest)});
  tables_.add(picture.bytes);
  is_passing_ = true;
  intake_.note_skipped(0);
  intake_.begin_frame(now, picture.capture, /*follows_loss=*/false);
  intake_.add_bytes(now, picture.bytes, keyframe);
}

void SlateSwitch::set_clip(std::shared_ptr<const io::SlateClip> clip) {
  if (clip == clip_) return;
  clip_ = std::move(clip);
  if (!is_up_ || !clip_) return player_.reset();
  intake_.start_afresh();
  player_ =
      io::SlatePlayer(clip_, player_ ? player_->next_capture() : played_until_ + kLongestRest);
}

void SlateSwitch::raise(LocalTime now, LocalTime start, LocalTime stays_until) {
  is_up_ = true;
  is_passing_ = false;
  stays_until_ = stays_until;
  intake_.clear();
  intake_.start_afresh();
  intake_.note_slate(true);
  player_.emplace(clip_, start);
  while (player_->next_capture() <= std::max(now, start)) play_next(now);
  events_.report({is_held_ ? Severity::kInfo : Severity::kWarning, "slate_up",
                  is_held_ ? "the slate is up, by command"
                  : has_pictures(now, kLongestUsualPause)
                      ? "the slate is up until the input's next keyframe"
                      : "the slate is up, since the input brings no pictures"});
}

void SlateSwitch::drop() {
  if (!is_up_) return;
  candidate_.reset();
  intake_.clear();
  lower();
}

void SlateSwitch::lower() {
  is_up_ = false;
  end_serial_ = intake_.end_serial();
  follows_slate_ = true;
  player_.reset();
  intake_.start_afresh();
  intake_.note_slate(is_input_a_loop_);
  events_.report({Severity::kInfo, "slate_down", "the slate is down"});
}

void SlateSwitch::advance(LocalTime now, Duration most_lag, Duration longest_wait) {
  ENSURE_IN_TESTS(is_up_ ? !is_passing_ : !player_,
                  "the intake gets the input or the slate, and never both");
  const Duration of_input =
      std::max(has_pictures(now, kLongestUsualPause) ? lateness_ : 0s, longest_wait);
  lag_ = is_held_ ? 0s : std::min(of_input, most_lag) + ts::CaptureClock::kMostSmoothing;
  if (!player_) return;
  if (now - lag_ > player_->next_capture() + kLongestStall) player_->resume_at(now - lag_);
  while (next_wake() <= now) play_next(now);
}

LocalTime SlateSwitch::next_wake() const {
  if (!player_) return kNever;
  const LocalTime capture = player_->next_capture();
  return std::min(capture + lag_,
                  played_at_ + std::max((capture - played_until_) * 9 / 8, kLongestRest));
}

void SlateSwitch::play_next(LocalTime now) {
  const io::SlatePlayer::Played played = player_.value().take();
  played_until_ = played.capture;
  played_at_ = now;
  pass_whole(now, played.capture, played.bytes, played.traits);
}

void SlateSwitch::pass_whole(LocalTime now, LocalTime capture, ByteView bytes,
                             const FrameTraits& traits) {
  intake_.begin_frame(now, capture, /*follows_loss=*/false);
  intake_.add_bytes(now, bytes, traits.keyframe);
  intake_.end_frame(now, traits);
  ++frames_;
}

InputStatus SlateSwitch::describe(InputStatus input) const {
  input.frames = frames_;
  if (!player_) return input;
  input.receiving = true;
  input.budget_eaten = std::max(input.budget_eaten, lag_);
  input.legs.push_back({.name = std::string(kSlateLeg), .receiving = true, .plays_slate = true});
  return input;
}

}  // namespace lockstep
