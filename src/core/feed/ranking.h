#pragma once

// Which of two sources is to lead. Both sources and every other node go by these functions, so no
// source takes a lead that the other would take back.

#include "core/feed/signed_epoch.h"

namespace lockstep {

/// Whether a leader that is heard keeps the lead against a higher epoch. The smaller side of a
/// split often has that, and nothing to play.
constexpr bool withstands(Leave leader, Leave rival) {
  return is_signing(leader) &&
         (rival == Leave::kStalled || (rival == Leave::kAwaited && leader == Leave::kFenced));
}

}  // namespace lockstep
