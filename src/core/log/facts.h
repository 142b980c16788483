#pragma once

// The state that the log builds is a map from keys to bytes, and a change is a list of edits to it.
// So a change is as large as what it changes, and a node carries facts that it does not understand.
// control/fact_keys.h says what the keys mean.

#include <map>
#include <memory>
#include <ranges>
#include <span>

#include "core/log/format.h"

namespace lockstep {

struct Edit {
  std::string key;
  /// Nothing erases the key.
  std::optional<Bytes> value;

  bool operator==(const Edit&) const = default;
  static auto fields(auto& self) { return std::tie(self.key, self.value); }
};

/// Copies share their values.
class FactMap {
 public:
  using Map = std::map<std::string, std::shared_ptr<const Bytes>, std::less<>>;
  using Range = std::ranges::subrange<Map::const_iterator>;

  void apply(std::span<const Edit> edits);
  template <class T>
  void set(std::string key, const T& value) {
    map_[std::move(key)] = std::make_shared<Bytes>(pack(value));
  }

  [[nodiscard]] bool contains(std::string_view key) const { return map_.contains(key); }
  /// Nothing if it is missing or cannot be read.
  template <class T>
  [[nodiscard]] std::optional<T> get(std::string_view key) const {
    const auto found = map_.find(key);
    return found == map_.end() ? std::nullopt : unpack<T>(*found->second);
  }
  /// The edit that makes that fact what it is here.
  [[nodiscard]] Edit edit_to_keep(const std::string& key) const {
    const auto found = map_.find(key);
    return found == map_.end() ? Edit{key} : Edit{key, *found->second};
  }
  /// Those whose keys begin with `prefix`, in order.
  [[nodiscard]] Range under(std::string_view prefix) const;
  /// The edits that make the facts under `prefix` equal to those of `wanted`.
  [[nodiscard]] std::vector<Edit> edits_towards(const FactMap& wanted,
                                                std::string_view prefix = {}) const;

 private:
  Map map_;
};

}  // namespace lockstep
