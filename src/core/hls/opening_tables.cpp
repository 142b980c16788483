#include "core/hls/opening_tables.h"

#include "core/base/random.h"

namespace lockstep {

void OpeningTables::add(ByteView frame) {
  before_frame_ = newest_;
  ts::for_each_packet(frame, [this](const ts::Packet& packet) {
    tables_.add(packet);
    if (!packet.starts_unit()) return;
    const ts::Program* program = tables_.main_program();
    if (packet.pid() == ts::kPatPid) newest_.pat = packet.counter();
    if (program != nullptr && packet.pid() == program->pmt_pid) newest_.pmt = packet.counter();
  });
}

TablesMark OpeningTables::mark() const {
  // With the counters of the last ones sent, the repeats are duplicates, which the standard allows.
  return {hash(), static_cast<std::uint8_t>((before_frame_.pat << 4U) | before_frame_.pmt)};
}

std::optional<Bytes> OpeningTables::packets(const TablesMark& mark) const {
  Bytes packets;
  if (mark.hash == 0) return packets;
  if (mark.hash != hash()) return std::nullopt;
  const ts::Program& program = *tables_.main_program();
  Counters counters{.pat = unsigned{mark.counters} >> 4U, .pmt = mark.counters & 0x0fU};
  ts::append_section(packets, ts::kPatPid, counters.pat, tables_.pat());
  ts::append_section(packets, program.pmt_pid, counters.pmt, program.pmt);
  return packets;
}

std::vector<ts::Stream> OpeningTables::tracks() const {
  const ts::Program* program = tables_.main_program();
  return program != nullptr ? program->streams : std::vector<ts::Stream>{};
}

std::uint32_t OpeningTables::hash() const {
  const ts::Program* program = tables_.main_program();
  if (program == nullptr) return 0;
  const std::uint64_t both =
      mix(stable_hash(text_of(tables_.pat()))) ^ stable_hash(text_of(program->pmt));
  return std::max(static_cast<std::uint32_t>(both), 1U);
}

}  // namespace lockstep
