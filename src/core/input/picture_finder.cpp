#include "core/input/picture_finder.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostPids = 64;

}  // namespace

Duration time_between(const LegPicture& from, const LegPicture& to) {
  return from.stamp && to.stamp ? ts::to_duration(ts::ticks_between(*from.stamp, *to.stamp)) : 0s;
}

std::optional<LegPicture> PictureFinder::add(const Chunk& chunk) {
  if (chunk.join == Join::kNewSender) anchors_ = {};
  if (guards_.size() > kMostPids) guards_.clear();
  if (chunk.join != Join::kFollows || chunk.lost > 0) {
    for (auto& [pid, guard] : guards_) guard.note_break();
  }
  std::optional<LegPicture> picture;
  ts::for_each_packet(chunk.bytes, [&](const ts::Packet& packet) {
    if (packet.bytes()[0] != ts::kSyncByte) return;
    anchors_.note(packet);
    if (!anchors_.is_anchor(packet)) return;
    picture = {ts::picture_hash(packet), ts::pes_start(packet).value_or(ts::PesStart{}).dts,
               !guards_[packet.pid()].admits(chunk.arrived, packet, packet.pid())};
  });
  return picture;
}

}  // namespace lockstep::io
