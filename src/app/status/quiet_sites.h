// The sites and hosts whose faults raise no alarm: those that are muted, those that are outside
// their opening hours, and those with no use for the feed. Reports count their frames all the same.
#pragma once

#include "app/status/snapshot.h"

namespace lockstep {

class QuietSites {
 public:
  static constexpr std::string_view kHasNoUse = "no output of this feed";

  /// At `date`, by what is decided now.
  QuietSites(const Snapshot::Tournament& tournament, UtcTime date);
  /// Now, and for this feed.
  explicit QuietSites(const Snapshot& feed);

  /// Such as "muted" or "closed", or else empty.
  [[nodiscard]] std::string_view why(std::string_view site) const;
  /// A host is quiet with its site.
  [[nodiscard]] std::string_view why(const NodeSummary& node) const;

 private:
  void add_those_without_use(const Snapshot& feed);

  std::map<std::string, std::string_view, std::less<>> reasons_;
};

}  // namespace lockstep
