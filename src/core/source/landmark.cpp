#include "core/source/landmark.h"

#include "core/marks/marks.h"

namespace lockstep {
namespace {

std::uint32_t hash_of(ByteView bytes) { return Reader(digest_of(bytes)).take<std::uint32_t>(); }

}  // namespace

bool can_be_landmark(const Intake::Piece& piece) {
  bool has_content = false;
  std::vector<ts::Pid> tables;
  ts::for_each_packet(piece.bytes, [&](const ts::Packet& packet) {
    if (has_content || packet.pid() == ts::kNullPid || !packet.has_payload()) return;
    // A long table goes on in packets that start nothing.
    has_content =
        packet.scrambled() ||
        (packet.starts_unit() ? text_of(packet.payload()).starts_with(std::string_view("\0\0\1", 3))
                              : std::ranges::find(tables, packet.pid()) == tables.end());
    if (!has_content) tables.push_back(packet.pid());
  });
  return has_content;
}

Landmark landmark_of(const Intake::Piece& piece, FrameNumber number, FeedTime capture) {
  const Frame& frame = piece.numbered;
  // The other marks may differ between sound sources, as a date does by its rounding.
  const Marks marks = decode_body<Marks>(frame.marks).value_or(Marks{});
  return {.number = number,
          .capture = capture,
          .size = static_cast<std::uint32_t>(piece.bytes.size()),
          .hash = hash_of(piece.bytes),
          .numbers_hash = hash_of(encode(frame.first_datagram, frame.first_packet, frame.stamp,
                                         marks.segment, marks.tag))};
}

bool holds_landmark(const Intake& intake, const Landmark& landmark) {
  for (Intake::Serial serial = intake.begin_serial(); intake.holds(serial); ++serial) {
    const Bytes& bytes = intake[serial].bytes;
    if (bytes.size() == landmark.size && hash_of(bytes) == landmark.hash) return true;
  }
  return false;
}

}  // namespace lockstep
