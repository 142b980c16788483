// How far the record of each start of a source reaches. Between two of them a leader may have run
// whose record is lost, as after a restore, and nothing in the entries themselves shows that.
#pragma once

#include <map>

#include "core/account/entry.h"
#include "core/account/spans.h"

namespace lockstep {

class SourceRuns {
 public:
  /// Takes a source's entries, in any order.
  void add(const NodeEntry& named);

  /// An entry of time on air is stored when it is finished, and a claim at once. So a record that
  /// breaks off may end in a claim, and its last time on air then went on until that.
  [[nodiscard]] std::vector<Entry> unfinished() const;
  /// The parts of `span` between two runs, or all of it if no run reaches into it.
  [[nodiscard]] Spans missing_in(const Span& span) const;

 private:
  struct Run {
    Span reach;
    std::optional<Entry> last_air;
    std::optional<Entry> last_claim;
    UtcTime first_claim = kAllTime.to;
  };
  [[nodiscard]] std::vector<Run> processes() const;

  std::map<std::pair<std::string, std::uint32_t>, Run> runs_;
};

}  // namespace lockstep
