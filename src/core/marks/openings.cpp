#include "core/marks/openings.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// DVB and ATSC repeat their tables sooner than this, and HLS segments last longer.
constexpr ts::Ticks kOldAfter = ts::kTicksPerSecond * 7 / 10;
constexpr std::array<std::uint8_t, 1> kDiscontinuity{0x80};

std::optional<ts::Ticks> stamp_of(ByteView frame) {
  if (frame.size() < ts::kPacketBytes) return std::nullopt;
  const std::optional<ts::PesStart> start = ts::pes_start(ts::Packet(frame));
  return start ? start->dts : std::nullopt;
}

}  // namespace

Bytes Openings::add(ByteView frame, bool keyframe) {
  const std::optional<ts::Ticks> stamp = stamp_of(frame);
  pat_.begin_frame(stamp);
  pmt_.begin_frame(stamp);
  std::bitset<ts::kNullPid + 1> unlisted;
  ts::for_each_packet(frame, [&](const ts::Packet& packet) {
    if (tables_.main_program() == nullptr) unlisted.set(packet.pid());
    if (!tables_.add(packet)) return;
    const ts::Program* main = tables_.main_program();
    pat_.note_table(main != nullptr ? ByteView(tables_.pat_of(*main)) : ByteView{});
    pmt_.note_table(main != nullptr ? ByteView(main->pmt) : ByteView{});
  });
  const ts::Program* program = tables_.main_program();
  ts::for_each_packet(frame, [&](const ts::Packet& packet) {
    if (packet.pid() == ts::kPatPid) pat_.add(packet);
    if (program != nullptr && packet.pid() == program->pmt_pid) pmt_.add(packet);
  });
  if (program == nullptr) return {};

  Bytes opening;
  pat_.append_repeat(opening, ts::kPatPid);
  pmt_.append_repeat(opening, program->pmt_pid);
  if (const std::optional<ts::Stream> video = program->video()) {
    Writer(opening).raw(codec_headers_.add(frame, keyframe, *video));
  }
  // Nothing shows that the very first tables held for the sound that came before them.
  const auto is_unlisted_sound = [&](const ts::Stream& any) {
    return unlisted[any.pid] && !any.video_codec();
  };
  const auto has_such = [&](const ts::Program& any) {
    return std::ranges::any_of(any.streams, is_unlisted_sound);
  };
  return std::ranges::any_of(tables_.programs(), has_such) ? Bytes{} : opening;
}

void Openings::Carriage::begin_frame(std::optional<ts::Ticks> stamp) {
  if (!in_frame_.empty()) {
    counter_ = ts::Packet(in_frame_).counter();
    before_.swap(in_frame_);
    in_frame_.clear();
    last_sent_ = frame_stamp_;
    is_old_ = false;
  }
  has_changed_in_frame_ = false;
  frame_stamp_ = stamp;
  if (!last_sent_) last_sent_ = stamp;
  is_old_ |= stamp && ts::ticks_between(*last_sent_, *stamp) > kOldAfter;
}

void Openings::Carriage::add(const ts::Packet& packet) {
  if (!packet.has_payload()) return;
  if (in_frame_.empty()) counter_ = packet.counter() + 15;
  in_frame_.assign(packet.bytes().begin(), packet.bytes().end());
}

void Openings::Carriage::note_table(ByteView section) {
  if (std::ranges::equal(section, section_)) return;
  section_.assign(section.begin(), section.end());
  has_changed_in_frame_ = true;
}

void Openings::Carriage::append_repeat(Bytes& out, ts::Pid pid) const {
  // A source that has just started has only this frame to go by, and must agree with the other.
  const Bytes& model = before_.empty() ? in_frame_ : before_;
  const bool is_flagged = is_old_ || (has_changed_in_frame_ && !before_.empty());
  const std::optional<ts::Packet> last =
      model.empty() ? std::nullopt : std::optional(ts::Packet(model));
  const size_t start = out.size();
  // A duplicate must be stuffed in the same way as the original.
  if (last && last->pid() == pid && !is_flagged && !last->pcr() &&
      std::ranges::equal(ts::sole_section(*last).value_or(ByteView{}), section_)) {
    Writer(out).raw(model);
  } else {
    unsigned unused = 0;
    ts::append_section(out, pid, unused, section_, is_flagged ? kDiscontinuity : ByteView{});
  }
  unsigned counter = counter_;
  for (size_t end = out.size(); end > start; end -= ts::kPacketBytes) {
    std::uint8_t& byte = out[end - ts::kPacketBytes + 3];
    byte = (byte & 0xf0U) | (counter-- & 0x0fU);
  }
}

}  // namespace lockstep
