#include "core/hls/packager.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "core/base/random.h"
#include "core/marks/frame_facts.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// Ten times a part of the fastest feed. A larger one is listed as a gap.
constexpr size_t kLargestPart = size_t{32} << 20U;

/// An edge takes no numbers below its last for so long, which is ample for the sources to hear of
/// it.
constexpr Duration kLongestWaitForHigherNumbers = 10s;

/// For a part in which no frame starts, as while a picture stands still.
Bytes null_packet() {
  Bytes packet{ts::kSyncByte, 0x1f, 0xff, 0x10};
  packet.resize(ts::kPacketBytes, 0xff);
  return packet;
}

/// A discontinuity may be the doing of one source's input alone. What it cuts short is named apart
/// from what another leader finishes.
SegmentTag final_tag(const Marks::EndedSegment& ended) {
  if (!ended.ends_at_discontinuity) return ended.tag;
  return varied(ended.tag, static_cast<std::uint32_t>(mix(ended.length.count())));
}

std::uint32_t variant_for(std::uint64_t fact) { return static_cast<std::uint32_t>(mix(fact) | 1U); }

/// Adds one part, which ends no later than `end`.
Part& add_part(Segment& segment, StreamTime end) {
  const StreamTime start = segment.duration();
  const StreamTime usual_end = start + segment.part_length;
  return segment.parts.emplace_back(Part{.tag = segment.tag,
                                         .end = usual_end + kStampRounding <= end
                                                    ? usual_end
                                                    : std::max(end, start + kStampRounding)});
}

void add_gaps(Segment& segment, StreamTime end) {
  while (segment.duration() + kStampRounding <= end) add_part(segment, end).gap = true;
}

Segment segment_of(const Frame& frame, const Marks& marks) {
  return {.tag = marks.tag,
          .number = marks.segment,
          .discontinuities = marks.discontinuities,
          .date = date_of(frame) - Milliseconds{marks.date_offset_ms},
          .part_length = marks.part_length};
}

/// A channel's next feed may have a lower target than segments that are still listed.
std::chrono::seconds target_for(const Playlist& playlist, std::chrono::seconds wanted) {
  const auto is_longer = [&](const Segment& one) { return one.duration() >= wanted + 500ms; };
  return wanted > 0s && std::ranges::any_of(playlist.segments, is_longer)
             ? std::max(playlist.target, wanted)
             : wanted;
}

StreamTime start_of_part(const Marks& marks) {
  return marks.part_length * static_cast<StreamTime::rep>(marks.part());
}

}  // namespace

Packager::Step Packager::add(const Frame& frame) {
  // If a new edge's very first frame starts the feed afresh, the edge was waiting through a break
  // that every edge has had. So it does not hold viewers off for the sake of others' past.
  has_missed_ &= last_ || !frame.traits.discontinuity;
  has_missed_ |= last_ && frame.epoch == last_->epoch && frame.first_lost() > last_->number + 1;
  // A source that moves above another's numbers leaves out no picture.
  if (last_ && frame.epoch != last_->epoch && frame.follows(last_->digest))
    part_.last_frame = last_->number = frame.number - 1;
  const std::optional<Marks> marks = follow(frame);
  if (!marks) return {};

  Step step;
  auto& segments = playlist_.segments;
  if (in_last_segment(*marks)) {
    has_missed_ = false;
    segments.back().part_length = marks->part_length;
    if (marks->part() <= segments.back().parts.size()) {
      extend_part(frame, *marks);
      return step;
    }
    step.parts = end_parts(frame, *marks, start_of_part(*marks));
  } else {
    const bool follows = follows_last_segment(*marks);
    step.playlist_changed = follows && !segments.back().ended;
    if (step.playlist_changed) step.parts = end_segment(frame, *marks);
    if (!marks->in_segment()) return step;
    if (!follows) start_again(frame, *marks);
    // A gap would make players skip what another edge has, so a new edge waits for a whole segment.
    if (segments.empty() && !marks->opens_segment()) return step;
    const bool follows_restart = segments.empty() ? has_been_ready_
                                                  : segments.back().follows_restart &&
                                                        playlist_.duration() < playlist_.target;
    has_missed_ = false;
    tables_.miss_opening();
    segments.push_back(segment_of(frame, *marks));
    segments.back().follows_restart = follows_restart;
    add_gaps(segments.back(), start_of_part(*marks));
  }
  playlist_.target = target_for(playlist_, std::chrono::seconds{marks->target_seconds});
  playlist_.trim();
  has_been_ready_ |= playlist_.ready();
  open_part(frame, *marks);
  step.playlist_changed = true;
  return step;
}

Packager::Step Packager::finish() {
  Step step{.playlist_changed = true};
  playlist_.has_ended = true;
  if (playlist_.segments.empty() || !last_) return step;
  Segment& segment = playlist_.segments.back();
  if (std::exchange(segment.ended, true)) return step;
  Part& part = add_part(segment, last_->marks.position + last_->step);
  part.gap = !part_.whole;
  part.independent = part_.whole && part_.independent;
  segment.set_apart(variant_for(stable_hash(text_of(part_.bytes))));
  if (part_.whole) {
    step.parts.push_back({segment.name_of_part(segment.parts.size() - 1), std::move(part_.bytes)});
  }
  return step;
}

/// The frame's marks, with whatever its source did not know and this edge does. Nothing if they
/// would step back.
std::optional<Marks> Packager::follow(const Frame& frame) {
  std::optional<Marks> marks = marks_of(frame);
  if (!marks) return std::nullopt;
  LastFrame next{frame.epoch, frame.number, frame.capture, frame.stamp, last_ ? last_->step : 0s};
  if (last_) {
    const StreamTime step = stamps_apart(last_->stamp, frame.stamp);
    const bool is_next = frame.number == last_->number + 1 && is_next_picture(step, last_->step);
    // Two leaders may number one picture differently, so across epochs numbers do not show that no
    // picture is missing.
    if (frame.epoch != last_->epoch && !is_next && step > 0s && !frame.follows(last_->digest))
      part_.whole = false;
    if (changes_bytes_in_part(frame, *marks))
      part_.variant += variant_for(frame.stamp + mix(frame.epoch));
    if (is_next) {
      marks = mend(frame, *marks, step);
      marks->skip = Marks::Skip::kNone;
    }
    // What a discontinuity cuts short is named apart anyway.
    if (marks->skip == Marks::Skip::kLoss &&
        marks->discontinuities == last_->marks.discontinuities) {
      part_.whole = false;
    }
    if (marks->skip == Marks::Skip::kUnchecked) {
      part_.variant += variant_for(last_->stamp + mix(frame.stamp));
    }
    if (frame.number == last_->number + 1 && step > 0s) next.step = step;
    const Marks& last = last_->marks;
    const bool steps_back =
        marks->segment < last.segment || (marks->segment == last.segment && last.in_segment() &&
                                          (marks->tag != last.tag || !marks->in_segment()));
    if (steps_back && frame.capture < last_->capture + kLongestWaitForHigherNumbers) {
      return std::nullopt;
    }
  }
  next.marks = *marks;
  next.digest = short_digest(frame.digest);
  last_ = next;
  return marks;
}

/// What one source lost, this edge may have had from the other.
Marks Packager::mend(const Frame& frame, const Marks& given, StreamTime step) {
  const bool was_mended = std::exchange(is_mending_, false);
  Marks own = last_->marks;
  if (own.start != Marks::Start::kKnown || given.start == Marks::Start::kAwaited) return given;
  own.step_by(step);
  Marks mended = given;
  if (given.start == Marks::Start::kUnknown && given.tag == own.tag) {
    mended = own;
    mended.opening_may_differ = given.opening_may_differ;
    if (frame.traits.keyframe && given.segment > own.segment) {
      mended.segment = own.segment + 1;
      mended.position = {};
      mended.frame_in_part = 0;
      mended.date_offset_ms = 0;
      mended.previous = {own.tag, own.position};
    }
    is_mending_ = true;
  } else if (given.segment == own.segment && given.frame_in_part == Marks::kUncounted) {
    mended.frame_in_part = own.frame_in_part;
  } else if (was_mended && given.opens_segment() && given.previous.tag == own.tag) {
    mended.previous.length = own.position;
  }
  return mended.is_sound() ? mended : given;
}

/// A leader's legs may change the muxer within a part, while this edge plays the standby's.
bool Packager::changes_bytes_in_part(const Frame& frame, const Marks& marks) const {
  return last_ && frame.epoch != last_->epoch && frame.previous != 0 &&
         !frame.follows(last_->digest) && marks.tag == last_->marks.tag && marks.frame_in_part != 0;
}

bool Packager::in_last_segment(const Marks& marks) const {
  if (playlist_.segments.empty() || !marks.in_segment()) return false;
  const Segment& last = playlist_.segments.back();
  return !last.ended && marks.segment == last.number && marks.tag == last.tag;
}

bool Packager::follows_last_segment(const Marks& marks) const {
  if (playlist_.segments.empty()) return false;
  const Segment& last = playlist_.segments.back();
  return marks.segment == last.number + 1 &&
         last.tag == (last.ended ? final_tag(marks.previous) : marks.previous.tag);
}

/// Lists the open part, and any more that it takes to reach `end`.
std::vector<Packager::WholePart> Packager::end_parts(const Frame& frame, const Marks& marks,
                                                     StreamTime end) {
  Segment& segment = playlist_.segments.back();
  // A part is whole only if the frame after its last one is known to start another.
  const bool whole = part_.whole && frame.number - marks.frame_in_part == part_.last_frame + 1 &&
                     marks.frame_in_part != Marks::kUncounted;
  std::vector<WholePart> parts;
  Bytes bytes = std::move(part_.bytes);
  if (part_.is_named_by_bytes)
    part_.variant += variant_for(XXH3_64bits(bytes.data(), bytes.size()));
  do {
    Part& part = add_part(segment, end);
    part.gap = !whole;
    part.independent = whole && std::exchange(part_.independent, false);
    if (whole) {
      segment.set_apart(part_.variant);
      parts.push_back(
          {segment.name_of_part(segment.parts.size() - 1), std::exchange(bytes, null_packet())});
    }
  } while (segment.duration() + kStampRounding <= end);
  return parts;
}

std::vector<Packager::WholePart> Packager::end_segment(const Frame& frame, const Marks& marks) {
  Segment& segment = playlist_.segments.back();
  segment.tag = final_tag(marks.previous);
  segment.ended = true;
  // An edge that comes in after the first part has played more than the new source left in it.
  part_.whole &= marks.part() == 0;
  return end_parts(frame, marks, marks.previous.length);
}

/// After a break in the feed itself, players that are waiting get a playlist with the very next
/// part, since the segment before is listed as a gap. After its own outage an edge starts like a
/// new one, because hls.js can stick for good in a playlist that opens with a run of gaps.
void Packager::start_again(const Frame& frame, const Marks& marks) {
  playlist_.segments.clear();
  playlist_.lacks_past = has_missed_ && marks.previous.length > 0s;
  if (!has_been_ready_ || marks.segment == 0 || !marks.previous.ends_at_discontinuity) return;
  Segment before = segment_of(frame, marks);
  before.tag = final_tag(marks.previous);
  --before.number;
  --before.discontinuities;
  before.date -= std::chrono::round<Milliseconds>(marks.previous.length);
  before.ended = true;
  before.follows_restart = true;
  add_gaps(before, std::max(marks.previous.length, kStampRounding));
  playlist_.segments.push_back(std::move(before));
}

void Packager::open_part(const Frame& frame, const Marks& marks) {
  part_ = {
      .last_frame = frame.number - 1,
      .whole = marks.frame_in_part == 0,
      .independent = marks.opens_segment() && frame.traits.keyframe && !frame.traits.intra_refresh};
  if (marks.opens_segment()) {
    // A source that has just started has no tables yet, but another may have.
    if (!frame.opening.empty() || !marks.opening_may_differ) {
      part_.bytes = tables_.open_segment(frame.opening);
    }
    part_.variant = opening_variant_ =
        marks.opening_may_differ ? variant_for(stable_hash(text_of(frame.opening))) : 0;
  }
  extend_part(frame, marks);
}

void Packager::extend_part(const Frame& frame, const Marks& marks) {
  cues_.add(frame, marks, playlist_.segments.back());
  part_.whole = part_.whole && frame.number == part_.last_frame + 1 && !frame.traits.damaged &&
                marks.start == Marks::Start::kKnown && marks.frame_in_part != Marks::kUncounted &&
                part_.bytes.size() + frame.bytes.size() <= kLargestPart;
  part_.last_frame = frame.number;
  part_.is_named_by_bytes |= marks.sound_may_differ;
  if (marks.skip == Marks::Skip::kUnchecked) part_.variant += variant_for(frame.stamp);
  // The plain name is for the complete copy, which another source may have had.
  if (frame.traits.incomplete) part_.variant += variant_for(stable_hash(text_of(frame.bytes)));
  if (!part_.whole) return;
  part_.bytes.insert(part_.bytes.end(), frame.bytes.begin(), frame.bytes.end());
  const PlayerTables::Outcome outcome =
      tables_.replace_in(std::span(part_.bytes).last(frame.bytes.size()));
  if (outcome == PlayerTables::Outcome::kUnsure) part_.whole = false;
  if (outcome == PlayerTables::Outcome::kReplaced) part_.variant += opening_variant_;
}

}  // namespace lockstep
