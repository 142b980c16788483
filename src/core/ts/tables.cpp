#include "core/ts/tables.h"

#include <algorithm>

namespace lockstep::ts {
namespace {

constexpr size_t kSectionHeaderBytes = 8;
constexpr size_t kCrcBytes = 4;
constexpr std::uint8_t kPatTable = 0;
constexpr std::uint8_t kPmtTable = 2;
constexpr std::uint8_t kStuffing = 0xff;
constexpr std::uint32_t kAv1Format = 0x41563031;  // "AV01"
/// A video is off air when each of the others has had this many pictures since its last.
constexpr std::uint64_t kPicturesToGoOffAir = 120;

std::uint16_t low_bits(ByteView bytes, size_t at, unsigned bits) {
  return big_endian(bytes.subspan(at, 2)) & ((1U << bits) - 1);
}

/// Whether this is the first section of that table, and in force now.
bool is_current(ByteView section, std::uint8_t table) {
  return section.size() >= kSectionHeaderBytes + kCrcBytes && section[0] == table &&
         (section[5] & 1U) != 0 && section[6] == 0;
}

ByteView body_of(ByteView section) {
  return section.subspan(kSectionHeaderBytes, section.size() - kSectionHeaderBytes - kCrcBytes);
}

void read_descriptor(Stream& stream, std::uint8_t tag, ByteView body) {
  constexpr std::uint8_t kRegistration = 0x05;
  constexpr std::uint8_t kLanguage = 0x0a;
  constexpr std::uint8_t kExtension = 0x7f;
  // DVB's for AC-3, E-AC-3, DTS and AAC, and in an extension for DTS-HD, AC-4 and DTS-UHD.
  constexpr std::array<std::uint8_t, 4> kAudioTags{0x6a, 0x7a, 0x7b, 0x7c};
  constexpr std::array<std::uint8_t, 3> kAudioExtensions{0x0e, 0x15, 0x21};
  constexpr std::array<std::string_view, 9> kAudioFormats{"AC-3", "EAC3", "AC-4", "BSSD", "Opus",
                                                          "DTS1", "DTS2", "DTS3", "DTSH"};
  if (tag == kRegistration && body.size() >= 4 && stream.format == 0) {
    stream.format = big_endian(body.first(4));
    stream.is_audio |= std::ranges::count(kAudioFormats, text_of(body.first(4))) > 0;
  }
  if (tag == kLanguage && body.size() >= 4) stream.may_rest = body[3] != 0;
  stream.is_audio |=
      std::ranges::count(kAudioTags, tag) > 0 ||
      (tag == kExtension && !body.empty() && std::ranges::count(kAudioExtensions, body[0]) > 0);
}

Stream read_stream(Pid pid, std::uint8_t type, ByteView descriptors) {
  // MPEG-1, MPEG-2, AAC in three wrappings, MPEG-H, and ATSC's AC-3 and E-AC-3.
  constexpr std::array<std::uint8_t, 8> kAudioTypes{0x03, 0x04, 0x0f, 0x11, 0x1c, 0x2d, 0x81, 0x87};
  Stream stream{.pid = pid, .type = type, .is_audio = std::ranges::count(kAudioTypes, type) > 0};
  while (descriptors.size() >= 2) {
    const size_t size = std::min<size_t>(descriptors[1], descriptors.size() - 2);
    read_descriptor(stream, descriptors[0], descriptors.subspan(2, size));
    descriptors = descriptors.subspan(2 + size);
  }
  return stream;
}

bool take_pmt(Program& program, Bytes section) {
  if (!is_current(section, kPmtTable) || section == program.pmt) return false;
  const ByteView body = body_of(section);
  if (low_bits(section, 3, 16) != program.number || body.size() < 4) return false;

  program.pcr_pid = low_bits(body, 0, 13);
  program.streams.clear();
  for (size_t at = 4 + low_bits(body, 2, 12); at + 5 <= body.size();
       at += 5 + low_bits(body, at + 3, 12)) {
    const ByteView rest = body.subspan(at + 5);
    const size_t described = std::min<size_t>(rest.size(), low_bits(body, at + 3, 12));
    program.streams.push_back(
        read_stream(low_bits(body, at + 1, 13), body[at], rest.first(described)));
  }
  program.pmt = std::move(section);
  return true;
}

}  // namespace

std::uint32_t section_crc(ByteView bytes) {
  std::uint32_t crc = 0xffffffff;
  for (const std::uint8_t byte : bytes) {
    crc ^= std::uint32_t{byte} << 24U;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1U) ^ ((crc >> 31U) * 0x04c11db7U);
  }
  return crc;
}

std::vector<Bytes> SectionReader::add(const Packet& packet) {
  std::vector<Bytes> sections;
  failed_tables_.clear();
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
  return sections;
}

void SectionReader::take_sections(std::vector<Bytes>& sections) {
  while (partial_.size() >= 3 && partial_[0] != kStuffing) {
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

bool Tables::add(const Packet& packet) {
  const Pid pid = packet.pid();
  bool changed = false;
  if (pid == kPatPid) {
    for (Bytes& section : pat_reader_.add(packet)) changed |= take_pat(std::move(section));
    return changed;
  }
  for (size_t i = 0; i < programs_.size(); ++i) {
    if (programs_[i].pmt_pid != pid) continue;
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
  if (!is_current(section, kPatTable) || section == pat_) return false;
  pat_ = std::move(section);

  std::vector<Program> listed;
  for (ByteView body = body_of(pat_); body.size() >= 4; body = body.subspan(4)) {
    const Program entry{.number = low_bits(body, 0, 16), .pmt_pid = low_bits(body, 2, 13)};
    if (entry.number == 0) continue;  // Points to the network's table, not to a program.
    const auto known = std::ranges::find(programs_, entry.number, &Program::number);
    listed.push_back(known != programs_.end() && known->pmt_pid == entry.pmt_pid ? *known : entry);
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

void append_section(Bytes& out, Pid pid, unsigned& counter, ByteView section) {
  for (bool first = true; !section.empty(); first = false) {
    const size_t end = out.size() + kPacketBytes;
    out.push_back(kSyncByte);
    out.push_back((first ? 0x40U : 0U) | (pid >> 8U));
    out.push_back(pid & 0xffU);
    out.push_back(0x10U | (counter++ & 0x0fU));
    if (first) out.push_back(0);
    const ByteView piece = section.first(std::min(section.size(), end - out.size()));
    out.insert(out.end(), piece.begin(), piece.end());
    out.resize(end, kStuffing);
    section = section.subspan(piece.size());
  }
}

}  // namespace lockstep::ts
