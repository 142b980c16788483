#include "core/hls/packager.h"

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Ten times a part of the fastest feed. A larger one is listed as a gap.
constexpr size_t kLargestPart = size_t{32} << 20U;

/// Adds gaps of equal length until the segment has `parts` parts, which end at `end`.
void add_gaps(Segment& segment, size_t parts, Milliseconds end) {
  while (segment.parts.size() < parts) {
    const auto left = static_cast<int>(parts - segment.parts.size());
    const Milliseconds start = segment.duration();
    segment.parts.push_back({.end = start + std::max((end - start) / left, 1ms), .gap = true});
  }
}

/// Ends a segment whose true end this edge never learnt.
void end_with_gaps(Segment& segment, Milliseconds end) {
  const Milliseconds rest = std::max(end - segment.duration(), 1ms);
  add_gaps(segment, segment.parts.size() + ((rest + kPartTarget - 1ms) / kPartTarget), end);
  segment.ended = true;
}

Segment segment_of(const Frame& frame, const Marks& marks) {
  return {.epoch = frame.epoch,
          .number = marks.segment,
          .discontinuities = marks.discontinuities,
          .date = date_of(frame) - Milliseconds{marks.date_offset_ms}};
}

}  // namespace

Packager::Step Packager::add(const Frame& frame) {
  tables_.add(frame.bytes);
  Reader reader(frame.marks);
  const auto marks = reader.take<Marks>();
  const auto tables = marks.opens_segment() ? reader.take<TablesMark>() : TablesMark{};
  if (!reader.ok()) return {};

  Step step;
  auto& segments = playlist_.segments;
  if (in_last_segment(frame, marks)) {
    if (marks.part <= segments.back().parts.size()) {
      extend_part(frame);
      return step;
    }
    step.part = end_part(frame, marks, marks.part, Milliseconds{marks.part_start_ms});
  } else {
    if (follows_last_segment(frame, marks) && !segments.back().ended) {
      step.part = end_part(frame, marks, marks.previous_segment_parts,
                           Milliseconds{marks.previous_segment_ms});
      step.playlist_changed = segments.back().ended = true;
    }
    if (marks.lead_in()) return step;
    bridge_to(frame, marks);
    // An edge begins its playlist with the first segment that it sees from the start.
    if (segments.empty() && !marks.opens_segment()) return {.playlist_changed = true};
    segments.push_back(segment_of(frame, marks));
    add_gaps(segments.back(), marks.part, Milliseconds{marks.part_start_ms});
  }
  playlist_.target = std::chrono::seconds{marks.target_seconds};
  playlist_.trim();
  open_part(frame, marks, tables);
  step.playlist_changed = true;
  return step;
}

Bytes Packager::stream_opening() const { return *tables_.packets(tables_.mark()); }

bool Packager::in_last_segment(const Frame& frame, const Marks& marks) const {
  if (playlist_.segments.empty() || marks.lead_in()) return false;
  const Segment& last = playlist_.segments.back();
  return !last.ended && frame.epoch == last.epoch && marks.segment == last.number;
}

bool Packager::follows_last_segment(const Frame& frame, const Marks& marks) const {
  if (playlist_.segments.empty()) return false;
  const Segment& last = playlist_.segments.back();
  return frame.epoch == last.epoch && marks.segment == last.number + 1;
}

/// Lists the open part and any unseen ones after it: `parts` in all, which end at `end`.
std::optional<Packager::WholePart> Packager::end_part(const Frame& frame, const Marks& marks,
                                                      size_t parts, Milliseconds end) {
  Segment& segment = playlist_.segments.back();
  const size_t index = segment.parts.size();
  // A part is whole only if the frame after its last one is known to start another.
  const bool whole = part_.whole && parts == index + 1 &&
                     frame.number - marks.frame_in_part == part_.last_frame + 1 &&
                     marks.frame_in_part < UINT8_MAX;
  if (!whole) {
    add_gaps(segment, std::max(parts, index + 1), end);
    return std::nullopt;
  }
  segment.parts.push_back({.end = end, .independent = part_.independent});
  return WholePart{{segment.epoch, segment.number, index}, std::move(part_.bytes)};
}

/// Lists every segment before the frame's own as a gap, under the name and discontinuity number
/// that it has at other edges. Where those cannot be known, the playlist starts again.
void Packager::bridge_to(const Frame& frame, const Marks& marks) {
  auto& segments = playlist_.segments;
  if (segments.empty()) return;
  const Segment last = segments.back();
  const Segment next = segment_of(frame, marks);
  const std::uint64_t break_at = next.number - marks.segments_since_discontinuity;
  const bool unbroken = next.epoch == last.epoch && next.discontinuities == last.discontinuities;
  const bool broken_once =
      next.discontinuities == last.discontinuities + 1 && break_at > last.number;
  const std::chrono::seconds target{marks.target_seconds};
  const auto most_missing = static_cast<std::uint64_t>(Playlist::kTargetsListed * target.count());
  if (next.number <= last.number || next.number - last.number - 1 > most_missing ||
      !(unbroken || broken_once) || (playlist_.target > 0s && playlist_.target != target)) {
    segments.clear();
    return;
  }

  // The segments of unknown length share the time that went by. Across a discontinuity no time
  // stamps need them to, and hls.js can stick at a long hole there, so they take next to none.
  const auto share = [&](Milliseconds start, std::uint64_t number) {
    if (!unbroken) return Milliseconds{1};
    return std::clamp<Milliseconds>((next.date - start) / static_cast<int>(next.number - number),
                                    1ms, target + kOverTarget);
  };
  if (!last.ended) end_with_gaps(segments.back(), share(last.date, last.number));
  for (std::uint64_t number = last.number + 1; number < next.number; ++number) {
    const Segment& like = number >= break_at ? next : last;
    const Milliseconds date = segments.back().date + segments.back().duration();
    segments.push_back({like.epoch, number, like.discontinuities, date});
    end_with_gaps(segments.back(), share(date, number));
  }
}

void Packager::open_part(const Frame& frame, const Marks& marks, const TablesMark& tables) {
  std::optional<Bytes> opening = tables_.packets(tables);
  part_ = {.last_frame = frame.number - 1,
           .whole = marks.frame_in_part == 0 && opening.has_value(),
           .independent = marks.opens_segment() && frame.traits.keyframe};
  if (opening) part_.bytes = std::move(*opening);
  extend_part(frame);
}

void Packager::extend_part(const Frame& frame) {
  part_.whole = part_.whole && frame.number == part_.last_frame + 1 && !frame.traits.damaged &&
                part_.bytes.size() + frame.bytes.size() <= kLargestPart;
  part_.last_frame = frame.number;
  if (part_.whole) part_.bytes.insert(part_.bytes.end(), frame.bytes.begin(), frame.bytes.end());
}

}  // namespace lockstep
