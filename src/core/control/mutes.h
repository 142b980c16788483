#pragma once

// A mute quiets the alarms of one site or host for a time. It is the fact mute/NAME and no control,
// since edges are told every control, and must not learn of other sites.

#include "core/control/rights.h"
#include "core/log/log.h"

namespace lockstep {

struct MuteFact {
  /// It always has an end, so that a mute which is forgotten does not hide a fault for good.
  Period period;
  std::string signed_by;

  static auto fields(auto& self) { return std::tie(self.period, self.signed_by); }
};

struct MuteOrder {
  static constexpr Duration kLongest = 31 * 24h;

  /// Sites or hosts.
  std::vector<std::string> names;
  /// Nothing ends their mutes.
  std::optional<Duration> length;
};

/// Throws RefusedChange if it is too long, or if the plan lacks a name.
Change change_of_mute(const FactMap& facts, const MuteOrder& order, UtcTime date,
                      const std::string& author);

/// The mutes that have not ended by `date`, by name.
std::map<std::string, MuteFact, std::less<>> mutes_in(const FactMap& facts, UtcTime date);

/// Without a newline.
std::string line_for_mute(const std::string& name, const MuteFact& mute);

}  // namespace lockstep
