#pragma once

#include <source_location>

namespace lockstep {

[[noreturn]] void fail_invariant(const char* invariant, std::source_location where);

/// Stops the program if its own state is impossible, in every build: a node that restarts costs
/// time, and one that carries on may give a wrong answer. Nothing that a peer or a user sends may
/// be able to make `holds` false.
inline void ensure(bool holds, const char* invariant,
                   std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    fail_invariant(invariant, where);
  }
}

}  // namespace lockstep
