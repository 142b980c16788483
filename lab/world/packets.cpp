#include "lab/world/packets.h"

#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <cstring>

namespace lockstep::lab {
namespace {

constexpr std::uint8_t kEvenKey = 2;

std::uint8_t* begin_section(std::uint8_t* packet) {
  ts_set_unitstart(packet);
  packet[TS_HEADER_SIZE] = 0;
  return packet + TS_HEADER_SIZE + 1;
}

void end_section(std::uint8_t* section, std::uint16_t id) {
  psi_set_tableidext(section, id);
  psi_set_version(section, 0);
  psi_set_current(section);
  psi_set_section(section, 0);
  psi_set_lastsection(section, 0);
  psi_set_crc(section);
}

}  // namespace

std::uint8_t* add_packet(Bytes& stream, std::uint16_t pid, Counters& counters) {
  stream.resize(stream.size() + TS_SIZE, 0xff);
  std::uint8_t* packet = &stream[stream.size() - TS_SIZE];
  ts_init(packet);
  ts_set_pid(packet, pid);
  ts_set_payload(packet);
  ts_set_cc(packet, pid == kPaddingPid ? 0 : counters[pid]++);
  return packet;
}

void fill_payload(std::uint8_t* packet, Random& random) {
  for (size_t at = TS_HEADER_SIZE; at < TS_SIZE; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = random.next() | 0x1010101010101010ULL;
    std::memcpy(packet + at, &word, sizeof word);
  }
}

bool is_table(const std::uint8_t* packet) {
  const std::uint16_t pid = ts_get_pid(packet);
  return pid == PAT_PID || (pid >= kFirstPmtPid && pid != kPaddingPid);
}

void add_pat(Bytes& stream, Counters& counters, std::uint16_t stream_id, std::uint32_t programs) {
  std::uint8_t* pat = begin_section(add_packet(stream, PAT_PID, counters));
  pat_init(pat);
  pat_set_length(pat, programs * PAT_PROGRAM_SIZE);
  for (std::uint32_t program = 0; program < programs; ++program) {
    std::uint8_t* entry = pat_get_program(pat, program);
    patn_init(entry);
    patn_set_program(entry, program + 1);
    patn_set_pid(entry, kFirstPmtPid + program);
  }
  end_section(pat, stream_id);
}

void add_pmt(Bytes& stream, Counters& counters, std::uint32_t program,
             std::span<const ProgramStream> streams) {
  std::uint8_t* pmt = begin_section(add_packet(stream, kFirstPmtPid + program, counters));
  pmt_init(pmt);
  pmt_set_length(pmt, streams.size() * PMT_ES_SIZE);
  pmt_set_pcrpid(pmt, streams.front().pid);
  pmt_set_desclength(pmt, 0);
  std::uint8_t* entry = pmt + PMT_HEADER_SIZE;
  for (const auto& [type, pid] : streams) {
    pmtn_init(entry);
    pmtn_set_streamtype(entry, type);
    pmtn_set_pid(entry, pid);
    pmtn_set_desclength(entry, 0);
    entry += PMT_ES_SIZE;
  }
  end_section(pmt, program + 1);
}

void scramble(MutableBytes stream) {
  for (size_t at = 0; at < stream.size(); at += TS_SIZE) {
    std::uint8_t* packet = &stream[at];
    if (is_table(packet) || ts_get_pid(packet) == kPaddingPid) continue;
    const MutableBytes payload(ts_payload(packet), packet + TS_SIZE);
    Random cipher(stable_hash(text_of(payload)));
    for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(cipher.next());
    ts_set_scrambling(packet, kEvenKey);
  }
}

}  // namespace lockstep::lab
