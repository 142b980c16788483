#pragma once

#include <array>
#include <optional>

#include "core/ts/tables.h"

namespace lockstep::ts {

/// Reads a video PES packet as far as its first picture, to learn whether a decoder can start
/// there.
class KeyframeFinder {
 public:
  /// `flagged` is the muxer's random-access flag. Some set it always and some never, so it counts
  /// only where the video cannot be read.
  KeyframeFinder(VideoCodec codec, bool flagged);

  /// The PES packet's next packet, from its first on.
  void add(const Packet& packet);
  /// As far as is known.
  [[nodiscard]] bool keyframe() const { return verdict_.value_or(flagged_); }
  /// A keyframe only by its recovery point: the picture builds up over those that follow.
  [[nodiscard]] bool is_intra_refresh() const { return is_intra_refresh_; }
  /// A keyframe without the parameter sets that a decoder needs to start there.
  [[nodiscard]] bool lacks_headers() const { return lacks_headers_; }

 private:
  /// The three bytes that follow a start code.
  using Head = std::array<std::uint8_t, 3>;

  void read_mpeg2(Head head);
  void read_h264(Head head);
  void read_hevc(Head head);
  void reach_picture(bool resets_decoder, bool is_intra);

  VideoCodec codec_;
  bool flagged_;
  std::optional<bool> verdict_;
  std::uint64_t recent_bytes_ = ~std::uint64_t{0};
  bool has_sequence_header_ = false;
  bool has_recovery_point_ = false;
  bool is_intra_refresh_ = false;
  bool lacks_headers_ = false;
};

/// As far as that one packet shows.
bool may_start_keyframe(VideoCodec codec, const Packet& packet);

}  // namespace lockstep::ts
