#pragma once

#include <array>

#include "lab/world/world.h"

namespace lockstep::lab {

/// Makes the scenario's feed: MPEG-TS with tables, PCR and H.264-like video, in which no two frames
/// are alike. It obeys the scenario's stop_encoder faults and hiccups by itself.
class Encoder {
 public:
  static constexpr size_t kDatagramBytes = size_t{7} * 188;

  /// `index` is below World::encoders().
  explicit Encoder(const World& world, std::uint32_t index = 0);

  /// When the next datagram is due, from kFeedStart on; kEndOfTime if there is none.
  [[nodiscard]] TrueTime next_time() const { return next_time_; }
  /// That datagram, valid until the next call. It never holds parts of two frames.
  ByteView take();
  /// Whether the datagram last taken ended its frame.
  [[nodiscard]] bool between_frames() const { return taken_ == 0; }
  /// How long after its time the frame that is going out began.
  [[nodiscard]] Duration lateness() const { return lateness_; }

 private:
  void start(TrueTime now);
  /// Finds the next frame and when it begins.
  void keep_time();
  [[nodiscard]] bool is_in(HiccupSpec::Kind kind, TrueTime time) const;
  void make_frame();
  [[nodiscard]] TrueTime time_of(std::uint64_t frame) const;
  [[nodiscard]] size_t draw_packet_count(bool keyframe, Random& content) const;
  std::uint8_t* add_packet(std::uint16_t pid, std::uint8_t& counter);
  void add_video_start(bool keyframe, Random& content);
  void add_video_rest(size_t packets, Random& content);
  void add_tone();
  void add_tables();
  [[nodiscard]] std::uint64_t stamp() const;

  FeedSpec feed_;
  Random random_;
  /// The stop_encoder faults still to come, latest first.
  std::vector<FaultSpec> stops_;

  /// New for each run, so that the tables that open it are like no others.
  std::uint16_t stream_id_;
  TrueTime started_{};
  std::uint64_t frames_made_ = 0;
  /// In ticks of 90 kHz.
  std::uint64_t first_stamp_ = 0;
  std::uint8_t video_counter_ = 0;
  std::uint8_t sound_counter_ = 0;
  std::uint8_t pat_counter_ = 0;
  std::uint8_t pmt_counter_ = 0;

  Bytes frame_;
  size_t taken_ = 0;
  TrueTime next_time_{};
  Duration lateness_{};
  Duration datagram_gap_{};
  std::array<std::uint8_t, kDatagramBytes> datagram_{};
};

}  // namespace lockstep::lab
