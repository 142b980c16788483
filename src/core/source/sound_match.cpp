#include "core/source/sound_match.h"

#include "core/base/random.h"
#include "core/ledger/ledger.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// One byte in 64 begins a snatch. None is ASCII, in which encoders write their names.
constexpr bool begins_snatch(std::uint8_t byte) { return (byte & 0xfcU) == 0xa4U; }
constexpr size_t kSnatchBytes = 12;
/// Fewer prove nothing, as in a silence.
constexpr size_t kLeastSnatches = 16;
/// Over 3 Mbps of sound, for the ledger's memory.
constexpr size_t kMostSnatches = 65'536;
/// Sound may come in lumps, but not further apart.
constexpr Duration kLongestLump = 1s;

}  // namespace

void SoundMatch::add(Side& side, const Side& other, LocalTime time, ByteView frame) {
  if (ts::picture_stamp(frame)) side.had_video_at = time;
  const bool has_broken =
      !side.in_order.empty() && std::chrono::abs(time - side.in_order.back().first) > kLongestLump;
  while (!side.in_order.empty() && (has_broken || side.in_order.size() > kMostSnatches ||
                                    side.in_order.front().first < time - Ledger::kMemory)) {
    if (side.in_order.size() > kMostSnatches) side.began_at = side.in_order.front().first;
    side.snatches.erase(side.snatches.find(side.in_order.front().second));
    side.in_order.pop_front();
  }
  if (side.in_order.empty()) side.began_at = time;
  if (time < side.had_video_at + Ledger::kMemory) return;
  ts::for_each_packet(frame, [&](const ts::Packet& packet) {
    const std::optional<ts::PesStart> start = ts::pes_start(packet);
    if (packet.scrambled() || (start && start->is_video())) {
      side.had_video_at = time;
    } else if (start) {
      side.tracks.insert(packet.pid());
      add_sound(side, other, time, start->data);
    } else if (side.tracks.contains(packet.pid())) {
      add_sound(side, other, time, packet.payload());
    }
  });
}

void SoundMatch::add_sound(Side& side, const Side& other, LocalTime time, ByteView sound) {
  for (; sound.size() >= kSnatchBytes; sound = sound.subspan(1)) {
    if (!begins_snatch(sound[0])) continue;
    const std::uint64_t snatch = stable_hash(text_of(sound.first(kSnatchBytes)));
    side.in_order.emplace_back(time, snatch);
    side.snatches.insert(snatch);
    if (other.snatches.contains(snatch)) shared_at_ = time;
  }
}

bool SoundMatch::is_told_apart(LocalTime newest) const {
  const auto is_plain_sound = [newest](const Side& side) {
    return side.in_order.size() >= kLeastSnatches &&
           side.in_order.back().first >= newest - kLongestLump &&
           side.had_video_at < newest - Ledger::kMemory;
  };
  // An input that lags by more than we have heard of the feed has come to that part by then.
  return is_plain_sound(feed_) && is_plain_sound(own_) && shared_at_ < newest - Ledger::kMemory &&
         own_.in_order.back().first >= feed_.began_at + Ledger::kMemory;
}

}  // namespace lockstep
