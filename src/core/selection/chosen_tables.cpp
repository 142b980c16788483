#include "core/selection/chosen_tables.h"

#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>

#include "core/base/codec.h"
#include "core/ts/splice_cue.h"

// biTStream checks no lengths. So the encoder's tables are read by ts::ProgramMap, which does, and
// biTStream writes only into room that has been made here.

namespace lockstep {
namespace {

constexpr std::uint8_t kAccessTag = 0x09;
constexpr std::uint8_t kLanguageTag = 0x0a;
constexpr size_t kLanguageEntryBytes = 4;

bool is_text_or_cues(const ts::ProgramMap::Entry& entry) {
  // Teletext in two forms, and DVB's subtitles.
  return entry.type == ts::kScte35Type || std::ranges::any_of(entry.descriptors, [](ByteView one) {
           return one[0] == 0x46 || one[0] == 0x56 || one[0] == 0x59;
         });
}

ChosenProgram begin_program(ts::Pid pcr_pid) {
  ChosenProgram chosen{.pmt = Bytes(PMT_HEADER_SIZE), .pcr_pid = pcr_pid};
  pmt_init(chosen.pmt.data());
  pmt_set_pcrpid(chosen.pmt.data(), pcr_pid);
  return chosen;
}

/// Returns their length.
std::uint16_t add_descriptors(ChosenProgram& chosen, const std::vector<ByteView>& descriptors) {
  const size_t before = chosen.pmt.size();
  for (const ByteView descriptor : descriptors) {
    Writer(chosen.pmt).raw(descriptor);
    if (descriptor[0] == kAccessTag && descriptor.size() >= 6)
      chosen.kept.push_back(ts::big_endian(descriptor.subspan(4, 2)) & ts::kNullPid);
  }
  return chosen.pmt.size() - before;
}

void add_stream(ChosenProgram& chosen, const ts::ProgramMap::Entry& entry) {
  const size_t at = chosen.pmt.size();
  chosen.pmt.resize(at + PMT_ES_SIZE);
  const std::uint16_t length = add_descriptors(chosen, entry.descriptors);
  std::uint8_t* const stream = &chosen.pmt[at];
  pmtn_init(stream);
  pmtn_set_streamtype(stream, entry.type);
  pmtn_set_pid(stream, entry.pid);
  pmtn_set_desclength(stream, length);
  chosen.kept.push_back(entry.pid);
}

void finish_like(Bytes& section, ByteView original) {
  section.resize(section.size() + PSI_CRC_SIZE);
  psi_set_length(section.data(), section.size() - PSI_HEADER_SIZE);
  psi_set_tableidext(section.data(), psi_get_tableidext(original.data()));
  psi_set_version(section.data(), psi_get_version(original.data()));
  psi_set_current(section.data());
  psi_set_crc(section.data());
}

}  // namespace

std::vector<std::string> languages_of(const ts::ProgramMap::Entry& entry) {
  const ts::Stream stream = ts::read_stream(entry);
  if (!stream.is_audio && (stream.video_codec() || is_text_or_cues(entry))) return {};
  std::vector<std::string> languages;
  for (const ByteView descriptor : entry.descriptors) {
    if (descriptor[0] != kLanguageTag) continue;
    for (size_t at = 2; at + 3 <= descriptor.size(); at += kLanguageEntryBytes)
      languages.push_back(language_code(text_of(descriptor.subspan(at, 3))).value_or("und"));
  }
  if (languages.empty() && stream.is_audio) languages.emplace_back("und");
  return languages;
}

std::optional<ChosenProgram> ChosenProgram::of(ByteView section, const TrackSelection& selection) {
  const std::optional<ts::ProgramMap> map = ts::ProgramMap::of(section);
  if (!map) return std::nullopt;
  ChosenProgram chosen = begin_program(map->pcr_pid);
  const std::uint16_t length = add_descriptors(chosen, map->descriptors);
  pmt_set_desclength(chosen.pmt.data(), length);

  const auto is_chosen = [&](const std::string& language) {
    return selection.audio.empty() || std::ranges::count(selection.audio, language) > 0;
  };
  for (const ts::ProgramMap::Entry& entry : map->entries) {
    const std::vector<std::string> languages = languages_of(entry);
    if (!std::ranges::all_of(languages, is_chosen)) {
      chosen.left_out.push_back(entry.pid);
      continue;
    }
    add_stream(chosen, entry);
    chosen.languages.insert(chosen.languages.end(), languages.begin(), languages.end());
  }
  finish_like(chosen.pmt, section);
  return chosen;
}

Bytes pmt_of_one_stream(ByteView section, ts::Pid pcr_pid, const ts::ProgramMap::Entry& entry) {
  ChosenProgram chosen = begin_program(pcr_pid);
  add_stream(chosen, entry);
  finish_like(chosen.pmt, section);
  return chosen.pmt;
}

Bytes chosen_pat(ByteView section, std::optional<ts::ListedProgram> program) {
  Bytes pat(PAT_HEADER_SIZE + (program ? PAT_PROGRAM_SIZE : 0));
  pat_init(pat.data());
  if (program) {
    std::uint8_t* const entry = &pat[PAT_HEADER_SIZE];
    patn_init(entry);
    patn_set_program(entry, program->number);
    patn_set_pid(entry, program->pid);
  }
  finish_like(pat, section);
  return pat;
}

}  // namespace lockstep
