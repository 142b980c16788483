#include "core/ledger/picture_id.h"

#include <algorithm>
#include <utility>

#include "core/ts/picture_stamp.h"
#include "core/ts/xxh3.h"

namespace lockstep {
namespace {

/// What a packet holds beside a PCR and a long PES header.
constexpr size_t kHeadBytes = 128;
constexpr size_t kGatheredBytes = 4096;

std::uint64_t hash(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

PictureHasher::PictureHasher()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  XXH3_64bits_reset(state_.get());
  gathered_.reserve(kGatheredBytes);
}

void PictureHasher::add(const ts::Packet& packet) {
  const std::optional<ts::PesStart> start = ts::pes_start(packet);
  if (start) stamp_ = start->dts.value_or(0);
  const ByteView data = start ? start->data : packet.payload();
  if (gathered_.size() + data.size() > kGatheredBytes) hash_gathered();
  gathered_.insert(gathered_.end(), data.begin(), data.end());
}

void PictureHasher::hash_gathered() {
  XXH3_64bits_update(state_.get(), gathered_.data(), gathered_.size());
  gathered_.clear();
}

std::uint64_t PictureHasher::take() {
  hash_gathered();
  const std::uint64_t digest = XXH3_64bits_digest(state_.get());
  XXH3_64bits_reset(state_.get());
  return digest + std::exchange(stamp_, 0);
}

std::uint64_t head_hash(const ts::Packet& start) {
  const ts::PesStart pes = ts::pes_start(start).value_or(ts::PesStart{.data = start.payload()});
  return hash(pes.data.first(std::min(kHeadBytes, pes.data.size()))) + pes.dts.value_or(0);
}

std::optional<ts::Ticks> stamp_of(ByteView frame, const FrameTraits& traits) {
  std::optional<ts::Ticks> stamp = ts::stamped(frame, traits.keyframe).stamp;
  if (frame.size() >= ts::kPacketBytes && ts::Packet(frame).starts_unit() &&
      ts::Packet(frame).scrambled()) {
    ts::for_each_packet(frame, [&stamp](const ts::Packet& packet) {
      if (!stamp) stamp = packet.pcr();
    });
  }
  return stamp;
}

PictureId identify(ByteView frame, const FrameTraits& traits) {
  const std::uint64_t bytes = hash(frame);
  PictureId id{.head = bytes,
               .picture = bytes,
               .bytes = bytes,
               .stamp = stamp_of(frame, traits),
               .keyframe = traits.keyframe,
               .whole = !traits.is_flawed(),
               .has_content = false,
               .is_stamped_video = ts::picture_stamp(frame).has_value()};
  if (frame.size() < ts::kPacketBytes) return id;

  const ts::Packet first(frame);
  const std::optional<ts::PesStart> start = ts::pes_start(first);
  if (!(start ? start->is_video() || (traits.keyframe && start->dts)
              : first.starts_unit() && first.scrambled())) {
    ts::for_each_packet(frame, [&id](const ts::Packet& packet) {
      id.has_content |= packet.pcr() || packet.scrambled() || ts::pes_start(packet);
    });
    return id;
  }
  PictureHasher hasher;
  ts::for_each_packet(frame, [&](const ts::Packet& packet) {
    if (packet.pid() == first.pid()) hasher.add(packet);
  });
  id.head = head_hash(first);
  id.picture = hasher.take();
  id.has_content = true;
  return id;
}

}  // namespace lockstep
