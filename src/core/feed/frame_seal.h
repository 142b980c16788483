#pragma once

// A frame travels as its bytes followed by a seal: its name, times and the source's signature.

#include "core/crypto/verifying_key.h"
#include "core/feed/signed_epoch.h"

namespace lockstep {

/// What a frame's symbols say of it that the seal does not repeat. The signature covers this too,
/// or a genuine frame could be passed off in the place of another, or as the start of a group.
struct FrameStart {
  Seq seq = 0;
  /// As far as the source knew when the first symbol left.
  bool keyframe = false;

  static auto fields(auto& self) { return std::tie(self.seq, self.keyframe); }
};

/// What follows `packed` on the wire, which is `frame.bytes` in shorthand (shorthand.h). The
/// latency is in whole milliseconds, and the digest must be set.
Bytes seal_frame(const Frame& frame, ByteView packed, FrameStart start, const std::string& feed,
                 const SigningKey& key);

/// What shows that a frame is its source's.
enum class Proof : std::uint8_t {
  kSignature,
  /// All of it came over the source's own authenticated link.
  kLink,
};

/// The frame in `sealed`, or null unless it is exactly what the epoch's source made. `key` is that
/// source's.
FramePtr open_frame(ByteView sealed, FrameStart start, const EpochStart& epoch_start,
                    VerifyingKey& key, Proof proof);

}  // namespace lockstep
