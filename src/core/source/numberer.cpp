#include "core/source/numberer.h"

namespace lockstep {
namespace {

/// A source that has just come back in touch cannot lend at once.
constexpr Duration kTimeToBorrow = 250ms;

bool begins_sound(ByteView frame) {
  bool found = false;
  ts::for_each_packet(frame, [&, video = ts::Packet(frame).pid()](const ts::Packet& packet) {
    found |= packet.starts_unit() && packet.pid() != video &&
             (packet.scrambled() || ts::pes_start(packet));
  });
  return found;
}

}  // namespace

void Numberer::catch_up(const Conditions& conditions) {
  is_alone_ = conditions.alone_at > last_whole_ - kTimeToBorrow;
  next_ = std::max(next_, intake_.begin_serial());
  for (; intake_.holds(next_) && intake_[next_].ended; ++next_) {
    if (intake_[next_].bytes.empty()) continue;
    if (!check_sound(conditions)) break;
    add_next(conditions);
  }
  if (conditions.is_leading && uncommitted_ < next_) {
    marker_.commit(std::exchange(uncommitted_, next_), conditions.bits_per_second, is_alone_);
  }
  for (auto serial = std::max(marker_.take_changed(), intake_.begin_serial()); serial < next_;
       ++serial) {
    Intake::Piece& piece = intake_[serial];
    piece.numbered.number = serial;
    piece.numbered.opening = piece.opening;
    marker_.mark(piece.numbered, piece.is_slate);
  }
}

// On raw UDP, only the counter of the next piece of sound shows that some was lost. By then
// the frames between would have the numbers and names that a parted source gives to other bytes.
bool Numberer::check_sound(const Conditions& conditions) {
  Intake::Piece& piece = intake_[next_];
  // A split's very first sound may be lost, so this is followed beforehand too.
  if (conditions.input_may_hide_loss && begins_sound(piece.bytes)) last_sound_ = piece.capture;
  if (last_sound_ <= conditions.awaits_sound_after || piece.traits.is_flawed()) return true;
  for (Intake::Serial serial = next_ + 1; intake_.holds(serial) && intake_[serial].ended;
       ++serial) {
    const Intake::Piece& later = intake_[serial];
    if (later.traits.damaged || later.traits.discontinuity || later.follows_loss) return true;
    if (!begins_sound(later.bytes)) continue;
    piece.traits.incomplete = later.traits.incomplete;
    return true;
  }
  return false;
}

void Numberer::add_next(const Conditions& conditions) {
  Intake::Piece& piece = intake_[next_];
  const FeedTime capture = conditions.input_zero + piece.capture.time_since_epoch();
  Frame frame{.number = next_,
              .capture = capture,
              .capture_utc = UtcTime{capture.time_since_epoch() + conditions.utc_offset},
              .traits = piece.traits,
              .opening = piece.opening,
              .bytes = std::move(piece.bytes)};
  // One skip after another is a lower frame rate.
  const bool skips =
      piece.skipped > 0 && !(intake_.holds(next_ - 1) && intake_[next_ - 1].skipped > 0);
  const Break skip = skips ? Break::kSkip : Break::kNothing;
  // A leader borrows whatever a source in touch has had, but a follower does not.
  const bool is_checked = conditions.is_leading && !is_alone_;
  const bool goes_own_way = !std::exchange(is_on_slate_, piece.is_slate) && piece.is_slate;
  const Break loss = piece.follows_loss ? Break::kLoss : skip;
  if (piece.is_cut) marker_.forget_stamps();
  marker_.add(frame, goes_own_way ? Break::kSeam : loss,
              conditions.input_may_hide_loss && !is_checked);
  // The wait for sound has run out. A margin in the RTP count would show receivers a false loss
  // whenever a source dies, so only HLS is kept apart (journal/two-sources-traced.md).
  if (is_alone_ && last_sound_ != kLongAgo && conditions.awaits_sound_after != kNever &&
      last_sound_ <= conditions.awaits_sound_after)
    marker_.doubt_sound();
  piece.bytes = std::exchange(frame.bytes, {});
  piece.numbered = std::move(frame);
  if (!piece.traits.damaged) last_whole_ = piece.capture;
}

}  // namespace lockstep
