// An edge keeps its entries in memory until a source has stored them, and a restart would lose
// those. They are all in its own record, so it only notes where each process had got to, and reads
// the rest back when it starts (journal/bugs/restart-drops-undelivered-entries.md).
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "core/account/entry.h"

namespace lockstep {

/// The entries of one opening of a feed from the number `oldest` on.
struct Undelivered {
  std::string feed;
  /// The edge, or a taker of its.
  std::string node;
  std::uint32_t boot = 0;
  std::uint64_t oldest = 0;

  [[nodiscard]] bool is_of(const NodeEntry& named) const {
    return named.boot == boot && named.feed == feed && named.node == node;
  }
  bool operator==(const Undelivered&) const = default;
  static auto fields(auto& self) { return std::tie(self.feed, self.node, self.boot, self.oldest); }
};

}  // namespace lockstep
