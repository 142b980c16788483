#pragma once

// Writes the transport packets of the lab's streams.

#include <cstdint>
#include <map>
#include <span>

#include "core/base/bytes.h"
#include "core/base/random.h"

namespace lockstep::lab {

inline constexpr size_t kTsBytes = 188;
inline constexpr std::uint16_t kFirstPmtPid = 0x1000;
inline constexpr std::uint16_t kPaddingPid = 0x1fff;
inline constexpr std::uint64_t kStampModulus = std::uint64_t{1} << 33U;

/// Programs are counted from 0.
constexpr std::uint16_t video_pid_of(std::uint32_t program) { return 0x100 * (program + 1); }
inline constexpr std::uint16_t kSoundPid = 0x101;

/// The next continuity counter of each PID.
using Counters = std::map<std::uint16_t, std::uint8_t>;

/// Appends a packet whose payload is all stuffing, and returns it.
std::uint8_t* add_packet(Bytes& stream, std::uint16_t pid, Counters& counters);
/// Random bytes with no zero among them, and so no start code.
void fill_payload(std::uint8_t* packet, Random& random);
/// Whether it is a PAT or a PMT.
bool is_table(const std::uint8_t* packet);

struct ProgramStream {
  std::uint8_t type = 0;
  std::uint16_t pid = 0;
};

void add_pat(Bytes& stream, Counters& counters, std::uint16_t stream_id, std::uint32_t programs);
/// The first of `streams` carries the PCR.
void add_pmt(Bytes& stream, Counters& counters, std::uint32_t program,
             std::span<const ProgramStream> streams);

/// As with a fixed key, equal payloads stay equal. Tables and null packets stay clear.
void scramble(MutableBytes stream);

}  // namespace lockstep::lab
