#pragma once

#include "core/log/log.h"

namespace lockstep {

/// Refuses a command whose aim is met already. An earlier one that was killed could still change
/// that, so the caller is told only once fence() has taken the place that it was made for.
struct AlreadySo : RefusedChange {
  using RefusedChange::RefusedChange;

  [[nodiscard]] Change fence() const {
    const std::string_view why = what();
    return {.summary = std::string(why.substr(0, why.find(';')))};
  }
};

}  // namespace lockstep
