#include "core/source/intake.h"

#include <algorithm>
#include <utility>

#include "core/base/codec.h"
#include "core/base/invariant.h"
#include "core/marks/marks.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/stamp_leap.h"

namespace lockstep {
namespace {

constexpr Duration kPause = 250ms;
/// Encoders repeat their tables every 100 ms.
constexpr Duration kTablesWithin = 120ms;

}  // namespace

void Intake::begin_frame(LocalTime now, LocalTime capture, bool follows_loss) {
  ENSURE_IN_TESTS(!open_ && (frames_.empty() || frames_.back().ended),
                  "a frame begins only when the last has ended");
  newest_at_ = now;
  open_ = {.capture = capture,
           .follows_loss = follows_loss || skipped_ > 0,
           .follows_pause = capture > last_capture_ + kPause,
           .moves_line = std::exchange(moves_line_, false),
           .is_slate = is_on_slate_,
           .bytes = std::exchange(buffer_, {})};
}

void Intake::add_bytes(LocalTime /*now*/, ByteView bytes, bool keyframe) {
  if (open_ && open_->bytes.empty()) {
    const std::optional<ts::Ticks> stamp = ts::picture_stamp(bytes);
    if (const auto cut = ts::stamped(bytes, keyframe).stamp; cut && !stamp) time_sound(*cut);
    const bool is_picture = pace_.is_picture(ts::Packet(bytes), keyframe) &&
                            (skipped_ || !ts::Packet(bytes).scrambled());
    if (const ts::Packet first(bytes); keyframe && !is_picture && first.scrambled() && first.pcr())
      time_sound(*first.pcr());
    if (is_picture || keyframe)
      stamped_in_a_row_ = stamp ? std::min(stamped_in_a_row_ + 1, kStampedByHabit) : 0;
    const bool starts_frame = is_picture || skipped_ > 0;
    is_picture ? count_picture(ts::Packet(bytes)) : leave_places(skipped_.value_or(0));
    skipped_.reset();
    // Otherwise it may be the rest of the picture that broke off, which only its end will show.
    const bool may_be_rest =
        pace_.has_pace() ||
        (sound_period() && !ts::Packet(bytes).starts_unit() && !ts::Packet(bytes).pcr());
    if (starts_frame || !last_was_damaged_ || !may_be_rest) place_open_piece();
  }
  Piece& piece = open_ ? *open_ : frames_.back();
  ENSURE_IN_TESTS(!piece.ended, "a frame that has ended gets no more bytes");
  Writer(piece.bytes).raw(bytes);
  piece.traits.keyframe = keyframe;
}

void Intake::end_frame(LocalTime now, const FrameTraits& traits) {
  Piece& piece = open_ ? *open_ : frames_.back();
  ENSURE_IN_TESTS(!piece.ended, "a frame ends once");
  buffer_ = std::exchange(piece.bytes, Bytes(piece.bytes));
  buffer_.clear();
  const FrameTraits counted = std::exchange(piece.traits, traits);
  piece.traits.lost_before = counted.lost_before;
  piece.traits.follows_hole |= counted.follows_hole;
  // The next clock would put the loss before its own picture, which is too late.
  if (std::exchange(may_follow_hole_, false) && traits.incomplete) {
    piece.traits.follows_hole = true;
    pace_.note_hole();
  }
  without_keyframe_ =
      traits.keyframe ? 0s : without_keyframe_ + std::clamp<Duration>(traits.span, 0s, kPause);
  has_had_keyframe_ |= traits.keyframe;
  // Only a flag can show a scrambled keyframe, and an encoder that sets it would have by now.
  if (without_keyframe_ > kLongestGroup && piece.bytes.size() >= ts::kPacketBytes &&
      ts::Packet(piece.bytes).scrambled())
    expect_no_keyframes();
  piece.traits.lacks_keyframes = without_keyframe_ > kLongestWaitForKeyframe;
  piece.opening = openings_.add(piece.bytes, traits.keyframe);
  piece.ended = true;
  piece.is_cut = traits.discontinuity && std::exchange(awaits_cut_, false);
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

void Intake::count_picture(const ts::Packet& first) {
  sound_steps_.clear();
  const Serial place = end_serial();
  const auto [room, is_hole] =
      pace_.add(first, open_->capture, static_cast<std::int64_t>(place), open_->follows_loss);
  if (!open_->follows_loss) {
    may_follow_hole_ = is_hole;
    open_->skipped = std::min<std::int64_t>(room, UINT16_MAX);
    if (room > 0 || pace_.has_stepped_as_usual()) open_->follows_pause = room > 0;
  } else if (last_picture_) {
    const auto placed = static_cast<std::int64_t>(place - *last_picture_ - 1);
    // Of a hole's pictures, one is surely lost.
    const std::int64_t counted = is_hole ? 1 - placed : room;
    leave_places(skipped_ > 0 ? *skipped_ - placed : counted);
    open_->traits.follows_hole = is_hole && skipped_.value_or(0) == 0;
  }
  last_picture_ = end_serial();
  pace_.move_last(static_cast<std::int64_t>(end_serial() - place));
}

void Intake::time_sound(ts::Ticks stamp) {
  const ts::Ticks step =
      ts::ticks_between(std::exchange(last_sound_, stamp).value_or(stamp), stamp);
  const ts::Ticks before = std::exchange(sound_step_, step);
  // Muxers send sound in lumps. The silence between two is no pause if no other fits into it.
  if (ts::is_one_picture(step, before)) {
    if (ts::to_duration(step) <= kLongestUsualPause) open_->follows_pause = false;
  } else if (const std::optional<ts::Ticks> period = sound_period();
             skipped_ == 0 && !last_was_damaged_ && ts::is_one_picture(before, period) &&
             step > 0 && ts::to_duration(step) <= ts::kLongestLoss) {
    open_->skipped = std::clamp<std::int64_t>(ts::pictures_between(step, *period), 0, UINT16_MAX);
  }
  sound_steps_.add(step);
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

Intake::Serial Intake::last_piece_of(Serial serial, size_t bytes) const {
  for (; holds(serial) && holds(serial + 1); ++serial) {
    bytes -= std::min(bytes, (*this)[serial].bytes.size());
    const Piece& rest = (*this)[serial + 1];
    if (rest.bytes.empty() || rest.bytes.size() > bytes || rest.traits.keyframe ||
        pace_.is_picture(ts::Packet(rest.bytes), false))
      break;
  }
  return serial;
}

std::uint64_t Intake::previous_of(Serial serial) const {
  const Piece& piece = (*this)[serial];
  if (!holds(serial - 1) || piece.follows_loss || piece.traits.lost_before > 0) return 0;
  const Piece& before = (*this)[serial - 1];
  return !before.traits.damaged && ts::has_content(before.bytes) ? short_digest(digest(serial - 1))
                                                                 : 0;
}

std::optional<bool> Intake::shows_loss_from(Serial serial, LocalTime now) const {
  // Only its end says whether it begins another run.
  if (!(*this)[serial].ended) return std::nullopt;
  // A counter that jumps in the picture's first datagram is blamed on the frame before.
  if (holds(serial - 1) && (*this)[serial - 1].traits.incomplete) return true;
  const LocalTime tables_due = (*this)[serial].capture + kTablesWithin;
  for (; holds(serial) && (*this)[serial].capture < tables_due; ++serial) {
    if ((*this)[serial].traits.is_flawed()) return true;
  }
  return holds(serial) || now > tables_due + kPause ? std::optional(false) : std::nullopt;
}

void Intake::start_afresh() {
  pace_ = {};
  sound_steps_.clear();
  last_picture_.reset();
  last_sound_.reset();
  last_was_damaged_ = false;
  awaits_cut_ = true;
}

void Intake::clear() {
  begin_ = end_serial();
  frames_.clear();
  open_.reset();
  skipped_.reset();
}

void Intake::drop_before(LocalTime capture, Serial keep) {
  while (begin_ < std::min(keep, end_serial()) && frames_.front().ended &&
         frames_.front().capture < capture) {
    frames_.pop_front();
    ++begin_;
  }
}

}  // namespace lockstep
