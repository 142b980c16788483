#pragma once

// A frame travels as its bytes followed by a seal: its name, times and the source's signature.

#include "core/feed/records.h"

namespace lockstep {

/// What follows `frame.bytes` on the wire. The latency is in whole milliseconds. The signature
/// covers the frame's place, or a genuine frame could be passed off in the place of another.
Bytes seal_frame(const Frame& frame, Seq first, const std::string& feed, const SigningKey& key);

/// The frame in `sealed`, or null unless the epoch's source signed exactly that.
FramePtr open_frame(Bytes sealed, Seq first, const EpochStart& epoch_start);

}  // namespace lockstep
