#pragma once

#include <string>
#include <string_view>
#include <tuple>

#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/base/identity.h"

namespace lockstep {

/// An edge output `frames` frames that were captured between `from` and `to`.
inline constexpr std::string_view kPlayedEntry = "played";
/// An edge missed `frames` frames that were captured between `from` and `to`.
inline constexpr std::string_view kGapEntry = "gap";
/// The leading source had input from `from` until `to`.
inline constexpr std::string_view kOnAirEntry = "on_air";

/// One line of a node's as-run record. Times are on the source's date.
struct Entry {
  /// One of the kinds above, or the name of an event that happened at `from`.
  std::string kind;
  /// Zero if the node did not know the date.
  UtcTime from{};
  UtcTime to{};
  Severity severity = Severity::kInfo;
  /// What entries of many nodes may have in common: a gap's cause, or the parent that was left.
  std::string subject;
  std::string message;

  Epoch epoch = 0;
  FrameNumber first = 0;
  FrameNumber last = 0;
  std::uint64_t frames = 0;
  /// Time without a sound picture: missed frames, and those after them until a keyframe.
  Duration spoiled{};
  /// The worst of the node's own estimates.
  Duration clock_error{};

  static auto fields(auto& self) {
    return std::tie(self.kind, self.from, self.to, self.severity, self.subject, self.message,
                    self.epoch, self.first, self.last, self.frames, self.spoiled, self.clock_error);
  }
};

/// An entry with a name that is the same wherever it is recorded, so that records can be merged.
struct SiteEntry {
  std::string site;
  Role role = Role::kEdge;
  /// Tells one run of the site's process from another.
  std::uint32_t boot = 0;
  std::uint64_t number = 0;
  Entry entry;
};

}  // namespace lockstep
