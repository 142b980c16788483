#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <tuple>

#include "core/base/bytes.h"
#include "lab/world/true_time.h"

struct XXH3_state_s;

namespace lockstep::lab {

/// A frame seen going by, known by its content alone. Small enough to record on each machine.
struct Sighting {
  TrueTime first_byte{};
  TrueTime last_byte{};
  std::uint64_t hash = 0;
  /// Of its first transport packet, to tell a damaged frame from a foreign one.
  std::uint64_t head_hash = 0;
  /// Of its video packets alone.
  std::uint64_t picture_hash = 0;
  /// If it is headless: that of the frame before and this one together.
  std::uint64_t joined_hash = 0;
  std::uint32_t size = 0;
  bool keyframe = false;
  /// It does not begin with a video PES, like the tables that open a stream.
  bool headless = false;

  static auto fields(auto& self) {
    return std::tie(self.first_byte, self.last_byte, self.hash, self.head_hash, self.picture_hash,
                    self.joined_hash, self.size, self.keyframe, self.headless);
  }
};

/// A frame on an edge's channel.
struct ChannelSighting {
  Sighting frame;
  /// Its first datagram's RTP number, if that was read.
  std::optional<std::uint16_t> sequence;
};

/// Cuts any transport stream with one video at its PES starts. What comes before the first
/// start is a frame too. It shares no code with the product.
class FrameCutter {
 public:
  explicit FrameCutter(std::function<void(const Sighting&)> on_frame);

  /// Cuts at that PID's unit starts instead, whatever they hold. A stream that is scrambled, or has
  /// no video or several, needs this.
  void cut_at(unsigned pid) { main_pid_ = pid; }

  /// `bytes` begins on a transport packet. A silence of 250 ms ends the open frame; pass no bytes
  /// to have that noticed while it lasts.
  void add(TrueTime now, ByteView bytes);
  /// Ends the open frame: call it when the stream is over, or the frame is known to be.
  void flush();

 private:
  [[nodiscard]] bool starts_frame(ByteView packet) const;
  void extend(TrueTime now, ByteView bytes);

  std::function<void(const Sighting&)> on_frame_;
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> hash_;
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> joined_hash_;
  Sighting open_;
  unsigned video_pid_ = 0;
  std::optional<unsigned> main_pid_;
};

/// `frame` is one whole frame, of a stream that is cut at `main_pid`.
Sighting sighting_of(ByteView frame, unsigned main_pid);

}  // namespace lockstep::lab
