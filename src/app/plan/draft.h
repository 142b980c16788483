#pragma once

// A node's file while it is put together from several tables of the plan.
//
// Each value takes one line, under a dotted key, and remembers the plan's line that it came from.
// So a later table overrides single values of an earlier one, and whatever the node's reader says
// of the file can be said of the plan.

#include "app/config/config.h"

namespace lockstep {

class Draft {
 public:
  using Key = std::vector<std::string>;

  /// A table is merged with what is there, and any other value replaces it.
  void set(const Key& key, const toml::node& value, size_t plan_line);
  void set(const Key& key, const toml::node& value) { set(key, value, value.source().begin.line); }

  /// Replaces each "{file:PATH}" in a value with the line in that file, so that the plan itself
  /// need hold no secret.
  void insert_secrets(Document& plan);

  /// Moves these feeds' tables to `sealed_feeds`, and takes their names out of `priority`.
  void seal_feeds(std::span<const std::string> feeds, std::vector<std::string> priority,
                  const SecretSeed& seal);

  [[nodiscard]] std::string text() const;

  /// Reads it as the host with `key` will, and files the complaints under the lines of `plan`.
  /// What is missing is missing at `host_line`.
  Config check(const Credentials& key, Document& plan, size_t host_line) const;

 private:
  struct Value {
    std::string text;
    size_t plan_line = 0;
  };

  std::map<Key, Value> values_;
};

}  // namespace lockstep
