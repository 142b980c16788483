#include "core/ts/broken_ends.h"

#include <algorithm>
#include <utility>

namespace lockstep::ts {
namespace {

constexpr Duration kLongestJoin = 1s;
/// How long a pause that lost nothing vouches for the next.
constexpr Duration kPauseMemory = 10s;
/// Over a network, a live stream whose path comes up also starts in mid-picture. One that has
/// lasted this long is taken for that.
constexpr Duration kLongestRecording = 1min;

}  // namespace

bool BrokenEnds::shows_missing_head(LocalTime arrived, const Packet& packet, Begins begins) {
  first_arrival_ = std::min(first_arrival_, arrived);
  joining_ &= arrived - first_arrival_ < kLongestJoin;
  if (!joining_) return false;
  joining_ = begins == Begins::kNoFrame;
  in_mid_stream_ |= begins == Begins::kOtherFrame;
  if (packet.has_payload() && packet.pid() != kNullPid &&
      std::ranges::count(pids_, packet.pid()) == 0) {
    note_first_of_pid(packet);
  }
  return sender_.under_way && in_mid_stream_;
}

// A muxer begins each PID with a whole unit, and counts them all from 0 or all from 1.
void BrokenEnds::note_first_of_pid(const Packet& packet) {
  if (pids_.empty()) first_counter_ = packet.counter();
  pids_.push_back(packet.pid());
  in_mid_stream_ |= !packet.starts_unit() || packet.counter() != std::min(first_counter_, 1U);
  if (packet.starts_unit() || sender_.under_way) return;
  cuts_anywhere_until_ = sender_.is_local ? kNever : first_arrival_ + kLongestRecording;
}

bool BrokenEnds::stop_in_mid_picture(LocalTime now) {
  stopped_ = true;
  return now > cuts_anywhere_until_;
}

void BrokenEnds::note_loss() {
  stopped_ = false;
  cuts_anywhere_until_ = kLongAgo;
}

void BrokenEnds::end_frame(LocalTime now, bool had_start) {
  if (std::exchange(stopped_, false) && !had_start) {
    cuts_anywhere_until_ = std::max(cuts_anywhere_until_, now + kPauseMemory);
  }
}

}  // namespace lockstep::ts
