#pragma once

// The RTP headers of an edge's output.
//
// A receiver merges two legs (SMPTE ST 2022-7) only if their datagrams are the same, headers
// included. So nothing here comes from the edge: each frame is cut afresh into datagrams of seven
// packets, the sequence numbers are the source's signed count of those, the time stamp follows the
// encoder's (marks/numbering.h), and the SSRC is a constant. Any two edges then agree with no link
// between them, whenever they started and whatever they missed, and a frame that is skipped leaves
// a hole of its own size.
//
// A source that has lost input counts too low until it hears from the other. An edge that has
// already sent those numbers counts on by itself meanwhile, which is what the other source does.

#include <optional>

#include "core/base/frame.h"
#include "core/input/rtp.h"

namespace lockstep {

/// The SSRC, "LOCK". A new one at each takeover would make receivers start afresh.
inline constexpr std::uint32_t kRtpSource = 0x4c4f'434b;
/// A receiver takes a jump of half the circle for a step back.
inline constexpr std::uint16_t kLongestRtpJump = 30'000;
/// Stamps wrap, so one that is seven hours later seems to be earlier.
inline constexpr Duration kStampsCompareFor = 3h;

class RtpNumbering {
 public:
  /// The source counts datagrams of kRtpPayloadBytes only. With any other size the output counts
  /// its own, so the numbers are still unbroken but are not another edge's.
  explicit RtpNumbering(size_t payload_bytes) : payload_bytes_(payload_bytes) {}

  /// For the datagram that starts `offset` bytes into the frame. Frames must come in order.
  io::RtpHeader header(const Frame& frame, size_t offset);
  /// The count of the last frame's first datagram, of which its header has the low 16 bits.
  [[nodiscard]] DatagramNumber first_number() const { return last_ ? last_->sent_first : 0; }

  static auto fields(auto& self) { return std::tie(self.payload_bytes_, self.last_); }

 private:
  struct Numbered {
    Epoch epoch = 0;
    FrameNumber number = 0;
    FeedTime capture{};
    std::uint32_t stamp = 0;
    /// How far the source's count was too low. Twins keep it alike, whatever they miss meanwhile.
    DatagramNumber shift = 0;
    /// The frame's datagrams, by the feed's count and by the one that was sent.
    DatagramNumber feed_end = 0;
    DatagramNumber sent_first = 0;
    DatagramNumber sent_end = 0;
    /// The feed's datagrams in this second of its time, and in the last that had any.
    DatagramNumber in_second = 0;
    DatagramNumber in_last_second = 0;

    static auto fields(auto& self) {
      return std::tie(self.epoch, self.number, self.capture, self.stamp, self.shift, self.feed_end,
                      self.sent_first, self.sent_end, self.in_second, self.in_last_second);
    }
  };

  [[nodiscard]] Numbered number(const Frame& frame) const;

  size_t payload_bytes_;
  std::optional<Numbered> last_;
};

}  // namespace lockstep
