#pragma once

// Pictures come from an encoder in bursts and reach two sources at different moments, but their
// decoding time stamps rise evenly and are the same everywhere. So those are what counts them.

#include <algorithm>
#include <optional>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// The DTS of the picture that `frame` starts with, if it starts with one.
inline std::optional<Ticks> picture_stamp(ByteView frame) {
  if (frame.size() < kPacketBytes) return std::nullopt;
  const std::optional<PesStart> start = pes_start(Packet(frame));
  return start && start->is_video() ? start->dts : std::nullopt;
}

/// A frame's bytes, and its place on the encoder's clock if they show one.
struct Stamped {
  ByteView bytes;
  std::optional<Ticks> stamp;
};

/// A picture goes by its DTS, and a frame of a stream without video by the PCR at which it was cut.
/// Only there is a frame a keyframe though it starts with no picture, so the two never mix.
inline Stamped stamped(ByteView bytes, bool is_keyframe) {
  if (!is_keyframe || bytes.size() < kPacketBytes) return {bytes, picture_stamp(bytes)};
  const Packet first(bytes);
  const std::optional<PesStart> start = pes_start(first);
  const bool may_be_picture = first.scrambled() || (start && start->is_video());
  return {bytes, may_be_picture ? picture_stamp(bytes) : first.pcr()};
}

/// For anything with a frame's `bytes` and `traits`.
Stamped stamped(const auto& frame) { return stamped(frame.bytes, frame.traits.keyframe); }

/// Tables and padding alone are the same bytes from any encoder of one make, and at many places
/// in one stream.
inline bool has_content(ByteView frame) {
  std::vector<Pid> tables;
  for (; frame.size() >= kPacketBytes; frame = frame.subspan(kPacketBytes)) {
    const Packet packet(frame);
    if (packet.pid() == kNullPid || !packet.has_payload()) continue;
    // A long table goes on in packets that start nothing.
    if (packet.scrambled() ||
        (packet.starts_unit() ? text_of(packet.payload()).starts_with(std::string_view("\0\0\1", 3))
                              : std::ranges::find(tables, packet.pid()) == tables.end())) {
      return true;
    }
    tables.push_back(packet.pid());
  }
  return false;
}

/// Names a frame whichever muxer has packed it: by its picture and that one's DTS, with
/// no regard to counters, PCRs or the other tracks. A frame without a picture goes by its bytes.
inline size_t content_hash(ByteView frame) {
  if (!picture_stamp(frame)) return hash_of(frame);
  Bytes coded;
  coded.reserve(frame.size());
  for_each_packet(frame, [&, pid = Packet(frame).pid()](const Packet& packet) {
    const ByteView payload = pes_start(packet).value_or(PesStart{.data = packet.payload()}).data;
    if (packet.pid() == pid) coded.insert(coded.end(), payload.begin(), payload.end());
  });
  return hash_of(coded) + *picture_stamp(frame);
}

inline bool is_same_picture(ByteView one, ByteView other) {
  return picture_stamp(one) && picture_stamp(one) == picture_stamp(other) &&
         content_hash(one) == content_hash(other);
}

/// From one frame's stamp to the other's, if both have one.
inline std::optional<Ticks> stamp_step(ByteView earlier, ByteView later) {
  const std::optional<Ticks> from = picture_stamp(earlier);
  const std::optional<Ticks> to = picture_stamp(later);
  return from && to ? std::optional(ticks_between(*from, *to)) : std::nullopt;
}

/// How many pictures have room in a step between stamps, where they are `period` apart.
inline std::int64_t pictures_between(Ticks step, Ticks period) {
  return ((step + (period / 2)) / period) - 1;
}

/// Whether a step between stamps leaves no room for a picture, where they are `period` apart.
inline bool is_one_picture(std::optional<Ticks> step, std::optional<Ticks> period) {
  return step && period && *step > 0 && *step * 2 < *period * 3;
}

}  // namespace lockstep::ts
