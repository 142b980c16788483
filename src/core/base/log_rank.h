#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

namespace lockstep {

/// How far the log of decisions has come: a Position (log/entry.h), less what a change of keepers
/// alone moves. It is all zero for an empty log.
struct LogRank {
  std::uint32_t generation = 0;
  bool has_keepers = false;
  std::uint64_t edition = 0;
  std::uint64_t decisions = 0;

  auto operator<=>(const LogRank&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.generation, self.has_keepers, self.edition, self.decisions);
  }
};

}  // namespace lockstep
