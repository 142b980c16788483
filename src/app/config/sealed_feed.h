#pragma once

// An edge must not learn of feeds that it has no right to, yet a later grant must need no new file.
// So the plan seals such a feed's settings with a pass, which only a grant brings the edge; see
// pass_for().

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

namespace lockstep {

struct SealedFeed {
  /// Its table in a node's file.
  std::string settings;
  /// Its place in `priority`, counted from 1. Zero if it has none.
  std::uint32_t rank = 0;

  /// One line of base64, which is the same each time.
  [[nodiscard]] std::string seal(const std::string& pass) const;
  /// Nothing if it is another feed's.
  static std::optional<SealedFeed> open(const std::string& sealed, const std::string& pass);

  static auto fields(auto& self) { return std::tie(self.settings, self.rank); }
};

}  // namespace lockstep
