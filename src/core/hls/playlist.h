#pragma once

// An edge lists the segments and parts that the source has cut, so every edge's playlist has the
// same names. What it lacks keeps its place in the list, and is not served.

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "core/marks/marks.h"

namespace lockstep {

/// Names a segment, as "TAG-SEGMENT.ts", or a part, as "TAG-SEGMENT.PART.ts".
struct MediaName {
  SegmentTag tag{};
  std::uint64_t segment = 0;
  std::optional<std::uint64_t> part;

  static std::optional<MediaName> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const MediaName&) const = default;
};

inline SegmentTag varied(SegmentTag tag, std::uint32_t variant) {
  return static_cast<SegmentTag>(static_cast<std::uint32_t>(tag) ^ variant);
}

struct Part {
  SegmentTag tag{};
  /// From the start of the segment.
  StreamTime end{};
  /// This edge lacks some of it, and serves none of it.
  bool gap = false;
  bool independent = false;
};

/// An SCTE-35 cue (cues.h).
struct DateRange {
  std::string id;
  /// The part of its segment in which it came.
  size_t part = 0;
  /// Since 1970.
  Milliseconds ends{};
  /// The whole line.
  std::string tag;
};

struct Segment {
  SegmentTag tag{};
  std::uint64_t number = 0;
  std::uint64_t discontinuities = 0;
  /// Since 1970.
  Milliseconds date{};
  StreamTime part_length = kUsualPartLength;
  std::vector<Part> parts;
  /// No more parts will follow.
  bool ended = false;
  /// It starts within a target duration of the playlist's starting again, so once whole it is
  /// listed without parts. A returning hls.js loads it whole, and stalls if it has parts too.
  bool follows_restart = false;
  std::uint32_t variant = 0;
  std::vector<DateRange> cues;

  [[nodiscard]] StreamTime duration() const { return parts.empty() ? 0s : parts.back().end; }
  [[nodiscard]] MediaName name() const { return {varied(tag, variant), number}; }
  [[nodiscard]] MediaName name_of_part(size_t index) const {
    return {parts[index].tag, number, index};
  }
  [[nodiscard]] bool has_gap() const;
  /// Names the last part, and with it the segment, apart from those whose bytes may be other.
  void set_apart(std::uint32_t part_variant) {
    parts.back().tag = varied(parts.back().tag, part_variant);
    variant += part_variant;
  }
};

/// What an edge lists. The segments' numbers are consecutive, and only the last may be unfinished.
struct Playlist {
  /// Its whole segments last at least so many target durations, as HLS asks, and are at least so
  /// many, as Apple asks.
  static constexpr int kTargetsListed = 3;
  static constexpr size_t kSegmentsListed = 6;

  /// At the ordinary latency only whole segments are listed.
  enum class Latency : std::uint8_t { kLow, kOrdinary };
  enum class Reload : std::uint8_t { kReady, kWait, kTooFarAhead };

  /// 0 while the source has not chosen it.
  std::chrono::seconds target{};
  std::deque<Segment> segments;
  /// Of segments that have been dropped. HLS has them listed for as long as any of their time is.
  std::vector<DateRange> earlier_cues;
  /// It began after segments that other edges list, and does not yet reach as far back as their
  /// players may be. Those would skip what lies between.
  bool lacks_past = false;
  /// Nothing will follow its last segment, which has ended.
  bool has_ended = false;

  [[nodiscard]] Duration duration() const;
  /// Whether it can be served: it has a target and a whole segment.
  [[nodiscard]] bool ready() const;
  /// A segment is closed in the playlist with the next one's first part, and not with its own last.
  /// If one update brings both while hls.js is still parsing the earlier parts, it takes the
  /// segment for loaded, and stalls.
  [[nodiscard]] bool is_listed_whole(std::uint64_t segment) const;
  /// The part that will be listed next, if all goes well. There must be a segment.
  [[nodiscard]] MediaName next_part() const;
  /// How to treat a blocking reload that asks for a segment, or for one of its parts.
  [[nodiscard]] Reload reload(std::uint64_t segment, std::optional<std::uint64_t> part) const;
  /// Whether `name` is not listed yet, but may be soon.
  [[nodiscard]] bool expects(const MediaName& name) const;

  /// Makes a playlist ready that has only parts, by listing the segment before them as a gap.
  /// Returns whether it did.
  bool lead_in_with_gap();
  /// Drops the segments that are no longer needed.
  void trim();
  /// It must be ready().
  [[nodiscard]] std::string render(Latency latency = Latency::kLow) const;
};

}  // namespace lockstep
