// What a plan asks of each host's lines, from its feeds' stated rates and its rights. It is an
// estimate for buying lines: the running set chooses its relays by what it measures.
#pragma once

#include "app/plan/plan.h"

namespace lockstep {

/// Of a server's uplink, or of an edge's downlink or uplink.
struct LineLoad {
  std::string host;
  bool is_uplink = true;
  double peak_bps = 0;
  /// After the death of whichever one server is the worst for it.
  double after_failure_bps = 0;
  std::optional<double> stated_bps;
  double bytes_in_month = 0;

  [[nodiscard]] bool is_short() const { return stated_bps && peak_bps > *stated_bps; }
  [[nodiscard]] bool lacks_reserve() const { return stated_bps && after_failure_bps > *stated_bps; }
};

/// Rights that have ended by `date` ask for nothing. The month begins then, or with the next match
/// if there is one. Empty if no feed has a rate.
std::vector<LineLoad> loads_of(const Plan& plan, UtcTime date);

/// A table, in which hosts with like figures share a row.
std::string table_of_loads(const std::vector<LineLoad>& loads);
std::vector<std::string> warn_of_loads(const Plan& plan, const std::vector<LineLoad>& loads);

}  // namespace lockstep
