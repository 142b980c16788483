#include "core/egress/rtp_seam.h"

#include <utility>

#include "core/base/invariant.h"
#include "core/egress/rtp_numbering.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

/// So that twins which start a little apart land alike.
constexpr std::uint16_t kGrid = 4096;
/// A receiver follows a jump only when it has given up what lies between. ffmpeg takes 100 ms.
constexpr Duration kRestAfterJump = 200ms;
/// No receiver still holds a datagram that it had so long ago.
constexpr Duration kLongestWayRound = 1500ms;

}  // namespace

void RtpSeam::begin(bool has_twins) {
  if (!is_open_) set_out_.reset();
  is_open_ = holds_stamp_ = last_.has_value();
  has_twins_ = has_twins;
}

void RtpSeam::begin_after(std::uint16_t sequence, bool has_twins) {
  last_ = {.sequence = sequence};
  begin(has_twins);
  holds_stamp_ = false;
  is_last_a_bound_ = true;
}

void RtpSeam::move_on(Numbers own, std::uint16_t last) {
  const auto since = [&](std::uint32_t stamp) {
    return abs(std::chrono::floor<Duration>(stamps_apart(stamp, own.stamp)));
  };
  const auto jump = static_cast<std::uint16_t>(own.sequence - last - 1);
  const bool lands_on_used = set_out_ && jump <= kLongestRtpJump &&
                             since(set_out_->stamp) < kLongestWayRound &&
                             static_cast<std::uint16_t>(set_out_->sequence - own.sequence) < kGrid;
  if (lands_on_used || (landed_at_ && since(*landed_at_) < kRestAfterJump)) {
    // It may have been begun again meanwhile.
    if (static_cast<std::uint16_t>(jump + shift_) >= kGrid) shift_ = -jump;
    return;
  }
  set_out_ = set_out_.value_or(Numbers{last, own.stamp});
  if (jump > 0) landed_at_ = own.stamp;
  is_open_ = has_twins_ && jump > kLongestRtpJump;
  shift_ = is_open_ ? -((((jump - kLongestRtpJump) / kGrid) + 1) * kGrid) : 0;
  if (std::exchange(is_last_a_bound_, false) || !has_twins_) {
    shift_ = -jump;
    is_open_ = has_twins_;
  }
}

void RtpSeam::pass(std::span<io::RtpHeader> headers) {
  std::uint32_t stamp_shift = 0;
  for (io::RtpHeader& header : headers) {
    ENSURE_IN_TESTS(io::parse_rtp(header).has_value(), "only headers of our own pass the seam");
    const io::RtpPacket own = io::parse_rtp(header).value_or(io::RtpPacket{});
    Numbers numbers{own.sequence, own.stamp};
    if (last_ && is_open_ && &header == headers.data()) move_on(numbers, last_->sequence);
    if (last_ && holds_stamp_) {
      const StreamTime behind = stamps_apart(own.stamp, last_->stamp);
      holds_stamp_ = behind > 0s && behind < kLongestHold;
      if (holds_stamp_) numbers.stamp = last_->stamp;
      // It gets there forward, in two goes.
      if (behind >= kLongestHold) stamp_shift = (own.stamp - last_->stamp) / 2;
    }
    numbers.stamp -= stamp_shift;
    numbers.sequence += shift_;
    header = io::rtp_header(numbers.sequence, numbers.stamp, kRtpSource);
    last_ = numbers;
  }
}

}  // namespace lockstep
