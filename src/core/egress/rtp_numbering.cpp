#include "core/egress/rtp_numbering.h"

#include "core/marks/rtp_phase.h"

namespace lockstep {
namespace {

/// "LOCK". A new one at each takeover would make receivers start afresh.
constexpr std::uint32_t kSsrc = 0x4c4f'434b;

}  // namespace

io::RtpHeader RtpNumbering::header(const Frame& frame, size_t offset) {
  if (!last_ || last_->signed_first != frame.first_datagram) {
    // At the usual size the two counts stay equal, so this is just the source's number.
    const DatagramNumber first =
        frame.first_datagram + (last_ ? last_->sent_end - last_->signed_end : 0);
    last_ = {.signed_first = frame.first_datagram,
             .signed_end = frame.first_datagram + datagrams_for(frame.bytes.size()),
             .sent_first = first,
             .sent_end = first + ((frame.bytes.size() + payload_bytes_ - 1) / payload_bytes_)};
  }
  const auto sequence = static_cast<std::uint16_t>(last_->sent_first + (offset / payload_bytes_));
  return io::rtp_header(sequence, rtp_stamp(frame), kSsrc);
}

}  // namespace lockstep
