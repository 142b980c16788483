#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <sstream>
#include <string>
#include <vector>

namespace lockstep {

/// For tests: a playlist as a client reads it, checked against the rules of HLS.
struct ReadPlaylist {
  struct Part {
    std::string uri;
    double seconds = 0;
    bool independent = false;
    bool gap = false;
    bool operator==(const Part&) const = default;
  };
  struct Segment {
    std::uint64_t number = 0;
    std::uint64_t discontinuities = 0;
    std::string date;
    std::vector<Part> parts;
    /// Empty while it is unfinished.
    std::string uri;
    double seconds = 0;
    bool gap = false;
  };

  int target = 0;
  double part_target = 0;
  std::vector<Segment> segments;
  std::string hint;

  explicit ReadPlaylist(const std::string& text) {
    EXPECT_TRUE(text.starts_with("#EXTM3U\n"));
    std::istringstream lines(text);
    Segment open;
    for (std::string line; std::getline(lines, line);) read_line(line, open);
    if (!open.parts.empty()) segments.push_back(open);
    for (const Segment& segment : segments) check(segment);
    EXPECT_FALSE(hint.empty());
  }

  [[nodiscard]] const Segment* find(std::uint64_t number) const {
    const std::uint64_t index = number - segments.front().number;
    return index < segments.size() ? &segments[index] : nullptr;
  }

 private:
  void read_line(const std::string& line, Segment& open) {
    const std::string tag = line.substr(0, line.find(':'));
    const std::string value = line.substr(line.find(':') + 1);
    const auto number = [&] { return std::stod(value.substr(value.find('=') + 1)); };
    const size_t quote = line.find('"') + 1;
    const std::string uri = line.substr(quote, line.rfind('"') - quote);
    if (tag == "#EXT-X-TARGETDURATION") target = std::stoi(value);
    if (tag == "#EXT-X-PART-INF") part_target = number();
    if (tag == "#EXT-X-MEDIA-SEQUENCE") open.number = std::stoull(value);
    if (tag == "#EXT-X-DISCONTINUITY-SEQUENCE") open.discontinuities = std::stoull(value);
    if (tag == "#EXT-X-DISCONTINUITY") ++open.discontinuities;
    if (tag == "#EXT-X-PROGRAM-DATE-TIME") open.date = value;
    if (tag == "#EXT-X-GAP") open.gap = true;
    if (tag == "#EXTINF") open.seconds = number();
    if (tag == "#EXT-X-PRELOAD-HINT") hint = uri;
    if (tag == "#EXT-X-PART") {
      open.parts.push_back({uri, number(), line.find("INDEPENDENT=YES") != std::string::npos,
                            line.ends_with("GAP=YES")});
    }
    if (line.starts_with('#')) return;
    open.uri = line;
    segments.push_back(open);
    open = {.number = open.number + 1, .discontinuities = open.discontinuities};
  }

  void check(const Segment& segment) const {
    EXPECT_FALSE(segment.date.empty());
    EXPECT_LE(std::lround(segment.seconds), target);
    double sum = 0;
    for (size_t index = 0; index < segment.parts.size(); ++index) {
      const Part& part = segment.parts[index];
      sum += part.seconds;
      EXPECT_GT(part.seconds, 0);
      EXPECT_LE(part.seconds, part_target);
      const bool may_be_short = part.gap || part.independent || index + 1 == segment.parts.size() ||
                                segment.parts[index + 1].gap;
      EXPECT_TRUE(may_be_short || part.seconds >= 0.85 * part_target) << part.uri;
      EXPECT_TRUE(!part.gap || segment.gap || segment.uri.empty()) << part.uri;
    }
    if (!segment.parts.empty() && !segment.uri.empty()) {
      EXPECT_NEAR(sum, segment.seconds, 1e-6) << segment.uri;
    }
  }
};

}  // namespace lockstep
