#pragma once

// Whether an edge has outputs, and those of SRT and RIST have receivers. These connect without a
// right, so a check-in can tell before kick-off that a site would be dark.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "core/base/random.h"

namespace lockstep {

/// The best of one site's outputs of one feed. The worst comes first.
enum class OutputState : std::uint8_t { kAbsent, kFailing, kNoReceiver, kOpen };

class OutputStates {
 public:
  /// A check-in with this many still fits in one packet.
  static constexpr size_t kMost = 256;
  /// In a site's place, for a feed that the edge has no use for, and so does not draw.
  static constexpr std::string_view kNotDrawn = "@";
  /// For a taker at a hub: the state of every feed that has none of its own. Add these last.
  static constexpr std::string_view kAnyFeed = "*";

  /// One that is made otherwise, as for a program that does not tell, knows of nothing.
  static OutputStates none() {
    OutputStates output_states;
    output_states.is_whole_ = true;
    return output_states;
  }

  /// `site` is empty for the edge's own outputs. Add each site and feed once.
  void add(std::string_view site, std::string_view feed, OutputState state) {
    is_whole_ = is_whole_ && marks_.size() < kMost;
    if (marks_.size() < kMost)
      marks_.push_back(Mark{key_of(site, feed) | static_cast<std::uint32_t>(state)});
  }

  [[nodiscard]] std::optional<OutputState> find(std::string_view site,
                                                std::string_view feed) const {
    if (marks_.empty()) return std::nullopt;
    const auto found = std::ranges::find(marks_, key_of(site, feed), [](Mark mark) {
      return static_cast<std::uint32_t>(mark) & ~kStateBits;
    });
    if (found == marks_.end()) return std::nullopt;
    return OutputState(static_cast<std::uint32_t>(*found) & kStateBits);
  }

  /// Whether the edge has no output that find() does not know of.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

  static auto fields(auto& self) { return std::tie(self.is_whole_, self.marks_); }

 private:
  /// A hash of the two names, with the OutputState in its lowest bits. The names would not fit.
  enum class Mark : std::uint32_t {};
  static constexpr std::uint32_t kStateBits = 3;

  static std::uint32_t key_of(std::string_view site, std::string_view feed) {
    const std::uint64_t hash = stable_hash(std::string(site).append("/").append(feed));
    return static_cast<std::uint32_t>(hash ^ (hash >> 32U)) & ~kStateBits;
  }

  bool is_whole_ = false;
  std::vector<Mark> marks_;
};

}  // namespace lockstep
