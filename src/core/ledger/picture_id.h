#pragma once

// What names a picture, so that it is known again in another copy of the stream. The hashes are
// XXH3, and the same on every machine and in every release.

#include <cstdint>
#include <memory>
#include <optional>

#include "core/base/frame.h"
#include "core/ts/packet.h"

struct XXH3_state_s;

namespace lockstep {

struct PictureId {
  /// Of the picture's first bytes, as many as any muxer has room for in one packet, plus its DTS.
  /// By this it is known while it is still arriving, or damaged. Two encoders may have it in
  /// common.
  std::uint64_t head = 0;
  /// Of the whole picture, whichever muxer has packed it, plus its DTS.
  std::uint64_t picture = 0;
  /// Equal only where the muxer is the same too.
  std::uint64_t bytes = 0;
  /// Its DTS, or a PCR where that is scrambled or there is no video. It need not have one.
  std::optional<ts::Ticks> stamp;
  /// A decoder can start here.
  bool keyframe = false;
  /// All of it has come, so `picture` and `bytes` are known.
  bool whole = false;
  /// It is more than padding and tables, which any two streams may have in common.
  bool has_content = true;
  /// It starts with a picture and its DTS. Sound, or what is scrambled, need not be cut into the
  /// same frames by two muxers.
  bool is_stamped_video = false;
};

/// Names a frame that has ended. In a stream without video, sound stands for the picture. A frame
/// that starts with neither goes by all its bytes.
PictureId identify(ByteView frame, const FrameTraits& traits);

/// The `stamp` of a PictureId.
std::optional<ts::Ticks> stamp_of(ByteView frame, const FrameTraits& traits);

/// The `head` of the picture that starts in the packet.
std::uint64_t head_hash(const ts::Packet& start);

/// Makes the `picture` of a PictureId from packets as they come.
class PictureHasher {
 public:
  PictureHasher();

  void add(const ts::Packet& packet);
  /// Of the packets since the last call.
  std::uint64_t take();

 private:
  void hash_gathered();

  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
  /// XXH3 is several times slower on pieces as short as a payload.
  Bytes gathered_;
  ts::Ticks stamp_ = 0;
};

}  // namespace lockstep
