#pragma once

#include <cstddef>
#include <limits>

#include "core/base/ensure.h"

namespace lockstep {

/// States that a loop over input ends, where the input itself says how far each round goes:
///
///     for (Progress progress; progress.has_left(bytes.size());) ...
class Progress {
 public:
  /// Whether at least `least` is left. Each round must leave less than the one before it.
  [[nodiscard]] bool has_left(size_t left, size_t least = 1,
                              std::source_location where = std::source_location::current()) {
    ensure(left < left_, "each round of a loop over input takes some of it", where);
    left_ = left;
    return left >= least;
  }

 private:
  size_t left_ = std::numeric_limits<size_t>::max();
};

}  // namespace lockstep
