#pragma once

#include <cstdio>
#include <string_view>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// Throws if the text did not all get out, so that a report cut short by a full disk is no success.
inline void print(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  checked(std::fflush(stdout) == 0 && std::ferror(stdout) == 0 ? 0 : -1, "cannot write the output");
}

}  // namespace lockstep
