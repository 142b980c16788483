#pragma once

// Reads TOML for people who make mistakes. A reader complains and carries on, so that all mistakes
// are listed at once with their lines. The valid keys are those that the code asks for, so no
// second list can go stale.

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/nearest_word.h"

namespace lockstep {

/// A file that a person has saved, as UTF-8 with no byte-order mark. Throws std::runtime_error.
std::string read_text(const std::filesystem::path& path);

/// A TOML file, and the mistakes found in it so far.
class Document {
 public:
  /// Throws std::runtime_error if the file cannot be read or is not TOML.
  explicit Document(const std::filesystem::path& path);
  /// As if the file at `path` held `text`.
  Document(const std::filesystem::path& path, std::string_view text);

  [[nodiscard]] const toml::table& root() const { return root_; }
  [[nodiscard]] const std::string& text() const { return text_; }
  /// Where the file's relative paths start.
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }

  /// Line 0 stands for the file as a whole. A complaint that was made before is left out.
  void complain(size_t line, std::string message);
  [[nodiscard]] const std::multimap<size_t, std::string>& complaints() const { return complaints_; }
  /// Throws std::runtime_error with a "FILE:LINE: message" line for each complaint, if any.
  void throw_complaints() const;

 private:
  std::string name_;
  std::filesystem::path folder_;
  std::string text_;
  toml::table root_;
  std::multimap<size_t, std::string> complaints_;
};

/// One value in a Document. A reader that finds the wrong type complains and returns nothing.
/// No complaint quotes the value, which may hold a secret.
class Setting {
 public:
  /// `example` is a right value, as it would be written in the file.
  Setting(Document& document, const toml::node& node, std::string_view key,
          std::string_view example)
      : document_(&document), node_(&node), key_(key), example_(example) {}

  /// `expected` completes "KEY must be ...".
  [[nodiscard]] std::optional<std::string> text(std::string_view expected = "text in quotes") const;
  [[nodiscard]] std::optional<bool> flag() const;
  [[nodiscard]] std::optional<std::int64_t> integer(std::int64_t least, std::int64_t most) const;
  [[nodiscard]] std::optional<std::filesystem::path> path() const;
  /// A lone value counts as a list of one.
  [[nodiscard]] std::vector<Setting> items() const;
  /// A table whose keys are the operator's own names.
  [[nodiscard]] std::vector<std::pair<std::string, Setting>> entries() const;

  /// Complains that "KEY must be EXPECTED", and shows the example.
  void reject(std::string_view expected) const;
  void complain(std::string_view message) const;

  [[nodiscard]] const toml::node& node() const { return *node_; }
  [[nodiscard]] Document& document() const { return *document_; }
  [[nodiscard]] std::string_view key() const { return key_; }

 private:
  Document* document_;
  const toml::node* node_;
  std::string_view key_;
  std::string_view example_;
};

/// A table in a Document, which knows its valid keys from those that it is asked for.
class Section {
 public:
  explicit Section(Document& document) : document_(document), table_(&document.root()) {}
  /// Complains, and is empty, if `setting` is no table.
  explicit Section(const Setting& setting);

  /// `key` and `example` are string literals.
  std::optional<Setting> find(std::string_view key, std::string_view example);
  /// Complains if it is missing.
  std::optional<Setting> require(std::string_view key, std::string_view example);

  /// Call it last. `outer` is the section to which a stray key may belong.
  void reject_unknown_keys(const Section* outer = nullptr) const;

 private:
  [[nodiscard]] std::string cure_for(std::string_view key, const Section* outer) const;

  Document& document_;
  const toml::table* table_;
  std::string_view name_;
  std::set<std::string_view> known_;
};

}  // namespace lockstep
