#pragma once

// The last seconds of one leg's pictures, without their bytes.

#include <cstdint>
#include <deque>
#include <optional>

#include "core/base/time.h"
#include "core/ts/packet.h"

namespace lockstep::io {

/// A leg or a sender that is further behind or ahead passes for another stream.
inline constexpr Duration kMostLegLag = 10s;

/// What a picture is known by in another leg.
struct PictureName {
  /// The hashes of its first bytes and, once all of it has come, of the whole. Neither depends on
  /// the muxer.
  std::uint64_t head = 0;
  std::optional<std::uint64_t> whole;
  /// Its DTS, or a PCR where that is scrambled.
  std::optional<ts::Ticks> stamp;
  /// Another muxer may give it a neighbour's stamp, as with a PCR.
  bool is_rough = false;

  /// How far its stamp is past the other's, if both have one.
  [[nodiscard]] std::optional<Duration> past(const PictureName& other) const {
    if (!stamp || !other.stamp) return std::nullopt;
    return ts::to_duration(ts::ticks_between(*other.stamp, *stamp));
  }
};

struct LegPicture {
  /// Counts the leg's pictures.
  std::uint64_t number = 0;
  /// Where its first packet begins in the leg's bytes.
  std::uint64_t position = 0;
  LocalTime arrived{};
  /// When it was handed to us, which after a freeze is long after it arrived.
  LocalTime added{};
  PictureName name;
  bool is_keyframe = false;
  ts::Pid pid = ts::kNullPid;
  /// Tells its sender from all others of the input.
  std::uint64_t sender = 0;
  /// That sender has gone back to the very picture that it began with, or last went back to.
  bool is_in_loop = false;
  /// Its sender's first picture has the count of that sender's first datagram.
  std::optional<std::int64_t> opening;
  /// Its muxer has only just begun.
  bool opens_stream = false;
  /// The leg has lost something since the picture before.
  bool follows_loss = false;
};

using PictureHistory = std::deque<LegPicture>;

/// Pictures stray from their time stamps by up to a second, and one that has come late by the
/// longest lag is still compared with those before it.
inline constexpr Duration kPictureMemory = 2 * (kMostLegLag + 1s);

/// For a PictureHistory, and for any other list of things that have `arrived`.
void forget_old_pictures(auto& pictures) {
  constexpr size_t kMostPictures = 4096;
  while (pictures.size() > kMostPictures ||
         pictures.front().arrived < pictures.back().arrived - kPictureMemory)
    pictures.pop_front();
}

}  // namespace lockstep::io
