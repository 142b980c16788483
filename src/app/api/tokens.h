#pragma once

// A token is NAME.SECRET. Each has a file of its own, which holds only a hash of it and is read for
// every request. So the server and the commands share no state, and a revocation holds from the
// moment that it is on the disk. A name is never used again, since the log of decisions cites it.

#include <filesystem>
#include <optional>

#include "app/record/json.h"

namespace lockstep {

/// Each may do all that those before it may.
enum class TokenRole : std::uint8_t { kSite, kOperator, kAdministrator };
inline constexpr std::array kTokenRoles{"site", "operator", "administrator"};

inline const char* role_name(TokenRole role) { return kTokenRoles.at(static_cast<size_t>(role)); }
/// Throws std::runtime_error.
TokenRole role_named(const std::string& name);

struct ApiToken {
  static constexpr Duration kUsualLife = 24h * 90;
  static constexpr Duration kLongestLife = 24h * 366;

  std::string name;
  TokenRole role = TokenRole::kSite;
  /// An operator's. With none, it is for all.
  std::vector<std::string> feeds;
  std::string site;
  UtcTime until{};
  /// Another token's name, or empty for the command.
  std::string made_by;
  bool is_revoked = false;
  /// Of the token itself, once it has been made.
  std::string hash;

  [[nodiscard]] bool is_limited() const { return !feeds.empty(); }
  [[nodiscard]] bool covers(std::string_view feed) const {
    return feeds.empty() || std::ranges::count(feeds, feed) > 0;
  }
  [[nodiscard]] Json json() const;
};

/// Any thread or process may use it. Each call throws std::runtime_error if the disk fails.
class TokenStore {
 public:
  /// Makes the folder if need be.
  explicit TokenStore(const std::filesystem::path& state_dir);

  /// Returns the token itself, which nobody can learn again. Throws ApiFailure if it is refused.
  [[nodiscard]] std::string add(const ApiToken& token, UtcTime now) const;
  void revoke(const std::string& name) const;
  /// Throws ApiFailure unless it is valid now.
  [[nodiscard]] ApiToken log_in(std::string_view offered, UtcTime now) const;
  enum class IfUnreadable : std::uint8_t { kThrow, kLeaveOut };
  /// By name, with those that have ended.
  [[nodiscard]] std::vector<ApiToken> all(IfUnreadable if_unreadable = IfUnreadable::kThrow) const;

 private:
  [[nodiscard]] std::filesystem::path file_of(std::string_view name) const;

  std::filesystem::path folder_;
};

}  // namespace lockstep
