// A frame that an edge lacks is no loss if only its channel could have taken it, and that gave out
// another feed. A silent channel may not have heard of a switch, so there it is unknown.
#pragma once

#include <deque>

#include "core/account/entry.h"

namespace lockstep {

class UnneededLog {
 public:
  /// `kind` is kUnneededEntry or kMaybeUnneededEntry.
  explicit UnneededLog(std::string_view kind = kUnneededEntry) : kind_(kind) {}

  /// `due` is the capture time that should be playing.
  void tick(UtcTime due, bool is_unneeded);
  /// Puts an entry before each gap or stall, for as much of it as was not needed.
  void excuse(std::vector<Entry>& entries) const;

 private:
  std::string_view kind_;
  std::deque<Span> spans_;
  bool is_open_ = false;
};

}  // namespace lockstep
