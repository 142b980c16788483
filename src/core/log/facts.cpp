#include "core/log/facts.h"

namespace lockstep {

void FactMap::apply(std::span<const Edit> edits) {
  for (const Edit& edit : edits) {
    if (edit.value) {
      map_[edit.key] = std::make_shared<Bytes>(*edit.value);
    } else {
      map_.erase(edit.key);
    }
  }
}

FactMap::Range FactMap::under(std::string_view prefix) const {
  // Keys are ASCII, so every key with the prefix comes before this one.
  return {map_.lower_bound(prefix), map_.lower_bound(std::string(prefix) + '\xff')};
}

std::vector<Edit> FactMap::edits_towards(const FactMap& wanted, std::string_view prefix) const {
  std::vector<Edit> edits;
  for (const auto& [key, value] : under(prefix)) {
    if (!wanted.contains(key)) edits.push_back({key});
  }
  for (const auto& [key, value] : wanted.under(prefix)) {
    const auto held = map_.find(key);
    if (held == map_.end() || (held->second != value && *held->second != *value))
      edits.push_back({key, *value});
  }
  return edits;
}

}  // namespace lockstep
