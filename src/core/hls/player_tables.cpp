#include "core/hls/player_tables.h"

#include <algorithm>

#include "core/base/codec.h"
#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// What a packet holds after its header and the pointer to the section.
constexpr size_t kRoomInPacket = ts::kPacketBytes - 5;
/// An adaptation field's length and flags, and a PCR.
constexpr size_t kFlagBytes = 2;
constexpr size_t kPcrBytes = 6;
constexpr size_t kHeaderBytes = 8;
constexpr size_t kCrcBytes = 4;
constexpr size_t kPatEntryBytes = 4;
constexpr size_t kPmtEntryBytes = 5;

void append_word(Bytes& out, unsigned word) {
  out.push_back(word >> 8U);
  out.push_back(word & 0xffU);
}

/// A table's only section, with the name and version of `original`.
Bytes section_like(ByteView original, ByteView body) {
  Bytes section{original[0]};
  append_word(section, 0xb000U | (kHeaderBytes - 3 + body.size() + kCrcBytes));
  Writer(section).raw(original.subspan(3, 3));
  append_word(section, 0);
  Writer(section).raw(body);
  const std::uint32_t crc = ts::section_crc(section);
  append_word(section, crc >> 16U);
  append_word(section, crc & 0xffffU);
  return section;
}

bool is_simple_pat(ByteView section, std::uint16_t program) {
  const std::vector<ts::ListedProgram> listed = ts::programs_in(section);
  if (listed.empty() || section[7] != 0 || listed.front().number == 0) return false;
  return listed.front().number == program || listed.size() == 1;
}

/// hls.js reads no further than ATSC's E-AC-3, so that must come after the pictures and other
/// sound.
bool is_read_to_its_end(const ts::ProgramMap::Entry& entry) { return entry.type != 0x87; }

bool is_simple_pmt(ByteView section, std::uint16_t program) {
  const std::optional<ts::ProgramMap> map = ts::ProgramMap::of(section);
  return map && map->number == program &&
         std::ranges::is_partitioned(map->entries, is_read_to_its_end);
}

/// Whether the first section that starts in `packet` is a PMT.
bool starts_pmt(const ts::Packet& packet) {
  const ByteView payload = packet.payload();
  return !payload.empty() && payload.size() > size_t{1} + payload[0] &&
         payload[1 + payload[0]] == 2;
}

/// The main program comes first, and as many others follow as fit.
Bytes simple_pat(ByteView section, ts::ListedProgram main) {
  if (section.size() <= kRoomInPacket && is_simple_pat(section, main.number)) {
    return {section.begin(), section.end()};
  }
  std::vector<ts::ListedProgram> listed = ts::programs_in(section);
  // Another program's PMT on the same PID is replaced by the main one's.
  std::erase_if(listed, [main](const ts::ListedProgram& other) { return other.pid == main.pid; });
  listed.insert(listed.begin(), main);
  listed.resize(std::min(listed.size(),
                         (kRoomInPacket - kFlagBytes - kHeaderBytes - kCrcBytes) / kPatEntryBytes));
  Bytes body;
  for (const auto [number, pid] : listed) {
    append_word(body, number);
    append_word(body, 0xe000U | pid);
  }
  return section_like(section, body);
}

/// Lower ones are kept first: those without which a stream's format is unknown, then languages.
int rank_of(ByteView descriptor, std::uint8_t stream_type) {
  constexpr std::uint8_t kPrivateData = 0x06;
  constexpr std::uint8_t kLanguage = 0x0a;
  // Registration, metadata, teletext, subtitles, AC-3, E-AC-3, DTS, AAC and DVB's extensions.
  constexpr std::array<std::uint8_t, 9> kFormats{0x05, 0x26, 0x56, 0x59, 0x6a,
                                                 0x7a, 0x7b, 0x7c, 0x7f};
  if (std::ranges::count(kFormats, descriptor[0]) > 0) return stream_type == kPrivateData ? 0 : 2;
  return descriptor[0] == kLanguage ? 1 : 3;
}

/// Leaves out of `map` what does not fit in `room`: descriptors before any stream, and other
/// streams before the pictures and the sound.
void shorten(ts::ProgramMap& map, const ts::Program& program, size_t room) {
  const auto need = [&program](const ts::ProgramMap::Entry& entry) {
    const auto stream = std::ranges::find(program.streams, entry.pid, &ts::Stream::pid);
    return stream->video_codec() ? 0 : stream->is_audio ? (entry.type == 0x0f ? 1 : 2) : 3;
  };
  while (map.entries.size() * kPmtEntryBytes > room) {
    const auto least = std::ranges::max_element(map.entries.rbegin(), map.entries.rend(), {}, need);
    map.entries.erase(std::prev(least.base()));
  }
  room -= map.entries.size() * kPmtEntryBytes;
  const auto keep_those_that_fit = [&room](std::vector<ByteView>& descriptors, std::uint8_t type,
                                           int rank) {
    std::vector<ByteView> kept;
    for (const ByteView descriptor : descriptors) {
      const size_t size = rank_of(descriptor, type) == rank ? descriptor.size() : 0;
      if (size > room) continue;
      room -= size;
      kept.push_back(descriptor);
    }
    descriptors = std::move(kept);
  };
  for (int rank = 0; rank <= 3; ++rank) {
    keep_those_that_fit(map.descriptors, 0, rank);
    for (ts::ProgramMap::Entry& entry : map.entries) {
      keep_those_that_fit(entry.descriptors, entry.type, rank);
    }
  }
}

void append_descriptors(Bytes& out, const std::vector<ByteView>& descriptors) {
  Bytes loop;
  for (const ByteView descriptor : descriptors) Writer(loop).raw(descriptor);
  append_word(out, 0xf000U | loop.size());
  Writer(out).raw(loop);
}

Bytes simple_pmt(const ts::Program& program) {
  const size_t for_pcr = program.pcr_pid == program.pmt_pid ? kFlagBytes + kPcrBytes : 0;
  if (program.pmt.size() + for_pcr <= kRoomInPacket && is_simple_pmt(program.pmt, program.number)) {
    return program.pmt;
  }
  ts::ProgramMap map = ts::ProgramMap::of(program.pmt).value_or(ts::ProgramMap{});
  std::ranges::stable_partition(map.entries, is_read_to_its_end);
  // The PCR's PID and the length of the program's descriptors take four bytes.
  shorten(map, program,
          kRoomInPacket - std::max(for_pcr, kFlagBytes) - kHeaderBytes - 4 - kCrcBytes);
  Bytes body;
  append_word(body, 0xe000U | map.pcr_pid);
  append_descriptors(body, map.descriptors);
  for (const ts::ProgramMap::Entry& entry : map.entries) {
    body.push_back(entry.type);
    append_word(body, 0xe000U | entry.pid);
    append_descriptors(body, entry.descriptors);
  }
  return section_like(program.pmt, body);
}

}  // namespace

Bytes PlayerTables::open_segment(ByteView opening) {
  ts::Tables tables;
  ts::for_each_packet(opening, [&](const ts::Packet& packet) { tables.add(packet); });
  const ts::Program* program = tables.main_program();
  is_sure_ = true;
  program_ = program != nullptr ? ts::ListedProgram{program->number, program->pmt_pid}
                                : ts::ListedProgram{};
  pat_ = program != nullptr ? simple_pat(tables.pat_of(*program), program_) : Bytes{};
  pmt_ = program != nullptr ? simple_pmt(*program) : Bytes{};

  // A table of several packets becomes one, which has the counter of the last.
  Bytes packets;
  while (opening.size() >= ts::kPacketBytes) {
    const ts::Packet first(opening);
    const bool is_replaced = is_table(first) && !is_simple(first);
    unsigned counter = 0;
    do {
      counter = ts::Packet(opening).counter();
      opening = opening.subspan(ts::kPacketBytes);
    } while (is_replaced && opening.size() >= ts::kPacketBytes &&
             ts::Packet(opening).pid() == first.pid());
    Writer(packets).raw(is_replaced ? ByteView(replacement_for(first, counter)) : first.bytes());
  }
  return packets;
}

PlayerTables::Outcome PlayerTables::replace_in(std::span<std::uint8_t> packets) {
  Outcome outcome = Outcome::kUnchanged;
  for (; packets.size() >= ts::kPacketBytes; packets = packets.subspan(ts::kPacketBytes)) {
    const ts::Packet packet(packets);
    if (packet.starts_unit()) other_pids_[packet.pid()] = !starts_pmt(packet);
    if (!is_sure_ && !passes_under_any_tables(packet)) outcome = Outcome::kUnsure;
    if (!is_sure_ || !is_table(packet) || is_simple(packet)) continue;
    std::ranges::copy(replacement_for(packet, packet.counter()), packets.begin());
    outcome = Outcome::kReplaced;
  }
  return outcome;
}

bool PlayerTables::passes_under_any_tables(const ts::Packet& packet) const {
  if (packet.pid() == ts::kNullPid || !packet.has_payload() || packet.scrambled()) return true;
  const bool is_pat = packet.pid() == ts::kPatPid;
  if (!is_pat && packet.pid() != program_.pid && other_pids_[packet.pid()]) return true;
  const ByteView section = ts::sole_section(packet).value_or(ByteView{});
  if (is_pat) return is_simple_pat(section, 0);
  const std::optional<ts::ProgramMap> map = ts::ProgramMap::of(section);
  return map && is_simple_pmt(section, pat_.empty() ? map->number : program_.number);
}

bool PlayerTables::is_table(const ts::Packet& packet) const {
  return (packet.pid() == ts::kPatPid || packet.pid() == program_.pid) && packet.has_payload() &&
         !packet.scrambled() && !pat_.empty();
}

bool PlayerTables::is_simple(const ts::Packet& packet) const {
  const std::optional<ByteView> section = ts::sole_section(packet);
  if (!section) return false;
  const bool is_pat = packet.pid() == ts::kPatPid;
  if (std::ranges::equal(*section, is_pat ? pat_ : pmt_)) return true;
  return is_pat ? is_simple_pat(*section, program_.number)
                : is_simple_pmt(*section, program_.number);
}

Bytes PlayerTables::replacement_for(const ts::Packet& packet, unsigned counter) const {
  constexpr std::uint8_t kDiscontinuityFlag = 0x80;
  constexpr std::uint8_t kPcrFlag = 0x10;
  const Bytes& section = packet.pid() == ts::kPatPid ? pat_ : pmt_;
  Bytes adaptation;
  if (packet.discontinuity() || packet.pcr()) {
    adaptation.push_back((packet.discontinuity() ? kDiscontinuityFlag : 0) |
                         (packet.pcr() ? kPcrFlag : 0));
    if (packet.pcr()) Writer(adaptation).raw(packet.bytes().subspan(4 + kFlagBytes, kPcrBytes));
    if (1 + adaptation.size() + section.size() > kRoomInPacket) adaptation.clear();
  }
  Bytes replacement;
  ts::append_section(replacement, packet.pid(), counter, section, adaptation);
  ensure(replacement.size() == ts::kPacketBytes, "a player's table fits in one packet");
  return replacement;
}

}  // namespace lockstep
