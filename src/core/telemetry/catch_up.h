// A leader records each decision as it comes. One that takes the lead after an outage, or was
// frozen or cut off, goes through the entries of the log that no leader saw come. It records the
// terms, the matches and the breaks as of each entry's date (journal/missed-entries.md).
#pragma once

#include "core/telemetry/match_log.h"

namespace lockstep {

class CatchUp {
 public:
  /// What the view knows of an edge, and the log does not.
  struct Edge {
    /// Empty if it has left.
    std::string site;
    UtcTime key{};
    UtcTime revoked_at = kAllTime.to;
  };
  using Edges = std::map<std::string, Edge>;

  void begin_turn(const Viewpoint& before, const Viewpoint& here);
  /// Takes the newest entries on this source's disk.
  void recall(const Viewpoint& here, const std::vector<NodeEntry>& stored);
  /// Whether something was missed, and all is at hand to record it.
  [[nodiscard]] bool is_due(const Viewpoint& here) const;
  /// Adds that to `entries`, and leaves `matches` as of the present.
  void record(const Viewpoint& here, const Edges& edges, MatchLog& matches,
              std::vector<Entry>& entries);

 private:
  std::optional<Absence> absence_;
  /// The start and end of the last one that was recorded, in case its entries come only later.
  Span last_absence_{};
  /// A leader has had entries in this turn that it may have been missing since that date. It had
  /// seen the log up to that position.
  std::optional<std::pair<UtcTime, Position>> late_;
  bool has_recalled_ = false;
  /// The end of what the record says of the air on earlier timelines.
  UtcTime recorded_until_{};
};

}  // namespace lockstep
