#pragma once

// The RTP time stamp of a frame, such that two sources give one picture the same.
//
// The stamp must follow the deadline, since jitter buffers go by it. But at a takeover both sources
// sign a few pictures, each with a capture time of its own, and twins may play either copy. So the
// capture time is rounded to a grid of 2.8 ms that moves with the picture's DTS. The source keeps
// the grid's phase such that capture times lie near its lines, where they round alike and hardly
// change. It signs each new phase 1.5 s before using it, so a standby knows the phase of frames
// that it never saw.

#include "core/base/frame.h"

namespace lockstep {

/// For the frame that follows one with the phase `last`. Its capture time and bytes must be set.
RtpPhase next_rtp_phase(RtpPhase last, const Frame& frame);

/// At 90 kHz, and within 1.5 ms of the deadline.
std::uint32_t rtp_stamp(const Frame& frame);

}  // namespace lockstep
