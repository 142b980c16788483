#include "core/base/ensure.h"

#include <fmt/core.h>

#include <cstdlib>

namespace lockstep {

void fail_invariant(const char* invariant, std::source_location where) {
  fmt::print(stderr, "{}:{}: this should hold, and does not: {}\n", where.file_name(), where.line(),
             invariant);
  std::abort();
}

}  // namespace lockstep
