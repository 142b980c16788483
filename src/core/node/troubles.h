#pragma once

#include <map>

#include "core/node/parts.h"

namespace lockstep {

/// Whether the first backup could take over without the loss of a frame.
bool survives_parent_death(LocalTime now, const NodeParts& parts);

/// Says in plain words what stands in the way of the promises, before frames are lost where it can.
class Troubles {
 public:
  /// Reports each trouble once, when it has lasted.
  void review(LocalTime now, const NodeParts& parts);
  [[nodiscard]] std::vector<std::string> current() const;

 private:
  struct Trouble {
    LocalTime since;
    LocalTime seen_at;
    bool reported = false;
  };

  /// Those of the operator's decisions that some troubles only repeat.
  using Orders = std::tuple<bool, bool, bool>;

  Orders orders_;
  /// The words hold no measurements, so that one trouble reads the same from moment to moment.
  std::map<std::string, Trouble> troubles_;
};

}  // namespace lockstep
