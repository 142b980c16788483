#include "core/egress/rtp_numbering.h"

#include "core/marks/marks.h"

namespace lockstep {

RtpNumbering::Numbered RtpNumbering::number(const Frame& frame) const {
  // Jitter buffers go by the stamp, so it moves with the latency as the frames do.
  std::uint32_t stamp = frame.stamp + std::chrono::floor<StreamTime>(frame.latency).count();
  DatagramNumber first = frame.first_datagram;
  DatagramNumber sent_first = first;
  if (last_) {
    const bool is_recent = frame.capture - last_->capture <= kStampsCompareFor;
    if (is_recent && stamps_apart(last_->stamp, stamp) < 0s) stamp = last_->stamp;
    // A count that has made up most of the way is no hole, but the source's correction.
    const bool is_still_low = first + (last_->shift / 2) < last_->feed_end;
    first = std::max(first + (is_still_low ? last_->shift : 0), last_->feed_end);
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
          .sent_end = sent_first + ((frame.bytes.size() + payload_bytes_ - 1) / payload_bytes_)};
}

io::RtpHeader RtpNumbering::header(const Frame& frame, size_t offset) {
  if (!last_ || last_->epoch != frame.epoch || last_->number != frame.number) last_ = number(frame);
  const auto sequence = static_cast<std::uint16_t>(last_->sent_first + (offset / payload_bytes_));
  return io::rtp_header(sequence, last_->stamp, kRtpSource);
}

}  // namespace lockstep
