#include "app/viewers/settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "os/http/message.h"

namespace lockstep {
namespace {

/// Tokens stand in paths, so they have only characters that no client or proxy rewrites.
bool fits_in_token(char letter) {
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') ||
         (letter >= '0' && letter <= '9') || letter == '-' || letter == '_';
}

}  // namespace

std::string ViewerAccess::problem() const {
  for (size_t i = 0; i < tokens.size(); ++i) {
    const std::string& token = tokens[i];
    if (token.size() < 16 || token.size() > 128 || !std::ranges::all_of(token, fits_in_token)) {
      return fmt::format(
          "token {} must be 16 to 128 letters, digits, '-' and '_'; `openssl rand -hex 16` makes "
          "one",
          i + 1);
    }
  }
  return {};
}

bool ViewerAccess::admits(std::string_view token) const {
  return open || std::ranges::any_of(tokens, [token](const std::string& known) {
           return same_secret(token, known);
         });
}

}  // namespace lockstep
