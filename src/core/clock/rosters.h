#pragma once

// Which edges each node measures: a few in its own region, which pool the region's long paths, and
// a few outside it. The choice follows from the names alone, so any leader sends a node back to the
// peers that know its floors.

#include <map>

#include "core/clock/messages.h"

namespace lockstep {

class Rosters {
 public:
  /// An edge that others may be sent to.
  void add(const Sender& edge, const std::string& region);
  /// After the last add().
  void sort();
  /// It takes a few microseconds, however many edges there are.
  [[nodiscard]] Roster of(const Sender& chooser, const std::string& region) const;

 private:
  struct Edge {
    /// A hash of its name, by which a Ring is sorted.
    std::uint64_t place = 0;
    std::uint32_t region = 0;
    Contact contact;
  };
  using Ring = std::vector<Edge>;

  /// Those that `chooser` may choose from one stretch of the ring, the best first.
  static Roster best_of(const Ring& ring, const Sender& chooser,
                        std::optional<std::uint32_t> but_for_region);

  std::map<std::string, std::uint32_t> regions_;
  std::vector<Ring> by_region_;
  Ring all_;
};

}  // namespace lockstep
