#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace lockstep {

/// Undoes a URL's %XX escapes. A malformed one, or %00, stays as it is.
inline std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    const std::string_view digits = text.substr(at + 1, 2);
    std::uint8_t byte = 0;
    const bool escape =
        text[at] == '%' && digits.size() == 2 &&
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr == digits.end() && byte != 0;
    decoded += escape ? static_cast<char>(byte) : text[at];
    if (escape) at += digits.size();
  }
  return decoded;
}

}  // namespace lockstep
