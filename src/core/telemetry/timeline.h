#pragma once

#include <deque>
#include <unordered_set>
#include <vector>

#include "core/telemetry/entry.h"

namespace lockstep {

/// Like entries from any number of nodes at about one time: one relay's death is one line, not 300.
struct Incident {
  /// The first of them, with `to`, `frames` and `severity` covering all.
  Entry entry;
  size_t node_count = 0;
  /// The first few.
  std::vector<std::string> names;
};

/// The newest incidents of a cluster.
class Timeline {
 public:
  void add(const std::string& name, const Entry& entry);
  /// In order of arrival.
  [[nodiscard]] std::vector<Incident> incidents() const;

 private:
  struct Group {
    Incident incident;
    std::unordered_set<NodeId> nodes;
  };
  std::deque<Group> groups_;
};

}  // namespace lockstep
