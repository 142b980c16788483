// The sites and hosts whose faults raise no alarm: those that are muted, and those that are outside
// their opening hours. Reports count their frames all the same.
#pragma once

#include "app/status/snapshot.h"

namespace lockstep {

class QuietSites {
 public:
  /// At `date`, by what is decided now.
  QuietSites(const Snapshot::Tournament& tournament, UtcTime date);
  explicit QuietSites(const Snapshot::Tournament& tournament)
      : QuietSites(tournament, tournament.date) {}

  /// "muted" or "closed", or else empty.
  [[nodiscard]] std::string_view why(std::string_view site) const;
  /// A host is quiet with its site.
  [[nodiscard]] std::string_view why(const NodeSummary& node) const;

 private:
  std::map<std::string, std::string_view, std::less<>> reasons_;
};

}  // namespace lockstep
