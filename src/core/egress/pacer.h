#pragma once

// Spreads each frame evenly over its span, for decoders that recover their clock from when
// datagrams arrive.
//
// A constant-rate feed is cut by the source's count of packets and not at the frames' ends, so
// every datagram is full (SMPTE ST 2022-2) and twins cut alike. A datagram leaves at its last
// packet's time, so a frame's last few packets leave with the next frame's first. Only beside a gap
// is one short. Any other feed is cut afresh for each frame, and the source's count skips the room
// left.

#include <optional>
#include <vector>

#include "core/input/rtp.h"
#include "core/marks/marks.h"

namespace lockstep {

class Pacer {
 public:
  struct Settings {
    size_t datagram_bytes = kRtpPayloadBytes;
    /// Without RTP's numbers, a feed whose rate varies is also cut before each PCR, which then
    /// leaves on time.
    bool is_rtp = false;
    /// Sends null packets at the last constant rate while no frame comes.
    bool fills = false;
    /// The frames that a stall of the host holds up will still come.
    bool takes_late = false;

    static auto fields(auto& self) {
      return std::tie(self.datagram_bytes, self.is_rtp, self.fills, self.takes_late);
    }
  };
  struct Datagram {
    LocalTime due{};
    io::RtpHeader header{};
    Bytes bytes;
    /// Its count, of which the header has the low 16 bits. Nothing if it lacks the packets of a
    /// neighbouring frame, since a twin that has that frame sends other bytes under this number.
    std::optional<DatagramNumber> number;
  };

  explicit Pacer(const Settings& settings);

  /// Frames come in order. The datagrams are in order too, though their times may not be.
  std::vector<Datagram> cut(const Frame& frame, LocalTime due);
  /// Whether a pause has taken numbers that are this frame's. The source leaves room for what its
  /// input lacked, but not for a longer latency.
  [[nodiscard]] bool has_outrun(const Frame& frame) const;
  /// The next frame is in hand, so the packets that wait for it do so until it is `due`.
  void expect_frame(LocalTime due) { expected_at_ = due; }
  /// When to call go_without_frame(), if no frame has come by then.
  [[nodiscard]] LocalTime next_wake() const;
  /// Whether some packets wait for the next frame.
  [[nodiscard]] bool holds_packets() const { return !open_.empty(); }
  std::vector<Datagram> go_without_frame(LocalTime now);
  /// The packets that were waiting for the next frame.
  std::vector<Datagram> finish(LocalTime now);
  /// When to finish() at a stop. A twin that plays on sends that datagram whole, and must be first.
  [[nodiscard]] LocalTime after_twins(LocalTime now) const;
  /// From here on frames are due so much `later`, as after a reload.
  void go_on(Duration later, bool takes_late);

  static auto fields(auto& self) {
    return std::tie(self.settings_, self.packets_in_datagram_, self.place_, self.feed_place_,
                    self.source_ends_, self.room_, self.has_filled_, self.open_,
                    self.filler_in_open_, self.frame_begins_, self.frame_ends_, self.begins_at_,
                    self.ends_at_, self.pace_, self.last_stamp_);
  }

 private:
  /// Counts packets. It is the source's count, but for the room that another size of datagram
  /// needs.
  using Place = std::uint64_t;

  /// Where the source's count puts it.
  [[nodiscard]] std::uint64_t place_of(const Frame& frame) const;
  void move_to(Place place, LocalTime now);
  void add(ByteView packet, LocalTime time);
  void add_nulls(Place until, LocalTime time);
  void close_datagram(LocalTime time);
  /// When it is to go on without a frame, unless the host has stalled.
  [[nodiscard]] LocalTime end_of_wait() const;
  [[nodiscard]] Duration time_of(std::int64_t packets) const;

  Settings settings_;
  size_t packets_in_datagram_;
  /// Of the next packet, and the source's count there.
  Place place_ = 0;
  std::uint64_t feed_place_ = 0;
  /// Of the last frame: the source's count at its end, and the room for filler before it.
  std::uint64_t source_ends_ = 0;
  std::uint64_t room_ = 0;
  /// It has gone on without a frame since the last.
  bool has_filled_ = false;
  Bytes open_;
  size_t filler_in_open_ = 0;
  /// Where the last frame began and ended, and when.
  Place frame_begins_ = 0;
  Place frame_ends_ = 0;
  LocalTime begins_at_{};
  LocalTime ends_at_ = kNever;
  /// The last frame's, with the latency in its stamp.
  Marks::Pace pace_;
  std::optional<std::uint32_t> last_stamp_;
  LocalTime expected_at_ = kLongAgo;
  LocalTime grace_ends_ = kLongAgo;
  /// It has done nothing since that grace began.
  bool has_had_grace_ = false;
  std::vector<Datagram> ready_;
};

}  // namespace lockstep
