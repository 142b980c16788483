#pragma once

// Viewers and a new leader need to know where a decoder can start. The muxer's random-access flag
// does not say: some set it always and some never. So the video itself is read, as far as its first
// slice, and the flag counts only where that cannot be done.

#include <array>
#include <optional>

#include "core/ts/tables.h"

namespace lockstep::ts {

class KeyframeFinder {
 public:
  /// `flagged` is the muxer's random-access flag.
  KeyframeFinder(VideoCodec codec, bool flagged);

  /// A muxer may give each header and each slice a PES packet of its own. Then what `before` found
  /// in the last one belongs to this picture.
  void carry_on_from(const KeyframeFinder& before);
  /// The PES packet's next packet, from its first on.
  void add(const Packet& packet);
  /// As far as is known.
  [[nodiscard]] bool keyframe() const {
    return verdict_.value_or(flagged_ && (!is_readable_ || has_sequence_header_));
  }
  [[nodiscard]] bool may_be_keyframe() const { return verdict_.value_or(true); }
  /// A keyframe only by its recovery point: the picture builds up over those that follow.
  [[nodiscard]] bool is_intra_refresh() const { return is_intra_refresh_; }
  /// A keyframe without the parameter sets that a decoder needs to start there.
  [[nodiscard]] bool lacks_headers() const { return lacks_headers_; }

 private:
  /// The three bytes that follow a start code.
  using Head = std::array<std::uint8_t, 3>;

  /// Walks through the messages of an SEI unit, any of which may be the recovery point.
  class SeiReader {
   public:
    /// Takes the unit's bytes after its header. Returns whether one of a recovery point has come.
    bool add(std::uint8_t byte);

   private:
    enum class Field : std::uint8_t { kType, kSize, kPayload };

    Field field_ = Field::kType;
    size_t type_ = 0;
    size_t size_ = 0;
    unsigned zeros_ = 0;
  };

  void start_sei(ByteView first_bytes);
  void read_mpeg2(Head head);
  void read_h264(Head head);
  void read_hevc(Head head);
  void reach_picture(bool resets_decoder, bool is_intra);

  VideoCodec codec_;
  bool flagged_;
  std::optional<bool> verdict_;
  std::uint64_t recent_bytes_ = ~std::uint64_t{0};
  std::optional<SeiReader> sei_;
  bool is_readable_ = false;
  bool has_sequence_header_ = false;
  bool has_recovery_point_ = false;
  bool is_intra_refresh_ = false;
  bool lacks_headers_ = false;
};

/// As far as that one packet shows.
bool may_start_keyframe(VideoCodec codec, const Packet& packet);

}  // namespace lockstep::ts
