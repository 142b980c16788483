#include "core/egress/rtp_numbering.h"

#include <bit>

#include "core/base/invariant.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

constexpr Duration kLongGap = 500ms;

}  // namespace

RtpNumbering::Numbered RtpNumbering::number(const Frame& frame) const {
  // Jitter buffers go by the stamp, so it moves with the latency as the frames do.
  std::uint32_t stamp = frame.stamp + std::chrono::floor<StreamTime>(frame.latency).count();
  DatagramNumber first = frame.first_datagram;
  DatagramNumber sent_first = first;
  DatagramNumber in_second = 0;
  DatagramNumber in_last_second = 0;
  if (last_) {
    const bool is_recent = frame.capture - last_->capture <= kStampsCompareFor;
    if (is_recent && stamps_apart(last_->stamp, stamp) < 0s) stamp = last_->stamp;
    // A count that has made up most of the way is no hole, but the source's correction.
    const bool is_still_low = first + (last_->shift / 2) < last_->feed_end;
    const bool is_same_second =
        frame.capture.time_since_epoch() / 1s == last_->capture.time_since_epoch() / 1s;
    in_second = is_same_second ? last_->in_second : 0;
    in_last_second = is_same_second ? last_->in_last_second : last_->in_second;
    first += is_still_low ? last_->shift : 0;
    // A long gap has used up the margin between two sources' counts, and a small shift would put
    // other bytes under the numbers that other edges are sending. Whole steps keep two edges that
    // stopped at different frames either alike or a second apart.
    if (first < last_->feed_end && frame.capture - last_->capture > kLongGap) {
      const DatagramNumber step = std::bit_ceil(std::max(last_->in_second, last_->in_last_second));
      first += (last_->feed_end - first + step - 1) / step * step;
    }
    first = std::max(first, last_->feed_end);
    // At the usual size the two counts stay equal.
    sent_first = last_->sent_end + (first - last_->feed_end);
  }
  return {.epoch = frame.epoch,
          .number = frame.number,
          .capture = frame.capture,
          .stamp = stamp,
          .shift = first - frame.first_datagram,
          .feed_end = first + datagrams_for(frame.bytes.size()),
          .sent_first = sent_first,
          .sent_end = sent_first + ((frame.bytes.size() + payload_bytes_ - 1) / payload_bytes_),
          .in_second = in_second + datagrams_for(frame.bytes.size()),
          .in_last_second = in_last_second};
}

io::RtpHeader RtpNumbering::header(const Frame& frame, size_t offset) {
  ENSURE_IN_TESTS(offset % payload_bytes_ == 0, "a frame is cut into datagrams from its start");
  // A channel's feeds may give two frames one name.
  if (!last_ || last_->epoch != frame.epoch || last_->number != frame.number ||
      last_->capture != frame.capture)
    last_ = number(frame);
  const auto sequence = static_cast<std::uint16_t>(last_->sent_first + (offset / payload_bytes_));
  return io::rtp_header(sequence, last_->stamp, kRtpSource);
}

}  // namespace lockstep
