#include "app/plan/draft.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "app/config/sealed_feed.h"

namespace lockstep {
namespace {

std::string scalar_text(const toml::node& value) {
  std::ostringstream text;
  // With no flags, a string takes one line, in the double quotes that the manual uses.
  text << toml::toml_formatter(value, toml::format_flags::none);
  return text.str();
}

std::string key_text(std::string_view key) {
  const bool is_bare = !key.empty() && std::ranges::all_of(key, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_';
  });
  return is_bare ? std::string(key) : scalar_text(toml::value<std::string>(key));
}

// NOLINTNEXTLINE(misc-no-recursion): the parser limits the depth.
std::string one_line(const toml::node& value) {
  std::vector<std::string> items;
  if (const toml::array* array = value.as_array()) {
    for (const toml::node& item : *array) items.push_back(one_line(item));
    return fmt::format("[{}]", fmt::join(items, ", "));
  }
  if (const toml::table* table = value.as_table()) {
    for (const auto& [key, item] : *table) items.push_back(key_text(key) + " = " + one_line(item));
    return fmt::format("{{{}}}", fmt::join(items, ", "));
  }
  return scalar_text(value);
}

bool starts_with(const Draft::Key& key, const Draft::Key& start) {
  return std::ranges::mismatch(key, start).in2 == start.end();
}

/// Empty if it cannot be read.
std::string first_line_of(const std::filesystem::path& file) {
  try {
    const std::string text = read_text(file);
    return text.substr(0, text.find_first_of("\r\n"));
  } catch (const std::runtime_error&) {
    return {};
  }
}

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): the parser limits the depth.
void Draft::set(const Key& key, const toml::node& value, size_t plan_line) {
  const toml::table* table = value.as_table();
  if (table != nullptr && !table->empty()) {
    for (const auto& [name, item] : *table) {
      Key inner = key;
      inner.emplace_back(name.str());
      set(inner, item);
    }
    return;
  }
  const auto is_within = [&](const auto& held) { return starts_with(held.first, key); };
  if (table != nullptr && std::ranges::any_of(values_, is_within)) return;
  std::erase_if(values_,
                [&](const auto& held) { return is_within(held) || starts_with(key, held.first); });
  values_[key] = {one_line(value), plan_line};
}

void Draft::insert_secrets(Document& plan) {
  constexpr std::string_view kOpening = "{file:";
  for (auto& [key, value] : values_) {
    for (size_t at = 0; (at = value.text.find(kOpening, at)) != std::string::npos;) {
      const size_t end = value.text.find_first_of("}\"", at);
      const size_t start = at + kOpening.size();
      const std::string name = value.text.substr(start, end - start);
      const std::string secret = first_line_of(plan.folder() / name);
      if (secret.empty() || value.text[end] != '}') {
        plan.complain(value.plan_line, fmt::format("cannot read a secret from the file {}", name));
        break;
      }
      const std::string quoted = scalar_text(toml::value<std::string>(secret));
      value.text.replace(at, end + 1 - at, quoted, 1, quoted.size() - 2);
      at += quoted.size() - 2;
    }
  }
}

void Draft::seal_feeds(std::span<const std::string> feeds, std::vector<std::string> priority,
                       const SecretSeed& seal) {
  const auto set_list = [this](const std::string& key, const auto& texts) {
    if (!texts.empty()) values_[{key}] = {fmt::format(R"(["{}"])", fmt::join(texts, R"(", ")"))};
  };
  std::set<std::string> sealed;
  for (const std::string& feed : feeds) {
    Draft table;
    const Key start{"feeds", feed};
    for (auto held = values_.lower_bound(start);
         held != values_.end() && starts_with(held->first, start); held = values_.erase(held)) {
      table.values_[Key(held->first.begin() + 2, held->first.end())] = held->second;
    }
    SealedFeed content{table.text()};
    if (const auto place = std::ranges::find(priority, feed); place != priority.end())
      content.rank = static_cast<std::uint32_t>(place - priority.begin()) + 1;
    std::ranges::replace(priority, feed, std::string("sealed"));
    sealed.insert(content.seal(pass_for(seal, feed)));
  }
  if (!sealed.empty()) set({"feeds"}, toml::table{}, 0);
  set_list("sealed_feeds", sealed);
  values_.erase(Key{"priority"});
  set_list("priority", priority);
}

std::string Draft::text() const {
  std::string text;
  for (const auto& [key, value] : values_) {
    Key parts(key.size());
    std::ranges::transform(key, parts.begin(), key_text);
    text += fmt::format("{} = {}\n", fmt::join(parts, "."), value.text);
  }
  return text;
}

Config Draft::check(const Credentials& key, Document& plan, size_t host_line) const {
  Document file("node.toml", text() + "key = \"its key\"\n");
  Config config = read_config_for(key, file);
  std::vector<size_t> plan_lines{host_line};
  for (const auto& [name, value] : values_) plan_lines.push_back(value.plan_line);
  plan_lines.push_back(host_line);
  for (const auto& [line, message] : file.complaints()) plan.complain(plan_lines.at(line), message);
  return config;
}

}  // namespace lockstep
