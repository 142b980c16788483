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

/// The key of a fact that an applied plan has kept this host, and left it with a key for which a
/// revocation was signed already. Its value is that revocation's version. By their dates alone, it
/// would pass for the plan's own change of key.
inline constexpr std::string_view kLeftRevoked = "left-revoked/";

}  // namespace lockstep
