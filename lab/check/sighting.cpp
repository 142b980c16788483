#include "lab/check/sighting.h"

#include <xxhash.h>

#include <algorithm>

namespace lockstep::lab {
namespace {

constexpr size_t kPacketBytes = 188;
constexpr Duration kSilence = 250ms;

size_t adaptation_bytes(ByteView packet) { return (packet[3] & 0x20U) != 0 ? 1U + packet[4] : 0; }

bool starts_video(ByteView packet) {
  if (packet[0] != 0x47 || (packet[1] & 0x40U) == 0 || (packet[3] & 0x10U) == 0) return false;
  const size_t pes = 4 + adaptation_bytes(packet);
  return pes + 4 <= kPacketBytes && packet[pes] == 0 && packet[pes + 1] == 0 &&
         packet[pes + 2] == 1 && (packet[pes + 3] & 0xf0U) == 0xe0;
}

unsigned pid_of(ByteView packet) { return ((packet[1] & 0x1fU) << 8U) | packet[2]; }

bool is_random_access(ByteView packet) {
  return adaptation_bytes(packet) > 1 && (packet[5] & 0x40U) != 0;
}

}  // namespace

FrameCutter::FrameCutter(std::function<void(const Sighting&)> on_frame)
    : on_frame_(std::move(on_frame)),
      hash_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }),
      joined_hash_(XXH3_createState(), hash_.get_deleter()) {
  XXH3_64bits_reset(hash_.get());
}

bool FrameCutter::starts_frame(ByteView packet) const {
  if (!main_pid_) return starts_video(packet);
  return packet[0] == 0x47 && (packet[1] & 0x40U) != 0 && pid_of(packet) == main_pid_;
}

void FrameCutter::add(TrueTime now, ByteView bytes) {
  if (now - open_.last_byte > kSilence) flush();
  size_t run = 0;
  for (size_t at = 0; at + kPacketBytes <= bytes.size(); at += kPacketBytes) {
    if (!starts_frame(bytes.subspan(at, kPacketBytes))) continue;
    extend(now, bytes.subspan(run, at - run));
    flush();
    run = at;
  }
  extend(now, bytes.subspan(run));
}

void FrameCutter::extend(TrueTime now, ByteView bytes) {
  if (bytes.empty()) return;
  if (open_.size == 0) {
    const ByteView head = bytes.first(std::min(bytes.size(), kPacketBytes));
    open_.first_byte = now;
    open_.head_hash = XXH3_64bits(head.data(), head.size());
    open_.headless = head.size() < kPacketBytes || !starts_frame(head);
    open_.keyframe = !open_.headless && is_random_access(head);
    open_.picture_hash = 0;
    if (!open_.headless) video_pid_ = pid_of(head);
    std::swap(hash_, joined_hash_);
    XXH3_64bits_reset(hash_.get());
  }
  for (size_t at = 0; !open_.headless && at + kPacketBytes <= bytes.size(); at += kPacketBytes) {
    if (pid_of(bytes.subspan(at)) == video_pid_)
      open_.picture_hash = XXH3_64bits_withSeed(&bytes[at], kPacketBytes, open_.picture_hash);
  }
  XXH3_64bits_update(hash_.get(), bytes.data(), bytes.size());
  if (open_.headless) XXH3_64bits_update(joined_hash_.get(), bytes.data(), bytes.size());
  open_.size += bytes.size();
  open_.last_byte = now;
}

void FrameCutter::flush() {
  if (open_.size == 0) return;
  open_.hash = XXH3_64bits_digest(hash_.get());
  open_.joined_hash = open_.headless ? XXH3_64bits_digest(joined_hash_.get()) : 0;
  on_frame_(open_);
  open_.size = 0;
}

Sighting sighting_of(ByteView frame, unsigned main_pid) {
  Sighting seen;
  FrameCutter cutter([&seen](const Sighting& whole) { seen = whole; });
  cutter.cut_at(main_pid);
  cutter.add({}, frame);
  cutter.flush();
  return seen;
}

}  // namespace lockstep::lab
