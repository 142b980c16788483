#include "core/ledger/picture_id.h"

#include <xxhash.h>

#include <algorithm>

#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// A packet's payload beside a PCR.
constexpr size_t kHeadBytes = 176;

std::uint64_t hash(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

PictureHasher::PictureHasher()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  XXH3_64bits_reset(state_.get());
}

void PictureHasher::add(const ts::Packet& packet) {
  const ByteView payload = packet.payload();
  XXH3_64bits_update(state_.get(), payload.data(), payload.size());
}

std::uint64_t PictureHasher::take() {
  const std::uint64_t digest = XXH3_64bits_digest(state_.get());
  XXH3_64bits_reset(state_.get());
  return digest;
}

std::uint64_t head_hash(const ts::Packet& start) {
  return hash(start.payload().first(std::min(kHeadBytes, start.payload().size())));
}

PictureId identify(ByteView frame, const FrameTraits& traits) {
  const std::uint64_t bytes = hash(frame);
  PictureId id{.head = bytes,
               .picture = bytes,
               .bytes = bytes,
               .stamp = ts::stamped(frame, traits.keyframe).stamp,
               .keyframe = traits.keyframe,
               .whole = !traits.is_flawed(),
               .has_content = false};
  if (frame.size() < ts::kPacketBytes) return id;

  const ts::Packet first(frame);
  const std::optional<ts::PesStart> start = ts::pes_start(first);
  if (!(start ? start->is_video() : first.starts_unit() && first.scrambled())) {
    ts::for_each_packet(frame, [&id](const ts::Packet& packet) {
      id.has_content |= packet.pcr() || packet.scrambled() || ts::pes_start(packet);
    });
    return id;
  }
  PictureHasher hasher;
  ts::for_each_packet(frame, [&](const ts::Packet& packet) {
    if (packet.pid() == first.pid()) hasher.add(packet);
    if (first.scrambled() && !id.stamp) id.stamp = packet.pcr();
  });
  id.head = head_hash(first);
  id.picture = hasher.take();
  id.has_content = true;
  return id;
}

}  // namespace lockstep
