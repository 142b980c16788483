#include "core/hls/cues.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/utc_text.h"
#include "core/ts/splice_cue.h"

namespace lockstep {
namespace {

/// An encoder that sends nothing but cues must not swell the playlist.
constexpr size_t kMostCuesInSegment = 8;
constexpr size_t kCrcBytes = 4;

std::string_view attribute_for(ts::SpliceCue::Turn turn) {
  if (turn == ts::SpliceCue::Turn::kOut) return "SCTE35-OUT";
  return turn == ts::SpliceCue::Turn::kIn ? "SCTE35-IN" : "SCTE35-CMD";
}

Milliseconds to_milliseconds(ts::Ticks ticks) {
  return std::chrono::round<Milliseconds>(ts::to_duration(ticks));
}

}  // namespace

void CueReader::add(const Frame& frame, const Marks& marks, Segment& segment) {
  if (!frame.opening.empty()) read_opening(frame.opening);
  follow_segment(marks);
  if (readers_.empty() && !awaits_first_pts_) return;
  std::vector<Bytes> sections;
  ts::for_each_packet(frame.bytes, [&](const ts::Packet& packet) {
    if (const auto reader = readers_.find(packet.pid()); reader != readers_.end())
      std::ranges::move(reader->second.add(packet), std::back_inserter(sections));
    if (!awaits_first_pts_ || packet.pid() != timed_pid_ || !packet.starts_unit()) return;
    first_pts_ = ts::pes_start(packet).value_or(ts::PesStart{}).pts;
    awaits_first_pts_ = false;
  });
  for (const Bytes& section : sections) add_cue(section, marks, segment);
}

void CueReader::read_opening(ByteView opening) {
  ts::Tables tables;
  ts::for_each_packet(opening, [&](const ts::Packet& packet) { tables.add(packet); });
  const ts::Program* program = tables.main_program();
  if (program == nullptr) return;
  std::map<ts::Pid, ts::SectionReader> known = std::exchange(readers_, {});
  for (const ts::Stream& stream : program->streams) {
    if (stream.type == ts::kScte35Type)
      readers_.try_emplace(stream.pid, std::move(known[stream.pid]));
  }
  const auto sound = std::ranges::find(program->streams, true, &ts::Stream::is_audio);
  const ts::Stream otherwise = sound != program->streams.end() ? *sound : ts::Stream{ts::kNullPid};
  timed_pid_ = program->video().value_or(otherwise).pid;
}

void CueReader::follow_segment(const Marks& marks) {
  const std::optional<Marks> last = std::exchange(last_, marks);
  if (last && last->segment == marks.segment && last->tag == marks.tag) return;
  // This stands if the edge has missed the segment's first picture.
  const bool runs_on = first_pts_ && last && last->segment + 1 == marks.segment &&
                       last->discontinuities == marks.discontinuities;
  first_pts_ =
      runs_on
          ? std::optional(first_pts_.value_or(0) + (ts::Ticks{marks.previous.length.count()} * 300))
          : std::nullopt;
  awaits_first_pts_ = marks.opens_segment() && timed_pid_ != ts::kNullPid;
}

void CueReader::add_cue(ByteView section, const Marks& marks, Segment& segment) const {
  const std::optional<ts::SpliceCue> cue = ts::read_splice_cue(section);
  // A splice at the wrong time is worse than none.
  if (!cue || cue->is_cut_short || (cue->pts && !first_pts_)) return;
  const std::string id =
      fmt::format("{}-{:08x}", segment.number, ts::big_endian(section.last(kCrcBytes)));
  if (segment.cues.size() == kMostCuesInSegment ||
      std::ranges::count(segment.cues, id, &DateRange::id) > 0)
    return;
  const Milliseconds start =
      segment.date + (cue->pts
                          ? to_milliseconds(ts::ticks_between(first_pts_.value_or(0), *cue->pts))
                          : std::chrono::round<Milliseconds>(marks.position));
  const Milliseconds length = to_milliseconds(cue->length.value_or(0));
  segment.cues.push_back(
      {.id = id,
       .part = marks.part(),
       .ends = start + length,
       .tag = fmt::format(
           "#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"{}\"{},{}=0x{:02X}\n", id,
           utc_text(UtcTime{start}),
           cue->length ? fmt::format(",PLANNED-DURATION={:.3f}", to_seconds(length)) : "",
           attribute_for(cue->turn), fmt::join(section, ""))});
}

}  // namespace lockstep
