#include "core/source/intake.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/codec.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/stamp_leap.h"

namespace lockstep {
namespace {

constexpr size_t kStepsKept = 64;
constexpr Duration kPause = 250ms;
/// Encoders repeat their tables every 100 ms.
constexpr Duration kTablesWithin = 120ms;

std::optional<ts::Ticks> period_of(const std::deque<ts::Ticks>& all) {
  std::vector<ts::Ticks> steps(all.begin(), all.end());
  if (steps.empty()) return std::nullopt;
  std::ranges::sort(steps);
  // An encoder may drop a picture now and then, and round its stamps to a millisecond.
  const ts::Ticks median = steps[steps.size() / 2];
  std::erase_if(steps, [median](ts::Ticks step) { return 4 * std::abs(step - median) >= median; });
  if (4 * steps.size() < 3 * all.size()) return std::nullopt;
  return std::reduce(steps.begin(), steps.end()) / std::ssize(steps);
}

}  // namespace

void Intake::begin_frame(LocalTime now, LocalTime capture, bool follows_loss) {
  newest_at_ = now;
  open_ = {.capture = capture,
           .follows_loss = follows_loss || skipped_ > 0,
           .follows_pause = capture > last_capture_ + kPause};
}

void Intake::add_bytes(LocalTime /*now*/, ByteView bytes, bool keyframe) {
  if (open_ && open_->bytes.empty()) {
    const std::optional<ts::Ticks> stamp = ts::picture_stamp(bytes);
    if (const auto cut = ts::stamped(bytes, keyframe).stamp; cut && !stamp) time_sound(*cut);
    const bool is_picture = pace_.is_picture(ts::Packet(bytes), keyframe);
    const bool starts_frame = is_picture || skipped_ > 0;
    is_picture ? count_picture(ts::Packet(bytes), stamp) : leave_places(skipped_);
    skipped_ = 0;
    // Otherwise it may be the rest of the picture that broke off, which only its end will show.
    if (starts_frame || !last_was_damaged_ || !picture_period()) place_open_piece();
  }
  Piece& piece = open_ ? *open_ : frames_.back();
  Writer(piece.bytes).raw(bytes);
  piece.traits.keyframe = keyframe;
}

void Intake::end_frame(LocalTime now, const FrameTraits& traits) {
  Piece& piece = open_ ? *open_ : frames_.back();
  const std::uint16_t lost_before = piece.traits.lost_before;
  piece.traits = traits;
  piece.traits.lost_before = lost_before;
  without_keyframe_ =
      traits.keyframe ? 0s : without_keyframe_ + std::clamp<Duration>(traits.span, 0s, kPause);
  has_had_keyframe_ |= traits.keyframe;
  piece.traits.lacks_keyframes = without_keyframe_ > kLongestWaitForKeyframe;
  piece.opening = openings_.add(piece.bytes, traits.keyframe);
  piece.ended = true;
  last_capture_ = piece.capture;
  last_was_damaged_ = traits.damaged;
  if (open_ && !traits.damaged) place_open_piece();
  open_.reset();
  // The frame in which the source first heard the stream has no head, through no fault of the path.
  if (traits.damaged && end_serial() > 1) damaged_at_ = now;
}

void Intake::expect_no_keyframes() {
  if (!has_had_keyframe_) without_keyframe_ = std::max(without_keyframe_, kLongestWaitForKeyframe);
}

void Intake::place_open_piece() { frames_.push_back(*std::exchange(open_, std::nullopt)); }

void Intake::count_picture(const ts::Packet& first, std::optional<ts::Ticks> stamp) {
  sound_steps_.clear();
  const std::optional<std::int64_t> by_pace = pace_.add(first, open_->capture, open_->follows_loss);
  if (last_picture_) {
    const ts::Ticks step =
        stamp && last_picture_->stamp ? ts::ticks_between(*last_picture_->stamp, *stamp) : 0;
    const auto placed = static_cast<std::int64_t>(end_serial() - last_picture_->serial - 1);
    if (skipped_ > 0 || by_pace) {
      leave_places((skipped_ > 0 ? skipped_ : *by_pace) - placed);
    } else if (!open_->follows_loss) {
      const std::optional<ts::Ticks> period = picture_period();
      if (period && step > 0 && ts::to_duration(step) <= ts::kLongestLoss) {
        open_->skipped =
            std::clamp<std::int64_t>(ts::pictures_between(step, *period), 0, UINT16_MAX);
        open_->follows_pause = open_->skipped > 0;
      }
      steps_.push_back(step);
      if (steps_.size() > kStepsKept) steps_.pop_front();
    } else if (const auto period = picture_period();
               period && ts::to_duration(step) <= ts::kLongestLoss) {
      leave_places(ts::pictures_between(step, *period) - placed);
    }
  }
  last_picture_ = {end_serial(), stamp};
}

void Intake::time_sound(ts::Ticks stamp) {
  const ts::Ticks step =
      ts::ticks_between(std::exchange(last_sound_, stamp).value_or(stamp), stamp);
  sound_steps_.push_back(step);
  if (sound_steps_.size() > kStepsKept) sound_steps_.pop_front();
  // Muxers send sound in lumps. The silence between two is no pause if no other fits into it.
  const bool is_usual = ts::is_one_picture(step, std::exchange(sound_step_, step));
  if (is_usual && ts::to_duration(step) <= kLongestUsualPause) open_->follows_pause = false;
}

void Intake::leave_places(std::int64_t lost) {
  if (lost <= 0 || !std::in_range<std::uint16_t>(lost)) return;
  const Duration span = (open_->capture - last_capture_) / (lost + 1);
  for (std::int64_t index = 1; index <= lost; ++index) {
    frames_.push_back(
        {.capture = last_capture_ + (span * index), .traits = {.damaged = true}, .ended = true});
  }
  open_->traits.lost_before = static_cast<std::uint16_t>(lost);
}

const Digest& Intake::digest(Serial serial) const {
  const Piece& piece = (*this)[serial];
  if (!piece.digest) piece.digest = digest_of(piece.bytes);
  return *piece.digest;
}

std::uint64_t Intake::previous_of(Serial serial) const {
  const Piece& piece = (*this)[serial];
  if (!holds(serial - 1) || piece.follows_loss || piece.traits.lost_before > 0) return 0;
  const Piece& before = (*this)[serial - 1];
  return !before.traits.damaged && ts::has_content(before.bytes) ? short_digest(digest(serial - 1))
                                                                 : 0;
}

std::optional<ts::Ticks> Intake::picture_period() const { return period_of(steps_); }

std::optional<ts::Ticks> Intake::sound_period() const { return period_of(sound_steps_); }

std::optional<bool> Intake::shows_loss_from(Serial serial, LocalTime now) const {
  const LocalTime tables_due = (*this)[serial].capture + kTablesWithin;
  for (; holds(serial) && (*this)[serial].capture < tables_due; ++serial) {
    if ((*this)[serial].traits.is_flawed()) return true;
  }
  return holds(serial) || now > tables_due + kPause ? std::optional(false) : std::nullopt;
}

void Intake::drop_before(LocalTime capture, Serial keep) {
  while (begin_ < std::min(keep, end_serial()) && frames_.front().ended &&
         frames_.front().capture < capture) {
    frames_.pop_front();
    ++begin_;
  }
}

}  // namespace lockstep
