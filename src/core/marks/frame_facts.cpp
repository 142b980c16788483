#include "core/marks/frame_facts.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/ts/tables.h"

namespace lockstep {
namespace {

/// As the tables in the frame's opening give it.
ts::Program program_of(const Frame& frame) {
  ts::Tables tables;
  ts::for_each_packet(frame.opening, [&](const ts::Packet& packet) { tables.add(packet); });
  const ts::Program* program = tables.main_program();
  return program != nullptr ? *program : ts::Program{};
}

/// Of the picture with which the frame starts, if it does.
std::optional<std::uint32_t> dts_of(const Frame& frame) {
  if (frame.bytes.size() < ts::kPacketBytes) return std::nullopt;
  const ts::Packet first(frame.bytes);
  const auto start = ts::pes_start(first);
  if (!start || !start->dts) return std::nullopt;
  // Only the tables tell AV1's PES packets from AC-3's.
  if (!start->is_video() && program_of(frame).video().value_or(ts::Stream{}).pid != first.pid()) {
    return std::nullopt;
  }
  return static_cast<std::uint32_t>(*start->dts / kTicksInStamp);
}

std::uint16_t tracks_of(const Frame& frame) {
  const std::vector<ts::Stream> streams = program_of(frame).streams;
  if (streams.empty()) return 0;
  // A sum, since their order in the table means nothing.
  std::uint64_t sum = 0;
  for (const ts::Stream& stream : streams) sum += mix((stream.pid << 8U) | stream.type);
  return std::max<std::uint16_t>(sum, 1);
}

}  // namespace

FrameFacts FrameFacts::of(const Frame& frame, Break follows) {
  FrameFacts facts{.bytes = static_cast<std::uint32_t>(frame.bytes.size()),
                   .capture = frame.capture,
                   .date = date_of(frame),
                   .traits = frame.traits,
                   .follows = frame.traits.discontinuity ? Break::kSeam : follows,
                   .may_be_short = follows != Break::kNothing || frame.traits.is_flawed(),
                   .dts = dts_of(frame),
                   .tracks = frame.traits.keyframe ? tracks_of(frame) : std::uint16_t{0}};
  // A picture's first packet holds its time stamps. Any other frame may start with padding, but the
  // counters and the PCR in its packets' heads tell it from its neighbours.
  std::uint64_t hash = stable_hash(text_of(frame.bytes).substr(0, ts::kPacketBytes));
  std::uint32_t packets = 0;
  ts::for_each_packet(frame.bytes, [&](const ts::Packet& packet) {
    if (const auto pcr = packet.pcr()) facts.pcrs.push_back({packet.pid(), *pcr, packets});
    ++packets;
    facts.has_null_packets |= packet.pid() == ts::kNullPid && !packet.has_error();
    facts.starts_pes = facts.starts_pes || ts::pes_start(packet).has_value();
    if (!facts.dts) hash = mix(hash + ts::big_endian(packet.bytes().subspan(1, 8)));
  });
  if (!facts.pcrs.empty()) facts.pcr = facts.pcrs.front();
  facts.fingerprint = static_cast<std::uint32_t>(hash);
  return facts;
}

}  // namespace lockstep
