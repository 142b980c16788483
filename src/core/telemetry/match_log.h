// A match goes on record once it has begun, so that its report needs no plan.
#pragma once

#include <map>

#include "core/telemetry/viewpoint.h"

namespace lockstep {

class MatchLog {
 public:
  /// Adds to `entries` what is news in the plan of `here`, as of its date.
  void follow(const Viewpoint& here, std::vector<Entry>& entries);
  /// The next call puts all on record again. Returns the times that were there, by name.
  std::map<std::string, Period> clear() { return std::exchange(recorded_, {}); }

 private:
  std::map<std::string, Period> recorded_;
};

Entry match_entry(const Viewpoint& here, const std::string& name, Period period);

}  // namespace lockstep
