#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace lockstep::io {

/// URLs that differ only in their options are spelled alike in logs and metrics, so the second
/// becomes "NAME #2".
inline std::string own_name(const std::string& name, const std::vector<std::string>& taken) {
  std::string own = name;
  for (int number = 2; std::ranges::count(taken, own) > 0; ++number) {
    own = name + " #" + std::to_string(number);
  }
  return own;
}

}  // namespace lockstep::io
