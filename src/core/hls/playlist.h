#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "core/hls/marks.h"

namespace lockstep {

/// Names a segment, as "EPOCH-SEGMENT.ts", or a part, as "EPOCH-SEGMENT.PART.ts". Two sources that
/// cannot hear each other may reach the same segment number, but never in the same epoch.
struct MediaName {
  Epoch epoch = 0;
  std::uint64_t segment = 0;
  std::optional<std::uint64_t> part;

  static std::optional<MediaName> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] MediaName parent() const { return {epoch, segment}; }

  auto operator<=>(const MediaName&) const = default;
};

struct Part {
  /// From the start of the segment.
  Milliseconds end{};
  /// This edge lacks some of it, and serves none of it.
  bool gap = false;
  bool independent = false;
};

struct Segment {
  Epoch epoch = 0;
  std::uint64_t number = 0;
  std::uint64_t discontinuities = 0;
  /// Since 1970.
  Milliseconds date{};
  std::vector<Part> parts;
  /// No more parts will follow.
  bool ended = false;

  [[nodiscard]] Milliseconds duration() const { return parts.empty() ? 0ms : parts.back().end; }
  [[nodiscard]] bool has_gap() const;
};

/// What an edge lists. The segments' numbers are consecutive, and only the last may be unfinished.
struct Playlist {
  /// It lists so many target durations: three is the least allowed.
  static constexpr int kTargetsListed = 4;

  enum class Reload : std::uint8_t { kReady, kWait, kTooFarAhead };

  /// 0 while the source has not chosen it.
  std::chrono::seconds target{};
  std::deque<Segment> segments;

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

  /// Drops the segments that are no longer needed.
  void trim();
  /// It must be ready().
  [[nodiscard]] std::string render() const;
};

}  // namespace lockstep
