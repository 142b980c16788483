#pragma once

#include <array>

#include "lab/world/packets.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// The PID at whose PES packets that feed's frames begin.
inline std::uint16_t main_pid_of(const FeedSpec& feed) {
  return feed.sound_alone ? kSoundPid : video_pid_of(0);
}

/// Makes the scenario's feed: MPEG-TS with tables, PCR and H.264-like video, in which no two frames
/// are alike unless it loops. It obeys the scenario's stop_encoder faults and hiccups by itself.
class Encoder {
 public:
  static constexpr size_t kDatagramBytes = size_t{7} * 188;

  /// `index` is below World::encoders().
  explicit Encoder(const World& world, std::uint32_t index = 0);

  /// The frames of a clip that is like no feed, at kSlateFps.
  static std::vector<Bytes> slate(const World& world);
  static constexpr int kSlateFps = 25;

  /// When the next datagram is due, from kFeedStart on; kEndOfTime if there is none.
  [[nodiscard]] TrueTime next_time() const { return next_time_; }
  /// That datagram, valid until the next call. It never holds parts of two frames.
  ByteView take();
  /// Whether the datagram last taken ended its frame.
  [[nodiscard]] bool between_frames() const { return taken_ == 0; }
  /// How long after its time the frame that is going out began.
  [[nodiscard]] Duration lateness() const { return lateness_; }

  /// The frame that the next datagram is of, and the time between its datagrams.
  [[nodiscard]] ByteView frame() const { return frame_; }
  [[nodiscard]] Duration datagram_gap() const { return datagram_gap_; }
  /// How often the encoder had been started when it made that frame.
  [[nodiscard]] std::uint32_t run() const { return runs_; }

 private:
  Encoder(FeedSpec feed, Random random, std::uint16_t stream_id);

  void start(TrueTime now);
  /// Finds the next frame and when it begins.
  void keep_time();
  [[nodiscard]] bool is_in(HiccupSpec::Kind kind, TrueTime time) const;
  void make_frame();
  [[nodiscard]] TrueTime time_of(std::uint64_t frame) const;
  /// How many frames the first program has gone back in this run.
  [[nodiscard]] std::uint64_t frames_rewound() const;
  [[nodiscard]] std::uint64_t place_in_clip(std::uint64_t frame) const;
  [[nodiscard]] std::uint64_t stamp_of(std::uint64_t frame) const;
  [[nodiscard]] size_t draw_packet_count(bool keyframe, Random& content) const;
  void add_picture(std::uint64_t frame, size_t other_packets);
  void add_picture_rest(size_t packets, Random& content, Random& dice);
  void add_tone(std::uint64_t stamp);
  void mix_in_other_programs();
  void add_tables();

  FeedSpec feed_;
  Random random_;
  /// The stop_encoder faults still to come, latest first.
  std::vector<FaultSpec> stops_;

  /// New for each run, so that the tables that open it are like no others.
  std::uint16_t stream_id_;
  std::uint32_t runs_ = 0;
  TrueTime started_{};
  std::uint64_t frames_made_ = 0;
  /// In ticks of 90 kHz.
  std::uint64_t first_stamp_ = 0;
  /// Of the content that has to come out the same each time that it is made.
  std::uint64_t clip_seed_ = 0;
  Counters counters_;
  Counters counters_at_first_picture_;

  Bytes frame_;
  size_t taken_ = 0;
  TrueTime next_time_{};
  Duration lateness_{};
  Duration datagram_gap_{};
  std::array<std::uint8_t, kDatagramBytes> datagram_{};
};

/// The short datagram goes first, so that a frame's closing tables never travel alone.
inline size_t next_datagram_size(size_t bytes_left) {
  return ((bytes_left - 1) % Encoder::kDatagramBytes) + 1;
}

inline int datagrams_in(size_t frame_bytes) {
  return static_cast<int>((frame_bytes + Encoder::kDatagramBytes - 1) / Encoder::kDatagramBytes);
}

}  // namespace lockstep::lab
