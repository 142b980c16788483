#pragma once

// The PAT and PMTs, read only to learn which PID is the video and to repeat them for viewers who
// join. Sections are compared whole, since muxers change them without raising their version.

#include <map>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// The CRC that ends a table section. It is zero over a whole, undamaged section.
std::uint32_t section_crc(ByteView bytes);

/// Joins one PID's packets into table sections.
class SectionReader {
 public:
  /// The sections that end in this packet and pass their CRC.
  std::vector<Bytes> add(const Packet& packet);
  /// The table ids of the others that ended in that packet. Some tables have no CRC.
  [[nodiscard]] const Bytes& failed_tables() const { return failed_tables_; }

 private:
  void take_sections(std::vector<Bytes>& sections);

  Bytes partial_;
  /// Of the last packet that left a section unfinished. A muxer may send any packet twice.
  size_t last_hash_ = 0;
  Bytes failed_tables_;
};

/// The section in `packet`, if it holds one whole section and nothing else. Its CRC is not checked.
std::optional<ByteView> sole_section(const Packet& packet);

/// A PAT's entry. The number 0 points to the network's table, not to a program.
struct ListedProgram {
  std::uint16_t number = 0;
  Pid pid = 0;
};
/// Empty unless `section` is part of a PAT that is in force.
std::vector<ListedProgram> programs_in(ByteView section);

/// A PMT section, taken apart. It views the section.
struct ProgramMap {
  struct Entry {
    Pid pid = 0;
    std::uint8_t type = 0;
    /// Each is whole, with its tag and length.
    std::vector<ByteView> descriptors;
  };

  /// Nothing unless `section` is a PMT that is in force.
  static std::optional<ProgramMap> of(ByteView section);

  std::uint16_t number = 0;
  Pid pcr_pid = kNullPid;
  std::vector<ByteView> descriptors;
  std::vector<Entry> entries;
};

enum class VideoCodec : std::uint8_t { kMpeg2, kH264, kHevc, kAv1, kOther };

enum class AudioCodec : std::uint8_t {
  kMpeg,
  kAac,
  kAacLatm,
  kAacRaw,
  kMpegH,
  kAc3,
  kEac3,
  kAc4,
  kDts,
  kOpus,
  kSmpte302,
};

std::string_view name_of(VideoCodec codec);

struct Stream {
  Pid pid = 0;
  std::uint8_t type = 0;
  /// The four letters of its registration descriptor, which name a format that has no type.
  std::uint32_t format = 0;
  /// Its type, format or descriptors say so.
  bool is_audio = false;
  /// Sound for a purpose, such as to describe the picture, which is sent only at times.
  bool may_rest = false;
  /// Only if it is audio.
  AudioCodec audio_codec{};

  /// Nothing for a stream that is not video.
  [[nodiscard]] std::optional<VideoCodec> video_codec() const;
  /// A change in how it is described does not make it another stream.
  bool operator==(const Stream& other) const {
    return pid == other.pid && type == other.type && format == other.format;
  }
};

Stream read_stream(const ProgramMap::Entry& entry);

struct Program {
  std::uint16_t number = 0;
  Pid pmt_pid = 0;
  std::uint8_t pat_section = 0;
  /// The whole PMT section. It is empty, and the rest unknown, until one has arrived.
  Bytes pmt;
  Pid pcr_pid = kNullPid;
  std::vector<Stream> streams;

  /// Its first video stream.
  [[nodiscard]] std::optional<Stream> video() const;
};

/// Follows a stream's PAT and PMTs, by their content: a restarted encoder reuses version numbers.
class Tables {
 public:
  /// Takes any packet. Returns whether a table or the main program changed.
  bool add(const Packet& packet) {
    return (packet.pid() != plain_pid_ || packet.starts_unit()) && read(packet);
  }
  /// That video was on air just now, so another that shows first does not take its place.
  void assume_on_air(Pid video) { last_picture_[video] = pictures_; }

  /// The section of the PAT that lists `program`, which is one of programs().
  [[nodiscard]] const Bytes& pat_of(const Program& program) const {
    return pat_sections_.at(program.pat_section);
  }
  /// In the PAT's order.
  [[nodiscard]] const std::vector<Program>& programs() const { return programs_; }
  /// The first program whose video is on air, or else the first with video, or else the first whose
  /// PMT has arrived, or else null. A PAT may list programs that the stream does not carry.
  [[nodiscard]] const Program* main_program() const;

 private:
  bool read(const Packet& packet);
  bool take_pat(Bytes section);
  /// Returns whether that changes the main program.
  bool note_unit_start(Pid pid);

  /// That of the last packet, unless it carries a table.
  std::optional<Pid> plain_pid_;
  SectionReader pat_reader_;
  std::map<std::uint8_t, Bytes> pat_sections_;
  std::vector<Program> programs_;
  /// One for each of programs_.
  std::vector<SectionReader> pmt_readers_;
  /// How many pictures all programs have had, and what that count was at each video's last. Silence
  /// is measured in pictures so that every node finds it at the same packet.
  std::uint64_t pictures_ = 0;
  std::map<Pid, std::uint64_t> last_picture_;
};

/// Appends `section` to `out` as packets of `pid`, and steps `counter` past them. `adaptation` is
/// the first packet's adaptation field, from its flags on.
void append_section(Bytes& out, Pid pid, unsigned& counter, ByteView section,
                    ByteView adaptation = {});

}  // namespace lockstep::ts
