#pragma once

#include <optional>

#include "app/record/as_run.h"
#include "app/record/recorded_match.h"

namespace lockstep {

/// The rows for a span of time, or for a match, where each feed counts until the match left it.
class ReportRows {
 public:
  ReportRows(Span span, std::optional<KnownMatch> match, UtcTime now)
      : span_(span), match_(std::move(match)), now_(now) {}

  /// Only entries that can be trusted. See AsRun::add().
  void add(const NodeEntry& named, bool first_hand);
  /// Call it after add(), if the record has later days than were read.
  void note_cut_short() {
    for (auto& [end, run] : runs_) run.note_cut_short();
  }
  /// Throws std::runtime_error unless the plan or those entries bear out the match's times.
  [[nodiscard]] std::vector<SiteReport> sites();
  [[nodiscard]] bool is_all_recorded() const { return now_ >= span_.to + kOverAfter; }
  [[nodiscard]] std::vector<std::string> remarks(const std::vector<SiteReport>& sites) const;

 private:
  /// Null for a feed that does not count.
  AsRun* run_of_feed(const std::string& feed);

  Span span_;
  std::optional<KnownMatch> match_;
  UtcTime now_;
  /// By the end of their span.
  std::map<UtcTime, AsRun> runs_;
};

}  // namespace lockstep
