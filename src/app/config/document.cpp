#include "app/config/document.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <cstring>
#include <fstream>
#include <numeric>

namespace lockstep {
namespace {

constexpr size_t kMaxFileBytes = size_t{16} << 20U;
constexpr size_t kMostKeyParts = 12;

std::string_view syntax_cure(std::string_view description) {
  const auto mentions = [&](std::string_view words) {
    return description.find(words) != std::string_view::npos;
  };
  if (mentions("utf-8")) return "Save the file as UTF-8";
  if (mentions("escape")) return "Write paths with /, or between single quotes";
  if (mentions("redefine")) return "Keep one of the two";
  return R"(Write key = "value", with straight quotes around text, addresses and units)";
}

/// Where the string that begins at `at` ends.
size_t end_of_string(std::string_view text, size_t at) {
  const char quote = text[at];
  const std::string mark(text.substr(at).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  for (at += mark.size(); at < text.size() && !text.substr(at).starts_with(mark); ++at) {
    if (quote == '"' && text[at] == '\\') ++at;
  }
  // A long string may end in quotes of its own.
  return mark.size() == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

/// The line of the first key with too many parts, or 0. toml++ bounds the nesting of values, but
/// overflows its stack on such a key.
size_t line_of_deep_key(std::string_view text) {
  size_t dots = 0;
  for (size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '.' && ++dots == kMostKeyParts) {
      return 1 + std::ranges::count(text.substr(0, at), '\n');
    }
    if (letter == '=' || letter == ',' || letter == '\n') dots = 0;
    if (letter == '"' || letter == '\'') {
      at = end_of_string(text, at);
    } else {
      at = letter == '#' ? text.find('\n', at) : at + 1;
    }
  }
  return 0;
}

}  // namespace

std::string read_text(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes;
  for (std::array<char, 4096> piece{}; file && bytes.size() <= kMaxFileBytes;)
    bytes.append(piece.data(), file.read(piece.data(), piece.size()).gcount());
  if (!file.is_open() || file.bad()) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  if (bytes.size() > kMaxFileBytes) {
    throw std::runtime_error(path.string() +
                             ": over 16 MiB, which is more than a node's file or a plan may be");
  }
  if (bytes.starts_with("\xfe\xff")) {
    for (size_t at = 1; at < bytes.size(); at += 2) std::swap(bytes[at - 1], bytes[at]);
  }
  // What Windows PowerShell writes, and Notepad calls Unicode.
  if (bytes.starts_with("\xff\xfe")) {
    std::u16string wide(bytes.size() / 2, u'\0');
    std::memcpy(wide.data(), bytes.data(), wide.size() * 2);
    bytes = boost::locale::conv::utf_to_utf<char>(wide);
  }
  if (bytes.starts_with("\xef\xbb\xbf")) bytes.erase(0, 3);
  return bytes;
}

Document::Document(const std::filesystem::path& path) : Document(path, read_text(path)) {}

Document::Document(const std::filesystem::path& path, std::string_view text)
    : name_(path.string()), folder_(std::filesystem::absolute(path).parent_path()), text_(text) {
  if (const size_t line = line_of_deep_key(text); line != 0) {
    complain(line,
             fmt::format("a key may have {} parts at most; put text in quotes", kMostKeyParts));
    throw_complaints();
  }
  try {
    root_ = toml::parse(text);
  } catch (const toml::parse_error& error) {
    complain(error.source().begin.line,
             fmt::format("{}. {}.", error.description(), syntax_cure(error.description())));
    throw_complaints();
  }
}

void Document::complain(size_t line, std::string message) {
  const auto [first, last] = complaints_.equal_range(line);
  if (std::any_of(first, last, [&](const auto& made) { return made.second == message; })) return;
  complaints_.emplace(line, std::move(message));
}

void Document::throw_complaints() const {
  if (complaints_.empty()) return;
  std::vector<std::string> lines;
  for (const auto& [line, message] : complaints_) {
    lines.push_back(line == 0 ? fmt::format("{}: {}", name_, message)
                              : fmt::format("{}:{}: {}", name_, line, message));
  }
  throw std::runtime_error(fmt::to_string(fmt::join(lines, "\n")));
}

std::optional<std::string> Setting::text(std::string_view expected) const {
  auto value = node_->value_exact<std::string>();
  if (value && value->find('\0') == std::string::npos) return value;
  reject(expected);
  return std::nullopt;
}

std::optional<bool> Setting::flag() const {
  const auto value = node_->value_exact<bool>();
  if (!value) reject("true or false, without quotes");
  return value;
}

std::optional<std::int64_t> Setting::integer(std::int64_t least, std::int64_t most) const {
  const auto value = node_->value_exact<std::int64_t>();
  if (value && *value >= least && *value <= most) return value;
  reject(fmt::format("a whole number from {} to {}, without quotes", least, most));
  return std::nullopt;
}

std::optional<std::filesystem::path> Setting::path() const {
  const auto value = text("a path in quotes");
  if (!value) return std::nullopt;
  return document_->folder() / *value;
}

std::vector<Setting> Setting::items() const {
  if (!node_->is_array()) return {*this};
  std::vector<Setting> items;
  for (const toml::node& item : *node_->as_array()) {
    items.emplace_back(*document_, item, key_, example_);
  }
  return items;
}

std::vector<std::pair<std::string, Setting>> Setting::entries() const {
  std::vector<std::pair<std::string, Setting>> entries;
  if (!node_->is_table()) {
    reject("a table");
    return entries;
  }
  for (const auto& [name, value] : *node_->as_table()) {
    entries.emplace_back(name.str(), Setting(*document_, value, key_, example_));
  }
  std::ranges::stable_sort(entries, {}, [](const auto& entry) {
    const auto at = entry.second.node().source().begin;
    return std::pair{at.line, at.column};
  });
  return entries;
}

void Setting::reject(std::string_view expected) const {
  document_->complain(node_->source().begin.line,
                      fmt::format("{0} must be {1}, as in {0} = {2}", key_, expected, example_));
}

void Setting::complain(std::string_view message) const {
  document_->complain(node_->source().begin.line, fmt::format("{}: {}", key_, message));
}

Section::Section(const Setting& setting)
    : document_(setting.document()), table_(setting.node().as_table()), name_(setting.key()) {
  if (table_ == nullptr) setting.reject("a table");
}

std::optional<Setting> Section::find(std::string_view key, std::string_view example) {
  known_.insert(key);
  const toml::node* node = table_ == nullptr ? nullptr : table_->get(key);
  if (node == nullptr) return std::nullopt;
  return Setting(document_, *node, key, example);
}

std::optional<Setting> Section::require(std::string_view key, std::string_view example) {
  auto setting = find(key, example);
  if (!setting && table_ != nullptr) {
    document_.complain(name_.empty() ? 0 : table_->source().begin.line,
                       fmt::format("{0} is missing; add a line such as {0} = {1}", key, example));
  }
  return setting;
}

void Section::reject_unknown_keys(const Section* outer) const {
  if (table_ == nullptr) return;
  for (const auto& [key, value] : *table_) {
    if (known_.contains(key.str())) continue;
    document_.complain(key.source().begin.line,
                       fmt::format("unknown key {:?}; {}", key.str(), cure_for(key.str(), outer)));
  }
}

std::string Section::cure_for(std::string_view key, const Section* outer) const {
  if (outer != nullptr && outer->known_.contains(key)) {
    return "move it to the top of the file, above the first [section]";
  }
  if (const auto nearest = nearest_word(key, known_))
    return fmt::format("did you mean {}?", *nearest);
  return fmt::format("the keys here are {}", fmt::join(known_, ", "));
}

}  // namespace lockstep
