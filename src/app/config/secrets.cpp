#include "app/config/secrets.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/config/document.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

/// A viewer's token comes before the rest of the path, and a password before the host.
bool is_web_address_with_secret(std::string_view text) {
  if (!text.starts_with("http://") && !text.starts_with("https://")) return false;
  text.remove_prefix(text.find("//") + 2);
  const std::string_view host = text.substr(0, text.find('/'));
  const std::string_view path = text.substr(std::min(host.size() + 1, text.size()));
  return host.find('@') != host.npos || path.find('?') != path.npos ||
         (path.find('/') != path.npos && !path.starts_with("feeds/"));
}

bool is_url_with_secret(std::string_view text) {
  return is_web_address_with_secret(text) ||
         std::ranges::any_of(
             std::initializer_list<const char*>{"passphrase=", "secret=", "password=", "token="},
             [text](const char* option) { return text.find(option) != text.npos; });
}

bool holds_secret(const toml::table& root) {
  for (std::vector<const toml::node*> waiting{&root}; !waiting.empty();) {
    const toml::node& node = *waiting.back();
    waiting.pop_back();
    if (const toml::table* table = node.as_table()) {
      if (table->contains("tokens") || table->contains("signing_keys") ||
          table->contains("passphrase"))
        return true;
      for (const auto& [key, value] : *table) waiting.push_back(&value);
    } else if (const toml::array* array = node.as_array()) {
      for (const toml::node& item : *array) waiting.push_back(&item);
    } else if (is_url_with_secret(node.value_or(std::string_view{}))) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<Event> keep_secrets_private(const fs::path& file) {
  if (!fs::is_regular_file(file) ||
      (fs::status(file).permissions() & fs::perms::others_read) == fs::perms::none ||
      !holds_secret(Document(file).root())) {
    return std::nullopt;
  }
  std::error_code failure;
  fs::permissions(file, fs::perms::others_all, fs::perm_options::remove, failure);
  if (failure) {
    throw std::runtime_error(fmt::format(
        "{0} holds a passphrase or token, and every user can read it; give it to this node's user "
        "or group, and run chmod o-rwx {0}",
        file.string()));
  }
  return Event{Severity::kWarning, "file_made_private",
               fmt::format("{} holds a passphrase or token, and every user could read it until now",
                           file.string())};
}

}  // namespace lockstep
