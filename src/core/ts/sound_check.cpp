#include "core/ts/sound_check.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lockstep::ts {
namespace {

/// A smaller hole has taken no sound if the counter runs on.
constexpr size_t kCounterWrapBytes = 16 * kPacketBytes;
constexpr int kLumpsToEarnTrust = 8;

}  // namespace

void SoundCheck::note_counter(const Packet& packet) {
  goes_on_ = true;
  if (!tracks_.contains(packet.pid()) && !packet.scrambled() && !pes_start(packet)) return;
  Track& track = tracks_[packet.pid()];
  const Counter::Step step = track.counter.add(packet);
  track.is_duplicate = step == Counter::Step::kDuplicate;
  const bool is_loss = (step == Counter::Step::kJump && track.counter.is_believed()) ||
                       (track.counter.has_just_broken() && track.is_open());
  if (is_loss && track.is_in_frame) note_hole(kCounterWrapBytes);
}

void SoundCheck::add(const Packet& packet, bool is_cut) {
  goes_on_ = false;
  if (is_cut) {
    hole_since_sound_ = 0;
    begin_frame();
  }
  const auto found = tracks_.find(packet.pid());
  if (found == tracks_.end() || !packet.has_payload() || found->second.is_duplicate) return;
  Track& track = found->second;
  hole_since_sound_ = 0;
  is_spliced_ |= hole_bytes_ >= kCounterWrapBytes;
  track.opens_frame |= !std::exchange(has_packets_, true) && packet.starts_unit() && packet.pcr();
  track.is_in_frame = true;
  track.ends_padded = packet.padded();
  if (packet.starts_unit()) track.bytes_due = pes_start(packet).value_or(PesStart{}).size;
  if (track.bytes_due) *track.bytes_due -= std::ssize(packet.payload());
}

// At a constant rate, cuts can fall on the starts of many PES packets in a row by chance.
void SoundCheck::note_cut_in_sound() {
  for (Track& track : tracks_ | std::views::values) {
    if (track.is_open()) track.whole_lumps = std::min(track.whole_lumps, 0);
  }
}

void SoundCheck::begin_frame() {
  // One that a silence has cut says nothing of the muxer's habit, but two in a row do.
  const bool is_cut =
      has_packets_ && !std::exchange(was_cut_, has_paused_ && is_unfinished()) && was_cut_;
  for (Track& track : tracks_ | std::views::values) {
    const bool is_lump = std::exchange(track.opens_frame, false) && !track.is_open();
    // Without a length only padding shows an end, and a muxer that has left it out may do so again.
    const int afresh = track.bytes_due || has_paused_ ? 0 : -8 * kLumpsToEarnTrust;
    if (std::exchange(track.is_in_frame, false) && hole_bytes_ == 0 && (is_lump || !is_cut)) {
      track.whole_lumps = is_lump ? std::min(track.whole_lumps + 1, kLumpsToEarnTrust) : afresh;
      track.lumps_ahead =
          std::clamp(track.lumps_ahead + (is_lump ? 1 : -1), -kLumpsToEarnTrust, kLumpsToEarnTrust);
    }
  }
  hole_bytes_ = hole_since_sound_;
  is_spliced_ = has_packets_ = has_paused_ = false;
}

bool SoundCheck::is_unfinished() const {
  return std::ranges::any_of(tracks_ | std::views::values, [](const Track& track) {
    return track.is_in_frame && track.is_open() &&
           track.whole_lumps >= (track.bytes_due ? 2 : kLumpsToEarnTrust);
  });
}

bool SoundCheck::is_harmed() const {
  if (has_paused_ && is_unfinished()) return true;
  return is_spliced_ || std::ranges::any_of(tracks_ | std::views::values, [&](const Track& track) {
           // Where each frame is one PES packet, a length shows a loss that no counter does.
           const bool comes_in_lumps = track.bytes_due && track.whole_lumps == kLumpsToEarnTrust;
           const bool breaks_off =
               has_paused_ && !goes_on_ && track.opens_frame && track.lumps_ahead >= 0;
           return track.is_in_frame && track.is_open() &&
                  (hole_bytes_ > 0 || comes_in_lumps || breaks_off);
         });
}

}  // namespace lockstep::ts
