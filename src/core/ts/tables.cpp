#include "core/ts/tables.h"

#include <algorithm>

#include "core/base/progress.h"

namespace lockstep::ts {
namespace {

constexpr size_t kSectionHeaderBytes = 8;
constexpr size_t kCrcBytes = 4;
constexpr std::uint8_t kPatTable = 0;
constexpr std::uint8_t kPmtTable = 2;
constexpr std::uint8_t kStuffing = 0xff;
constexpr std::uint32_t kAv1Format = 0x41563031;  // "AV01"
/// Every packet is compared with each program, so a PAT of many sections must not list thousands.
constexpr size_t kMostPrograms = 512;
/// A video is off air when each of the others has had this many pictures since its last.
constexpr std::uint64_t kPicturesToGoOffAir = 120;

std::uint16_t low_bits(ByteView bytes, size_t at, unsigned bits) {
  return big_endian(bytes.subspan(at, 2)) & ((1U << bits) - 1);
}

/// Whether this is a section of that table, and in force now.
bool is_current(ByteView section, std::uint8_t table) {
  return section.size() >= kSectionHeaderBytes + kCrcBytes && section[0] == table &&
         (section[5] & 1U) != 0;
}

ByteView body_of(ByteView section) {
  return section.subspan(kSectionHeaderBytes, section.size() - kSectionHeaderBytes - kCrcBytes);
}

/// Takes a loop of descriptors, with the two bytes of its length, from the front of `rest`.
std::vector<ByteView> take_descriptors(ByteView& rest) {
  ByteView loop = rest.subspan(2, std::min<size_t>(low_bits(rest, 0, 12), rest.size() - 2));
  rest = rest.subspan(2 + loop.size());
  std::vector<ByteView> descriptors;
  for (Progress progress;
       progress.has_left(loop.size(), 2) && loop.size() >= size_t{2} + loop[1];) {
    descriptors.push_back(loop.first(2 + loop[1]));
    loop = loop.subspan(descriptors.back().size());
  }
  return descriptors;
}

template <class Key>
void note_audio(Stream& stream, Key key, std::initializer_list<std::pair<Key, AudioCodec>> known) {
  const auto found = std::ranges::find(known, key, &std::pair<Key, AudioCodec>::first);
  if (found == known.end()) return;
  stream.is_audio = true;
  stream.audio_codec = found->second;
}

void read_descriptor(Stream& stream, std::uint8_t tag, ByteView body) {
  using enum AudioCodec;
  constexpr std::uint8_t kRegistration = 0x05;
  constexpr std::uint8_t kLanguage = 0x0a;
  constexpr std::uint8_t kExtension = 0x7f;
  if (tag == kRegistration && body.size() >= 4 && stream.format == 0) {
    stream.format = big_endian(body.first(4));
    if (!stream.is_audio) {
      note_audio<std::string_view>(stream, text_of(body.first(4)),
                                   {{"AC-3", kAc3},
                                    {"EAC3", kEac3},
                                    {"AC-4", kAc4},
                                    {"BSSD", kSmpte302},
                                    {"Opus", kOpus},
                                    {"DTS1", kDts},
                                    {"DTS2", kDts},
                                    {"DTS3", kDts},
                                    {"DTSH", kDts}});
    }
  }
  if (tag == kLanguage && body.size() >= 4) stream.may_rest = body[3] != 0;
  // These are DVB's. Its descriptor for AAC does not say how that is wrapped, as the type does.
  note_audio<int>(stream, tag, {{0x6a, kAc3}, {0x7a, kEac3}, {0x7b, kDts}});
  if (!stream.is_audio) note_audio<int>(stream, tag, {{0x7c, kAacRaw}});
  if (tag == kExtension && !body.empty()) {
    note_audio<int>(stream, body[0], {{0x0e, kDts}, {0x15, kAc4}, {0x21, kDts}});
  }
}

bool take_pmt(Program& program, Bytes section) {
  if (section == program.pmt) return false;
  const std::optional<ProgramMap> map = ProgramMap::of(section);
  if (!map || map->number != program.number) return false;

  program.pcr_pid = map->pcr_pid;
  program.streams.clear();
  std::ranges::transform(map->entries, std::back_inserter(program.streams), read_stream);
  program.pmt = std::move(section);
  return true;
}

}  // namespace

Stream read_stream(const ProgramMap::Entry& entry) {
  using enum AudioCodec;
  Stream stream{.pid = entry.pid, .type = entry.type};
  note_audio<int>(stream, entry.type,
                  {{0x03, kMpeg},
                   {0x04, kMpeg},
                   {0x0f, kAac},
                   {0x11, kAacLatm},
                   {0x1c, kAacRaw},
                   {0x2d, kMpegH},
                   {0x81, kAc3},
                   {0x87, kEac3}});
  for (const ByteView descriptor : entry.descriptors) {
    read_descriptor(stream, descriptor[0], descriptor.subspan(2));
  }
  return stream;
}

std::uint32_t section_crc(ByteView bytes) {
  static constexpr auto kSteps = [] {
    std::array<std::uint32_t, 256> steps{};
    for (std::uint32_t byte = 0; std::uint32_t& step : steps) {
      step = byte++ << 24U;
      for (int bit = 0; bit < 8; ++bit) step = (step << 1U) ^ ((step >> 31U) * 0x04c11db7U);
    }
    return steps;
  }();
  std::uint32_t crc = 0xffffffff;
  for (const std::uint8_t byte : bytes) crc = (crc << 8U) ^ kSteps.at((crc >> 24U) ^ byte);
  return crc;
}

std::vector<Bytes> SectionReader::add(const Packet& packet) {
  std::vector<Bytes> sections;
  failed_tables_.clear();
  if (!packet.has_payload() || (!partial_.empty() && hash_of(packet.bytes()) == last_hash_)) {
    return sections;
  }
  ByteView ending = packet.payload();
  ByteView starting;
  if (packet.starts_unit() && !ending.empty()) {
    const size_t pointer = std::min<size_t>(ending[0], ending.size() - 1);
    starting = ending.subspan(1 + pointer);
    ending = ending.subspan(1, pointer);
  }
  if (!partial_.empty()) {
    partial_.insert(partial_.end(), ending.begin(), ending.end());
    take_sections(sections);
  }
  if (packet.starts_unit()) {
    partial_.assign(starting.begin(), starting.end());
    take_sections(sections);
  }
  if (!partial_.empty()) last_hash_ = hash_of(packet.bytes());
  return sections;
}

void SectionReader::take_sections(std::vector<Bytes>& sections) {
  for (Progress progress; progress.has_left(partial_.size(), 3) && partial_[0] != kStuffing;) {
    const std::ptrdiff_t size = 3 + low_bits(partial_, 1, 12);
    if (std::ssize(partial_) < size) return;
    Bytes section(partial_.begin(), partial_.begin() + size);
    partial_.erase(partial_.begin(), partial_.begin() + size);
    if (section_crc(section) == 0) {
      sections.push_back(std::move(section));
    } else {
      failed_tables_.push_back(section[0]);
    }
  }
  if (!partial_.empty() && partial_[0] == kStuffing) partial_.clear();
}

std::optional<ByteView> sole_section(const Packet& packet) {
  const ByteView payload = packet.payload();
  if (!packet.starts_unit() || payload.size() < 4 || payload[0] != 0) return std::nullopt;
  const size_t end = 4 + low_bits(payload, 2, 12);
  if (end > payload.size() || (end < payload.size() && payload[end] != kStuffing)) {
    return std::nullopt;
  }
  return payload.subspan(1, end - 1);
}

std::vector<ListedProgram> programs_in(ByteView section) {
  std::vector<ListedProgram> programs;
  if (!is_current(section, kPatTable)) return programs;
  for (ByteView body = body_of(section); body.size() >= 4; body = body.subspan(4)) {
    programs.push_back({low_bits(body, 0, 16), low_bits(body, 2, 13)});
  }
  return programs;
}

std::optional<ProgramMap> ProgramMap::of(ByteView section) {
  if (!is_current(section, kPmtTable) || section[6] != 0 || body_of(section).size() < 4) {
    return std::nullopt;
  }
  ByteView rest = body_of(section).subspan(2);
  ProgramMap map{.number = low_bits(section, 3, 16),
                 .pcr_pid = low_bits(body_of(section), 0, 13),
                 .descriptors = take_descriptors(rest)};
  for (Progress progress; progress.has_left(rest.size(), 5);) {
    Entry& entry = map.entries.emplace_back(Entry{.pid = low_bits(rest, 1, 13), .type = rest[0]});
    rest = rest.subspan(3);
    entry.descriptors = take_descriptors(rest);
  }
  return map;
}

std::string_view name_of(VideoCodec codec) {
  switch (codec) {
    case VideoCodec::kMpeg2:
      return "MPEG-2";
    case VideoCodec::kH264:
      return "H.264";
    case VideoCodec::kHevc:
      return "HEVC";
    case VideoCodec::kAv1:
      return "AV1";
    case VideoCodec::kOther:
      break;
  }
  return "video";
}

std::optional<VideoCodec> Stream::video_codec() const {
  if (format == kAv1Format) return VideoCodec::kAv1;
  switch (type) {
    case 0x01:
    case 0x02:
      return VideoCodec::kMpeg2;
    case 0x1b:
      return VideoCodec::kH264;
    case 0x24:
      return VideoCodec::kHevc;
    case 0x10:  // MPEG-4 part 2
    case 0x21:  // JPEG 2000
    case 0x32:  // JPEG XS
    case 0x33:  // VVC
    case 0xea:  // VC-1
      return VideoCodec::kOther;
    default:
      return std::nullopt;
  }
}

std::optional<Stream> Program::video() const {
  for (const Stream& stream : streams) {
    if (stream.video_codec()) return stream;
  }
  return std::nullopt;
}

bool Tables::read(const Packet& packet) {
  const Pid pid = packet.pid();
  bool changed = false;
  plain_pid_ = pid;
  if (pid == kPatPid) {
    plain_pid_.reset();
    for (Bytes& section : pat_reader_.add(packet)) changed |= take_pat(std::move(section));
    return changed;
  }
  for (size_t i = 0; i < programs_.size(); ++i) {
    if (programs_[i].pmt_pid != pid) continue;
    plain_pid_.reset();
    for (Bytes& section : pmt_readers_[i].add(packet)) {
      changed |= take_pmt(programs_[i], std::move(section));
    }
  }
  return changed || (packet.starts_unit() && programs_.size() > 1 && note_unit_start(pid));
}

bool Tables::note_unit_start(Pid pid) {
  const auto is_its_video = [pid](const Program& program) {
    const std::optional<Stream> video = program.video();
    return video && video->pid == pid;
  };
  if (std::ranges::none_of(programs_, is_its_video)) return false;
  const Program* before = main_program();
  last_picture_[pid] = ++pictures_;
  const std::uint64_t longest = kPicturesToGoOffAir * (last_picture_.size() - 1);
  std::erase_if(last_picture_, [&](const auto& last) { return pictures_ - last.second > longest; });
  return main_program() != before;
}

bool Tables::take_pat(Bytes section) {
  if (!is_current(section, kPatTable) || section[6] > section[7]) return false;
  const std::uint8_t last_section = section[7];
  Bytes& kept = pat_sections_[section[6]];
  if (section == kept) return false;
  kept = std::move(section);
  pat_sections_.erase(pat_sections_.upper_bound(last_section), pat_sections_.end());

  std::vector<Program> listed;
  for (const auto& [index, bytes] : pat_sections_) {
    for (const auto [number, pid] : programs_in(bytes)) {
      if (number == 0 || listed.size() == kMostPrograms) continue;
      const auto known = std::ranges::find(programs_, number, &Program::number);
      const bool is_known = known != programs_.end() && known->pmt_pid == pid;
      listed.push_back(is_known ? *known : Program{.number = number, .pmt_pid = pid});
      listed.back().pat_section = index;
    }
  }
  programs_ = std::move(listed);
  pmt_readers_.assign(programs_.size(), {});
  return true;
}

const Program* Tables::main_program() const {
  const auto rank = [this](const Program& program) {
    if (const std::optional<Stream> video = program.video()) {
      return last_picture_.contains(video->pid) ? 3 : 2;
    }
    return program.pmt.empty() ? 0 : 1;
  };
  const auto best = std::ranges::max_element(programs_, {}, rank);
  return best != programs_.end() && rank(*best) > 0 ? &*best : nullptr;
}

void append_section(Bytes& out, Pid pid, unsigned& counter, ByteView section, ByteView adaptation) {
  for (bool first = true; !section.empty(); first = false) {
    const size_t end = out.size() + kPacketBytes;
    out.push_back(kSyncByte);
    out.push_back((first ? 0x40U : 0U) | (pid >> 8U));
    out.push_back(pid & 0xffU);
    const bool adapts = first && !adaptation.empty();
    out.push_back((adapts ? 0x30U : 0x10U) | (counter++ & 0x0fU));
    if (adapts) {
      out.push_back(adaptation.size());
      out.insert(out.end(), adaptation.begin(), adaptation.end());
    }
    if (first) out.push_back(0);
    const ByteView piece = section.first(std::min(section.size(), end - out.size()));
    out.insert(out.end(), piece.begin(), piece.end());
    out.resize(end, kStuffing);
    section = section.subspan(piece.size());
  }
}

}  // namespace lockstep::ts
