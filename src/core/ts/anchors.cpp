#include "core/ts/anchors.h"

#include <algorithm>

namespace lockstep::ts {
namespace {

constexpr Duration kLongestWithoutVideo = 1s;

}  // namespace

bool Anchors::lists_no_video() const {
  return !tables_.programs().empty() &&
         std::ranges::all_of(tables_.programs(), [](const Program& program) {
           return !program.pmt.empty() && !program.video();
         });
}

void Anchors::note(const Packet& packet) {
  if (!has_had_video_ && !goes_by_sound_) tables_.add(packet);
  if (const std::optional<PesStart> start = pes_start(packet); start && start->dts) {
    if (start->is_video() && !has_had_video_) pids_.reset();
    has_had_video_ |= start->is_video();
    if (!first_stamp_) first_stamp_ = start->dts;
    const Duration run = to_duration(ticks_between(*first_stamp_, *start->dts));
    goes_by_sound_ = !has_had_video_ && (goes_by_sound_ || lists_no_video() ||
                                         std::chrono::abs(run) > kLongestWithoutVideo);
  }
  if (is_anchor(packet)) pids_[packet.pid()] = true;
}

bool Anchors::is_anchor(const Packet& packet) const {
  if (!packet.starts_unit()) return false;
  // Its stamp cannot be read, but makes it unique all the same.
  if (packet.scrambled()) return true;
  const std::optional<PesStart> start = pes_start(packet);
  return start && start->dts && (start->is_video() || goes_by_sound_);
}

}  // namespace lockstep::ts
