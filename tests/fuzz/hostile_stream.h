#pragma once

// A transport stream that is wrong in any way that the fuzzer's input directs, but keeps its
// framing: whole packets with their sync bytes, sections with their CRCs, and start codes. Random
// edits break those first, and then reach only the code that throws junk away.

#include <array>

#include "core/ts/test_stream.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {

inline Bytes take_bytes(Reader& script, size_t most) {
  const size_t size = script.take<std::uint16_t>() % (most + 1);
  const ByteView bytes = script.raw(std::min(size, script.rest().size()));
  return {bytes.begin(), bytes.end()};
}

inline void append_number(Bytes& out, std::uint64_t value, unsigned size) {
  while (size-- > 0) out.push_back(value >> (8 * size));
}

/// Mostly one that the stream carries.
inline ts::Pid take_pid(Reader& script) {
  using ts::TestStream;
  constexpr std::array<ts::Pid, 10> kPids{ts::kPatPid,
                                          0x100,
                                          0x100,
                                          TestStream::kAudioPid,
                                          TestStream::kPmtPid,
                                          TestStream::kPrivatePid,
                                          0x50,
                                          0x43,
                                          1,
                                          ts::kNullPid};
  const size_t choice = script.take<std::uint8_t>() % (kPids.size() + 1);
  return choice < kPids.size() ? kPids.at(choice) : script.take<std::uint16_t>() & ts::kNullPid;
}

/// Units of a video's elementary stream, each with a start code and a type that we read.
inline Bytes take_video_units(Reader& script) {
  constexpr std::array<std::uint8_t, 16> kTypes{0x67, 0x68, 0x65, 0x41, 0x06, 0x09, 0x40, 0x42,
                                                0x44, 0x26, 0x02, 0x4e, 0xb3, 0xb5, 0x00, 0x0a};
  Bytes units;
  for (int count = 1 + (script.take<std::uint8_t>() % 4); count > 0; --count) {
    append_number(units, 0x100U | pick(script, kTypes), 4);
    Writer(units).raw(take_bytes(script, 120));
  }
  return units;
}

/// A loop of descriptors, with its length.
inline void append_descriptors(Reader& script, Bytes& out) {
  constexpr std::array<std::uint8_t, 8> kTags{0x02, 0x05, 0x0a, 0x6a, 0x7a, 0x7c, 0x7f, 0x80};
  constexpr std::array<std::string_view, 5> kFormats{"", "CUEI", "AV01", "AC-3", "Opus"};
  Bytes loop;
  for (int count = script.take<std::uint8_t>() % 3; count > 0; --count) {
    const std::string body =
        std::string(pick(script, kFormats)) + std::string(text_of(take_bytes(script, 24)));
    loop.insert(loop.end(), {pick(script, kTags), static_cast<std::uint8_t>(body.size())});
    Writer(loop).raw(bytes_of(body));
  }
  append_number(out, loop.size(), 2);
  Writer(out).raw(loop);
}

/// A PAT, a PMT or an SCTE 35 cue, whose length and CRC are right whatever else is not.
inline Bytes take_section(Reader& script, std::uint8_t table) {
  constexpr std::array<std::uint8_t, 10> kStreamTypes{0x1b, 0x24, 0x02, 0x06, 0x0f,
                                                      0x03, 0x81, 0x86, 0x11, 0x32};
  const auto few = [&script] { return script.take<std::uint8_t>() % 5U; };
  Bytes section{table, 0xb0, 0};
  if (table == 0xfc) {
    const Bytes command = take_bytes(script, 30);
    section.resize(11);
    append_number(section, few() == 0 ? 0xfff : command.size(), 2);
    section.push_back(3 + few());
    Writer(section).raw(command);
    append_descriptors(script, section);
  } else {
    append_number(section, few(), 2);
    append_number(section, 0xc1'0000U | (few() == 0 ? (few() << 8U) | few() : 0), 3);
  }
  if (table == 2) {
    append_number(section, take_pid(script), 2);
    append_descriptors(script, section);
  }
  for (unsigned entries = table == 0xfc ? 0 : few(); entries > 0; --entries) {
    append_number(section, table == 0 ? few() : pick(script, kStreamTypes), table == 0 ? 2 : 1);
    append_number(section, take_pid(script), 2);
    if (table == 2) append_descriptors(script, section);
  }
  if (few() == 0) mutate(script, section);
  section.resize(std::max<size_t>(section.size(), 3));
  section[1] = 0xb0U | ((section.size() + 1) >> 8U);
  section[2] = section.size() + 1;
  append_number(section, ts::section_crc(section), 4);
  return section;
}

/// Changes one of these whole packets, and leaves its sync byte.
inline void damage_packet(Reader& script, MutableBytes packets) {
  const size_t count = packets.size() / ts::kPacketBytes;
  if (count == 0) return;
  const MutableBytes from = packets.subspan(script.take<std::uint8_t>() % count * ts::kPacketBytes);
  const auto put_pid = [&script](MutableBytes header) {
    const ts::Pid pid = take_pid(script);
    header[1] = (header[1] & 0xe0U) | (pid >> 8U);
    header[2] = pid;
  };
  const auto how = script.take<std::uint8_t>();
  if (how % 8 == 0) put_pid(from);
  if (how % 8 == 1) from[1] ^= 0x40U;
  // Scrambling, an adaptation field, a payload and the counter.
  if (how % 8 == 2) from[3] ^= script.take<std::uint8_t>();
  // The adaptation field, or a PES header with its length and stamps.
  if (how % 8 > 2 && how % 8 < 7)
    from[4 + (script.take<std::uint8_t>() % 28)] ^= script.take<std::uint8_t>();
  if (how % 8 == 7) {
    // Its payload seems to hold the starts of other packets.
    const size_t at = 4 + (script.take<std::uint8_t>() % 180);
    std::ranges::copy(Bytes{ts::kSyncByte, 0, 0, 0x10}, &from[at]);
    put_pid(from.subspan(at));
    for (size_t next = at, more = script.take<std::uint8_t>() % 6;
         more > 0 && (next += ts::kPacketBytes) < from.size(); --more)
      from[next] = ts::kSyncByte;
  }
  if (how >= 192) from[1] |= 0x80U;
}

class HostileStream {
 public:
  explicit HostileStream(Reader& script) : script_(script), stream_(take_shape(script)) {}

  /// Whole packets: about a frame's worth.
  Bytes next() {
    const auto action = script_.take<std::uint8_t>() % 32;
    if (action == 0) stream_.shape.first_dts = script_.take<std::uint64_t>() % ts::kTickWrap;
    if (action == 1) stream_.shape.first_dts += script_.take<std::uint8_t>() * 270'000;
    if (action == 2) stream_ = ts::TestStream(take_shape(script_));
    if (action == 3) return noise();
    Bytes packets = action == 4 || action == 5 ? stream_.next_video_pes(take_video_units(script_))
                                               : stream_.next_frame();
    if (action >= 6 && action < 9) {
      const auto table = std::array<std::uint8_t, 3>{0, 2, 0xfc}.at(action - 6);
      const auto usual =
          std::array{ts::kPatPid, ts::TestStream::kPmtPid, ts::TestStream::kPrivatePid};
      const ts::Pid pid =
          script_.take<std::uint8_t>() < 200 ? usual.at(action - 6) : take_pid(script_);
      ts::append_section(packets, pid, counter_, take_section(script_, table));
    }
    for (int edits = action >= 20 ? 1 + (action % 3) : 0; edits > 0; --edits)
      damage_packet(script_, packets);
    return packets;
  }

 private:
  static ts::TestStreamShape take_shape(Reader& script) {
    const auto flags = script.take<std::uint8_t>();
    const auto has = [flags](unsigned bit) { return ((flags >> bit) & 1U) != 0; };
    const bool lacks_video = has(0) && has(1);
    return {.video_type = pick(script, std::array<std::uint8_t, 4>{0x1b, 0x24, 0x02, 0x06}),
            .video_pid = lacks_video ? ts::kNullPid : ts::Pid{0x100},
            .pcr_pid = lacks_video || has(2) ? ts::TestStream::kAudioPid : ts::Pid{0x100},
            .frame_ticks = ts::kTicksPerSecond / pick(script, std::array{60, 25, 120, 2}),
            .picture_bytes = 500,
            .keyframe_bytes = 1500,
            .keyframe_every = 8,
            .mux_bps = has(3) && has(4) ? std::optional(1e6) : std::nullopt,
            .several_programs = has(5),
            .has_headers = has(6),
            .states_pes_length = has(7)};
  }

  /// As from a satellite receiver in rain, with or without the error flag.
  Bytes noise() {
    Random random(script_.take<std::uint16_t>());
    const bool is_flagged = random.chance(0.5);
    Bytes packets(ts::kPacketBytes * (1 + script_.take<std::uint8_t>()));
    for (std::uint8_t& byte : packets) byte = random.chance(0.02) ? ts::kSyncByte : random.next();
    for (size_t at = 0; at < packets.size(); at += ts::kPacketBytes) {
      packets[at] = ts::kSyncByte;
      if (is_flagged) packets[at + 1] |= 0x80U;
    }
    return packets;
  }

  Reader& script_;
  ts::TestStream stream_;
  unsigned counter_ = 0;
};

}  // namespace lockstep::fuzz
