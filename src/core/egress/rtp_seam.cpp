#include "core/egress/rtp_seam.h"

#include <utility>

#include "core/egress/rtp_numbering.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

/// So that twins which start a little apart land alike.
constexpr std::uint16_t kGrid = 4096;

}  // namespace

void RtpSeam::begin(bool has_twins) {
  is_open_ = holds_stamp_ = last_.has_value();
  has_twins_ = has_twins;
}

void RtpSeam::begin_after(std::uint16_t sequence, bool has_twins) {
  last_ = {.sequence = sequence};
  begin(has_twins);
  holds_stamp_ = false;
  is_last_a_bound_ = true;
}

void RtpSeam::pass(std::span<io::RtpHeader> headers) {
  std::uint32_t stamp_shift = 0;
  for (io::RtpHeader& header : headers) {
    const io::RtpPacket own = io::parse_rtp(header).value_or(io::RtpPacket{});
    Numbers numbers{own.sequence, own.stamp};
    if (last_ && is_open_ && &header == headers.data()) {
      const auto jump = static_cast<std::uint16_t>(own.sequence - last_->sequence - 1);
      is_open_ = has_twins_ && jump > kLongestRtpJump;
      shift_ = is_open_ ? -((((jump - kLongestRtpJump) / kGrid) + 1) * kGrid) : 0;
      if (std::exchange(is_last_a_bound_, false) || !has_twins_) {
        shift_ = -jump;
        is_open_ = has_twins_;
      }
    }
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
