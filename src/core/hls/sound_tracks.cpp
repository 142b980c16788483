#include "core/hls/sound_tracks.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/codec.h"
#include "core/selection/chosen_tables.h"
#include "core/selection/table_pid.h"

namespace lockstep {
namespace {

constexpr size_t kMostTracks = 16;
constexpr size_t kRoomInPacket = ts::kPacketBytes - 5;

/// Whether the PMT in `packet` names another language for the track's PID.
bool gives_pid_away(const ts::Packet& packet, const SoundTrack& track) {
  for (const Bytes& section : ts::SectionReader().add(packet)) {
    const ts::ProgramMap map = ts::ProgramMap::of(section).value_or(ts::ProgramMap{});
    const auto entry = std::ranges::find(map.entries, track.pid, &ts::ProgramMap::Entry::pid);
    if (entry == map.entries.end()) continue;
    // A PMT that was cut down to one packet may name no language.
    const std::vector<std::string> languages = languages_of(*entry);
    if (!languages.empty() && languages.front() != "und" && languages.front() != track.language)
      return true;
  }
  return false;
}

}  // namespace

std::optional<ts::Stream> usual_sound_of(const ts::Program& program) {
  const auto rank = [](const ts::Stream& stream) {
    using enum ts::AudioCodec;
    if (!stream.is_audio) return 0;
    if (stream.audio_codec == kAac || stream.audio_codec == kMpeg) return 3;
    return stream.audio_codec == kAc3 ? 2 : 1;
  };
  const auto best = std::ranges::max_element(program.streams, {}, rank);
  return best != program.streams.end() && best->is_audio ? std::optional(*best) : std::nullopt;
}

std::vector<SoundTrack> sound_tracks_of(const ts::Tables& tables) {
  const ts::Program* program = tables.main_program();
  const std::optional<ts::Stream> usual =
      program != nullptr ? usual_sound_of(*program) : std::nullopt;
  if (!usual) return {};
  const ts::ProgramMap map = ts::ProgramMap::of(program->pmt).value_or(ts::ProgramMap{});
  const Bytes pat =
      chosen_pat(tables.pat_of(*program), ts::ListedProgram{program->number, program->pmt_pid});
  std::vector<SoundTrack> tracks;
  for (const ts::ProgramMap::Entry& entry : map.entries) {
    const ts::Stream stream = ts::read_stream(entry);
    if (!stream.is_audio || stream.audio_codec != usual->audio_codec ||
        tracks.size() == kMostTracks)
      continue;
    const std::string language = languages_of(entry).front();
    const auto earlier = std::ranges::count(tracks, language, &SoundTrack::language);
    const Bytes pmt = pmt_of_one_stream(program->pmt, map.pcr_pid, entry);
    if (pmt.size() > kRoomInPacket && !tracks.empty()) continue;
    tracks.push_back({earlier == 0 ? language : fmt::format("{}-{}", language, earlier + 1),
                      language, entry.pid, program->pmt_pid, map.pcr_pid, pat, pmt});
  }
  if (tracks.size() < 2) tracks.clear();
  return tracks;
}

Bytes SoundCutter::cut(ByteView part, const SoundTrack& track) {
  size_t pmts_left = 0;
  ts::for_each_packet(part, [&](const ts::Packet& packet) {
    if (packet.pid() == track.pmt_pid && packet.has_payload()) ++pmts_left;
  });
  Bytes out;
  ts::for_each_packet(part, [&](const ts::Packet& packet) {
    const ts::Pid pid = packet.pid();
    if ((pid == ts::kPatPid || pid == track.pmt_pid) && packet.has_payload()) {
      if (pid == track.pmt_pid) {
        // An opening flags a table that changes in its keyframe, and holds only from there on.
        const bool holds_later = --pmts_left > 0 && packet.discontinuity();
        has_lost_pid_ = holds_later || gives_pid_away(packet, track);
      }
      unsigned counter = packet.counter();
      ts::append_section(out, pid, counter, pid == ts::kPatPid ? track.pat : track.pmt);
    } else if (pid == track.pid && !has_lost_pid_) {
      Writer(out).raw(packet.bytes());
    } else if (pid == track.pcr_pid && packet.pcr()) {
      append_clock_of(packet, out);
    }
  });
  if (out.empty()) append_null(out);
  return out;
}

}  // namespace lockstep
