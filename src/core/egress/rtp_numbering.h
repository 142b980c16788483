#pragma once

// The RTP headers of an edge's output.
//
// A receiver merges two legs (SMPTE ST 2022-7) only if their datagrams are the same, headers
// included. So nothing here comes from the edge: each frame is cut afresh into datagrams of seven
// packets, the sequence numbers are the source's signed count of those, the time stamp is the
// deadline, rounded (marks/rtp_phase.h), and the SSRC is a constant. Any two edges then agree with
// no link between them, whenever they started and whatever they missed, and a frame that is skipped
// leaves a hole of its own size.

#include "core/base/frame.h"
#include "core/input/rtp.h"

namespace lockstep {

class RtpNumbering {
 public:
  /// The source counts datagrams of kRtpPayloadBytes only. With any other size the output counts
  /// its own, so the numbers are still unbroken but are not another edge's.
  explicit RtpNumbering(size_t payload_bytes) : payload_bytes_(payload_bytes) {}

  /// For the datagram that starts `offset` bytes into the frame. Frames must come in order.
  io::RtpHeader header(const Frame& frame, size_t offset);

 private:
  /// The last frame's datagrams, by the source's count and by the one that was sent.
  struct Counted {
    DatagramNumber signed_first = 0;
    DatagramNumber signed_end = 0;
    DatagramNumber sent_first = 0;
    DatagramNumber sent_end = 0;
  };

  size_t payload_bytes_;
  std::optional<Counted> last_;
};

}  // namespace lockstep
