#pragma once

// States what a part relies on, so that a random test stops at a bug's cause and not at an output.
//
// Only builds with the CMake option LOCKSTEP_CHECK_INVARIANTS evaluate the condition, as CI's
// sanitized one does. Any other only compiles it, so it may be slow, and must change nothing. As
// with ensure(), nothing that a peer, an encoder or a user sends may be able to make it false.

#include "core/base/ensure.h"

namespace lockstep {

#ifdef LOCKSTEP_CHECK_INVARIANTS
inline constexpr bool kChecksInvariants = true;
#else
inline constexpr bool kChecksInvariants = false;
#endif

}  // namespace lockstep

/// Takes the arguments of ensure(): what holds, and the same in words.
#define ENSURE_IN_TESTS(...) \
  (::lockstep::kChecksInvariants ? ::lockstep::ensure(__VA_ARGS__) : void())
