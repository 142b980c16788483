#pragma once

// A plan's entry carries the revocations of the hosts that it removes, so they hold wherever the
// plan does, whatever became of the command. The facts stay with the servers.

#include "core/control/fact_keys.h"

namespace lockstep {

struct PlanRevocation {
  /// The revoked name follows.
  static constexpr std::string_view kPrefix = "revoked/";

  ControlRecord record;
  /// The serial of the plan's table.
  UtcTime plan{};

  [[nodiscard]] Edit edit() const { return {fact::key(kPrefix, record.subject), pack(*this)}; }
  /// It checks no signature.
  static std::vector<PlanRevocation> all_in(const FactMap& facts) {
    std::vector<PlanRevocation> all;
    for (const auto& [key, value] : facts.under(kPrefix)) {
      if (auto one = unpack<PlanRevocation>(*value)) all.push_back(*std::move(one));
    }
    return all;
  }
  static auto fields(auto& self) { return std::tie(self.record, self.plan); }
};

}  // namespace lockstep
