#include "app/api/tokens.h"

#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "app/api/failure.h"
#include "app/keys/key_file.h"
#include "core/base/utc_text.h"
#include "os/http/message.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using enum ApiFailure::Status;

constexpr std::string_view kExtension = ".token";

/// A token has 256 random bits, so a fast hash is enough.
std::string hash_of(std::string_view token) {
  return fmt::format("{:02x}", fmt::join(digest_of(bytes_of(token)), ""));
}

/// While it lasts, what this thread makes as root belongs to the folder's owner. The API could not
/// read it otherwise.
class AsOwner {
 public:
  explicit AsOwner(const fs::path& folder) {
    struct stat found{};
    if (geteuid() != 0 || stat(folder.c_str(), &found) != 0) return;
    setfsgid(found.st_gid);
    setfsuid(found.st_uid);
  }
  ~AsOwner() {
    if (geteuid() != 0) return;
    setfsuid(0);
    setfsgid(getegid());
  }
  AsOwner(const AsOwner&) = delete;
  AsOwner& operator=(const AsOwner&) = delete;
};

void save(const fs::path& file, const ApiToken& token) {
  const AsOwner owner(file.parent_path());
  Json json = token.json();
  json["hash"] = token.hash;
  write_whole(file, json_text(json, 2) + '\n', IfExists::kReplace);
}

ApiToken load(const fs::path& file) {
  try {
    const Json json = Json::parse(std::ifstream(file));
    const auto or_empty = [&](const char* key) {
      return json.at(key).is_null() ? "" : json[key].get<std::string>();
    };
    ApiToken token{.name = file.stem(),
                   .role = role_named(json.at("role")),
                   .site = or_empty("site"),
                   .until = parse_utc(or_empty("until")).value(),
                   .made_by = or_empty("made_by"),
                   .is_revoked = json.at("revoked"),
                   .hash = json.at("hash")};
    if (!json.at("feeds").is_null()) json["feeds"].get_to(token.feeds);
    return token;
  } catch (const std::exception&) {
    throw std::runtime_error(file.string() + " is damaged, or another user's");
  }
}

/// Empty if there is none.
std::string mistake_in(const ApiToken& token, UtcTime now) {
  if (!is_valid_name(token.name) || !std::ranges::all_of(token.feeds, is_valid_name) ||
      (!token.site.empty() && !is_valid_name(token.site))) {
    return fmt::format("a name has {}", kNameRule);
  }
  if ((token.role == TokenRole::kSite) == token.site.empty())
    return "a site's token names its site, and no other token does";
  if (token.is_limited() && token.role != TokenRole::kOperator)
    return "only an operator's token can be limited to feeds";
  if (token.until <= now || token.until > now + ApiToken::kLongestLife)
    return "a token ends within the next 366 days";
  return {};
}

}  // namespace

TokenRole role_named(const std::string& name) {
  const auto* const found = std::ranges::find(kTokenRoles, name);
  if (found == kTokenRoles.end())
    throw ApiFailure(kBadRequest, fmt::format("a role is one of {}", fmt::join(kTokenRoles, ", ")));
  return static_cast<TokenRole>(found - kTokenRoles.begin());
}

Json ApiToken::json() const {
  const auto or_null = [](const auto& value) { return value.empty() ? Json() : Json(value); };
  return {{"name", name},          {"role", role_name(role)},  {"feeds", or_null(feeds)},
          {"site", or_null(site)}, {"until", utc_text(until)}, {"made_by", or_null(made_by)},
          {"revoked", is_revoked}};
}

TokenStore::TokenStore(const fs::path& state_dir) : folder_(state_dir / "tokens") {
  if (exists(folder_)) return;
  const AsOwner owner(state_dir);
  // A token that is on the disk would still be lost with a folder that is not.
  if (fs::create_directories(folder_))
    checked(syncfs(lock_folder(folder_).get()), "cannot write " + folder_.string());
}

fs::path TokenStore::file_of(std::string_view name) const {
  return folder_ / std::string(name).append(kExtension);
}

std::string TokenStore::add(const ApiToken& token, UtcTime now) const {
  if (const std::string mistake = mistake_in(token, now); !mistake.empty())
    throw ApiFailure(kBadRequest, mistake);
  const FileDescriptor lock = lock_folder(folder_);
  if (exists(file_of(token.name))) {
    throw ApiFailure(
        kRefused, fmt::format("a token has had the name {} already; choose another", token.name));
  }
  std::string whole = fmt::format("{}.{:02x}", token.name, fmt::join(random_seed(), ""));
  ApiToken stored = token;
  stored.hash = hash_of(whole);
  save(file_of(token.name), stored);
  return whole;
}

void TokenStore::revoke(const std::string& name) const {
  if (!is_valid_name(name) || !exists(file_of(name)))
    throw ApiFailure(kNotFound, "there is no token named " + name);
  ApiToken stored = load(file_of(name));
  stored.is_revoked = true;
  save(file_of(name), stored);
}

ApiToken TokenStore::log_in(std::string_view offered, UtcTime now) const {
  if (offered.empty()) throw ApiFailure(kNoLogin, "send a token, as `Authorization: Bearer TOKEN`");
  const std::string_view name = offered.substr(0, offered.rfind('.'));
  ApiToken stored = is_valid_name(name) && exists(file_of(name)) ? load(file_of(name)) : ApiToken{};
  if (!same_secret(hash_of(offered), stored.hash))
    throw ApiFailure(kNoLogin, "this token is unknown");
  if (stored.is_revoked) throw ApiFailure(kNoLogin, "this token is revoked");
  if (now >= stored.until)
    throw ApiFailure(kNoLogin, "this token ended at " + date_text(stored.until));
  return stored;
}

std::vector<ApiToken> TokenStore::all(IfUnreadable if_unreadable) const {
  std::vector<ApiToken> tokens;
  for (const fs::path& file : fs::directory_iterator(folder_)) {
    try {
      if (file.extension() == kExtension) tokens.push_back(load(file));
    } catch (const std::runtime_error&) {
      if (if_unreadable == IfUnreadable::kThrow) throw;
    }
  }
  std::ranges::sort(tokens, {}, &ApiToken::name);
  return tokens;
}

}  // namespace lockstep
