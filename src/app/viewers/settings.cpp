#include "app/viewers/settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/viewers/signed_token.h"
#include "os/http/message.h"

namespace lockstep {
namespace {

/// Tokens stand in paths, so they have only characters that no client or proxy rewrites.
bool fits_in_token(char letter) {
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') ||
         (letter >= '0' && letter <= '9') || letter == '-' || letter == '_';
}

std::string problem_in(const std::vector<std::string>& secrets, std::string_view noun) {
  for (size_t i = 0; i < secrets.size(); ++i) {
    const std::string& secret = secrets[i];
    if (secret.size() < 16 || secret.size() > 128 || !std::ranges::all_of(secret, fits_in_token)) {
      return fmt::format(
          "{} {} must be 16 to 128 letters, digits, '-' and '_'; `openssl rand -hex 16` makes one",
          noun, i + 1);
    }
  }
  return {};
}

}  // namespace

std::string ViewerAccess::problem() const {
  if (std::ranges::find_first_of(tokens, signing_keys) != tokens.end()) {
    return "a signing key is also a token, so every viewer who has it could sign others";
  }
  const std::string in_tokens = problem_in(tokens, "token");
  return in_tokens.empty() ? problem_in(signing_keys, "signing key") : in_tokens;
}

UtcTime ViewerAccess::admits_until(std::string_view token,
                                   std::span<const std::string_view> feeds) const {
  const auto is_token = [token](const std::string& known) { return same_secret(token, known); };
  if (open || std::ranges::any_of(tokens, is_token)) return UtcTime::max();
  const std::optional<SignedToken> pass = SignedToken::read(token, signing_keys);
  if (!pass) return {};
  const auto is_named = [&](std::string_view feed) {
    return std::ranges::any_of(pass->names, [&](std::string_view name) {
      const auto programme = programmes.find(name);
      return name == feed ||
             (programme != programmes.end() && std::ranges::count(programme->second, feed) > 0);
    });
  };
  return std::ranges::all_of(feeds, is_named) ? pass->until : UtcTime{};
}

}  // namespace lockstep
