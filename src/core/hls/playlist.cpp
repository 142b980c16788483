#include "core/hls/playlist.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "core/base/utc_text.h"

namespace lockstep {
namespace {

constexpr int kTargetsWithParts = 3;
constexpr auto kPartHoldBack = 3 * kPartTarget;
/// A blocking reload may ask for three seconds' worth of parts beyond the last.
constexpr std::uint64_t kMostPartsAhead = 3s / kPartTarget;
/// Bounds the playlist of a feed that is nothing but discontinuities.
constexpr size_t kMostSegments = 256;
constexpr size_t kMostEarlierCues = 32;

/// Takes a number and the character after it from the front of `text`.
std::optional<std::uint64_t> take_number(std::string_view& text, char separator) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end == text.end() || *end != separator) return std::nullopt;
  text = {end + 1, text.end()};
  return number;
}

template <class... Values>
void append(std::string& text, fmt::format_string<Values...> format, Values&&... values) {
  fmt::format_to(std::back_inserter(text), format, std::forward<Values>(values)...);
}

void append_date(std::string& text, Milliseconds date) {
  append(text, "#EXT-X-PROGRAM-DATE-TIME:{}\n", utc_text(UtcTime{date}));
}

/// Ends are rounded, not lengths, so that a segment's parts add up to it.
double listed_seconds(StreamTime time) {
  return to_seconds(std::chrono::floor<Milliseconds>(time + 500us));
}

Duration length_of(const Segment& segment) {
  return std::chrono::duration_cast<Duration>(segment.duration());
}

/// Each cue comes with its part, so that a playlist only ever grows at its end.
void append_parts(std::string& text, const Segment& segment, bool are_listed) {
  StreamTime start{};
  for (size_t index = 0; index < segment.parts.size(); ++index) {
    const Part& part = segment.parts[index];
    for (const DateRange& cue : segment.cues) text += cue.part == index ? cue.tag : "";
    if (!are_listed) continue;
    append(text, "#EXT-X-PART:DURATION={:.3f},URI=\"{}\"{}{}\n",
           listed_seconds(part.end) - listed_seconds(start),
           segment.name_of_part(index).to_string(), part.independent ? ",INDEPENDENT=YES" : "",
           part.gap ? ",GAP=YES" : "");
    start = part.end;
  }
}

}  // namespace

std::optional<MediaName> MediaName::parse(std::string_view text) {
  const auto tag = take_number(text, '-');
  const auto segment = take_number(text, '.');
  const auto part = take_number(text, '.');
  if (!tag || tag > UINT32_MAX || !segment || text != "ts") return std::nullopt;
  return MediaName{static_cast<SegmentTag>(*tag), *segment, part};
}

std::string MediaName::to_string() const {
  const std::string stem = fmt::format("{}-{}", static_cast<std::uint32_t>(tag), segment);
  return part ? fmt::format("{}.{}.ts", stem, *part) : stem + ".ts";
}

bool Segment::has_gap() const { return std::ranges::any_of(parts, &Part::gap); }

Duration Playlist::duration() const {
  Duration total{};
  for (const Segment& segment : segments) total += length_of(segment);
  return total;
}

bool Playlist::ready() const {
  return target > 0s && !segments.empty() && is_listed_whole(segments.front().number);
}

bool Playlist::is_listed_whole(std::uint64_t segment) const {
  const MediaName next = next_part();
  return segment + (next.part == 0U && !has_ended ? 1 : 0) < next.segment;
}

MediaName Playlist::next_part() const {
  const Segment& last = segments.back();
  if (last.ended) return {last.tag, last.number + 1, 0};
  return {last.tag, last.number, last.parts.size()};
}

Playlist::Reload Playlist::reload(std::uint64_t segment, std::optional<std::uint64_t> part) const {
  const MediaName next = next_part();
  const std::uint64_t last_listed = next.part == 0U ? next.segment - 1 : next.segment;
  if (segment > last_listed + 2 ||
      (segment == next.segment && part > *next.part + kMostPartsAhead)) {
    return Reload::kTooFarAhead;
  }
  // A part past the end of its segment means the first part of the next.
  if (has_ended || is_listed_whole(segment) || segment < segments.front().number)
    return Reload::kReady;
  const std::uint64_t index = segment - segments.front().number;
  return part && index < segments.size() && part < segments[index].parts.size() ? Reload::kReady
                                                                                : Reload::kWait;
}

bool Playlist::expects(const MediaName& name) const {
  if (segments.empty() || has_ended) return false;
  const MediaName next = next_part();
  return name.segment == next.segment + 1 ||
         (name.segment == next.segment && (!name.part || name.part >= next.part));
}

bool Playlist::lead_in_with_gap() {
  if (ready() || target == 0s || segments.empty()) return false;
  const Segment& first = segments.front();
  if (first.number == 0 || first.parts.empty()) return false;
  const StreamTime length = first.part_length;
  segments.push_front({.number = first.number - 1,
                       .discontinuities = first.discontinuities,
                       .date = first.date - std::chrono::round<Milliseconds>(length),
                       .parts = {{.end = length, .gap = true}},
                       .ended = true});
  return true;
}

void Playlist::trim() {
  Duration unlisted{};
  for (const Segment& segment : segments) {
    if (!is_listed_whole(segment.number)) unlisted += length_of(segment);
  }
  while (segments.size() > kMostSegments ||
         (target > 0s && is_listed_whole(segments.front().number + kSegmentsListed) &&
          duration() - unlisted - length_of(segments.front()) >= kTargetsListed * target)) {
    std::ranges::move(segments.front().cues, std::back_inserter(earlier_cues));
    segments.pop_front();
    std::erase_if(earlier_cues,
                  [this](const DateRange& cue) { return cue.ends < segments.front().date; });
    if (earlier_cues.size() > kMostEarlierCues)
      earlier_cues.erase(earlier_cues.begin(), earlier_cues.end() - kMostEarlierCues);
  }
  if (target > 0s && duration() >= kTargetsListed * target) lacks_past = false;
}

std::string Playlist::render(Latency latency) const {
  const bool has_parts = latency == Latency::kLow;
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n", target.count());
  if (has_parts) {
    append(text,
           "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={:.3f}\n"
           "#EXT-X-PART-INF:PART-TARGET={:.3f}\n",
           to_seconds(kPartHoldBack), to_seconds(kPartTarget));
  }
  append(text, "#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
         segments.front().number, segments.front().discontinuities);

  for (const DateRange& cue : earlier_cues) text += cue.tag;
  Duration to_end = duration();
  std::uint64_t discontinuities = segments.front().discontinuities;
  for (const Segment& segment : segments) {
    const bool whole = is_listed_whole(segment.number);
    if (segment.parts.empty() || (!whole && !has_parts)) break;
    if (std::exchange(discontinuities, segment.discontinuities) != segment.discontinuities) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    append_date(text, segment.date);
    append_parts(
        text, segment,
        has_parts && to_end <= kTargetsWithParts * target && !(whole && segment.follows_restart));
    to_end -= length_of(segment);
    if (!whole) break;
    append(text, "{}#EXTINF:{:.3f},\n{}\n", segment.has_gap() ? "#EXT-X-GAP\n" : "",
           listed_seconds(segment.duration()), segment.name().to_string());
  }
  if (has_ended) return text + "#EXT-X-ENDLIST\n";
  if (has_parts)
    append(text, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}\"\n", next_part().to_string());
  return text;
}

}  // namespace lockstep
