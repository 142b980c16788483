#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/address.h"

namespace lockstep {

/// Who may watch. With no token and no `open`, nobody.
struct ViewerAccess {
  /// Each is 16 to 128 letters, digits, '-' and '_'.
  std::vector<std::string> tokens;
  /// Anyone may watch, without a token.
  bool open = false;

  /// What is wrong with it, in plain words that quote no token; empty if nothing.
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] bool admits(std::string_view token) const;
};

struct ViewerSettings {
  /// Port 0 picks a free one.
  Address listen;
  ViewerAccess access;
  /// 0 means one for each core but one, and at least one.
  unsigned threads = 0;
  /// Further clients get a 503. The limit on open files may lower it.
  size_t max_connections = 50'000;
};

}  // namespace lockstep
